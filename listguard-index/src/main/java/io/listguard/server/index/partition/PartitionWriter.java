package io.listguard.server.index.partition;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.Leaderships;
import io.listguard.server.index.common.NotLeaderException;
import io.listguard.server.index.common.Pacer;
import io.listguard.server.index.common.PartitionRequests;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.common.Waiter;
import io.listguard.server.index.coordinator.DirectorySplitter;
import io.listguard.server.index.coordinator.TimestampSource;
import io.listguard.server.index.format.PreparedRows;
import io.listguard.server.index.format.ResultBlocks;
import io.listguard.server.index.format.ShardKeys;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.format.UpdatePacker;
import io.listguard.server.index.proto.DeferredPrepare;
import io.listguard.server.index.proto.DirectWrite;
import io.listguard.server.index.proto.Outcome;
import io.listguard.server.index.proto.PartitionTerm;
import io.listguard.server.index.proto.PeerResponse;
import io.listguard.server.index.proto.Prepare;
import io.listguard.server.index.proto.Resolve;
import io.listguard.server.index.proto.ShardUpdate;
import io.listguard.server.index.proto.TransactionId;
import io.listguard.server.index.proto.Update;
import io.listguard.server.index.slots.SlotStore;
import io.listguard.server.index.slots.SlotStoreConfig;
import io.listguard.server.replication.Leadership;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The write path of a partition's leader for one term.
 *
 * <p>Invariant: one batch at a time is marked in flight, then takes its timestamp, is evaluated and
 * is appended. So a partition applies direct writes in timestamp order, and a batch that is marked
 * after a read has arrived has a timestamp above that read's. Nothing is appended before the
 * sequencer has registered the term.
 *
 * <p>A deferrable prepare is in no batch. It is checked against the applied rows, ahead of the
 * queued commands, and the next append includes it. It waits while a batch is evaluated, and until
 * one that it overlaps is applied, so its check holds whether or not the batch in flight commits.
 */
final class PartitionWriter {
  private static final class BatchInFlight {
    final Set<Long> directoryIds = new HashSet<>();
    final Set<Long> resolvedDirectories = new HashSet<>();
    final CompletableFuture<Void> done = new CompletableFuture<>();
    volatile long timestamp;
  }

  /** How long a command lets its batch wait for others (journal/1111-cost-of-a-log-entry.md). */
  private enum Urgency {
    /** File operations, background work, and the resolution of a small transaction's commit. */
    PACED,
    /** Other direct writes, such as a mkdir, and a backlog of background work. */
    EXPEDITED,
    /** Other steps of a foreground two-phase commit, and a release for which a reader waits. */
    IMMEDIATE
  }

  private record ChunkId(TransactionId transactionId, int index) {}

  private record WaitingPrepare(Prepare prepare, Waiter<PeerResponse> waiter) {}

  private static final int MAX_SINGLE_REQUEST_WEIGHT = 16;

  /** The least time between the batches that {@link SequentialWriters} start in one partition. */
  private static final Duration SEQUENTIAL_BATCH_INTERVAL = Duration.ofMillis(16);

  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  private final Leadership leadership;
  private final PartitionTerm term;
  private final Scheduler scheduler;
  private final TimestampSource timestamps;
  private final LockTable locks;
  private final ReservationTable reservations;
  private final DirectorySplitter splitter;
  private final AdmissionQueue queue = new AdmissionQueue();

  private final Pacer pacer;
  private final SequentialWriters sequentialWriters;
  private final Executor executor;
  private final ResultBlocks results;
  private final HeaderCache rows;
  private final StagingRowFilter filteredRows;
  private final SlotStore slots;
  private final DeferredPrepares deferredPrepares;
  private final List<Resolve> deferredResolves = new ArrayList<>();
  private final Map<ChunkId, CompletableFuture<PeerResponse>> pendingReleases =
      new ConcurrentHashMap<>();
  private List<WaitingPrepare> waitingPrepares = new ArrayList<>();
  private boolean running;
  private boolean evaluating;

  /** The batch in flight, from the end of its evaluation. */
  private @Nullable PartitionBatch evaluatedBatch;

  private boolean scheduled;
  private long lastStartNanos;

  /** The highest among the queued commands. */
  private Urgency urgency = Urgency.PACED;

  private volatile @Nullable BatchInFlight batchInFlight;
  private volatile long horizon;

