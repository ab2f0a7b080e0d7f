package io.listguard.server.index.coordinator;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.server.index.common.Pacer;
import io.listguard.server.index.common.Periodic;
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
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes timestamps for one node, and keeps what the sequencer sends with them.
 *
 * <p>Invariant: callers share a timestamp only if it was requested after each of them called. The
 * moves and the term registry are complete up to a timestamp before any caller sees it.
 */
public final class TimestampSource {
  private static final Duration MAX_ROUND_DELAY = Duration.ofMillis(2);

  /** A round with this many callers is not paced, since its cost per caller is already small. */
  private static final int FULL_ROUND_SIZE = 64;

  /** The callers of one timestamp. {@code readers} also wait for the read indexes. */
  private record Round(List<Waiter<Long>> readers, List<Waiter<Long>> others) {
    Round() {
      this(new ArrayList<>(), new ArrayList<>());
    }

    int getSize() {
      return readers.size() + others.size();
    }
  }

  private final Scheduler scheduler;
  private final Pacer pacer;
  private final SequencerClient sequencer;
  private final ReadIndexClient readIndexes;
  private final InvalidationLog moves = new InvalidationLog();
  private final Map<Integer, PartitionTerm> terms = new ConcurrentHashMap<>();

  private Round nextRound = new Round();
  private boolean requesting;
  private volatile int lastRoundSize;
  private volatile long latestTimestamp;
  private volatile long horizon;

  public TimestampSource(
      Scheduler scheduler, SequencerClient sequencer, ReadIndexClient readIndexes) {
    this.scheduler = scheduler;
    this.pacer = new Pacer(scheduler, MAX_ROUND_DELAY, FULL_ROUND_SIZE);
    this.sequencer = sequencer;
    this.readIndexes = readIndexes;
  }

  public CompletableFuture<Long> takeTimestamp() {
    return joinRound(Round::others);
  }

  CompletableFuture<Long> takeReadTimestamp() {
    return joinRound(Round::readers);
  }

  private CompletableFuture<Long> joinRound(Function<Round, List<Waiter<Long>>> getWaiters) {
    Waiter<Long> waiter = Waiter.createForCaller(scheduler);
    pacer.recordArrival();
    synchronized (this) {
      getWaiters.apply(nextRound).add(waiter);
      if (requesting || nextRound.getSize() > 1) {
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

  private void startRound() {
    Round round;
    synchronized (this) {
      if (requesting || nextRound.getSize() == 0) {
        return;
      }
      requesting = true;
      round = nextRound;
      nextRound = new Round();
    }

    lastRoundSize = round.getSize();
    Futures.addCallback(
        sequencer.requestTimestamp(latestTimestamp),
        grant -> {
          applyGrant(grant);
          completeRound(round, grant.getTimestamp());
          endRound(round);
        },
        failure -> {
          for (var waiters : List.of(round.others(), round.readers())) {
            Waiter.completeAll(waiters, (result, index) -> result.completeExceptionally(failure));
          }
          endRound(round);
        });
  }

  private void completeRound(Round round, long timestamp) {
    ObjIntConsumer<CompletableFuture<Long>> completer =
        (result, index) -> result.complete(timestamp);
    Waiter.completeAll(round.others(), completer);
    // A lone reader shares no message.
    if (round.readers().size() <= 1) {
      Waiter.completeAll(round.readers(), completer);
      return;
    }
    Periodic.ignoreResult(
        readIndexes
            .requestReadIndexes(terms.values(), timestamp, round.readers().size())
            .whenComplete((unused, failure) -> Waiter.completeAll(round.readers(), completer)));
  }

  private void endRound(Round round) {
    pacer.recordCompletions(round.getSize());
    int waiterCount;
    synchronized (this) {
      requesting = false;
      waiterCount = nextRound.getSize();
    }
    if (waiterCount > 0) {
      scheduleRound();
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
