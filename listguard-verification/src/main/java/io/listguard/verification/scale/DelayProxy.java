package io.listguard.verification.scale;

import com.google.common.base.Joiner;
import com.google.common.net.HostAndPort;
import io.listguard.launcher.ClusterProcess;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.server.NodeSettings;
import io.listguard.verification.faults.LinkFault;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Loopback TCP proxies that delay each byte by half of a round trip. They keep reading meanwhile,
 * so the delay does not limit throughput.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its socket.
final class DelayProxy implements AutoCloseable {
  private static final int NO_NODE = -1;
  private static final long CUT_POLL_NANOS = Duration.ofMillis(20).toNanos();

  private final EventLoops loops = new EventLoops("delay-proxy", 4);
  private final long delayNanos;
  private volatile int faultyNodeId = NO_NODE;
  private volatile LinkFault fault = LinkFault.CUT;

  DelayProxy(Duration roundTrip) {
    delayNanos = roundTrip.toNanos() / 2;
  }

  /** Makes each node, from its next start, reach the others through this proxy. */
  void routePeers(List<ClusterProcess> nodes) throws IOException {
    Map<Integer, HostAndPort> addresses = nodes.get(0).getSettings().get(NodeSettings.PEERS);
    for (ClusterProcess node : nodes) {
      int nodeId = node.getSettings().get(NodeSettings.NODE_ID);
      Map<Integer, HostAndPort> peers = new TreeMap<>(addresses);
      for (Map.Entry<Integer, HostAndPort> peer : peers.entrySet()) {
        if (peer.getKey() != nodeId) {
          peer.setValue(addListener(peer.getValue(), Set.of(nodeId, peer.getKey())));
        }
      }
      node.updateSettings(
          Map.of(NodeSettings.PEERS.key(), Joiner.on(',').withKeyValueSeparator('=').join(peers)));
    }
  }

  /** Gives every link of one node {@code linkFault}, until the result is closed. */
  Closeable injectFault(int nodeId, LinkFault linkFault) {
    fault = linkFault;
    faultyNodeId = nodeId;
    return () -> faultyNodeId = NO_NODE;
  }

  /** Returns an address that forwards to {@code target}. */
  HostAndPort addListener(HostAndPort target) throws IOException {
    return addListener(target, Set.of());
  }

  private HostAndPort addListener(HostAndPort target, Set<Integer> nodeIds) throws IOException {
    Channel listener =
        loops.openListener(
            HostAndPort.fromParts(target.getHost(), 0),
            null,
            accepted -> connectTarget(accepted, target, nodeIds));
    return HostAndPort.fromParts(
        target.getHost(), ((InetSocketAddress) listener.localAddress()).getPort());
  }

  private void connectTarget(Channel accepted, HostAndPort target, Set<Integer> nodeIds) {
    accepted.config().setAutoRead(false);
    new Bootstrap()
        .group(accepted.eventLoop())
        .channelFactory((ChannelFactory<Channel>) EventLoops::createSocket)
        .handler(new Forwarder(accepted, nodeIds))
        .connect(target.getHost(), target.getPort())
        .addListener(
            (ChannelFutureListener)
                connection -> {
                  if (connection.isSuccess()) {
                    accepted.pipeline().addLast(new Forwarder(connection.channel(), nodeIds));
                    accepted.config().setAutoRead(true);
                  } else {
                    accepted.close();
                  }
                });
  }

  double getCpuSeconds() {
    return loops.listLoops().stream()
            .map(
                loop ->
                    CompletableFuture.supplyAsync(
                        ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, loop))
            .mapToLong(CompletableFuture::join)
            .sum()
        / 1e9;
  }

  @Override
  public void close() {
    loops.close();
  }

  private record Delivery(long dueNanos, Runnable task) {}

  /** Both sockets are on one event loop. As in TCP, a late chunk holds up all later ones. */
  private final class Forwarder extends ChannelInboundHandlerAdapter {
    private final Channel otherSocket;
    private final Set<Integer> nodeIds;
    private final Queue<Delivery> deliveries = new ArrayDeque<>();

    Forwarder(Channel otherSocket, Set<Integer> nodeIds) {
      this.nodeIds = nodeIds;
      this.otherSocket = otherSocket;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      runAfterDelay(() -> otherSocket.writeAndFlush(bytes));
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      otherSocket.config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      runAfterDelay(
          () ->
              otherSocket
                  .writeAndFlush(Unpooled.EMPTY_BUFFER)
                  .addListener(ChannelFutureListener.CLOSE));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private void runAfterDelay(Runnable task) {
      long faultNanos = nodeIds.contains(faultyNodeId) ? fault.drawDelay().toNanos() : 0;
      deliveries.add(new Delivery(System.nanoTime() + delayNanos + faultNanos, task));
      if (deliveries.size() == 1) {
        runDueDeliveries();
      }
    }

    private void runDueDeliveries() {
      while (!deliveries.isEmpty()) {
        long waitNanos =
            fault == LinkFault.CUT && nodeIds.contains(faultyNodeId)
                ? CUT_POLL_NANOS
                : deliveries.element().dueNanos - System.nanoTime();
        if (waitNanos > 0) {
          otherSocket.eventLoop().schedule(this::runDueDeliveries, waitNanos, TimeUnit.NANOSECONDS);
          return;
        }
        deliveries.element().task.run();
        deliveries.remove();
      }
    }
  }
}
