package io.listguard.server.index.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BurstGateTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final BurstGate gate =
      new BurstGate(scheduler, Duration.ofMillis(100), /* burstCount= */ 2);
  private final List<Long> passMillis = new ArrayList<>();

  private void sendCallers(int callerCount, Duration interval) {
    for (int i = 0; i < callerCount; i++) {
      Periodic.ignoreResult(
          gate.awaitOpening().thenRun(() -> passMillis.add(scheduler.nanoTime() / 1_000_000)));
      scheduler.runFor(interval);
    }
    scheduler.runFor(Duration.ofSeconds(1));
  }

  @Test
  void callersBeyondTheBurstPassTogether() {
    sendCallers(7, Duration.ofMillis(30));

    assertThat(passMillis).containsExactly(0L, 30L, 100L, 100L, 200L, 200L, 200L);
  }

  @Test
  void oneCallerInEachIntervalNeverWaits() {
    sendCallers(5, Duration.ofMillis(100));

    assertThat(passMillis).containsExactly(0L, 100L, 200L, 300L, 400L);
  }
}
