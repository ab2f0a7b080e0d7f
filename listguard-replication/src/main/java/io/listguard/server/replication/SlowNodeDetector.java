package io.listguard.server.replication;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.ToLongFunction;

/**
 * Decides which node this one votes to demote (journal/1141-demotion.md). A node is slow only in
 * comparison with all others, so a cluster that is busy has no slow node. A demotion affects only
 * liveness. One thread calls {@link #updateVote}.
 *
 * <p>Invariant: a node votes for at most one other, and for none for longer than a vote can be
 * outdated before it changes. A demotion takes a majority of all nodes, so at most one is demoted.
 */
final class SlowNodeDetector {
  private static final long MIN_SLOW_SYNC_NANOS = Duration.ofMillis(1500).toNanos();
  private static final int MIN_SLOWDOWN_FACTOR = 4;

  /** A vote outlasts its cause by this time, which doubles whenever the node is slow again. */
  private static final long MIN_HOLD_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long MAX_HOLD_NANOS = Duration.ofSeconds(160).toNanos();
  private static final long RELAPSE_NANOS = Duration.ofMinutes(5).toNanos();

  private final int nodeId;
  private final long maxVoteAgeNanos;
  private volatile OptionalInt vote = OptionalInt.empty();
  private OptionalInt previousVote = OptionalInt.empty();
  private long lastSlowNanos;
  private long withdrawalNanos;
  private long holdNanos;

  /** Another node counts a reported vote for {@code maxVoteAge} at most. */
  SlowNodeDetector(int nodeId, Duration maxVoteAge) {
    this.nodeId = nodeId;
    this.maxVoteAgeNanos = maxVoteAge.toNanos();
  }

  /** Returns the node that a majority of {@code nodeCount} nodes votes for, if any. */
  static OptionalInt findDemotedNode(Collection<Integer> votes, int nodeCount) {
    return votes.stream()
        .filter(id -> votes.stream().filter(id::equals).count() > nodeCount / 2)
        .mapToInt(id -> id)
        .findAny();
  }

  OptionalInt getVote() {
    return vote;
  }

  /** {@code histories} has every node, this one included. */
  void updateVote(Map<Integer, PingHistory> histories, long nowNanos) {
    OptionalInt slowId = findSlowNode(histories, nowNanos);
    if (vote.isEmpty()) {
      slowId.ifPresent(id -> startVote(id, nowNanos));
    } else if (vote.equals(slowId)) {
      lastSlowNanos = nowNanos;
    } else if (nowNanos - lastSlowNanos > holdNanos) {
      previousVote = vote;
      withdrawalNanos = nowNanos;
      vote = OptionalInt.empty();
    }
  }

  private void startVote(int slowId, long nowNanos) {
    boolean isRelapse = previousVote.equals(OptionalInt.of(slowId));
    long elapsedNanos = nowNanos - withdrawalNanos;
    if (slowId != nodeId
        && (previousVote.isEmpty() || isRelapse || elapsedNanos > maxVoteAgeNanos)) {
      holdNanos =
          isRelapse && elapsedNanos < RELAPSE_NANOS
              ? Math.min(2 * holdNanos, MAX_HOLD_NANOS)
              : MIN_HOLD_NANOS;
      lastSlowNanos = nowNanos;
      vote = OptionalInt.of(slowId);
    }
  }

  private static OptionalInt findSlowNode(Map<Integer, PingHistory> histories, long nowNanos) {
    OptionalInt slowId =
        findOutlier(
            histories,
            history -> history.getRecurringDelayNanos(nowNanos),
            PingHistory.SLOW_PING_NANOS);
    return slowId.isPresent()
        ? slowId
        : findOutlier(
            histories, history -> history.getSlowSyncNanos(nowNanos), MIN_SLOW_SYNC_NANOS);
  }

  private static OptionalInt findOutlier(
      Map<Integer, PingHistory> histories, ToLongFunction<PingHistory> measure, long minNanos) {
    int worstId = 0;
    long worstNanos = 0;
    long secondNanos = 0;
    for (Map.Entry<Integer, PingHistory> node : histories.entrySet()) {
      long nanos = measure.applyAsLong(node.getValue());
      secondNanos = Math.max(secondNanos, Math.min(nanos, worstNanos));
      if (nanos > worstNanos) {
        worstId = node.getKey();
        worstNanos = nanos;
      }
    }
    return worstNanos >= Math.max(minNanos, MIN_SLOWDOWN_FACTOR * secondNanos)
        ? OptionalInt.of(worstId)
        : OptionalInt.empty();
  }
}
