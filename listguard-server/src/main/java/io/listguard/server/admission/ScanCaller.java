package io.listguard.server.admission;

import io.listguard.protocol.wire.Request;
import io.listguard.server.index.common.Caller;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** The caller of one running listing or batch. */
final class ScanCaller implements Caller {
  /** A hedge repeats another node's work, so it gets only the permits that nobody else needs. */
  private static final long HEDGE_RANK_PENALTY_NANOS = Duration.ofHours(1).toNanos();

  /**
   * An early hedge that has listed more keys of the store is refused. The first attempt goes on.
   */
  private static final int MAX_HEDGE_STORE_KEY_COUNT = 3000;

  private final AtomicInteger hedgeStoreKeyCount = new AtomicInteger();
  private final JobTable table;
  final Lane lane;
  private final long connectionId;
  final Request request;
  final long startNanos;

  /** Whether the {@link StoreQueue} has started a request of this listing. */
  volatile boolean hasUsedStore;

  ScanCaller(JobTable table, Lane lane, long connectionId, Request request) {
    this.table = table;
    this.lane = lane;
    this.connectionId = connectionId;
    this.request = request;
    startNanos = table.scheduler.nanoTime();
  }

  @Override
  public boolean isActive() {
    return table.scheduler.nanoTime() - startNanos < RequestTimeouts.getClientTimeoutNanos(request)
        && hedgeStoreKeyCount.get() <= MAX_HEDGE_STORE_KEY_COUNT
        && table.getConnection(connectionId).isAwaited(request.getCallId());
  }

  @Override
  public <T> CompletableFuture<T> runStoreRequest(Supplier<CompletableFuture<T>> storeRequest) {
    return table.storeQueue.runRequest(this, storeRequest);
  }

  @Override
  public void chargeCost(long costNanos) {
    lane.chargeCost(costNanos);
    table.directories.getUsage(request.getList().getPath()).costNanos.addAndGet(costNanos);
  }

  @Override
  public void chargeStoreRequest(int keyCount) {
    Caller.super.chargeStoreRequest(keyCount);
    hedgeStoreKeyCount.addAndGet(request.getHedge() && !request.getOverdue() ? keyCount : 0);
    lane.job.usage.storeRequestCount.incrementAndGet();
    table.directories.getUsage(request.getList().getPath()).storeRequestCount.incrementAndGet();
  }

  /** The oldest listing goes first, but each counts as later by its job's other running work. */
  @Override
  public long getRank() {
    return startNanos
        + (lane.runningCount.get() - 1) * lane.getMeanCostNanos()
        + (request.getHedge() ? HEDGE_RANK_PENALTY_NANOS : 0);
  }
}
