package io.listguard.server.bucket.queue;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.listguard.common.Futures;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.KeyBuilder;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Starts the scans of the work queues.
 *
 * <p>Each queue is partitioned, and the leader of its owner partition scans each part. Leadership
 * only divides the work: two nodes that scan the same rows cause conflicts and nothing worse.
 */
public final class WorkScanner {

  public interface Handler {
    CompletableFuture<Void> handleRows(List<StoredRow> dueRows);

    /**
     * Returns whether this node handles and counts {@code row}, if several nodes scan its queue
     * partition.
     */
    default boolean isAssigned(StoredRow row) {
      return true;
    }

    static Handler withAssignment(Predicate<StoredRow> isAssigned, Handler delegate) {
      return new Handler() {
        @Override
        public CompletableFuture<Void> handleRows(List<StoredRow> dueRows) {
          return delegate.handleRows(dueRows);
        }

        @Override
        public boolean isAssigned(StoredRow row) {
          return isAssigned.test(row);
        }
      };
    }
  }

  record QueuePartition(WorkQueue queue, int ownerPartition) {
    KeyBuilder newKeyPrefix() {
      KeyBuilder key = queue.getTable().newKey();
      return queue.spansPartitions() ? key.add(ownerPartition) : key;
    }
  }

  private final Index index;
  private final ReconcilerKeys rowKeys;
  private final RowFinder rowFinder;
  private final ReconcilerMonitor monitor;
  private final IntPredicate leadsPartition;
  private final Map<QueuePartition, QueuePartitionScanner> scanners = new LinkedHashMap<>();

  /** Creates the scanner of the queue partitions that the partitions in {@code drivers} drive. */
  public WorkScanner(
      ReconcilerConfig config,
      Index index,
      ReconcilerKeys rowKeys,
      RowFinder rowFinder,
      ReconcilerMonitor monitor,
      List<Integer> ownerPartitions,
      IntPredicate leadsPartition,
      Map<WorkQueue, Handler> handlers) {
    this.index = index;
    this.rowKeys = rowKeys;
    this.rowFinder = rowFinder;
    this.monitor = monitor;
    this.leadsPartition = leadsPartition;
    new EnumMap<>(handlers)
        .forEach(
            (queue, handler) -> {
              for (int ownerPartition : ownerPartitions) {
                var queuePartition = new QueuePartition(queue, ownerPartition);
                scanners.put(
                    queuePartition,
                    new QueuePartitionScanner(
                        config,
                        index,
                        rowKeys,
                        rowFinder,
                        monitor,
                        queuePartition,
                        leadsPartition,
                        handler));
              }
            });
  }

  public CompletableFuture<Void> startScans() {
    Map<QueuePartition, QueuePartitionScanner> idle = new LinkedHashMap<>();
    scanners.forEach(
        (queuePartition, scanner) -> {
          if (!leadsPartition.test(queuePartition.ownerPartition())) {
            monitor.recordScan(queuePartition, new ScanSummary());
          } else if (!scanner.isRunning()) {
            idle.put(queuePartition, scanner);
          }
        });
    return idle.isEmpty()
        ? completedFuture(null)
        : index.takeTimestamp().thenCompose(timestamp -> startScans(idle, timestamp));
  }

  /** One request per partition finds which queue partitions have rows in it. */
  private CompletableFuture<Void> startScans(
      Map<QueuePartition, QueuePartitionScanner> idle, long timestamp) {
    Map<QueuePartition, Set<Integer>> occupiedPartitions = new LinkedHashMap<>();
    idle.forEach(
        (queuePartition, scanner) -> {
          if (scanner.needsFullScan()) {
            occupiedPartitions.put(queuePartition, new ConcurrentSkipListSet<>());
          } else {
            scanner.startPartialScan(timestamp);
          }
        });
    return Futures.runAll(
            rowKeys.getPartitions(), partition -> probePartition(partition, occupiedPartitions))
        .whenComplete(
            (unused, failure) ->
                occupiedPartitions.forEach(
                    (queuePartition, partitions) ->
                        requireNonNull(idle.get(queuePartition))
                            .startFullScan(List.copyOf(partitions))));
  }

  private CompletableFuture<Void> probePartition(
      int partition, Map<QueuePartition, Set<Integer>> occupiedPartitions) {
    List<QueuePartition> queuePartitions =
        occupiedPartitions.keySet().stream()
            .filter(
                queuePartition ->
                    queuePartition.queue().spansPartitions()
                        || queuePartition.ownerPartition() == partition)
            .toList();
    if (queuePartitions.isEmpty()) {
      return completedFuture(null);
    }
    return rowFinder
        .findFirstRows(
            partition,
            Maps.toMap(
                queuePartitions,
                queuePartition -> RowFinder.createRangeQuery(queuePartition.newKeyPrefix(), 1)))
        .thenAccept(
            found ->
                found
                    .keySet()
                    .forEach(
                        queuePartition ->
                            requireNonNull(occupiedPartitions.get(queuePartition)).add(partition)));
  }
}
