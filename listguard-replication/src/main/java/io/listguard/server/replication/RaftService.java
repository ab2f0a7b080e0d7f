package io.listguard.server.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.net.HostAndPort;
import io.listguard.common.Futures;
import io.listguard.common.GcPauses;
import io.listguard.common.Settings;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.WireVersions;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MembershipChange;
import io.listguard.protocol.wire.MembershipProgress;
import io.listguard.server.replication.jraft.LibraryCalls;
import io.listguard.server.replication.proto.NodeLoad;
import io.listguard.server.replication.proto.NodeState;
import io.listguard.server.replication.proto.RaftRequest;
import io.listguard.server.replication.proto.RaftResponse;
import io.listguard.server.replication.proto.ReplicaChecksums;
import io.listguard.server.replication.proto.Topology;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Answers the requests of replication.proto. No method blocks. */
final class RaftService {
  private static final Duration ADMIN_TIMEOUT = Duration.ofMinutes(5);

  private final HostContext host;
  private final Map<Integer, Replica> replicas;
  private final TopologyCoordinator coordinator;
  private final BooleanSupplier diskLow;
  private final NodeState configuredState;
  private volatile NodeLoad load = NodeLoad.getDefaultInstance();

  RaftService(
      HostContext host,
      Map<Integer, Replica> replicas,
      TopologyCoordinator coordinator,
      BooleanSupplier diskLow) {
    this.diskLow = diskLow;
    this.host = host;
    this.replicas = replicas;
    this.coordinator = coordinator;
    Settings settings = host.config().settings();
    this.configuredState =
        NodeState.newBuilder()
            .setMaxWireVersion(WireVersions.CURRENT.max())
            .setZone(settings.get(ReplicationSettings.ZONE))
            .setClientAddress(
                settings
                    .get(ReplicationSettings.ADVERTISED_ADDRESS)
                    .map(HostAndPort::toString)
                    .orElse(""))
            .build();
  }

