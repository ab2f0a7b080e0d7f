package io.listguard.server.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.replication.jraft.LibraryCalls;
import io.listguard.server.replication.proto.NodeState;
import io.listguard.server.replication.proto.RaftRequest;
import io.listguard.server.replication.proto.RaftResponse;
import io.listguard.server.replication.proto.ReplicaChecksums;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Answers the requests of replication.proto. No method blocks. */
final class RaftService {
  private static final Duration CHECKSUM_TIMEOUT = Duration.ofMinutes(5);

  private final HostContext host;
  private final Map<Integer, Replica> replicas;

  RaftService(HostContext host, Map<Integer, Replica> replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  CompletableFuture<RpcMessage<RaftResponse>> handleRequest(RpcMessage<RaftRequest> message) {
    RaftRequest request = message.message();
    host.peers().checkRecipient(request);
    RaftResponse.Builder response = RaftResponse.newBuilder();
    if (host.failure().isDone()) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "The node has failed: " + host.failure().join());
    }
    if (request.getType() == RaftRequest.Type.PING) {
      return createReply(response.setNodeState(getNodeState()));
    }
    Replica replica = replicas.get(request.getGroupId());
    if (replica == null) {
      throw createUnavailableError(request.getGroupId(), "has no replica on this node");
    }
    return switch (request.getType()) {
      case GET_STATE -> createReply(response.setReplicaState(replica.getState()));
      case GET_TERM -> {
        replica.checkRunning();
        yield createReply(response.setTerm(replica.getTerm()));
      }
      case GET_CHECKSUM ->
          replica
              .getChecksum(request.getLogIndex())
              .orTimeout(CHECKSUM_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              .thenCompose(checksum -> createReply(response.setChecksum(checksum)));
      case COMPARE_REPLICAS ->
          appendChecksumEntry(replica)
              .thenCompose(index -> collectChecksums(replica, index))
              .thenCompose(checksums -> createReply(response.setChecksums(checksums)));
      default ->
          replica
              .handleRequest(LibraryCalls.decodeRequest(message))
              .thenApply(LibraryCalls::encodeResponse);
    };
  }

  private NodeState getNodeState() {
    NodeState.Builder state = NodeState.newBuilder();
    for (int groupId = 0; groupId < host.config().groupCount(); groupId++) {
      Replica replica = replicas.get(groupId);
      RaftLeadership leadership = replica == null ? null : replica.getLeadership();
      state.addLeaderTerms(leadership == null ? 0 : leadership.getTerm());
      state.addEndedTerms(replica == null ? 0 : replica.getLastEndedTerm());
    }
    return state.build();
  }

  OptionalInt findLeader(int groupId) {
    Replica replica = replicas.get(groupId);
    OptionalInt leaderId = replica == null ? OptionalInt.empty() : replica.findLeader();
    return leaderId.isPresent() ? leaderId : host.peers().findLeader(groupId);
  }

  CompletableFuture<ReplicaChecksums> compareReplicas(int groupId) {
    int leaderId =
        findLeader(groupId).orElseThrow(() -> createUnavailableError(groupId, "has no leader"));
    var request = Peers.newRequest(RaftRequest.Type.COMPARE_REPLICAS, groupId);
    return host.peers()
        .call(leaderId, request, CHECKSUM_TIMEOUT)
        .thenApply(RaftResponse::getChecksums);
  }

  private static CompletableFuture<Long> appendChecksumEntry(Replica replica) {
    RaftLeadership leadership = replica.getLeadership();
    if (leadership == null) {
      throw createUnavailableError(replica.getGroupId(), "is not led by this node");
    }
    return leadership.appendEntry(ByteBuffer.allocate(0));
  }

  private CompletableFuture<ReplicaChecksums> collectChecksums(Replica replica, long index) {
    List<Integer> memberIds = replica.getMemberIds();
    return Futures.mapAll(
            memberIds,
            nodeId ->
                host.peers()
                    .call(
                        nodeId,
                        Peers.newRequest(RaftRequest.Type.GET_CHECKSUM, replica.getGroupId())
                            .setLogIndex(index),
                        CHECKSUM_TIMEOUT))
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
