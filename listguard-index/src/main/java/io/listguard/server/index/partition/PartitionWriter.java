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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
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
 * <p>A batch of only deferrable prepares is not appended. They were checked against applied rows
 * alone, and the next append includes them.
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
    /** File operations and background work. */
    PACED,
    /** Other direct writes, such as a mkdir, and a backlog of background work. */
    EXPEDITED,
    /** The steps of a foreground two-phase commit, and a release for which a reader waits. */
    IMMEDIATE
  }

  private record ChunkId(TransactionId transactionId, int index) {}

  private static final int MAX_SINGLE_REQUEST_WEIGHT = 16;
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
  private final Executor executor;
  private final ResultBlocks results;
  private final HeaderCache rows;
  private final StagingRowFilter filteredRows;
  private final SlotStore slots;
  private final DeferredPrepares deferredPrepares;
  private final List<Resolve> deferredResolves = new ArrayList<>();
  private final Map<ChunkId, CompletableFuture<PeerResponse>> pendingReleases =
      new ConcurrentHashMap<>();
  private boolean running;
  private boolean scheduled;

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
    return submit(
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
  }

  CompletableFuture<PeerResponse> prepare(Prepare packed, boolean background) {
    return submitPrepare(
        UpdatePacker.unpackPrepare(packed), PreparedRows.createValue(packed), background);
  }

  private synchronized CompletableFuture<PeerResponse> submitPrepare(
      Prepare prepare, Prepare packed, boolean background) {
    boolean deferrable =
        prepare.getDeferrable()
            && deferredPrepares.hasCapacity(1)
            && (deferredResolves.isEmpty() || locks.isAvailable(prepare));
    if (!deferrable) {
      submitDeferredResolves(background);
    }
    return submit(
        deferrable ? PartitionCommand.Kind.DEFERRABLE_PREPARE : PartitionCommand.Kind.PREPARE,
        prepare.getUpdate(),
        background,
        batch -> {
          reservations.checkUnreserved(prepare.getUpdate());
          batch.prepare(prepare, packed, scheduler.nanoTime());
        });
  }

  /** On a quiet node, a deferrable prepare stays locked until {@link #submitDeferredResolves}. */
  synchronized CompletableFuture<Void> resolveOrDefer(Resolve resolve, boolean background) {
    if (pacer.isBusy()
        || deferredResolves.size() + 1 >= Table.DEFERRED_PREPARE_CAPACITY
        || !locks.isDeferrable(resolve.getTransactionId())) {
      submitDeferredResolves(background);
      return resolve(resolve.getTransactionId(), resolve.getOutcome(), background);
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
              batch -> batch.resolve(chunkId.transactionId, chunkId.index, outcome));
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
    var responses = new PeerResponse[commands.size()];
    Arrays.fill(responses, PeerResponse.newBuilder().setTimestamp(batch.timestamp).build());
    Futures.addCallback(
        Futures.call(
            () -> {
              var evaluation =
                  new PartitionBatch(slots, filteredRows, locks, horizon, batch.timestamp);
              for (int i = 0; i < commands.size(); i++) {
                try {
                  commands.get(i).action().accept(evaluation);
                } catch (ConflictException | RequestException e) {
                  rejections[i] = e;
                }
              }
              if (isDeferrable(commands)) {
                Iterator<Prepare> accepted = evaluation.getPrepares().iterator();
                Arrays.setAll(
                    responses,
                    i -> rejections[i] == null ? deferPrepare(accepted.next()) : responses[i]);
                return DONE;
              }
              evaluation
                  .findSplitCandidates(splitter.getThreshold())
                  .forEach(splitter::requestSplit);
              results.evictExpired(horizon);
              RowBatch writes = evaluation.finish();
              deferredPrepares.drainTo(writes);
              filteredRows.addRows(writes);
              return writes.getWrites().isEmpty()
                  ? DONE
                  : rows.appendBatch(results.packResults(writes), leadership::append)
                      .thenRun(evaluation::publish);
            }),
        unused -> {
          finishBatch(batch);
          Waiter.completeAll(
              Lists.transform(commands, PartitionCommand::waiter),
              (result, i) -> {
                if (rejections[i] == null) {
                  result.complete(responses[i]);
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

  private boolean isDeferrable(List<PartitionCommand> commands) {
    return deferredPrepares.hasCapacity(commands.size())
        && commands.stream()
            .allMatch(command -> command.kind() == PartitionCommand.Kind.DEFERRABLE_PREPARE);
  }

  private PeerResponse deferPrepare(Prepare prepare) {
    return PeerResponse.newBuilder()
        .setDeferred(
            DeferredPrepare.newBuilder().setTerm(term).setSequence(deferredPrepares.add(prepare)))
        .build();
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
    synchronized (this) {
      running = false;
      if (!queue.isEmpty()) {
        requestBatch(Urgency.PACED, executor);
      }
    }
  }
}
