package io.listguard.protocol.rpc;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.listguard.common.Futures;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects to one host name. It looks the name up on another thread, keeps the last addresses while
 * lookups are slow or fail, and skips an address at which a connection has failed for a minute. It
 * skips a silent address until that has responded.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure reaches the returned promise.
public final class HostConnector {
  static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);
  static final Duration FAILURE_PENALTY = Duration.ofMinutes(1);

  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(15);
  private static final Executor LOOKUP_THREADS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("name-lookup-%d").build());

  /** How a connection's address is chosen among those that have not failed. */
  public enum Selection {
    FIRST,
    /** Rotates among the addresses of the first one's IP version. */
    ROUND_ROBIN
  }

  /** May block. */
  public interface NameService {
    InetAddress[] findAddresses(String host) throws UnknownHostException;
  }

  private final String host;
  private final int port;
  private final Selection selection;
  private final NameService names;
  private final Ticker ticker;
  private final boolean isLiteral;

  // Guarded by this.
  private final Map<InetAddress, Long> failureNanos = new HashMap<>();

  /** When each silent address last timed out or was probed. */
  private final Map<InetAddress, Long> silenceNanos = new ConcurrentHashMap<>();

  private List<InetAddress> addresses;
  private @Nullable CompletableFuture<Void> lookup;
  private long lookupNanos;
  private int rotation;

  public HostConnector(String host, int port, Selection selection) {
    this(host, port, selection, InetAddress::getAllByName, Ticker.systemTicker());
  }

  public HostConnector(
      String host, int port, Selection selection, NameService names, Ticker ticker) {
    this.host = host;
    this.port = port;
    this.selection = selection;
    this.names = names;
    this.ticker = ticker;
    isLiteral = InetAddresses.isInetAddress(host);
    addresses = isLiteral ? List.of(InetAddresses.forString(host)) : List.of();
  }

  /**
   * Registers a socket of {@code bootstrap}, and passes it to {@code connector} with an address, on
   * its event loop. After a failure the caller closes the socket.
   */
  public ChannelFuture openConnection(
      Bootstrap bootstrap, BiFunction<Channel, InetSocketAddress, ChannelFuture> connector) {
    return openConnection(bootstrap, this::chooseAddress, connector);
  }

  /** As {@link #openConnection}, to a result of {@link #takeAddressToProbe}. */
  public ChannelFuture openProbe(
      Bootstrap bootstrap,
      InetAddress address,
      BiFunction<Channel, InetSocketAddress, ChannelFuture> connector) {
    return openConnection(bootstrap, () -> CompletableFuture.completedFuture(address), connector);
  }

  private ChannelFuture openConnection(
      Bootstrap bootstrap,
      Supplier<CompletableFuture<InetAddress>> addressSource,
      BiFunction<Channel, InetSocketAddress, ChannelFuture> connector) {
    ChannelFuture registration = bootstrap.register();
    if (registration.cause() != null) {
      return registration;
    }
    Channel socket = registration.channel();
    ChannelPromise connected = socket.newPromise();
    registration.addListener(
        registered -> {
          if (!registered.isSuccess()) {
            connected.tryFailure(registered.cause());
            return;
          }
          Futures.addCallback(
              addressSource
                  .get()
                  .thenAcceptAsync(
                      address ->
                          connector
                              .apply(socket, new InetSocketAddress(address, port))
                              .addListener(
                                  attempt -> {
                                    if (attempt.isSuccess()) {
                                      recordSuccess(address);
                                      connected.trySuccess();
                                    } else {
                                      recordConnectFailure(address);
                                      connected.tryFailure(attempt.cause());
                                    }
                                  }),
                      socket.eventLoop()),
              unused -> {},
              connected::tryFailure);
        });
    return connected;
  }

  /** Returns whether the name has an address at which no connection has failed recently. */
  public synchronized boolean hasUsableAddress() {
    return addresses.stream().anyMatch(this::isUsable);
  }

  synchronized CompletableFuture<InetAddress> chooseAddress() {
    if (isLiteral) {
      return CompletableFuture.completedFuture(addresses.get(0));
    }
    if (lookup == null
        || (lookup.isDone()
            && (addresses.isEmpty() || ticker.read() - lookupNanos > REFRESH_INTERVAL.toNanos()))) {
      lookupNanos = ticker.read();
      lookup = CompletableFuture.runAsync(this::lookUpAddresses, LOOKUP_THREADS);
    }
    return addresses.isEmpty()
        ? lookup
            .copy()
            .orTimeout(LOOKUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .thenApply(unused -> selectAddress())
        : CompletableFuture.completedFuture(selectAddress());
  }

  private void lookUpAddresses() {
    try {
      List<InetAddress> found = List.of(names.findAddresses(host));
      synchronized (this) {
        addresses = found;
        failureNanos.keySet().retainAll(found);
        silenceNanos.keySet().retainAll(found);
      }
    } catch (UnknownHostException e) {
      throw new CompletionException(e);
    }
  }

  private synchronized InetAddress selectAddress() {
    List<InetAddress> usable = addresses.stream().filter(this::isUsable).toList();
    if (usable.isEmpty()) {
      return addresses.get(Math.floorMod(rotation++, addresses.size()));
    }
    List<InetAddress> similar =
        usable.stream().filter(usable.get(0).getClass()::isInstance).toList();
    return similar.get(
        selection == Selection.FIRST ? 0 : Math.floorMod(rotation++, similar.size()));
  }

  private boolean isUsable(InetAddress address) {
    Long failedNanos = failureNanos.get(address);
    return !silenceNanos.containsKey(address)
        && (failedNanos == null || hasPenaltyEnded(failedNanos));
  }

  private boolean hasPenaltyEnded(long startNanos) {
    return ticker.read() - startNanos > FAILURE_PENALTY.toNanos();
  }

  /** Returns whether {@code address} has failed recently, and another has not. */
  public synchronized boolean shouldAvoid(InetAddress address) {
    return !isUsable(address) && hasUsableAddress();
  }

  /** Skips {@code address}, which connects but does not answer, until {@link #recordResponse}. */
  public void recordFailure(InetAddress address) {
    silenceNanos.put(address, ticker.read());
  }

  public void recordResponse(InetAddress address) {
    silenceNanos.remove(address);
  }

  /**
   * Returns each silent address once per {@link #FAILURE_PENALTY}, for a request that no caller
   * waits for. A sole address gets the callers' requests anyway.
   */
  public @Nullable InetAddress takeAddressToProbe() {
    if (silenceNanos.isEmpty()) {
      return null;
    }
    synchronized (this) {
      InetAddress due =
          Iterables.getFirst(Maps.filterValues(silenceNanos, this::hasPenaltyEnded).keySet(), null);
      return due != null && hasUsableAddress() && silenceNanos.replace(due, ticker.read()) != null
          ? due
          : null;
    }
  }

  private synchronized void recordConnectFailure(InetAddress address) {
    failureNanos.put(address, ticker.read());
  }

  private synchronized void recordSuccess(InetAddress address) {
    failureNanos.remove(address);
  }
}