  PartitionWriter(
      Leadership leadership,
      PartitionTerm term,
      Scheduler scheduler,
      TimestampSource timestamps,
      LockTable locks,
      ReservationTable reservations,
      DirectorySplitter splitter,
      Pacer pacer,
      SlotStoreConfig slotConfig) {
    this.pacer = pacer;
    this.lastStartNanos = scheduler.nanoTime();
    this.sequentialWriters = new SequentialWriters(lastStartNanos);
    this.executor = scheduler.getGroupExecutor(leadership.getGroupId());
    this.results = new ResultBlocks(leadership.getRows());
    this.rows = new HeaderCache(results);
    this.filteredRows = new StagingRowFilter(rows);
    this.slots = new SlotStore(rows, slotConfig);
    this.deferredPrepares = new DeferredPrepares(rows, locks);
    this.leadership = leadership;
    this.term = term;
    this.scheduler = scheduler;
    this.timestamps = timestamps;
    this.locks = locks;
    this.reservations = reservations;
    this.splitter = splitter;
    this.horizon = ShardRows.readHorizon(leadership.getRows());
  }

  /** Returns the applied rows, the logged results included. */
  RowReader getRows() {
    return results;
  }

  SlotStore getSlots() {
    return slots;
  }

  long getHorizon() {
    return horizon;
  }

  void recoverPrepares(List<DeferredPrepare> committed) {
    deferredPrepares.recover(committed, scheduler.nanoTime());
  }

  /** {@code update} names the shards of the write that {@code planner} returns, and its weight. */
  synchronized CompletableFuture<PeerResponse> write(
      Update update, boolean background, WritePlanner planner) {
    submitDeferredResolves(/* background= */ true);
    CompletableFuture<PeerResponse> written =
        submit(
            PartitionCommand.Kind.WRITE,
            update,
            background,
            planner.isFileOperation() ? Urgency.PACED : Urgency.EXPEDITED,
            batch -> {
              DirectWrite write = planner.planWrite(batch);
              reservations.checkUnreserved(write.getUpdate());
              batch.write(write, timestamps.getMoves());
              planner.finishWrite(batch);
            });
    // The shards of a split directory each get too few of its operations to tell.
    if (planner.isFileOperation() && update.getShards(0).getEpoch() == 0) {
      expediteIfSequential(update.getShards(0).getDirectoryId(), written);
    }
    return written;
  }

  private synchronized void expediteIfSequential(
      long directoryId, CompletableFuture<PeerResponse> written) {
    long nowNanos = scheduler.nanoTime();
    boolean sequential = sequentialWriters.recordArrival(directoryId, nowNanos);
    Periodic.ignoreResult(
        written.whenComplete(
            (response, failure) ->
                sequentialWriters.recordReply(directoryId, scheduler.nanoTime())));
    if (sequential && !queue.isEmpty() && pacer.isBusy()) {
      long previousStartNanos = lastStartNanos;
      long delayNanos = previousStartNanos + SEQUENTIAL_BATCH_INTERVAL.toNanos() - nowNanos;
      scheduler.scheduleBatchSignal(
          Duration.ofNanos(Math.max(0, delayNanos)), () -> startUnlessStarted(previousStartNanos));
    }
  }

  private synchronized void startUnlessStarted(long previousStartNanos) {
    if (lastStartNanos == previousStartNanos) {
      requestBatch(Urgency.IMMEDIATE, executor);
    }
  }

  CompletableFuture<PeerResponse> prepare(Prepare packed, boolean background) {
    Prepare prepare = UpdatePacker.unpackPrepare(packed);
    return prepare.getDeferrable()
        ? deferOrSubmitPrepare(prepare)
        : submitPrepare(prepare, PreparedRows.createValue(packed), background);
  }

