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
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes timestamps for one node, and keeps what the sequencer sends with them.
 *
 * <p>Invariant: callers share a timestamp only if it was requested after each of them called. The
 * moves and the term registry are complete up to a timestamp before any caller sees it.
 */
public final class TimestampSource {
  private static final Duration BUSY_ROUND_INTERVAL = Duration.ofMillis(2);
  private static final int BUSY_CALLS_PER_SECOND = 6000;

  /** A round with this many callers is not paced, since its cost per caller is already small. */
  private static final int FULL_ROUND_SIZE = 64;

  private final Scheduler scheduler;
  private final Pacer pacer;
  private final SequencerClient sequencer;
  private final InvalidationLog moves = new InvalidationLog();
  private final Map<Integer, PartitionTerm> terms = new ConcurrentHashMap<>();

  private List<Waiter<Long>> waiters = new ArrayList<>();
  private boolean requesting;
  private volatile int lastRoundSize;
  private volatile long latestTimestamp;
  private volatile long horizon;

  public TimestampSource(Scheduler scheduler, SequencerClient sequencer) {
    this.scheduler = scheduler;
    this.pacer = new Pacer(scheduler, BUSY_ROUND_INTERVAL, BUSY_CALLS_PER_SECOND);
    this.sequencer = sequencer;
  }

  public CompletableFuture<Long> takeTimestamp() {
    Waiter<Long> waiter = Waiter.createForCaller(scheduler);
    int waiterCount;
    synchronized (this) {
      waiters.add(waiter);
      if (requesting) {
        return waiter.result();
      }
      waiterCount = waiters.size();
    }
    if (waiterCount == 1 && lastRoundSize == 1 && !pacer.isBusy()) {
      scheduler.getSingleRequestExecutor(0).execute(this::startRound);
    } else if (waiterCount == 1 || waiterCount == FULL_ROUND_SIZE) {
      scheduleRound(waiterCount);
    }
    return waiter.result();
  }

  private void scheduleRound(int waiterCount) {
    if (waiterCount >= FULL_ROUND_SIZE) {
      scheduler.getGroupExecutor(0).execute(this::startRound);
    } else {
      pacer.scheduleBatch(scheduler.getGroupExecutor(0), this::startRound);
    }
  }

  private void startRound() {
    List<Waiter<Long>> round;
    synchronized (this) {
      if (requesting || waiters.isEmpty()) {
        return;
      }
      requesting = true;
      round = waiters;
      waiters = new ArrayList<>();
    }
    pacer.recordOperations(round.size());
    lastRoundSize = round.size();
    Futures.addCallback(
        sequencer.requestTimestamp(latestTimestamp),
        grant -> {
          applyGrant(grant);
          Long timestamp = grant.getTimestamp();
          endRound(round, result -> result.complete(timestamp));
        },
        failure -> endRound(round, result -> result.completeExceptionally(failure)));
  }

  private void endRound(List<Waiter<Long>> round, Consumer<CompletableFuture<Long>> completer) {
    Waiter.completeAll(round, (result, index) -> completer.accept(result));
    int waiterCount;
    synchronized (this) {
      requesting = false;
      waiterCount = waiters.size();
    }
    if (waiterCount > 0) {
      scheduleRound(waiterCount);
    }
  }

  private void applyGrant(TimestampGrant grant) {
    moves.addMoves(grant, latestTimestamp);
    grant.getTermsList().forEach(term -> terms.put(term.getPartition(), term));
    horizon = grant.getHorizon();
    latestTimestamp = grant.getTimestamp();
  }

  long getLatestTimestamp() {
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
