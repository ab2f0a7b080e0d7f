package io.listguard.verification.history;

/** A call and its result. The times of one history come from one monotonic clock. */
public record Operation(int clientId, long startNanos, long endNanos, Call call, Result result) {
  /** The {@code endNanos} of a call that has not returned. */
  public static final long NOT_RETURNED = Long.MAX_VALUE;

  /** The {@code clientId} of an operation that only describes the initial state. */
  static final int NO_CLIENT = -1;

  public Operation withResult(Result newResult) {
    return new Operation(clientId, startNanos, endNanos, call, newResult);
  }

  public boolean wasSent() {
    return clientId != NO_CLIENT;
  }

  @Override
  public String toString() {
    return startNanos + ".." + endNanos + " client " + clientId + " " + call + " -> " + result;
  }
}
