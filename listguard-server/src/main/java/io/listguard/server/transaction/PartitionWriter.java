package io.listguard.server.transaction;

import com.google.common.collect.Lists;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.server.replication.Leadership;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowReader;
import io.listguard.server.transaction.proto.DirectWrite;
import io.listguard.server.transaction.proto.Outcome;
import io.listguard.server.transaction.proto.PeerResponse;
import io.listguard.server.transaction.proto.Prepare;
import io.listguard.server.transaction.proto.ShardUpdate;
import io.listguard.server.transaction.proto.TransactionId;
import io.listguard.server.transaction.proto.Update;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The write path of a partition's leader for one term.
 *
 * <p>Invariant: one batch at a time is marked in flight, then takes its timestamp, is evaluated and
 * is appended. So a partition applies direct writes in timestamp order, and a batch that is marked
 * after a read has arrived has a timestamp above that read's. Nothing is appended before the
 * sequencer has registered the term.
 */
final class PartitionWriter {
  private static final class BatchInFlight {
    final Set<Long> writtenDirectories = new HashSet<>();
    final Set<Long> resolvedDirectories = new HashSet<>();
    final CompletableFuture<Void> done = new CompletableFuture<>();
    volatile long timestamp;
  }

  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  private final Leadership leadership;
  private final Scheduler scheduler;
  private final TimestampSource timestamps;
  private final LockTable locks;
  private final DirectorySplitter splitter;
  private final AdmissionQueue queue = new AdmissionQueue();

  private final Pacer pacer;
  private final Executor executor;
  private final HeaderCache rows;
  private boolean running;
  private boolean scheduled;

  /**
   * Whether a step of a foreground two-phase commit is queued, which holds locks while it waits.
   */
  private boolean urgent;

  private volatile @Nullable BatchInFlight batchInFlight;
  private volatile long horizon;

  PartitionWriter(
      Leadership leadership,
      Scheduler scheduler,
      TimestampSource timestamps,
      LockTable locks,
      DirectorySplitter splitter,
      Pacer pacer) {
    this.pacer = pacer;
    this.executor = scheduler.getGroupExecutor(leadership.getGroupId());
    this.rows = new HeaderCache(leadership.getRows());
    this.leadership = leadership;
    this.scheduler = scheduler;
    this.timestamps = timestamps;
    this.locks = locks;
    this.splitter = splitter;
    this.horizon = PartitionBatch.readHorizon(leadership.getRows());
  }

  RowReader getRows() {
    return rows;
  }

  long getHorizon() {
    return horizon;
  }

  CompletableFuture<PeerResponse> write(DirectWrite write, boolean background) {
    return submit(
        PartitionCommand.Kind.WRITE,
        write.getUpdate(),
        background,
        batch -> batch.write(write, timestamps.getMoves()));
  }

  CompletableFuture<PeerResponse> prepare(Prepare prepare, boolean background) {
    return submit(
        PartitionCommand.Kind.PREPARE,
        prepare.getUpdate(),
        background,
        batch -> batch.prepare(prepare, scheduler.nanoTime()));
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
                submit(
                    PartitionCommand.Kind.RELEASE,
                    chunk.getValue(),
                    background,
                    batch -> batch.resolve(id, chunk.getKey(), outcome)))
        .thenRun(() -> {});
  }

  CompletableFuture<PeerResponse> advanceHorizon(long newHorizon) {
    horizon = newHorizon;
    return submit(
        PartitionCommand.Kind.RELEASE,
        Update.getDefaultInstance(),
        false,
        batch -> batch.expireBefore(newHorizon));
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
            || (batch.writtenDirectories.contains(directoryId) && batch.timestamp <= timestamp))) {
      return batch.done;
    }
    return DONE;
  }

  private synchronized CompletableFuture<PeerResponse> submit(
      PartitionCommand.Kind kind,
      Update update,
      boolean background,
      Consumer<PartitionBatch> action) {
    var command = new PartitionCommand(kind, update, action, Waiter.createForCaller(scheduler));
    queue.add(command, background);
    boolean becomesUrgent = !urgent && !background && kind != PartitionCommand.Kind.WRITE;
    urgent |= becomesUrgent;
    if (!running && (!scheduled || becomesUrgent)) {
      scheduleBatch();
    }
    return command.waiter().result();
  }

  private synchronized void scheduleBatch() {
    scheduled = true;
    if (urgent) {
      executor.execute(this::startNextBatch);
    } else {
      pacer.scheduleBatch(executor, this::startNextBatch);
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
      urgent = false;
      commands = queue.takeBatch();
    }
    pacer.recordOperations(commands.size());
    var batch = new BatchInFlight();
    boolean needsTimestamp = false;
    for (PartitionCommand command : commands) {
      boolean isWrite = command.kind() == PartitionCommand.Kind.WRITE;
      needsTimestamp |= isWrite;
      if (command.kind() != PartitionCommand.Kind.PREPARE) {
        for (ShardUpdate shard : command.update().getShardsList()) {
          (isWrite ? batch.writtenDirectories : batch.resolvedDirectories)
              .add(shard.getDirectoryId());
        }
      }
    }
    batchInFlight = batch;
    if (leadership.getEnd().isDone()) {
      fail(batch, commands, new NotLeaderException());
      return;
    }
    Futures.addCallback(
        needsTimestamp ? timestamps.takeTimestamp() : CompletableFuture.completedFuture(0L),
        timestamp -> {
          batch.timestamp = timestamp;
          append(batch, commands);
        },
        failure -> fail(batch, commands, failure));
  }

  private void append(BatchInFlight batch, List<PartitionCommand> commands) {
    var rejections = new RuntimeException[commands.size()];
    var response = PeerResponse.newBuilder().setTimestamp(batch.timestamp).build();
    Futures.addCallback(
        Futures.call(
            () -> {
              var evaluation = new PartitionBatch(rows, locks, horizon, batch.timestamp);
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
              RowBatch writes = evaluation.finish();
              return writes.getWrites().isEmpty()
                  ? DONE
                  : rows.appendBatch(writes, leadership::append);
            }),
        unused -> {
          end(batch);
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
          Periodic.ignoreResult(leadership.getEnd().thenRun(() -> fail(batch, commands, unknown)));
        });
  }

  private void fail(BatchInFlight batch, List<PartitionCommand> commands, Throwable failure) {
    end(batch);
    Waiter.completeAll(
        Lists.transform(commands, PartitionCommand::waiter),
        (result, i) -> result.completeExceptionally(failure));
  }

  private void end(BatchInFlight batch) {
    batchInFlight = null;
    batch.done.complete(null);
    synchronized (this) {
      running = false;
      if (!queue.isEmpty()) {
        scheduleBatch();
      }
    }
  }
}
