package io.listguard.server.replication;

import com.alipay.sofa.jraft.core.State;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.server.replication.proto.ReplicaState;
import io.listguard.server.replication.topology.Members;
import io.listguard.server.replication.topology.TopologyStore;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides when a replica campaigns, resigns or transfers its leadership. It affects only liveness:
 * Raft is safe whenever an election starts.
 *
 * <p>When a quorum reports that it has no reachable leader, the one replica with the latest log
 * campaigns. So a failover needs no randomized wait and has no split vote, and a node that alone
 * cannot reach the leader never disturbs it.
 */
final class ElectionDriver {
  /** How many round timeouts a term lasts before it can move to a preferred member. */
  private static final int BALANCE_DELAY_FACTOR = 4;

  /** The groups move over this many more timeouts, so a restarted JVM warms up on one at a time. */
  private static final int BALANCE_SPREAD_FACTOR = 8;

  /** When the spares start to serve, the groups move this many times faster. */
  private static final int SPREAD_SPEEDUP = 2;

  private static final int MAX_BACKOFF_SHIFT = 4;

  /** In round timeouts. SOFAJRaft waits 0.6 of one before it repeats a failed call. */
  private static final int STALL_CHECK_FACTOR = 4;

  /** How many committed entries a successor may not have applied yet. */
  private static final int MAX_SUCCESSOR_LAG = 8;

  private final Replica replica;
  private final RaftNode node;
  private final StallDetector stallDetector;
  private final Peers peers;
  private final TopologyStore topology;
  private final int nodeId;
  private final long timeoutNanos;
  private final long balanceOffsetNanos;

  // Guarded by this.
  private long observedTerm;
  private long termStartNanos;
  private int leaderlessTermCount;

  private int ticksWithoutQuorum;
  private volatile long lastBalanceNanos;
  private int transferCount;

  /** The spares at the start of this leader's term, or when it last was the preferred leader. */
  private volatile List<Integer> balancedSpareIds = List.of();

  private volatile List<Integer> observedSpareIds = List.of();

  /** The followers that could have taken over at the last check of the followers. */
  private volatile Set<Integer> readyFollowerIds = Set.of();

  private volatile long lastStallCheckNanos = System.nanoTime();

  ElectionDriver(Replica replica, RaftNode node, StallDetector stallDetector, HostContext host) {
    this.stallDetector = stallDetector;
    this.replica = replica;
    this.node = node;
    this.peers = host.peers();
    this.topology = host.topology();
    this.nodeId = host.config().nodeId();
    this.timeoutNanos = host.roundTimeout().toNanos();
    // Group 0, which every call needs, moves last.
    int groupCount = host.config().groupCount();
    this.balanceOffsetNanos =
        BALANCE_SPREAD_FACTOR * timeoutNanos * (groupCount - 1 - replica.getGroupId()) / groupCount;
  }

  /** Returns the member with the latest log, preferring those early in {@code memberIds}. */
  private static Optional<Integer> selectCandidate(
      List<Integer> memberIds, Map<Integer, ReplicaState> states) {
    return states.entrySet().stream()
        .filter(member -> member.getValue().getMayCampaign())
        .max(
            Map.Entry.<Integer, ReplicaState>comparingByValue(
                    Comparator.comparing(RestartRule::getLastEntry))
                .thenComparing(member -> -memberIds.indexOf(member.getKey())))
        .map(Map.Entry::getKey);
  }

  /** Records that the replica has campaigned or voted in {@code term}. */
  synchronized void recordVote(long term) {
    if (term > observedTerm) {
      observedTerm = term;
      termStartNanos = System.nanoTime();
      leaderlessTermCount++;
    }
  }

  synchronized void recordLeader() {
    leaderlessTermCount = 0;
    readyFollowerIds = Set.of();
    balancedSpareIds = observedSpareIds = topology.get().getSpareIdsList();
    lastBalanceNanos = System.nanoTime();
  }

  /** Each consecutive election gets twice as long, so that one finishes even on a slow disk. */
  synchronized boolean isElectionRunning() {
    return leaderlessTermCount > 0
        && System.nanoTime() - termStartNanos
            < timeoutNanos << Math.min(leaderlessTermCount - 1, MAX_BACKOFF_SHIFT);
  }

  /** Returns whether {@link #runTick} has nothing to do. Does not block. */
  boolean isIdle() {
    return replica.getLeadership() == null
        ? replica.findLeader().isPresent()
        : ticksWithoutQuorum == 0
            && isQuorumReachable()
            && !isStallCheckDue()
            && !peers.isDemoted(nodeId)
            && rankMembers().get(0) == nodeId;
  }

  /** Blocks on the network and the disk. One thread calls it at a time. */
  void runTick() {
    RaftLeadership leadership = replica.getLeadership();
    if (leadership != null) {
      checkQuorum(leadership);
      balanceLeader();
      checkFollowers(leadership);
      return;
    }
    ticksWithoutQuorum = 0;
    ReplicaState ownState = replica.getState();
    if (ownState.getMayCampaign() && !ownState.getHasLeader()) {
      campaignIfSelected(ownState);
    }
  }

