package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.protocol.wire.ClusterStatus;
import io.listguard.protocol.wire.MembershipChange;
import io.listguard.protocol.wire.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Loses three nodes in turn with no action of an operator. The replicas of the first two are
 * rebuilt, and no node is left for those of the third. Then all three return.
 */
record NodeLosses(
    LocalCluster cluster,
    ClusterInspector inspector,
    Findings findings,
    int replicaCount,
    Duration interval) {
  void runLosses() throws IOException {
    List<ClusterProcess> nodes = cluster.getProcesses(ProcessRole.INDEX);
    // Node 0 leads the sequencer, and so coordinates the moves.
    killNode("destroy", nodes.get(0));
    DiskFaults.clearDirectory(nodes.get(0).getDataDirectory());
    nodes.get(0).deleteHighWaterMark();
    if (replicaCount >= 5) {
      killNode("reboot", nodes.get(1));
      nodes.get(1).deleteHighWaterMark();
      cluster.startProcesses(List.of(nodes.get(1)));
    }
    awaitFullReplication();

    killNode("kill", nodes.get(1));
    awaitFullReplication();

    killNode("kill", nodes.get(2));
    sleepUninterruptibly(interval);
    findings.logEvent("starting the lost nodes");
    cluster.start();
    inspector.awaitStatus(
        "a leader on every node",
        status ->
            status.getNodesList().stream()
                .allMatch(node -> ClusterInspector.countLedGroups(node) > 0));
    awaitFullReplication();
  }

  private void killNode(String action, ClusterProcess node) throws IOException {
    sleepUninterruptibly(interval);
    findings.recordFault(action + " " + node);
    node.kill();
  }

  private void awaitFullReplication() throws IOException {
    String description = replicaCount + " replicas of every group";
    inspector.awaitStatus(description, this::isFullyReplicated);
    // An empty change only waits for the end of the moves.
    inspector.changeMembers(MembershipChange.getDefaultInstance());
    ClusterStatus status = inspector.awaitStatus(description, this::isFullyReplicated);
    findings.logEvent(
        description
            + ", by node: "
            + Lists.transform(status.getNodesList(), NodeStatus::getGroupsCount));
    inspector.checkReplicas().ifPresent(findings::addViolation);
  }

  private boolean isFullyReplicated(ClusterStatus status) {
    Multiset<Integer> groupIds = HashMultiset.create();
    status.getNodesList().stream()
        .filter(ClusterInspector::isRecovered)
        .flatMap(node -> node.getGroupsList().stream())
        .forEach(group -> groupIds.add(group.getGroupId()));
    return groupIds.elementSet().size() == status.getPartitionCount() + 1
        && groupIds.entrySet().stream().allMatch(group -> group.getCount() == replicaCount);
  }
}
