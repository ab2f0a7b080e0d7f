package io.listguard.objectstore.s3;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import io.listguard.common.LastResultCache;
import io.listguard.objectstore.ObjectStore;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;

/**
 * Encodes requests and signs them with AWS Signature Version 4.
 *
 * <p>Invariant: the expiry of a request with a deadline does not depend on the local clock.
 */
final class RequestSigner {
  /** Credentials, and their cached signing key. */
  record Key(StoreCredentials credentials, SignatureV4 signer) {
    Key(StoreCredentials credentials) {
      this(credentials, new SignatureV4(credentials.secretKey()));
    }
  }

  /** Bounds a signature's age if the local clock is far behind. */
  private static final Duration VALIDITY = ObjectStore.MAX_DEADLINE_DISTANCE.multipliedBy(2);

  private final S3Config config;
  private final String authority;
  private final LastResultCache<String, String> scopes = new LastResultCache<>(this::formatScope);

  RequestSigner(S3Config config) {
    this.config = config;
    authority = config.getRequestEndpoint().getRawAuthority();
  }

  String encodePath(String key) {
    return "/"
        + config.bucket()
        + (key.isEmpty() ? "" : "/" + SignatureV4.PATH_ESCAPER.escape(key));
  }

  /** Adds the signature to {@code request} and returns its HTTP form. */
  FullHttpRequest signRequest(S3Request request, Key key, Instant now) {
    request.addHeader("host", authority);
    String path =
        config.addressing() == S3Config.Addressing.PATH
            ? encodePath(request.key)
            : "/" + SignatureV4.PATH_ESCAPER.escape(request.key);
    String query;
    if (request.deadline == null) {
      query = signInHeader(request, key, path, key.signer().formatTime(now));
    } else {
      // A bucket policy may limit the age of a signature, so it is dated now.
      long validSeconds =
          Longs.constrainToRange(
              request.deadline.getEpochSecond() - now.getEpochSecond(), 1, VALIDITY.toSeconds());
      query =
          signInQuery(
              request,
              key,
              path,
              key.signer().formatTime(request.deadline.minusSeconds(validSeconds)),
              validSeconds);
    }
    var encoded =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            request.method,
            query.isEmpty() ? path : path + "?" + query,
            Unpooled.wrappedBuffer(request.body));
    request.headers.forEach(encoded.headers()::set);
    if (request.isMutation()) {
      encoded.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, request.body.remaining());
    }
    return encoded;
  }

  /** Returns the encoded query. */
  private String signInHeader(S3Request request, Key key, String path, String time) {
    String payloadHash = Hashing.sha256().hashBytes(request.body.duplicate()).toString();
    request
        .addHeader("x-amz-content-sha256", payloadHash)
        .addHeader("x-amz-date", time)
        .addHeader("x-amz-security-token", Strings.emptyToNull(key.credentials().sessionToken()));
    String query = SignatureV4.encodeQuery(request.parameters);
    String headerNames = joinHeaderNames(request);
    request.addHeader(
        "authorization",
        (SignatureV4.ALGORITHM
                + " Credential="
                + key.credentials().accessKey()
                + "/"
                + scopes.get(time))
            + (", SignedHeaders=" + headerNames)
            + (", Signature="
                + computeSignature(
                    key,
                    time,
                    SignatureV4.hashRequest(
                        request.method.name(),
                        path,
                        query,
                        request.headers,
                        headerNames,
                        payloadHash))));
    return query;
  }

  /** Returns the encoded query, with the signature. */
  private String signInQuery(
      S3Request request, Key key, String path, String time, long validSeconds) {
    if (request.body.hasRemaining()) {
      request.addHeader("content-md5", computeContentMd5(request.body));
    }
    String headerNames = joinHeaderNames(request);
    request
        .addParameter("X-Amz-Algorithm", SignatureV4.ALGORITHM)
        .addParameter("X-Amz-Credential", key.credentials().accessKey() + "/" + scopes.get(time))
        .addParameter("X-Amz-Date", time)
        .addParameter("X-Amz-Expires", validSeconds)
        .addParameter("X-Amz-Security-Token", Strings.emptyToNull(key.credentials().sessionToken()))
        .addParameter("X-Amz-SignedHeaders", headerNames);
    String query = SignatureV4.encodeQuery(request.parameters);
    String requestHash =
        SignatureV4.hashRequest(
            request.method.name(),
            path,
            query,
            request.headers,
            headerNames,
            SignatureV4.UNSIGNED_PAYLOAD);
    return query + "&X-Amz-Signature=" + computeSignature(key, time, requestHash);
  }

  @SuppressWarnings("deprecation") // S3 prescribes MD5.
  static String computeContentMd5(ByteBuffer body) {
    return BaseEncoding.base64().encode(Hashing.md5().hashBytes(body.duplicate()).asBytes());
  }

  private String computeSignature(Key key, String time, String requestHash) {
    return key.signer()
        .computeSignature(SignatureV4.ALGORITHM, time, scopes.get(time), requestHash);
  }

  private static String joinHeaderNames(S3Request request) {
    return String.join(";", request.headers.keySet());
  }

  private String formatScope(String time) {
    return time.substring(0, time.indexOf('T')) + "/" + config.region() + "/s3/aws4_request";
  }
}
