package io.listguard.hadoop.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Threads that each start an operation as soon as their previous one ends, for {@code duration}.
 */
record ClosedLoop(int callerCount, Duration duration) {
  private static final ExecutorService CALLERS =
      Executors.newCachedThreadPool(
          task -> {
            var thread = new Thread(task);
            thread.setDaemon(true);
            return thread;
          });

  interface Operation {
    void execute(int caller, int index) throws Exception;
  }

  /** The operations with an index below {@code count} ended within {@code elapsedNanos}. */
  record Result(int count, long elapsedNanos) {
    double getRate() {
      return count * 1e9 / elapsedNanos;
    }
  }

  /** Runs exactly {@code count} operations. */
  static Result runAll(int callerCount, int count, Operation operation) throws Exception {
    return new ClosedLoop(callerCount, Duration.ofNanos(Long.MAX_VALUE)).run(count, operation);
  }

  Result run(Operation operation) throws Exception {
    return run(Integer.MAX_VALUE, operation);
  }

  Result run(int maxCount, Operation operation) throws Exception {
    var nextIndex = new AtomicInteger();
    var startNanos = new AtomicLong();
    var failed = new AtomicBoolean();
    // A CyclicBarrier wakes its threads one after another, which takes long on busy processors.
    var barrier = new Phaser(callerCount);
    long durationNanos = duration.toNanos();
    List<Callable<Long>> callers = new ArrayList<>();
    while (callers.size() < callerCount) {
      int caller = callers.size();
      callers.add(
          () -> {
            barrier.arriveAndAwaitAdvance();
            startNanos.compareAndSet(0, System.nanoTime());
            int index;
            while (!failed.get()
                && System.nanoTime() - startNanos.get() < durationNanos
                && (index = nextIndex.getAndIncrement()) < maxCount) {
              try {
                operation.execute(caller, index);
              } catch (Exception e) {
                failed.set(true);
                throw e;
              }
            }
            return System.nanoTime() - startNanos.get();
          });
    }
    long elapsedNanos = 0;
    for (Future<Long> caller : CALLERS.invokeAll(callers)) {
      elapsedNanos = Math.max(elapsedNanos, caller.get());
    }
    return new Result(Math.min(nextIndex.get(), maxCount), elapsedNanos);
  }
}
