package io.listguard.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestLimiterTest {
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(10);
  private static final long TASK_NANOS = Duration.ofMillis(1).toNanos();

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final AdmissionFixture fixture = new AdmissionFixture(scheduler, this::runOnCpu);
  private final List<Duration> queueTimes = new ArrayList<>();
  private final List<Duration> runTimes = new ArrayList<>();
  private final List<ErrorCode> refusals = new ArrayList<>();
  private long cpuIdleNanos;

  @ParameterizedTest
  @ValueSource(ints = {1500, 6000})
  void overloadKeepsTheCpuBusyWithRequestsThatEndInTime(int requestCount) {
    startRequests(requestCount, this::runTenTasks);
    scheduler.runFor(QUEUE_TIMEOUT);
    assertThat(runTimes.size()).isGreaterThan(900);

    scheduler.runFor(Duration.ofSeconds(2));
    assertThat(runTimes).allMatch(time -> time.toMillis() < 2000).hasSameSizeAs(queueTimes);
    assertThat(refusals).containsOnly(ErrorCode.OVERLOADED).hasSize(requestCount - runTimes.size());

    queueTimes.clear();
    scheduler.runFor(Duration.ofSeconds(2));
    startRequests(requestCount, this::runTenTasks);
    assertThat(queueTimes).as("no permit is lost or gained").hasSize(ThroughputLimit.MIN_LIMIT);
  }

  @Test
  void requestsThatWaitWithoutCpuDoNotBlockOthers() {
    startRequests(5000, CompletableFuture::new);
    scheduler.runFor(Duration.ofMillis(200));

    assertThat(queueTimes).hasSize(5000);
  }

  @Test
  void busyNodeWithShortLatenciesQueuesNothing() {
    cpuIdleNanos = Duration.ofHours(1).toNanos();
    Duration latency = Duration.ofMillis(35);
    for (int round = 0; round < 100; round++) {
      if (round == 20) {
        queueTimes.clear();
      }
      startRequests(500, () -> scheduler.sleep(latency));
      scheduler.runFor(latency);
    }

    assertThat(queueTimes).hasSize(80 * 500).allMatch(Duration::isZero);
  }

  private void startRequests(int count, Supplier<CompletableFuture<Void>> request) {
    long arrivalNanos = scheduler.nanoTime();
    for (int i = 0; i < count; i++) {
      Futures.addCallback(
          fixture.runRequest(
              AdmissionFixture.createPrincipal("token", 0),
              AdmissionFixture.createLookup(1, QUEUE_TIMEOUT),
              () -> {
                long startNanos = scheduler.nanoTime();
                queueTimes.add(Duration.ofNanos(startNanos - arrivalNanos));
                return request.get().thenApply(unused -> scheduler.nanoTime() - startNanos);
              }),
          nanos -> runTimes.add(Duration.ofNanos(nanos)),
          failure -> refusals.add(((RequestException) failure).getCode()));
    }
  }

  private CompletableFuture<Void> runTenTasks() {
    CompletableFuture<Void> tasks = CompletableFuture.completedFuture(null);
    for (int i = 0; i < 10; i++) {
      tasks = tasks.thenRunAsync(() -> {}, this::runOnCpu);
    }
    return tasks;
  }

  private void runOnCpu(Runnable task) {
    cpuIdleNanos = Math.max(cpuIdleNanos, scheduler.nanoTime()) + TASK_NANOS;
    scheduler.schedule(Duration.ofNanos(cpuIdleNanos - scheduler.nanoTime()), task);
  }
}
