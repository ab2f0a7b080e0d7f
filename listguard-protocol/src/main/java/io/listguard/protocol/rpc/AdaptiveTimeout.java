package io.listguard.protocol.rpc;

import java.time.Duration;

/**
 * The timeout of a failure detector: a multiple of the longest recent delay after which the peer
 * still answered. A fixed timeout declares a slow peer dead, and the recovery then slows it further
 * (journal/014-cpu-starvation.md). Not thread-safe.
 */
public final class AdaptiveTimeout {
  /** By default, the timeout is at most this multiple of its minimum. */
  public static final int MAX_FACTOR = 4;

  private static final int DELAY_FACTOR = 4;
  private static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  private final long minTimeoutNanos;
  private final long maxTimeoutNanos;
  private long windowStartNanos;
  private long maxDelayNanos;
  private long previousMaxDelayNanos;

  public AdaptiveTimeout(Duration minTimeout, long nowNanos) {
    this(minTimeout, minTimeout.multipliedBy(MAX_FACTOR), nowNanos);
  }

  public AdaptiveTimeout(Duration minTimeout, Duration maxTimeout, long nowNanos) {
    minTimeoutNanos = minTimeout.toNanos();
    maxTimeoutNanos = maxTimeout.toNanos();
    windowStartNanos = nowNanos;
  }

  /** Records a delay, which counts for one to two windows. */
  public void recordDelay(long delayNanos, long nowNanos) {
    advanceWindow(nowNanos);
    maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
  }

  public long getTimeoutNanos(long nowNanos) {
    advanceWindow(nowNanos);
    long timeoutNanos = DELAY_FACTOR * Math.max(maxDelayNanos, previousMaxDelayNanos);
    return Math.min(Math.max(timeoutNanos, minTimeoutNanos), maxTimeoutNanos);
  }

  private void advanceWindow(long nowNanos) {
    long windowCount = (nowNanos - windowStartNanos) / WINDOW_NANOS;
    if (windowCount > 0) {
      previousMaxDelayNanos = windowCount == 1 ? maxDelayNanos : 0;
      maxDelayNanos = 0;
      windowStartNanos += windowCount * WINDOW_NANOS;
    }
  }
}
