package io.listguard.verification.scale;

import com.google.common.base.Joiner;
import com.google.common.net.HostAndPort;
import io.listguard.launcher.ClusterProcess;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.server.NodeSettings;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Loopback TCP proxies that delay each byte by half of a round trip. They keep reading meanwhile,
 * so the delay does not limit throughput.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its socket.
final class DelayProxy implements AutoCloseable {
  private final EventLoops loops = new EventLoops("delay-proxy", 4);
  private final long delayNanos;

  DelayProxy(Duration roundTrip) {
    delayNanos = roundTrip.toNanos() / 2;
  }

  /** Makes each node, from its next start, reach the others through this proxy. */
  void routePeers(List<ClusterProcess> nodes) throws IOException {
    Map<Integer, HostAndPort> proxies = new TreeMap<>();
    for (var peer : nodes.get(0).getSettings().get(NodeSettings.PEERS).entrySet()) {
      proxies.put(peer.getKey(), addListener(peer.getValue()));
    }
    for (ClusterProcess node : nodes) {
      Map<Integer, HostAndPort> peers = new TreeMap<>(proxies);
      peers.put(
          node.getSettings().get(NodeSettings.NODE_ID),
          node.getSettings().get(NodeSettings.PEER_ADDRESS));
      node.updateSettings(
          Map.of(NodeSettings.PEERS.key(), Joiner.on(',').withKeyValueSeparator('=').join(peers)));
    }
  }

  /** Returns an address that forwards to {@code target}. */
  HostAndPort addListener(HostAndPort target) throws IOException {
    Channel listener =
        loops.openListener(
            HostAndPort.fromParts(target.getHost(), 0),
            null,
            accepted -> connectTarget(accepted, target));
    return HostAndPort.fromParts(
        target.getHost(), ((InetSocketAddress) listener.localAddress()).getPort());
  }

  private void connectTarget(Channel accepted, HostAndPort target) {
    accepted.config().setAutoRead(false);
    new Bootstrap()
        .group(accepted.eventLoop())
        .channelFactory((ChannelFactory<Channel>) EventLoops::createSocket)
        .handler(new Forwarder(accepted))
        .connect(target.getHost(), target.getPort())
        .addListener(
            (ChannelFutureListener)
                connection -> {
                  if (connection.isSuccess()) {
                    accepted.pipeline().addLast(new Forwarder(connection.channel()));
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

  /** Both sockets are on one event loop, whose timers of equal delay run in order. */
  private final class Forwarder extends ChannelInboundHandlerAdapter {
    private final Channel otherSocket;

    Forwarder(Channel otherSocket) {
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
      otherSocket.eventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }
  }
}
