package io.listguard.server.admission;

import java.time.Duration;

/**
 * Decides when one queue sheds. A burst waits until its timeouts, which costs no CPU. A queue that
 * keeps losing requests that way has more than it can ever serve, so it refuses them after a short
 * wait, with a retry time. Its owner's lock guards all but {@link #expectsRetries} and {@link
 * #hasJustShed}.
 */
final class ShedPolicy {
  /** Clients wait once to twice this long, so with the default timeout they retry only once. */
  static final int RETRY_AFTER_MILLIS = 6000;

  private static final long SHEDDING_DELAY_NANOS = Duration.ofMillis(300).toNanos();

  /** A shorter timeout, such as a hedge's, says nothing about overload. */
  private static final long MIN_OVERLOAD_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long MIN_OVERLOAD_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * Until the default timeout has passed, the calls that a full queue has refused can still
   * succeed.
   */
  private static final long MIN_OVERFLOW_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long OVERLOAD_END_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long RETRY_PERIOD_NANOS =
      Duration.ofMillis(2L * RETRY_AFTER_MILLIS).toNanos();
  private static final int MAX_STARTS_PER_LOSS = 4;

  // Since the start of the current overload.
  private long overloadStartNanos;
  private long lastLossNanos;
  private long lossCount;
  private long startCount;
  private boolean shedding;

  private volatile long lastShedNanos;
  private volatile boolean hasShed;

  void recordStart() {
    startCount++;
  }

  void recordTimeout(long waitNanos, long nowNanos) {
    if (waitNanos >= MIN_OVERLOAD_WAIT_NANOS) {
      recordLoss(nowNanos, MIN_OVERLOAD_NANOS);
    }
  }

  void recordOverflow(long nowNanos) {
    recordLoss(nowNanos, MIN_OVERFLOW_NANOS);
  }

  private void recordLoss(long nowNanos, long minOverloadNanos) {
    endOverloadIfQuiet(nowNanos);
    if (lossCount++ == 0) {
      overloadStartNanos = nowNanos;
      startCount = 0;
    }
    lastLossNanos = nowNanos;
    shedding |=
        nowNanos - overloadStartNanos >= minOverloadNanos
            && startCount <= lossCount * MAX_STARTS_PER_LOSS;
  }

  boolean isShedding(long nowNanos) {
    endOverloadIfQuiet(nowNanos);
    return shedding;
  }

  /** Returns whether a request that has waited this long must be refused with the retry time. */
  boolean tryShed(long waitNanos, long nowNanos) {
    if (waitNanos < SHEDDING_DELAY_NANOS || !isShedding(nowNanos)) {
      return false;
    }
    lastLossNanos = nowNanos;
    lastShedNanos = nowNanos;
    hasShed = true;
    return true;
  }

  /**
   * Returns whether shed calls are still returning. They arrive at the rate of the overload, also
   * after its end, so they may use only spare capacity and never wait.
   */
  boolean expectsRetries(long nowNanos) {
    return hasShed && nowNanos - lastShedNanos < RETRY_PERIOD_NANOS;
  }

  /** Returns whether a retry could cause the shedding of a first attempt. */
  boolean hasJustShed(long nowNanos) {
    return hasShed && nowNanos - lastShedNanos <= OVERLOAD_END_NANOS;
  }

  private void endOverloadIfQuiet(long nowNanos) {
    if (nowNanos - lastLossNanos > OVERLOAD_END_NANOS) {
      lossCount = 0;
      shedding = false;
    }
  }
}
