package io.listguard.objectstore.s3;

import com.google.common.base.Strings;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.regex.Pattern;

/**
 * Buffers a response and turns it into a result or an {@link ObjectStoreException}.
 *
 * <p>Invariant: a mutation that was sent has an unknown outcome unless the store refused it.
 */
class ResponseReader<T> implements HttpConnectionPool.ResponseListener {
  private static final int MAX_BUFFERED_BYTES = 16 << 20;

  private static final Pattern TOKEN_ERRORS =
      Pattern.compile("ExpiredToken|InvalidToken|TokenRefreshRequired|InvalidAccessKeyId");

  /** The codes of a 400 or 409 whose request was damaged in transit or met a concurrent one. */
  private static final Pattern TRANSIENT_ERRORS =
      Pattern.compile(
          "RequestTimeout|IncompleteBody|BadDigest|XAmzContentSHA256Mismatch"
              + "|OperationAborted|ConditionalRequestConflict|PriorRequestNotComplete");

  /** The key management service's code follows a prefix, or is in the message. */
  private static final Pattern THROTTLING_ERRORS =
      Pattern.compile(
          "ThrottlingException|^(Throttl|RequestThrottled|SlowDown|RequestLimitExceeded|TooManyRequests)");

  final S3Request request;
  final CompletableFuture<T> result = new CompletableFuture<>();
  private final BiFunction<HttpHeaders, byte[], T> parser;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private HttpHeaders headers = EmptyHttpHeaders.INSTANCE;
  private int status;

  ResponseReader(S3Request request, BiFunction<HttpHeaders, byte[], T> parser) {
    this.request = request;
    this.parser = parser;
  }

  final boolean isSuccess() {
    return status / 100 == 2;
  }

  final HttpHeaders getHeaders() {
    return headers;
  }

  @Override
  public void onHeaders(HttpResponse response, Channel socket) {
    status = response.status().code();
    headers = response.headers();
  }

  @Override
  public void onContent(ByteBuf content) {
    if (body.size() > MAX_BUFFERED_BYTES) {
      throw new IllegalArgumentException("the response exceeds " + MAX_BUFFERED_BYTES + " bytes");
    }
    body.writeBytes(ByteBufUtil.getBytes(content));
  }

  @Override
  public void onComplete() {
    try {
      if (isSuccess()) {
        result.complete(parser.apply(headers, body.toByteArray()));
      } else {
        result.completeExceptionally(createRefusal());
      }
    } catch (RuntimeException e) {
      onFailure(e, /* sent= */ true);
    }
  }

  @Override
  public void onFailure(Throwable cause, boolean sent) {
    Kind kind = sent ? getFaultKind() : Kind.UNAVAILABLE;
    result.completeExceptionally(
        new ObjectStoreException(
            kind, "Store " + request + " failed: " + cause.getMessage(), cause));
  }

  private Kind getFaultKind() {
    return request.isMutation() ? Kind.OUTCOME_UNKNOWN : Kind.UNAVAILABLE;
  }

  private ObjectStoreException createRefusal() {
    String error = describeBody();
    Kind kind =
        switch (status) {
          case 304, 412 -> Kind.PRECONDITION_FAILED;
          case 400 -> classifyBadRequest(error);
          case 403 -> classifyDenial(error);
          case 404 -> classifyAbsence(error);
          case 408 -> getFaultKind(); // A proxy may have forwarded the request.
          case 409 ->
              TRANSIENT_ERRORS.matcher(error).lookingAt() ? Kind.UNAVAILABLE : Kind.REJECTED;
          case 416 -> Kind.INVALID_RANGE;
          case 429, 503 -> Kind.THROTTLED;
          case 501 -> Kind.UNSUPPORTED;
          default -> status >= 300 && status < 500 ? Kind.REJECTED : getFaultKind();
        };
    return new ObjectStoreException(kind, "Store " + request + " failed: " + status + " " + error);
  }

  private Kind classifyBadRequest(String error) {
    if (TRANSIENT_ERRORS.matcher(error).lookingAt()) {
      return Kind.UNAVAILABLE;
    }
    if (THROTTLING_ERRORS.matcher(error).find()) {
      return Kind.THROTTLED;
    }
    return request.isConditionalMutation() ? Kind.UNSUPPORTED : Kind.REJECTED;
  }

  final boolean isDenied() {
    return status == 403;
  }

  /** The reply to a HEAD has no error code. */
  final boolean mayHaveRefusedToken() {
    return (status == 400 || status == 403)
        && (request.method.equals(HttpMethod.HEAD)
            || TOKEN_ERRORS.matcher(describeBody()).lookingAt());
  }

  private Kind classifyDenial(String error) {
    if (THROTTLING_ERRORS.matcher(error).lookingAt()) {
      return Kind.THROTTLED;
    }
    if (error.startsWith("RequestTimeTooSkewed")
        || error.matches("(?s).*not (yet valid|valid yet).*")) {
      return Kind.UNAVAILABLE; // The next attempt is signed with the store's time.
    }
    // Ceph gives no reason.
    Long storeMillis = headers.getTimeMillis("date");
    boolean late =
        request.deadline != null
            && storeMillis != null
            && storeMillis / 1000 >= request.deadline.getEpochSecond();
    return late || error.contains("Request has expired") ? Kind.EXPIRED : Kind.REJECTED;
  }

  private Kind classifyAbsence(String error) {
    if (error.startsWith("NoSuchBucket") || request.key.isEmpty()) {
      return Kind.REJECTED;
    }
    return error.startsWith("NoSuchUpload") ? Kind.NO_SUCH_UPLOAD : Kind.NOT_FOUND;
  }

  private String describeBody() {
    try {
      return body.size() == 0 ? "" : describeError(XmlElement.parseDocument(body.toByteArray()));
    } catch (IllegalArgumentException e) {
      return "(the body is not XML)";
    }
  }

  static String describeError(XmlElement error) {
    return error.findText("Code") + ": " + Strings.nullToEmpty(error.findText("Message"));
  }
}
