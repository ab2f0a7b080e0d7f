package io.listguard.server.index.partition;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.Leaderships;
import io.listguard.server.index.common.OperationPlanner;
import io.listguard.server.index.coordinator.DirectorySplitter;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.proto.PeerResponse;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.SlotOperation;
import io.listguard.server.index.proto.Update;
import io.listguard.server.replication.Leadership;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps the writes of a directory out of a leader's batches while the directory is split, because
 * their refusals and retries would delay each step of the split.
 *
 * <p>Invariant: it reports a split only to an operation of which the unsplit shard has no result.
 * The split is applied after every write under the unsplit layout, so that answer is final.
 */
final class SplitGate {
  private final Scheduler scheduler;
  private final Leadership leadership;
  private final PartitionWriter writer;
  private final LockTable locks;
  private final DirectorySplitter splitter;
  private final CreateBursts bursts;

  SplitGate(
      Scheduler scheduler,
      Leadership leadership,
      PartitionWriter writer,
      LockTable locks,
      DirectorySplitter splitter) {
    this.scheduler = scheduler;
    this.leadership = leadership;
    this.writer = writer;
    this.locks = locks;
    this.splitter = splitter;
    this.bursts = new CreateBursts(splitter.getThreshold());
  }

  void removeEndedWindows() {
    bursts.removeEndedWindows(scheduler.nanoTime());
  }

  CompletableFuture<PeerResponse> write(Update update, boolean background, WritePlanner planner) {
    Supplier<CompletableFuture<PeerResponse>> attempt =
        () -> writer.write(update, background, planner);
    return retryAfterSplit(update, attempt.get(), attempt);
  }

  CompletableFuture<PeerResponse> applyOperation(
      SlotOperation operation, OperationPlanner planner) {
    long directoryId = operation.getDirectoryId();
    if (operation.getEpoch() == 0
        && operation.getRequest().hasCreateFile()
        && bursts.recordCreate(directoryId, scheduler.nanoTime())) {
      requestSplit(directoryId);
    }
    var queued = new QueuedOperation(operation, planner);
    Update update = queued.describeUpdate();
    Supplier<CompletableFuture<PeerResponse>> attempt =
        () -> writer.write(update, /* background= */ false, queued);
    Supplier<CompletableFuture<PeerResponse>> resume =
        () -> {
          refuseIfSplit(operation, planner);
          return attempt.get();
        };
    CompletableFuture<Void> decision = splitter.awaitDecision(directoryId);
    CompletableFuture<PeerResponse> written =
        decision.isDone() && !locks.isSplitting(directoryId)
            ? attempt.get()
            : runAfterSplit(
                decision.thenCompose(
                    unused -> locks.findSplitEnd(update).orElse(completedFuture(null))),
                resume);
    return retryAfterSplit(update, written, resume).thenApply(unused -> queued.getResponse());
  }

  private void requestSplit(long directoryId) {
    ShardHeader header = readHeader(directoryId);
    if (header.getSplitTimestamp() == 0 && !header.getDropped()) {
      splitter.requestSplit(directoryId, header.getSlotCount());
    }
  }

  private CompletableFuture<PeerResponse> retryAfterSplit(
      Update update,
      CompletableFuture<PeerResponse> written,
      Supplier<CompletableFuture<PeerResponse>> retry) {
    return Futures.recover(
        written,
        ConflictException.class,
        conflict -> runAfterSplit(locks.findSplitEnd(update).orElseThrow(() -> conflict), retry));
  }

  /** {@code splitEnd} completes inside the batch that resolves the split, before it is applied. */
  private CompletableFuture<PeerResponse> runAfterSplit(
      CompletableFuture<Void> splitEnd, Supplier<CompletableFuture<PeerResponse>> action) {
    return splitEnd
        .thenCompose(unused -> writer.awaitBatch())
        .thenComposeAsync(unused -> action.get(), scheduler.getCallerExecutor());
  }

  private void refuseIfSplit(SlotOperation operation, OperationPlanner planner) {
    if (operation.getEpoch() != 0) {
      return;
    }
    ShardHeader header = readHeader(operation.getDirectoryId());
    ByteString resultKey = planner.getResultKey(operation);
    if (header.getSplitTimestamp() != 0
        && readRows(() -> writer.getRows().get(resultKey) == null)) {
      PartitionBatch.checkUnexpired(resultKey, writer.getHorizon());
      throw PartitionBatch.createEpochConflict(operation.getDirectoryId(), header);
    }
  }

  private ShardHeader readHeader(long directoryId) {
    return readRows(() -> ShardRows.readHeader(writer.getSlots().getRows(), directoryId));
  }

  private <T> T readRows(Supplier<T> read) {
    return Leaderships.readWhileLeader(leadership, read);
  }
}
