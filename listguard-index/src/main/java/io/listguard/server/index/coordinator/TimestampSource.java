package io.listguard.server.index.coordinator;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.server.index.common.Pacer;
import io.listguard.server.index.common.Waiter;
import io.listguard.server.index.proto.PartitionTerm;
import io.listguard.server.index.proto.TimestampGrant;
import io.listguard.server.index.sequencer.InvalidationLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes timestamps for one node, and keeps what the sequencer sends with them.
 *
 * <p>Invariant: callers share a timestamp only if it was requested after each of them called. The
 * moves, the write feed and the term registry are complete up to a timestamp before any caller sees
 * it.
 */
public final class TimestampSource {
  private static final Duration MAX_ROUND_DELAY = Duration.ofMillis(2);

  /** A round is cheap beside a log entry (journal/1201-rounds-of-closed-loop-callers.md). */
  private static final Duration MAX_IDLE_OF_FEW_CLIENTS = Duration.ofNanos(100_000);

  /** A round with this many callers is not paced, since its cost per caller is already small. */
  private static final int FULL_ROUND_SIZE = 64;

  /** With one round in flight, a caller would first wait half a round trip for it to end. */
  private static final int MAX_RUNNING_ROUND_COUNT = 4;

  /** The callers of one timestamp, and the shards that they will write at it. */
  private record Round(List<Waiter<Long>> waiters, List<Long> writtenShardKeys) {
    Round() {
      this(new ArrayList<>(), new ArrayList<>());
    }
  }

  private final Scheduler scheduler;
  private final Pacer pacer;
  private final SequencerClient sequencer;
  private final InvalidationLog moves = new InvalidationLog();
  private final LastWriteTable lastWrites = new LastWriteTable();
  private final Map<Integer, PartitionTerm> terms = new ConcurrentHashMap<>();

  /** Orders the grants without blocking the callers of the next round. */
  private final Object grantLock = new Object();

  private Round nextRound = new Round();
  private int runningRoundCount;
  private volatile int lastRoundSize;
  private volatile long latestTimestamp;
  private volatile long horizon;

  public TimestampSource(Scheduler scheduler, SequencerClient sequencer) {
    this.scheduler = scheduler;
    this.pacer = new Pacer(scheduler, MAX_ROUND_DELAY, FULL_ROUND_SIZE, MAX_IDLE_OF_FEW_CLIENTS);
    this.sequencer = sequencer;
  }

  public CompletableFuture<Long> takeTimestamp() {
    return takeWriteTimestamp(List.of());
  }

  /** Returns a timestamp at which the write feed announces a write to each of the shards. */
  public CompletableFuture<Long> takeWriteTimestamp(Collection<Long> shardKeys) {
    Waiter<Long> waiter = Waiter.createForCaller(scheduler);
    pacer.recordArrival();
    synchronized (this) {
      nextRound.waiters().add(waiter);
      nextRound.writtenShardKeys().addAll(shardKeys);
      if (runningRoundCount == MAX_RUNNING_ROUND_COUNT || nextRound.waiters().size() > 1) {
        return waiter.result();
      }
    }
    if (lastRoundSize == 1 && !pacer.isBusy()) {
      scheduler.getSingleRequestExecutor(0).execute(this::startRound);
    } else {
      scheduleRound();
    }
    return waiter.result();
  }

  private void scheduleRound() {
    pacer.scheduleBatch(scheduler.getGroupExecutor(0), this::startRound);
  }

  /** Runs once for each round, which is scheduled only while it may start. */
  private void startRound() {
    Round round;
    synchronized (this) {
      runningRoundCount++;
      round = nextRound;
      nextRound = new Round();
    }
    lastRoundSize = round.waiters().size();
    Futures.addCallback(
        sequencer.requestTimestamp(latestTimestamp, round.writtenShardKeys()),
        grant -> {
          applyGrant(grant);
          Long timestamp = grant.getTimestamp();
          endRound(round, (result, index) -> result.complete(timestamp));
        },
        failure -> endRound(round, (result, index) -> result.completeExceptionally(failure)));
  }

  private void endRound(Round round, ObjIntConsumer<CompletableFuture<Long>> completer) {
    pacer.recordCompletions(round.waiters().size());
    boolean unblocksNextRound;
    synchronized (this) {
      unblocksNextRound =
          runningRoundCount-- == MAX_RUNNING_ROUND_COUNT && !nextRound.waiters().isEmpty();
    }
    Waiter.completeAll(round.waiters(), completer);
    if (unblocksNextRound) {
      scheduleRound();
    }
  }

  /** A grant that a later one has overtaken adds nothing. */
  private void applyGrant(TimestampGrant grant) {
    synchronized (grantLock) {
      if (grant.getTimestamp() > latestTimestamp) {
        moves.addMoves(grant, latestTimestamp);
        lastWrites.addWrites(grant.getWrites(), grant.getTimestamp());
        grant.getTermsList().forEach(term -> terms.put(term.getPartition(), term));
        horizon = grant.getHorizon();
        latestTimestamp = grant.getTimestamp();
      }
    }
  }

  /** The table is complete up to every timestamp that this node has taken. */
  LastWriteTable getLastWrites() {
    return lastWrites;
  }

  public long getLatestTimestamp() {
    return latestTimestamp;
  }

  public long getHorizon() {
    return horizon;
  }

  public InvalidationLog getMoves() {
    return moves;
  }

  @Nullable PartitionTerm getTerm(int partition) {
    return terms.get(partition);
  }
}
