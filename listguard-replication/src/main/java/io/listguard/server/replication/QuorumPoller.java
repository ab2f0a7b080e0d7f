package io.listguard.server.replication;

import com.google.common.collect.Maps;
import io.listguard.common.Futures;
import io.listguard.server.replication.topology.Members;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;

/**
 * Asks a group's followers a question until a quorum agrees. A poll that closely follows another
 * first asks only the followers that formed the last quorum, which halves the messages of a busy
 * leader (journal/1102-one-follower-confirms.md). Thread-safe.
 *
 * <p>Invariant: a poll counts only replies to its own requests.
 */
final class QuorumPoller {
  /** A silent follower delays a poll by at most this time. */
  static final Duration INTERVAL = Duration.ofMillis(5);

  private final int nodeId;
  private final IntFunction<CompletableFuture<Boolean>> askFollower;
  private final Executor intervalTimer;

  // Guarded by this.
  private Set<Integer> lastQuorumIds = Set.of();
  private List<Poll> intervalPolls = new ArrayList<>();
  private boolean timerRunning;

  /** {@code intervalTimer} runs a task after {@link #INTERVAL}. */
  QuorumPoller(
      int nodeId, IntFunction<CompletableFuture<Boolean>> askFollower, Executor intervalTimer) {
    this.nodeId = nodeId;
    this.askFollower = askFollower;
    this.intervalTimer = intervalTimer;
  }

  /** Returns whether this node and the agreeing followers are a quorum of {@code members}. */
  CompletableFuture<Boolean> pollQuorum(Members members) {
    var poll = new Poll(members);
    poll.recordReply(nodeId, true);
    if (poll.result.isDone()) {
      return poll.result;
    }
    Iterable<Integer> firstIds;
    synchronized (this) {
      firstIds =
          timerRunning && members.hasQuorum(lastQuorumIds::contains)
              ? lastQuorumIds
              : members.allIds();
      intervalPolls.add(poll);
      startTimer();
    }
    poll.askNodes(firstIds);
    return poll.result;
  }

  private void startTimer() {
    if (!timerRunning) {
      timerRunning = true;
      intervalTimer.execute(this::endInterval);
    }
  }

  private void endInterval() {
    List<Poll> polls;
    synchronized (this) {
      polls = intervalPolls;
      intervalPolls = new ArrayList<>();
      timerRunning = false;
      if (polls.size() > 1) {
        startTimer();
      }
    }
    polls.forEach(poll -> poll.askNodes(poll.members.allIds()));
  }

  private synchronized void setLastQuorum(Set<Integer> nodeIds) {
    lastQuorumIds = nodeIds;
  }

  private final class Poll {
    final Members members;
    final CompletableFuture<Boolean> result = new CompletableFuture<>();

    // Guarded by this.
    private final Set<Integer> askedIds = new HashSet<>(Set.of(nodeId));
    private final Map<Integer, Boolean> replies = new HashMap<>();

    Poll(Members members) {
      this.members = members;
    }

    void askNodes(Iterable<Integer> nodeIds) {
      for (int id : nodeIds) {
        if (!result.isDone() && markAsked(id)) {
          Futures.addCallback(
              askFollower.apply(id),
              agrees -> recordReply(id, agrees),
              failure -> recordReply(id, false));
        }
      }
    }

    private synchronized boolean markAsked(int id) {
      return askedIds.add(id);
    }

    void recordReply(int id, boolean agrees) {
      Set<Integer> agreeingIds;
      boolean mayHaveQuorum;
      synchronized (this) {
        replies.put(id, agrees);
        agreeingIds = Set.copyOf(Maps.filterValues(replies, reply -> reply).keySet());
        mayHaveQuorum = members.hasQuorum(other -> replies.getOrDefault(other, true));
      }
      if (result.isDone()) {
        return;
      }
      if (members.hasQuorum(agreeingIds::contains)) {
        setLastQuorum(agreeingIds);
        result.complete(true);
      } else if (!mayHaveQuorum) {
        result.complete(false);
      } else if (!agrees) {
        askNodes(members.allIds());
      }
    }
  }
}
