package io.listguard.client;

import io.listguard.protocol.wire.ErrorCode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A failed call. The subclass says whether the call may have changed the namespace. */
public abstract sealed class ListGuardException extends IOException
    permits NotAppliedException, OutcomeUnknownException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  ListGuardException(ErrorCode code, @Nullable String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }
}
