package io.listguard.objectstore.s3;

import com.google.common.base.Ticker;
import io.listguard.common.Units;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.HostConnector;
import io.listguard.protocol.rpc.LoopBalancer;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keep-alive HTTP/1.1 connections to one endpoint.
 *
 * <p>Invariant: a request is written at most once, and its listener gets exactly one last call.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Socket failures reach Connection.abort.
final class HttpConnectionPool implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 2048;
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(15);
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;
  private static final int MAX_READ_BYTES = 256 << 10;

  /** This many small requests in a row use one event loop, so that a burst wakes one thread. */
  private static final int SMALL_REQUEST_RUN_LENGTH = 128;

  private static final int MAX_SMALL_BODY_BYTES = 16 << 10;

  /** Receives one response on an event loop. */
  interface ResponseListener {
    /** Until the last call, the listener may close {@code socket} or suspend its reading. */
    void onHeaders(HttpResponse response, Channel socket);

    void onContent(ByteBuf content);

    void onComplete();

    void onFailure(Throwable cause, boolean sent);
  }

  private static final ResponseListener PROBE_LISTENER =
      new ResponseListener() {
        @Override
        public void onHeaders(HttpResponse response, Channel socket) {}

        @Override
        public void onContent(ByteBuf content) {}

        @Override
        public void onComplete() {}

        @Override
        public void onFailure(Throwable cause, boolean sent) {}
      };

  private record Exchange(FullHttpRequest request, ResponseListener listener, long startNanos) {}

  private final String host;
  private final int port;
  private final @Nullable SslContext tls;
  private final @Nullable URI proxy;

  /** Connects to the proxy, if there is one. */
  private final HostConnector connector;

  private final Duration idleTimeout;
  private final int maxConnections;
  private final Duration queueTimeout;
  private final List<Shard> shards = new ArrayList<>();
  private final ShardGroup promptShards;
  private final ShardGroup backgroundShards;
  private volatile boolean closed;

  /** {@code backgroundLoops} may be {@code eventLoops}. Their connections share one limit. */
  HttpConnectionPool(S3Config config, EventLoops eventLoops, EventLoops backgroundLoops) {
    this(
        config,
        eventLoops,
        backgroundLoops,
        MAX_CONNECTIONS,
        QUEUE_TIMEOUT,
        InetAddress::getAllByName,
        Ticker.systemTicker());
  }

  HttpConnectionPool(
      S3Config config,
      EventLoops eventLoops,
      EventLoops backgroundLoops,
      int maxConnections,
      Duration queueTimeout,
      HostConnector.NameService names,
      Ticker ticker) {
    this.maxConnections = maxConnections;
    this.queueTimeout = queueTimeout;
    URI endpoint = config.getRequestEndpoint();
    proxy = config.proxy().orElse(null);
    idleTimeout = config.idleTimeout();
    boolean secure = endpoint.getScheme().equals("https");
    host = endpoint.getHost();
    port = endpoint.getPort() >= 0 ? endpoint.getPort() : secure ? 443 : 80;
    connector =
        new HostConnector(
            proxy == null ? host : proxy.getHost(),
            proxy == null ? port : proxy.getPort(),
            HostConnector.Selection.ROUND_ROBIN,
            names,
            ticker);
    try {
      tls =
          secure
              ? SslContextBuilder.forClient()
                  .trustManager(config.caCertificate().map(Path::toFile).orElse(null))
                  .endpointIdentificationAlgorithm("HTTPS")
                  .build()
              : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    promptShards = new ShardGroup(eventLoops);
    shards.addAll(promptShards.members);
    if (backgroundLoops.equals(eventLoops)) {
      backgroundShards = promptShards;
    } else {
      backgroundShards = new ShardGroup(backgroundLoops);
      shards.addAll(backgroundShards.members);
    }
  }

  void sendRequest(FullHttpRequest request, ResponseListener listener) {
    sendInGroup(promptShards, request, listener);
  }

  /** Sends on the background loops, unless all their connections are in use. */
  void sendBackgroundRequest(FullHttpRequest request, ResponseListener listener) {
    sendInGroup(backgroundShards, request, listener);
  }

  private void sendInGroup(ShardGroup group, FullHttpRequest request, ResponseListener listener) {
    Shard shard = group.chooseShard(request);
    var exchange = new Exchange(request, listener, System.nanoTime());
    shard.loop.execute(
        () -> {
          shard.waiting.add(exchange);
          shard.dispatchWaiting();
          shard.probeSilentAddress();
        });
  }

  @Override
  public void close() {
    closed = true;
    for (Shard shard : shards) {
      shard.loop.execute(
          () -> List.copyOf(shard.connections).forEach(open -> open.abort(createClosedError())));
    }
  }

  private ChannelFuture connectSocket(Channel socket, InetSocketAddress address) {
    if (proxy == null) {
      return socket.connect(address);
    }
    socket.pipeline().addFirst(createProxyHandler(proxy, address));
    return socket.connect(InetSocketAddress.createUnresolved(host, port));
  }

  private static HttpProxyHandler createProxyHandler(URI proxy, InetSocketAddress address) {
    if (proxy.getUserInfo() == null) {
      return new HttpProxyHandler(address);
    }
    String[] account = proxy.getUserInfo().split(":", 2);
    return new HttpProxyHandler(address, account[0], account.length > 1 ? account[1] : "");
  }

  private static IOException createClosedError() {
    return new IOException("the client is closed");
  }

  /** The shards of one set of event loops. */
  private final class ShardGroup {
    final List<Shard> members = new ArrayList<>();
    private final LoopBalancer balancer;
    private final AtomicInteger rotation = new AtomicInteger();

    ShardGroup(EventLoops eventLoops) {
      balancer = eventLoops.getBalancer();
      eventLoops.getGroup().forEach(loop -> members.add(new Shard((EventLoop) loop)));
    }

    /** Prefers the caller's own event loop, which needs no wake-up. */
    Shard chooseShard(FullHttpRequest request) {
      balancer.recordCaller();
      for (Shard shard : members) {
        if (shard.loop.inEventLoop() && !shard.full) {
          return shard;
        }
      }
      boolean small =
          !request.method().equals(HttpMethod.GET)
              && request.content().readableBytes() <= MAX_SMALL_BODY_BYTES;
      int position = rotation.addAndGet(small ? 1 : SMALL_REQUEST_RUN_LENGTH);
      int firstIndex =
          Math.floorMod(position / SMALL_REQUEST_RUN_LENGTH, balancer.getActiveCount());
      for (int offset = 0; offset < members.size(); offset++) {
        Shard shard = members.get((firstIndex + offset) % members.size());
        if (!shard.full) {
          return shard;
        }
      }
      return shards.stream()
          .filter(shard -> !shard.full)
          .findFirst()
          .orElse(members.get(firstIndex));
    }
  }

  /** The connections of one event loop, used only on that loop. */
  private final class Shard {
    final EventLoop loop;
    final Set<Connection> connections = new HashSet<>();
    final Deque<Connection> idle = new ArrayDeque<>();
    final Deque<Exchange> waiting = new ArrayDeque<>();
    boolean timeoutScheduled;

    /** Whether a new request would wait. Any thread may read it. */
    volatile boolean full;

    Shard(EventLoop loop) {
      this.loop = loop;
    }

    void dispatchWaiting() {
      while (!waiting.isEmpty()) {
        long waitedNanos = System.nanoTime() - waiting.element().startNanos;
        if (closed || waitedNanos > queueTimeout.toNanos()) {
          var cause = closed ? createClosedError() : new IOException("all connections are busy");
          waiting.remove().listener.onFailure(cause, /* sent= */ false);
        } else if (!idle.isEmpty() && idle.element().hasFailedAddress()) {
          idle.element().abort(new IOException("the address has failed"));
        } else if (!idle.isEmpty()) {
          idle.pop().startExchange(waiting.remove());
        } else if (canConnect()) {
          new Connection(this).connect(waiting.remove(), /* probedAddress= */ null);
        } else {
          scheduleTimeout(queueTimeout.toNanos() - waitedNanos);
          break;
        }
      }
      full = idle.isEmpty() && !canConnect();
    }

    /** Any response shows that the address works again, so the request needs no signature. */
    void probeSilentAddress() {
      InetAddress silent = !closed && canConnect() ? connector.takeAddressToProbe() : null;
      if (silent != null) {
        var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.HEAD, "/");
        request.headers().set(HttpHeaderNames.HOST, host + ":" + port);
        new Connection(this)
            .connect(new Exchange(request, PROBE_LISTENER, System.nanoTime()), silent);
      }
    }

    private boolean canConnect() {
      return connections.size() < maxConnections / shards.size();
    }

    /** Suspended streams can hold every connection without causing an event. */
    private void scheduleTimeout(long delayNanos) {
      if (!timeoutScheduled) {
        timeoutScheduled = true;
        loop.schedule(
            () -> {
              timeoutScheduled = false;
              dispatchWaiting();
            },
            delayNanos,
            TimeUnit.NANOSECONDS);
      }
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private final Shard shard;
    private @Nullable Channel socket;
    private @Nullable Exchange exchange;
    private @Nullable ChannelFuture requestWrite;
    private @Nullable InetAddress address;
    private boolean keepAlive;

    Connection(Shard shard) {
      this.shard = shard;
    }

    void connect(Exchange first, @Nullable InetAddress probedAddress) {
      exchange = first;
      shard.connections.add(this);
      Bootstrap bootstrap =
          new Bootstrap()
              .group(shard.loop)
              .channelFactory((ChannelFactory<Channel>) EventLoops::createSocket)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
              .option(
                  ChannelOption.RECVBUF_ALLOCATOR,
                  new AdaptiveRecvByteBufAllocator(4096, 16_384, MAX_READ_BYTES))
              .handler(createInitializer());
      BiFunction<Channel, InetSocketAddress, ChannelFuture> connectTo =
          (channel, remote) -> {
            address = remote.getAddress();
            return connectSocket(channel, remote);
          };
      ChannelFuture attempt =
          probedAddress == null
              ? connector.openConnection(bootstrap, connectTo)
              : connector.openProbe(bootstrap, probedAddress, connectTo);
      if (attempt.cause() != null) {
        // Without a socket, as when descriptors run out, a listener would run off the event loop.
        abort(attempt.cause());
        return;
      }
      socket = attempt.channel();
      attempt.addListener(
          result -> {
            if (!result.isSuccess()) {
              if (exchange != null && probedAddress == null && connector.hasUsableAddress()) {
                // Nothing was sent, so the request can go to another address.
                shard.waiting.addFirst(exchange);
                exchange = null;
              }
              abort(result.cause());
            } else if (exchange != null) {
              startExchange(first);
            }
          });
    }

    private ChannelInitializer<Channel> createInitializer() {
      return new ChannelInitializer<>() {
        @Override
        protected void initChannel(Channel channel) {

          if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc(), host, port));
          }
          channel
              .pipeline()
              .addLast(
                  new IdleStateHandler(
                      /* observeOutput= */ true,
                      0,
                      0,
                      idleTimeout.toNanos() / 2,
                      TimeUnit.NANOSECONDS),
                  new HttpClientCodec(4096, 65_536, MAX_READ_BYTES),
                  Connection.this);
        }
      };
    }

    boolean hasFailedAddress() {
      return address != null && connector.shouldAvoid(address);
    }

    /** A hung server accepts connections, so only its silence shows that it has failed. */
    private void recordSilence() {
      if (address != null && exchange != null) {
        connector.recordFailure(address);
      }
    }

    void startExchange(Exchange next) {
      exchange = next;

      requestWrite =
          Objects.requireNonNull(socket)
              .writeAndFlush(next.request)
              .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      Exchange current = exchange;
      if (current == null || message.decoderResult().isFailure()) {
        abort(new IOException("the response is malformed", message.decoderResult().cause()));
        return;
      }
      if (message instanceof HttpResponse response) {
        connector.recordResponse(Objects.requireNonNull(address));
        keepAlive = HttpUtil.isKeepAlive(response);
        current.listener.onHeaders(response, context.channel());
      }
      if (message instanceof HttpContent chunk) {
        current.listener.onContent(chunk.content());
      }
      if (message instanceof LastHttpContent) {
        exchange = null;
        // A refusal can arrive while the body is still being written.
        if (keepAlive && requestWrite != null && requestWrite.isSuccess()) {
          context.channel().config().setAutoRead(true);
          shard.idle.push(this);
          shard.dispatchWaiting();
        } else {
          context.close();
        }
        current.listener.onComplete();
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      // The first event ignores a slow write's progress, so a request fails only at the second.
      if (event instanceof IdleStateEvent idle
          && (exchange == null || (!idle.isFirst() && context.channel().config().isAutoRead()))) {
        recordSilence();
        abort(new IOException("no response for " + Units.formatDuration(idleTimeout)));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      abort(new IOException("the connection was closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof SslHandshakeTimeoutException) {
        recordSilence();
      }
      abort(cause);
    }

    void abort(Throwable cause) {
      if (!shard.connections.remove(this)) {
        return;
      }
      shard.idle.remove(this);
      if (socket != null && socket.isRegistered()) {
        socket.close();
      }
      Exchange failed = exchange;
      exchange = null;
      if (failed != null) {
        failed.listener.onFailure(cause, /* sent= */ requestWrite != null);
      }
      shard.loop.execute(shard::dispatchWaiting);
    }
  }
}
