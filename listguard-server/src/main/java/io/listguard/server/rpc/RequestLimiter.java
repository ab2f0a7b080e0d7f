package io.listguard.server.rpc;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs as many requests at once as the node completed in the last second, so by Little's law each
 * takes about a second at most, which is below the timeouts of locks and peer calls. The others
 * wait in order of arrival, which costs no CPU (journal/014-cpu-starvation.md).
 *
 * <p>Requests are also slow while they wait for the store or an election. So the limit is exceeded
 * for as long as the node's threads start new tasks promptly.
 */
final class RequestLimiter {
  static final int MIN_LIMIT = 64;

  private static final int MAX_EXTRA_COUNT = 4096;
  private static final long TARGET_LATENCY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(10);
  private static final long MAX_IDLE_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  private record QueuedRequest(
      Executor executor, long deadlineNanos, CompletableFuture<Void> admission) {}

  private final Scheduler scheduler;
  private final List<Executor> probedThreads;
  private final Queue<QueuedRequest> queue = new ArrayDeque<>();
  private final AtomicInteger runningCount = new AtomicInteger();
  private final LongAdder completedCount = new LongAdder();

  // Written under the lock.
  private int previousCompletedCount;
  private volatile long windowStartNanos;
  private volatile int limit = MIN_LIMIT;

  /** True while the queue has requests. A probe also starts any that a completion has missed. */
  private volatile boolean probing;

  RequestLimiter(Scheduler scheduler, List<Executor> probedThreads) {
    this.scheduler = scheduler;
    this.probedThreads = probedThreads;
    this.windowStartNanos = scheduler.nanoTime();
  }

  /** Fails with {@code OVERLOADED} if {@code request} has not started in {@code queueTimeout}. */
  <T> CompletableFuture<T> runRequest(
      Duration queueTimeout, Supplier<CompletableFuture<T>> request) {
    CompletableFuture<Void> admission = admitWithoutLock() ? null : enqueueIfFull(queueTimeout);
    return admission == null
        ? runAdmitted(request)
        : admission.thenCompose(unused -> runAdmitted(request));
  }

  private <T> CompletableFuture<T> runAdmitted(Supplier<CompletableFuture<T>> request) {
    return Futures.call(request).whenComplete((reply, failure) -> recordCompletion());
  }

  /** Concurrent callers may each exceed the limit by one. */
  private boolean admitWithoutLock() {
    if (probing
        || runningCount.get() >= limit
        || scheduler.nanoTime() - windowStartNanos >= TARGET_LATENCY_NANOS) {
      return false;
    }
    runningCount.incrementAndGet();
    return true;
  }

  private synchronized @Nullable CompletableFuture<Void> enqueueIfFull(Duration queueTimeout) {
    if (queue.isEmpty() && runningCount.get() < updateLimit()) {
      runningCount.incrementAndGet();
      return null;
    }
    var request =
        new QueuedRequest(
            scheduler.getCallerExecutor(),
            scheduler.nanoTime() + queueTimeout.toNanos(),
            new CompletableFuture<>());
    queue.add(request);
    if (!probing) {
      probing = true;
      scheduleProbe(0);
    }
    return request.admission;
  }

  private synchronized int updateLimit() {
    long windowCount = (scheduler.nanoTime() - windowStartNanos) / TARGET_LATENCY_NANOS;
    if (windowCount > 0) {
      previousCompletedCount = windowCount == 1 ? completedCount.intValue() : 0;
      completedCount.reset();
      windowStartNanos += windowCount * TARGET_LATENCY_NANOS;
    }
    limit = Math.max(MIN_LIMIT, Math.max(completedCount.intValue(), previousCompletedCount));
    return limit;
  }

  private void recordCompletion() {
    runningCount.decrementAndGet();
    completedCount.increment();
    if (probing) {
      startRequests(takeRequests(0));
    }
  }

  /** Takes the requests that fit the limit, and {@code extraCount} more. */
  private synchronized List<QueuedRequest> takeRequests(int extraCount) {
    int count =
        Math.min(queue.size(), Math.max(0, updateLimit() - runningCount.get()) + extraCount);
    List<QueuedRequest> requests = new ArrayList<>(count);
    while (requests.size() < count) {
      requests.add(queue.remove());
    }
    runningCount.addAndGet(count);
    return requests;
  }

  private static void startRequests(List<QueuedRequest> requests) {
    requests.forEach(request -> request.executor.execute(() -> request.admission.complete(null)));
  }

  /** Each consecutive probe that finds the threads idle starts twice as many requests. */
  private void scheduleProbe(int extraCount) {
    long dueNanos = scheduler.nanoTime() + PROBE_INTERVAL.toNanos();
    scheduler.scheduleSignal(
        PROBE_INTERVAL,
        () ->
            Futures.addCallback(
                Futures.runAll(
                    probedThreads, thread -> CompletableFuture.runAsync(() -> {}, thread)),
                unused -> {
                  boolean idle = scheduler.nanoTime() - dueNanos <= MAX_IDLE_DELAY_NANOS;
                  startRequests(takeRequests(idle ? extraCount : 0));
                  endProbe(idle ? Math.min(2 * extraCount + 1, MAX_EXTRA_COUNT) : 0);
                },
                failure -> endProbe(0)));
  }

  private synchronized void endProbe(int nextExtraCount) {
    long nowNanos = scheduler.nanoTime();
    for (int count = queue.size(); count > 0; count--) {
      QueuedRequest request = queue.remove();
      if (nowNanos - request.deadlineNanos < 0) {
        queue.add(request);
      } else {
        request.executor.execute(() -> request.admission.completeExceptionally(createRefusal()));
      }
    }
    probing = !queue.isEmpty();
    if (probing) {
      scheduleProbe(nextExtraCount);
    }
  }

  private static RequestException createRefusal() {
    return new RequestException(
        ErrorCode.OVERLOADED,
        "The node is short of CPU and did not start the request; retry later");
  }
}
