package io.listguard.verification.simulation;

import static io.listguard.verification.simulation.KeyPaths.isAtOrUnder;
import static io.listguard.verification.simulation.KeyPaths.isUnder;
import static io.listguard.verification.simulation.KeyPaths.listAncestors;
import static io.listguard.verification.simulation.KeyPaths.stripSlash;
import static io.listguard.verification.simulation.RecordedCall.NEVER;

import io.listguard.objectstore.ObjectMetadata;
import io.listguard.verification.history.Content;
import io.listguard.verification.simulation.RecordedCall.Kind;
import io.listguard.verification.simulation.RecordedCall.Outcome;
import io.listguard.verification.simulation.RecordedCall.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The specification for direct writers: derives from the calls and the times of the direct writes
 * what may have become of each version. It reads nothing from the index.
 *
 * <p>Calls whose paths share a top-level name must not overlap, so their order is known.
 */
final class VersionModel {
  /**
   * How long before a call, or after one that does not wait for its cutoff, a direct write counts
   * as concurrent with it: the resolution of the store's dates, the clock margin and a node's
   * uncertainty about the store's clock.
   */
  static final Duration CONCURRENCY_WINDOW = Duration.ofMillis(3500);

  private static final long WINDOW_NANOS = CONCURRENCY_WINDOW.toNanos();

  /** A shorter call has had no attempt that was left unanswered. */
  private static final long MIN_ATTEMPT_NANOS = Duration.ofMillis(200).toNanos();

  /**
   * An interval in which {@code directory} was certainly authoritative and never imported.
   *
   * @param windowNanos how long after {@code startNanos} a direct write may still be listed
   */
  private record ClosedDirectory(
      String directory, long startNanos, long windowNanos, long endNanos) {
    boolean hidesWriteAt(long writeNanos) {
      return startNanos + windowNanos <= writeNanos;
    }

    ClosedDirectory withEnd(long nanos) {
      return new ClosedDirectory(directory, startNanos, windowNanos, nanos);
    }
  }

  private final BucketHistory history;
  private final long lagNanos;
  private final boolean shadowing;
  private final Map<Integer, VersionState> statesById = new TreeMap<>();

  /** Also has a state for each directory that a write or a call may have created. */
  private final List<VersionState> states = new ArrayList<>();

  /** The paths at and under which the index may decide alone. */
  private final Set<String> indexedPaths = new TreeSet<>();

  /** The paths that may be exclusive. Unlike an entry, an adoption outlasts a delete. */
  private final Set<String> adoptedPaths = new TreeSet<>();

  private final Set<String> attemptedKeys = new TreeSet<>();

  private final List<ClosedDirectory> closedDirectories = new ArrayList<>();

  /** When each directory was created by a client, unless a call may have moved or deleted it. */
  private final Map<String, Long> creationNanosByDirectory = new TreeMap<>();

  private boolean importRequested;

  /**
   * For each top-level name, the latest write that a tombstone of an earlier call in it may hide.
   */
  private final Map<String, Long> tombstoneNanosByTree = new TreeMap<>();

  /** How long after the end of the current call it may cover a direct write. */
  private long laterWindowNanos;

  /** With {@code shadowing}, a name can be both an object and a prefix, which hides either. */
  VersionModel(BucketHistory history, List<RecordedCall> calls, Duration lag, boolean shadowing) {
    this.history = history;
    this.shadowing = shadowing;
    lagNanos = lag.toNanos();
    history.getVersions().stream().filter(ObjectVersion::direct).forEach(this::addDirectVersion);
    Queue<RecordedCall> modeChanges =
        calls.stream()
            .filter(call -> call.request().kind().changesMode())
            .filter(call -> call.outcome() != Outcome.NOT_APPLIED)
            .collect(Collectors.toCollection(ArrayDeque::new));
    for (RecordedCall call : calls) {
      if (!call.request().kind().changesMode()) {
        while (!modeChanges.isEmpty() && modeChanges.peek().startNanos() <= call.endNanos()) {
          applyModeChange(modeChanges.remove(), call.startNanos());
        }
        applyCall(call);
      }
    }
    modeChanges.forEach(change -> applyModeChange(change, NEVER));
  }

