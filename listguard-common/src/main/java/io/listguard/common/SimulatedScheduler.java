package io.listguard.common;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A single-threaded {@link Scheduler} on simulated time. The same seed gives the same run. */
public final class SimulatedScheduler implements Scheduler {
  private static final long EPOCH_MILLIS = 1_800_000_000_000L;

  /** Tasks start after a random delay up to this, which reorders them as a thread pool would. */
  private static final int MAX_DISPATCH_NANOS = 50_000;

  private static final class Event implements Timer {
    final long dueNanos;
    final long sequence;
    @Nullable Runnable task;

    Event(long dueNanos, long sequence, Runnable task) {
      this.dueNanos = dueNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.<Event>comparingLong(event -> event.dueNanos)
              .thenComparingLong(event -> event.sequence));
  private final RandomGenerator random;
  private long nowNanos;
  private long nextSequence;

  public SimulatedScheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ofNanos(random.nextInt(MAX_DISPATCH_NANOS)), task);
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long currentTimeMillis() {
    return EPOCH_MILLIS + nowNanos / 1_000_000;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    var event = new Event(nowNanos + Math.max(0, delay.toNanos()), nextSequence++, task);
    events.add(event);
    return event;
  }

  /**
   * Runs tasks until {@code condition} holds, and returns false if {@code timeout} passes first.
   */
  @CanIgnoreReturnValue
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.dueNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      nowNanos = event.dueNanos;
      if (event.task != null) {
        event.task.run();
      }
    }
    return true;
  }

  public long getScheduledTaskCount() {
    return nextSequence;
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs tasks until {@code future} is done, for a simulated hour at most, and joins it. */
  @CanIgnoreReturnValue
  public <T> T await(CompletableFuture<T> future) {
    if (!runUntil(future::isDone, Duration.ofHours(1))) {
      throw new IllegalStateException("The future is incomplete after a simulated hour");
    }
    return future.join();
  }
}
