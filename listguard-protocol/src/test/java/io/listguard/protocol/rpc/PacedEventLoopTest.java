package io.listguard.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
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

  /** The poll interval outlasts the test, so only {@link LockSupport#unpark} ends a sleep. */
  @Test
  void taskDoesNotWakeASleepingLoop() throws InterruptedException {
    var loops = new EventLoops("paced", 1, Duration.ofDays(1));
    Executor loop = loops.listLoops().get(0);
    Thread thread = CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
    try {
      for (int i = 0; thread.getState() != Thread.State.TIMED_WAITING; i++) {
        assertThat(i).as("polls until the loop sleeps").isLessThan(300);
        // A leftover permit would have let the loop pass its sleep and wait for its sockets.
        loop.execute(() -> {});
        Thread.sleep(100);
      }
      CompletableFuture<Void> task = CompletableFuture.runAsync(() -> {}, loop);
      Thread.sleep(100);
      assertThat(task).isNotDone();

      LockSupport.unpark(thread);
      task.join();
    } finally {
      CompletableFuture<Void> closed = CompletableFuture.runAsync(loops::close);
      while (!closed.isDone()) {
        LockSupport.unpark(thread);
        Thread.sleep(1);
      }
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
