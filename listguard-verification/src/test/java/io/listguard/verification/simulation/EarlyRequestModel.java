package io.listguard.verification.simulation;

import static io.listguard.verification.simulation.RecordedCall.NEVER;

import io.listguard.verification.simulation.RecordedCall.Kind;
import io.listguard.verification.simulation.RecordedCall.Outcome;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the versions that a call must have copied or deleted in the store before its reply. A fault
 * can prevent either request, so a run with faults has none.
 */
final class EarlyRequestModel {
  /** Added to two lag bounds, the time until a new cluster changes the bucket. */
  private static final Duration START_MARGIN = Duration.ofSeconds(8);

  private final BucketHistory history;
  private final Map<Integer, RecordedCall> callsByVersionId = new HashMap<>();

  EarlyRequestModel(BucketHistory history, List<RecordedCall> calls, Parameters parameters) {
    this.history = history;
    if (!parameters.equals(parameters.withoutFaults()) || parameters.shadowing()) {
      return;
    }
    long firstNanos = parameters.lag().multipliedBy(2).plus(START_MARGIN).toNanos();
    for (int i = 0; i < calls.size(); i++) {
      RecordedCall call = calls.get(i);
      if (call.outcome() == Outcome.APPLIED && call.startNanos() > firstNanos) {
        var before =
            new VersionModel(
                history, calls.subList(0, i), parameters.lag(), /* shadowing= */ false);
        history.getVersions().stream()
            .filter(version -> isShownInMergedDirectory(version, call, before, parameters.lag()))
            .filter(version -> removesKey(call.request(), version.key()))
            .forEach(version -> callsByVersionId.put(version.id(), call));
      }
    }
  }

  private boolean isShownInMergedDirectory(
      ObjectVersion version, RecordedCall call, VersionModel before, Duration lag) {
    return version.direct()
        && !version.isMarker()
        && version.writeNanos() + lag.toNanos() < call.startNanos()
        && history.getReplacementNanos(version) > call.endNanos()
        && before.getState(version).isUntouched()
        && !before.getState(version).isUnindexed()
        && !before.mayBeIndexed(version.key());
  }

  private static boolean removesKey(RecordedCall.Request request, String key) {
    String path = KeyPaths.stripSlash(request.key());
    return switch (request.kind()) {
      case RENAME -> KeyPaths.isAtOrUnder(key, path);
      case DELETE -> request.forced() ? KeyPaths.isAtOrUnder(key, path) : key.equals(request.key());
      default -> false;
    };
  }

  /** Returns whether the DELETE of {@code version} preceded the reply to its delete. */
  boolean isDeletedEarly(ObjectVersion version) {
    RecordedCall call = callsByVersionId.get(version.id());
    return call != null && call.request().kind() == Kind.DELETE;
  }

  /**
   * Returns whether the renamed version must outlast the overwrites of its old key. A copy cannot
   * tell it from a later version with the same bytes.
   */
  boolean mustOutlastOverwrites(VersionState state) {
    ObjectVersion version = state.version;
    RecordedCall call = callsByVersionId.get(version.id());
    return call != null
        && call.request().kind() == Kind.RENAME
        && !state.mayHaveKey(version.key()::equals, call.endNanos() + 1, NEVER)
        && !history.wasCopyReplaced(version)
        && history.getLastDeleteNanos(version.key()) < version.writeNanos()
        && history.getVersions().stream()
            .noneMatch(
                other ->
                    other.id() > version.id()
                        && other.key().equals(version.key())
                        && other.content().equals(version.content()));
  }
}
