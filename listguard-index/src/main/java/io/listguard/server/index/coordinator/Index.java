package io.listguard.server.index.coordinator;

import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.server.index.common.BurstGate;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.OperationPlanner;
import io.listguard.server.index.common.TransactionConfig;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.index.proto.RowQueries;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.index.proto.RowResult;
import io.listguard.server.index.proto.SlotOperation;
import io.listguard.server.index.proto.SnapshotPin;
import io.listguard.server.storage.Row;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The replicated index as any node sees it: timestamps, snapshot reads and transactions.
 *
 * <p>It holds directory slots, which are versioned and placed by {@link Layout}, and plain rows,
 * which keep only their latest value and whose partition the caller chooses. A read's timestamp
 * must not exceed {@link #getLatestTimestamp}. Calls wait a few seconds for a leader and then fail
 * with a {@link RequestException}. Futures may complete on network threads.
 */
public final class Index {
  private static final Duration FAN_OUT_INTERVAL = Duration.ofMillis(500);
  private static final int FAN_OUT_BURST_COUNT = 32;

  private static final int MAX_UNRESERVED_SLOT_COUNT = 1024;

  private final TransactionConfig config;
  private final SequencerClient sequencer;
  private final TimestampSource timestamps;
  private final PartitionClient partitions;
  private final LayoutCache layouts;
  private final Committer committer;
  private final BooleanSupplier isSendingSnapshot;
  private final DirectoryReader directories;
  private final DirectorySplitter splitter;
  private final LatestRowReader latestRows;
  private final BurstGate fanOutGate;
  private final NumberAllocator numbers = new NumberAllocator();

  public Index(
      TransactionConfig config,
      SequencerClient sequencer,
      TimestampSource timestamps,
      PartitionClient partitions,
      LayoutCache layouts,
      Committer committer,
      BooleanSupplier isSendingSnapshot) {
    this.config = config;
    this.sequencer = sequencer;
    this.timestamps = timestamps;
    this.partitions = partitions;
    this.layouts = layouts;
    this.committer = committer;
    this.isSendingSnapshot = isSendingSnapshot;
    this.directories = new DirectoryReader(partitions, layouts);
    this.latestRows = new LatestRowReader(partitions.getScheduler(), this);
    this.fanOutGate =
        new BurstGate(partitions.getScheduler(), FAN_OUT_INTERVAL, FAN_OUT_BURST_COUNT);
    this.splitter =
        new DirectorySplitter(
            partitions.getScheduler(), config, timestamps, committer, directories);
  }

  public Scheduler getScheduler() {
    return partitions.getScheduler();
  }

  public int getPartitionCount() {
    return config.partitionCount();
  }

  /** Returns a timestamp above that of every operation that was acknowledged before this call. */
  public CompletableFuture<Long> takeTimestamp() {
    return timestamps.takeTimestamp();
  }

  /** Returns the latest timestamp that this node has taken, or 0. It may be stale. */
  public long getLatestTimestamp() {
    return timestamps.getLatestTimestamp();
  }

  /** Returns a timestamp of this node that is at least {@code timestamp}, which any node issued. */
  public CompletableFuture<Long> catchUpTo(long timestamp) {
    long latest = getLatestTimestamp();
    if (latest >= timestamp && latest > 0) {
      return CompletableFuture.completedFuture(latest);
    }
    return takeTimestamp()
        .thenApply(
            current -> {
              if (current < timestamp) {
                throw new RequestException(
                    ErrorCode.INVALID_ARGUMENT, "timestamp " + timestamp + " has not been issued");
              }
              return current;
            });
  }

  /**
   * Returns true only if the directory was not renamed or deleted after {@code since}, up to any
   * timestamp that this node took before the call. False may also mean "unknown".
   */
  public boolean isUnmoved(long directoryId, long since) {
    return timestamps.getMoves().isUnmoved(directoryId, since);
  }

  /**
   * Returns true only if no slot of the directory was written after {@code since}, up to any
   * timestamp that this node took before the call. False may also mean "unknown".
   */
  public boolean isUnwritten(long directoryId, long since) {
    return timestamps.getLastWrites().isDirectoryUnwritten(directoryId, since);
  }

  /** Keeps {@code timestamp} readable for {@code duration}, or fails with SNAPSHOT_EXPIRED. */
  public CompletableFuture<Void> pinSnapshot(long timestamp, Duration duration) {
    var pin = SnapshotPin.newBuilder().setTimestamp(timestamp).setDurationNanos(duration.toNanos());
    return sequencer.pinSnapshot(pin.build()).thenRun(() -> {});
  }

  /**
   * Returns the first of {@code count} consecutive numbers that are never issued again. May fail
   * with a {@link ConflictException}.
   */
  public CompletableFuture<Long> allocateNumbers(int count) {
    return numbers.allocate(this, count);
  }

  /** Returns the last layout that this node has seen. A read of the directory updates it. */
  public Layout getLayout(long directoryId) {
    return layouts.get(directoryId);
  }

  /**
   * Splits a directory that is about to get {@code slotCount} slots, if they would cause its split.
   * Returns whether it tried, after which {@link #getLayout} is current.
   */
  public CompletableFuture<Boolean> splitIfLarge(long directoryId, int slotCount) {
    if (slotCount <= splitter.getThreshold() || getLayout(directoryId).epoch() != 0) {
      return CompletableFuture.completedFuture(false);
    }
    return Futures.recover(
            splitter.splitUnlessRunning(directoryId),
            ConflictException.class,
            conflict -> CompletableFuture.completedFuture(null))
        .thenCompose(unused -> takeTimestamp())
        .thenCompose(
            timestamp -> directories.getSlots(directoryId, List.of(), timestamp, timestamp))
        .thenApply(unused -> true);
  }

  /** Returns whether a replica of a partition that this node leads is being rebuilt. */
  public boolean isSendingSnapshot() {
    return isSendingSnapshot.getAsBoolean();
  }

  public DirectorySplitter getSplitter() {
    return splitter;
  }

  public DirectoryReader getDirectories() {
    return directories;
  }

  /** Reads rows as of {@code timestamp} or later. Separate queries are not one snapshot. */
  public CompletableFuture<List<List<Row>>> readRows(
      int partition, List<RowQuery> queries, long timestamp) {
    var request =
        PartitionRequest.newBuilder().setReadRows(RowQueries.newBuilder().addAllQueries(queries));
    return partitions
        .read(partition, timestamp, request)
        .thenApply(
            response -> response.getRows().getResultsList().stream().map(Index::toRows).toList());
  }

  /**
   * Reads a few rows as of a timestamp that is taken after this call, in a request that other
   * callers share. The future completes on the scheduler.
   */
  public CompletableFuture<List<List<Row>>> readLatestRows(int partition, List<RowQuery> queries) {
    return latestRows.readRows(partition, queries);
  }

  /**
   * Precedes the {@link #readLatestRows} of every partition by background work. On a busy node such
   * callers then start together, and share one request to each partition.
   */
  public CompletableFuture<Void> awaitSharedFanOut() {
    return fanOutGate.awaitOpening();
  }

  private static List<Row> toRows(RowResult result) {
    return IntStream.range(0, result.getKeysCount())
        .mapToObj(i -> new Row(result.getKeys(i), result.getValues(i)))
        .toList();
  }

  /** Reads one row as of {@code timestamp} or later. */
  public CompletableFuture<Optional<ByteString>> getRow(
      int partition, ByteString key, long timestamp) {
    return readRows(partition, List.of(RowQuery.newBuilder().setStartKey(key).build()), timestamp)
        .thenApply(results -> results.get(0).stream().map(Row::value).findFirst());
  }

  /** Returns whether a transaction on {@code slotCount} slots is too slow to rely on retries. */
  public boolean needsReservation(int slotCount) {
    return slotCount > Math.min(MAX_UNRESERVED_SLOT_COUNT, config.splitThreshold());
  }

  /**
   * Creates a reservation without sending it. A lower {@code timestamp} gives a higher priority.
   * Its leases are renewed for at most {@code maxDuration}.
   */
  public Reservation createReservation(
      Reservation.Mode mode, List<SlotKey> slots, long timestamp, Duration maxDuration) {
    return new Reservation(partitions, layouts, mode, slots, timestamp, maxDuration);
  }

  public Transaction beginTransaction() {
    return new Transaction(committer, layouts, /* background= */ false);
  }

  /** Sets the planner of the operations in the partitions that this node leads. */
  public void setOperationPlanner(OperationPlanner planner) {
    committer.setOperationPlanner(planner);
  }

  /** Sends {@code operation} to the leader of {@code partition}. Fails as a commit does. */
  public CompletableFuture<MutationResponse> applyOperation(
      int partition, SlotOperation operation) {
    return committer.applyOperation(partition, operation);
  }

  /**
   * Returns whether shard 0 of a split directory has a row that is written only under the unsplit
   * layout. It needs no message if this node's replica has applied the split.
   */
  public CompletableFuture<Boolean> hasRowFromBeforeSplit(Layout layout, ByteString key) {
    return partitions
        .findLocalRowFromBeforeSplit(layout, key)
        .map(CompletableFuture::completedFuture)
        .orElseGet(
            () ->
                takeTimestamp()
                    .thenCompose(timestamp -> getRow(layout.getShardPartition(0), key, timestamp))
                    .thenApply(Optional::isPresent));
  }

  /** Begins a transaction that uses the share of each partition reserved for background work. */
  public Transaction beginBackgroundTransaction() {
    return new Transaction(committer, layouts, /* background= */ true);
  }
}
