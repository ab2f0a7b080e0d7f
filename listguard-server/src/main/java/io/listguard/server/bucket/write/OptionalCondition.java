package io.listguard.server.bucket.write;

import io.listguard.objectstore.ObjectStoreException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Sends one type of request with its condition, unless the store refuses that condition. */
final class OptionalCondition {
  /** The condition is then tried again, because a 400 may have had another cause. */
  private static final int PLAIN_REQUESTS_PER_REFUSAL = 1000;

  private final AtomicInteger remainingPlainCount = new AtomicInteger();

  <T> CompletableFuture<T> sendRequest(
      Supplier<CompletableFuture<T>> conditional, Supplier<CompletableFuture<T>> plain) {
    if (remainingPlainCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      return plain.get();
    }
    return ObjectStoreException.recover(
        conditional.get(),
        ObjectStoreException.Kind.UNSUPPORTED,
        refusal ->
            plain
                .get()
                .thenApply(
                    result -> {
                      remainingPlainCount.set(PLAIN_REQUESTS_PER_REFUSAL);
                      return result;
                    }));
  }
}
