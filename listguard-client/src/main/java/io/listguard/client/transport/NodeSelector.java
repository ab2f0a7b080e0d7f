package io.listguard.client.transport;

import io.listguard.common.Scheduler;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcChannel.State;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node of each attempt, as an index into a client's channels. A client uses its first
 * channel, and after a failure another one for a while. Thread-safe: a lost update only repeats a
 * choice.
 */
final class NodeSelector {
  /** The clients of a failed node return over the second half of this time, not all at once. */
  private static final Duration MAX_FAILBACK_DELAY = Duration.ofSeconds(30);

  /** A client that ends within half of this time opens no standby connection. */
  private static final Duration MAX_STANDBY_INTERVAL = Duration.ofSeconds(10);

  /**
   * Applies while a handshake runs. One node may have failed, but if a second is slow to connect
   * too, the cause is load, and a third handshake would add to it.
   */
  private static final int MAX_CONNECTION_COUNT = 2;

  private record Failover(RpcChannel channel, long endNanos) {}

  private final Scheduler scheduler;
  private volatile @Nullable Failover failover;
  private volatile boolean standbyScheduled;
  private volatile long standbyNanos;

  NodeSelector(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the node of a call's first attempt. */
  int selectFirstNode(List<RpcChannel> channels) {
    long nowNanos = scheduler.nanoTime();
    Failover current = failover;
    int node =
        current != null && nowNanos - current.endNanos() < 0
            ? Math.max(0, channels.indexOf(current.channel()))
            : 0;
    if (channels.get(node).isSuspected() || !mayUse(channels, node)) {
      int trusted = findTrustedNode(channels, 0, new BitSet());
      if (trusted >= 0) {
        preferNode(channels.get(trusted));
        return trusted;
      }
    } else if (channels.get(node).allowsStandby()) {
      connectStandbyIfDue(channels, node, nowNanos);
    }
    return node;
  }

  /** Connects to the node that a failover would use, and to the one that a failback would. */
  private void connectStandbyIfDue(List<RpcChannel> channels, int node, long nowNanos) {
    boolean due = standbyScheduled && nowNanos - standbyNanos >= 0;
    if (due || !standbyScheduled) {
      standbyNanos = nowNanos + drawDelayNanos(MAX_STANDBY_INTERVAL);
      standbyScheduled = true;
    }
    for (int other = 0; due && other < channels.size(); other++) {
      if (other != node) {
        channels.get(other).connect();
        due = channels.get(other).isSuspected();
      }
    }
  }

  /**
   * Returns the first node from {@code startNode} on, cyclically, that is not excluded or
   * suspected, or -1.
   */
  static int findTrustedNode(List<RpcChannel> channels, int startNode, BitSet excludedNodes) {
    for (int offset = 0; offset < channels.size(); offset++) {
      int node = (startNode + offset) % channels.size();
      if (!excludedNodes.get(node) && !channels.get(node).isSuspected() && mayUse(channels, node)) {
        return node;
      }
    }
    return -1;
  }

  /** Returns the first node from {@code startNode} on, cyclically, that is not excluded, or -1. */
  static int findNextNode(List<RpcChannel> channels, int startNode, BitSet excludedNodes) {
    for (int offset = 0; offset < channels.size(); offset++) {
      int node = (startNode + offset) % channels.size();
      if (!excludedNodes.get(node) && mayUse(channels, node)) {
        return node;
      }
    }
    return -1;
  }

  private static boolean mayUse(List<RpcChannel> channels, int node) {
    return channels.get(node).getState() != State.DISCONNECTED
        || channels.stream().noneMatch(other -> other.getState() == State.CONNECTING)
        || channels.stream().filter(other -> other.getState() != State.DISCONNECTED).count()
            < MAX_CONNECTION_COUNT;
  }

  void preferNode(RpcChannel channel) {
    failover = new Failover(channel, scheduler.nanoTime() + drawDelayNanos(MAX_FAILBACK_DELAY));
  }

  private long drawDelayNanos(Duration maxDelay) {
    return scheduler.getRandom().nextLong(maxDelay.toNanos() / 2, maxDelay.toNanos());
  }
}
