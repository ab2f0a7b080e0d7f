package io.listguard.server.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that ping each other on simulated time, and count the votes in the replies. */
class SlowNodeDetectorTest {
  private static final int MAX_PING_MILLIS = 3000;

  private final Random random = new Random(1);
  private final List<Node> nodes = new ArrayList<>();
  private IntBinaryOperator roundTripMillis = (sender, receiver) -> 1;
  private IntUnaryOperator syncMillis = nodeId -> 2;
  private int nowMillis;

  /** {@code vote} is -1 for none. */
  private record Ping(int replyMillis, int delayMillis, int syncAgeMillis, int vote) {}

  private final class Node {
    final int id = nodes.size();
    final SlowNodeDetector detector =
        new SlowNodeDetector(id, Duration.ofMillis(2 * MAX_PING_MILLIS));
    final Map<Integer, PingHistory> histories = new HashMap<>();
    final Map<Integer, Ping> pings = new HashMap<>();
    final Map<Integer, Integer> votes = new HashMap<>();

    void runTick() {
      nodes.forEach(this::advancePing);
      detector.updateVote(histories, MILLISECONDS.toNanos(nowMillis));
    }

    private void advancePing(Node peer) {
      PingHistory history = histories.computeIfAbsent(peer.id, unused -> new PingHistory());
      Ping ping = pings.get(peer.id);
      if (ping != null && ping.replyMillis > nowMillis) {
        return;
      }
      if (ping != null) {
        history.recordPing(
            MILLISECONDS.toNanos(nowMillis),
            MILLISECONDS.toNanos(ping.delayMillis),
            MILLISECONDS.toNanos(ping.syncAgeMillis));
        votes.put(peer.id, ping.vote);
      }
      int delayMillis = peer == this ? 0 : roundTripMillis.applyAsInt(id, peer.id);
      pings.put(
          peer.id,
          new Ping(
              nowMillis + delayMillis,
              delayMillis,
              nowMillis % syncMillis.applyAsInt(peer.id),
              peer.detector.getVote().orElse(-1)));
    }

    IntStream findDemotedNode() {
      return SlowNodeDetector.findDemotedNode(
          votes.values().stream().filter(vote -> vote >= 0).toList(), nodes.size())
          .stream();
    }
  }

  private void createNodes(int nodeCount) {
    while (nodes.size() < nodeCount) {
      nodes.add(new Node());
    }
  }

  /**
   * Returns the nodes that any node took for demoted meanwhile, of which there is one at a time.
   */
  private Set<Integer> runSeconds(int seconds) {
    Set<Integer> demotedIds = new HashSet<>();
    int endMillis = nowMillis + 1000 * seconds;
    while (nowMillis < endMillis) {
      nowMillis += (int) Peer.PING_INTERVAL.toMillis();
      nodes.forEach(Node::runTick);
      List<Integer> currentIds =
          nodes.stream().flatMapToInt(Node::findDemotedNode).distinct().boxed().toList();
      assertThat(currentIds).hasSizeLessThan(2);
      demotedIds.addAll(currentIds);
    }
    return demotedIds;
  }

  private void delayLinks(int nodeId, int delayMillis) {
    roundTripMillis =
        (sender, receiver) -> sender == nodeId || receiver == nodeId ? delayMillis : 1;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void nodeWithSlowLinksIsDemotedAndLongerAfterARelapse(int nodeCount) {
    createNodes(nodeCount);
    List<Integer> recoverySeconds = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      delayLinks(1, 400);
      assertThat(runSeconds(2)).containsExactly(1);
      delayLinks(1, 1);
      int seconds = 0;
      while (!runSeconds(1).isEmpty() && seconds < 60) {
        seconds++;
      }
      recoverySeconds.add(seconds);
    }
    assertThat(recoverySeconds.get(0)).isBetween(5, 10);
    assertThat(recoverySeconds.get(1)).isBetween(11, 15);
  }

  @Test
  void nodeWithSlowSyncsIsDemotedUnlessAnotherHasThemToo() {
    createNodes(3);
    syncMillis = nodeId -> nodeId == 0 ? 2 : 800;
    assertThat(runSeconds(30)).isEmpty();
    syncMillis = nodeId -> 2;
    assertThat(runSeconds(10)).isEmpty();
    syncMillis = nodeId -> nodeId == 2 ? 800 : 2;
    assertThat(runSeconds(3)).containsExactly(2);
  }

  @Test
  void busyClusterAndSingleStallsDemoteNoNode() {
    createNodes(3);
    roundTripMillis =
        (sender, receiver) -> (int) (random.nextExponential() * (receiver == 0 ? 100 : 50));
    assertThat(runSeconds(600)).isEmpty();
    roundTripMillis = (sender, receiver) -> receiver == 0 && nowMillis % 5000 == 0 ? 900 : 1;
    assertThat(runSeconds(600)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void changingFaultsNeverDemoteTwoNodes(int nodeCount) {
    createNodes(nodeCount);
    Set<Integer> demotedIds = new HashSet<>();
    for (int round = 0; round < 300; round++) {
      int slowId = random.nextInt(nodeCount);
      int lateId = random.nextInt(nodeCount);
      int lateMillis = random.nextInt(MAX_PING_MILLIS);
      roundTripMillis =
          (sender, receiver) -> sender == lateId ? lateMillis : receiver == slowId ? 150 : 1;
      demotedIds.addAll(runSeconds(1 + random.nextInt(20)));
    }
    assertThat(demotedIds).hasSize(nodeCount);
  }
}
