package io.listguard.verification.simulation;

import static io.listguard.verification.simulation.KeyPaths.isAtOrUnder;
import static io.listguard.verification.simulation.KeyPaths.isUnder;
import static io.listguard.verification.simulation.KeyPaths.stripSlash;

import io.listguard.verification.simulation.RecordedCall.Kind;
import io.listguard.verification.simulation.RecordedCall.Outcome;
import java.util.List;

/**
 * Derives from the calls when a direct write broke the declaration of an adoption.
 *
 * @param calls in the order of their start
 */
record ModeModel(List<RecordedCall> calls) {
  /** Returns whether {@code version} was written between an adoption's start and its release. */
  boolean violatesAdoption(ObjectVersion version) {
    RecordedCall last = null;
    for (RecordedCall call : calls) {
      Kind kind = call.request().kind();
      if (kind.changesMode()
          && call.outcome() != Outcome.NOT_APPLIED
          && isUnder(version.key(), call.request().key())
          && (kind == Kind.ADOPT ? call.startNanos() : call.endNanos()) <= version.writeNanos()) {
        last = call;
      }
    }
    return last != null && last.request().kind() == Kind.ADOPT;
  }

  /**
   * Returns whether the direct write {@code version} followed the return of an adoption above it,
   * and no release or import can have shown it by {@code nanos}.
   */
  boolean isHiddenAt(ObjectVersion version, long nanos) {
    return calls.stream()
        .anyMatch(
            adoption ->
                adoption.request().kind() == Kind.ADOPT
                    && adoption.outcome() == Outcome.APPLIED
                    && adoption.endNanos() < version.writeNanos()
                    && isUnder(stripSlash(version.key()), adoption.request().key())
                    && calls.stream()
                        .noneMatch(
                            call ->
                                call.startNanos() <= nanos && mayReveal(call, adoption, version)));
  }

  /** An import runs after its reply, and a refused request may still arrive. */
  private static boolean mayReveal(
      RecordedCall call, RecordedCall adoption, ObjectVersion version) {
    return call.request().kind() == Kind.IMPORT
        || (call.request().kind() == Kind.RELEASE
            && isAtOrUnder(version.key(), call.request().key())
            && (call.outcome() != Outcome.APPLIED || call.endNanos() > adoption.startNanos()));
  }
}
