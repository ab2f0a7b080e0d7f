package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.listguard.common.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class ScanDeferralTest {
  private int second;

  /** Returns the seconds, of the first 20, at which a scan with an interval of one second runs. */
  private List<Integer> listScanSeconds(IntPredicate isBusy) {
    Scheduler scheduler =
        Reflection.newProxy(
            Scheduler.class,
            (proxy, method, arguments) ->
                method.getName().equals("nanoTime")
                    ? (Object) Duration.ofSeconds(second).toNanos()
                    : (Object) isBusy.test(second));
    List<Integer> seconds = new ArrayList<>();
    var deferral =
        new ScanDeferral(
            scheduler,
            Duration.ofSeconds(5),
            () -> {
              seconds.add(second);
              return CompletableFuture.completedFuture(null);
            });
    for (second = 0; second < 20; second++) {
      deferral.runUnlessBusy().join();
    }
    return seconds;
  }

  @Test
  void scanResumesAtTheEndOfEachBurst() {
    assertThat(listScanSeconds(time -> time % 5 != 0)).containsExactly(0, 5, 10, 15);
  }

  @Test
  void scanRunsAfterTheMaximumDelayUnderALastingOverload() {
    assertThat(listScanSeconds(time -> time >= 2)).containsExactly(0, 1, 7, 13, 19);
  }
}