  /** A prepare that meets a lock joins a batch, in which the queued releases run first. */
  private synchronized CompletableFuture<PeerResponse> deferOrSubmitPrepare(Prepare prepare) {
    boolean blocked =
        evaluating || (evaluatedBatch != null && evaluatedBatch.overlaps(prepare.getUpdate()));
    if (blocked && waitingPrepares.size() < Table.DEFERRED_PREPARE_CAPACITY) {
      var waiting = new WaitingPrepare(prepare, Waiter.createForCaller(scheduler));
      waitingPrepares.add(waiting);
      return waiting.waiter.result();
    }
    if (blocked
        || leadership.getEnd().isDone()
        || !deferredPrepares.hasCapacity(1)
        || !locks.isAvailable(prepare)) {
      return submitPrepare(prepare, PreparedRows.createValue(prepare), /* background= */ false);
    }
    pacer.recordRemoteArrival();
    reservations.checkUnreserved(prepare.getUpdate());
    new PartitionBatch(slots, rows, locks, horizon, /* timestamp= */ 0)
        .checkAndLock(prepare, scheduler.nanoTime());
    var deferred =
        DeferredPrepare.newBuilder().setTerm(term).setSequence(deferredPrepares.add(prepare));
    return CompletableFuture.completedFuture(
        PeerResponse.newBuilder().setDeferred(deferred).build());
  }

  private synchronized CompletableFuture<PeerResponse> submitPrepare(
      Prepare prepare, Prepare packed, boolean background) {
    submitDeferredResolves(background);
    return submit(
        PartitionCommand.Kind.PREPARE,
        prepare.getUpdate(),
        background,
        batch -> {
          reservations.checkUnreserved(prepare.getUpdate());
          batch.prepare(prepare, packed, scheduler.nanoTime());
        });
  }

  /**
   * A deferrable prepare that has committed stays locked until the next batch, or on a quiet node
   * until {@link #submitDeferredResolves}.
   */
  synchronized CompletableFuture<Void> resolveOrDefer(Resolve resolve, boolean background) {
    boolean deferrable = locks.isDeferrable(resolve.getTransactionId());
    boolean busy = pacer.isBusy();
    if (busy || deferredResolves.size() + 1 >= Table.DEFERRED_PREPARE_CAPACITY || !deferrable) {
      boolean paced =
          background || (busy && deferrable && resolve.getOutcome().hasCommitTimestamp());
      submitDeferredResolves(paced);
      return resolve(resolve.getTransactionId(), resolve.getOutcome(), paced);
    }
    deferredResolves.add(resolve);
    return DONE;
  }

  synchronized void submitDeferredResolves(boolean background) {
    for (Resolve resolve : deferredResolves) {
      Periodic.ignoreResult(resolve(resolve.getTransactionId(), resolve.getOutcome(), background));
    }
    deferredResolves.clear();
  }

  /** Completes once every prepared chunk of the transaction is applied or discarded. */
  CompletableFuture<Void> resolve(TransactionId id, Outcome outcome, boolean background) {
    Map<Integer, Update> chunks = locks.getChunks(id);
    if (chunks.isEmpty()) {
      return awaitBatch();
    }
    return Futures.mapAll(
            chunks.entrySet(),
            chunk ->
                joinRelease(new ChunkId(id, chunk.getKey()), chunk.getValue(), outcome, background))
        .thenRun(() -> {});
  }

  /**
   * Queues one release per chunk. One for each blocked reader would delay the releases behind them,
   * whose locks would then block more readers (journal/110-release-storm.md).
   */
  private synchronized CompletableFuture<PeerResponse> joinRelease(
      ChunkId chunkId, Update update, Outcome outcome, boolean background) {
    CompletableFuture<PeerResponse> release = pendingReleases.get(chunkId);
    if (release == null) {
      release =
          submit(
              PartitionCommand.Kind.RELEASE,
              update,
              background,
              batch ->
                  batch.resolve(
                      chunkId.transactionId,
                      chunkId.index,
                      outcome,
                      /* logged= */ !deferredPrepares.contains(
                          chunkId.transactionId, chunkId.index)));
      pendingReleases.put(chunkId, release);
      Periodic.ignoreResult(
          release.handle((response, failure) -> pendingReleases.remove(chunkId) != null));
    } else if (!background && !queue.isEmpty()) {
      requestBatch(Urgency.IMMEDIATE, executor);
    }
    return release;
  }

  CompletableFuture<Void> advanceHorizon(long newHorizon) {
    horizon = newHorizon;
    var dropped = new CompletableFuture<DroppedShards>();
    return submit(
            PartitionCommand.Kind.RELEASE,
            Update.getDefaultInstance(),
            false,
            batch -> dropped.complete(batch.expireBefore(newHorizon)))
        .thenCompose(unused -> dropped)
        .thenCompose(
            shards ->
                runBatchesWhile(() -> !shards.isFinished(), batch -> batch.deleteShards(shards)));
  }