  private void campaignIfSelected(ReplicaState ownState) {
    Map<Integer, ReplicaState> voters = queryStates(replica.getMembers().listOthers(nodeId));
    // A new group also waits for members that are starting, so its first leader is the preferred.
    if (voters.values().stream()
        .anyMatch(
            state -> state.getIsLeader() || (ownState.getTerm() == 0 && !state.getMayVote()))) {
      return;
    }
    voters.put(nodeId, ownState);
    voters.values().removeIf(state -> state.getHasLeader() || !state.getMayVote());
    if (!replica.getMembers().hasQuorum(voters::containsKey)
        || !selectCandidate(rankMembers(), voters).equals(Optional.of(nodeId))
        || replica.getTerm() != ownState.getTerm()
        || replica.getState().getHasLeader()) {
      return;
    }
    long term = voters.values().stream().mapToLong(ReplicaState::getTerm).max().orElseThrow();
    if (node.getState() == State.STATE_CANDIDATE) {
      term++;
    }
    if (term > ownState.getTerm()) {
      node.leaveTerm(term - 1);
    }
    node.startElection(term);
  }

  /**
   * Returns the members in order of preference as the leader, spares and then a demoted one last.
   */
  private List<Integer> rankMembers() {
    List<Integer> spareIds = topology.get().getSpareIdsList();
    return replica.getMembers().allIds().stream()
        .sorted(
            Comparator.<Integer, Boolean>comparing(peers::isDemoted)
                .thenComparing(spareIds::contains))
        .toList();
  }

  private boolean isQuorumReachable() {
    return replica.getMembers().hasQuorum(peers::isReachable);
  }

  private void checkQuorum(RaftLeadership leadership) {
    // Counting ticks, not time, excludes pauses of this process.
    ticksWithoutQuorum = isQuorumReachable() ? 0 : ticksWithoutQuorum + 1;
    if (ticksWithoutQuorum * Peer.PING_INTERVAL.toNanos() > timeoutNanos) {
      leadership.resign("no quorum is reachable");
    }
  }

  private boolean isStallCheckDue() {
    return System.nanoTime() - lastStallCheckNanos > STALL_CHECK_FACTOR * timeoutNanos;
  }

  /** Only a new term restarts the replication to a stalled follower. */
  private void checkFollowers(RaftLeadership leadership) {
    if (isStallCheckDue() && !leadership.getEnd().isDone()) {
      ReplicaState ownState = replica.getState();
      Map<Integer, ReplicaState> followers = queryStates(replica.getMembers().listOthers(nodeId));
      readyFollowerIds = findReadyFollowers(ownState, followers);
      // A follower that a move has taken out of the configuration rightly gets no calls.
      followers.keySet().retainAll(replica.getMembers().targetIds());
      List<Integer> stalledIds = stallDetector.findStalledFollowers(replica.getState(), followers);
      lastStallCheckNanos = System.nanoTime();
      if (!stalledIds.isEmpty()) {
        leadership.resign("replication to nodes " + stalledIds + " has stalled");
      }
    }
  }

  private void balanceLeader() {
    Members members = replica.getMembers();
    List<Integer> preferredIds = rankMembers().stream().takeWhile(id -> id != nodeId).toList();
    if (peers.isDemoted(nodeId) && !members.isMoving()) {
      // A query over slow links would take as long as the transfer.
      if (!transferToFirst(preferredIds, readyFollowerIds)) {
        transferLeadership(preferredIds);
      }
      return;
    }
    long now = System.nanoTime();
    // The delay grows, so that a node that keeps failing does not keep getting its groups back.
    long delayNanos =
        balanceOffsetNanos
            + ((BALANCE_DELAY_FACTOR * timeoutNanos) << Math.min(transferCount, MAX_BACKOFF_SHIFT));
    List<Integer> spareIds = topology.get().getSpareIdsList();
    if (!spareIds.equals(observedSpareIds)) {
      observedSpareIds = spareIds;
      lastBalanceNanos = now;
    }
    if (members.isMoving() || preferredIds.stream().noneMatch(peers::isReachable)) {
      lastBalanceNanos = now;
      balancedSpareIds = spareIds;
    } else if (!spareIds.equals(balancedSpareIds)) {
      // No node has failed, so there is no backoff. The serving nodes may be overloaded.
      if (now - lastBalanceNanos > balanceOffsetNanos / (spareIds.isEmpty() ? SPREAD_SPEEDUP : 1)
          && transferLeadership(preferredIds)) {
        lastBalanceNanos = now;
        balancedSpareIds = spareIds;
      }
    } else if (now - lastBalanceNanos > delayNanos && transferLeadership(preferredIds)) {
      lastBalanceNanos = now;
      transferCount++;
    }
  }

  /** Starts a transfer to the first of {@code successorIds} that can serve at once, if any. */
  @CanIgnoreReturnValue
  boolean transferLeadership(List<Integer> successorIds) {
    ReplicaState ownState = replica.getState();
    return transferToFirst(successorIds, findReadyFollowers(ownState, queryStates(successorIds)));
  }

  /** {@code ownState} must be older than {@code states}. */
  private static Set<Integer> findReadyFollowers(
      ReplicaState ownState, Map<Integer, ReplicaState> states) {
    return Set.copyOf(
        Maps.filterValues(
                states,
                state ->
                    state.getMayCampaign()
                        && state.getLastTerm() == ownState.getTerm()
                        && state.getAppliedIndex() + MAX_SUCCESSOR_LAG
                            >= ownState.getAppliedIndex())
            .keySet());
  }

  private boolean transferToFirst(List<Integer> successorIds, Set<Integer> readyIds) {
    Optional<Integer> successorId =
        successorIds.stream().filter(readyIds::contains).filter(peers::isReachable).findFirst();
    successorId.ifPresent(node::transferLeadership);
    return successorId.isPresent();
  }

  private Map<Integer, ReplicaState> queryStates(List<Integer> nodeIds) {
    return peers.queryStates(replica.getGroupId(), nodeIds).join();
  }
}
