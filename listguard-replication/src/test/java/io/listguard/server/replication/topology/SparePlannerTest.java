package io.listguard.server.replication.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.server.replication.proto.NodeLoad;
import io.listguard.server.replication.proto.NodeRecord;
import io.listguard.server.replication.proto.NodeState;
import io.listguard.server.replication.proto.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SparePlannerTest {
  private static final Duration STEP = Duration.ofMillis(100);

  private final SparePlanner planner = new SparePlanner(0);
  private final Map<Integer, NodeState> states = new TreeMap<>();
  private Topology topology = Topology.getDefaultInstance();
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"6, 3", "7, 3", "12, 4", "15, 5"})
  void lightLoadLeavesAServingMemberInEveryGroup(int nodeCount, int servingCount) {
    createCluster(nodeCount);
    runSteps(19);
    assertThat(topology.getSpareIdsList()).isEmpty();

    runSteps(10);

    List<Integer> spareIds = topology.getSpareIdsList();
    assertThat(spareIds)
        .hasSize(nodeCount - servingCount)
        .doesNotContain(topology.getGroups(0).getTargetIds(0));
    assertThat(topology.getGroupsList())
        .noneMatch(group -> spareIds.containsAll(group.getTargetIdsList()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void smallClusterHasNoSpares(int nodeCount) {
    createCluster(nodeCount);
    states.keySet().forEach(nodeId -> reportLoad(nodeId, 5000, 10, 10));
    runSteps(120);
    assertThat(topology.getSpareIdsList()).isEmpty();
  }

  @Test
  void servingNodesSpanTheZones() {
    createCluster(12);
    Topology.Builder zoned = topology.toBuilder();
    zoned.getNodesBuilderList().forEach(node -> node.setZone("zone-" + node.getId() % 3));
    topology = zoned.build();

    runSteps(30);

    assertThat(topology.getNodesList())
        .filteredOn(node -> !topology.getSpareIdsList().contains(node.getId()))
        .hasSize(4)
        .extracting(NodeRecord::getZone)
        .contains("zone-0", "zone-1", "zone-2");
  }

  @ParameterizedTest
  @CsvSource({"300, 10, 2", "2500, 41, 10", "2500, 10, 24"})
  void quietOrHeavyLoadKeepsAllNodes(int callRate, int cpuPercent, int trafficPercent) {
    createCluster(12);
    states.keySet().forEach(nodeId -> reportLoad(nodeId, callRate, cpuPercent, trafficPercent));
    runSteps(120);
    assertThat(topology.getSpareIdsList()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"100, 10", "10, 100"})
  void oneFullNodeEndsTheSparesAndDelaysTheirReturn(int cpuPercent, int trafficPercent) {
    createCluster(12);
    runSteps(30);
    reportLoad(0, 2500, cpuPercent, trafficPercent);
    runSteps(1);
    assertThat(topology.getSpareIdsList()).isNotEmpty();
    runSteps(1);
    assertThat(topology.getSpareIdsList()).isEmpty();

    reportLoad(0, 2500, 10, 10);
    runSteps(75);
    assertThat(topology.getSpareIdsList()).isEmpty();
    runSteps(10);
    assertThat(topology.getSpareIdsList()).isNotEmpty();
  }

  @Test
  void quietClusterUsesAllNodesAgain() {
    createCluster(12);
    runSteps(30);
    states.keySet().forEach(nodeId -> reportLoad(nodeId, 0, 1, 0));
    runSteps(60);
    assertThat(topology.getSpareIdsList()).isNotEmpty();
    runSteps(60);
    assertThat(topology.getSpareIdsList()).isEmpty();
  }

  @Test
  void unreachableNodeChangesNothingUntilItHasFailed() {
    createCluster(12);
    states.remove(3);
    runSteps(60);
    assertThat(topology.getSpareIdsList()).isEmpty();

    reportLoad(3, 2500, 10, 10);
    runSteps(30);
    List<Integer> spareIds = topology.getSpareIdsList();
    states.remove(3);
    runSteps(60);
    assertThat(topology.getSpareIdsList()).isNotEmpty().isEqualTo(spareIds);

    topology =
        topology.toBuilder().setNodes(3, topology.getNodes(3).toBuilder().setFailed(true)).build();
    runSteps(1);
    assertThat(topology.getSpareIdsList()).isEmpty();
  }

  private void createCluster(int nodeCount) {
    List<Integer> nodeIds = IntStream.range(0, nodeCount).boxed().toList();
    topology = Topologies.createInitial(nodeIds, 19, Math.min(3, nodeCount));
    nodeIds.forEach(nodeId -> reportLoad(nodeId, 2500, 10, 10));
  }

  private void reportLoad(int nodeId, int callRate, int cpuPercent, int trafficPercent) {
    var load =
        NodeLoad.newBuilder()
            .setCallsPerSecond(callRate)
            .setCpuPercent(cpuPercent)
            .setTrafficPercent(trafficPercent);
    states.put(nodeId, NodeState.newBuilder().setLoad(load).build());
  }

  private void runSteps(int seconds) {
    for (long step = 0; step < Duration.ofSeconds(seconds).dividedBy(STEP); step++) {
      nowNanos += STEP.toNanos();
      topology = planner.planSpares(topology, states, nowNanos);
    }
  }
}
