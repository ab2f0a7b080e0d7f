package io.listguard.server.replication.topology;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.listguard.common.ValueType;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.WireVersions;
import io.listguard.protocol.wire.Endpoints;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MembershipChange;
import io.listguard.protocol.wire.MembershipProgress;
import io.listguard.server.replication.proto.NodeRecord;
import io.listguard.server.replication.proto.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;

/** Creates a cluster's first topology, and applies an operator's changes to its nodes. */
public final class Topologies {
  /** The largest group in which the leader and one follower are a quorum. */
  private static final int MAX_RELAYING_MEMBER_COUNT = 3;

  private Topologies() {}

  /** Every founding node computes this for itself, so changing the result changes the format. */
  public static Topology createInitial(List<Integer> nodeIds, int groupCount, int replicaCount) {
    Topology.Builder topology = Topology.newBuilder().addAllFounderIds(nodeIds);
    nodeIds.forEach(nodeId -> topology.addNodesBuilder().setId(nodeId));
    Multiset<Integer> leaderIds = HashMultiset.create();
    for (int groupId = 0; groupId < groupCount; groupId++) {
      List<Integer> memberIds = new ArrayList<>();
      for (int replica = 0; replica < replicaCount; replica++) {
        memberIds.add(nodeIds.get((groupId * replicaCount + replica) % nodeIds.size()));
      }
      Integer leaderId = Collections.min(memberIds, Comparator.comparingInt(leaderIds::count));
      memberIds.remove(leaderId);
      // Spreads the groups of a failed leader over its successors.
      Collections.rotate(memberIds, leaderIds.count(leaderId));
      leaderIds.add(leaderId);
      topology.addGroupsBuilder().addTargetIds(leaderId).addAllTargetIds(memberIds);
    }
    return topology.build();
  }

  /** Returns the nodes that are active or still leaving. */
  public static List<NodeRecord> listNodes(Topology topology) {
    return topology.getNodesList().stream()
        .filter(node -> node.getState() != NodeRecord.State.REMOVED)
        .toList();
  }

  /** Returns the latest wire version whose rows and log entries a node may write. */
  public static int getWireVersion(Topology topology) {
    return Math.max(topology.getWireVersion(), WireVersions.CURRENT.min());
  }

  /** Has no address until every active founder has reported its own, as during an upgrade. */
  static Endpoints createEndpoints(Topology topology) {
    var endpoints = Endpoints.newBuilder().setVersion(topology.getVersion());
    for (NodeRecord node : topology.getNodesList()) {
      if (node.getState() != NodeRecord.State.ACTIVE || node.getFailed()) {
        continue;
      }
      if (!node.getClientAddress().isEmpty()) {
        endpoints.addAddresses(node.getClientAddress());
        if (topology.getSpareIdsList().contains(node.getId())) {
          endpoints.addSpareAddresses(node.getClientAddress());
        }
      } else if (topology.getFounderIdsList().contains(node.getId())) {
        return Endpoints.getDefaultInstance();
      }
    }
    return endpoints.build();
  }

  public static boolean isLeaving(Topology topology, int nodeId) {
    return topology.getNodesList().stream()
        .anyMatch(node -> node.getId() == nodeId && node.getState() != NodeRecord.State.ACTIVE);
  }

  public static boolean isFailed(Topology topology, int nodeId) {
    return topology.getNodesList().stream()
        .anyMatch(node -> node.getId() == nodeId && node.getFailed());
  }

  /** Describes the progress of the rebuild for each failed node. */
  public static List<String> describeFailedNodes(Topology topology) {
    List<String> descriptions = new ArrayList<>();
    for (NodeRecord node : listNodes(topology)) {
      if (node.getFailed()) {
        long replicaCount =
            topology.getGroupsList().stream()
                .filter(group -> Members.of(group).allIds().contains(node.getId()))
                .count();
        descriptions.add(
            "Node %d has been down for replication.rebuild-delay. Replicas that remain to be rebuilt on other nodes: %d"
                .formatted(node.getId(), replicaCount));
      }
    }
    return descriptions;
  }

