package io.listguard.server.replication.topology;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import io.listguard.server.replication.proto.GroupRecord;
import io.listguard.server.replication.proto.NodeLoad;
import io.listguard.server.replication.proto.NodeRecord;
import io.listguard.server.replication.proto.NodeState;
import io.listguard.server.replication.proto.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Decides which nodes are spares: they replicate and vote, but are the last choice of clients and
 * as leaders. Each serving node pays for its own rounds, polls and batches, so a load that a few
 * nodes can carry costs far less on those (journal/1200-spare-nodes.md). It affects no guarantee,
 * because every node answers every request. Not thread-safe.
 */
public final class SparePlanner {
  /** A node at this load has reached one of its limits. */
  public static final int FULL_LOAD_PERCENT = 100;

  /** Fewer would save too little for the transfers of leaderships. */
  private static final int MIN_SPARE_COUNT = 3;

  private static final int MIN_SERVING_COUNT = 3;

  /** A quieter cluster costs little on all nodes, and there it is ready for a burst. */
  private static final long MIN_CALLS_PER_SECOND = 4000;

  /** Of a moving average, so that a short gap in the load changes nothing. */
  private static final Duration CALL_RATE_WINDOW = Duration.ofSeconds(10);

  private static final int MAX_TRAFFIC_PERCENT = 70;

  /** Above a full load, because the same calls take about half of the CPU time on few nodes. */
  private static final int MAX_CPU_PERCENT = 120;

  private static final Duration OVERLOAD_DELAY = Duration.ofSeconds(1);
  private static final Duration QUIET_DELAY = Duration.ofMinutes(1);
  private static final Duration MIN_CONSOLIDATION_DELAY = Duration.ofSeconds(20);
  private static final Duration MAX_CONSOLIDATION_DELAY = Duration.ofHours(1);
  private static final int BACKOFF_FACTOR = 4;

  /** A condition that must hold in every step for some time. */
  private static final class Streak {
    private boolean running;
    private long startNanos;

    boolean hasLasted(boolean holds, long nowNanos, long requiredNanos) {
      if (!running) {
        startNanos = nowNanos;
      }
      running = holds;
      return holds && nowNanos - startNanos >= requiredNanos;
    }
  }

  private final Streak light = new Streak();
  private final Streak overloaded = new Streak();
  private final Streak quiet = new Streak();
  private long consolidationDelayNanos = MIN_CONSOLIDATION_DELAY.toNanos();
  private long lastOverloadNanos;
  private long lastStepNanos;
  private double callRate;

  public SparePlanner(long nowNanos) {
    lastStepNanos = nowNanos;
    lastOverloadNanos = nowNanos;
  }

  /** Returns whether time alone can change the spares, so that each tick needs a step. */
  public static boolean needsSteps(Topology topology) {
    return Topologies.listNodes(topology).size() >= MIN_SERVING_COUNT + MIN_SPARE_COUNT;
  }

  /** Returns {@code topology} with the spares for the loads that {@code reachableNodes} report. */
  public Topology planSpares(
      Topology topology, Map<Integer, NodeState> reachableNodes, long nowNanos) {
    boolean hasSpares = topology.getSpareIdsCount() > 0;
    List<NodeRecord> nodes = Topologies.listNodes(topology);
    Map<Integer, NodeLoad> loads = Maps.transformValues(reachableNodes, NodeState::getLoad);
    updateCallRate(sumLoads(loads.values(), NodeLoad::getCallsPerSecond), nowNanos);
    boolean stable = isStable(topology, nodes);
    if (nowNanos - lastOverloadNanos > 2 * MAX_CONSOLIDATION_DELAY.toNanos()) {
      consolidationDelayNanos = MIN_CONSOLIDATION_DELAY.toNanos();
    }

    boolean hasFullNode =
        hasSpares
            && loads.entrySet().stream()
                .anyMatch(
                    node ->
                        !topology.getSpareIdsList().contains(node.getKey())
                            && isFull(node.getValue()));
    boolean isOverloaded = overloaded.hasLasted(hasFullNode, nowNanos, OVERLOAD_DELAY.toNanos());
    if (isOverloaded) {
      lastOverloadNanos = nowNanos;
      consolidationDelayNanos =
          Math.min(MAX_CONSOLIDATION_DELAY.toNanos(), BACKOFF_FACTOR * consolidationDelayNanos);
    }
    boolean isQuiet =
        quiet.hasLasted(callRate < MIN_CALLS_PER_SECOND / 2, nowNanos, QUIET_DELAY.toNanos());

    Set<Integer> spareIds =
        !hasSpares
                && stable
                && callRate >= MIN_CALLS_PER_SECOND
                && needsSteps(topology)
                && nodes.stream().allMatch(node -> isHealthy(reachableNodes, node.getId()))
            ? selectSpares(topology, nodes)
            : Set.of();
    boolean fits =
        spareIds.size() >= MIN_SPARE_COUNT
            && fitsNodes(loads.values(), nodes.size() - spareIds.size());
    if (light.hasLasted(fits, nowNanos, consolidationDelayNanos)) {
      return topology.toBuilder().addAllSpareIds(spareIds).build();
    }
    return hasSpares && (isOverloaded || isQuiet || !stable)
        ? topology.toBuilder().clearSpareIds().build()
        : topology;
  }

