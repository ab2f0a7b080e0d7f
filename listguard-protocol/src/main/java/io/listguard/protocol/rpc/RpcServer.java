package io.listguard.protocol.rpc;

import com.google.common.math.IntMath;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Principal;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Listens on one TCP port, and passes the requests of authenticated connections to handlers. */
public final class RpcServer implements AutoCloseable {
  static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  /** This many connections past the limit are told the reason. Further ones are just closed. */
  static final int MAX_REFUSED_CONNECTIONS = 64;

  /** A connection with more unsent reply bytes is not read until its caller has caught up. */
  private static final WriteBufferWaterMark WRITE_BUFFER_LIMITS =
      new WriteBufferWaterMark(4 << 20, 8 << 20);

  /** Runs on an event loop, and refuses a token by throwing a {@link RequestException}. */
  public interface Authenticator {
    Principal authenticate(String token);

    /** Is called once when a connection closes whose token was accepted. */
    default void handleDisconnect(Principal principal) {}
  }

  record Route<Q extends MessageLite, R extends MessageLite>(
      RpcService service, Parser<Q> parser, RpcHandler<Q, R> handler) {

    CompletableFuture<RpcMessage<R>> dispatch(
        Principal principal, byte[] message, List<ByteBuffer> attachments) {
      Function<Q, CompletableFuture<RpcMessage<R>>> action =
          request -> handler.handle(principal, new RpcMessage<>(request, attachments));
      try {
        return parser instanceof BudgetedParser<Q> budgeted
            ? budgeted.parseAndRun(message, action)
            : action.apply(parser.parseFrom(message));
      } catch (InvalidProtocolBufferException e) {
        return CompletableFuture.failedFuture(
            new RequestException(
                ErrorCode.INVALID_ARGUMENT, "Malformed request: " + e.getMessage()));
      } catch (RuntimeException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
  }

  /** What all connections of one server share. */
  record Context(
      Authenticator authenticator,
      Map<Integer, Route<?, ?>> routesByFrameType,
      RpcLimits limits,
      WireVersions wireVersions,
      ReplyBudget replyBudget,
      ChannelGroup connections,
      AtomicLong inFlightBytes,
      AtomicBoolean avoided,
      EventLoops loops,
      EventLoops controlLoops) {}

  private final Channel listener;
  private final Context context;

  private RpcServer(Channel listener, Context context) {
    this.listener = listener;
    this.context = context;
  }

  public static Builder builder(EventLoops eventLoops, Authenticator authenticator) {
    return new Builder(eventLoops, authenticator);
  }

  public HostAndPort getAddress() {
    var address = (InetSocketAddress) listener.localAddress();
    return HostAndPort.fromParts(address.getHostString(), address.getPort());
  }

  public int getConnectionCount() {
    return context.connections.size();
  }

  /** Tells all callers whether to prefer other servers. Their requests are served either way. */
  public void setAvoided(boolean avoided) {
    if (context.avoided.getAndSet(avoided) != avoided) {
      for (Channel socket : context.connections) {
        ServerConnection connection = socket.pipeline().get(ServerConnection.class);
        if (connection != null) {
          connection.sendPong();
        }
      }
    }
  }

  /** Closes the port and every connection, but not the event loops. */
  @Override
  public void close() {
    listener.close().syncUninterruptibly();
    context.connections.close().awaitUninterruptibly();
  }

  /** Configures and starts a server. */
  public static final class Builder {
    private final EventLoops eventLoops;
    private final Authenticator authenticator;
    private final Map<Integer, Route<?, ?>> routes = new HashMap<>();
    private EventLoops controlLoops;
    private EventLoops handshakeLoops;
    private RpcLimits limits = RpcLimits.DEFAULTS;
    private WireVersions wireVersions = WireVersions.CURRENT;
    private ReplyBudget replyBudget = ReplyBudget.UNLIMITED;
    private @Nullable SslContext tls;

    private Builder(EventLoops eventLoops, Authenticator authenticator) {
      this.eventLoops = eventLoops;
      this.controlLoops = eventLoops;
      this.handshakeLoops = eventLoops;
      this.authenticator = authenticator;
    }

    /** Every service but {@link RpcService#CLIENT} requires {@link Principal#getIndexNode}. */
    @CanIgnoreReturnValue
    public <Q extends MessageLite, R extends MessageLite> Builder addService(
        RpcService service, Parser<Q> requestParser, RpcHandler<Q, R> handler) {
      routes.put(service.frameType, new Route<>(service, requestParser, handler));
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setLimits(RpcLimits limits) {
      this.limits = limits;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setReplyBudget(ReplyBudget replyBudget) {
      this.replyBudget = replyBudget;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setWireVersions(WireVersions wireVersions) {
      this.wireVersions = wireVersions;
      return this;
    }

    /** Sets the loops that serve each {@link RpcTransport#openControlChannel} of an index node. */
    @CanIgnoreReturnValue
    public Builder setControlLoops(EventLoops controlLoops) {
      this.controlLoops = controlLoops;
      return this;
    }

    /** Sets the loops that a connection stays on until its TLS handshake and token are checked. */
    @CanIgnoreReturnValue
    public Builder setHandshakeLoops(EventLoops handshakeLoops) {
      this.handshakeLoops = handshakeLoops;
      return this;
    }

    /** Takes a context from {@link Tls#createServerContext}, or null for plain TCP. */
    @CanIgnoreReturnValue
    public Builder setTls(@Nullable SslContext tls) {
      this.tls = tls;
      return this;
    }

    /** Starts listening. Port 0 selects a free port. */
    public RpcServer start(HostAndPort address) throws IOException {
      var context =
          new Context(
              authenticator,
              Map.copyOf(routes),
              limits,
              wireVersions,
              replyBudget,
              new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true),
              new AtomicLong(),
              new AtomicBoolean(),
              eventLoops,
              controlLoops);
      var connectionCount = new AtomicInteger();
      Channel listener =
          handshakeLoops.openListener(
              address,
              tls,
              IntMath.saturatedAdd(limits.maxConnections(), MAX_REFUSED_CONNECTIONS),
              socket -> {
                context.connections.add(socket);
                socket.config().setWriteBufferWaterMark(WRITE_BUFFER_LIMITS);

                socket
                    .pipeline()
                    .addLast(
                        new ServerConnection(context, socket, connectionCount.getAndIncrement()));
              });
      return new RpcServer(listener, context);
    }
  }
}
