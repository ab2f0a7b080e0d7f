package io.listguard.server.bucket.write;

import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Sends one type of request with its condition, unless the store does not support that condition.
 *
 * <p>A refusal may have another cause, such as a transient 400. So no request is sent without its
 * condition once the store has accepted one with it. Until then, a request omits its condition only
 * after its own repeated refusals, or after those of several requests that ran one after another.
 */
final class OptionalCondition {
  static final int CONDITIONAL_ATTEMPT_COUNT = 3;

  /** Concurrent requests count once, because one short fault of the store can hit all of them. */
  static final int REQUIRED_FALLBACK_COUNT = 3;

  /** The condition is then tried again, because the store may have been upgraded. */
  static final int PLAIN_REQUESTS_PER_FALLBACK = 1000;

  /** The requests that succeeded only without their condition. */
  private final AtomicInteger fallbackCount = new AtomicInteger();

  private final AtomicInteger remainingPlainCount = new AtomicInteger();
  private volatile boolean wasAccepted;

  <T> CompletableFuture<T> sendRequest(
      Supplier<CompletableFuture<T>> conditional, Supplier<CompletableFuture<T>> plain) {
    if (!wasAccepted && remainingPlainCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      return plain.get();
    }
    int earlierFallbackCount = fallbackCount.get();
    CompletableFuture<T> result = sendConditional(conditional, CONDITIONAL_ATTEMPT_COUNT);
    return ObjectStoreException.recover(
        result,
        Kind.UNSUPPORTED,
        refusal ->
            wasAccepted
                ? result
                : plain
                    .get()
                    .thenApply(
                        value -> {
                          recordFallback(earlierFallbackCount);
                          return value;
                        }));
  }

  private <T> CompletableFuture<T> sendConditional(
      Supplier<CompletableFuture<T>> conditional, int attemptCount) {
    CompletableFuture<T> result =
        conditional
            .get()
            .thenApply(
                value -> {
                  wasAccepted = true;
                  return value;
                });
    return attemptCount == 1
        ? result
        : ObjectStoreException.recover(
            result, Kind.UNSUPPORTED, refusal -> sendConditional(conditional, attemptCount - 1));
  }

  private void recordFallback(int earlierCount) {
    if (fallbackCount.compareAndSet(earlierCount, earlierCount + 1)
        && earlierCount + 1 >= REQUIRED_FALLBACK_COUNT) {
      remainingPlainCount.set(PLAIN_REQUESTS_PER_FALLBACK);
    }
  }
}
