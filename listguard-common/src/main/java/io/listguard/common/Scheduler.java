package io.listguard.common;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The only source of time, threads and randomness for protocol code, so that the same code runs on
 * a thread pool and in a seeded single-threaded simulation. Tasks may run concurrently and may read
 * the local disk, but never wait for a future or for the network.
 */
public interface Scheduler extends Executor {
  /** A scheduled task. */
  interface Timer {
    void cancel();
  }

  /** Returns a monotonic time with an arbitrary origin. */
  long nanoTime();

  /** Returns the wall clock, which may jump. No guarantee may depend on it. */
  long currentTimeMillis();

  /** Returns a generator for immediate use by the calling thread. */
  RandomGenerator getRandom();

  Timer schedule(Duration delay, Runnable task);

  /** As {@link #schedule}, for a task that only passes work on. It waits for no other task. */
  default Timer scheduleSignal(Duration delay, Runnable task) {
    return schedule(delay, task);
  }

  /**
   * As {@link #scheduleSignal}, for the timer of a batch. It may run on the caller's event loop,
   * which saves a wake-up, and then waits for that loop's tasks and its next poll.
   */
  default Timer scheduleBatchSignal(Duration delay, Runnable task) {
    return scheduleSignal(delay, task);
  }

  /** As {@link #schedule}, for a task that is usually cancelled. It may run 50 ms late. */
  default Timer scheduleTimeout(Duration delay, Runnable task) {
    return schedule(delay, task);
  }

  /** Returns where the calling thread's work continues: its event loop, or else this scheduler. */
  default Executor getCallerExecutor() {
    return this;
  }

  /** Returns the executor for the batches of a replicated group. No long task may run on it. */
  default Executor getGroupExecutor(int groupId) {
    return this;
  }

  /** As {@link #getGroupExecutor}, for a batch of one small request. It saves a thread hop. */
  default Executor getSingleRequestExecutor(int groupId) {
    return getGroupExecutor(groupId);
  }

  /**
   * Completes when bulk background work may take its next step: at once, unless callers wait for
   * the CPU. The pause is at most a small multiple of {@code stepDuration}, that of the last step.
   */
  default CompletableFuture<Void> yieldToCallers(Duration stepDuration) {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns whether callers wait for the CPU, so that periodic work should start later. */
  default boolean areCallersDelayed() {
    return false;
  }

  /** Returns whether so many clients are active that few can be waiting for each reply in turn. */
  default boolean hasManyCallers() {
    return false;
  }

  default CompletableFuture<Void> sleep(Duration delay) {
    var elapsed = new CompletableFuture<Void>();
    schedule(delay, () -> elapsed.complete(null));
    return elapsed;
  }
}
