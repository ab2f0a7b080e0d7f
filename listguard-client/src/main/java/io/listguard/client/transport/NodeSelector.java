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

  /** A client that ends within half of this time stays on a spare node. */
  private static final Duration MAX_MOVE_DELAY = Duration.ofSeconds(10);

  private static final Duration MAX_URGENT_MOVE_DELAY = Duration.ofMillis(500);

  /** After this time, the calls on the previous node have usually ended. */
  private static final Duration DISCONNECT_DELAY = Duration.ofSeconds(2);

  private record Failover(RpcChannel channel, long endNanos) {}

  /** The client leaves {@code source} once {@code startNanos} has passed and it has connected. */
  private record Move(RpcChannel source, long startNanos) {}

  private final Scheduler scheduler;
  private volatile @Nullable Failover failover;
  private volatile @Nullable Move move;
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
            : advanceMove(channels, nowNanos);
    if (channels.get(node).isSuspected() || !mayUse(channels, node)) {
      int trusted = findTrustedNode(channels, 0, new BitSet());
      if (trusted >= 0) {
        preferNode(channels.get(trusted));
        return trusted;
      }
    } else if (move == null && channels.get(node).allowsStandby()) {
      connectStandbyIfDue(channels, node, nowNanos);
    }
    return node;
  }

  /**
   * Keeps the calls on {@code source}, the first channel so far, until the new one is connected.
   */
  void startMove(RpcChannel source, boolean urgent) {
    Move previous = move;
    move =
        new Move(
            previous == null ? source : previous.source(),
            scheduler.nanoTime() + drawDelayNanos(urgent ? MAX_URGENT_MOVE_DELAY : MAX_MOVE_DELAY));
  }

  /** Returns the node of the running move's source, or else 0. No call waits for a handshake. */
  private int advanceMove(List<RpcChannel> channels, long nowNanos) {
    Move current = move;
    if (current == null) {
      return 0;
    }
    int source = channels.indexOf(current.source());
    RpcChannel target = channels.get(0);
    if (source >= 0 && current.source().getState() == State.CONNECTED && !target.isSuspected()) {
      if (nowNanos - current.startNanos() < 0) {
        return source;
      }
      if (target.getState() != State.CONNECTED) {
        if (target.getState() == State.DISCONNECTED) {
          disconnectUnused(channels, source);
          target.connect();
        }
        return source;
      }
    }
    move = null;
    standbyScheduled = false;
    scheduler.schedule(DISCONNECT_DELAY, () -> disconnectUnused(channels, 0));
    return 0;
  }

  /** Keeps the connections of the first node, of its standby and of {@code usedNode}. */
  private static void disconnectUnused(List<RpcChannel> channels, int usedNode) {
    for (int node = MAX_CONNECTION_COUNT; node < channels.size(); node++) {
      if (node != usedNode && channels.get(node).getState() == State.CONNECTED) {
        channels.get(node).disconnectIfIdle();
      }
    }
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
    move = null;
    failover = new Failover(channel, scheduler.nanoTime() + drawDelayNanos(MAX_FAILBACK_DELAY));
  }

  private long drawDelayNanos(Duration maxDelay) {
    return scheduler.getRandom().nextLong(maxDelay.toNanos() / 2, maxDelay.toNanos());
  }
}
