package io.listguard.objectstore.s3;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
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
 * <p>Invariant: the signature of a request with a deadline does not depend on the local clock.
 */
final class RequestSigner {
  /** Long enough that the signing time of every permitted deadline is in the store's past. */
  private static final Duration VALIDITY = ObjectStore.MAX_DEADLINE_DISTANCE.multipliedBy(2);

  private final S3Config config;
  private final SignatureV4 signer;

  RequestSigner(S3Config config) {
    this.config = config;
    this.signer = new SignatureV4(config.secretKey());
  }

  String encodePath(String key) {
    return "/"
        + config.bucket()
        + (key.isEmpty() ? "" : "/" + SignatureV4.PATH_ESCAPER.escape(key));
  }

  /** Adds the signature to {@code request} and returns its HTTP form. */
  FullHttpRequest signRequest(S3Request request, Instant now) {
    request.addHeader("host", config.endpoint().getRawAuthority());
    String path = encodePath(request.key);
    if (request.deadline == null) {
      signInHeader(request, path, signer.formatTime(now));
    } else {
      signInQuery(request, path, signer.formatTime(request.deadline.minus(VALIDITY)));
    }
    var encoded =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            request.method,
            request.parameters.isEmpty()
                ? path
                : path + "?" + SignatureV4.encodeQuery(request.parameters),
            Unpooled.wrappedBuffer(request.body));
    request.headers.forEach(encoded.headers()::set);
    if (request.isMutation()) {
      encoded.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, request.body.remaining());
    }
    return encoded;
  }

  private void signInHeader(S3Request request, String path, String time) {
    String payloadHash = Hashing.sha256().hashBytes(request.body.duplicate()).toString();
    request
        .addHeader("x-amz-content-sha256", payloadHash)
        .addHeader("x-amz-date", time)
        .addHeader("x-amz-security-token", Strings.emptyToNull(config.sessionToken()));
    request.addHeader(
        "authorization",
        (SignatureV4.ALGORITHM + " Credential=" + config.accessKey() + "/" + getScope(time))
            + (", SignedHeaders=" + joinHeaderNames(request))
            + (", Signature=" + computeSignature(request, path, payloadHash, time)));
  }

  private void signInQuery(S3Request request, String path, String time) {
    if (request.body.hasRemaining()) {
      request.addHeader("content-md5", computeContentMd5(request.body));
    }
    request
        .addParameter("X-Amz-Algorithm", SignatureV4.ALGORITHM)
        .addParameter("X-Amz-Credential", config.accessKey() + "/" + getScope(time))
        .addParameter("X-Amz-Date", time)
        .addParameter("X-Amz-Expires", VALIDITY.toSeconds())
        .addParameter("X-Amz-Security-Token", Strings.emptyToNull(config.sessionToken()))
        .addParameter("X-Amz-SignedHeaders", joinHeaderNames(request));
    request.addParameter(
        "X-Amz-Signature", computeSignature(request, path, SignatureV4.UNSIGNED_PAYLOAD, time));
  }

  @SuppressWarnings("deprecation") // S3 prescribes MD5.
  static String computeContentMd5(ByteBuffer body) {
    return BaseEncoding.base64().encode(Hashing.md5().hashBytes(body.duplicate()).asBytes());
  }

  private String computeSignature(S3Request request, String path, String payloadHash, String time) {
    String requestHash =
        SignatureV4.hashRequest(
            request.method.name(), path, request.parameters, request.headers, payloadHash);
    return signer.computeSignature(SignatureV4.ALGORITHM, time, getScope(time), requestHash);
  }

  private static String joinHeaderNames(S3Request request) {
    return String.join(";", request.headers.keySet());
  }

  private String getScope(String time) {
    return time.substring(0, time.indexOf('T')) + "/" + config.region() + "/s3/aws4_request";
  }
}
