package io.listguard.verification.scale;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Starts calls at Poisson arrival times, and measures each latency from the scheduled start. */
final class OpenLoop {
  /** {@code droppedCount} arrivals found every caller busy. They count as infinitely slow. */
  record Result(Histogram latencyMicros, long droppedCount, double callsPerSecond) {
    double getP99Millis() {
      long completedCount = latencyMicros.getTotalCount();
      double percentile = 99.0 * (completedCount + droppedCount) / completedCount;
      return percentile <= 100
          ? latencyMicros.getValueAtPercentile(percentile) / 1e3
          : Double.POSITIVE_INFINITY;
    }
  }

  /** A call that needs its scheduled start. */
  interface Call {
    CompletableFuture<Void> start(int number, long scheduledNanos);
  }

  /** A wake-up costs more than a call. The late start counts toward the call's latency. */
  private static final long MIN_PARK_NANOS = 1_000_000;

  private static final long MAX_PARK_NANOS = 50_000_000;

  private final ScenarioContext context;
  private final int callerCount;
  private final Semaphore idleCallers;
  private final Histogram latencyMicros = new ConcurrentHistogram(3);
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<Long> droppedCount;
  private volatile boolean stopped;

  /** Starts the load. {@code call} receives consecutive numbers from 0. */
  OpenLoop(
      ScenarioContext context,
      double callsPerSecond,
      int callerCount,
      IntFunction<CompletableFuture<Void>> call) {
    this(context, callsPerSecond, callerCount, (number, scheduledNanos) -> call.apply(number));
  }

  OpenLoop(ScenarioContext context, double callsPerSecond, int callerCount, Call call) {
    this.context = context;
    this.callerCount = callerCount;
    idleCallers = new Semaphore(callerCount);
    droppedCount =
        CompletableFuture.supplyAsync(
            () -> generateArrivals(callsPerSecond, call),
            task -> new Thread(task, "open-loop").start());
  }

  private long generateArrivals(double callsPerSecond, Call call) {
    long arrivalCount = 0;
    int callCount = 0;
    long nextNanos = startNanos;
    while (!stopped && context.isRunning()) {
      long scheduledNanos = nextNanos;
      long delayNanos = scheduledNanos - System.nanoTime();
      if (delayNanos > 0) {
        LockSupport.parkNanos(Math.max(MIN_PARK_NANOS, Math.min(delayNanos, MAX_PARK_NANOS)));
        continue;
      }
      arrivalCount++;
      nextNanos += (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / callsPerSecond);
      if (idleCallers.tryAcquire()) {
        context.startCall(
            number ->
                call.start(number, scheduledNanos)
                    .thenRun(
                        () ->
                            latencyMicros.recordValue((System.nanoTime() - scheduledNanos) / 1000)),
            callCount++,
            idleCallers);
      }
    }
    return arrivalCount - callCount;
  }

  long getCompletedCount() {
    return latencyMicros.getTotalCount();
  }

  void stopArrivals() {
    stopped = true;
  }

  /** Waits for the calls in flight, and throws the scenario's first failure. */
  @CanIgnoreReturnValue
  Result stop() {
    stopped = true;
    long finalDroppedCount = droppedCount.join();
    context.acquirePermits(idleCallers, callerCount);
    return new Result(
        latencyMicros,
        finalDroppedCount,
        latencyMicros.getTotalCount() * 1e9 / (System.nanoTime() - startNanos));
  }
}
