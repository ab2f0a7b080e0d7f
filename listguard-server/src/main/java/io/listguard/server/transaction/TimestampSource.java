package io.listguard.server.transaction;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.server.transaction.proto.PartitionTerm;
import io.listguard.server.transaction.proto.TimestampGrant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes timestamps for one node, and keeps what the sequencer sends with them.
 *
 * <p>Invariant: callers share a timestamp only if it was requested after each of them called. The
 * moves and the term registry are complete up to a timestamp before any caller sees it.
 */
final class TimestampSource {
  private final Scheduler scheduler;
  private final SequencerClient sequencer;
  private final MoveLog moves = new MoveLog();
  private final Map<Integer, PartitionTerm> terms = new ConcurrentHashMap<>();

  private List<CompletableFuture<Long>> waiters = new ArrayList<>();
  private boolean requesting;
  private volatile long latestTimestamp;
  private volatile long horizon;

  TimestampSource(Scheduler scheduler, SequencerClient sequencer) {
    this.scheduler = scheduler;
    this.sequencer = sequencer;
  }

  CompletableFuture<Long> takeTimestamp() {
    var waiter = new CompletableFuture<Long>();
    synchronized (this) {
      waiters.add(waiter);
      if (requesting) {
        return waiter;
      }
      requesting = true;
    }
    requestNext();
    return waiter;
  }

  private void requestNext() {
    List<CompletableFuture<Long>> round;
    synchronized (this) {
      round = waiters;
      if (round.isEmpty()) {
        requesting = false;
        return;
      }
      waiters = new ArrayList<>();
    }
    Futures.addCallback(
        sequencer.requestTimestamp(latestTimestamp),
        grant -> {
          accept(grant);
          Long timestamp = grant.getTimestamp();
          Dispatch.forEachIndex(scheduler, round.size(), i -> round.get(i).complete(timestamp));
          scheduler.execute(this::requestNext);
        },
        failure -> {
          Dispatch.forEachIndex(
              scheduler, round.size(), i -> round.get(i).completeExceptionally(failure));
          scheduler.execute(this::requestNext);
        });
  }

  private void accept(TimestampGrant grant) {
    if (grant.getMovesAfter() > latestTimestamp) {
      moves.raiseFloor(grant.getMovesAfter());
    }
    grant.getMovesList().forEach(moves::add);
    grant.getTermsList().forEach(term -> terms.put(term.getPartition(), term));
    horizon = grant.getHorizon();
    latestTimestamp = grant.getTimestamp();
  }

  long getLatestTimestamp() {
    return latestTimestamp;
  }

  long getHorizon() {
    return horizon;
  }

  MoveLog getMoves() {
    return moves;
  }

  @Nullable PartitionTerm getTerm(int partition) {
    return terms.get(partition);
  }
}
