package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.server.namespace.StoreTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the store's clock, and estimates it between readings from the monotonic clock. */
final class StoreClock {
  private static final Duration REUSE_INTERVAL = Duration.ofMillis(250);

  /** A reading is rounded down to a second. Readings at different phases narrow the estimate. */
  private static final int MAX_SAMPLE_COUNT = 16;

  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /** The monotonic clock gains or loses at most one part in this many. */
  private static final int DRIFT_DIVISOR = 5000;

  /** The store's clock minus the monotonic clock, as measured at {@code sampleNanos}. */
  private record Sample(long minOffsetNanos, long maxOffsetNanos, long sampleNanos) {}

  private final Scheduler scheduler;
  private final ObjectStore store;
  private final Duration margin;
  private @Nullable CompletableFuture<Instant> reading;
  private long requestedNanos;
  private volatile long lastEpochSecond;
  private volatile List<Sample> samples = List.of();

  /** {@code margin} is the largest difference between the clocks of the store's servers. */
  StoreClock(Scheduler scheduler, ObjectStore store, Duration margin) {
    this.scheduler = scheduler;
    this.store = store;
    this.margin = margin;
  }

  /** Returns a time that the store's clock has reached. Callers of a short interval share it. */
  synchronized CompletableFuture<Instant> readTime() {
    long now = scheduler.nanoTime();
    if (reading == null || now - requestedNanos > REUSE_INTERVAL.toNanos()) {
      requestedNanos = now;
      reading = store.readClock().thenApplyAsync(time -> recordReading(time, now), scheduler);
    }
    return reading;
  }

  private synchronized Instant recordReading(Instant time, long requestNanos) {
    lastEpochSecond = time.getEpochSecond();
    long readingNanos = time.getEpochSecond() * NANOS_PER_SECOND;
    var sample =
        new Sample(
            readingNanos - scheduler.nanoTime(),
            readingNanos + NANOS_PER_SECOND - 1 - requestNanos,
            requestNanos);
    samples = Stream.concat(Stream.of(sample), samples.stream()).limit(MAX_SAMPLE_COUNT).toList();
    return time;
  }

  /** Returns the latest reading, or 0. */
  long getLastEpochSecond() {
    return lastEpochSecond;
  }

  /** Completes once {@link #estimateTime} has a reading. */
  CompletableFuture<Void> awaitFirstReading() {
    return samples.isEmpty() ? readTime().thenRun(() -> {}) : completedFuture(null);
  }

  StoreTime estimateTime() {
    List<Sample> recent = samples;
    if (recent.isEmpty()) {
      return StoreTime.UNKNOWN;
    }
    long now = scheduler.nanoTime();
    long lower = Long.MIN_VALUE;
    long upper = Long.MAX_VALUE;
    for (Sample sample : recent) {
      long drift = (now - sample.sampleNanos()) / DRIFT_DIVISOR;
      lower = Math.max(lower, now + sample.minOffsetNanos() - drift);
      upper = Math.min(upper, now + sample.maxOffsetNanos() + drift);
    }
    // The bounds cross if servers disagree or a clock has jumped.
    return new StoreTime(
        Math.floorDiv(Math.min(lower, upper) - margin.toNanos(), NANOS_PER_SECOND),
        Math.floorDiv(Math.max(lower, upper) + margin.toNanos(), NANOS_PER_SECOND));
  }
}
