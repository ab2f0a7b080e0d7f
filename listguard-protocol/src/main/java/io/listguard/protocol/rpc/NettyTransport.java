package io.listguard.protocol.rpc;

import com.google.common.net.HostAndPort;
import io.listguard.protocol.wire.Handshake;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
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
    return createChannel(address, loop, Handshake.newBuilder());
  }

  /**
   * As {@link #openChannel}, for an index node that sends its requests in bursts. A reply leaves
   * with those of the next burst, or after {@code maxReplyDelay}, which may be zero.
   */
  public RpcChannel openBatchChannel(HostAndPort address, EventLoop loop, Duration maxReplyDelay) {
    int delayMicros = Math.toIntExact(TimeUnit.MICROSECONDS.convert(maxReplyDelay));
    return createChannel(address, loop, Handshake.newBuilder().setMaxReplyDelayMicros(delayMicros));
  }

  @Override
  public RpcChannel openControlChannel(HostAndPort address) {
    return createChannel(
        address, eventLoops.getGroup().next(), Handshake.newBuilder().setControl(true));
  }

  private RpcChannel createChannel(HostAndPort address, EventLoop loop, Handshake.Builder options) {
    Handshake handshake =
        options
            .setMinWireVersion(WireVersions.CURRENT.min())
            .setMaxWireVersion(WireVersions.CURRENT.max())
            .setToken(token)
            .build();
    return new NettyChannel(eventLoops, loop, address, handshake, tls, heartbeatTimeout);
  }
}
