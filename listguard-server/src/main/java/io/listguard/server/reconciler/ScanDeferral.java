package io.listguard.server.reconciler;

import io.listguard.common.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Skips the runs of a periodic scan while callers wait for the CPU, so that a short burst has the
 * whole node. Under a lasting overload the scan runs less often, and finds more work each time.
 * Calls must not overlap.
 */
final class ScanDeferral {
  private final Scheduler scheduler;
  private final Duration maxDelay;
  private final Supplier<CompletableFuture<Void>> scan;
  private boolean deferring;
  private long firstSkipNanos;

  /** {@code scan} runs at the first call that is {@code maxDelay} after a skipped one. */
  ScanDeferral(Scheduler scheduler, Duration maxDelay, Supplier<CompletableFuture<Void>> scan) {
    this.scheduler = scheduler;
    this.maxDelay = maxDelay;
    this.scan = scan;
  }

  CompletableFuture<Void> runUnlessBusy() {
    long nowNanos = scheduler.nanoTime();
    if (!deferring) {
      firstSkipNanos = nowNanos;
    }
    deferring = nowNanos - firstSkipNanos < maxDelay.toNanos() && scheduler.areCallersDelayed();
    return deferring ? CompletableFuture.completedFuture(null) : scan.get();
  }
}
