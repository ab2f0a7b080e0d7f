package io.listguard.verification.faults;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loopback TCP proxies between nodes. A blocked route holds its bytes and delivers them when it is
 * unblocked, as TCP retransmission does, so the end of a partition also delivers stale messages.
 */
final class ProxyNetwork implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ProxyNetwork.class);
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int ACCEPT_BACKLOG = 1024;

  /** The direction in which bytes flow, whichever node opened the connection. */
  record Route(String sender, String receiver) {
    boolean involvesProcess(String name) {
      return sender.equals(name) || receiver.equals(name);
    }

    Route reverse() {
      return new Route(receiver, sender);
    }
  }

  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("proxy-%d").build());
  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final Set<Socket> acceptedSockets = ConcurrentHashMap.newKeySet();
  private final Map<Route, Duration> delays = new ConcurrentHashMap<>();
  private volatile Function<Route, Duration> extraDelays = route -> Duration.ZERO;
  private Predicate<Route> blockedRoutes = route -> false;

  /** Returns an address at which {@code route.sender()} reaches {@code targetPort}. */
  HostAndPort addProxy(Route route, int targetPort) throws IOException {
    var listener = new ServerSocket(0, ACCEPT_BACKLOG, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    threads.execute(() -> acceptConnections(listener, route, targetPort));
    return HostAndPort.fromParts(
        listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  /** Delays each chunk of bytes on {@code route}, which also limits its throughput. */
  void delayRoute(Route route, Duration delay) {
    delays.put(route, delay);
  }

  /** Adds a delay that {@code extraDelays} draws for each chunk of bytes. */
  void setExtraDelays(Function<Route, Duration> extraDelays) {
    this.extraDelays = extraDelays;
  }

  /** Replaces the set of blocked routes. */
  synchronized void blockRoutes(Predicate<Route> routes) {
    blockedRoutes = routes;
    notifyAll();
  }

  void unblockRoutes() {
    blockRoutes(route -> false);
  }

  /** Closes every connection, which loses the bytes in flight. */
  void resetConnections() throws IOException {
    for (Socket socket : acceptedSockets) {
      socket.close();
    }
  }

  private void acceptConnections(ServerSocket listener, Route route, int targetPort) {
    try {
      while (true) {
        Socket accepted = listener.accept();
        threads.execute(() -> forwardConnection(accepted, route, targetPort));
      }
    } catch (IOException | RejectedExecutionException e) {
      LOG.debug("The proxy of {} stopped", route, e);
    }
  }

  private void forwardConnection(Socket accepted, Route route, int targetPort) {
    acceptedSockets.add(accepted);
    try (accepted;
        var target = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      threads.execute(() -> copyBytes(target, accepted, route.reverse()));
      copyBytes(accepted, target, route);
    } catch (IOException | RejectedExecutionException e) {
      LOG.debug("Cannot connect to port {} for {}", targetPort, route, e);
    } finally {
      acceptedSockets.remove(accepted);
    }
  }

  private void copyBytes(Socket source, Socket destination, Route route) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      while (true) {
        int byteCount = source.getInputStream().read(buffer);
        TimeUnit.NANOSECONDS.sleep(
            delays.getOrDefault(route, Duration.ZERO).plus(extraDelays.apply(route)).toNanos());
        awaitUnblocked(route);
        if (byteCount < 0 || source.isClosed()) {
          return;
        }
        destination.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException e) {
      LOG.debug("A connection of {} closed", route, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void awaitUnblocked(Route route) throws InterruptedException {
    while (blockedRoutes.test(route)) {
      wait();
    }
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    resetConnections();
    threads.shutdownNow();
  }
}
