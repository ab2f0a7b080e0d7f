package io.listguard.verification.scale;

import io.listguard.verification.history.Violation;
import java.util.HexFormat;
import java.util.Objects;

/** Ends a scenario at a failed check. */
final class ViolationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Violation.Kind kind;

  ViolationException(Violation.Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  static ViolationException forWrongAnswer(String message) {
    return new ViolationException(Violation.Kind.NOT_LINEARIZABLE, message);
  }

  /** Throws a wrong answer unless {@code actual} equals {@code expected}, also for arrays. */
  static void checkAnswer(String subject, Object expected, Object actual) {
    if (!Objects.deepEquals(expected, actual)) {
      throw forWrongAnswer(
          subject + ": expected " + formatValue(expected) + ", got " + formatValue(actual));
    }
  }

  private static String formatValue(Object value) {
    return value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value.toString();
  }

  Violation toViolation() {
    return new Violation(kind, String.valueOf(getMessage()));
  }
}
