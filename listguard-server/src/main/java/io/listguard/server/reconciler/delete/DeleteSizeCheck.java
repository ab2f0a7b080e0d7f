package io.listguard.server.reconciler.delete;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.server.bucket.read.StoreProbe;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Recognizes a recursive delete whose early DELETEs cannot finish before its reply. They would
 * protect only the first few thousand keys, and the call would return 9 s later for them.
 *
 * <p>The answer is logged with the call's result. An attempt that sends no DELETE may return after
 * one wait only because no other attempt sends any.
 */
public record DeleteSizeCheck(Scheduler scheduler, StoreProbe probe) {
  /**
   * The most that were deleted within the default timeout
   * (journal/962-waits-in-shared-directories.md).
   */
  private static final int MAX_EARLY_DELETE_COUNT = 5000;

  private static final int MAX_CONCURRENT_PREFIXES = 64;

  /** The commit waits for the answer. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Returns false if the store fails or is slow. */
  public CompletableFuture<Boolean> isLargeDelete(List<String> prefixes) {
    var result = new CompletableFuture<Boolean>();
    var objectCount = new AtomicInteger();
    var limiter = new ConcurrencyLimiter(scheduler, MAX_CONCURRENT_PREFIXES);
    Scheduler.Timer timer = scheduler.scheduleTimeout(TIMEOUT, () -> result.complete(false));
    Futures.addCallback(
        Futures.runAll(
            prefixes.stream().filter(StoreProbe::isWithinKeyLimit).toList(),
            prefix -> limiter.run(() -> countObjects(prefix, objectCount, result))),
        unused -> result.complete(false),
        failure -> result.complete(false));
    return result.whenComplete((large, failure) -> timer.cancel());
  }

  private CompletableFuture<Void> countObjects(
      String prefix, AtomicInteger objectCount, CompletableFuture<Boolean> result) {
    return result.isDone()
        ? completedFuture(null)
        : ListPages.visit(
            probe::listPage,
            ListRequest.ofPrefix(prefix),
            page -> {
              if (objectCount.addAndGet(page.getKeyCount()) > MAX_EARLY_DELETE_COUNT) {
                result.complete(true);
              }
              return completedFuture(!result.isDone());
            });
  }
}
