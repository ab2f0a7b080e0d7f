package io.listguard.server.bucket.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.RetryingObjectStore;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Runs a backlog against a model of a store, in simulated time. */
final class WritePermitsTest {
  private static final int INITIAL_COUNT = 64;
  private static final int MAX_COUNT = 256;
  private static final int BATCH_SIZE = 8;
  private static final Duration LATENCY = Duration.ofMillis(100);

  private final SimulatedScheduler world = new SimulatedScheduler(1);
  private final WritePermits permits =
      new WritePermits(world, INITIAL_COUNT, MAX_COUNT, this::getRetryCount);
  private IntFunction<Duration> latencyByRequestCount = count -> LATENCY;
  private int throttlingCount = Integer.MAX_VALUE;
  private long retryCount;
  private long completedCount;
  private int inFlightCount;
  private int peakCount;

  @Test
  void aBacklogRaisesTheBoundToItsMaximum() {
    startSenders(100);

    assertThat(measurePeak(Duration.ofMillis(900))).isEqualTo(INITIAL_COUNT);
    assertThat(measurePeak(Duration.ofSeconds(30))).isEqualTo(MAX_COUNT);
  }

  @Test
  void shortBurstsKeepTheInitialBound() {
    for (int burst = 0; burst < 30; burst++) {
      world.await(Futures.runAll(Collections.nCopies(32, 0), unused -> sendBatch()));
    }

    assertThat(peakCount).isEqualTo(INITIAL_COUNT);
  }

  @Test
  void aStoreThatStartsToThrottleGetsTheInitialBoundAgain() {
    startSenders(100);
    world.runFor(Duration.ofSeconds(30));

    throttlingCount = INITIAL_COUNT / 2;
    world.runFor(Duration.ofSeconds(4));

    assertThat(measurePeak(Duration.ofMinutes(2))).isEqualTo(INITIAL_COUNT);
  }

  @Test
  void fewRequestsAreThrottledByALimitAboveTheInitialBound() {
    throttlingCount = 2 * INITIAL_COUNT;
    startSenders(100);

    assertThat(measurePeak(Duration.ofMinutes(5))).isLessThan(3 * INITIAL_COUNT);
    assertThat(retryCount).isPositive().isLessThan(completedCount / 50);
  }

  @Test
  void aStoreThatOnlyQueuesRequestsStopsTheGrowth() {
    latencyByRequestCount = count -> LATENCY.multipliedBy(count).dividedBy(INITIAL_COUNT);
    startSenders(100);

    assertThat(measurePeak(Duration.ofMinutes(5))).isLessThanOrEqualTo(2 * INITIAL_COUNT);
  }

  @Test
  void theRetryCounterOfAStoreCountsEachRepeatedAttempt() {
    var bucket = new TestBucket(world, Duration.ofSeconds(1), Duration.ofSeconds(1), request -> {});
    var attemptCount = new AtomicInteger();
    bucket.setCallListener((method, arguments) -> attemptCount.incrementAndGet());
    bucket.getControl().configure(Map.of(SimulatorSettings.THROTTLE_RATE.key(), "0.5"));
    var store = new RetryingObjectStore(bucket.connect(world), world, Duration.ofMinutes(1));

    world.await(Futures.runAll(Collections.nCopies(20, "a"), key -> store.deleteObject(key, null)));

    assertThat(store.getRetryCount()).isPositive().isEqualTo(attemptCount.get() - 20);
  }

  private long getRetryCount() {
    return retryCount;
  }

  private int measurePeak(Duration duration) {
    peakCount = 0;
    world.runFor(duration);
    return peakCount;
  }

  private void startSenders(int count) {
    for (int i = 0; i < count; i++) {
      CompletableFuture<Void> sender =
          Futures.repeatWhile(() -> sendBatch().thenApply(unused -> true));
      assertThat(sender).isNotDone();
    }
  }

  private CompletableFuture<Void> sendBatch() {
    return permits.runWithPermits(
        BATCH_SIZE,
        () -> Futures.runAll(Collections.nCopies(BATCH_SIZE, 0), unused -> sendRequest()));
  }

  private CompletableFuture<Void> sendRequest() {
    long startNanos = world.nanoTime();
    peakCount = Math.max(peakCount, ++inFlightCount);
    retryCount += inFlightCount > throttlingCount ? 1 : 0;
    return world
        .sleep(latencyByRequestCount.apply(inFlightCount))
        .thenRun(
            () -> {
              inFlightCount--;
              completedCount++;
              permits.recordRequest(/* writing= */ true, startNanos);
            });
  }
}
