package io.listguard.client;

import io.listguard.protocol.wire.ErrorCode;
import org.jspecify.annotations.Nullable;

/** A mutation got no result. It may have been applied, or may be later, but at most once. */
public final class OutcomeUnknownException extends ListGuardException {
  private static final long serialVersionUID = 1L;

  public OutcomeUnknownException(@Nullable String message, @Nullable Throwable cause) {
    super(ErrorCode.OUTCOME_UNKNOWN, message, cause);
  }
}
