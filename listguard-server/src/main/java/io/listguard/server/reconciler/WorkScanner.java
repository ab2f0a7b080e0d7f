package io.listguard.server.reconciler;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.listguard.common.Futures;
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
 * <p>A queue has a lane per partition, which that partition's leader drives. Leadership only
 * divides the work: two nodes that drive one lane cause conflicts and nothing worse.
 */
final class WorkScanner {

  interface Handler {
    CompletableFuture<Void> handleRows(List<StoredRow> dueRows);

    /** Returns whether this node handles and counts {@code row}, if several nodes scan its lane. */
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

  record Lane(WorkQueue queue, int driver) {
    KeyBuilder newKeyPrefix() {
      KeyBuilder key = queue.getTable().newKey();
      return queue.isScattered() ? key.add(driver) : key;
    }
  }

  private final ReconcilerContext context;
  private final IntPredicate isDriver;
  private final Map<Lane, LaneScanner> scanners = new LinkedHashMap<>();

  /** Creates the scanner of the lanes that the partitions in {@code drivers} drive. */
  WorkScanner(
      ReconcilerContext context,
      List<Integer> drivers,
      IntPredicate isDriver,
      Map<WorkQueue, Handler> handlers) {
    this.context = context;
    this.isDriver = isDriver;
    new EnumMap<>(handlers)
        .forEach(
            (queue, handler) -> {
              for (int driver : drivers) {
                var lane = new Lane(queue, driver);
                scanners.put(lane, new LaneScanner(context, lane, isDriver, handler));
              }
            });
  }

  CompletableFuture<Void> startScans() {
    Map<Lane, LaneScanner> idle = new LinkedHashMap<>();
    scanners.forEach(
        (lane, scanner) -> {
          if (!isDriver.test(lane.driver())) {
            context.monitor().recordScan(lane, new LaneSummary());
          } else if (!scanner.isRunning()) {
            idle.put(lane, scanner);
          }
        });
    return idle.isEmpty()
        ? completedFuture(null)
        : context.index().takeTimestamp().thenCompose(timestamp -> startScans(idle, timestamp));
  }

  /** One request per partition finds which lanes have rows in it. */
  private CompletableFuture<Void> startScans(Map<Lane, LaneScanner> idle, long timestamp) {
    Map<Lane, Set<Integer>> occupiedPartitions = new LinkedHashMap<>();
    idle.forEach(
        (lane, scanner) -> {
          if (scanner.needsFullScan()) {
            occupiedPartitions.put(lane, new ConcurrentSkipListSet<>());
          } else {
            scanner.startPartialScan(timestamp);
          }
        });
    return Futures.runAll(
            context.schema().getPartitions(),
            partition -> probePartition(partition, occupiedPartitions))
        .whenComplete(
            (unused, failure) ->
                occupiedPartitions.forEach(
                    (lane, partitions) ->
                        requireNonNull(idle.get(lane)).startFullScan(List.copyOf(partitions))));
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
}
