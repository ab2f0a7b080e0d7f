package io.listguard.verification.faults;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** What a proxy does to each chunk of bytes on a faulty link. */
public enum LinkFault {
  /** Holds all bytes until the fault ends. */
  CUT,
  /** Adds 400 ms to a round trip. */
  SLOW,
  /** Holds 5% of the chunks for Linux's shortest retransmission timeout. */
  LOSSY;

  private static final Duration DELAY = Duration.ofMillis(200);
  private static final double LOSS_PROBABILITY = 0.05;

  public Duration drawDelay() {
    return this == SLOW
            || (this == LOSSY && ThreadLocalRandom.current().nextDouble() < LOSS_PROBABILITY)
        ? DELAY
        : Duration.ZERO;
  }
}
