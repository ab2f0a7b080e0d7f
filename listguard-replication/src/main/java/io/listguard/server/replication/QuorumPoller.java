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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks a group's followers a question until a quorum agrees. A poll that closely follows another
 * first asks only the followers that formed the last quorum, which halves the messages of a busy
 * leader (journal/1102-one-follower-confirms.md). Thread-safe.
 *
 * <p>Invariant: a poll counts only replies to its own requests, and starts after each of its
 * callers has called.
 */
final class QuorumPoller {
  /** A silent follower, or the limit of running polls, delays a caller by at most this time. */
  static final Duration INTERVAL = Duration.ofMillis(5);

  /** Further callers share the next poll, so slow round trips cost no more messages. */
  static final int MAX_RUNNING_POLL_COUNT = 4;

  private final int nodeId;
  private final Supplier<Members> memberSource;
  private final IntFunction<CompletableFuture<Boolean>> askFollower;
  private final Executor intervalTimer;

  // Guarded by this.
  private Set<Integer> lastQuorumIds = Set.of();
  private List<Poll> intervalPolls = new ArrayList<>();
  private boolean timerRunning;
  private int runningPollCount;
  private @Nullable CompletableFuture<Boolean> nextResult;

  /** {@code intervalTimer} runs a task after {@link #INTERVAL}. */
  QuorumPoller(
      int nodeId,
      Supplier<Members> memberSource,
      IntFunction<CompletableFuture<Boolean>> askFollower,
      Executor intervalTimer) {
    this.nodeId = nodeId;
    this.memberSource = memberSource;
    this.askFollower = askFollower;
    this.intervalTimer = intervalTimer;
  }

  /** Returns whether this node and the agreeing followers are a quorum. */
  CompletableFuture<Boolean> pollQuorum() {
    CompletableFuture<Boolean> result;
    synchronized (this) {
      if (nextResult == null) {
        nextResult = new CompletableFuture<>();
      }
      result = nextResult;
      if (runningPollCount >= MAX_RUNNING_POLL_COUNT) {
        startTimer();
        return result;
      }
    }
    startNextPoll();
    return result;
  }

  /** Does nothing if no caller waits. */
  private void startNextPoll() {
    CompletableFuture<Boolean> result;
    synchronized (this) {
      result = nextResult;
      if (result == null) {
        return;
      }
      nextResult = null;
      runningPollCount++;
    }
    Members members = memberSource.get();
    var poll = new Poll(members);
    Futures.addCallback(
        poll.result, agreed -> endPoll(result, agreed), result::completeExceptionally);
    poll.recordReply(nodeId, true);
    if (!poll.result.isDone()) {
      poll.askNodes(selectFirstIds(poll));
    }
  }

  private synchronized Iterable<Integer> selectFirstIds(Poll poll) {
    boolean asksLastQuorum = timerRunning && poll.members.hasQuorum(lastQuorumIds::contains);
    intervalPolls.add(poll);
    startTimer();
    return asksLastQuorum ? lastQuorumIds : poll.members.allIds();
  }

  private void endPoll(CompletableFuture<Boolean> result, boolean agreed) {
    synchronized (this) {
      runningPollCount--;
    }
    startNextPoll();
    result.complete(agreed);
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
    startNextPoll();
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
