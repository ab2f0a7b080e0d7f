package io.listguard.hadoop.bench;

import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Threads that start operations at Poisson arrivals. A late start counts as latency. */
record OpenLoop(int callerCount, int operationsPerSecond, Duration duration) {

  /** {@code latencyNanos} is indexed by operation. */
  @SuppressWarnings("ArrayRecordComponent") // Results are never compared.
  record Result(long[] latencyNanos, double operationsPerSecond) {
    double getP99Millis(IntPredicate includesIndex) {
      long[] sorted =
          IntStream.range(0, latencyNanos.length)
              .filter(includesIndex)
              .mapToLong(index -> latencyNanos[index])
              .sorted()
              .toArray();
      return sorted.length == 0 ? Double.NaN : sorted[(int) (sorted.length * 0.99)] / 1e6;
    }
  }

  Result run(ClosedLoop.Operation operation) throws Exception {
    var random = new SplittableRandom();
    long[] offsetNanos = new long[(int) (duration.toMillis() * operationsPerSecond / 1000)];
    Arrays.setAll(
        offsetNanos, unused -> (long) (random.nextExponential() * 1e9 / operationsPerSecond));
    Arrays.parallelPrefix(offsetNanos, Long::sum);
    long[] latencyNanos = new long[offsetNanos.length];
    ClosedLoop.runAll(callerCount, 0, operation); // Starts the threads.
    long startNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();
    ClosedLoop.runAll(
        callerCount,
        offsetNanos.length,
        (caller, index) -> {
          long scheduledNanos = startNanos + offsetNanos[index];
          while (scheduledNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(scheduledNanos - System.nanoTime());
          }
          operation.execute(caller, index);
          latencyNanos[index] = System.nanoTime() - scheduledNanos;
        });
    return new Result(latencyNanos, offsetNanos.length * 1e9 / (System.nanoTime() - startNanos));
  }
}
