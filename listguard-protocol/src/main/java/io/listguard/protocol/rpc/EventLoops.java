package io.listguard.protocol.rpc;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Daemon network threads that any number of transports and servers can share. */
public final class EventLoops implements AutoCloseable {
  private static final boolean USE_EPOLL = Epoll.isAvailable();

  private final EventLoopGroup group;
  private final Map<EventLoop, TimeoutTicker> tickers = new ConcurrentHashMap<>();

  private static final class Shared {
    static final EventLoops INSTANCE =
        new EventLoops("listguard-rpc", Runtime.getRuntime().availableProcessors());
  }

  public EventLoops(String name, int threadCount) {
    group =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory(name, /* daemon= */ true),
            USE_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** Returns the JVM-wide instance, which must not be closed. Its threads start on first use. */
  public static EventLoops getShared() {
    return Shared.INSTANCE;
  }

  EventLoopGroup getGroup() {
    return group;
  }

  TimeoutTicker getTicker(EventLoop loop) {
    return tickers.computeIfAbsent(loop, TimeoutTicker::new);
  }

  static Channel createSocket() {
    return USE_EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  static ServerChannel createServerSocket() {
    return USE_EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  /** Closes every connection and waits for the threads to end. */
  @Override
  public void close() {
    group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