  /** Writes back, one batch after another, the shards whose first pending write is old enough. */
  CompletableFuture<Void> writeBackShards() {
    long position = timestamps.getLatestTimestamp() - slots.getConfig().writeBackDelay().toNanos();
    return runBatchesWhile(
        () -> slots.getDirtyFloor() < position, batch -> batch.writeBackBefore(position));
  }

  private CompletableFuture<Void> runBatchesWhile(
      BooleanSupplier condition, Consumer<PartitionBatch> action) {
    return Futures.repeatWhile(
        () ->
            !condition.getAsBoolean()
                ? CompletableFuture.completedFuture(false)
                : submit(
                        PartitionCommand.Kind.RELEASE,
                        Update.getDefaultInstance(),
                        /* background= */ true,
                        action)
                    .thenApplyAsync(unused -> true, scheduler));
  }

  /** Completes when the batch now in flight has ended, successfully or not. */
  CompletableFuture<Void> awaitBatch() {
    BatchInFlight batch = batchInFlight;
    return batch == null ? DONE : batch.done;
  }

  /** Like {@link #awaitBatch()}, if the batch may change the directory as of {@code timestamp}. */
  CompletableFuture<Void> awaitBatch(long directoryId, long timestamp) {
    BatchInFlight batch = batchInFlight;
    if (batch != null
        && (batch.resolvedDirectories.contains(directoryId)
            || (batch.directoryIds.contains(directoryId) && batch.timestamp <= timestamp))) {
      return batch.done;
    }
    return DONE;
  }

  private CompletableFuture<PeerResponse> submit(
      PartitionCommand.Kind kind,
      Update update,
      boolean background,
      Consumer<PartitionBatch> action) {
    return submit(kind, update, background, Urgency.IMMEDIATE, action);
  }

  private synchronized CompletableFuture<PeerResponse> submit(
      PartitionCommand.Kind kind,
      Update update,
      boolean background,
      Urgency foregroundUrgency,
      Consumer<PartitionBatch> action) {
    var command = new PartitionCommand(kind, update, action, Waiter.createForCaller(scheduler));
    queue.add(command, background);
    if (!background && kind != PartitionCommand.Kind.RELEASE) {
      pacer.recordArrival();
      Futures.addCallback(
          command.waiter().result(),
          response -> pacer.recordCompletions(1),
          failure -> pacer.recordCompletions(1));
    }
    boolean runsInline =
        !running
            && !scheduled
            && !background
            && !pacer.isBusy()
            && PartitionRequests.getWeight(update) <= MAX_SINGLE_REQUEST_WEIGHT;
    requestBatch(
        background ? Urgency.PACED : foregroundUrgency,
        runsInline ? scheduler.getSingleRequestExecutor(leadership.getGroupId()) : executor);
    return command.waiter().result();
  }

  private synchronized void requestBatch(Urgency requested, Executor batchExecutor) {
    Urgency previous = urgency;
    urgency =
        Comparators.max(
            Comparators.max(previous, requested),
            queue.hasBackgroundBacklog() ? Urgency.EXPEDITED : Urgency.PACED);
    if (running || (scheduled && urgency == previous)) {
      return;
    }
    boolean wasScheduled = scheduled;
    scheduled = true;
    if (urgency == Urgency.IMMEDIATE) {
      batchExecutor.execute(this::startNextBatch);
      return;
    }
    if (!wasScheduled) {
      pacer.scheduleBatch(batchExecutor, this::startNextBatch);
    }
    if (urgency == Urgency.EXPEDITED) {
      pacer.expediteBatch(executor, this::startNextBatch);
    }
  }

