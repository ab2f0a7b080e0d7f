package io.listguard.verification.scale;

import com.google.common.primitives.Longs;

/** How the arrival rates of a measurement vary with the time since its start. */
enum RateSchedule {
  STEADY,
  /** From second 20 to 30 of each minute, rates are three times as high. */
  BURSTS;

  private static final long PERIOD_NANOS = 60_000_000_000L;
  private static final long BURST_START_NANOS = 20_000_000_000L;
  private static final long BURST_NANOS = 10_000_000_000L;
  private static final long RECOVERY_NANOS = 10_000_000_000L;
  static final int BURST_FACTOR = 3;

  private boolean isAfterBurstStart(long elapsedNanos, long windowNanos) {
    return this == BURSTS
        && Math.floorMod(elapsedNanos - BURST_START_NANOS, PERIOD_NANOS) < windowNanos;
  }

  double getFactor(long elapsedNanos) {
    return isAfterBurstStart(elapsedNanos, BURST_NANOS) ? BURST_FACTOR : 1;
  }

  /**
   * Returns whether a call starts in a burst or the 10 s after it, when no latency limit applies.
   */
  boolean isExempt(long elapsedNanos) {
    return isAfterBurstStart(elapsedNanos, BURST_NANOS + RECOVERY_NANOS);
  }

  double getMeanFactor(long durationNanos) {
    long burstNanos =
        durationNanos / PERIOD_NANOS * BURST_NANOS
            + Longs.constrainToRange(
                durationNanos % PERIOD_NANOS - BURST_START_NANOS, 0, BURST_NANOS);
    return this == BURSTS ? 1 + (BURST_FACTOR - 1.0) * burstNanos / durationNanos : 1;
  }
}
