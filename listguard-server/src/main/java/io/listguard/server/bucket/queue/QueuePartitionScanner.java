package io.listguard.server.bucket.queue;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.KeyBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Scans one queue partition, and passes each page's due rows to the handler. One scan runs at a
 * time.
 *
 * <p>Rows wait for minutes, so a large queue partition is read in full only every half lag bound.
 * In between, only the key ranges that were seen to have a due row are read. That can delay a new
 * row, and cannot lose it.
 */
final class QueuePartitionScanner {
  private static final int LARGE_ITEM_COUNT = 1024;

  /** The key range from the end of the previous segment, and what its last scan found. */
  private record Segment(ByteString endKey, ScanSummary summary) {}

  private final ReconcilerConfig config;
  private final Index index;
  private final ReconcilerKeys rowKeys;
  private final RowFinder rowFinder;
  private final ReconcilerMonitor monitor;
  private final WorkScanner.QueuePartition queuePartition;
  private final IntPredicate leadsPartition;
  private final WorkScanner.Handler handler;
  private List<Segment> segments = List.of();
  private long nextFullScanTimestamp;
  private CompletableFuture<Void> previousPage = completedFuture(null);
  private volatile boolean running;

  QueuePartitionScanner(
      ReconcilerConfig config,
      Index index,
      ReconcilerKeys rowKeys,
      RowFinder rowFinder,
      ReconcilerMonitor monitor,
      WorkScanner.QueuePartition queuePartition,
      IntPredicate leadsPartition,
      WorkScanner.Handler handler) {
    this.config = config;
    this.index = index;
    this.rowKeys = rowKeys;
    this.rowFinder = rowFinder;
    this.monitor = monitor;
    this.queuePartition = queuePartition;
    this.leadsPartition = leadsPartition;
    this.handler = handler;
  }

  boolean isRunning() {
    return running;
  }

  boolean needsFullScan() {
    return index.getLatestTimestamp() >= nextFullScanTimestamp;
  }

  /** Reads the whole queue partition, which has rows only in {@code partitions}. */
  void startFullScan(List<Integer> partitions) {
    nextFullScanTimestamp = index.getLatestTimestamp() + config.lagBound().toNanos() / 2;
    KeyBuilder prefix = queuePartition.newKeyPrefix();
    startScan(
        () ->
            partitions.isEmpty()
                ? completedFuture(null)
                : scanRange(partitions, prefix.build(), prefix.buildPrefixEnd()));
  }

  /** Reads the segments that have a row which is due at {@code timestamp}. */
  void startPartialScan(long timestamp) {
    List<Integer> partitions =
        queuePartition.queue().spansPartitions()
            ? rowKeys.getPartitions()
            : List.of(queuePartition.ownerPartition());
    Queue<Segment> remaining = new ArrayDeque<>(segments);
    Supplier<CompletableFuture<Void>> scanNextSegment =
        () -> {
          Segment segment = remaining.remove();
          if (segment.summary().earliestDueTimestamp > timestamp) {
            segments.add(segment);
            return completedFuture(null);
          }
          while (!remaining.isEmpty()
              && remaining.element().summary().earliestDueTimestamp <= timestamp) {
            segment = remaining.remove();
          }
          ByteString startKey =
              segments.isEmpty()
                  ? queuePartition.newKeyPrefix().build()
                  : segments.get(segments.size() - 1).endKey();
          return scanRange(partitions, startKey, segment.endKey());
        };
    startScan(
        () ->
            Futures.repeatWhile(
                () -> scanNextSegment.get().thenApply(unused -> !remaining.isEmpty())));
  }

  private void startScan(Supplier<CompletableFuture<Void>> scan) {
    running = true;
    segments = new ArrayList<>();
    CompletableFuture<Void> scanned = Futures.call(scan);
    Periodic.ignoreResult(
        scanned
            .exceptionally(monitor::reportFailure)
            .thenCompose(unused -> previousPage)
            .thenRun(() -> finishScan(!scanned.isCompletedExceptionally())));
  }

  private void finishScan(boolean complete) {
    var total = new ScanSummary();
    if (complete) {
      segments.forEach(segment -> total.addAll(segment.summary()));
      monitor.recordScan(queuePartition, total);
    }
    if (total.itemCount < LARGE_ITEM_COUNT) {
      nextFullScanTimestamp = 0;
    }
    running = false;
  }

  private CompletableFuture<Void> scanRange(
      List<Integer> partitions, ByteString startKey, ByteString endKey) {
    return rowFinder
        .scanRows(partitions, startKey, endKey, page -> handlePage(page, endKey))
        .thenRun(
            () ->
                segments.set(
                    segments.size() - 1,
                    new Segment(endKey, segments.get(segments.size() - 1).summary())));
  }

  /** Two pages are handled at a time. One that fails does not keep the scan from the next. */
  private CompletableFuture<Boolean> handlePage(List<StoredRow> page, ByteString endKey) {
    long now = index.getLatestTimestamp();
    var summary = new ScanSummary();
    List<StoredRow> dueRows = new ArrayList<>();
    for (StoredRow row : Iterables.filter(page, handler::isAssigned)) {
      WorkQueue.State state = queuePartition.queue().parseState(row);
      summary.addRow(state, now);
      if (state.dueTimestamp() <= now) {
        dueRows.add(row);
      }
    }
    segments.add(
        new Segment(
            page.isEmpty()
                ? endKey
                : RowFinder.getSuccessor(page.get(page.size() - 1).address().key()),
            summary));
    if (dueRows.isEmpty()) {
      return completedFuture(true);
    }
    if (!leadsPartition.test(queuePartition.ownerPartition())) {
      return completedFuture(false);
    }
    CompletableFuture<Void> awaited = previousPage;
    previousPage =
        Futures.call(() -> handler.handleRows(dueRows)).exceptionally(monitor::reportFailure);
    return awaited.thenApply(unused -> true);
  }
}
