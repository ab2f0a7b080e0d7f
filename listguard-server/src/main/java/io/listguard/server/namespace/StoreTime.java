package io.listguard.server.namespace;

import io.listguard.server.index.proto.Removal;

/**
 * One instant on the clocks of the store's servers, in the seconds in which they date objects.
 *
 * @param earliestSecond no object that is written later has an earlier date
 * @param latestSecond no object that was written earlier has a later date
 * @param elapsedMillis the part of {@code earliestSecond} that has passed
 */
public record StoreTime(long earliestSecond, long latestSecond, int elapsedMillis) {
  public static final StoreTime UNKNOWN = new StoreTime(0, 0);

  public StoreTime(long earliestSecond, long latestSecond) {
    this(earliestSecond, latestSecond, /* elapsedMillis= */ 0);
  }

  /**
   * Returns the time from this instant until the store dates every write after {@code epochSecond}.
   * Unless it is 0, it is {@code elapsedMillis} too long.
   */
  public long getSecondsUntilAfter(long epochSecond) {
    return epochSecond == 0 || earliestSecond == 0
        ? 0
        : Math.max(0, epochSecond + 1 - earliestSecond);
  }

  public Removal toRemoval(Removal.Kind kind) {
    return Removal.newBuilder()
        .setKind(kind)
        .setEarliestEpochSecond(earliestSecond)
        .setLatestEpochSecond(latestSecond)
        .build();
  }
}
