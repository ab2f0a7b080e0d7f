package io.listguard.server.replication;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** The slow pings of one node in the last seconds, and those that met a slow sync. Thread-safe. */
final class PingHistory {
  static final long SLOW_PING_NANOS = Duration.ofMillis(100).toNanos();

  private static final long WINDOW_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long MIN_KEPT_DELAY_NANOS = Duration.ofMillis(10).toNanos();
  private static final long SLOW_SYNC_NANOS = Duration.ofMillis(100).toNanos();

  /** Fewer slow pings than this are single stalls. */
  private static final int RECURRENCE_COUNT = 3;

  private record Sample(long replyNanos, long delayNanos, boolean syncSlow) {}

  private final Queue<Sample> samples = new ArrayDeque<>();

  /** {@code syncAgeNanos} is how long the node's running sync had taken at its reply. */
  synchronized void recordPing(long nowNanos, long delayNanos, long syncAgeNanos) {
    boolean syncSlow = syncAgeNanos >= SLOW_SYNC_NANOS;
    if (delayNanos >= MIN_KEPT_DELAY_NANOS || syncSlow) {
      samples.add(new Sample(nowNanos, delayNanos, syncSlow));
    }
    removeOldSamples(nowNanos);
  }

  synchronized boolean hasSlowPing() {
    return samples.stream().anyMatch(sample -> sample.delayNanos >= SLOW_PING_NANOS);
  }

  /** Returns the longest delay that several pings have reached, or 0. */
  synchronized long getRecurringDelayNanos(long nowNanos) {
    removeOldSamples(nowNanos);
    return samples.size() < RECURRENCE_COUNT
        ? 0
        : samples.stream()
            .mapToLong(Sample::delayNanos)
            .sorted()
            .toArray()[samples.size() - RECURRENCE_COUNT];
  }

  /** Estimates how long the node has been waiting for syncs that were already slow. */
  synchronized long getSlowSyncNanos(long nowNanos) {
    removeOldSamples(nowNanos);
    return samples.stream().filter(Sample::syncSlow).count() * Peer.PING_INTERVAL.toNanos();
  }

  private void removeOldSamples(long nowNanos) {
    while (!samples.isEmpty() && nowNanos - samples.element().replyNanos > WINDOW_NANOS) {
      samples.remove();
    }
  }
}
