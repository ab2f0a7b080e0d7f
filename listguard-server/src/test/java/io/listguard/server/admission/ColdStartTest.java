package io.listguard.server.admission;

import static io.listguard.server.admission.AdmissionFixture.createLookup;
import static io.listguard.server.admission.AdmissionFixture.createPrincipal;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Hundreds of light jobs start their full load at once on a simulated node with one thread. A read
 * is one task of that thread, and a write five in a row.
 */
class ColdStartTest {
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration LOAD_DURATION = Duration.ofSeconds(20);
  private static final int READS_PER_SECOND = 6000;
  private static final int WRITES_PER_SECOND = 1500;
  private static final int JOB_COUNT = 500;

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final AdmissionFixture fixture =
      new AdmissionFixture(scheduler, task -> runOnCpu(0, task));
  private final Principal principal = createPrincipal("team", 0);
  private final LongSummaryStatistics readMillis = new LongSummaryStatistics();
  private final LongSummaryStatistics writeMillis = new LongSummaryStatistics();
  private long cpuIdleNanos;

  /** The load takes 75% of the thread. */
  private double cpuTimeFactor = 1;

  private Duration taskDelay = Duration.ZERO;

  @Test
  void cpuShortageOfTenSecondsDelaysReadsAndWritesButRefusesNone() {
    cpuTimeFactor = 1.8;
    scheduler.schedule(Duration.ofSeconds(10), () -> cpuTimeFactor = 1);
    runLoad();
  }

  @Test
  void writesKeepTheirRateWhileEveryTaskIsDelayedByOtherProcesses() {
    taskDelay = Duration.ofMillis(150);
    runLoad();
  }

  @Test
  void writesAloneKeepTheirRateAtALatencyAboveTheTarget() {
    taskDelay = Duration.ofMillis(110);
    sendAtRate(WRITES_PER_SECOND, /* writing= */ true);
    scheduler.runFor(LOAD_DURATION.plus(QUEUE_TIMEOUT));

    assertThat(writeMillis.getCount()).isEqualTo(WRITES_PER_SECOND * LOAD_DURATION.toSeconds());
  }

  private void runLoad() {
    sendAtRate(READS_PER_SECOND, /* writing= */ false);
    sendAtRate(WRITES_PER_SECOND, /* writing= */ true);
    scheduler.runFor(LOAD_DURATION.plus(QUEUE_TIMEOUT));
    assertThat(readMillis.getCount()).isEqualTo(READS_PER_SECOND * LOAD_DURATION.toSeconds());
    assertThat(writeMillis.getCount()).isEqualTo(WRITES_PER_SECOND * LOAD_DURATION.toSeconds());
  }

  private void sendAtRate(int callsPerSecond, boolean writing) {
    for (long i = 0; i < callsPerSecond * LOAD_DURATION.toSeconds(); i++) {
      scheduler.schedule(
          Duration.ofNanos(i * 1_000_000_000 / callsPerSecond), () -> startCall(writing));
    }
  }

  private void startCall(boolean writing) {
    long startNanos = scheduler.nanoTime();
    Request lookup = createLookup(1 + scheduler.getRandom().nextInt(JOB_COUNT), QUEUE_TIMEOUT);
    Request request =
        writing
            ? lookup.toBuilder().setMutation(MutationRequest.getDefaultInstance()).build()
            : lookup;
    Futures.addCallback(
        fixture.runRequest(
            principal, request, () -> writing ? runTasks(5, 20_000) : runTasks(1, 100_000)),
        unused ->
            (writing ? writeMillis : readMillis)
                .accept((scheduler.nanoTime() - startNanos) / 1_000_000),
        refusal -> {});
  }

  private CompletableFuture<Void> runTasks(int taskCount, long cpuNanos) {
    CompletableFuture<Void> tasks = CompletableFuture.completedFuture(null);
    for (int i = 0; i < taskCount; i++) {
      tasks = tasks.thenRunAsync(() -> {}, task -> runOnCpu(cpuNanos, task));
    }
    return tasks;
  }

  private void runOnCpu(long cpuNanos, Runnable task) {
    cpuIdleNanos = Math.max(cpuIdleNanos, scheduler.nanoTime()) + (long) (cpuNanos * cpuTimeFactor);
    scheduler.schedule(taskDelay.plusNanos(cpuIdleNanos - scheduler.nanoTime()), task);
  }
}
