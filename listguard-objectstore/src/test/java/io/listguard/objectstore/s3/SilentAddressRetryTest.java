package io.listguard.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.net.InetAddresses;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.HostConnector;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A request to an address that accepts connections and never responds takes the idle timeout. */
class SilentAddressRetryTest {
  private static final InetAddress HEALTHY = InetAddresses.forString("127.0.0.1");
  private static final InetAddress SILENT = InetAddresses.forString("127.0.0.2");

  @AutoClose private final EventLoops loops = new EventLoops("test", 1);
  private final AtomicLong nanos = new AtomicLong();
  private final HostConnector connector =
      new HostConnector(
          "store.test",
          /* port= */ 0,
          HostConnector.Selection.ROUND_ROBIN,
          host -> new InetAddress[] {HEALTHY, SILENT},
          new Ticker() {
            @Override
            public long read() {
              return nanos.get();
            }
          });

  /** Returns the addresses of the next connections, without connecting. */
  private List<InetAddress> chooseAddresses(int count) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loops.getGroup())
            .channelFactory((ChannelFactory<Channel>) EventLoops::createSocket);
    List<InetAddress> addresses = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      connector
          .openConnection(
              bootstrap.handler(new ChannelInboundHandlerAdapter()),
              (socket, address) -> {
                addresses.add(address.getAddress());
                return socket.close();
              })
          .syncUninterruptibly();
    }
    return addresses;
  }

  @Test
  void addressGetsNoCallerUntilItHasResponded() {
    assertThat(chooseAddresses(2)).contains(SILENT);
    connector.recordFailure(SILENT);
    assertThat(chooseAddresses(4)).containsOnly(HEALTHY);

    nanos.addAndGet(Duration.ofMinutes(2).toNanos());

    assertThat(chooseAddresses(4)).as("addresses after two minutes").containsOnly(HEALTHY);
  }
}
