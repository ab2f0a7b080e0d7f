package io.listguard.server.admission;

import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.index.common.Caller;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One job's requests of one type. At most {@code window} of them run at once, and the others wait
 * here, where they delay no other job (journal/1060-fair-shares.md). {@link #tryStart} and {@link
 * #finish} take no lock and allocate nothing while no request waits.
 */
public final class Lane implements Caller {
  /** The smallest window holds requests of this total cost. */
  private static final long MIN_WINDOW_COST_NANOS = 8_000_000;

  /** Large batches wait for the memory budget, and must not shrink the window of small calls. */
  private static final long MAX_AVERAGED_COST_NANOS = 8_000_000;

  private static final int MIN_WINDOW = 2;
  private static final int MAX_INITIAL_WINDOW = 64;

  final Job job;
  final RequestLimiter limiter;
  final LaneQueue queue = new LaneQueue(this);
  final AtomicInteger runningCount = new AtomicInteger();

  /** The cost of all requests and scan steps that have ended. */
  final AtomicLong totalCostNanos = new AtomicLong();

  /** 0 unless the {@link LoadController} watches this lane. */
  volatile int watchedWindow;

  /** When a queued request last started. */
  volatile long lastDequeueNanos;

  private final JobTable table;

  /** What scans have charged since a request last finished. */
  private final AtomicLong scanCostNanos = new AtomicLong();

  /** A moving average. Concurrent requests may lose an update. */
  private volatile long meanCostNanos;

  Lane(JobTable table, Job job, RequestLimiter limiter, long initialCostNanos) {
    this.table = table;
    this.job = job;
    this.limiter = limiter;
    meanCostNanos = initialCostNanos;
  }

  /** Returns whether {@code request} may run now. Otherwise it needs {@link #awaitStart}. */
  public boolean tryStart(Request request) {
    long nowNanos = table.scheduler.nanoTime();
    table.controller.recordArrival(job, nowNanos);

    if (request.getShedBefore() && queue.expectsRetries(nowNanos) && !hasSpareCapacity(nowNanos)) {
      return false;
    }
    if (queue.getSize() > 0 || isWindowFull() || !limiter.tryAcquire(job.token, nowNanos)) {
      return false;
    }
    runningCount.incrementAndGet();
    return true;
  }

  /**
   * Completes on the caller's executor when {@code request} may run, with the wait deducted from
   * its timeouts. Fails with {@code OVERLOADED} if it never will.
   */
  public CompletableFuture<Request> awaitStart(Principal principal, Request request) {
    var queued =
        new QueuedRequest(
            request,
            table.getConnection(principal),
            table.scheduler.getCallerExecutor(),
            table.scheduler.nanoTime(),
            RequestTimeouts.getQueueTimeoutNanos(request),
            new CompletableFuture<>());
    limiter.enqueue(this, queued, table.controller.getOverflowDelayNanos());
    table.controller.recordBacklog(this);
    return queued.admission();
  }

  /**
   * Ends a request that has started. {@code reply} is null after a failure, and {@code
   * latencyNanos} includes the wait.
   */
  public void finish(Request request, @Nullable RpcMessage<Response> reply, long latencyNanos) {
    long costNanos = RequestCosts.estimateCost(request, reply);
    long scanNanos = scanCostNanos.get() == 0 ? 0 : scanCostNanos.getAndSet(0);
    long mean = meanCostNanos;
    meanCostNanos = mean + (Math.min(costNanos, MAX_AVERAGED_COST_NANOS) + scanNanos - mean) / 8;
    addCost(costNanos);
    job.usage.recordCall(costNanos, latencyNanos, 1);
    table.directories.recordCall(request, costNanos, latencyNanos);
    runningCount.decrementAndGet();
    limiter.release(this);
  }

  @Override
  public boolean isActive() {
    return true;
  }

  @Override
  public long getRank() {
    return table.scheduler.nanoTime() + (runningCount.get() - 1) * meanCostNanos;
  }

  @Override
  public void chargeStoreRequest(int keyCount) {
    Caller.super.chargeStoreRequest(keyCount);
    job.usage.storeRequestCount.incrementAndGet();
  }

  @Override
  public void chargeCost(long costNanos) {
    scanCostNanos.addAndGet(costNanos);
    job.usage.costNanos.addAndGet(costNanos);
    addCost(costNanos);
  }

  private void addCost(long costNanos) {
    totalCostNanos.addAndGet(costNanos);
    table.controller.totalCostNanos.add(costNanos);
  }

  boolean isWindowFull() {
    int running = runningCount.get();
    return running >= MIN_WINDOW && running >= getWindow();
  }

  private boolean hasSpareCapacity(long nowNanos) {
    return !queue.hasJustShed(nowNanos)
        && table.controller.getQueuedCount() == 0
        && runningCount.get() < getWindow() / 2
        && limiter.isHalfEmpty()
        && !table.getBackgroundGate().areCallersDelayed();
  }

  private int getWindow() {
    int window = watchedWindow;
    return window == 0 ? getMinWindow() : window;
  }

  int getMinWindow() {
    long count = MIN_WINDOW_COST_NANOS / meanCostNanos;
    return (int) Math.max(MIN_WINDOW, Math.min(MAX_INITIAL_WINDOW, count));
  }

  long getMeanCostNanos() {
    return meanCostNanos;
  }

  int getRequestCount() {
    return runningCount.get() + queue.getSize();
  }
}
