package io.listguard.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PacedEventLoopTest {
  @Test
  void timersStayOnTheirLoopAndRunOncePerPoll() {
    try (var loops = new EventLoops("paced", 2, Duration.ofMillis(20))) {
      var stopwatch = Stopwatch.createStarted();
      CompletableFuture<Integer> loopIndex =
          CompletableFuture.completedFuture(6)
              .thenComposeAsync(count -> sleepRepeatedly(loops, count), loops.listLoops().get(1));

      assertThat(loopIndex.join()).isEqualTo(1);
      assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofMillis(40));
      assertThat(loops.findCurrentIndex()).isEqualTo(-1);
    }
  }

  private static CompletableFuture<Integer> sleepRepeatedly(EventLoops loops, int count) {
    return count == 0
        ? CompletableFuture.completedFuture(loops.findCurrentIndex())
        : loops
            .sleep(Duration.ofMillis(1))
            .thenCompose(unused -> sleepRepeatedly(loops, count - 1));
  }
}
