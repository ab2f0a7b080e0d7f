package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.math.IntMath;
import io.listguard.common.Scheduler;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkQueue;
import io.listguard.server.bucket.queue.WorkScanner;
import io.listguard.server.bucket.read.HiddenObjectRegistry;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.history.HistorySweeper;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.ownership.BucketOwnership;
import io.listguard.server.reconciler.prune.RetainedTombstoneSweeper;
import io.listguard.server.upload.RevocationDelay;
import io.listguard.server.upload.StagingCollector;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Runs the reconciler's scans, sweeps and checks periodically, until {@code closed} completes. */
record ReconcilerScheduler(
    Scheduler scheduler,
    ReconcilerConfig config,
    Index index,
    ReconcilerKeys rowKeys,
    RowFinder rowFinder,
    StoreClock clock,
    ReconcilerMonitor monitor,
    HiddenObjectRegistry hiddenObjects,
    BucketOwnership ownership,
    IntPredicate isLeader,
    CompletableFuture<Void> closed) {
  private static final ImmutableSet<WorkQueue> DIRECTORY_QUEUES =
      ImmutableSet.of(WorkQueue.MOVED_DIRECTORIES, WorkQueue.DELETED_DIRECTORIES);
  private static final ImmutableSet<WorkQueue> IMPORT_QUEUES =
      ImmutableSet.of(WorkQueue.PREFIX_LOCKS, WorkQueue.IMPORTS);
  private static final Duration MAX_DIRECTORY_SCAN_INTERVAL = Duration.ofSeconds(1);

  private static final Duration MIN_SCAN_STAGGER = Duration.ofMillis(500);

  /**
   * The golden ratio of a second, which spreads the readings of the store's clock evenly over one.
   */
  private static final Duration CLOCK_PHASE_STEP = Duration.ofMillis(618);

  /** {@code handlers} has the handler of every queue. */
  void start(
      Map<WorkQueue, WorkScanner.Handler> handlers,
      StagingCollector staging,
      RetainedTombstoneSweeper sweeper) {
    var revocationDelay = new RevocationDelay(index, config.leaseDuration());
    Map<WorkQueue, WorkScanner.Handler> delayed = new LinkedHashMap<>(handlers);
    delayed.computeIfPresent(
        WorkQueue.UPLOAD_LEASES,
        (queue, handler) -> rows -> handler.handleRows(revocationDelay.selectRevocable(rows)));
    Map<WorkQueue, WorkScanner.Handler> guarded = requireOwnership(delayed);
    var directoryScanner =
        new WorkScanner(
            config,
            index,
            rowKeys,
            rowFinder,
            monitor,
            rowKeys.getPartitions(),
            this::leadsPartition,
            Maps.filterKeys(guarded, DIRECTORY_QUEUES::contains));
    Duration shortInterval = Comparators.min(config.getScanInterval(), MAX_DIRECTORY_SCAN_INTERVAL);
    Supplier<CompletableFuture<Void>> directoryScan = deferWhileBusy(directoryScanner);
    runPeriodically(shortInterval, ownership::refreshState);
    runPeriodically(
        shortInterval,
        () -> {
          rowKeys.getPartitions().stream()
              .filter(partition -> leadsPartition(partition) && ownership.isRecentlyVerified())
              .forEach(revocationDelay::recordLeadership);
          return directoryScan.get();
        });
    runPeriodically(shortInterval, deferWhileBusy(createImportScanner(guarded)));
    startStaggeredScans(
        Maps.filterKeys(
            guarded, queue -> !IMPORT_QUEUES.contains(queue) && !DIRECTORY_QUEUES.contains(queue)));
    startStoreChecks(shortInterval, sweeper);
    int sweepingPartition = index.getPartitionCount() - 1;
    runPeriodically(
        config.leaseDuration().dividedBy(2),
        () ->
            leadsPartition(sweepingPartition) && ownership.isRecentlyVerified()
                ? staging.sweepAbandoned()
                : completedFuture(null));
  }

  void startHistorySweeps(HistorySweeper sweeper) {
    runPeriodically(
        config.lagBound(),
        () ->
            sweeper.sweepPartitions(
                rowKeys.getPartitions().stream().filter(this::leadsPartition).toList()));
  }

  /** Starts the work that reads the store and changes nothing in it. */
  private void startStoreChecks(Duration shortInterval, RetainedTombstoneSweeper sweeper) {
    runPeriodically(
        config.lagBound().plus(CLOCK_PHASE_STEP), () -> clock.readTime().thenRun(() -> {}));
    runPeriodically(shortInterval, hiddenObjects::recordListedKeys);
    runPeriodically(
        Comparators.max(shortInterval, config.lagBound().dividedBy(2)),
        () -> {
          if (leadsPartition(ReconcilerKeys.GLOBAL_PARTITION)) {
            return hiddenObjects.recheckRows();
          }
          monitor.setHiddenObjects(List.of());
          return completedFuture(null);
        });

    Duration interval = config.getSweepInterval();
    for (int partition : rowKeys.getPartitions()) {
      scheduler.schedule(
          interval.multipliedBy(partition + 1).dividedBy(rowKeys.partitionCount()),
          () ->
              runPeriodically(
                  interval,
                  () ->
                      leadsPartition(partition)
                          ? sweeper.sweepPartition(partition)
                          : completedFuture(null)));
    }
  }

  /** Only the handlers pause, so that the scans still measure the backlog during a store outage. */
  private Map<WorkQueue, WorkScanner.Handler> requireOwnership(
      Map<WorkQueue, WorkScanner.Handler> handlers) {
    return Maps.transformValues(
        handlers,
        handler ->
            WorkScanner.Handler.withAssignment(
                handler::isAssigned,
                rows ->
                    ownership.isRecentlyVerified()
                        ? handler.handleRows(rows)
                        : completedFuture(null)));
  }

  /**
   * Every node that leads a partition scans the one queue partition of imports, and runs its share.
   */
  private WorkScanner createImportScanner(Map<WorkQueue, WorkScanner.Handler> handlers) {
    return new WorkScanner(
        config,
        index,
        rowKeys,
        rowFinder,
        monitor,
        List.of(ReconcilerKeys.GLOBAL_PARTITION),
        unused -> rowKeys.getPartitions().stream().anyMatch(this::leadsPartition),
        Maps.filterKeys(handlers, IMPORT_QUEUES::contains));
  }

  /**
   * Spreads the queue partitions over the scan interval, so that their work does not start in one
   * burst.
   */
  private void startStaggeredScans(Map<WorkQueue, WorkScanner.Handler> handlers) {
    Duration interval = config.getScanInterval();
    List<Integer> partitions = rowKeys.getPartitions();
    int phaseCount = (int) Math.max(1, interval.dividedBy(MIN_SCAN_STAGGER));
    for (List<Integer> ownerPartitions :
        Lists.partition(
            partitions, IntMath.divide(partitions.size(), phaseCount, RoundingMode.CEILING))) {
      var scanner =
          new WorkScanner(
              config,
              index,
              rowKeys,
              rowFinder,
              monitor,
              ownerPartitions,
              this::leadsPartition,
              handlers);
      scheduler.schedule(
          interval.multipliedBy(ownerPartitions.get(0)).dividedBy(partitions.size()),
          () -> runPeriodically(interval, deferWhileBusy(scanner)));
    }
  }

  /** A staggered scan skips one run at most, so it keeps its phase. */
  private Supplier<CompletableFuture<Void>> deferWhileBusy(WorkScanner scanner) {
    Duration maxDelay = config.getScanInterval().multipliedBy(7).dividedBy(8);
    return new ScanDeferral(scheduler, maxDelay, scanner::startScans)::runUnlessBusy;
  }

  private void runPeriodically(Duration interval, Supplier<CompletableFuture<Void>> task) {
    Periodic.start(
        scheduler, interval, closed, () -> task.get().exceptionally(monitor::reportFailure));
  }

  boolean leadsPartition(int partition) {
    return ownership.isConfirmed() && !closed.isDone() && isLeader.test(partition);
  }
}
