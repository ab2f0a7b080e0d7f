package io.listguard.protocol.rpc;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Daemon network threads that any number of transports and servers can share. */
public final class EventLoops implements AutoCloseable {
  private static final boolean USE_EPOLL = Epoll.isAvailable();

  private final EventLoopGroup group;
  private final List<PacedEventLoop> loops;
  private final LoopBalancer balancer;

  /**
   * Netty's epoll transport accepts one connection per iteration of a loop. A busy loop would take
   * seconds over the clients of a failed node (journal/038-failover-at-peak.md).
   */
  private final EventLoopGroup acceptor;

  private final Map<EventLoop, TimeoutTicker> tickers = new ConcurrentHashMap<>();
  private final Map<EventLoop, LargeReplyQueue> largeReplies = new ConcurrentHashMap<>();

  private static final class Shared {
    static final EventLoops INSTANCE =
        new EventLoops("listguard-rpc", Math.min(8, Runtime.getRuntime().availableProcessors()));
  }

  public EventLoops(String name, int threadCount) {
    this(name, threadCount, Duration.ZERO);
  }

  /**
   * Creates loops that poll their sockets once per {@code pollInterval}, unless that is zero. It
   * saves wake-ups, and delays each event by up to that time.
   */
  public EventLoops(String name, int threadCount, Duration pollInterval) {
    group = createGroup(name, threadCount, pollInterval);
    loops = ImmutableList.copyOf(Iterables.filter(group, PacedEventLoop.class));
    balancer = new LoopBalancer(loops);
    acceptor = createGroup(name + "-accept", 1, Duration.ZERO);
  }

  /**
   * Creates loops of which only as many get work as the load needs. While they have {@code
   * minPacedCallerCount} callers in 100 ms, they poll once per {@code busyPollInterval}, unless
   * that is zero.
   */
  public static EventLoops createBalanced(
      String name, int maxThreadCount, Duration busyPollInterval, int minPacedCallerCount) {
    var loops = new EventLoops(name, maxThreadCount);
    loops.balancer.start(loops.acceptor, busyPollInterval, minPacedCallerCount);
    return loops;
  }

  private static EventLoopGroup createGroup(String name, int threadCount, Duration pollInterval) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name, /* daemon= */ true),
        USE_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory handlers, Object... unused) {
        return new PacedEventLoop(this, executor, handlers, pollInterval);
      }
    };
  }

  /** Returns the JVM-wide instance, which must not be closed. Its threads start on first use. */
  public static EventLoops getShared() {
    return Shared.INSTANCE;
  }

  public List<Executor> listLoops() {
    return ImmutableList.copyOf(group);
  }

  public LoopBalancer getBalancer() {
    return balancer;
  }

  public EventLoopGroup getGroup() {
    return group;
  }

  /** Returns the index in {@link #listLoops} of the calling loop, or -1 on another thread. */
  public int findCurrentIndex() {
    for (int index = 0; index < loops.size(); index++) {
      if (loops.get(index).inEventLoop()) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the calling loop, or else any. */
  public EventLoop chooseLoop() {
    int index = findCurrentIndex();
    return index >= 0 ? loops.get(index) : group.next();
  }

  /** Returns a future that completes on {@link #chooseLoop}, and so wakes no other thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
  public CompletableFuture<Void> sleep(Duration delay) {
    var elapsed = new CompletableFuture<Void>();
    chooseLoop().schedule(() -> elapsed.complete(null), delay.toNanos(), TimeUnit.NANOSECONDS);
    return elapsed;
  }

  LargeReplyQueue getLargeReplyQueue(EventLoop loop) {
    return largeReplies.computeIfAbsent(loop, LargeReplyQueue::new);
  }

  TimeoutTicker getTicker(EventLoop loop) {
    return tickers.computeIfAbsent(loop, TimeoutTicker::new);
  }

  public static Channel createSocket() {
    return USE_EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  /** Listens on {@code address}, and passes each accepted socket to {@code initializer}. */
  public Channel openListener(
      HostAndPort address, @Nullable SslContext tls, Consumer<Channel> initializer)
      throws IOException {
    return openListener(address, tls, Integer.MAX_VALUE, initializer);
  }

  /** As the other form, but closes a new socket at once while {@code maxSocketCount} are open. */
  public Channel openListener(
      HostAndPort address,
      @Nullable SslContext tls,
      int maxSocketCount,
      Consumer<Channel> initializer)
      throws IOException {
    var childHandler =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel socket) {
            if (tls != null) {
              socket.pipeline().addLast(tls.newHandler(socket.alloc()));
            }
            initializer.accept(socket);
          }
        };
    ChannelFuture bound =
        new ServerBootstrap()
            .group(acceptor, group)
            .channelFactory((ChannelFactory<ServerChannel>) EventLoops::createServerSocket)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .handler(new AcceptLimiter(maxSocketCount))
            .childHandler(childHandler)
            .bind(address.getHost(), address.getPort())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "Cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    return bound.channel();
  }

  private static ServerChannel createServerSocket() {
    return USE_EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  /** Returns the IP address at the other end of an accepted {@code socket}. */
  public static String getRemoteHost(Channel socket) {
    return ((InetSocketAddress) socket.remoteAddress()).getHostString();
  }

  /** Closes every connection and waits for the threads to end. */
  @Override
  public void close() {
    for (EventLoopGroup threads : List.of(acceptor, group)) {
      threads.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
