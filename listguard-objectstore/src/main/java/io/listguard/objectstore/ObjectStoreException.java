package io.listguard.objectstore;

import io.listguard.common.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A failed store request. Every kind but {@link Kind#OUTCOME_UNKNOWN} means "not applied". */
public final class ObjectStoreException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Why the request failed. */
  public enum Kind {
    /** 404 for a key. Within the lag bound this does not prove absence. */
    NOT_FOUND,
    /** 404 for a multipart upload, which was completed or aborted. */
    NO_SUCH_UPLOAD,
    /** 412: the version that the store chose has another ETag, or the key is not absent. */
    PRECONDITION_FAILED,
    /** 416: the offset is at or beyond the end of the object. */
    INVALID_RANGE,
    /** The request arrived after its deadline. */
    EXPIRED,
    /** 503: back off and retry. */
    THROTTLED,
    /** The request was not sent, or it was a read that got a server error or no answer. */
    UNAVAILABLE,
    /** A mutation got a server error or no answer. It may have been applied, or may be later. */
    OUTCOME_UNKNOWN,
    /** 501, or a 400 that may be due to the condition of a mutation. */
    UNSUPPORTED,
    /** A refusal that a retry cannot fix, such as wrong credentials or a missing bucket. */
    REJECTED
  }

  private final Kind kind;

  public ObjectStoreException(Kind kind, String message) {
    this(kind, message, null);
  }

  public ObjectStoreException(Kind kind, String message, @Nullable Throwable cause) {
    // A 404 is a routine answer, and the stack of a network thread does not show the caller.
    super(message, cause, /* enableSuppression= */ true, /* writableStackTrace= */ false);
    this.kind = kind;
  }

  /** Returns whether {@code failure}, possibly wrapped by a future, is of {@code kind}. */
  public static boolean hasKind(Throwable failure, Kind kind) {
    return Futures.unwrap(failure) instanceof ObjectStoreException e && e.kind == kind;
  }

  /** Handles failures of one {@code kind} and propagates the others. */
  public static <T> CompletableFuture<T> recover(
      CompletableFuture<T> future,
      Kind kind,
      Function<ObjectStoreException, CompletableFuture<T>> handler) {
    return Futures.recover(
        future,
        ObjectStoreException.class,
        failure -> failure.kind == kind ? handler.apply(failure) : future);
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns whether the cause is overload or a fault, so that the same request may succeed. */
  public boolean isTransient() {
    return kind == Kind.THROTTLED || kind == Kind.UNAVAILABLE || kind == Kind.OUTCOME_UNKNOWN;
  }
}
