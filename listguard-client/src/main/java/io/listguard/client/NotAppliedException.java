package io.listguard.client;

import io.listguard.protocol.wire.ErrorCode;
import org.jspecify.annotations.Nullable;

/** A read failed, or a mutation was not applied and never will be. */
public final class NotAppliedException extends ListGuardException {
  private static final long serialVersionUID = 1L;

  public NotAppliedException(ErrorCode code, @Nullable String message, @Nullable Throwable cause) {
    super(code, message, cause);
  }
}