  List<VersionState> getStates() {
    return states;
  }

  VersionState getState(ObjectVersion version) {
    return statesById.get(version.id());
  }

  /** Returns whether an entry or an authoritative directory may hide an object at {@code key}. */
  boolean mayBeIndexed(String key) {
    return shadowing
        || mayBeExclusive(key)
        || indexedPaths.stream().anyMatch(path -> isAtOrUnder(key, path));
  }

  private boolean mayBeExclusive(String key) {
    return adoptedPaths.stream().anyMatch(path -> isAtOrUnder(key, path));
  }

  /** Returns whether a call that changed nothing may have given {@code key} an entry. */
  boolean mayBeAdopted(String key) {
    return attemptedKeys.contains(key);
  }

  /**
   * Returns whether a direct write at {@code writeNanos} must not show at {@code key} in the
   * interval.
   */
  boolean isClosedToDirectWrites(String key, long writeNanos, long startNanos, long endNanos) {
    return closedDirectories.stream()
        .anyMatch(
            closed ->
                isUnder(stripSlash(key), closed.directory())
                    && closed.hidesWriteAt(writeNanos)
                    && closed.startNanos() < startNanos
                    && endNanos < closed.endNanos()
                    && !mayHaveEarlierVersion(key, closed, startNanos, endNanos));
  }

  /**
   * Returns whether an entry or an object of another version may have been at the key of {@code
   * state}.
   */
  boolean mayFollowOtherVersion(VersionState state, long endNanos) {
    return statesById.values().stream()
        .anyMatch(
            other ->
                !other.equals(state) && other.mayHaveKey(state.version.key()::equals, 0, endNanos));
  }

  /** The entry of a write that preceded its directory follows a direct overwrite, as any other. */
  private boolean mayHaveEarlierVersion(
      String key, ClosedDirectory closed, long startNanos, long endNanos) {
    return statesById.values().stream()
        .anyMatch(
            state ->
                state.version.direct()
                    && state.version.key().equals(key)
                    && !closed.hidesWriteAt(state.version.writeNanos())
                    && state.mayHaveKey(key::equals, startNanos, endNanos));
  }

  private void addDirectVersion(ObjectVersion version) {
    VersionState state = addState(version);
    for (String ancestor : listAncestors(version.key())) {
      state.ancestors.add(addDirectory(ancestor, /* direct= */ true, version.writeNanos()));
    }
    if (shadowing) {
      state.markUnindexed();
    }
  }

  private VersionState addDirectory(String path, boolean direct, long nanos) {
    var state =
        new VersionState(
            new ObjectVersion(
                -1,
                path + "/",
                new Content(0, 0),
                ObjectMetadata.EMPTY,
                direct,
                nanos,
                nanos,
                false));
    states.add(state);
    return state;
  }

  private VersionState addState(ObjectVersion version) {
    var state = new VersionState(version);
    states.add(state);
    statesById.put(version.id(), state);
    return state;
  }

  private void applyCall(RecordedCall call) {
    Request request = call.request();
    String path = stripSlash(request.key());
    String destination = stripSlash(request.destination());
    laterWindowNanos = waitsForCutoff(call, path) ? 0 : WINDOW_NANOS;
    updateRequiredVersions(call);
    if (request.gateway() && request.kind() != Kind.DELETE) {
      createParents(call, request.kind() == Kind.RENAME ? destination : path);
    }
    if (request.kind() != Kind.PUT && request.kind() != Kind.CREATE_DIRECTORY) {
      reopenDirectories(call);
    }
    if (call.outcome() != Outcome.NOT_APPLIED) {
      switch (request.kind()) {
        case PUT -> occupyPath(call, path);
        case CREATE_DIRECTORY -> createDirectory(call, path);
        case RENAME -> applyRename(call, path, destination);
        case DELETE -> applyDelete(call, path);
        case IMPORT -> applyImport(call, path);
        case ADOPT, RELEASE -> throw new IllegalArgumentException(call + " is no mutation");
      }
      if (request.kind() == Kind.RENAME || request.kind() == Kind.DELETE) {
        creationNanosByDirectory.keySet().removeIf(directory -> isAtOrUnder(directory, path));
        Stream.of(path, destination)
            .map(KeyPaths::getTopLevelName)
            .forEach(
                tree ->
                    tombstoneNanosByTree.merge(
                        tree, call.endNanos() + laterWindowNanos, Math::max));
      }
    }
    if (request.kind() != Kind.IMPORT && call.endNanos() - call.startNanos() > MIN_ATTEMPT_NANOS) {
      // An attempt that timed out may adopt its operands, whatever its repetition answers.
      Stream.of(path, destination)
          .filter(operand -> !operand.isEmpty())
          .forEach(attemptedKeys::add);
    }
    if (request.version() != null) {
      addClientVersion(call, request.version());
    }
    if (request.gateway() && (request.kind() == Kind.DELETE || request.kind() == Kind.RENAME)) {
      listAncestors(path).stream()
          .filter(parent -> !isCertainlyOccupied(parent, call))
          .forEach(parent -> hideUnsettledVersions(call, parent));
    }
  }

