package io.listguard.server.replication;

import com.google.common.net.HostAndPort;
import io.listguard.common.Futures;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcTransport;
import io.listguard.server.replication.proto.NodeState;
import io.listguard.server.replication.proto.RaftRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections to one node, and its failure detector for all groups. */
final class Peer {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

  private final int nodeId;

  // Separate, so that pings, votes and confirmations never queue behind megabytes of entries.
  private final RpcChannel controlChannel;
  private final RpcChannel dataChannel;

  private volatile boolean pingInFlight;
  private volatile @Nullable NodeState state;
  private volatile String description = "not contacted yet";

  Peer(int nodeId, RpcTransport transport, HostAndPort address) {
    this.nodeId = nodeId;
    this.controlChannel = transport.openChannel(address);
    this.dataChannel = transport.openChannel(address);
  }

  RpcChannel getChannel(RaftRequest.Type type) {
    return switch (type) {
      case APPEND_ENTRIES, GET_FILE -> dataChannel;
      default -> controlChannel;
    };
  }

  /** Returns the reply to the last ping, or null if that failed. */
  @Nullable NodeState getState() {
    return state;
  }

  String getDescription() {
    return description;
  }

  /** Sends a ping unless one is in flight. One thread calls it. */
  void refreshState(Supplier<CompletableFuture<NodeState>> ping) {
    if (!pingInFlight) {
      pingInFlight = true;
      Futures.addCallback(
          ping.get(),
          reply -> recordPing(reply, "reachable"),
          failure -> recordPing(null, "unreachable: " + Futures.unwrap(failure).getMessage()));
    }
  }

  private void recordPing(@Nullable NodeState reply, String newDescription) {
    if ((state == null) != (reply == null)) {
      LOG.info("Node {} is {}", nodeId, newDescription);
    }
    state = reply;
    description = newDescription;
    pingInFlight = false;
  }

  void close() {
    controlChannel.close();
    dataChannel.close();
  }
}