  private void startNextBatch() {
    List<PartitionCommand> commands;
    synchronized (this) {
      scheduled = false;
      if (running || queue.isEmpty()) {
        return;
      }
      running = true;

      lastStartNanos = scheduler.nanoTime();
      commands = queue.takeBatch();
      urgency = queue.isEmpty() ? Urgency.PACED : Urgency.EXPEDITED;
    }

    var batch = new BatchInFlight();
    boolean needsTimestamp = false;
    Set<Long> writtenShardKeys = new LinkedHashSet<>();
    for (PartitionCommand command : commands) {
      boolean isWrite = command.kind() == PartitionCommand.Kind.WRITE;
      needsTimestamp |= isWrite;
      if (isWrite) {
        ShardKeys.addKeys(command.update(), term.getPartition(), writtenShardKeys);
      }
      if (isWrite || command.kind() == PartitionCommand.Kind.RELEASE) {
        for (ShardUpdate shard : command.update().getShardsList()) {
          batch.directoryIds.add(shard.getDirectoryId());
          if (!isWrite) {
            batch.resolvedDirectories.add(shard.getDirectoryId());
          }
        }
      }
    }
    batchInFlight = batch;
    if (leadership.getEnd().isDone()) {
      failBatch(batch, commands, new NotLeaderException());
      return;
    }
    Futures.addCallback(
        needsTimestamp
            ? timestamps.takeWriteTimestamp(writtenShardKeys)
            : CompletableFuture.completedFuture(0L),
        timestamp -> {
          batch.timestamp = timestamp;
          append(batch, commands);
        },
        failure -> failBatch(batch, commands, failure));
  }

  private void append(BatchInFlight batch, List<PartitionCommand> commands) {
    var rejections = new RuntimeException[commands.size()];
    var response = PeerResponse.newBuilder().setTimestamp(batch.timestamp).build();
    Futures.addCallback(
        Futures.call(
            () -> {
              startEvaluation();
              var evaluation =
                  new PartitionBatch(slots, filteredRows, locks, horizon, batch.timestamp);
              for (int i = 0; i < commands.size(); i++) {
                try {
                  commands.get(i).action().accept(evaluation);
                } catch (ConflictException | RequestException e) {
                  rejections[i] = e;
                }
              }

              evaluation
                  .findSplitCandidates(splitter.getThreshold())
                  .forEach(splitter::requestSplit);
              results.evictExpired(horizon);
              RowBatch writes = evaluation.finish();
              deferredPrepares.drainTo(writes);
              filteredRows.addRows(writes);
              if (writes.getWrites().isEmpty()) {
                return DONE;
              }
              RowBatch packed = results.packResults(writes);
              endEvaluation(evaluation);
              return rows.appendBatch(packed, leadership::append)
                  .thenRun(
                      () -> {
                        evaluation.publish();
                        deferredPrepares.confirmAppend();
                      });
            }),
        unused -> {
          finishBatch(batch);
          Waiter.completeAll(
              Lists.transform(commands, PartitionCommand::waiter),
              (result, i) -> {
                if (rejections[i] == null) {
                  result.complete(response);
                } else {
                  result.completeExceptionally(rejections[i]);
                }
              });
        },
        failure -> {
          RequestException unknown = Leaderships.stepDownAfter(leadership, failure);
          // Waiting readers must find the leadership ended, since the batch may yet be committed.
          Periodic.ignoreResult(
              leadership.getEnd().thenRun(() -> failBatch(batch, commands, unknown)));
        });
  }

  private void failBatch(BatchInFlight batch, List<PartitionCommand> commands, Throwable failure) {
    finishBatch(batch);
    Waiter.completeAll(
        Lists.transform(commands, PartitionCommand::waiter),
        (result, i) -> result.completeExceptionally(failure));
  }

  private void finishBatch(BatchInFlight batch) {
    batchInFlight = null;
    batch.done.complete(null);
    endEvaluation(/* appendedBatch= */ null);
    synchronized (this) {
      running = false;
      if (!queue.isEmpty()) {
        requestBatch(Urgency.PACED, executor);
      }
    }
  }

  private synchronized void startEvaluation() {
    evaluating = true;
  }

  /** Retries the waiting prepares. {@code appendedBatch} is null if nothing is left in flight. */
  private void endEvaluation(@Nullable PartitionBatch appendedBatch) {
    List<WaitingPrepare> prepares;
    List<CompletableFuture<PeerResponse>> responses = new ArrayList<>();
    synchronized (this) {
      evaluating = false;
      evaluatedBatch = appendedBatch;
      prepares = waitingPrepares;
      waitingPrepares = new ArrayList<>();
      prepares.forEach(
          waiting -> responses.add(Futures.call(() -> deferOrSubmitPrepare(waiting.prepare))));
    }
    Waiter.completeAll(
        Lists.transform(prepares, WaitingPrepare::waiter),
        (result, i) -> Futures.forward(responses.get(i), result));
  }
}