  /** A directory that a call creates in a merged one hides no earlier direct write. */
  private void updateRequiredVersions(RecordedCall call) {
    Request request = call.request();
    for (VersionState state : statesById.values()) {
      ObjectVersion version = state.version;
      if (request.kind() == Kind.RENAME || request.kind() == Kind.DELETE) {
        String tree = KeyPaths.getTopLevelName(version.key());
        state.mustBeListed &=
            !isAtOrUnder(request.key(), tree) && !isAtOrUnder(request.destination(), tree);
      } else if (request.kind() == Kind.PUT && isAtOrUnder(version.key(), request.key())) {
        state.mustBeListed = false;
      } else {
        state.mustBeListed |=
            version.direct()
                && !version.isMarker()
                && version.writeNanos() < call.startNanos()
                && !state.isUnindexed()
                && !mayBeIndexed(version.key());
      }
    }
  }

  /**
   * Returns whether {@code call} certainly returned after the store's clock had passed its cutoff.
   */
  private boolean waitsForCutoff(RecordedCall call, String path) {
    return call.outcome() == Outcome.APPLIED
        && (call.request().kind() == Kind.RENAME || call.request().kind() == Kind.DELETE)
        && !mayBeExclusive(path)
        && !mayBeIndexed(path.contains("/") ? path.substring(0, path.lastIndexOf('/')) : "");
  }

  private void addClientVersion(RecordedCall call, ObjectVersion version) {
    VersionState state = addState(version);
    if (call.outcome() != Outcome.APPLIED) {
      state.markRemovable(call.startNanos());
    }
    if (call.outcome() == Outcome.NOT_APPLIED) {
      state.removeKey(version.key(), Long.MIN_VALUE);
    }
  }

  private void createParents(RecordedCall call, String path) {
    for (String parent : listAncestors(path)) {
      if (!isCertainlyOccupied(parent, call)) {
        indexedPaths.add(parent);
        hideUnsettledVersions(call, parent);
      }
      addDirectory(parent, /* direct= */ false, call.startNanos());
    }
  }

  private void createDirectory(RecordedCall call, String path) {
    indexedPaths.add(path);
    hideUnsettledVersions(call, path);
    addDirectory(path, /* direct= */ false, call.startNanos());
    // The gateway also acknowledges a directory that exists.
    if (call.outcome() == Outcome.APPLIED && !call.request().gateway() && !importRequested) {
      long windowNanos = hasAuthoritativeAncestor(path, call) ? 0 : WINDOW_NANOS;
      closedDirectories.add(new ClosedDirectory(path, call.endNanos(), windowNanos, NEVER));
      creationNanosByDirectory.put(path, call.endNanos());
    }
  }

  /** Returns whether a client created an ancestor of {@code path} over a window before the call. */
  private boolean hasAuthoritativeAncestor(String path, RecordedCall call) {
    return listAncestors(path).stream()
        .map(ancestor -> creationNanosByDirectory.getOrDefault(ancestor, NEVER))
        .anyMatch(creationNanos -> creationNanos + WINDOW_NANOS < call.startNanos());
  }

