package io.listguard.server.reconciler;

import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the store's clock, sharing each reading between the callers of a short interval. */
final class StoreClock {
  private static final Duration REUSE_INTERVAL = Duration.ofMillis(250);

  private final Scheduler scheduler;
  private final ObjectStore store;
  private @Nullable CompletableFuture<Instant> reading;
  private long requestedNanos;
  private volatile long lastEpochSecond;

  StoreClock(Scheduler scheduler, ObjectStore store) {
    this.scheduler = scheduler;
    this.store = store;
  }

  /** Returns a time that the store's clock has reached. */
  synchronized CompletableFuture<Instant> readTime() {
    long now = scheduler.nanoTime();
    if (reading == null || now - requestedNanos > REUSE_INTERVAL.toNanos()) {
      requestedNanos = now;
      reading =
          store
              .readClock()
              .thenApplyAsync(
                  time -> {
                    lastEpochSecond = time.getEpochSecond();
                    return time;
                  },
                  scheduler);
    }
    return reading;
  }

  /** Returns the latest reading, or 0. */
  long getLastEpochSecond() {
    return lastEpochSecond;
  }
}
