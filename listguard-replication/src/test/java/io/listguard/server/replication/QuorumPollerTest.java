package io.listguard.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.server.replication.topology.Members;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Node 0 leads. */
class QuorumPollerTest {
  private static final Members THREE_NODES = createMembers(List.of(0, 1, 2));

  private final Map<Integer, CompletableFuture<Boolean>> requests = new HashMap<>();
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private Members currentMembers = THREE_NODES;
  private final QuorumPoller poller =
      new QuorumPoller(0, this::getMembers, this::askFollower, timers::add);

  private static Members createMembers(List<Integer> nodeIds) {
    return new Members(nodeIds, List.of(), nodeIds, 0);
  }

  private CompletableFuture<Boolean> askFollower(int nodeId) {
    var reply = new CompletableFuture<Boolean>();
    requests.put(nodeId, reply);
    return reply;
  }

  private CompletableFuture<Boolean> startPoll(Members members) {
    requests.clear();
    currentMembers = members;
    return poller.pollQuorum();
  }

  private Members getMembers() {
    return currentMembers;
  }

  private void formQuorumWithNode2() {
    CompletableFuture<Boolean> result = startPoll(THREE_NODES);
    assertThat(requests).containsOnlyKeys(1, 2);
    assertThat(result).isNotDone();
    requests.get(2).complete(true);
    assertThat(result).isCompletedWithValue(true);
  }

  @Test
  void busyLeaderAsksOnlyTheLastQuorumAndWaitsForItsNewReply() {
    formQuorumWithNode2();
    CompletableFuture<Boolean> earlierReply = requests.get(1);

    CompletableFuture<Boolean> result = startPoll(THREE_NODES);
    earlierReply.complete(true);

    assertThat(requests).containsOnlyKeys(2);
    assertThat(result).isNotDone();
    requests.get(2).complete(true);
    assertThat(result).isCompletedWithValue(true);
  }

  @Test
  void quietLeaderAsksEveryFollower() {
    formQuorumWithNode2();
    timers.remove().run();

    assertThat(timers).isEmpty();
    formQuorumWithNode2();
  }

  @Test
  void silentFollowerIsReplacedAfterOneInterval() {
    formQuorumWithNode2();
    CompletableFuture<Boolean> result = startPoll(THREE_NODES);

    timers.remove().run();
    requests.get(1).complete(true);

    assertThat(result).isCompletedWithValue(true);
    assertThat(startPoll(THREE_NODES)).isNotDone();
    assertThat(requests).containsOnlyKeys(1);
  }

  @Test
  void failureAsksTheOtherFollowerAtOnceWhoseRefusalIsFinal() {
    formQuorumWithNode2();
    CompletableFuture<Boolean> result = startPoll(THREE_NODES);

    requests.get(2).completeExceptionally(new IOException("The connection was closed"));
    assertThat(result).isNotDone();
    requests.get(1).complete(false);

    assertThat(result).isCompletedWithValue(false);
  }

  @Test
  void lastQuorumIsIgnoredAfterItsFollowerHasLeftTheGroup() {
    formQuorumWithNode2();

    assertThat(startPoll(createMembers(List.of(0, 1, 3)))).isNotDone();

    assertThat(requests).containsOnlyKeys(1, 3);
  }

  /** Returns the request to node 2 of the first poll. */
  private CompletableFuture<Boolean> startMaxPolls() {
    formQuorumWithNode2();
    assertThat(startPoll(THREE_NODES)).isNotDone();
    CompletableFuture<Boolean> first = requests.get(2);
    for (int i = 1; i < QuorumPoller.MAX_RUNNING_POLL_COUNT; i++) {
      assertThat(startPoll(THREE_NODES)).isNotDone();
    }
    return first;
  }

  @Test
  void callersBeyondTheLimitShareAPollThatStartsAfterThem() {
    CompletableFuture<Boolean> earlierReply = startMaxPolls();
    List<CompletableFuture<Boolean>> results = List.of(startPoll(THREE_NODES), poller.pollQuorum());
    assertThat(requests).isEmpty();

    earlierReply.complete(true);
    assertThat(results).noneMatch(CompletableFuture::isDone);
    requests.get(2).complete(true);

    assertThat(results).allSatisfy(result -> assertThat(result).isCompletedWithValue(true));
  }

  @Test
  void callerBeyondTheLimitWaitsOneIntervalForUnansweredPolls() {
    assertThat(startMaxPolls()).isNotDone();
    CompletableFuture<Boolean> result = startPoll(THREE_NODES);

    timers.remove().run();
    requests.get(2).complete(true);

    assertThat(result).isCompletedWithValue(true);
  }

  @Test
  void soleMemberIsAQuorum() {
    assertThat(startPoll(createMembers(List.of(0)))).isCompletedWithValue(true);
    assertThat(requests).isEmpty();
  }
}
