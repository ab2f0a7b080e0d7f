package io.listguard.server.bucket.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.namespace.StoreTime;
import io.listguard.server.namespace.StoreView;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the store's clock, and estimates it between readings from the monotonic clock. */
public final class StoreClock {
  private static final Duration REUSE_INTERVAL = Duration.ofMillis(250);
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long NANOS_PER_MILLISECOND = 1_000_000;

  /** A reading is rounded down to a second, and its request may take the rest. */
  private static final long MAX_UNCERTAINTY_NANOS = Duration.ofMillis(1500).toNanos();

  /** The monotonic clock gains or loses at most one part in this many. */
  private static final int DRIFT_DIVISOR = 5000;

  /**
   * The range of the store's clock, in nanoseconds, when the monotonic clock showed {@code
   * localNanos}.
   */
  private record Bounds(long lowerNanos, long upperNanos, long localNanos) {
    Bounds advanceTo(long nowNanos) {
      long elapsed = nowNanos - localNanos;
      return new Bounds(
          lowerNanos + elapsed - elapsed / DRIFT_DIVISOR,
          upperNanos + elapsed + elapsed / DRIFT_DIVISOR,
          nowNanos);
    }

    /**
     * Readings at different phases narrow the range. A contradiction means that a clock has jumped
     * or that servers disagree.
     */
    Bounds intersect(Bounds newer) {
      Bounds older = advanceTo(newer.localNanos);
      long lower = Math.max(older.lowerNanos, newer.lowerNanos);
      long upper = Math.min(older.upperNanos, newer.upperNanos);
      return lower <= upper ? new Bounds(lower, upper, newer.localNanos) : newer;
    }
  }

  private final Scheduler scheduler;
  private final ObjectStore store;
  private final Duration margin;
  private final long lagSeconds;
  private @Nullable CompletableFuture<Instant> reading;
  private long requestedNanos;
  private volatile long lastEpochSecond;
  private volatile boolean failing;
  private volatile @Nullable Bounds bounds;

  public StoreClock(Scheduler scheduler, ObjectStore store, ReconcilerConfig config) {
    this.scheduler = scheduler;
    this.store = store;
    this.margin = config.clockMargin();
    this.lagSeconds = config.getLagSeconds();
  }

  /** Returns a time that the store's clock has reached. Callers of a short interval share it. */
  public synchronized CompletableFuture<Instant> readTime() {
    long now = scheduler.nanoTime();
    if (reading == null || now - requestedNanos > REUSE_INTERVAL.toNanos()) {
      requestedNanos = now;
      reading =
          store
              .readClock()
              .whenComplete((time, failure) -> failing = failure != null)
              .thenApplyAsync(time -> recordReading(time, now), scheduler);
    }
    return reading;
  }

  private synchronized Instant recordReading(Instant time, long requestNanos) {
    lastEpochSecond = time.getEpochSecond();
    long now = scheduler.nanoTime();
    long readingNanos = time.getEpochSecond() * NANOS_PER_SECOND;
    var sample =
        new Bounds(readingNanos, readingNanos + NANOS_PER_SECOND - 1 + (now - requestNanos), now);
    Bounds known = bounds;
    bounds = known == null ? sample : known.intersect(sample);
    return time;
  }

  /** Returns whether the reading that ended last has failed, after the store's retries. */
  public boolean isFailing() {
    return failing;
  }

  /** Returns the latest reading, or 0. */
  public long getLastEpochSecond() {
    return lastEpochSecond;
  }

  /**
   * Completes if {@link #estimateTime} is precise enough to date a delete, after one more reading
   * if need be.
   */
  public CompletableFuture<Void> requirePreciseEstimate() {
    if (isPrecise()) {
      return completedFuture(null);
    }
    return readTime()
        .handle(
            (time, failure) -> {
              if (failure != null) {
                throw StoreView.toRequestException(failure);
              }
              if (!isPrecise()) {
                throw new RequestException(
                    ErrorCode.STORE_UNAVAILABLE,
                    "The store answers too slowly for this node to read its clock; retry later");
              }
              return null;
            });
  }

  public boolean isPrecise() {
    Bounds known = bounds;
    if (known == null) {
      return false;
    }
    Bounds now = known.advanceTo(scheduler.nanoTime());
    return now.upperNanos - now.lowerNanos <= MAX_UNCERTAINTY_NANOS;
  }

  public StoreTime estimateTime() {
    Bounds known = bounds;
    if (known == null) {
      return StoreTime.UNKNOWN;
    }
    Bounds now = known.advanceTo(scheduler.nanoTime());
    long earliestNanos = now.lowerNanos - margin.toNanos();
    return new StoreTime(
        Math.floorDiv(earliestNanos, NANOS_PER_SECOND),
        Math.floorDiv(now.upperNanos + margin.toNanos(), NANOS_PER_SECOND),
        (int) (Math.floorMod(earliestNanos, NANOS_PER_SECOND) / NANOS_PER_MILLISECOND));
  }

  /** Returns whether the store shows every write that it dates up to {@code epochSecond}. */
  public boolean isSettled(long epochSecond) {
    return estimateTime().earliestSecond() > epochSecond + lagSeconds;
  }
}
