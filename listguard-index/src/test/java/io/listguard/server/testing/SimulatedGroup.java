package io.listguard.server.testing;

import io.listguard.common.SimulatedScheduler;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.replication.Leadership;
import io.listguard.server.storage.ReplicaRows;
import io.listguard.server.storage.RowBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A replicated group that offers only what {@link Leadership} promises. A deposed leader keeps its
 * stale rows and learns late, and a failed append may or may not have been committed.
 */
public final class SimulatedGroup {
  private final SimulatedScheduler world;
  private final int groupId;
  private final Supplier<Duration> latency;
  private final MemoryRows committedRows = new MemoryRows();
  private final PackedRowOracle packedRowOracle = new PackedRowOracle();
  private final LaggingRows followerRows;
  private final List<Term> terms = new ArrayList<>();
  private @Nullable Term current;
  private long termNumber;
  private boolean sendingSnapshot;
  private Duration replyDelay = Duration.ZERO;
  private Duration appendDelay = Duration.ZERO;
  private final List<Consumer<RowBatch>> commitListeners = new ArrayList<>();

  public SimulatedGroup(SimulatedScheduler world, int groupId, Supplier<Duration> latency) {
    this.world = world;
    this.groupId = groupId;
    this.latency = latency;
    this.followerRows = new LaggingRows(groupId);
  }

  /** {@code listener} gets each committed batch just before it is applied to the committed rows. */
  public void addCommitListener(Consumer<RowBatch> listener) {
    commitListeners.add(listener);
  }

  /**
   * Sets the time from when a batch is readable until its append completes. A confirmation is not
   * delayed.
   */
  public void setReplyDelay(Duration delay) {
    replyDelay = delay;
  }

  /** Delays the commit of each later append. */
  public void setAppendDelay(Duration delay) {
    appendDelay = delay;
  }

  public void setSendingSnapshot(boolean sending) {
    sendingSnapshot = sending;
  }

  public MemoryRows getCommittedRows() {
    return committedRows;
  }

  /** Makes the followers apply every committed batch. */
  public void catchUpFollowers() {
    followerRows.applyAllBatches();
  }

  ReplicaRows getFollowerRows() {
    return followerRows;
  }

  public @Nullable SimulatedProcess getLeader() {
    return current == null || current.end.isDone() ? null : current.process;
  }

  void depose() {
    Term deposed = current;
    current = null;
    if (deposed != null) {
      int maxDelayMillis = deposed.process.isIsolated() ? 30_000 : 1000;
      deposed.process.schedule(
          Duration.ofMillis(world.getRandom().nextInt(maxDelayMillis)), deposed::stepDown);
    }
  }

  public void elect(SimulatedProcess process, Leadership.Listener listener) {

    depose();
    terms.stream().filter(term -> term.process == process).toList().forEach(Term::stepDown);
    terms.removeIf(term -> term.end.isDone() || !term.process.isAlive());
    current = new Term(process, ++termNumber);
    terms.add(current);
    listener.onLeadershipStart(current);
  }

  private final class Term implements Leadership {
    final SimulatedProcess process;
    final long number;
    final MemoryRows rows = committedRows.copy();
    final CompletableFuture<Void> end = new CompletableFuture<>();

    Term(SimulatedProcess process, long number) {
      this.process = process;
      this.number = number;
    }

    @Override
    public CompletableFuture<Void> append(RowBatch batch) {
      var result = new CompletableFuture<Void>();
      if (end.isDone()) {
        reply(result, false);
        return result;
      }
      world.schedule(
          latency.get().plus(appendDelay),
          () -> {
            boolean committed = current == this;
            if (!committed && (process.isIsolated() || world.getRandom().nextBoolean())) {
              // No follower answers, so the append fails only when the leader steps down.
              Periodic.ignoreResult(end.thenRun(() -> reply(result, false)));
              return;
            }
            if (committed) {
              commitListeners.forEach(listener -> listener.accept(batch));
              committedRows.apply(batch);
              packedRowOracle.checkBatch(batch, committedRows);
              if (groupId > 0) {
                followerRows.addBatch(batch);
              }
            }
            process.schedule(
                latency.get(),
                () -> {
                  if (committed) {
                    rows.apply(batch);
                  }
                  process.schedule(
                      batch.getWrites().isEmpty() ? Duration.ZERO : replyDelay,
                      () -> reply(result, committed));
                });
          });
      return result;
    }

    @Override
    public CompletableFuture<Void> confirm() {
      return append(new RowBatch());
    }

    private void reply(CompletableFuture<Void> result, boolean succeeded) {
      process.execute(
          () -> {
            if (succeeded && !end.isDone()) {
              result.complete(null);
            } else {
              stepDown();
              result.completeExceptionally(
                  new IllegalStateException("Term " + number + " has ended"));
            }
          });
    }

    @Override
    public boolean isSendingSnapshot() {
      return sendingSnapshot;
    }

    @Override
    public void stepDown() {
      end.complete(null);
    }

    @Override
    public int getGroupId() {
      return groupId;
    }

    @Override
    public long getTerm() {
      return number;
    }

    @Override
    public ReplicaRows getRows() {
      return rows;
    }

    @Override
    public CompletableFuture<Void> getEnd() {
      return end;
    }
  }
}
