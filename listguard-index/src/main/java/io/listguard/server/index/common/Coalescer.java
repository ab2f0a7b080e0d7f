package io.listguard.server.index.common;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Passes items to a handler in batches. An item starts at once while few batches run. Otherwise it
 * waits for one to end, but at most for {@code maxDelay}, so a stalled batch blocks no other. With
 * a {@code maxDelayFactor}, that delay grows with the number of running batches, so that slow
 * batches get larger instead of more numerous.
 */
public final class Coalescer<T> {
  private final Scheduler scheduler;
  private final int undelayedBatchCount;
  private final Duration maxDelay;
  private final int maxDelayFactor;
  private final Function<List<T>, CompletableFuture<Void>> handler;
  private List<T> waitingItems = new ArrayList<>();
  private int runningBatchCount;

  /** That of the first waiting item's caller, so that a client does not wait for the workers. */
  private Executor batchExecutor;

  /** Items wait only while {@code undelayedBatchCount} futures of {@code handler} are pending. */
  public Coalescer(
      Scheduler scheduler,
      int undelayedBatchCount,
      Duration maxDelay,
      Function<List<T>, CompletableFuture<Void>> handler) {
    this(scheduler, undelayedBatchCount, maxDelay, /* maxDelayFactor= */ 1, handler);
  }

  public Coalescer(
      Scheduler scheduler,
      int undelayedBatchCount,
      Duration maxDelay,
      int maxDelayFactor,
      Function<List<T>, CompletableFuture<Void>> handler) {
    this.maxDelayFactor = maxDelayFactor;
    this.scheduler = scheduler;
    this.undelayedBatchCount = undelayedBatchCount;
    this.maxDelay = maxDelay;
    this.handler = handler;
    batchExecutor = scheduler;
  }

  public void add(T item) {
    Executor executor = scheduler.getCallerExecutor();
    List<T> batch;
    int delayFactor;
    synchronized (this) {
      batch = waitingItems;
      batch.add(item);
      if (batch.size() > 1) {
        return;
      }
      batchExecutor = executor;
      delayFactor = Math.min(runningBatchCount / undelayedBatchCount, maxDelayFactor);
    }
    if (delayFactor > 0) {
      scheduler.scheduleSignal(
          maxDelay.multipliedBy(delayFactor), () -> executor.execute(() -> startBatch(batch)));
    } else {
      startBatch(batch);
    }
  }

  /** Does nothing if {@code batch} has already started. */
  @SuppressWarnings("ReferenceEquality")
  private void startBatch(List<T> batch) {
    synchronized (this) {
      if (batch != waitingItems) {
        return;
      }
      waitingItems = new ArrayList<>();
      runningBatchCount++;
    }
    Futures.addCallback(
        Futures.call(() -> handler.apply(batch)), unused -> endBatch(), failure -> endBatch());
  }

  private void endBatch() {
    List<T> batch;
    Executor executor;
    synchronized (this) {
      batch = waitingItems;
      executor = batchExecutor;
      if (--runningBatchCount >= undelayedBatchCount || batch.isEmpty()) {
        return;
      }
    }
    executor.execute(() -> startBatch(batch));
  }
}
