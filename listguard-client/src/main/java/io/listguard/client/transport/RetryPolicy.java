package io.listguard.client.transport;

/**
 * How a request is retried.
 *
 * @param deadlineNanos the scheduler time at which the request fails
 * @param hedged whether another node gets the request too while an attempt is unanswered.
 *     Heartbeats do not detect a node that is cut off from the other nodes alone.
 * @param hasEffect whether an unanswered attempt makes the outcome unknown
 */
public record RetryPolicy(long deadlineNanos, boolean hedged, boolean hasEffect) {
  public static RetryPolicy forRead(long deadlineNanos) {
    return new RetryPolicy(deadlineNanos, true, false);
  }

  public static RetryPolicy forMutation(long deadlineNanos) {
    return new RetryPolicy(deadlineNanos, true, true);
  }

  /** For a long request, whose concurrent copies would abort each other on their locks. */
  public static RetryPolicy forLongMutation(long deadlineNanos) {
    return new RetryPolicy(deadlineNanos, false, true);
  }
}
