package io.listguard.server.index.partition;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.Leaderships;
import io.listguard.server.index.common.NotLeaderException;
import io.listguard.server.index.common.OperationPlanner;
import io.listguard.server.index.common.Pacer;
import io.listguard.server.index.common.PartitionRequests;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.coordinator.DirectorySplitter;
import io.listguard.server.index.coordinator.SequencerClient;
import io.listguard.server.index.coordinator.TimestampSource;
import io.listguard.server.index.format.BatchReader;
import io.listguard.server.index.format.FirstRowReader;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.PreparedRows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.packed.PackedRows;
import io.listguard.server.index.proto.DirectoryQueries;
import io.listguard.server.index.proto.PartitionProgress;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.index.proto.PartitionTerm;
import io.listguard.server.index.proto.PeerResponse;
import io.listguard.server.index.proto.Reserve;
import io.listguard.server.index.proto.Resolve;
import io.listguard.server.index.proto.RowQueries;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.index.proto.RowResult;
import io.listguard.server.index.proto.RowResults;
import io.listguard.server.index.proto.ShardQueries;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardResult;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.proto.TransactionId;
import io.listguard.server.index.slots.SlotStoreConfig;
import io.listguard.server.replication.Leadership;
import io.listguard.server.storage.Row;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests of one partition for one term.
 *
 * <p>Invariant: a read at timestamp T sees every write at or below T. No later leader has written
 * at or below T, because the request's term, taken from the registry after T, is not above this
 * one. The read waits for the batch in flight and for the resolution of each prepared transaction
 * that committed by T. It looks at the locks first, because a batch releases locks before it is
 * applied. Anything prepared or marked later gets a timestamp above T.
 */
public final class PartitionLeader {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(250);
  private static final Duration WRITE_BACK_INTERVAL = Duration.ofSeconds(1);

  private final Leadership leadership;
  private final Scheduler scheduler;
  private final SequencerClient sequencer;
  private final TimestampSource timestamps;
  private final PartitionTerm term;
  private final LockTable locks = new LockTable();
  private final ReservationTable reservations = new ReservationTable(locks);
  private final PartitionWriter writer;
  private final SplitGate splitGate;
  private final Supplier<OperationPlanner> operationPlanner;
  private volatile boolean registered;

  public PartitionLeader(
      Leadership leadership,
      PartitionTerm term,
      Scheduler scheduler,
      SequencerClient sequencer,
      TimestampSource timestamps,
      DirectorySplitter splitter,
      Pacer pacer,
      SlotStoreConfig slotConfig,
      Supplier<OperationPlanner> operationPlanner) {
    this.operationPlanner = operationPlanner;
    this.leadership = leadership;
    this.term = term;
    this.scheduler = scheduler;
    this.sequencer = sequencer;
    this.timestamps = timestamps;
    this.writer =
        new PartitionWriter(
            leadership,
            term,
            scheduler,
            timestamps,
            locks,
            reservations,
            splitter,
            pacer,
            slotConfig);
    this.splitGate = new SplitGate(scheduler, leadership, writer, locks, splitter);
    KeyBuilder preparedKeys = Table.PREPARED.newKey();
    leadership
        .getRows()
        .scan(
            preparedKeys.build(),
            preparedKeys.buildPrefixEnd(),
            row -> {
              locks.lock(PreparedRows.parseValue(row.value()), scheduler.nanoTime());
              return true;
            });
  }

  public boolean isSendingSnapshot() {
    return leadership.isSendingSnapshot();
  }

  public void start() {
    Periodic.start(scheduler, MAINTENANCE_INTERVAL, leadership.getEnd(), this::runMaintenance);
    Periodic.ignoreResult(leadership.getEnd().thenRun(locks::completeSplitEnds));
  }

  private CompletableFuture<Void> runMaintenance() {
    if (!registered) {
      return sequencer
          .registerTerm(term)
          .thenCompose(
              response -> {
                writer.recoverPrepares(response.getRegistration().getCommittedPreparesList());
                registered = true;
                Periodic.start(
                    scheduler, WRITE_BACK_INTERVAL, leadership.getEnd(), writer::writeBackShards);
                // The previous leader may have died as the coordinator of locks in this partition.
                return runMaintenance();
              });
    }
    writer.submitDeferredResolves(/* background= */ true);
    reservations.removeAbandoned(scheduler.nanoTime(), sequencer::isNodeDown);
    splitGate.removeEndedWindows();
    long horizon = timestamps.getHorizon();
    if (horizon > writer.getHorizon()) {
      Periodic.ignoreResult(writer.advanceHorizon(horizon));
    }
    return Futures.mapAll(
            locks.findAbandoned(scheduler.nanoTime(), sequencer::isNodeDown),
            id ->
                sequencer
                    .abort(id)
                    .thenCompose(outcome -> writer.resolve(id, outcome, /* background= */ false)))
        .thenRun(() -> {});
  }

