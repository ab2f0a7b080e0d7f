package io.listguard.server.index.common;

import io.listguard.common.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Starts batches at once on a quiet node, and together at a fixed interval on a busy one. Unpaced
 * batches shrink until their fixed cost has used all spare CPU (journal/011-threads-and-pacing.md).
 */
public final class Pacer {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  private final Scheduler scheduler;
  private final long intervalNanos;
  private final int busyOperationsPerSecond;
  private List<Runnable> dueTasks = new ArrayList<>();
  private long windowStartNanos;
  private long windowOperationCount;
  private boolean busy;

  public Pacer(Scheduler scheduler, Duration interval, int busyOperationsPerSecond) {
    this.scheduler = scheduler;
    this.intervalNanos = interval.toNanos();
    this.busyOperationsPerSecond = busyOperationsPerSecond;
    this.windowStartNanos = scheduler.nanoTime();
  }

  public synchronized void recordOperations(int count) {
    windowOperationCount += count;
    long elapsedNanos = scheduler.nanoTime() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      busy =
          intervalNanos > 0 && windowOperationCount * 1e9 / elapsedNanos >= busyOperationsPerSecond;
      windowStartNanos += elapsedNanos;
      windowOperationCount = 0;
    }
  }

  public synchronized boolean isBusy() {
    return busy;
  }

  public void scheduleBatch(Executor executor, Runnable batch) {
    if (!deferTask(() -> executor.execute(batch))) {
      executor.execute(batch);
    }
  }

  private synchronized boolean deferTask(Runnable task) {
    if (busy) {
      if (dueTasks.isEmpty()) {
        long delayNanos = intervalNanos - Math.floorMod(scheduler.nanoTime(), intervalNanos);
        scheduler.scheduleSignal(
            Duration.ofNanos(delayNanos), () -> takeDueTasks().forEach(Runnable::run));
      }
      dueTasks.add(task);
    }
    return busy;
  }

  private synchronized List<Runnable> takeDueTasks() {
    List<Runnable> tasks = dueTasks;
    dueTasks = new ArrayList<>();
    return tasks;
  }
}
