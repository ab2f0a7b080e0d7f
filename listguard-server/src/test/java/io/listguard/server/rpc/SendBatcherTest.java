package io.listguard.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.SimulatedScheduler;
import io.listguard.server.index.common.Pacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SendBatcherTest {
  private static final Duration SHORT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration LONG_INTERVAL = Duration.ofSeconds(4);
  private static final Duration SCHEDULING_MARGIN = Duration.ofMillis(20);

  private record Send(int index, Duration interval, Duration delay, long sentNanos) {}

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SendBatcher batcher = new SendBatcher(scheduler, scheduler);
  private final List<Send> sends = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void sendsEachRequestOnceWithinItsIntervalAndInFewBatches(int seed) {
    var random = new Random(seed);
    long startNanos = scheduler.nanoTime();
    for (int index = 0; index < 1000; index++) {
      addSend(index, random.nextInt(20) == 0 ? SHORT_INTERVAL : LONG_INTERVAL);
      scheduler.runFor(Duration.ofMillis(random.nextInt(200)));
    }
    scheduler.runFor(LONG_INTERVAL.plus(SCHEDULING_MARGIN));

    assertThat(sends).map(Send::index).isEqualTo(IntStream.range(0, 1000).boxed().toList());
    assertThat(sends)
        .allSatisfy(
            send -> assertThat(send.delay).isLessThan(send.interval.plus(SCHEDULING_MARGIN)));
    assertThat(sends.stream().map(Send::sentNanos).distinct().count())
        .isLessThan((scheduler.nanoTime() - startNanos) / SHORT_INTERVAL.toNanos());
  }

  @Test
  void sendsAtOnceAfterAnIdleInterval() {
    scheduler.runFor(LONG_INTERVAL);
    addSend(0, LONG_INTERVAL);
    scheduler.runFor(SCHEDULING_MARGIN);

    assertThat(sends).hasSize(1);
  }

  @Test
  void pacedSendsOfContinuousArrivalsShareATick() {
    var pacer = new Pacer(scheduler, SHORT_INTERVAL, Integer.MAX_VALUE);
    IntStream.range(0, 100).forEach(caller -> pacer.recordArrival());
    for (int index = 0; index < 5000; index++) {
      pacer.recordArrival();
      batcher.addPacedSend(pacer, createSend(index, SHORT_INTERVAL));
      scheduler.runFor(Duration.ofMillis(1));
    }
    scheduler.runFor(SCHEDULING_MARGIN);

    assertThat(sends).map(Send::index).isEqualTo(IntStream.range(0, 5000).boxed().toList());
    assertThat(sends)
        .allSatisfy(
            send -> assertThat(send.delay).isLessThan(SHORT_INTERVAL.plus(SCHEDULING_MARGIN)));
    assertThat(sends.stream().map(Send::sentNanos).distinct()).hasSizeLessThan(50);
  }

  private void addSend(int index, Duration interval) {
    batcher.addSend(interval.toNanos(), createSend(index, interval));
  }

  private Runnable createSend(int index, Duration interval) {
    long addedNanos = scheduler.nanoTime();
    return () -> {
      long nowNanos = scheduler.nanoTime();
      sends.add(new Send(index, interval, Duration.ofNanos(nowNanos - addedNanos), nowNanos));
    };
  }
}