  public CompletableFuture<PeerResponse> handle(PartitionRequest request) {
    if (!servesTerm(request.getTerm())) {
      throw new NotLeaderException();
    }
    long timestamp = request.getReadTimestamp();
    boolean expensive = PartitionRequests.readsManyRows(request);
    return switch (request.getBodyCase()) {
      case WRITE ->
          splitGate.write(
              request.getWrite().getUpdate(), request.getBackground(), batch -> request.getWrite());
      case OPERATION -> splitGate.applyOperation(request.getOperation(), operationPlanner.get());
      case PREPARE -> writer.prepare(request.getPrepare(), request.getBackground());
      case RESOLVE -> {
        Resolve resolve = request.getResolve();
        locks.recordOutcome(resolve.getTransactionId(), resolve.getOutcome());
        yield writer
            .resolveOrDefer(resolve, request.getBackground())
            .thenApply(unused -> PeerResponse.getDefaultInstance());
      }
      case READ_SHARD -> readShard(request.getReadShard(), timestamp, expensive);
      case READ_SHARDS -> readShards(request.getReadShards(), timestamp);
      case READ_DIRECTORIES -> readDirectories(request.getReadDirectories(), timestamp);
      case READ_ROWS -> readRows(request.getReadRows(), timestamp, expensive);
      case GET_OLDEST_TRANSACTION -> {
        long oldest = locks.getOldestStartTimestamp();
        yield readAfter(
            writer.awaitBatch(),
            false,
            () -> PeerResponse.newBuilder().setTimestamp(oldest).build());
      }
      case GET_PROGRESS -> readProgress(timestamp);
      case RENEW_LOCKS -> {
        locks.renewLocks(request.getRenewLocks(), scheduler.nanoTime());
        yield CompletableFuture.completedFuture(PeerResponse.getDefaultInstance());
      }
      case RESERVE -> reserveNames(request.getReserve());
      case RELEASE_RESERVATION -> {
        reservations.removeReservation(request.getReleaseReservation());
        yield CompletableFuture.completedFuture(PeerResponse.getDefaultInstance());
      }
      case BODY_NOT_SET ->
          throw new RequestException(ErrorCode.INVALID_ARGUMENT, "PartitionRequest has no body");
    };
  }

  /** A prepared transaction commits after its start timestamp. */
  private CompletableFuture<PeerResponse> readProgress(long timestamp) {
    var progress =
        PartitionProgress.newBuilder()
            .setTimestamp(Math.min(timestamp, locks.getOldestStartTimestamp()));
    CompletableFuture<Void> runningBatch = writer.awaitBatch();
    return readAfter(
        runningBatch,
        /* expensive= */ false,
        () ->
            PeerResponse.newBuilder()
                .setProgress(progress.setLogIndex(leadership.getRows().getAppliedIndex()))
                .build());
  }

  private boolean servesTerm(long requestTerm) {
    return registered && requestTerm <= term.getTerm();
  }

  private CompletableFuture<PeerResponse> reserveNames(Reserve reserve) {
    if (!reserve.getRenewal()) {
      writer.submitDeferredResolves(/* background= */ false);
    }
    return CompletableFuture.supplyAsync(
        () -> {
          reservations.reserveNames(reserve, scheduler.nanoTime());
          return PeerResponse.getDefaultInstance();
        },
        scheduler);
  }

  private CompletableFuture<PeerResponse> readShard(
      ShardQuery query, long timestamp, boolean expensive) {
    return findCommittedWrite(query, timestamp).isPresent()
        ? readCommittedWrite(query, timestamp)
        : readResolvedShard(query, timestamp, expensive);
  }

