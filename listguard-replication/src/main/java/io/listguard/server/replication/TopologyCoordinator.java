package io.listguard.server.replication;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MembershipChange;
import io.listguard.protocol.wire.MembershipProgress;
import io.listguard.server.replication.proto.NodeState;
import io.listguard.server.replication.proto.Topology;
import io.listguard.server.replication.topology.SparePlanner;
import io.listguard.server.replication.topology.Topologies;
import io.listguard.server.replication.topology.TopologyPlanner;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.StorageException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Changes the topology. It runs on the leader of group 0, whose rows hold the latest version. */
final class TopologyCoordinator {
  static final int GROUP_ID = 0;

  /** Above every table tag of the transaction layer. */
  private static final ByteString TOPOLOGY_KEY = ByteString.fromHex("ffff");

  private record PlannerInput(
      long term, long version, Map<Integer, NodeState> reachableNodes, Set<Integer> failedIds) {}

  private final HostContext host;
  private final Map<Integer, Replica> replicas;
  private final Executor executor;
  private SparePlanner sparePlanner = new SparePlanner(System.nanoTime());
  private long sparePlannerTerm;
  private @Nullable PlannerInput lastInput;
  private CompletableFuture<?> lastStep = CompletableFuture.completedFuture(null);

  TopologyCoordinator(HostContext host, Map<Integer, Replica> replicas) {
    this.host = host;
    this.replicas = replicas;
    this.executor = MoreExecutors.newSequentialExecutor(host.blockingExecutor());
  }

  /** Starts a planning step if its input has changed or the last step failed. */
  void scheduleTick() {
    Leadership leadership = findLeadership();
    if (leadership != null && lastStep.isDone()) {
      var input =
          new PlannerInput(
              leadership.getTerm(),
              host.topology().get().getVersion(),
              host.peers().getReachableNodes(),
              host.peers().getFailedNodeIds());
      if (!input.equals(lastInput)
          || lastStep.isCompletedExceptionally()
          || SparePlanner.needsSteps(host.topology().get())) {
        lastInput = input;
        lastStep = changeMembers(MembershipChange.getDefaultInstance());
      }
    }
  }

  /** Commits {@code change} together with the planner's next step. */
  CompletableFuture<MembershipProgress> changeMembers(MembershipChange change) {
    return CompletableFuture.supplyAsync(() -> commitNextStep(change), executor);
  }

  private MembershipProgress commitNextStep(MembershipChange change) {
    Leadership leadership = findLeadership();
    if (leadership == null) {
      throw new RequestException(ErrorCode.UNAVAILABLE, "The node does not lead group " + GROUP_ID);
    }
    leadership.confirm().join();
    Topology current = readTopology(leadership);
    Map<Integer, NodeState> reachableNodes = host.peers().getReachableNodes();
    Topology next =
        TopologyPlanner.planNextStep(
            Topologies.changeMembers(current, change),
            reachableNodes,
            host.peers().getFailedNodeIds());
    next = planSpares(next, reachableNodes, leadership.getTerm());
    if (!next.equals(current)) {
      next = next.toBuilder().setVersion(current.getVersion() + 1).build();
      var batch = new RowBatch();
      batch.put(TOPOLOGY_KEY, next.toByteString());
      leadership.append(batch).join();
    }
    host.topology().adopt(next);
    return Topologies.describeProgress(next, change, reachableNodes.keySet());
  }

  private Topology planSpares(Topology topology, Map<Integer, NodeState> nodes, long term) {
    if (term != sparePlannerTerm) {
      sparePlanner = new SparePlanner(System.nanoTime());
      sparePlannerTerm = term;
    }
    return host.config().settings().get(ReplicationSettings.SPARE_NODES)
        ? sparePlanner.planSpares(topology, nodes, System.nanoTime())
        : topology.toBuilder().clearSpareIds().build();
  }

  private Topology readTopology(Leadership leadership) {
    ByteString stored = leadership.getRows().get(TOPOLOGY_KEY);
    try {
      return stored == null ? host.topology().get() : Topology.parseFrom(stored);
    } catch (InvalidProtocolBufferException e) {
      throw new StorageException("Cannot parse the topology row", e);
    }
  }

  private @Nullable Leadership findLeadership() {
    Replica replica = replicas.get(GROUP_ID);
    return replica == null ? null : replica.getLeadership();
  }
}
