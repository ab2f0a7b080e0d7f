package io.listguard.verification.simulation;

import static io.listguard.verification.simulation.RecordedCall.NEVER;
import static io.listguard.verification.simulation.RecordedCall.formatTime;

import io.listguard.verification.history.ListedEntry;
import io.listguard.verification.history.Violation;
import io.listguard.verification.simulation.BucketHistory.Occupant;
import io.listguard.verification.simulation.BucketHistory.Removal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Checks the bucket's history and the clients' observations against a {@link VersionModel}.
 *
 * <p>Invariant: a version's bytes and attributes leave the bucket only if an acknowledged or
 * outcome-unknown call deleted or overwrote that file or recursively deleted a directory above it,
 * or a direct writer replaced it. {@link #isUnavoidable} is the only exception.
 */
record VersionChecker(
    BucketHistory history,
    VersionModel model,
    EarlyRequestModel earlyRequests,
    List<RecordedCall> calls,
    Parameters parameters) {
  /** How long the request of a claim's first attempt is valid, at the simulated lag bounds. */
  private static final Duration REQUEST_WINDOW = Duration.ofSeconds(3);

  private static final Duration MAX_REQUEST_WINDOW = REQUEST_WINDOW.multipliedBy(8);

  /** The files and directories, named by their full keys, that one query returned. */
  record Observation(long startNanos, long endNanos, String query, List<ListedEntry> entries) {
    @Override
    public String toString() {
      return "%s..%s %s -> %s"
          .formatted(formatTime(startNanos), formatTime(endNanos), query, entries);
    }
  }

  List<Violation> checkRemovals() {
    List<Violation> violations = new ArrayList<>();
    for (Removal removal : history.getRemovals()) {
      if (!isRequested(removal) && !isUnavoidable(removal)) {
        violations.add(
            new Violation(
                Violation.Kind.OBJECT_LOST,
                "A %s of '%s' at %s destroyed %s"
                    .formatted(
                        removal.replacement() == null ? "DELETE" : "PUT",
                        removal.key(),
                        formatTime(removal.nanos()),
                        model.getState(removal.version()))));
      }
    }
    return violations;
  }

  private boolean isRequested(Removal removal) {
    ObjectVersion version = removal.version();
    VersionState state = model.getState(version);
    if (state.removableNanos <= removal.nanos()
        || getDestructionNanos(version) <= removal.nanos()) {
      return true;
    }
    if (!removal.lastCopy()) {
      return !removal.original() || state.movableNanos <= removal.nanos();
    }
    // The index alone holds a client's empty file, and a client repeats an upload that has expired.
    return !version.direct()
        && (version.content().length() == 0
            || calls.stream()
                .anyMatch(
                    call ->
                        version.equals(call.request().version())
                            && removal.nanos() <= call.endNanos()));
  }

  /**
   * Returns whether a request that was meant for another object hit a direct write that the store
   * need not have shown before the request was sent, and no condition could tell the two apart.
   */
  boolean isUnavoidable(Removal removal) {
    ObjectVersion version = removal.version();
    if (!removal.original()
        || removal.nanos() - version.writeNanos() > getExposureTime().toNanos()) {
      return false;
    }
    Occupant replacement = removal.replacement();
    if (replacement != null) {
      return !parameters.hasConditionalRequests()
          && (replacement.version() == null
              ? removal.key().endsWith("/")
              : mayCopyTo(removal.key(), replacement.version(), removal.nanos()));
    }
    return removal.predecessors().stream()
        .filter(
            target ->
                !parameters.hasConditionalRequests()
                    || target.etag().equals(version.content().computeEtag()))
        .anyMatch(target -> mayDeleteObject(target, removal.nanos()));
  }

  /**
   * Returns the time from a write that a LIST may miss to the effect of the following request. The
   * claim follows the LIST by at most one request window, and the request the claim by another.
   */
  private Duration getExposureTime() {
    return parameters
        .lag()
        .plus(REQUEST_WINDOW)
        .plus(parameters.mayFailRequests() ? MAX_REQUEST_WINDOW : REQUEST_WINDOW)
        .plus(parameters.longestRequest());
  }

  /** A copy of an earlier version reads {@code copied} instead if both have the same bytes. */
  private boolean mayCopyTo(String key, ObjectVersion copied, long nanos) {
    return model.getStates().stream()
        .filter(state -> state.version.content().equals(copied.content()))
        .anyMatch(state -> state.mayHaveKey(key::equals, 0, nanos));
  }

  private boolean mayDeleteObject(Occupant occupant, long nanos) {
    if (!occupant.direct() || occupant.version() == null) {
      return true;
    }
    VersionState state = model.getState(occupant.version());
    return Math.min(state.removableNanos, state.movableNanos) <= nanos
        && !earlyRequests.isDeletedEarly(state.version);
  }

  /** Returns when a direct write or delete may have destroyed the only copy of {@code version}. */
  private long getDestructionNanos(ObjectVersion version) {
    return earlyRequests.mustOutlastOverwrites(model.getState(version))
        ? NEVER
        : history.getReplacementNanos(version);
  }

  /** Returns whether no direct write or unavoidable loss has taken an object of the version. */
  boolean isIntact(ObjectVersion version) {
    return getDestructionNanos(version) == NEVER
        && history.getRemovals().stream()
            .noneMatch(
                removal ->
                    removal.version().equals(version)
                        && !isRequested(removal)
                        && isUnavoidable(removal));
  }

  /** {@code violatingAdoption} selects the writes that an adoption had ruled out, or the others. */
  long countUnavoidableLosses(boolean violatingAdoption) {
    return history.getRemovals().stream()
        .filter(
            removal ->
                new ModeModel(calls).violatesAdoption(removal.version()) == violatingAdoption)
        .filter(removal -> !isRequested(removal) && isUnavoidable(removal))
        .count();
  }

  /** Each entry must be a version, or a directory with one, that may have that key at that time. */
  List<Violation> checkObservation(Observation observation) {
    return observation.entries().stream()
        .filter(entry -> !isPossible(entry, observation.startNanos(), observation.endNanos()))
        .map(
            entry ->
                new Violation(
                    Violation.Kind.DIRECT_WRITE_MISPLACED,
                    "No call explains '%s' in %s; it is %s"
                        .formatted(
                            entry.name(),
                            observation,
                            entry.isDirectory() ? "a directory" : findStates(entry))))
        .toList();
  }

  private boolean isPossible(ListedEntry entry, long startNanos, long endNanos) {
    Predicate<String> matcher =
        entry.isDirectory() ? key -> key.startsWith(entry.name()) : entry.name()::equals;
    return (entry.isDirectory() ? model.getStates() : findStates(entry))
        .stream()
            .anyMatch(
                state ->
                    !(state.version.direct()
                            && model.isClosedToDirectWrites(
                                entry.name(), state.version.writeNanos(), startNanos, endNanos))
                        && state.mayHaveKey(matcher, startNanos, endNanos)
                        && !isHiddenByAdoption(state, endNanos));
  }

  /** An entry follows a direct overwrite, in an exclusive directory too. */
  private boolean isHiddenByAdoption(VersionState state, long nanos) {
    return state.version.direct()
        && new ModeModel(calls).isHiddenAt(state.version, nanos)
        && !model.mayFollowOtherVersion(state, nanos);
  }

  private List<VersionState> findStates(ListedEntry file) {
    return model.getStates().stream()
        .filter(
            state -> !state.version.isMarker() && state.version.content().length() == file.length())
        .toList();
  }
}
