package io.listguard.simulator;

import java.util.random.RandomGenerator;

/** How the lag of a write is drawn, and what is shown while it lasts. */
public enum LagMode {
  /** Uniform up to the bound. Meanwhile each request may see the new or the old state. */
  RANDOM,
  /** Always the bound, and always the old state. */
  WORST_CASE,
  /** As {@link #RANDOM} for 16 writes in 100,000, and no lag for the others. */
  RARE,
  /** As {@link #RANDOM}, up to five times the bound. */
  PAST_BOUND;

  long drawLag(long boundMillis, RandomGenerator random) {
    return switch (this) {
      case RANDOM -> random.nextLong(boundMillis + 1);
      case WORST_CASE -> boundMillis;
      case RARE -> random.nextInt(100_000) < 16 ? random.nextLong(boundMillis + 1) : 0;
      case PAST_BOUND -> random.nextLong(5 * boundMillis + 1);
    };
  }

  boolean drawEarlyVisibility(RandomGenerator random) {
    return this != WORST_CASE && random.nextInt(4) == 0;
  }
}
