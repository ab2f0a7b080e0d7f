package io.listguard.server.index.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.listguard.common.Scheduler;
import io.listguard.common.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PacerTest {
  private static final int FULL_CALLER_COUNT = 100;

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final Pacer pacer = new Pacer(scheduler, Duration.ofMillis(10), FULL_CALLER_COUNT);
  private final List<Long> startMillis = new ArrayList<>();

  @Test
  void doesNotDelayOneSequentialCaller() {
    for (int i = 0; i < 3; i++) {
      scheduleBatch(1);
      scheduler.runFor(Duration.ofMillis(1));
      pacer.recordCompletions(1);
    }

    assertThat(startMillis).containsExactly(0L, 1L, 2L);
  }

  @Test
  void delaysOneCallerOnANodeWithManyClients() {
    Scheduler busy =
        Reflection.newProxy(
            Scheduler.class,
            (proxy, method, arguments) ->
                method.getName().equals("hasManyCallers")
                    ? true
                    : method.invoke(scheduler, arguments));
    var busyPacer = new Pacer(busy, Duration.ofMillis(10), FULL_CALLER_COUNT);
    var started = new AtomicBoolean();

    busyPacer.recordArrival();
    busyPacer.scheduleBatch(Runnable::run, () -> started.set(true));

    scheduler.runFor(Duration.ofMillis(2));
    assertThat(started).isFalse();
    scheduler.runFor(Duration.ofMillis(2));
    assertThat(started).isTrue();
  }

  @Test
  void startsBatchesWhenArrivalsStop() {
    scheduleBatch(23);
    scheduler.runFor(Duration.ofMillis(20));

    assertThat(startMillis).containsExactly(2L);
  }

  @Test
  void startsBatchesTogetherAtMaxDelayWhileCallersKeepArriving() {
    scheduleBatch(23);
    for (int i = 0; i < 9; i++) {
      scheduler.runFor(Duration.ofMillis(1));
      scheduleBatch(1);
    }
    scheduler.runFor(Duration.ofMillis(20));

    assertThat(startMillis).hasSize(10).containsOnly(10L);
  }

  @Test
  void startsOnlyTheExpeditedBatchAtHalfOfMaxDelay() {
    scheduleBatch(23);
    pacer.expediteBatch(Runnable::run, () -> startMillis.add(scheduler.nanoTime() / 1_000_000));
    for (int i = 0; i < 9; i++) {
      scheduler.runFor(Duration.ofMillis(1));
      pacer.recordArrival();
    }
    scheduler.runFor(Duration.ofMillis(20));

    assertThat(startMillis).containsExactly(5L, 10L);
  }

  @Test
  void startsFullBatchesAtOnce() {
    scheduleBatch(FULL_CALLER_COUNT - 1);
    pacer.recordArrival();
    scheduleBatch(FULL_CALLER_COUNT);
    scheduler.runFor(Duration.ofMillis(20));

    assertThat(startMillis).containsExactly(0L, 0L);
  }

  private void scheduleBatch(int callerCount) {
    for (int i = 0; i < callerCount; i++) {
      pacer.recordArrival();
    }
    pacer.scheduleBatch(Runnable::run, () -> startMillis.add(scheduler.nanoTime() / 1_000_000));
  }
}