  private void reopenDirectories(RecordedCall call) {
    Request request = call.request();
    importRequested |= request.kind() == Kind.IMPORT;
    closedDirectories.replaceAll(
        closed -> {
          String tree = KeyPaths.getTopLevelName(closed.directory());
          boolean affected =
              request.kind() == Kind.IMPORT
                  || isAtOrUnder(request.key(), tree)
                  || isAtOrUnder(request.destination(), tree);
          return affected && closed.endNanos() == NEVER
              ? closed.withEnd(call.startNanos())
              : closed;
        });
  }

  /** A put or a rename creates an entry at {@code path}. */
  private void occupyPath(RecordedCall call, String path) {
    indexedPaths.add(path);
    creationNanosByDirectory.keySet().removeIf(directory -> isAtOrUnder(directory, path));
    hideUnsettledVersions(call, path);
    if (call.request().forced()) {
      findCoveredStates(call).stream()
          .filter(state -> state.getPossibleKeys().contains(path))
          .forEach(state -> removeFile(call, state, path));
    }
  }

  private void applyRename(RecordedCall call, String source, String destination) {
    occupyPath(call, destination);
    vacatePath(call, source);
    List.copyOf(adoptedPaths).stream()
        .filter(path -> isAtOrUnder(path, source))
        .forEach(path -> adoptedPaths.add(destination + path.substring(source.length())));
    long tombstoneNanos =
        tombstoneNanosByTree.getOrDefault(KeyPaths.getTopLevelName(source), Long.MIN_VALUE);
    for (VersionState state : findCoveredStates(call)) {
      state.mayStayHidden |=
          isConcurrent(state, call)
              && isUnder(state.version.key(), destination)
              && state.version.writeNanos() <= tombstoneNanos;
      for (String key : state.getPossibleKeys()) {
        if (isAtOrUnder(key, source)) {
          state.movableNanos = Math.min(state.movableNanos, call.startNanos());
          state.addKey(destination + key.substring(source.length()), call.startNanos());
          // The tombstone of a file hides a version that is concurrent with its rename.
          state.mayBeKept |= key.equals(source) && isConcurrent(state, call);
          leaveKey(call, state, key);
        }
      }
    }
  }

  private void applyDelete(RecordedCall call, String path) {
    Request request = call.request();
    boolean namesMarker = request.key().endsWith("/");
    boolean parentMerged = listAncestors(path).stream().noneMatch(this::mayBeIndexed);
    // The gateway also acknowledges a delete that has found nothing to remove.
    if (request.gateway() && (namesMarker || shadowing)) {
      hideUnsettledVersions(call, path);
    } else {
      vacatePath(call, path);
    }
    if (!request.forced()) {
      findCoveredStates(call).stream()
          .filter(state -> !isSettled(state, call))
          .filter(state -> state.getPossibleKeys().stream().anyMatch(key -> isUnder(key, path)))
          .forEach(VersionState::markUnindexed);
    }
    for (VersionState state : findCoveredStates(call)) {
      for (String key : state.getPossibleKeys()) {
        if (key.equals(path) && !namesMarker) {
          removeFile(call, state, key);
          if (request.gateway()
              && call.outcome() == Outcome.APPLIED
              && key.equals(state.version.key())
              && !isConcurrent(state, call)
              && parentMerged
              && !shadowing
              && !indexedPaths.contains("")) {
            state.hideOwnKey(call.endNanos());
            // A delete that neither LIST nor HEAD shows the object to can only hide it.
            state.mayBeKept |= !isSettled(state, call);
          }
        } else if (request.forced() && isUnder(key, path)) {
          state.markRemovable(call.startNanos());
          leaveKey(call, state, key);
        } else if (key.equals(request.key())) {
          state.markRemovable(call.startNanos());
        }
      }
    }
  }

  /** The scan sees every key that had an object before the request. */
  private void applyImport(RecordedCall call, String path) {
    indexedPaths.add(path);
    for (VersionState state : states) {
      ObjectVersion version = state.version;
      if (version.direct()
          && isUnder(version.key(), path)
          && version.occupiedSinceNanos() >= call.startNanos()) {
        state.markUnindexed();
      }
    }
  }

