package io.listguard.gateway;

import io.listguard.client.GatewayClient;
import io.listguard.client.transport.RequestSender.ClusterTime;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Detects a pause of this process. A request that is read just after one may have waited in its
 * socket throughout, while its client left and made other calls.
 */
final class StallMonitor {
  /** A request is not protected from the calls of a client that leaves sooner than this. */
  static final Duration MAX_DELAY = Duration.ofSeconds(1);

  private static final Duration TICK_INTERVAL = MAX_DELAY.dividedBy(10);

  private final Scheduler scheduler;
  private final GatewayClient index;
  private long tickNanos;
  private long stallEndNanos;
  private @Nullable ClusterTime tickTime;
  private @Nullable ClusterTime timeBeforeStall;

  StallMonitor(Scheduler scheduler, GatewayClient index) {
    this.scheduler = scheduler;
    this.index = index;
  }

  void startTimers() {
    runTick();
    refreshKnownTime();
  }

  /** Uses the gateway's own token, so that a user's missing right fails the audited mutation. */
  CompletableFuture<ClusterTime> takeTimestamp() {
    return index.takeTimestamp();
  }

  private void runTick() {
    recordTick();
    scheduler.schedule(TICK_INTERVAL, this::runTick);
  }

  /** Without this, an idle gateway would know only a timestamp whose history has expired. */
  private void refreshKnownTime() {
    Runnable scheduleNext = () -> scheduler.schedule(MAX_DELAY, this::refreshKnownTime);
    Futures.addCallback(
        index.takeTimestamp(), unused -> scheduleNext.run(), failure -> scheduleNext.run());
  }

  private synchronized void recordTick() {
    long now = scheduler.nanoTime();
    if (now - tickNanos > MAX_DELAY.toNanos()) {
      stallEndNanos = now;
      timeBeforeStall = timeBeforeStall == null ? tickTime : timeBeforeStall;
    } else if (now - stallEndNanos > 2 * MAX_DELAY.toNanos()) {
      timeBeforeStall = null;
    }
    tickNanos = now;
    tickTime = index.getKnownTime();
  }

  /**
   * Returns a timestamp from before the pause that had just ended {@code age} ago, or null. {@code
   * age} is at most {@link #MAX_DELAY}.
   */
  synchronized @Nullable ClusterTime getTimeBeforeStall(Duration age) {
    if (tickTime != null) {
      recordTick();
    }
    return tickNanos - stallEndNanos > MAX_DELAY.plus(age).toNanos() ? null : timeBeforeStall;
  }
}
