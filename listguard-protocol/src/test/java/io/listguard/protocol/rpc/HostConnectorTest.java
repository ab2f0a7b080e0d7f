package io.listguard.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.net.InetAddresses;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HostConnectorTest {
  private static final InetAddress FIRST = InetAddresses.forString("127.0.0.2");
  private static final InetAddress SECOND = InetAddresses.forString("127.0.0.1");

  @AutoClose private final EventLoops loops = new EventLoops("test", 1);
  @AutoClose private final ServerSocket server = new ServerSocket(0, 50, SECOND);
  private final AtomicLong nanos = new AtomicLong();
  private volatile CompletableFuture<InetAddress[]> answer = new CompletableFuture<>();
  private final HostConnector connector =
      new HostConnector(
          "store.test",
          server.getLocalPort(),
          HostConnector.Selection.ROUND_ROBIN,
          host -> answer.join(),
          new Ticker() {
            @Override
            public long read() {
              return nanos.get();
            }
          });

  HostConnectorTest() throws IOException {}

  private ChannelFuture openConnection() {
    return connector.openConnection(
        new Bootstrap()
            .group(loops.getGroup())
            .channelFactory((ChannelFactory<Channel>) EventLoops::createSocket)
            .handler(new ChannelInboundHandlerAdapter()),
        Channel::connect);
  }

  private List<InetAddress> chooseAddresses(int count) {
    return Stream.generate(connector::chooseAddress)
        .limit(count)
        .map(CompletableFuture::join)
        .toList();
  }

  @Test
  void slowLookupBlocksNoEventLoop() throws Exception {
    ChannelFuture attempt = openConnection();
    for (int i = 0; i < 3; i++) {
      loops.getGroup().submit(() -> {}).get(30, SECONDS);
    }
    assertThat(attempt.isDone()).isFalse();

    answer.complete(new InetAddress[] {SECOND});
    assertThat(attempt.await().isSuccess()).isTrue();
  }

  @Test
  void lastAddressesServeWhileALookupHangs() {
    answer.complete(new InetAddress[] {SECOND});
    assertThat(chooseAddresses(1)).containsExactly(SECOND);
    answer = new CompletableFuture<>();
    nanos.addAndGet(Duration.ofHours(1).toNanos());

    assertThat(connector.chooseAddress()).isCompletedWithValue(SECOND);
    answer.cancel(false);
    assertThat(chooseAddresses(3)).containsOnly(SECOND);
  }

  @Test
  void connectionsRotateOverAddressesAndSkipOneThatFailed() throws InterruptedException {
    answer.complete(new InetAddress[] {FIRST, SECOND});
    assertThat(chooseAddresses(4)).containsExactly(FIRST, SECOND, FIRST, SECOND);

    assertThat(openConnection().await().isSuccess()).isFalse();
    assertThat(connector.hasUsableAddress()).isTrue();
    assertThat(chooseAddresses(4)).containsOnly(SECOND);
    nanos.addAndGet(HostConnector.FAILURE_PENALTY.multipliedBy(2).toNanos());
    assertThat(chooseAddresses(2)).contains(FIRST);
  }
}