  /**
   * Applies {@code change} before the call that starts at {@code nextCallNanos}. An adoption counts
   * as earlier than a call that it overlaps, and a release that overlaps a call is ignored.
   */
  private void applyModeChange(RecordedCall change, long nextCallNanos) {
    if (change.request().kind() == Kind.ADOPT) {
      applyAdoption(
          new RecordedCall(
              Math.min(change.startNanos(), nextCallNanos),
              change.endNanos(),
              change.request(),
              change.outcome()));
    } else if (change.endNanos() < nextCallNanos) {
      applyRelease(change.request().key());
    }
  }

  /** Any use may have imported an exclusive directory, which lasts until it is moved or deleted. */
  private void applyRelease(String path) {
    List<String> releasedPaths =
        adoptedPaths.stream().filter(adopted -> isAtOrUnder(adopted, path)).toList();
    releasedPaths.forEach(adoptedPaths::remove);
    indexedPaths.addAll(releasedPaths);
  }

  /** Every earlier write stays listed, and a later one may be hidden. */
  private void applyAdoption(RecordedCall call) {
    String path = call.request().key();
    updateRequiredVersions(call);
    adoptedPaths.add(path);
    states.stream()
        .filter(state -> isConcurrentOrLater(state, call) && isUnder(state.version.key(), path))
        .forEach(VersionState::markUnindexed);
  }

  /** A rename or delete leaves a tombstone at {@code path}, which hides later writes for a time. */
  private void vacatePath(RecordedCall call, String path) {
    if (call.outcome() == Outcome.APPLIED && !path.isEmpty()) {
      indexedPaths.removeIf(indexed -> isAtOrUnder(indexed, path));
    }
    for (VersionState state : states) {
      if (isConcurrentOrLater(state, call) && isAtOrUnder(state.version.key(), path)) {
        state.markUnindexed();
      }
    }
  }

  /** A version that follows the call is not the one that it removed, unless a rename covered it. */
  private void removeFile(RecordedCall call, VersionState state, String key) {
    ObjectVersion version = state.version;
    if (version.writeNanos() <= call.endNanos()
        || version.repeatsBytes()
        || state.movableNanos < NEVER) {
      state.markRemovable(call.startNanos());
    }
    state.mayBeKept |= version.direct() && version.writeNanos() >= call.startNanos() - WINDOW_NANOS;
    leaveKey(call, state, key);
  }

  private void leaveKey(RecordedCall call, VersionState state, String key) {
    if (call.outcome() == Outcome.APPLIED) {
      state.removeKey(key, call.endNanos());
    }
    if (isConcurrent(state, call)) {
      state.markUnindexed();
    }
  }

  /** The call found {@code path} absent or empty, which overlooks what the store does not show. */
  private void hideUnsettledVersions(RecordedCall call, String path) {
    for (VersionState state : states) {
      if (!isSettled(state, call)
          && state.getPossibleKeys().stream().anyMatch(key -> isAtOrUnder(key, path))) {
        state.markUnindexed();
      }
    }
  }

  private boolean isCertainlyOccupied(String directory, RecordedCall call) {
    return statesById.values().stream()
        .anyMatch(
            state ->
                isSettled(state, call)
                    && !state.version.isMarker()
                    && history.getReplacementNanos(state.version) > call.endNanos()
                    && state.findCertainKey().filter(key -> isUnder(key, directory)).isPresent());
  }

  /** Returns the states of the versions that are early enough for {@code call} to affect them. */
  private List<VersionState> findCoveredStates(RecordedCall call) {
    return states.stream()
        .filter(state -> state.version.writeNanos() <= call.endNanos() + laterWindowNanos)
        .toList();
  }

  private boolean isSettled(VersionState state, RecordedCall call) {
    return !state.version.direct() || state.version.writeNanos() + lagNanos < call.startNanos();
  }

  private static boolean isConcurrentOrLater(VersionState state, RecordedCall call) {
    return state.version.direct() && state.version.writeNanos() >= call.startNanos();
  }

  private boolean isConcurrent(VersionState state, RecordedCall call) {
    return isConcurrentOrLater(state, call)
        && state.version.writeNanos() <= call.endNanos() + laterWindowNanos;
  }
}