  /** Reads after the resolution of each transaction that committed by {@code timestamp}. */
  private CompletableFuture<PeerResponse> readResolvedShard(
      ShardQuery query, long timestamp, boolean expensive) {
    // A read of named slots waits only for the holders of those names.
    boolean awaitsAllWrites =
        !query.hasSoleLockHolder() && !(query.hasGet() && locks.hasLocks(query.getDirectoryId()));
    List<TransactionId> holders = locks.findHolders(query);
    if (query.hasSoleLockHolder()) {
      if (!holders.equals(List.of(query.getSoleLockHolder()))) {
        throw new ConflictException("Another transaction has a lock in the shard");
      }
      holders = List.of();
    }
    CompletableFuture<Void> barrier =
        awaitCommitted(holders, timestamp, writer.awaitBatch(query.getDirectoryId(), timestamp));
    if (query.hasScan() || query.hasGet() || !query.hasChangedSince()) {
      return readAfter(barrier, expensive, () -> runShardQuery(query, timestamp, awaitsAllWrites));
    }
    // The header alone answers for an unchanged shard. Changes can take thousands of row reads.
    ShardQuery headerQuery = query.toBuilder().clearChangedSince().build();
    return readAfter(
            barrier,
            /* expensive= */ false,
            () -> runShardQuery(headerQuery, timestamp, awaitsAllWrites))
        .thenCompose(
            response ->
                response.getShard().getHeader().getLastChangeTimestamp() <= query.getChangedSince()
                    ? CompletableFuture.completedFuture(response)
                    : readAfter(
                        barrier,
                        /* expensive= */ true,
                        () -> runShardQuery(query, timestamp, awaitsAllWrites)));
  }

  /** Returns the answer to a lookup that an unresolved commit gives, if there is one. */
  private Optional<Slot> findCommittedWrite(ShardQuery query, long timestamp) {
    boolean isLookup =
        query.getGet().getNamesCount() == 1
            && !query.hasSoleLockHolder()
            && query.getChangedSince() >= timestamp;
    return isLookup
        ? locks.findCommittedWrite(query.getDirectoryId(), query.getGet().getNames(0), timestamp)
        : Optional.empty();
  }

  /**
   * Answers a lookup without starting the batch that resolves its slot's lock. The batch in flight
   * may release that lock and write the slot again, so the lock counts only if it outlasts that.
   */
  private CompletableFuture<PeerResponse> readCommittedWrite(ShardQuery query, long timestamp) {
    return writer
        .awaitBatch(query.getDirectoryId(), timestamp)
        .thenComposeAsync(
            unused -> {
              Optional<Slot> written = findCommittedWrite(query, timestamp);
              if (written.isEmpty()) {
                // The lock may still be held, beside that of a split.
                return readResolvedShard(query, timestamp, /* expensive= */ false);
              }
              return readAfter(
                  CompletableFuture.completedFuture(null),
                  /* expensive= */ false,
                  () -> {
                    var response =
                        runShardQuery(query, timestamp, /* hasAllWrites= */ false).toBuilder();
                    // A result for another epoch has no slot.
                    for (var named : response.getShardBuilder().getSlotsBuilderList()) {
                      named.setSlot(written.get());
                    }
                    return response.build();
                  });
            },
            scheduler.getCallerExecutor());
  }

  /** With {@code hasAllWrites}, each write to the shard up to {@code timestamp} is applied. */
  private PeerResponse runShardQuery(ShardQuery query, long timestamp, boolean hasAllWrites) {
    long appliedIndex = leadership.getRows().getAppliedIndex();
    ShardResult result = ShardReader.read(writer.getSlots(), writer::getHorizon, query, timestamp);
    return PeerResponse.newBuilder()
        .setShard(
            hasAllWrites ? result.toBuilder().setCompleteLogIndex(appliedIndex).build() : result)
        .build();
  }

  private CompletableFuture<PeerResponse> readShards(ShardQueries queries, long timestamp) {
    return readAfter(
        awaitDirectories(
            Lists.transform(queries.getQueriesList(), ShardQuery::getDirectoryId), timestamp),
        /* expensive= */ true,
        () ->
            PeerResponse.newBuilder()
                .setShards(
                    ShardReader.readAll(writer.getSlots(), writer::getHorizon, queries, timestamp))
                .build());
  }

  /** Completes when each write to {@code directoryIds} up to {@code timestamp} is applied. */
  private CompletableFuture<Void> awaitDirectories(List<Long> directoryIds, long timestamp) {
    List<TransactionId> directoryHolders =
        directoryIds.stream()
            .filter(locks::hasLocks)
            .flatMap(
                id ->
                    locks.findHolders(ShardQuery.newBuilder().setDirectoryId(id).build()).stream())
            .distinct()
            .toList();
    List<CompletableFuture<Void>> batches =
        directoryIds.stream()
            .map(id -> writer.awaitBatch(id, timestamp))
            .filter(batch -> !batch.isDone() || batch.isCompletedExceptionally())
            .toList();
    return awaitCommitted(directoryHolders, timestamp, Futures.runAll(batches, batch -> batch));
  }

