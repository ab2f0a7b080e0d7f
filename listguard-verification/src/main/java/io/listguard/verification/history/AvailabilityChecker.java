package io.listguard.verification.history;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Checks that calls fail without a quorum (G5), and that every call returns. */
public final class AvailabilityChecker {
  /** An interval throughout which no majority of the index nodes could communicate. */
  public record Outage(long startNanos, long endNanos) {
    public boolean containsTime(long nanos) {
      return startNanos < nanos && nanos < endNanos;
    }

    boolean containsOperation(Operation operation) {
      return containsTime(operation.startNanos()) && containsTime(operation.endNanos());
    }
  }

  private AvailabilityChecker() {}

  /** Reports the first operation that both started and was answered within one outage. */
  public static Optional<Violation> checkRefusals(
      List<Operation> operations, List<Outage> outages) {
    return operations.stream()
        .filter(operation -> operation.wasSent() && operation.result().isAnswer())
        .filter(operation -> outages.stream().anyMatch(o -> o.containsOperation(operation)))
        .findFirst()
        .map(
            operation ->
                new Violation(Violation.Kind.ANSWERED_WITHOUT_QUORUM, operation.toString()));
  }

  /** Reports the first operation that got no answer. */
  public static Optional<Violation> checkAnswers(List<Operation> operations) {
    return operations.stream()
        .filter(operation -> !operation.result().isAnswer())
        .findFirst()
        .map(operation -> new Violation(Violation.Kind.CALL_FAILED, operation.toString()));
  }

  /** Reports the first operation that did not return within {@code timeout}. */
  public static Optional<Violation> checkDurations(List<Operation> operations, Duration timeout) {
    return operations.stream()
        .filter(operation -> operation.endNanos() > operation.startNanos() + timeout.toNanos())
        .findFirst()
        .map(
            operation ->
                new Violation(
                    Violation.Kind.NO_PROGRESS, "No result within " + timeout + ": " + operation));
  }
}
