package io.listguard.server.admission;

import com.google.common.collect.Comparators;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Pauses bulk background work between its steps while callers wait for the node's threads. */
public final class BackgroundGate {
  /** The work keeps at least a third of its speed. */
  private static final int MAX_PAUSE_FACTOR = 2;

  private static final Duration MAX_PAUSE = Duration.ofSeconds(2);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);

  private final Scheduler scheduler;
  private final LoadController controller;
  private final ThreadDelays threads;

  // Guarded by this.
  private long probeNanos;
  private boolean congested;

  BackgroundGate(Scheduler scheduler, LoadController controller, ThreadDelays threads) {
    this.scheduler = scheduler;
    this.controller = controller;
    this.threads = threads;
    probeNanos = scheduler.nanoTime();
  }

  /** See {@link Scheduler#yieldToCallers}. */
  public CompletableFuture<Void> yieldToCallers(Duration stepDuration) {
    if (!areCallersDelayed()) {
      return CompletableFuture.completedFuture(null);
    }
    long endNanos =
        scheduler.nanoTime()
            + Comparators.min(stepDuration.multipliedBy(MAX_PAUSE_FACTOR), MAX_PAUSE).toNanos();
    return Futures.repeatWhile(
        () ->
            scheduler
                .sleep(
                    Duration.ofNanos(
                        Math.max(
                            0,
                            Math.min(PROBE_INTERVAL.toNanos(), endNanos - scheduler.nanoTime()))))
                .thenApply(unused -> endNanos - scheduler.nanoTime() > 0 && areCallersDelayed()));
  }

  /** See {@link Scheduler#areCallersDelayed}. */
  public synchronized boolean areCallersDelayed() {
    long nowNanos = scheduler.nanoTime();
    if (!controller.hasRecentCallers(nowNanos)) {
      return false;
    }
    if (nowNanos - probeNanos >= PROBE_INTERVAL.toNanos()) {
      probeNanos = nowNanos;
      congested = threads.measureDelays(nowNanos).compareTo(ThreadDelays.Level.SLOW) >= 0;
    }
    return congested;
  }
}