  private CompletableFuture<PeerResponse> readDirectories(
      DirectoryQueries queries, long timestamp) {
    return readAfter(
        awaitDirectories(queries.getDirectoryIdsList(), timestamp),
        /* expensive= */ true,
        () ->
            PeerResponse.newBuilder()
                .setDirectories(
                    DirectoryBatchReader.read(
                        writer.getSlots(), writer::getHorizon, queries, timestamp))
                .build());
  }

  private CompletableFuture<PeerResponse> readRows(
      RowQueries queries, long timestamp, boolean expensive) {
    List<TransactionId> holders = locks.findHolders(queries);
    return readAfter(
        awaitCommitted(holders, timestamp, writer.awaitBatch()),
        expensive,
        () -> {
          var results = RowResults.newBuilder();
          Function<ByteString, @Nullable ByteString> getValue = createPointReader(queries);
          List<RowQuery> list = queries.getQueriesList();
          while (results.getResultsCount() < list.size()) {
            List<RowQuery> remaining = list.subList(results.getResultsCount(), list.size());
            int rangeCount = FirstRowReader.countAscendingRanges(remaining);
            if (rangeCount < 2) {
              results.addResults(runRowQuery(remaining.get(0), getValue));
            } else {
              FirstRowReader.readFirstRows(leadership.getRows(), remaining.subList(0, rangeCount))
                  .forEach(first -> results.addResults(toResult(first)));
            }
          }
          return PeerResponse.newBuilder().setRows(results).build();
        });
  }

  private static RowResult toResult(Optional<Row> found) {
    return found
        .map(row -> RowResult.newBuilder().addKeys(row.key()).addValues(row.value()).build())
        .orElse(RowResult.getDefaultInstance());
  }

  /** Queries run in order, unless they are many and each names one row. */
  private Function<ByteString, @Nullable ByteString> createPointReader(RowQueries queries) {
    List<RowQuery> list = queries.getQueriesList();
    if (list.size() < BatchReader.MIN_SCANNED_KEY_COUNT
        || !list.stream().allMatch(query -> query.getEndKey().isEmpty())) {
      return writer.getRows()::get;
    }
    return BatchReader.readAll(writer.getRows(), Lists.transform(list, RowQuery::getStartKey))::get;
  }

  private RowResult runRowQuery(
      RowQuery query, Function<ByteString, @Nullable ByteString> getValue) {
    var result = RowResult.newBuilder();
    if (query.getEndKey().isEmpty()) {
      ByteString value = getValue.apply(query.getStartKey());
      PartitionBatch.checkUnexpired(query.getStartKey(), writer.getHorizon());
      if (value != null) {
        result.addKeys(query.getStartKey()).addValues(value);
      }
    } else {
      var remainingBytes =
          new AtomicLong(query.hasValueByteLimit() ? query.getValueByteLimit() : Long.MAX_VALUE);
      (query.getStored() && leadership.getRows() instanceof PackedRows packed
              ? packed.storedRows()
              : leadership.getRows())
          .scan(
              query.getStartKey(),
              query.getEndKey(),
              row ->
                  ByteString.unsignedLexicographicalComparator()
                              .compare(row.value(), query.getMinValue())
                          < 0
                      || (result.addKeys(row.key()).addValues(row.value()).getKeysCount()
                              < query.getLimit()
                          && remainingBytes.addAndGet(-row.value().size()) > 0));
    }
    return result.build();
  }

  /**
   * Waits for {@code batch} and for those of {@code holders} that committed by {@code timestamp}.
   */
  private CompletableFuture<Void> awaitCommitted(
      List<TransactionId> holders, long timestamp, CompletableFuture<Void> batch) {
    if (holders.isEmpty()) {
      return batch;
    }
    writer.submitDeferredResolves(/* background= */ false);
    return Futures.mapAll(
            holders.stream().filter(id -> id.getStartTimestamp() < timestamp).toList(),
            id ->
                locks
                    .findOutcome(id)
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> sequencer.getOutcome(id, timestamp))
                    .thenCompose(
                        outcome ->
                            LockTable.isCommittedBy(outcome, timestamp)
                                ? writer.resolve(id, outcome, /* background= */ false)
                                : CompletableFuture.completedFuture(null)))
        .thenCompose(unused -> batch);
  }

  private CompletableFuture<PeerResponse> readAfter(
      CompletableFuture<Void> barrier, boolean expensive, Supplier<PeerResponse> read) {
    Function<Void, PeerResponse> checkedRead =
        unused -> Leaderships.readWhileLeader(leadership, read);
    return barrier.isDone() && !expensive
        ? barrier.thenApply(checkedRead)
        : barrier.thenApplyAsync(
            checkedRead, expensive ? scheduler : scheduler.getCallerExecutor());
  }
}
