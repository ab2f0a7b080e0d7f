package io.listguard.gateway;

import io.listguard.client.ListGuardException;
import io.listguard.client.NotAppliedException;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.s3api.S3Exception;
import io.listguard.s3api.S3Exception.Code;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Maps failures of the index and of the store to S3's error codes. */
final class GatewayErrors {
  private GatewayErrors() {}

  static <T> CompletableFuture<T> translate(Supplier<CompletableFuture<T>> call) {
    CompletableFuture<T> result =
        Futures.recover(
            Futures.call(call),
            ListGuardException.class,
            failure -> {
              Code code =
                  failure.getCause() instanceof ObjectStoreException cause
                      ? getCode(cause.getKind())
                      : getCode(failure.getCode());
              throw new S3Exception(code, String.valueOf(failure.getMessage()));
            });
    result =
        Futures.recover(
            result,
            RequestException.class,
            failure -> {
              throw new S3Exception(getCode(failure.getCode()), failure.getFailure().getMessage());
            });
    return Futures.recover(
        result,
        ObjectStoreException.class,
        failure -> {
          throw new S3Exception(getCode(failure.getKind()), String.valueOf(failure.getMessage()));
        });
  }

  /** Replaces a failure that has one of {@code codes} with an empty result. */
  static <T> CompletableFuture<Optional<T>> ignore(CompletableFuture<T> call, ErrorCode... codes) {
    return Futures.recover(
        call.thenApply(Optional::of),
        NotAppliedException.class,
        failure ->
            List.of(codes).contains(failure.getCode())
                ? CompletableFuture.completedFuture(Optional.empty())
                : CompletableFuture.failedFuture(failure));
  }

  /** Returns whether {@code call} failed with {@code NOT_FOUND}, and passes on other failures. */
  static CompletableFuture<Boolean> isNotFound(CompletableFuture<?> call) {
    return ignore(call.thenApply(unused -> true), ErrorCode.NOT_FOUND).thenApply(Optional::isEmpty);
  }

  /** Returns whether {@code failure} has a status below 500, which a client does not retry. */
  static boolean isClientError(Exception failure) {
    return failure instanceof NotAppliedException refusal
        ? getCode(refusal.getCode()).getHttpStatus() < 500
        : failure instanceof S3Exception error && error.getCode().getHttpStatus() < 500;
  }

  /** Reports the failure of a step that follows a request's effect, so that it is no refusal. */
  static Void throwAfterEffect(Throwable failure) {
    throw new S3Exception(
        Code.INTERNAL_ERROR,
        "The request may have been applied; repeat it: " + Futures.unwrap(failure).getMessage());
  }

  private static Code getCode(ErrorCode code) {
    return switch (code) {
      case NOT_FOUND -> Code.NO_SUCH_KEY;
      case ALREADY_EXISTS, PRECONDITION_FAILED -> Code.PRECONDITION_FAILED;
      case INVALID_ARGUMENT -> Code.INVALID_ARGUMENT;
      case NOT_A_DIRECTORY, IS_A_DIRECTORY, DIRECTORY_NOT_EMPTY, SNAPSHOT_EXPIRED, LIMIT_EXCEEDED ->
          Code.INVALID_REQUEST;
      case LEASE_EXPIRED -> Code.NO_SUCH_UPLOAD;
      case UNAUTHENTICATED, PERMISSION_DENIED -> Code.ACCESS_DENIED;
      case OVERLOADED -> Code.SLOW_DOWN;
      case OUTCOME_UNKNOWN, INTERNAL -> Code.INTERNAL_ERROR;
      default -> Code.SERVICE_UNAVAILABLE;
    };
  }

  private static Code getCode(ObjectStoreException.Kind kind) {
    return switch (kind) {
      case NO_SUCH_UPLOAD -> Code.NO_SUCH_UPLOAD;
      case REJECTED -> Code.INVALID_REQUEST;
      case UNSUPPORTED -> Code.NOT_IMPLEMENTED;
      case THROTTLED -> Code.SLOW_DOWN;
      default -> Code.SERVICE_UNAVAILABLE;
    };
  }
}
