package io.listguard.client;

import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;

/** The boundary at which internal failures become {@link ListGuardException}s. */
final class Calls {
  private Calls() {}

  /** Runs {@code action}, and returns a future that fails only with a ListGuardException. */
  static <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> action) {
    var result = new CompletableFuture<T>();
    Futures.addCallback(
        Futures.call(action),
        result::complete,
        failure -> result.completeExceptionally(translateFailure(failure)));
    return result;
  }

  /** Waits for a call that has no visible effect. */
  static <T> T awaitRead(CompletableFuture<T> future) throws ListGuardException {
    try {
      return awaitMutation(future);
    } catch (OutcomeUnknownException e) {
      throw new NotAppliedException(ErrorCode.INTERNAL, e.getMessage(), e.getCause());
    }
  }

  static <T> T awaitMutation(CompletableFuture<T> future) throws ListGuardException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw translateFailure(Futures.unwrap(e));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new OutcomeUnknownException("Interrupted while waiting for the result", e);
    }
  }

  /** Continues with {@code handler} if {@code future} fails with {@code code}. */
  static <T> CompletableFuture<T> recover(
      CompletableFuture<T> future, ErrorCode code, Supplier<CompletableFuture<T>> handler) {
    return Futures.recover(
        future, RequestException.class, e -> e.getCode() == code ? handler.get() : future);
  }

  /** Always returns a new exception, so that its stack trace is the calling thread's. */
  private static ListGuardException translateFailure(Throwable failure) {
    ErrorCode code = ErrorCode.OUTCOME_UNKNOWN;
    Throwable cause = failure;
    if (failure instanceof ListGuardException translated) {
      code = translated.getCode();
      cause = translated.getCause();
    } else if (failure instanceof RequestException refusal) {
      code = refusal.getCode();
      cause = null;
    } else if (failure instanceof ObjectStoreException) {
      // A client writes only staging keys, so no store request of its own has a visible effect.
      code = ErrorCode.STORE_UNAVAILABLE;
    }
    return code == ErrorCode.OUTCOME_UNKNOWN
        ? new OutcomeUnknownException(failure.getMessage(), cause)
        : new NotAppliedException(code, failure.getMessage(), cause);
  }

  static <T> CompletableFuture<T> callWithPath(
      String path, Function<NamespacePath, CompletableFuture<T>> action) {
    return start(() -> action.apply(NamespacePath.parse(path)));
  }

  static <T> CompletableFuture<T> callWithNewPath(
      String path, Function<NamespacePath, CompletableFuture<T>> action) {
    return callWithPath(
        path,
        parsed -> {
          parsed.checkCreatable();
          return action.apply(parsed);
        });
  }
}
