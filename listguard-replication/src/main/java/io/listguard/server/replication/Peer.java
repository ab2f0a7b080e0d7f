package io.listguard.server.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.net.HostAndPort;
import io.listguard.common.Futures;
import io.listguard.protocol.rpc.AdaptiveTimeout;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcException;
import io.listguard.protocol.rpc.RpcTransport;
import io.listguard.server.replication.proto.NodeState;
import io.listguard.server.replication.proto.RaftRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections to one node, and its failure detector for all groups. */
final class Peer {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

  static final Duration PING_INTERVAL = Duration.ofMillis(50);

  /** Bounds the effect of one garbage collection on the smoothed round-trip time. */
  private static final long MAX_SAMPLE_NANOS = Duration.ofMillis(10).toNanos();

  private static final int MAX_REPEAT_COUNT = 3;
  private static final int SMOOTHING_SAMPLE_COUNT = 8;

  private final int nodeId;

  // Separate, so that pings, votes and confirmations never queue behind megabytes of entries.
  private final RpcChannel controlChannel;
  private final RpcChannel dataChannel;

  private final PingHistory history = new PingHistory();

  // Guarded by this.
  private final AdaptiveTimeout pingTimeout;
  private boolean pingInFlight;
  private long pingAgeNanos;
  private long timeoutNanos;
  private @Nullable NodeState previousReply;

  private volatile long roundTripNanos;
  private volatile @Nullable NodeState state;
  private volatile String description = "not contacted yet";
  private volatile long downSinceNanos = System.nanoTime();

  Peer(int nodeId, RpcTransport transport, HostAndPort address, AdaptiveTimeout pingTimeout) {
    this.nodeId = nodeId;
    this.controlChannel = transport.openControlChannel(address);
    this.pingTimeout = pingTimeout;
    this.dataChannel = transport.openChannel(address);
  }

  RpcChannel getChannel(RaftRequest.Type type) {
    return switch (type) {
      case APPEND_ENTRIES, GET_FILE -> dataChannel;
      default -> controlChannel;
    };
  }

  /** Returns the reply to the last ping, or null if that failed or a later one is late. */
  @Nullable NodeState getState() {
    return state;
  }

  /** Returns whether no ping has succeeded for {@code duration}. */
  boolean isDownFor(Duration duration) {
    return state == null
        && Duration.ofNanos(System.nanoTime() - downSinceNanos).compareTo(duration) > 0;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  String getDescription() {
    return description;
  }

  PingHistory getHistory() {
    return history;
  }

  /**
   * Sends a ping unless one is in flight, and takes the node for down if that one is late. It is
   * called once per {@link #PING_INTERVAL}. Counting those calls excludes pauses of this process.
   */
  void refreshState(Supplier<CompletableFuture<NodeState>> ping) {
    if (startPing(System.nanoTime())) {
      sendPing(ping, 0);
    }
  }

  /** After a slow ping, each interval has several, which find packet loss sooner. */
  private void sendPing(Supplier<CompletableFuture<NodeState>> ping, int repeatCount) {
    long startNanos = System.nanoTime();
    Futures.addCallback(
        ping.get(),
        reply -> {
          if (recordReply(reply, startNanos, repeatCount)) {
            sendPing(ping, repeatCount + 1);
          }
        },
        failure -> recordFailure(Futures.unwrap(failure)));
  }

  private synchronized boolean startPing(long nowNanos) {
    if (!pingInFlight) {
      pingInFlight = true;
      pingAgeNanos = 0;
      timeoutNanos = pingTimeout.getTimeoutNanos(nowNanos);
      return true;
    }
    pingAgeNanos += PING_INTERVAL.toNanos();
    if (pingAgeNanos >= timeoutNanos && state != null) {
      setState(null, "unreachable: no reply to a ping for " + pingAgeNanos / 1_000_000 + " ms");
    }
    return false;
  }

  /** Returns whether the caller must repeat the ping now. */
  private synchronized boolean recordReply(NodeState reply, long startNanos, int repeatCount) {
    long nowNanos = System.nanoTime();
    long delayNanos = nowNanos - startNanos;
    // The first reply after a failed ping includes the rest of that outage.
    if (previousReply != null) {
      // A late reply only doubles the timeout, since one long pause predicts no other.
      pingTimeout.recordDelay(
          state == null ? Math.min(delayNanos, timeoutNanos / 2) : delayNanos, nowNanos);
      long sampleNanos = Math.min(delayNanos, MAX_SAMPLE_NANOS);
      long meanNanos = roundTripNanos;
      roundTripNanos = meanNanos + (sampleNanos - meanNanos) / SMOOTHING_SAMPLE_COUNT;
      // Garbage collections follow the load, which a demotion would only move to other nodes.
      long pauseMillis = reply.getPauseMillis() - previousReply.getPauseMillis();
      history.recordPing(
          nowNanos,
          delayNanos - MILLISECONDS.toNanos(pauseMillis),
          repeatCount == 0 ? MILLISECONDS.toNanos(reply.getSyncAgeMillis() - pauseMillis) : 0);
    }
    recordPing(reply, "reachable");
    return repeatCount < MAX_REPEAT_COUNT && history.hasSlowPing() && startPing(nowNanos);
  }

  private void recordFailure(Throwable failure) {
    boolean refused = !(failure instanceof RpcException);
    String newDescription =
        (refused ? "refusing this node: " : "unreachable: ") + failure.getMessage();
    if (refused && !newDescription.equals(description)) {
      LOG.warn("Node {} is {}", nodeId, newDescription);
    }
    recordPing(null, newDescription);
  }

  private synchronized void recordPing(@Nullable NodeState reply, String newDescription) {
    setState(reply, newDescription);
    previousReply = reply;
    pingInFlight = false;
  }

  private void setState(@Nullable NodeState reply, String newDescription) {
    if ((state == null) != (reply == null)) {
      LOG.info("Node {} is {}", nodeId, newDescription);
      downSinceNanos = System.nanoTime();
    }
    state = reply;
    description = newDescription;
  }

  void close() {
    controlChannel.close();
    dataChannel.close();
  }
}
