package io.listguard.server.upload;

import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.Index;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the leases that expired while the index refused renewals until their clients could renew
 * them. Timestamps advance during an outage of the store or of one partition. So a node revokes a
 * lease only after it has served the lease's partition for a third of a lease, without a gap of
 * half that length.
 */
public final class RevocationDelay {
  private record Period(long startTimestamp, long endTimestamp) {}

  private final Index index;
  private final long delayNanos;
  private final Map<Integer, Period> periodsByPartition = new HashMap<>();

  public RevocationDelay(Index index, Duration leaseDuration) {
    this.index = index;
    this.delayNanos = leaseDuration.toNanos() / 3;
  }

  /**
   * Records that this node leads {@code partition} and serves clients. Must be called several times
   * per delay.
   */
  public void recordLeadership(int partition) {
    extendPeriod(partition);
  }

  /** Returns those of the {@code expiredLeases}, of partitions that this node leads, to revoke. */
  public List<StoredRow> selectRevocable(List<StoredRow> expiredLeases) {
    return expiredLeases.stream()
        .filter(
            lease -> {
              Period period = extendPeriod(lease.address().partition());
              return period.endTimestamp() - period.startTimestamp() >= delayNanos;
            })
        .toList();
  }

  private synchronized Period extendPeriod(int partition) {
    long now = index.getLatestTimestamp();
    return periodsByPartition.merge(
        partition,
        new Period(now, now),
        (previous, restarted) ->
            now - previous.endTimestamp() > delayNanos / 2
                ? restarted
                : new Period(previous.startTimestamp(), now));
  }
}
