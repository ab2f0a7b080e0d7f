package io.listguard.server.index.common;

import io.listguard.common.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets callers pass at once while they are few. Beyond a burst, they wait and pass together once in
 * each interval, so that the requests which they then send can be shared. Thread-safe.
 */
public final class BurstGate {
  private final Scheduler scheduler;
  private final long intervalNanos;
  private final long burstNanos;

  /** When the passes so far will have been paid for, at one in each interval. */
  private long paidNanos;

  private @Nullable CompletableFuture<Void> nextOpening;

  public BurstGate(Scheduler scheduler, Duration interval, int burstCount) {
    this.scheduler = scheduler;
    intervalNanos = interval.toNanos();
    burstNanos = (burstCount - 1) * intervalNanos;
    paidNanos = scheduler.nanoTime();
  }

  /** Completes within one interval. */
  public synchronized CompletableFuture<Void> awaitOpening() {
    if (nextOpening != null && !nextOpening.isDone()) {
      return nextOpening;
    }
    long nowNanos = scheduler.nanoTime();
    long debtNanos = Math.max(0, paidNanos - nowNanos);
    paidNanos = nowNanos + debtNanos + intervalNanos;
    if (debtNanos <= burstNanos) {
      return CompletableFuture.completedFuture(null);
    }
    nextOpening = scheduler.sleep(Duration.ofNanos(debtNanos - burstNanos));
    return nextOpening;
  }
}
