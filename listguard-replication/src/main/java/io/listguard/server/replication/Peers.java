package io.listguard.server.replication;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import com.google.protobuf.Message;
import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.AdaptiveTimeout;
import io.listguard.protocol.rpc.RpcException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.rpc.RpcTransport;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.replication.jraft.LibraryCalls;
import io.listguard.server.replication.proto.NodeRecord;
import io.listguard.server.replication.proto.NodeState;
import io.listguard.server.replication.proto.RaftRequest;
import io.listguard.server.replication.proto.RaftResponse;
import io.listguard.server.replication.proto.ReplicaState;
import io.listguard.server.replication.proto.Topology;
import io.listguard.server.replication.topology.Topologies;
import io.listguard.server.replication.topology.TopologyStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the nodes of the topology, this one included, and exchanges topologies with them. */
final class Peers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

  private final ReplicationConfig config;
  private final RpcTransport transport;
  private final TopologyStore topology;
  private final long fingerprint;
  private final Duration roundTimeout;
  private final Duration maxPingTimeout;
  private final SlowNodeDetector slowNodes;
  private volatile OptionalInt demotedId = OptionalInt.empty();
  private final Map<Integer, Peer> peersById = new ConcurrentHashMap<>();
  private volatile ImmutableSortedMap<Integer, HostAndPort> addresses;

  Peers(ReplicationConfig config, RpcTransport transport, TopologyStore topology) {
    this.config = config;
    this.transport = transport;
    this.topology = topology;
    this.fingerprint = config.computeFingerprint();
    this.roundTimeout = ReplicationSettings.getRoundTimeout(config.settings());
    this.maxPingTimeout = roundTimeout.multipliedBy(AdaptiveTimeout.MAX_FACTOR);
    // A reply is in transit for one timeout at most, and then counts for another.
    this.slowNodes = new SlowNodeDetector(config.nodeId(), maxPingTimeout.multipliedBy(2));
    this.addresses = resolveAddresses();
  }

  static RaftRequest.Builder newRequest(RaftRequest.Type type, int groupId) {
    return RaftRequest.newBuilder().setType(type).setGroupId(groupId);
  }

  /** Returns the members as of the last {@link #refreshPeers}. */
  ImmutableSortedMap<Integer, HostAndPort> getAddresses() {
    return addresses;
  }

  /** A configured address overrides that in the topology. */
  private ImmutableSortedMap<Integer, HostAndPort> resolveAddresses() {
    ImmutableSortedMap.Builder<Integer, HostAndPort> resolved = ImmutableSortedMap.naturalOrder();
    for (NodeRecord node : Topologies.listNodes(topology.get())) {
      HostAndPort configured = config.peerAddresses().get(node.getId());
      if (configured != null) {
        resolved.put(node.getId(), configured);
      } else if (!node.getPeerAddress().isEmpty()) {
        resolved.put(node.getId(), HostAndPort.fromString(node.getPeerAddress()));
      }
    }
    return resolved.buildOrThrow();
  }

  /** Adopts the sender's topology, or refuses a request that this node must not handle. */
  void admitRequest(RaftRequest request) {
    if (request.getClusterFingerprint() != fingerprint
        || request.getTargetNodeId() != config.nodeId()) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "The address belongs to node=%s %s".formatted(config.nodeId(), config.describeCluster()));
    }
    if (request.hasTopology()) {
      topology.adopt(request.getTopology());
    }
    if (request.getTopologyVersion() > topology.get().getVersion()) {
      throw new RequestException(ErrorCode.UNAVAILABLE, "The node's topology is out of date");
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
    Peer peer = peersById.get(nodeId);
    if (peer == null) {
      return CompletableFuture.failedFuture(RpcException.neverSent(describeNode(nodeId)));
    }
    Topology current = topology.get();
    NodeState state = peer.getState();
    if (state == null || state.getTopologyVersion() < current.getVersion()) {
      request.setTopology(current);
    }
    request
        .setClusterFingerprint(fingerprint)
        .setTargetNodeId(nodeId)
        .setTopologyVersion(current.getVersion());
    return peer.getChannel(request.getType())
        .call(
            RpcService.RAFT,
            new RpcMessage<>(request.build(), attachments),
            RaftResponse.parser(),
            timeout);
  }

  /** Returns the states of the replicas that answer, by node id. Never fails. */
  CompletableFuture<Map<Integer, ReplicaState>> queryStates(
      int groupId, Collection<Integer> nodeIds) {
    return queryStates(newRequest(RaftRequest.Type.GET_STATE, groupId), nodeIds);
  }

  CompletableFuture<Map<Integer, ReplicaState>> queryStates(
      RaftRequest.Builder query, Collection<Integer> nodeIds) {
    Map<Integer, ReplicaState> states = new ConcurrentHashMap<>();
    return Futures.mapAll(
            nodeIds.stream().filter(this::isReachable).toList(),
            nodeId ->
                call(nodeId, query.clone(), roundTimeout)
                    .thenAccept(reply -> states.put(nodeId, reply.getReplicaState())))
        .handle((ignored, failure) -> states);
  }

  /** Connects to added nodes, disconnects from removed ones, and pings. One thread calls it. */
  void refreshPeers() {
    addresses = resolveAddresses();
    peersById.forEach(
        (nodeId, peer) -> {
          if (!addresses.containsKey(nodeId)) {
            peersById.remove(nodeId);
            peer.close();
          }
        });
    addresses.forEach(
        (nodeId, address) ->
            peersById
                .computeIfAbsent(
                    nodeId, id -> new Peer(id, transport, address, createPingTimeout()))
                .refreshState(() -> sendPing(nodeId)));
    refreshDemotion();
  }

  private AdaptiveTimeout createPingTimeout() {
    return new AdaptiveTimeout(
        config.settings().get(ReplicationSettings.ELECTION_TIMEOUT),
        maxPingTimeout,
        System.nanoTime());
  }

  private void refreshDemotion() {
    slowNodes.updateVote(Maps.transformValues(peersById, Peer::getHistory), System.nanoTime());
    List<Integer> votes =
        getReachableNodes().values().stream()
            .filter(NodeState::hasSlowNodeId)
            .map(NodeState::getSlowNodeId)
            .toList();
    OptionalInt previousId = demotedId;
    demotedId = SlowNodeDetector.findDemotedNode(votes, addresses.size());
    if (!demotedId.equals(previousId)) {
      previousId.ifPresent(nodeId -> LOG.info("Node {} is no longer demoted", nodeId));
      demotedId.ifPresent(nodeId -> LOG.warn("Node {} is demoted, because it is slow", nodeId));
    }
  }

  /** Returns the node that this one votes to demote. */
  OptionalInt getSlowNodeId() {
    return slowNodes.getVote();
  }

  boolean isDemoted(int nodeId) {
    OptionalInt current = demotedId;
    return current.isPresent() && current.getAsInt() == nodeId;
  }

  /** Returns whether this node reaches at most half of the nodes that have not failed. */
  boolean isIsolated() {
    long reachableCount = addresses.keySet().stream().filter(this::isReachable).count();
    return reachableCount <= addresses.keySet().stream().filter(this::isTemporarilyDown).count();
  }

  private CompletableFuture<NodeState> sendPing(int nodeId) {
    return call(nodeId, newRequest(RaftRequest.Type.PING, 0), maxPingTimeout)
        .thenApply(
            reply -> {
              if (reply.hasTopology()) {
                topology.adopt(reply.getTopology());
              }
              return reply.getNodeState();
            });
  }

  boolean isReachable(int nodeId) {
    return nodeId == config.nodeId() || findState(nodeId) != null;
  }

  /** Returns whether the node is down, but not yet for the rebuild delay. */
  boolean isTemporarilyDown(int nodeId) {
    return !isReachable(nodeId) && !getFailedNodeIds().contains(nodeId);
  }

  /** Returns whether the leader of {@code term} is reachable and has not reported its end. */
  boolean isLeading(int nodeId, int groupId, long term) {
    NodeState state = findState(nodeId);
    return state != null && state.getEndedTerms(groupId) < term;
  }

  private @Nullable NodeState findState(int nodeId) {
    Peer peer = peersById.get(nodeId);
    return peer == null ? null : peer.getState();
  }

  long getRoundTripNanos(int nodeId) {
    Peer peer = peersById.get(nodeId);
    return peer == null ? 0 : peer.getRoundTripNanos();
  }

  /** Returns the replies to the last pings, by node id. */
  Map<Integer, NodeState> getReachableNodes() {
    Map<Integer, NodeState> states = new TreeMap<>();
    peersById.keySet().forEach(nodeId -> states.computeIfAbsent(nodeId, this::findState));
    return states;
  }

  /** Returns the nodes that have been down for the rebuild delay. */
  Set<Integer> getFailedNodeIds() {
    Duration delay = config.settings().get(ReplicationSettings.REBUILD_DELAY);
    return Set.copyOf(Maps.filterValues(peersById, peer -> peer.isDownFor(delay)).keySet());
  }

  List<Integer> listUnreachableNodes() {
    return Topologies.listNodes(topology.get()).stream()
        .map(NodeRecord::getId)
        .filter(id -> !isReachable(id))
        .toList();
  }

  /** Returns the node that led the group's highest term at its last ping. */
  OptionalInt findLeader(int groupId) {
    return getReachableNodes().entrySet().stream()
        .filter(node -> node.getValue().getLeaderTerms(groupId) > 0)
        .max(Comparator.comparingLong(node -> node.getValue().getLeaderTerms(groupId)))
        .map(node -> OptionalInt.of(node.getKey()))
        .orElse(OptionalInt.empty());
  }

  String describeOutage() {
    List<String> causes = new ArrayList<>();
    listUnreachableNodes().forEach(nodeId -> causes.add(describeNode(nodeId)));
    Maps.filterValues(getReachableNodes(), NodeState::getAwaitingReplicas)
        .keySet()
        .forEach(
            nodeId ->
                causes.add(
                    "node "
                        + nodeId
                        + " (the disk may be old, so it waits for every other replica)"));
    return String.join(", ", causes);
  }

  String describeNodes(List<Integer> nodeIds) {
    return nodeIds.stream().map(this::describeNode).collect(joining(", "));
  }

  private String describeNode(int nodeId) {
    Peer peer = peersById.get(nodeId);
    return "node %s (%s)".formatted(nodeId, peer == null ? "no address" : peer.getDescription());
  }

  @Override
  public void close() {
    peersById.values().forEach(Peer::close);
  }
}
