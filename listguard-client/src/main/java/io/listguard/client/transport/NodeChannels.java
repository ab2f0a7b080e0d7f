package io.listguard.client.transport;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.net.HostAndPort;
import io.listguard.common.Scheduler;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcTransport;
import io.listguard.protocol.wire.Endpoints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A client's channels to the index nodes, in the order in which it tries them.
 *
 * <p>The members are in a uniformly random order, which a change of members preserves. That spreads
 * clients, and the clients of a failed node, evenly, and an added node takes over only its share.
 * While the cluster has spares, the first member that is none moves to the front. So the node that
 * the client used before is its standby, and it returns there without a handshake. Configured
 * endpoints that no node has advertised come last, since they may be the only route.
 */
final class NodeChannels implements AutoCloseable {
  private final Scheduler scheduler;
  private final RpcTransport transport;
  private final Duration drainTimeout;
  private final List<HostAndPort> members = new ArrayList<>();
  private final List<HostAndPort> neverAdvertised;
  private final Map<HostAndPort, RpcChannel> channelsByAddress = new LinkedHashMap<>();
  private Set<HostAndPort> spares = Set.of();
  private long incarnation;
  private volatile long version;
  private volatile List<RpcChannel> channels = List.of();
  private volatile boolean closed;

  /** The channel to a removed node stays open for {@code drainTimeout}. */
  NodeChannels(
      Scheduler scheduler,
      RpcTransport transport,
      List<HostAndPort> configured,
      Duration drainTimeout) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.drainTimeout = drainTimeout;
    neverAdvertised = new ArrayList<>(configured);
    replaceMembers(configured);
  }

  List<RpcChannel> getChannels() {
    return channels;
  }

  /** Returns the version of the adopted {@link Endpoints}, or 0 if there are none. */
  long getVersion() {
    return version;
  }

  /**
   * Ignores the older version that a lagging node sends. If the spares have changed, {@code
   * selector} starts to move the client.
   */
  synchronized void adoptEndpoints(
      long senderIncarnation, Endpoints endpoints, NodeSelector selector) {
    if (!closed && (senderIncarnation != incarnation || endpoints.getVersion() > version)) {
      List<HostAndPort> addresses =
          Lists.transform(endpoints.getAddressesList(), HostAndPort::fromString);
      neverAdvertised.removeAll(addresses);
      Set<HostAndPort> previousSpares = spares;
      spares =
          Set.copyOf(Lists.transform(endpoints.getSpareAddressesList(), HostAndPort::fromString));
      if (!spares.equals(previousSpares)) {
        selector.startMove(channels.get(0), /* urgent= */ spares.isEmpty());
      }
      replaceMembers(addresses);
      incarnation = senderIncarnation;
      version = endpoints.getVersion();
    }
  }

  private void replaceMembers(List<HostAndPort> addresses) {
    members.retainAll(addresses);
    for (HostAndPort address : addresses) {
      if (!members.contains(address)) {
        members.add(scheduler.getRandom().nextInt(members.size() + 1), address);
      }
    }
    List<RpcChannel> unused = new ArrayList<>(channels);
    channels =
        Streams.concat(
                members.stream().filter(address -> !spares.contains(address)).limit(1),
                members.stream(),
                neverAdvertised.stream())
            .distinct()
            .map(address -> channelsByAddress.computeIfAbsent(address, transport::openChannel))
            .toList();
    unused.removeAll(channels);
    channelsByAddress.values().removeAll(unused);
    unused.forEach(channel -> scheduler.schedule(drainTimeout, channel::close));
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    channels.forEach(RpcChannel::close);
  }
}
