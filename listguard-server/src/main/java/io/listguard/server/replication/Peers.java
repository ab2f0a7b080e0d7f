package io.listguard.server.replication;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import com.google.protobuf.Message;
import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.rpc.RpcTransport;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.replication.jraft.LibraryCalls;
import io.listguard.server.replication.proto.NodeState;
import io.listguard.server.replication.proto.RaftRequest;
import io.listguard.server.replication.proto.RaftResponse;
import io.listguard.server.replication.proto.ReplicaState;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections to the members, and one failure detector per member for all groups. */
final class Peers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

  private final ReplicationConfig config;
  private final long fingerprint;
  private final Duration electionTimeout;
  private final ImmutableMap<Integer, Peer> peersById;

  private static final class Peer {
    // Separate, so that pings, votes and confirmations never queue behind megabytes of entries.
    final RpcChannel controlChannel;
    final RpcChannel dataChannel;
    final AtomicBoolean pingInFlight = new AtomicBoolean();
    volatile @Nullable NodeState state;
    volatile @Nullable String pingFailure = "not contacted yet";

    Peer(RpcTransport transport, HostAndPort address) {
      controlChannel = transport.openChannel(address);
      dataChannel = transport.openChannel(address);
    }
  }

  Peers(ReplicationConfig config, RpcTransport transport) {
    this.config = config;
    this.fingerprint = config.computeFingerprint();
    this.electionTimeout = config.settings().get(ReplicationSettings.ELECTION_TIMEOUT);
    this.peersById =
        ImmutableMap.copyOf(
            Maps.transformValues(config.peerAddresses(), address -> new Peer(transport, address)));
  }

  static RaftRequest.Builder newRequest(RaftRequest.Type type, int groupId) {
    return RaftRequest.newBuilder().setType(type).setGroupId(groupId);
  }

  /** Refuses a request that was meant for another node or cluster. */
  void checkRecipient(RaftRequest request) {
    if (request.getClusterFingerprint() != fingerprint
        || request.getTargetNodeId() != config.nodeId()) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "The address belongs to node=%s %s".formatted(config.nodeId(), config.describeCluster()));
    }
  }

  CompletableFuture<RaftResponse> call(int nodeId, RaftRequest.Builder request, Duration timeout) {
    return send(nodeId, request, List.of(), timeout).thenApply(RpcMessage::message);
  }

  CompletableFuture<Message> callLibrary(
      int nodeId, int groupId, Message request, Duration timeout) {
    RaftRequest.Type type = LibraryCalls.getType(request);
    return send(nodeId, newRequest(type, groupId), LibraryCalls.encodeAttachment(request), timeout)
        .thenApply(reply -> LibraryCalls.decodeResponse(type, reply));
  }

  private CompletableFuture<RpcMessage<RaftResponse>> send(
      int nodeId, RaftRequest.Builder request, List<ByteBuffer> attachments, Duration timeout) {
    RpcChannel channel =
        switch (request.getType()) {
          case APPEND_ENTRIES, GET_FILE -> getPeer(nodeId).dataChannel;
          default -> getPeer(nodeId).controlChannel;
        };
    request.setClusterFingerprint(fingerprint).setTargetNodeId(nodeId);
    return channel.call(
        RpcService.RAFT,
        new RpcMessage<>(request.build(), attachments),
        RaftResponse.parser(),
        timeout);
  }

  /** Returns the states of the replicas that answer, by node id. Never fails. */
  CompletableFuture<Map<Integer, ReplicaState>> queryStates(
      int groupId, Collection<Integer> nodeIds) {
    Map<Integer, ReplicaState> states = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            nodeIds.stream()
                .filter(this::isReachable)
                .map(
                    nodeId ->
                        call(
                                nodeId,
                                newRequest(RaftRequest.Type.GET_STATE, groupId),
                                electionTimeout)
                            .thenAccept(reply -> states.put(nodeId, reply.getReplicaState())))
                .toArray(CompletableFuture<?>[]::new))
        .handle((ignored, failure) -> states);
  }

  /** Pings each other member that has no ping in flight. */
  void sendPings() {
    peersById.forEach(
        (nodeId, peer) -> {
          if (nodeId != config.nodeId() && peer.pingInFlight.compareAndSet(false, true)) {
            Futures.addCallback(
                call(nodeId, newRequest(RaftRequest.Type.PING, 0), electionTimeout),
                reply -> recordPing(nodeId, reply, null),
                failure -> recordPing(nodeId, null, failure));
          }
        });
  }

  private void recordPing(int nodeId, @Nullable RaftResponse reply, @Nullable Throwable failure) {
    Peer peer = getPeer(nodeId);
    String problem = failure == null ? null : String.valueOf(Futures.unwrap(failure).getMessage());
    if (isReachable(nodeId) != (problem == null)) {
      LOG.info("Node {} is {}", nodeId, problem == null ? "reachable" : "unreachable: " + problem);
    }
    peer.state = reply == null ? null : reply.getNodeState();
    peer.pingFailure = problem;
    peer.pingInFlight.set(false);
  }

  boolean isReachable(int nodeId) {
    return nodeId == config.nodeId() || getPeer(nodeId).pingFailure == null;
  }

  /** Returns whether the leader of {@code term} is reachable and has not reported its end. */
  boolean isLeading(int nodeId, int groupId, long term) {
    NodeState state = getPeer(nodeId).state;
    return state != null && state.getEndedTerms(groupId) < term;
  }

  String describeNode(int nodeId) {
    return "node %s (%s)"
        .formatted(nodeId, Objects.requireNonNullElse(getPeer(nodeId).pingFailure, "reachable"));
  }

  /** Returns the other member that led the group's highest term at its last ping. */
  OptionalInt findLeader(int groupId) {
    OptionalInt leaderId = OptionalInt.empty();
    long highestTerm = 0;
    for (Map.Entry<Integer, Peer> peer : peersById.entrySet()) {
      NodeState state = peer.getValue().state;
      long term = state == null ? 0 : state.getLeaderTerms(groupId);
      if (term > highestTerm) {
        highestTerm = term;
        leaderId = OptionalInt.of(peer.getKey());
      }
    }
    return leaderId;
  }

  private Peer getPeer(int nodeId) {
    return Objects.requireNonNull(peersById.get(nodeId), "nodeId is not a member");
  }

  @Override
  public void close() {
    for (Peer peer : peersById.values()) {
      peer.controlChannel.close();
      peer.dataChannel.close();
    }
  }
}
