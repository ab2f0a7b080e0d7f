package io.listguard.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.escape.Escaper;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.net.PercentEscaper;
import io.listguard.objectstore.ObjectStore;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Encodes requests and signs them with AWS Signature Version 4.
 *
 * <p>Invariant: the signature of a request with a deadline does not depend on the local clock.
 */
final class RequestSigner {
  private static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final Escaper PATH_ESCAPER = new PercentEscaper("-._~/", false);
  private static final Escaper QUERY_ESCAPER = new PercentEscaper("-._~", false);
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  /** Long enough that the signing time of every permitted deadline is in the store's past. */
  private static final Duration VALIDITY = ObjectStore.MAX_DEADLINE_DISTANCE.multipliedBy(2);

  private record SigningKey(String scope, HashFunction hmac) {}

  private final S3Config config;
  private volatile @Nullable SigningKey cachedKey;

  RequestSigner(S3Config config) {
    this.config = config;
  }

  String encodePath(String key) {
    return "/" + config.bucket() + (key.isEmpty() ? "" : "/" + PATH_ESCAPER.escape(key));
  }

  /** Adds the signature to {@code request} and returns its HTTP form. */
  FullHttpRequest signRequest(S3Request request, Instant now) {
    request.addHeader("host", config.endpoint().getRawAuthority());
    String path = encodePath(request.key);
    if (request.deadline == null) {
      signInHeader(request, path, TIME_FORMAT.format(now));
    } else {
      signInQuery(request, path, TIME_FORMAT.format(request.deadline.minus(VALIDITY)));
    }
    var encoded =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            request.method,
            request.parameters.isEmpty() ? path : path + "?" + encodeQuery(request),
            Unpooled.wrappedBuffer(request.body));
    request.headers.forEach(encoded.headers()::set);
    if (request.isMutation()) {
      encoded.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, request.body.remaining());
    }
    return encoded;
  }

  private void signInHeader(S3Request request, String path, String time) {
    String payloadHash = Hashing.sha256().hashBytes(request.body.duplicate()).toString();
    SigningKey key = getSigningKey(time);
    request
        .addHeader("x-amz-content-sha256", payloadHash)
        .addHeader("x-amz-date", time)
        .addHeader("x-amz-security-token", Strings.emptyToNull(config.sessionToken()));
    request.addHeader(
        "authorization",
        (ALGORITHM + " Credential=" + config.accessKey() + "/" + key.scope)
            + (", SignedHeaders=" + joinHeaderNames(request))
            + (", Signature=" + computeSignature(request, path, payloadHash, time, key)));
  }

  private void signInQuery(S3Request request, String path, String time) {
    if (request.body.hasRemaining()) {
      request.addHeader("content-md5", computeContentMd5(request.body));
    }
    SigningKey key = getSigningKey(time);
    request
        .addParameter("X-Amz-Algorithm", ALGORITHM)
        .addParameter("X-Amz-Credential", config.accessKey() + "/" + key.scope)
        .addParameter("X-Amz-Date", time)
        .addParameter("X-Amz-Expires", VALIDITY.toSeconds())
        .addParameter("X-Amz-Security-Token", Strings.emptyToNull(config.sessionToken()))
        .addParameter("X-Amz-SignedHeaders", joinHeaderNames(request));
    request.addParameter(
        "X-Amz-Signature", computeSignature(request, path, "UNSIGNED-PAYLOAD", time, key));
  }

  @SuppressWarnings("deprecation") // S3 prescribes MD5.
  static String computeContentMd5(ByteBuffer body) {
    return BaseEncoding.base64().encode(Hashing.md5().hashBytes(body.duplicate()).asBytes());
  }

  private static String computeSignature(
      S3Request request, String path, String payloadHash, String time, SigningKey key) {
    var canonical =
        new StringJoiner("\n").add(request.method.name()).add(path).add(encodeQuery(request));
    request.headers.forEach(
        (name, value) ->
            canonical.add(name + ":" + CharMatcher.is(' ').trimAndCollapseFrom(value, ' ')));
    canonical.add("").add(joinHeaderNames(request)).add(payloadHash);
    String requestHash = Hashing.sha256().hashString(canonical.toString(), UTF_8).toString();
    return key.hmac
        .hashString(String.join("\n", ALGORITHM, time, key.scope, requestHash), UTF_8)
        .toString();
  }

  private static String joinHeaderNames(S3Request request) {
    return String.join(";", request.headers.keySet());
  }

  private static String encodeQuery(S3Request request) {
    var query = new StringJoiner("&");
    request.parameters.forEach(
        (name, value) -> query.add(name + "=" + QUERY_ESCAPER.escape(value)));
    return query.toString();
  }

  private SigningKey getSigningKey(String time) {
    String date = time.substring(0, time.indexOf('T'));
    SigningKey key = cachedKey;
    if (key == null || !key.scope.startsWith(date)) {
      List<String> scope = List.of(date, config.region(), "s3", "aws4_request");
      HashFunction hmac = Hashing.hmacSha256(("AWS4" + config.secretKey()).getBytes(UTF_8));
      for (String component : scope) {
        hmac = Hashing.hmacSha256(hmac.hashString(component, UTF_8).asBytes());
      }
      key = new SigningKey(String.join("/", scope), hmac);
      cachedKey = key;
    }
    return key;
  }
}
