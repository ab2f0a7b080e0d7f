package io.listguard.server.index.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacerTest {
  private static final Duration INTERVAL = Duration.ofMillis(10);

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final Pacer pacer = new Pacer(scheduler, INTERVAL, 1000);
  private final List<Long> startMillis = new ArrayList<>();

  @Test
  void alignsBatchesOnlyWhileTheNodeIsBusy() {
    scheduleBatchAfter(Duration.ofMillis(1), 0);
    scheduleBatchAfter(Duration.ofMillis(100), 200);
    scheduleBatchAfter(Duration.ofMillis(3), 0);
    scheduleBatchAfter(Duration.ofMillis(100), 50);

    assertThat(startMillis).containsExactly(1L, 110L, 110L, 204L);
  }

  private void scheduleBatchAfter(Duration delay, int operationCount) {
    scheduler.runFor(delay);
    pacer.recordOperations(operationCount);
    pacer.scheduleBatch(Runnable::run, () -> startMillis.add(scheduler.nanoTime() / 1_000_000));
  }
}
