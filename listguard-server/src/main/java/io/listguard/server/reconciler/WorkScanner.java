package io.listguard.server.reconciler;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.listguard.common.Futures;
import io.listguard.server.transaction.KeyBuilder;
import io.listguard.server.transaction.Periodic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.IntPredicate;

/**
 * Scans work queues in key order, and passes each page's due rows to the queue's handler.
 *
 * <p>A queue has a lane per partition, which that partition's leader drives, one page at a time.
 * Leadership only divides the work: two nodes that drive one lane cause conflicts and nothing
 * worse.
 */
final class WorkScanner {
  private static final int LARGE_LANE_ROW_COUNT = 1024;

  interface Handler {
    CompletableFuture<Void> handleRows(List<StoredRow> dueRows);
  }

  record Lane(WorkQueue queue, int driver) {
    KeyBuilder newKeyPrefix() {
      KeyBuilder key = queue.getTable().newKey();
      return queue.isScattered() ? key.add(driver) : key;
    }
  }

  private final ReconcilerContext context;
  private final IntPredicate isDriver;
  private final Map<WorkQueue, Handler> handlers;
  private final Set<Lane> runningLanes = ConcurrentHashMap.newKeySet();

  WorkScanner(ReconcilerContext context, IntPredicate isDriver, Map<WorkQueue, Handler> handlers) {
    this.context = context;
    this.isDriver = isDriver;
    this.handlers = new EnumMap<>(handlers);
  }

  /**
   * Finds the idle lanes that have rows, with one request per partition, and starts their scans.
   */
  CompletableFuture<Void> startScans() {
    List<Integer> partitions = context.schema().getPartitions();
    Map<Lane, Set<Integer>> occupiedPartitions = new LinkedHashMap<>();
    for (WorkQueue queue : handlers.keySet()) {
      for (int driver : partitions) {
        var lane = new Lane(queue, driver);
        if (!isDriver.test(driver)) {
          context.monitor().recordScan(lane, new LaneSummary());
        } else if (!runningLanes.contains(lane)) {
          occupiedPartitions.put(lane, new ConcurrentSkipListSet<>());
        }
      }
    }
    return Futures.runAll(partitions, partition -> probePartition(partition, occupiedPartitions))
        .whenComplete((unused, failure) -> occupiedPartitions.forEach(this::startScan));
  }

  private CompletableFuture<Void> probePartition(
      int partition, Map<Lane, Set<Integer>> occupiedPartitions) {
    List<Lane> lanes =
        occupiedPartitions.keySet().stream()
            .filter(lane -> lane.queue().isScattered() || lane.driver() == partition)
            .toList();
    if (lanes.isEmpty()) {
      return completedFuture(null);
    }
    return context
        .rows()
        .findFirstRows(
            partition,
            Maps.toMap(lanes, lane -> RowFinder.createRangeQuery(lane.newKeyPrefix(), 1)))
        .thenAccept(
            found ->
                found
                    .keySet()
                    .forEach(lane -> requireNonNull(occupiedPartitions.get(lane)).add(partition)));
  }

  private void startScan(Lane lane, Set<Integer> partitions) {
    var summary = new LaneSummary();
    if (partitions.isEmpty()) {
      context.monitor().recordScan(lane, summary);
      return;
    }
    runningLanes.add(lane);
    Periodic.ignoreResult(
        context
            .rows()
            .scanRows(
                List.copyOf(partitions),
                lane.newKeyPrefix(),
                page -> handlePage(lane, page, summary))
            .thenRun(() -> context.monitor().recordScan(lane, summary))
            .thenCompose(unused -> delayNextScan(summary))
            .whenComplete((unused, failure) -> runningLanes.remove(lane)));
  }

  /** Spares a large lane the scans before its first due row. New rows may be due sooner. */
  private CompletableFuture<Void> delayNextScan(LaneSummary summary) {
    long idleNanos = summary.earliestDueTimestamp - context.index().getLatestTimestamp();
    if (summary.rowCount < LARGE_LANE_ROW_COUNT || idleNanos <= 0) {
      return completedFuture(null);
    }
    long maxNanos = context.config().lagBound().toNanos() / 2;
    return context.scheduler().sleep(Duration.ofNanos(Math.min(idleNanos, maxNanos)));
  }

  /** A page that fails must not keep the scan from the pages after it. */
  private CompletableFuture<Boolean> handlePage(
      Lane lane, List<StoredRow> page, LaneSummary summary) {
    long now = context.index().getLatestTimestamp();
    List<StoredRow> dueRows = new ArrayList<>();
    for (StoredRow row : page) {
      WorkQueue.State state = lane.queue().parseState(row);
      summary.addRow(state, now);
      if (state.dueTimestamp() <= now) {
        dueRows.add(row);
      }
    }
    if (dueRows.isEmpty()) {
      return completedFuture(true);
    }
    return Futures.call(() -> requireNonNull(handlers.get(lane.queue())).handleRows(dueRows))
        .exceptionally(context.monitor()::reportFailure)
        .thenApply(unused -> isDriver.test(lane.driver()));
  }
}
