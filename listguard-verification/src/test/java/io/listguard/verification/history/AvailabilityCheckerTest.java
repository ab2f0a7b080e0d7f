package io.listguard.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.wire.ErrorCode;
import io.listguard.verification.history.AvailabilityChecker.Outage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AvailabilityCheckerTest {
  private static final Call CALL = new Call.CreateDirectory("/d");

  @Test
  void rejectsAnswerWithinOutage() {
    assertThat(checkAgainstOutage(11, 19, new Result.Applied())).isPresent();
    assertThat(checkAgainstOutage(11, 19, new Result.Rejected(ErrorCode.NOT_FOUND))).isPresent();
  }

  @Test
  void acceptsErrorsAndAnswersThatOverlapOutagePartly() {
    assertThat(checkAgainstOutage(11, 19, new Result.Refused(ErrorCode.UNAVAILABLE))).isEmpty();
    assertThat(checkAgainstOutage(11, 19, new Result.Unknown())).isEmpty();
    assertThat(checkAgainstOutage(9, 19, new Result.Applied())).isEmpty();
    assertThat(checkAgainstOutage(11, 21, new Result.Applied())).isEmpty();
  }

  @Test
  void ignoresInitialStateRecordedWithinOutage() {
    var history = new History(() -> 15);
    history.addExisting(new Call.CreateDirectory("/d"));
    List<Outage> outages = List.of(new Outage(10, 20));
    assertThat(AvailabilityChecker.checkRefusals(history.getOperations(), outages)).isEmpty();
  }

  @Test
  void rejectsRefusalAndUnknownOutcomeWhereAnswersAreRequired() {
    var answered = new Operation(0, 0, 1, CALL, new Result.Rejected(ErrorCode.ALREADY_EXISTS));
    assertThat(AvailabilityChecker.checkAnswers(List.of(answered))).isEmpty();
    for (Result failure :
        List.of(new Result.Refused(ErrorCode.UNAVAILABLE), new Result.Unknown())) {
      assertThat(AvailabilityChecker.checkAnswers(List.of(answered.withResult(failure))))
          .isPresent();
    }
  }

  @Test
  void rejectsCallUntilItReturns() {
    var history = new History(() -> 0);
    Duration timeout = Duration.ofSeconds(1);
    Consumer<Result> recordResult = history.startCall(0, CALL);
    assertThat(AvailabilityChecker.checkDurations(history.getOperations(), timeout)).isPresent();
    recordResult.accept(new Result.Applied());
    assertThat(AvailabilityChecker.checkDurations(history.getOperations(), timeout)).isEmpty();
  }

  private static Optional<Violation> checkAgainstOutage(
      long startNanos, long endNanos, Result result) {
    return AvailabilityChecker.checkRefusals(
        List.of(new Operation(0, startNanos, endNanos, CALL, result)), List.of(new Outage(10, 20)));
  }
}
