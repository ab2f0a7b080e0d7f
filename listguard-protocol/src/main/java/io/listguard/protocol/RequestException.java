package io.listguard.protocol;

import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Failure;

/** An expected failure of a request, which crosses the network as a {@link Failure}. */
public class RequestException extends RuntimeException {
  private final Failure failure;

  public RequestException(ErrorCode code, String message) {
    this(Failure.newBuilder().setCode(code).setMessage(message).build());
  }

  public RequestException(Failure failure) {
    super(
        failure.getMessage(),
        null,
        /* enableSuppression= */ false,
        /* writableStackTrace= */ false);
    this.failure = failure;
  }

  public ErrorCode getCode() {
    return failure.getCode();
  }

  public Failure getFailure() {
    return failure;
  }
}
