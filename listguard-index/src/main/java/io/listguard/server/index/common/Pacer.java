package io.listguard.server.index.common;

import io.listguard.common.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Delays batches while callers keep arriving, and then starts them together. Unpaced batches shrink
 * until their fixed cost has used all spare CPU (journal/254-pacing-rule.md).
 *
 * <p>Batches start when no caller has arrived for an idle timeout, which grows with the number of
 * concurrent callers and is zero for a few, unless {@link Scheduler#hasManyCallers}. They start at
 * the latest with {@code fullCallerCount} callers, or at the next multiple of {@code maxDelay}. An
 * expedited batch waits half as long.
 */
public final class Pacer {
  private static final int UNPACED_CALLER_COUNT = 3;
  private static final long IDLE_NANOS_PER_CALLER = 100_000;
  private static final long MAX_IDLE_NANOS = 3_000_000;

  private final Scheduler scheduler;
  private final long maxDelayNanos;
  private final int fullCallerCount;
  private final long maxIdleNanosOfFewClients;

  private List<Runnable> delayedBatches = new ArrayList<>();
  private List<Runnable> expeditedBatches = new ArrayList<>();
  private long startCount;
  private long lastArrivalNanos;
  private int newCallerCount;
  private int activeCallerCount;
  private int activeCallerCountAtLastStart;

  public Pacer(Scheduler scheduler, Duration maxDelay, int fullCallerCount) {
    this(scheduler, maxDelay, fullCallerCount, Duration.ofNanos(MAX_IDLE_NANOS));
  }

  /**
   * @param maxIdleOfFewClients the longest idle timeout unless {@link Scheduler#hasManyCallers}.
   *     Callers that each wait for a reply lose that time in every batch.
   */
  public Pacer(
      Scheduler scheduler, Duration maxDelay, int fullCallerCount, Duration maxIdleOfFewClients) {
    this.scheduler = scheduler;
    this.maxIdleNanosOfFewClients = maxIdleOfFewClients.toNanos();
    this.maxDelayNanos = maxDelay.toNanos();
    this.fullCallerCount = fullCallerCount;
    this.lastArrivalNanos = scheduler.nanoTime();
  }

  public void recordArrival() {
    List<Runnable> batches;
    synchronized (this) {
      lastArrivalNanos = scheduler.nanoTime();
      activeCallerCount++;
      if (++newCallerCount < fullCallerCount || delayedBatches.isEmpty()) {
        return;
      }
      batches = takeBatches();
    }
    batches.forEach(Runnable::run);
  }

  /** Restarts the idle timeout for a caller that waits for another node's batch. */
  public synchronized void recordRemoteArrival() {
    lastArrivalNanos = scheduler.nanoTime();
  }

  public synchronized void recordCompletions(int callerCount) {
    activeCallerCount -= callerCount;
  }

  public synchronized boolean isBusy() {
    return getIdleTimeoutNanos() > 0;
  }

  /**
   * On one of many nodes, a large load has few concurrent callers (journal/1104-twelve-nodes.md).
   */
  private long getIdleTimeoutNanos() {
    if (scheduler.hasManyCallers()) {
      return MAX_IDLE_NANOS;
    }
    int callerCount = Math.max(activeCallerCount, activeCallerCountAtLastStart);
    return Math.min(
        maxIdleNanosOfFewClients, (callerCount - UNPACED_CALLER_COUNT) * IDLE_NANOS_PER_CALLER);
  }

  public void scheduleBatch(Executor executor, Runnable batch) {
    long expectedStartCount;
    synchronized (this) {
      delayedBatches.add(() -> executor.execute(batch));
      if (delayedBatches.size() > 1) {
        return;
      }
      expectedStartCount = startCount;
    }
    long nowNanos = scheduler.nanoTime();
    startWhenDue(expectedStartCount, nowNanos + getNanosUntilMultiple(nowNanos, maxDelayNanos));
  }

  /** Also starts the scheduled {@code batch} at the next multiple of half the longest delay. */
  public void expediteBatch(Executor executor, Runnable batch) {
    long expectedStartCount;
    synchronized (this) {
      if (delayedBatches.isEmpty()) {
        return;
      }
      expeditedBatches.add(() -> executor.execute(batch));
      if (expeditedBatches.size() > 1) {
        return;
      }
      expectedStartCount = startCount;
    }
    long delayNanos =
        getNanosUntilMultiple(scheduler.nanoTime(), maxDelayNanos) - maxDelayNanos / 2;
    if (delayNanos > 0) {
      scheduler.scheduleBatchSignal(
          Duration.ofNanos(delayNanos), () -> startExpedited(expectedStartCount));
    }
  }

  private static long getNanosUntilMultiple(long nowNanos, long periodNanos) {
    return periodNanos - Math.floorMod(nowNanos, periodNanos);
  }

  private void startExpedited(long expectedStartCount) {
    List<Runnable> batches;
    synchronized (this) {
      if (startCount != expectedStartCount) {
        return;
      }
      batches = expeditedBatches;
      expeditedBatches = new ArrayList<>();
    }
    batches.forEach(Runnable::run);
  }

  private void startWhenDue(long expectedStartCount, long deadlineNanos) {
    List<Runnable> batches;
    synchronized (this) {
      if (startCount != expectedStartCount) {
        return;
      }
      long nowNanos = scheduler.nanoTime();
      long delayNanos =
          Math.min(deadlineNanos - nowNanos, lastArrivalNanos + getIdleTimeoutNanos() - nowNanos);
      if (delayNanos > 0 && newCallerCount < fullCallerCount) {
        scheduler.scheduleBatchSignal(
            Duration.ofNanos(delayNanos), () -> startWhenDue(expectedStartCount, deadlineNanos));
        return;
      }
      batches = takeBatches();
    }
    batches.forEach(Runnable::run);
  }

  private List<Runnable> takeBatches() {
    List<Runnable> batches = delayedBatches;
    delayedBatches = new ArrayList<>();
    expeditedBatches.clear();
    startCount++;
    newCallerCount = 0;
    activeCallerCountAtLastStart = activeCallerCount;
    return batches;
  }
}
