package io.listguard.server.replication;

import com.alipay.sofa.jraft.entity.LogId;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.listguard.server.replication.log.GroupState;
import io.listguard.server.replication.log.HighWaterMark;
import io.listguard.server.replication.log.LogRecord;
import io.listguard.server.replication.log.SharedLog;
import io.listguard.server.replication.proto.RaftRequest;
import io.listguard.server.replication.proto.RaftResponse;
import io.listguard.server.replication.proto.ReplicaState;
import io.listguard.server.replication.proto.Seal;
import io.listguard.server.replication.proto.Topology;
import io.listguard.server.replication.topology.Members;
import io.listguard.server.replication.topology.Topologies;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Protects a group from a replica that restarts with an empty or old disk.
 *
 * <p>Invariant: the replica never contradicts a vote or an acknowledgement that it has forgotten.
 * Each went to another member, which had synced that term and still reports that entry or a later
 * one. So, unless the {@link HighWaterMark} or a seal proves that the disk is current, the replica
 * waits for the state of every other member. It then treats the highest term as voted in, and the
 * latest entry as its own in elections until its log has caught up.
 */
final class RestartRule {
  private final HostContext host;
  private final SharedLog log;
  private final HighWaterMark mark;
  private final int groupId;
  private final int nodeId;
  private volatile @Nullable LogId requiredEntry;
  private volatile boolean quorumLost;

  /** The epoch of the seal that matched this disk. */
  private volatile OptionalLong sealedEpoch = OptionalLong.empty();

  RestartRule(HostContext host, int groupId) {
    this.host = host;
    this.log = host.log();
    this.mark = host.mark();
    this.groupId = groupId;
    this.nodeId = host.config().nodeId();
    this.requiredEntry = mark.isCurrent(groupId) ? new LogId() : null;
  }

  static LogId getLastEntry(ReplicaState state) {
    return new LogId(state.getLastIndex(), state.getLastTerm());
  }

  /** While this is true, the replica must answer nothing but state queries. */
  boolean needsStates() {
    return requiredEntry == null;
  }

  /** Asks the other members for their states, and accepts those if they are complete. Blocks. */
  void collectStates() {
    Members members = host.topology().getMembers(groupId);
    List<Integer> requiredIds = listRequiredNodes(members);
    boolean allReachable = requiredIds.stream().allMatch(host.peers()::isReachable);
    // Each query also ends a seal of this node, so none outlasts the start of this replica.
    var query = createSealRequest(RaftRequest.Type.GET_STATE, log.getOpenedEnd(), members);
    Map<Integer, ReplicaState> statesById = host.peers().queryStates(query, requiredIds).join();
    if (isSealValid(members, statesById)) {
      confirmDisk();
      return;
    }
    if (!allReachable) {
      return;
    }
    Collection<ReplicaState> states = statesById.values();
    // Nodes that wait to be added must not found a group among themselves.
    boolean isFounded =
        log.getState(groupId).term() > 0
            || states.stream().anyMatch(state -> state.getTerm() > 0)
            || host.peers().listUnreachableNodes().isEmpty();
    // This node has by now adopted the topology of each node that it found reachable above.
    quorumLost = hasLostQuorum(members, statesById);
    // An old disk also has an old topology, so the members must agree on who the members are.
    if (isFounded
        && !quorumLost
        && states.size() == requiredIds.size()
        && (requiredIds.size() == members.listOthers(nodeId).size() || hasLatestLeader(states))
        && states.stream().allMatch(state -> state.getEpoch() == members.epoch())
        && members.allIds().contains(nodeId)
        && members.equals(host.topology().getMembers(groupId))) {
      acceptStates(states);
    }
  }

  /** The quorum shows that no move has since given this node a replica that skipped the rule. */
  private boolean isSealValid(Members members, Map<Integer, ReplicaState> statesById) {
    if (statesById.values().stream().anyMatch(ReplicaState::getSealMatched)) {
      sealedEpoch = OptionalLong.of(members.epoch());
    }
    Set<Integer> agreeingIds =
        Maps.filterValues(
                statesById, state -> state.getMayVote() && state.getEpoch() == members.epoch())
            .keySet();
    return sealedEpoch.equals(OptionalLong.of(members.epoch()))
        && members.hasQuorum(id -> id == nodeId || agreeingIds.contains(id));
  }

  private RaftRequest.Builder createSealRequest(
      RaftRequest.Type type, SharedLog.End end, Members members) {
    return Peers.newRequest(type, groupId)
        .setSeal(
            Seal.newBuilder()
                .setNodeId(nodeId)
                .setRunId(end.runId())
                .setPosition(end.position())
                .setEpoch(members.epoch()));
  }

  /**
   * Moves the proof that the disk is current from the mark to one other member, and returns whether
   * that has it. With two proofs, an old disk could use the one that a start had left. Blocks.
   */
  boolean depositSeal() {
    Members members = host.topology().getMembers(groupId);
    if (!isRecovered() || members.isMoving()) {
      return false;
    }
    for (int holderId : members.listOthers(nodeId)) {
      var request = createSealRequest(RaftRequest.Type.RESERVE_SEAL, log.getEnd(), members);
      Optional<RaftResponse> reservation = tryCall(holderId, request);
      if (reservation.isPresent()) {
        mark.clearCurrent(groupId);
        request.getSealBuilder().setReservationId(reservation.get().getReservationId());
        return tryCall(holderId, request.setType(RaftRequest.Type.DEPOSIT_SEAL)).isPresent();
      }
    }
    return false;
  }

