package io.listguard.server.upload;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes staging objects in batches.
 *
 * <p>A batch has a body, so a store may apply it at any time after its deadline. That is harmless
 * in this cluster, which reuses no staging key, and in a restored one, which refers to none of this
 * cluster's staging keys.
 */
public final class StagingDeleter {
  private static final int MAX_CONCURRENT_BATCHES = 32;
  private static final int MAX_RETRY_COUNT = 4;
  private static final Duration INITIAL_DELAY = Duration.ofMillis(200);
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);

  private final Scheduler scheduler;
  private final ObjectStore store;
  private final Function<@Nullable Instant, Instant> deadlineLimiter;
  private final ConcurrencyLimiter limiter;

  /** {@code deadlineLimiter} is applied to each batch, because a task can outlast a takeover. */
  public StagingDeleter(
      Scheduler scheduler,
      ObjectStore store,
      Function<@Nullable Instant, Instant> deadlineLimiter) {
    this.scheduler = scheduler;
    this.store = store;
    this.deadlineLimiter = deadlineLimiter;
    this.limiter = new ConcurrencyLimiter(scheduler, MAX_CONCURRENT_BATCHES);
  }

  /**
   * Returns those of {@code keys} that were deleted. Throttled keys are sent again with backoff.
   */
  CompletableFuture<Set<String>> deleteObjects(List<String> keys) {
    return Futures.mapAll(
            Lists.partition(keys, ObjectStore.MAX_KEYS_PER_REQUEST), batch -> deleteBatch(batch, 0))
        .thenApply(batches -> ImmutableSet.copyOf(Iterables.concat(batches)));
  }

  private CompletableFuture<List<String>> deleteBatch(List<String> keys, int retryCount) {
    return sendBatch(keys)
        .thenCompose(
            failures -> {
              List<String> deleted =
                  keys.stream().filter(key -> !failures.containsKey(key)).toList();
              List<String> retried =
                  List.copyOf(
                      Maps.filterValues(failures, ObjectStoreException::isTransient).keySet());
              if (retried.isEmpty() || retryCount == MAX_RETRY_COUNT) {
                return completedFuture(deleted);
              }
              return Futures.backOff(scheduler, retryCount, INITIAL_DELAY, MAX_DELAY)
                  .thenCompose(unused -> deleteBatch(retried, retryCount + 1))
                  .thenApply(later -> Stream.concat(deleted.stream(), later.stream()).toList());
            });
  }

  /** Returns the keys that failed, which are all of them if the request did. */
  private CompletableFuture<Map<String, ObjectStoreException>> sendBatch(List<String> keys) {
    return Futures.recover(
        limiter.run(() -> store.deleteObjects(keys, deadlineLimiter.apply(null))),
        ObjectStoreException.class,
        failure -> completedFuture(Maps.toMap(keys, key -> failure)));
  }
}