  public static MembershipProgress describeProgress(
      Topology topology, MembershipChange change, Set<Integer> reachableIds) {
    var progress = MembershipProgress.newBuilder();
    IntStream.range(0, topology.getGroupsCount())
        .filter(groupId -> topology.getGroups(groupId).getPreviousIdsCount() > 0)
        .forEach(progress::addMovingGroupIds);
    List<Integer> nodeIds = listNodes(topology).stream().map(NodeRecord::getId).toList();
    nodeIds.stream()
        .filter(id -> !reachableIds.contains(id))
        .forEach(progress::addUnreachableNodeIds);
    return progress
        .setComplete(
            progress.getMovingGroupIdsCount() == 0
                && nodeIds.stream().noneMatch(id -> isLeaving(topology, id))
                && (!change.hasAddedNodeId()
                    || (reachableIds.contains(change.getAddedNodeId())
                        && !TopologyPlanner.lacksReplicas(topology, change.getAddedNodeId()))))
        .build();
  }

  /** Is idempotent, and throws a {@link RequestException} for an invalid change. */
  public static Topology changeMembers(Topology current, MembershipChange change) {
    Topology.Builder topology = current.toBuilder();
    if (change.hasAddedNodeId()) {
      addNode(topology, change.getAddedNodeId(), change.getAddedPeerAddress());
    }
    if (change.hasRemovedNodeId()) {
      if (change.hasAddedNodeId() && change.getAddedNodeId() == change.getRemovedNodeId()) {
        throw createError(change.getAddedNodeId(), "cannot be both added and removed");
      }
      removeNode(topology, change.getRemovedNodeId());
    }
    return topology.build();
  }

  private static void addNode(Topology.Builder topology, int nodeId, String peerAddress) {
    try {
      peerAddress = ValueType.ADDRESS.parse(peerAddress).toString();
    } catch (IllegalArgumentException e) {
      throw createError(nodeId, "has an invalid peer address: " + e.getMessage());
    }
    Optional<NodeRecord.Builder> existing = findNode(topology, nodeId);
    if (nodeId < 0) {
      throw createError(nodeId, "has a negative id");
    } else if (existing.isEmpty()) {
      topology.addNodesBuilder().setId(nodeId).setPeerAddress(peerAddress);
    } else if (existing.get().getState() != NodeRecord.State.ACTIVE
        || !existing.get().getPeerAddress().equals(peerAddress)) {
      throw createError(nodeId, "is or was a member, and a node id cannot be used again");
    }
  }

  private static void removeNode(Topology.Builder topology, int nodeId) {
    NodeRecord.Builder removed =
        findNode(topology, nodeId).orElseThrow(() -> createError(nodeId, "is not a member"));
    if (removed.getState() == NodeRecord.State.ACTIVE) {
      removed.setState(NodeRecord.State.LEAVING);
    }
    int replicaCount = topology.getGroups(0).getTargetIdsCount();
    long activeCount =
        topology.getNodesList().stream()
            .filter(node -> node.getState() == NodeRecord.State.ACTIVE)
            .count();
    if (activeCount < replicaCount) {
      throw createError(nodeId, "cannot be removed: each group needs " + replicaCount + " nodes");
    }
  }

  private static Optional<NodeRecord.Builder> findNode(Topology.Builder topology, int nodeId) {
    return topology.getNodesBuilderList().stream().filter(node -> node.getId() == nodeId).findAny();
  }

  private static RequestException createError(int nodeId, String problem) {
    return new RequestException(ErrorCode.INVALID_ARGUMENT, "Node " + nodeId + " " + problem);
  }

  /**
   * Returns a member of a group in the zone of {@code nodeId}, if that node is none, and if one
   * member's term completes the leader's quorum.
   */
  public static OptionalInt findRelay(Topology topology, int groupId, int nodeId) {
    List<Integer> memberIds = topology.getGroups(groupId).getTargetIdsList();
    if (memberIds.contains(nodeId) || memberIds.size() > MAX_RELAYING_MEMBER_COUNT) {
      return OptionalInt.empty();
    }
    String zone = getZone(topology, nodeId);
    return memberIds.stream()
        .filter(id -> !zone.isEmpty() && getZone(topology, id).equals(zone))
        .mapToInt(id -> id)
        .findFirst();
  }

  private static String getZone(Topology topology, int nodeId) {
    return topology.getNodesList().stream()
        .filter(node -> node.getId() == nodeId)
        .map(NodeRecord::getZone)
        .findFirst()
        .orElse("");
  }
}
