package io.listguard.gateway;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.listguard.s3api.S3Exception;
import org.junit.jupiter.api.Test;

class BufferBudgetTest {
  private static final long MIB = 1 << 20;

  private final BufferBudget budget = new BufferBudget(8 * MIB);

  private void assertSlowDown(long byteCount) {
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(() -> budget.resize(0, byteCount))
        .returns(S3Exception.Code.SLOW_DOWN, S3Exception::getCode);
  }

  @Test
  void fullBudgetAnswersSlowDownUntilABufferIsReleased() {
    budget.resize(0, 8 * MIB);
    assertSlowDown(MIB);
    budget.resize(8 * MIB, 7 * MIB);
    budget.resize(0, MIB);
    assertSlowDown(MIB);
  }

  @Test
  void smallBuffersExceedTheLimitByAtMostAnEighth() {
    budget.resize(0, 8 * MIB);
    budget.resize(0, MIB / 2);
    budget.resize(0, MIB / 2);
    assertSlowDown(1);
  }
}
