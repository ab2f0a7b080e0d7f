package io.listguard.server.admission;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * A limit on concurrent requests: as many as completed in the last half second. By Little's law,
 * each then takes about that long at most. Thread-safe.
 */
final class ThroughputLimit {
  static final int MIN_LIMIT = 64;

  static final long TARGET_LATENCY_NANOS = Duration.ofMillis(500).toNanos();

  private final LongAdder completedCount = new LongAdder();
  private int previousCompletedCount;
  private double factor = 1;
  private volatile long windowStartNanos;
  private volatile int limit = MIN_LIMIT;

  ThroughputLimit(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void recordCompletion() {
    completedCount.increment();
  }

  /** Returns the result of the last {@link #updateLimit}. */
  int getLimit() {
    return limit;
  }

  boolean isOutdated(long nowNanos) {
    return nowNanos - windowStartNanos >= TARGET_LATENCY_NANOS;
  }

  /** Multiplies the limit, and so the target latency, from the next {@link #updateLimit} on. */
  synchronized void setFactor(double factor) {
    this.factor = factor;
  }

  synchronized int updateLimit(long nowNanos) {
    limit = Math.max(MIN_LIMIT, (int) (factor * countRecentCompletions(nowNanos)));
    return limit;
  }

  synchronized int countRecentCompletions(long nowNanos) {
    long windowCount = (nowNanos - windowStartNanos) / TARGET_LATENCY_NANOS;
    if (windowCount > 0) {
      previousCompletedCount = windowCount == 1 ? completedCount.intValue() : 0;
      completedCount.reset();
      windowStartNanos += windowCount * TARGET_LATENCY_NANOS;
    }
    return Math.max(completedCount.intValue(), previousCompletedCount);
  }
}
