package io.listguard.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PacedEventLoopTest {
  @Test
  void timersStayOnTheirLoop() {
    try (var loops = new EventLoops("paced", 2, Duration.ofMillis(20))) {

      CompletableFuture<Integer> loopIndex =
          CompletableFuture.completedFuture(6)
              .thenComposeAsync(count -> sleepRepeatedly(loops, count), loops.listLoops().get(1));

      assertThat(loopIndex.join()).isEqualTo(1);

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
