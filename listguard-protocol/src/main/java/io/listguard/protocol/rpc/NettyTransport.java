package io.listguard.protocol.rpc;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Opens TCP channels that authenticate with one token. It owns no resources. */
public final class NettyTransport implements RpcTransport {
  public static final Duration DEFAULT_HEARTBEAT_TIMEOUT = Duration.ofSeconds(1);

  private final EventLoops eventLoops;
  private final String token;
  private final @Nullable SslContext tls;
  private final Duration heartbeatTimeout;

  /** Creates a transport without TLS on the JVM's shared event loops. */
  public NettyTransport(String token) {
    this(EventLoops.getShared(), token, null, DEFAULT_HEARTBEAT_TIMEOUT);
  }

  /**
   * Creates a transport.
   *
   * @param tls from {@link Tls#createClientContext}, or null for plain TCP
   * @param heartbeatTimeout how long a server may send nothing, despite pings, before its calls
   *     fail. A slow handler does not count, because the server's event loop answers pings.
   */
  public NettyTransport(
      EventLoops eventLoops, String token, @Nullable SslContext tls, Duration heartbeatTimeout) {
    this.eventLoops = eventLoops;
    this.token = token;
    this.tls = tls;
    this.heartbeatTimeout = heartbeatTimeout;
  }

  @Override
  public RpcChannel openChannel(HostAndPort address) {
    return openChannel(address, eventLoops.getGroup().next());
  }

  /** Opens a channel on {@code loop}, so that calls from that loop involve no other thread. */
  public RpcChannel openChannel(HostAndPort address, EventLoop loop) {
    return new NettyChannel(
        eventLoops, loop, address, token, tls, heartbeatTimeout, /* control= */ false);
  }

  @Override
  public RpcChannel openControlChannel(HostAndPort address) {
    EventLoop loop = eventLoops.getGroup().next();
    return new NettyChannel(
        eventLoops, loop, address, token, tls, heartbeatTimeout, /* control= */ true);
  }
}
