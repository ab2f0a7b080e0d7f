package io.listguard.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopPolicyTest {
  private static final int MANY_CALLERS = 1000;

  private final LoopPolicy policy = new LoopPolicy(16, /* minPacedCallerCount= */ 200);

  /** Spreads {@code demand} cores of work evenly over the active loops. */
  private void runIntervals(int intervalCount, double demand, int callerCount) {
    for (int i = 0; i < intervalCount; i++) {
      double load = Math.min(1, demand / policy.getActiveCount());
      policy.recordInterval(load * policy.getActiveCount(), load, callerCount);
    }
  }

  @Test
  void lightLoadStaysOnOneLoopThroughAPause() {
    runIntervals(50, 0.6, MANY_CALLERS);
    runIntervals(1, 1, MANY_CALLERS);
    assertThat(policy.getActiveCount()).isEqualTo(1);
  }

  @Test
  void burstGetsEveryLoopInHalfASecond() {
    runIntervals(5, 100, MANY_CALLERS);
    assertThat(policy.getActiveCount()).isEqualTo(16);
  }

  @Test
  void oneSaturatedLoopAmongIdleOnesIsRelieved() {
    for (int i = 0; i < 100; i++) {
      policy.recordInterval(1, 1, 4);
    }
    assertThat(policy.getActiveCount()).isEqualTo(16);
  }

  @Test
  void loopCountFollowsTheLoadDownWithoutOscillating() {
    runIntervals(50, 100, MANY_CALLERS);
    runIntervals(100, 2.3, MANY_CALLERS);
    for (int i = 0; i < 100; i++) {
      runIntervals(1, i % 2 == 0 ? 2 : 2.6, MANY_CALLERS);
      assertThat(policy.getActiveCount()).isEqualTo(4);
    }
    runIntervals(100, 0, 0);
    assertThat(policy.getActiveCount()).isEqualTo(1);
  }

  @Test
  void twoLoopsBecomeOneThatCarriesTheirLoadMoreCheaply() {
    runIntervals(50, 1.3, MANY_CALLERS);
    for (int i = 0; i < 100; i++) {
      runIntervals(1, policy.getActiveCount() == 1 ? 0.8 : 0.97, MANY_CALLERS);
      assertThat(policy.getActiveCount()).isLessThanOrEqualTo(i < 50 ? 2 : 1);
    }
  }

  @Test
  void onlyManyCallersArePaced() {
    runIntervals(50, 0.7, 64);
    assertThat(policy.isPaced()).isFalse();
    assertThat(policy.getActiveCount()).isEqualTo(2);
    runIntervals(10, 0.7, MANY_CALLERS);
    assertThat(policy.isPaced()).isTrue();
    runIntervals(10, 0.1, 1);
    assertThat(policy.isPaced()).isFalse();
  }
}
