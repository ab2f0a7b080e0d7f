package io.listguard.client.transport;

import java.time.Duration;

/**
 * How a request is retried.
 *
 * @param deadlineNanos the scheduler time at which the request fails
 * @param hedgeDelay how long an attempt may be unanswered before another node gets the request too.
 *     Heartbeats do not detect a node that is cut off from the other nodes alone.
 * @param hasEffect whether an unanswered attempt makes the outcome unknown
 */
public record RetryPolicy(long deadlineNanos, Duration hedgeDelay, boolean hasEffect) {
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);

  public static RetryPolicy forRead(long deadlineNanos) {
    return new RetryPolicy(deadlineNanos, HEDGE_DELAY, false);
  }

  /** Returns the policy of a mutation on which a healthy node may spend {@code processingTime}. */
  public static RetryPolicy forMutation(long deadlineNanos, Duration processingTime) {
    return new RetryPolicy(deadlineNanos, HEDGE_DELAY.plus(processingTime), true);
  }
}
