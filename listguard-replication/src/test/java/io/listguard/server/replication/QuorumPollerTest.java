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
  private final QuorumPoller poller = new QuorumPoller(0, this::askFollower, timers::add);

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
    return poller.pollQuorum(members);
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

  @Test
  void soleMemberIsAQuorum() {
    assertThat(startPoll(createMembers(List.of(0)))).isCompletedWithValue(true);
    assertThat(requests).isEmpty();
  }
}
