package io.listguard.objectstore.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ticker;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Splits a batch delete into requests that the store answers within the idle timeout. Swift is
 * silent until it has deleted every key, so a batch that timed out would do so on each retry.
 */
final class DeleteBatcher {
  private static final int REDUCTION_FACTOR = 4;

  private final long timeoutNanos;
  private final Ticker ticker;
  private volatile int maxKeyCount = ObjectStore.MAX_KEYS_PER_REQUEST;

  DeleteBatcher(Duration idleTimeout, Ticker ticker) {
    this.timeoutNanos = idleTimeout.toNanos();
    this.ticker = ticker;
  }

  /**
   * Returns the failure of each key that may remain. Only the first request's failure is thrown.
   */
  CompletableFuture<Map<String, ObjectStoreException>> deleteKeys(
      List<String> keys,
      Function<List<String>, CompletableFuture<Map<String, ObjectStoreException>>> sender) {
    Map<String, ObjectStoreException> failures = new LinkedHashMap<>();
    var answeredCount = new AtomicInteger();
    CompletableFuture<Void> requests =
        Futures.repeatWhile(
            () -> {
              int start = answeredCount.get();
              List<String> batch = keys.subList(start, Math.min(keys.size(), start + maxKeyCount));
              long startNanos = ticker.read();
              return sender
                  .apply(batch)
                  .whenComplete(
                      (failed, failure) -> adjustLimit(batch.size(), ticker.read() - startNanos))
                  .thenApply(
                      failed -> {
                        failures.putAll(failed);
                        return answeredCount.addAndGet(batch.size()) < keys.size();
                      });
            });
    return Futures.recover(
        requests.thenApply(unused -> failures),
        ObjectStoreException.class,
        failure -> {
          if (answeredCount.get() == 0) {
            throw failure;
          }
          keys.subList(answeredCount.get(), keys.size()).forEach(key -> failures.put(key, failure));
          return completedFuture(failures);
        });
  }

  private synchronized void adjustLimit(int keyCount, long elapsedNanos) {
    if (elapsedNanos >= timeoutNanos) {
      maxKeyCount = Math.min(maxKeyCount, Math.max(1, keyCount / REDUCTION_FACTOR));
    } else if (elapsedNanos < timeoutNanos / REDUCTION_FACTOR) {
      maxKeyCount = Math.max(maxKeyCount, Math.min(ObjectStore.MAX_KEYS_PER_REQUEST, 2 * keyCount));
    }
  }
}
