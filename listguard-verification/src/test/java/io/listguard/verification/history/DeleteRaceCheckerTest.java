package io.listguard.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.s3api.S3Operation;
import io.listguard.simulator.LoggedRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The key is written again at 10 s, and the lag bound and the longest request are 1 s each. */
class DeleteRaceCheckerTest {
  private final DeleteRaceChecker checker = new DeleteRaceChecker(List.of("d/f"));

  @ParameterizedTest
  @CsvSource({"11500, 12000, 0", "10900, 15000, 0", "11100, 12100, 1", "99000, 12100, 1"})
  void allowsOnlyADeleteThatCouldNotSeeTheWrite(
      long listMillis, long deleteMillis, int violationCount) {
    addRequest(deleteMillis, S3Operation.DELETE, "d/f");
    addRequest(listMillis, S3Operation.LIST, "d/");
    addRequest(10_000, S3Operation.PUT, "d/f");
    addRequest(9500, S3Operation.DELETE, "d/f");
    assertThat(findViolations()).hasSize(violationCount);
  }

  @Test
  void reportsADeleteThatRepeatsAnAppliedOne() {
    addRequest(5000, S3Operation.DELETE, "d/f");
    addRequest(10_000, S3Operation.PUT, "d/f");
    addRequest(11_500, S3Operation.DELETE, "d/f");

    assertThat(findViolations()).hasSize(1);
  }

  @Test
  void reportsALossWithNoDelete() {
    addRequest(10_000, S3Operation.PUT, "d/f");
    assertThat(findViolations()).hasSize(1);
  }

  private void addRequest(long timeMillis, S3Operation operation, String key) {
    checker.addRequest(
        new LoggedRequest(timeMillis, operation, key, 0, "", "", /* recursive= */ false));
  }

  private List<Violation> findViolations() {
    return checker.findViolations(Duration.ofSeconds(1), Duration.ofSeconds(1));
  }
}