  CompletableFuture<RpcMessage<RaftResponse>> handleRequest(RpcMessage<RaftRequest> message) {
    RaftRequest request = message.message();
    host.peers().admitRequest(request);
    RaftResponse.Builder response = RaftResponse.newBuilder();
    if (host.failure().isDone()) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "The node has failed: " + host.failure().join());
    }
    if (request.getType() == RaftRequest.Type.PING) {
      Topology topology = host.topology().get();
      if (topology.getVersion() > request.getTopologyVersion()) {
        response.setTopology(topology);
      }
      return createReply(response.setNodeState(getNodeState()));
    }
    Replica replica = replicas.get(request.getGroupId());
    if (replica == null) {
      throw createUnavailableError(request.getGroupId(), "has no replica on this node");
    }
    return switch (request.getType()) {
      case GET_STATE -> {
        boolean sealMatched =
            request.hasSeal() && replica.getSeals().consumeSeal(request.getSeal());
        yield createReply(
            response.setReplicaState(replica.getState().toBuilder().setSealMatched(sealMatched)));
      }
      case RESERVE_SEAL -> {
        replica.checkRunning();
        yield createReply(
            response.setReservationId(
                replica.getSeals().reserveSeal(request.getSeal().getNodeId())));
      }
      case DEPOSIT_SEAL -> {
        replica.getSeals().depositSeal(request.getSeal());
        yield createReply(response);
      }
      case GET_TERM -> {
        replica.checkRunning();
        yield createReply(response.setTerm(replica.getTerm()));
      }
      case GET_CHECKSUM ->
          replica
              .getChecksum(request.getLogIndex())
              .orTimeout(ADMIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              .thenCompose(checksum -> createReply(response.setChecksum(checksum)));
      case COMPARE_REPLICAS ->
          appendChecksumEntry(replica)
              .thenCompose(index -> collectChecksums(replica, index))
              .thenCompose(checksums -> createReply(response.setChecksums(checksums)));
      case CHANGE_MEMBERS ->
          coordinator
              .changeMembers(request.getMembershipChange())
              .thenCompose(progress -> createReply(response.setMembershipProgress(progress)));
      default ->
          replica
              .handleRequest(LibraryCalls.decodeRequest(message))
              .thenApply(LibraryCalls::encodeResponse);
    };
  }

  void setLoad(NodeLoad load) {
    this.load = load;
  }

  private NodeState getNodeState() {
    NodeState.Builder state =
        configuredState.toBuilder()
            .setTopologyVersion(host.topology().get().getVersion())
            .setLoad(load)
            .setDiskLow(diskLow.getAsBoolean())
            .setSyncAgeMillis(host.log().getSyncAge().toMillis())
            .setPauseMillis(GcPauses.readTotalMillis())
            .setAwaitingReplicas(replicas.values().stream().anyMatch(Replica::needsStates));
    host.peers().getSlowNodeId().ifPresent(state::setSlowNodeId);
    for (int groupId = 0; groupId < host.config().groupCount(); groupId++) {
      Replica replica = replicas.get(groupId);
      RaftLeadership leadership = replica == null ? null : replica.getLeadership();
      state.addLeaderTerms(leadership == null ? 0 : leadership.getTerm());
      state.addEndedTerms(replica == null ? Long.MAX_VALUE : replica.getLastEndedTerm());
      state.addSettledEpochs(replica == null ? 0 : replica.getSettledEpoch());
      state.addStalledEpochs(replica == null ? 0 : replica.getStalledEpoch());
      if (!host.mark().isCurrent(groupId)) {
        state.addUnprovenGroupIds(groupId);
      }
    }
    return state.build();
  }

  OptionalInt findLeader(int groupId) {
    Replica replica = replicas.get(groupId);
    OptionalInt leaderId = replica == null ? OptionalInt.empty() : replica.findLeader();
    return leaderId.isPresent() ? leaderId : host.peers().findLeader(groupId);
  }

  CompletableFuture<ReplicaChecksums> compareReplicas(int groupId) {
    return callLeader(Peers.newRequest(RaftRequest.Type.COMPARE_REPLICAS, groupId))
        .thenApply(RaftResponse::getChecksums);
  }

  CompletableFuture<MembershipProgress> changeMembers(MembershipChange change) {
    return callLeader(
            Peers.newRequest(RaftRequest.Type.CHANGE_MEMBERS, TopologyCoordinator.GROUP_ID)
                .setMembershipChange(change))
        .thenApply(RaftResponse::getMembershipProgress);
  }

  private CompletableFuture<RaftResponse> callLeader(RaftRequest.Builder request) {
    int groupId = request.getGroupId();
    int leaderId =
        findLeader(groupId).orElseThrow(() -> createUnavailableError(groupId, "has no leader"));
    return host.peers().call(leaderId, request, ADMIN_TIMEOUT);
  }

  private static CompletableFuture<Long> appendChecksumEntry(Replica replica) {
    RaftLeadership leadership = replica.getLeadership();
    if (leadership == null) {
      throw createUnavailableError(replica.getGroupId(), "is not led by this node");
    }
    return leadership.appendEntry(ByteBuffer.allocate(0));
  }

  private CompletableFuture<ReplicaChecksums> collectChecksums(Replica replica, long index) {
    List<Integer> memberIds = replica.getMembers().targetIds();
    return Futures.mapAll(
            memberIds,
            nodeId ->
                host.peers()
                    .call(
                        nodeId,
                        Peers.newRequest(RaftRequest.Type.GET_CHECKSUM, replica.getGroupId())
                            .setLogIndex(index),
                        ADMIN_TIMEOUT))
        .thenApply(
            replies -> {
              var checksums = ReplicaChecksums.newBuilder().setLogIndex(index);
              for (int i = 0; i < replies.size(); i++) {
                checksums.putChecksumsByNode(memberIds.get(i), replies.get(i).getChecksum());
              }
              return checksums.build();
            });
  }

  private static CompletableFuture<RpcMessage<RaftResponse>> createReply(
      RaftResponse.Builder response) {
    return completedFuture(RpcMessage.of(response.build()));
  }

  private static RequestException createUnavailableError(int groupId, String problem) {
    return new RequestException(ErrorCode.UNAVAILABLE, "Group " + groupId + " " + problem);
  }
}
