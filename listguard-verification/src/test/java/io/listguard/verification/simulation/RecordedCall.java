package io.listguard.verification.simulation;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A mutation, import or change of mode in a run with direct writers.
 *
 * @param endNanos {@link #NEVER} if the outcome is unknown
 */
record RecordedCall(long startNanos, long endNanos, Request request, Outcome outcome) {
  /** A time after every run, to which a duration can still be added. */
  static final long NEVER = Long.MAX_VALUE / 2;

  enum Kind {
    PUT,
    CREATE_DIRECTORY,
    RENAME,
    DELETE,
    IMPORT,
    ADOPT,
    RELEASE;

    boolean changesMode() {
      return this == ADOPT || this == RELEASE;
    }
  }

  enum Outcome {
    APPLIED,
    NOT_APPLIED,
    UNKNOWN
  }

  /**
   * The arguments of a call.
   *
   * @param key the path without its first slash; for the gateway, a directory's ends in a slash
   * @param destination the key after a rename, and otherwise empty
   * @param forced whether a put or rename overwrites, or a delete is recursive
   * @param version what a put writes
   */
  record Request(
      Kind kind,
      boolean gateway,
      String key,
      String destination,
      boolean forced,
      @Nullable ObjectVersion version) {
    Request withVersion(ObjectVersion written) {
      return new Request(kind, gateway, key, destination, forced, written);
    }

    @Override
    public String toString() {
      return "%s%s%s '%s'%s%s"
          .formatted(
              gateway ? "gateway " : "",
              kind,
              forced ? (kind == Kind.DELETE ? " recursive" : " overwrite") : "",
              key,
              destination.isEmpty() ? "" : " to '" + destination + "'",
              version == null ? "" : " of " + version);
    }
  }

  static String formatTime(long nanos) {
    return nanos >= NEVER ? "never" : String.format(Locale.ROOT, "%.3f", nanos / 1e9);
  }

  @Override
  public String toString() {
    return formatTime(startNanos) + ".." + formatTime(endNanos) + " " + request + " -> " + outcome;
  }
}
