package io.listguard.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdaptiveTimeoutTest {
  @ParameterizedTest
  @CsvSource({"100,0,1000", "600,0,2400", "600,19,2400", "600,20,1000", "60000,0,4000"})
  void followsTheLongestRecentDelayWithinBounds(
      long delayMillis, long ageSeconds, long expectedMillis) {
    var timeout = new AdaptiveTimeout(Duration.ofSeconds(1), 0);
    timeout.recordDelay(MILLISECONDS.toNanos(delayMillis), 0);
    long nowNanos = SECONDS.toNanos(ageSeconds);
    timeout.recordDelay(1, nowNanos);

    assertThat(timeout.getTimeoutNanos(nowNanos)).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }
}