  private void updateCallRate(long currentRate, long nowNanos) {
    double weight = (double) (nowNanos - lastStepNanos) / CALL_RATE_WINDOW.toNanos();
    callRate += Math.min(1, weight) * (currentRate - callRate);
    lastStepNanos = nowNanos;
  }

  /** A node that is merely down leaves the spares as they are, so its failover is the only move. */
  private static boolean isStable(Topology topology, List<NodeRecord> nodes) {
    return nodes.stream()
            .allMatch(node -> node.getState() == NodeRecord.State.ACTIVE && !node.getFailed())
        && topology.getGroupsList().stream().allMatch(group -> group.getPreviousIdsCount() == 0);
  }

  private static boolean isHealthy(Map<Integer, NodeState> reachableNodes, int nodeId) {
    NodeState state = reachableNodes.get(nodeId);
    return state != null && !state.hasSlowNodeId() && !state.getAwaitingReplicas();
  }

  private static boolean isFull(NodeLoad load) {
    return Math.max(load.getCpuPercent(), load.getTrafficPercent()) >= FULL_LOAD_PERCENT;
  }

  private static boolean fitsNodes(Collection<NodeLoad> loads, long servingCount) {
    return loads.stream().allMatch(load -> load.getTrafficPercent() < FULL_LOAD_PERCENT)
        && sumLoads(loads, NodeLoad::getTrafficPercent) <= MAX_TRAFFIC_PERCENT * servingCount
        && sumLoads(loads, NodeLoad::getCpuPercent) <= MAX_CPU_PERCENT * servingCount;
  }

  private static long sumLoads(Collection<NodeLoad> loads, ToLongFunction<NodeLoad> field) {
    return loads.stream().mapToLong(field).sum();
  }

  /**
   * Returns the nodes that remain once every group has a serving member. The preferred leader of
   * group 0, which every call needs, always serves.
   */
  private static Set<Integer> selectSpares(Topology topology, List<NodeRecord> nodes) {
    List<NodeRecord> spares = new ArrayList<>(nodes);
    List<String> servingZones = new ArrayList<>();
    List<GroupRecord> uncovered = new ArrayList<>(topology.getGroupsList());
    Comparator<NodeRecord> preference =
        Comparator.<NodeRecord, Boolean>comparing(
                node -> node.getId() == topology.getGroups(0).getTargetIds(0))
            .thenComparingLong(
                node -> uncovered.stream().filter(group -> isMember(node, group)).count())
            .thenComparingInt(node -> -Collections.frequency(servingZones, node.getZone()));
    while (!uncovered.isEmpty() || servingZones.size() < MIN_SERVING_COUNT) {
      NodeRecord serving = Collections.max(spares, preference);
      spares.remove(serving);
      servingZones.add(serving.getZone());
      uncovered.removeIf(group -> isMember(serving, group));
    }
    return ImmutableSortedSet.copyOf(spares.stream().map(NodeRecord::getId).iterator());
  }

  private static boolean isMember(NodeRecord node, GroupRecord group) {
    return group.getTargetIdsList().contains(node.getId());
  }
}
