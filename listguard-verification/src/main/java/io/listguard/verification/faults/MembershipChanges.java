package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.net.HostAndPort;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.protocol.wire.ClusterStatus;
import io.listguard.protocol.wire.GroupStatus;
import io.listguard.protocol.wire.MembershipChange;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.server.NodeSettings;
import io.listguard.server.replication.ReplicationSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Grows a cluster from three nodes to five and back, restarts each node, and replaces a dead one.
 * No founder remains, so clients that were configured with the founders must discover the others.
 */
record MembershipChanges(
    LocalCluster cluster, ClusterInspector inspector, Findings findings, Duration interval) {
  static final int INDEX_PROCESS_COUNT = 6;
  private static final int FOUNDER_COUNT = 3;
  private static final int ZONE_COUNT = 3;

  /** Starts the store and the founders, and returns an environment that names only those. */
  static Map<String, String> startFounders(LocalCluster cluster) throws IOException {
    List<ClusterProcess> started = new ArrayList<>(cluster.getProcesses(ProcessRole.STORE));
    List<HostAndPort> endpoints = new ArrayList<>();
    for (ClusterProcess node : cluster.getProcesses(ProcessRole.INDEX)) {
      int nodeId = node.getSettings().get(NodeSettings.NODE_ID);
      Map<Integer, HostAndPort> peers =
          Maps.filterKeys(
              node.getSettings().get(NodeSettings.PEERS), id -> id < FOUNDER_COUNT || id <= nodeId);
      node.updateSettings(
          Map.of(
              NodeSettings.PEERS.key(), Joiner.on(',').withKeyValueSeparator('=').join(peers),
              ReplicationSettings.ZONE.key(), getZone(nodeId)));
      if (nodeId < FOUNDER_COUNT) {
        started.add(node);
        endpoints.add(node.getSettings().get(NodeSettings.CLIENT_ADDRESS));
      }
    }
    cluster.startProcesses(started);
    Map<String, String> environment = new HashMap<>(cluster.getEnvironment());
    environment.put("LISTGUARD_ENDPOINTS", Joiner.on(',').join(endpoints));
    return environment;
  }

  private static String getZone(int nodeId) {
    return "zone-" + nodeId % ZONE_COUNT;
  }

  void runChanges() throws IOException {
    for (int nodeId : List.of(3, 4)) {
      startStep("add", nodeId);
      changeMembers(startNewNode(nodeId));
    }
    for (int nodeId : List.of(0, 1)) {
      startStep("remove", nodeId);
      changeMembers(MembershipChange.newBuilder().setRemovedNodeId(nodeId));
    }
    for (int nodeId : List.of(2, 3, 4)) {
      startStep("restart", nodeId);
      getNode(nodeId).stop();
      cluster.startProcesses(List.of(getNode(nodeId)));
      inspector.awaitRecovery();
    }
    startStep("kill and replace", 2);
    getNode(2).kill();
    changeMembers(startNewNode(5).setRemovedNodeId(2));
  }

  private void startStep(String action, int nodeId) {
    sleepUninterruptibly(interval);
    findings.recordFault(action + " " + getNode(nodeId));
  }

  private MembershipChange.Builder startNewNode(int nodeId) throws IOException {
    cluster.startProcesses(List.of(getNode(nodeId)));
    return MembershipChange.newBuilder()
        .setAddedNodeId(nodeId)
        .setAddedPeerAddress(
            getNode(nodeId).getSettings().get(NodeSettings.PEER_ADDRESS).toString());
  }

  private void changeMembers(MembershipChange.Builder change) throws IOException {
    inspector.changeMembers(change.build());
    if (change.hasRemovedNodeId()) {
      getNode(change.getRemovedNodeId()).stop();
    }
    findings.logEvent("the replicas have moved");
    ClusterStatus status =
        inspector.awaitStatus("balanced replicas and leaders", MembershipChanges::isBalanced);
    findings.logEvent(
        "balanced: " + Lists.transform(status.getNodesList(), MembershipChanges::describeLoad));
    inspector.checkReplicas().ifPresent(findings::addViolation);
  }

  private static boolean isBalanced(ClusterStatus status) {
    List<Integer> groupIds = IntStream.rangeClosed(0, status.getPartitionCount()).boxed().toList();
    return differByAtMostOne(status.getNodesList(), ClusterInspector::countLedGroups)
        && Multimaps.index(status.getNodesList(), node -> getZone(node.getNodeId()))
            .asMap()
            .values()
            .stream()
            .allMatch(
                zone ->
                    listGroupIds(zone).equals(groupIds)
                        && differByAtMostOne(zone, NodeStatus::getGroupsCount));
  }

  private static List<Integer> listGroupIds(Collection<NodeStatus> nodes) {
    return nodes.stream()
        .flatMap(node -> node.getGroupsList().stream())
        .map(GroupStatus::getGroupId)
        .sorted()
        .toList();
  }

  private static boolean differByAtMostOne(
      Collection<NodeStatus> nodes, ToIntFunction<NodeStatus> count) {
    IntSummaryStatistics counts = nodes.stream().mapToInt(count).summaryStatistics();
    return counts.getMax() - counts.getMin() <= 1;
  }

  private static String describeLoad(NodeStatus node) {
    return "node %d has %d replicas, %d leaders and %d clients"
        .formatted(
            node.getNodeId(),
            node.getGroupsCount(),
            ClusterInspector.countLedGroups(node),
            node.getConnectionCount());
  }

  private ClusterProcess getNode(int nodeId) {
    return cluster.getProcesses(ProcessRole.INDEX).get(nodeId);
  }
}
