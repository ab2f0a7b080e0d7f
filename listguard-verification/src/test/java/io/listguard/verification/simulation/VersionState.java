package io.listguard.verification.simulation;

import static io.listguard.verification.simulation.RecordedCall.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * What may have become of one version, after the calls that {@link VersionModel} has applied.
 *
 * <p>Invariant: the version is a file at one of {@code sinceNanosByKey}, or it is unindexed (at its
 * own key, where the index may hide it), or a call has removed it. A key becomes possible at the
 * start of a call, and impossible at the end of one.
 */
final class VersionState {
  private record Span(String key, long startNanos, long endNanos) {}

  final ObjectVersion version;

  /** The directories that a direct write of the version creates. */
  final List<VersionState> ancestors = new ArrayList<>();

  /** The start of the first call that may have deleted or overwritten the version. */
  long removableNanos = NEVER;

  /** The start of the first call that may have renamed the version. */
  long movableNanos = NEVER;

  /** Whether the version may stay hidden in the bucket although its file was removed. */
  boolean mayBeKept;

  /** Whether a tombstone that a rename brought to its key may go on hiding it. */
  boolean mayStayHidden;

  /** Whether the version is a file at its own key even if a later directory is authoritative. */
  boolean mustBeListed;

  private final Map<String, Long> sinceNanosByKey = new TreeMap<>();
  private final List<Span> endedSpans = new ArrayList<>();
  private boolean unindexed;

  VersionState(ObjectVersion version) {
    this.version = version;
    addKey(version.key(), version.writeNanos());
  }

  /** Returns the keys that the version may have now. */
  Set<String> getPossibleKeys() {
    Set<String> keys = new TreeSet<>(sinceNanosByKey.keySet());
    if (unindexed) {
      keys.add(version.key());
    }
    return keys;
  }

  /** Returns the key at which the version must be. */
  Optional<String> findCertainKey() {
    return unindexed || mayBeKept || removableNanos < NEVER || sinceNanosByKey.size() != 1
        ? Optional.empty()
        : sinceNanosByKey.keySet().stream().findFirst();
  }

  boolean isUnindexed() {
    return unindexed;
  }

  /** Returns whether no call can have moved, removed or permanently hidden the version. */
  boolean isUntouched() {
    return removableNanos == NEVER && movableNanos == NEVER && !mayBeKept;
  }

  /** Returns whether the version may have had a key that matches, at a time in the interval. */
  boolean mayHaveKey(Predicate<String> matcher, long startNanos, long endNanos) {
    return version.writeNanos() <= endNanos
        && ((unindexed && matcher.test(version.key()))
            || sinceNanosByKey.entrySet().stream()
                .anyMatch(since -> since.getValue() <= endNanos && matcher.test(since.getKey()))
            || endedSpans.stream()
                .anyMatch(
                    span ->
                        span.startNanos() <= endNanos
                            && span.endNanos() >= startNanos
                            && matcher.test(span.key())));
  }

  void addKey(String key, long nanos) {
    sinceNanosByKey.putIfAbsent(key, nanos);
  }

  void removeKey(String key, long nanos) {
    Long sinceNanos = sinceNanosByKey.remove(key);
    if (sinceNanos != null) {
      endedSpans.add(new Span(key, sinceNanos, nanos));
    }
  }

  void markUnindexed() {
    unindexed = true;
    ancestors.forEach(VersionState::markUnindexed);
  }

  /** After {@code nanos}, the version must not show at its own key. */
  void hideOwnKey(long nanos) {
    if (unindexed) {
      unindexed = false;
      mayBeKept = true;
      endedSpans.add(new Span(version.key(), version.writeNanos(), nanos));
    }
  }

  void markRemovable(long nanos) {
    removableNanos = Math.min(removableNanos, nanos);
  }

  @Override
  public String toString() {
    return "%s, possible keys %s%s, removable from %s"
        .formatted(
            version,
            sinceNanosByKey.keySet(),
            unindexed ? " or unindexed" : "",
            RecordedCall.formatTime(removableNanos));
  }
}