  private Optional<RaftResponse> tryCall(int otherId, RaftRequest.Builder request) {
    return host.peers().isReachable(otherId)
        ? host.peers()
            .call(otherId, request, host.roundTimeout().multipliedBy(2))
            .handle((response, failure) -> Optional.ofNullable(response))
            .join()
        : Optional.empty();
  }

  /**
   * Returns whether a quorum of a group that has had a leader waits with empty logs. Those replicas
   * may have held every copy of a committed entry.
   */
  private boolean hasLostQuorum(Members members, Map<Integer, ReplicaState> statesById) {
    Set<Integer> emptyIds =
        Maps.filterValues(statesById, state -> state.getLastIndex() == 0 && !state.getMayVote())
            .keySet();
    return host.topology().get().getFoundedGroupIdsList().contains(groupId)
        && members.hasQuorum(
            id -> id == nodeId ? log.getState(groupId).lastIndex() == 0 : emptyIds.contains(id));
  }

  private List<Integer> listRequiredNodes(Members members) {
    return members.listOthers(nodeId).stream().filter(id -> !maySkipNode(members, id)).toList();
  }

  /** Otherwise a skipped node may still lead, and count an acknowledgement that was forgotten. */
  private static boolean hasLatestLeader(Collection<ReplicaState> states) {
    long highestTerm = states.stream().mapToLong(ReplicaState::getTerm).max().orElse(0);
    return states.stream().anyMatch(state -> state.getIsLeader() && state.getTerm() == highestTerm);
  }

  /**
   * Only an unreachable node that is being replaced can be skipped. It may hold the only copy of a
   * write, so it is skipped only by a replica that shares no configuration, and therefore no
   * quorum, with it.
   */
  private boolean maySkipNode(Members members, int otherId) {
    Topology topology = host.topology().get();
    return !members.targetIds().contains(otherId)
        && !members.previousIds().contains(nodeId)
        && !host.peers().isReachable(otherId)
        && (Topologies.isLeaving(topology, otherId) || Topologies.isFailed(topology, otherId));
  }

  /**
   * Exempts a future replica of each group that {@code topology} does not assign to this node. If
   * every member has reported that version to this process, no later move has begun, so the node
   * has no vote or acknowledgement to forget. The node must have deleted those replicas.
   */
  static void exemptUnassignedGroups(HostContext host, Topology topology) {
    Set<Integer> agreeingIds =
        Maps.filterValues(
                host.peers().getReachableNodes(),
                state -> state.getTopologyVersion() == topology.getVersion())
            .keySet();
    // A node that waits to be added has a version 0 of its own.
    for (int groupId = 0;
        topology.getVersion() > 0 && groupId < topology.getGroupsCount();
        groupId++) {
      List<Integer> memberIds = Members.of(topology.getGroups(groupId)).allIds();
      if (!memberIds.contains(host.config().nodeId()) && agreeingIds.containsAll(memberIds)) {
        host.mark().setCurrent(groupId);
      }
    }
  }

  String getWaitReason() {
    if (quorumLost) {
      return "a majority of the group's replicas have lost their logs; restore a backup into a new cluster";
    }
    return (needsStates()
            ? "the disk may be old, so every other replica must report its log"
            : "the log is behind that of another replica")
        + "; unreachable: ["
        + host.peers().describeNodes(host.peers().listUnreachableNodes())
        + "]";
  }

  private void acceptStates(Collection<ReplicaState> states) {
    long highestTerm = log.getState(groupId).term();
    var latestEntry = new LogId();
    for (ReplicaState state : states) {
      highestTerm = Math.max(highestTerm, state.getTerm());
      latestEntry = Comparators.max(latestEntry, getLastEntry(state));
    }
    log.write(List.of(LogRecord.ofVote(groupId, highestTerm, nodeId)));
    requiredEntry = latestEntry;
  }

  /** Returns whether the replica may vote for a candidate whose log ends at {@code lastEntry}. */
  boolean permitsCandidate(LogId lastEntry) {
    LogId required = requiredEntry;
    return mark.isCurrent(groupId) || (required != null && lastEntry.compareTo(required) >= 0);
  }

  boolean isRecovered() {
    return mark.isCurrent(groupId);
  }

  /** Ends the recovery if the log has caught up. */
  void updateMark() {
    if (permitsCandidate(getLastSyncedEntry())) {
      mark.setCurrent(groupId);
    }
  }

  /** Lifts the rule on a seal, or an operator's statement, that the disk is current. */
  void confirmDisk() {
    mark.setCurrent(groupId);
    requiredEntry = new LogId();
  }

  LogId getLastSyncedEntry() {
    GroupState state = log.getState(groupId);
    return new LogId(state.lastIndex(), state.lastTerm());
  }
}
