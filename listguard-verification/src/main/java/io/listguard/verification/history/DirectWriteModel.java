package io.listguard.verification.history;

import static io.listguard.verification.history.NamespaceModel.isAtOrUnder;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The contract for direct writers, over one sequence of direct writes and calls in a merged
 * directory. It keeps the set of states in which each object may end. Not thread-safe.
 *
 * <p>Invariant: an object may end deleted only if a direct write replaced it, or if an acknowledged
 * or outcome-unknown call deleted or overwrote its file or recursively deleted a directory above
 * it. A path is a key with a leading slash, so that of a directory marker ends in a slash.
 */
public final class DirectWriteModel {
  /** A direct write within this time of a call counts as concurrent, even on a new node. */
  public static final Duration CONCURRENCY_WINDOW = Duration.ofMillis(3500);

  private static final String EMPTY_ETAG = Content.computeEtag(new byte[0]);
  private static final State DELETED = new State(Visibility.DELETED, "");

  /** {@code attributes} are the headers of the version's PUT. */
  public record Version(Content content, Map<String, String> attributes) {}

  /** The time during which a write or a call may have taken effect. */
  public record Interval(Instant start, Instant end) {}

  /** An object that is where the contract allows. */
  public record FoundObject(String path, Version version, boolean visible) {}

  /**
   * The result of {@link #checkFinalState}.
   *
   * @param lostRewrites the paths that were written again after a call had deleted them, and whose
   *     objects are gone. {@link DeleteRaceChecker} decides whether the contract allows that.
   */
  public record Outcome(
      List<FoundObject> objects, List<String> lostRewrites, List<Violation> violations) {}

  private enum Visibility {
    VISIBLE,
    HIDDEN,
    DELETED
  }

  private record State(Visibility visibility, String path) {
    State withVisibility(Visibility newVisibility) {
      return new State(newVisibility, path);
    }

    @Override
    public String toString() {
      return visibility + (path.isEmpty() ? "" : " at " + path);
    }
  }

  /**
   * {@code end} is {@link Instant#MAX} if the outcome is unknown. The call may cover a direct write
   * up to {@code window} after it.
   */
  private record PastCall(Call.Mutation call, Instant end, Duration window) {}

  private static final class TrackedObject {
    final String path;
    final Version version;
    final Instant writeEnd;
    Set<State> states;
    boolean settled;
    boolean rewrite;

    TrackedObject(String path, Version version, Instant writeEnd, Set<State> states) {
      this.path = path;
      this.version = version;
      this.writeEnd = writeEnd;
      this.states = states;
    }

    void mapStates(Function<State, Set<State>> transition) {
      states = states.stream().map(transition).flatMap(Set::stream).collect(toSet());
    }
  }

  private final List<TrackedObject> objects = new ArrayList<>();
  private final List<PastCall> pastCalls = new ArrayList<>();
  private final boolean storeHonorsConditions;
  private boolean imported;

  /**
   * With {@code storeHonorsConditions}, only an identical rewrite can lose to an earlier delete.
   */
  public DirectWriteModel(boolean storeHonorsConditions) {
    this.storeHonorsConditions = storeHonorsConditions;
  }

  /**
   * Records an acknowledged direct write, which is {@code hidden} in an authoritative directory.
   */
  public void addDirectWrite(String path, Version version, Interval interval, boolean hidden) {
    List<TrackedObject> predecessors =
        objects.stream().filter(earlier -> earlier.path.equals(path)).toList();
    objects.forEach(
        earlier -> earlier.mapStates(state -> Set.of(state.path().equals(path) ? DELETED : state)));
    var initial = new State(hidden ? Visibility.HIDDEN : Visibility.VISIBLE, path);
    var object = new TrackedObject(path, version, interval.end(), Set.of(initial));
    boolean identical =
        predecessors.stream()
            .anyMatch(earlier -> earlier.version.content().equals(version.content()));
    boolean matchesPendingDelete = storeHonorsConditions ? identical : !predecessors.isEmpty();
    for (PastCall past : pastCalls) {
      object.rewrite |= matchesPendingDelete && isAtOrUnder(path, past.call().path());
      // A renamed directory becomes authoritative, so it may hide a write at any later time.
      boolean inDestination =
          past.call() instanceof Call.Rename rename && isAtOrUnder(path, rename.destination());
      if (!inDestination && past.end().isBefore(interval.start().minus(past.window()))) {
        continue;
      }
      // A file delete can mistake a later version only for an identical one.
      boolean preserved =
          deletesFile(past.call(), path) && !identical && !past.end().equals(Instant.MAX);
      object.mapStates(
          state ->
              Sets.union(
                  Set.of(state),
                  preserved
                      ? Set.of(state.withVisibility(Visibility.HIDDEN))
                      : applyCall(past.call(), state, /* concurrent= */ true)));
    }
    objects.add(object);
  }

  /** Records that a put or copy through ListGuard has created the new file {@code path}. */
  public void addFile(String path, Version version) {
    var object =
        new TrackedObject(path, version, Instant.MIN, Set.of(new State(Visibility.VISIBLE, path)));
    objects.add(object);
  }

  /** Records that the store shows every write so far, so that a call finds the latest versions. */
  public void markSettled() {
    objects.forEach(object -> object.settled = true);
  }

  /** Records a rename or delete. Only an applied one or one with an unknown outcome counts. */
  public void addCall(Call.Mutation call, Interval interval, Result result) {
    boolean unknown = result instanceof Result.Unknown;
    if (!unknown && !(result instanceof Result.Applied)) {
      return;
    }
    pastCalls.add(
        new PastCall(
            call,
            unknown ? Instant.MAX : interval.end(),
            hasMergedParent(call.path()) ? Duration.ZERO : CONCURRENCY_WINDOW));
    for (TrackedObject object : objects) {
      boolean concurrent =
          !object.settled && object.writeEnd.isAfter(interval.start().minus(CONCURRENCY_WINDOW));
      object.mapStates(
          state ->
              Sets.union(applyCall(call, state, concurrent), unknown ? Set.of(state) : Set.of()));
    }
  }

  /**
   * Returns true only if the parent is merged, so that a removal of {@code path} waits for its
   * cutoff.
   */
  private boolean hasMergedParent(String path) {
    String parent = path.substring(0, path.lastIndexOf('/', path.length() - 2));
    return !imported
        && !parent.isEmpty()
        && !path.endsWith("/")
        && pastCalls.stream()
            .noneMatch(
                past ->
                    past.call() instanceof Call.Rename rename
                        && isAtOrUnder(parent, rename.destination()))
        && objects.stream()
            .anyMatch(
                object ->
                    !object.writeEnd.equals(Instant.MIN)
                        && isAtOrUnder(object.path, path)
                        && object.states.equals(
                            Set.of(new State(Visibility.VISIBLE, object.path))));
  }

  /** Records that an adoption has returned, after which a removal may not wait for its cutoff. */
  public void recordAdoption() {
    imported = true;
    markSettled();
  }

  /** Records an import of {@code directory}, which shows the objects that it hid. */
  public void revealObjects(String directory) {
    imported = true;
    for (TrackedObject object : objects) {
      object.mapStates(
          state ->
              Set.of(
                  isAtOrUnder(state.path(), directory)
                      ? state.withVisibility(Visibility.VISIBLE)
                      : state));
    }
  }

  private static boolean deletesFile(Call.Mutation call, String path) {
    return !(call instanceof Call.Rename) && call.path().equals(path);
  }

  /** Returns the states that {@code call} may turn {@code state} into. */
  private static Set<State> applyCall(Call.Mutation call, State state, boolean concurrent) {
    String path = state.path();
    State visible = state.withVisibility(Visibility.VISIBLE);
    State hidden = state.withVisibility(Visibility.HIDDEN);
    if (deletesFile(call, path)) {
      return concurrent || state.equals(hidden) ? Set.of(DELETED, hidden) : Set.of(DELETED);
    }
    if (call instanceof Call.Rename rename && isAtOrUnder(path, rename.destination())) {
      return path.equals(rename.destination()) ? Set.of(DELETED) : Set.of(visible, hidden);
    }
    if (!isAtOrUnder(path, call.path())) {
      return Set.of(state);
    }
    if (call instanceof Call.Rename rename) {
      String newPath = rename.destination() + path.substring(rename.path().length());
      return Set.of(state.equals(hidden) ? hidden : new State(Visibility.VISIBLE, newPath));
    }
    if (call instanceof Call.Delete delete && delete.recursive()) {
      return Set.of(state.equals(hidden) ? hidden : DELETED);
    }
    // A directory that was deleted as empty no longer hides the objects under its prefix.
    return Set.of(call instanceof Call.Delete ? visible : state);
  }

  /** Returns whether a listing or a read may now show a file at {@code path}. */
  public boolean mayShowFile(String path) {
    var state = new State(Visibility.VISIBLE, path);
    return objects.stream().anyMatch(object -> object.states.contains(state));
  }

  /**
   * Compares the converged directory with the allowed states.
   *
   * @param storedEtags the bucket's objects, by path
   * @param visibleEtags the entries of a recursive listing through ListGuard, by path
   */
  public Outcome checkFinalState(
      Map<String, String> storedEtags, Map<String, String> visibleEtags) {
    var outcome = new Outcome(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    Map<String, String> unexplained = new TreeMap<>(storedEtags);
    unexplained
        .entrySet()
        .removeIf(o -> o.getKey().endsWith("/") && o.getValue().equals(EMPTY_ETAG));
    Set<String> unexplainedFiles =
        new HashSet<>(Sets.filter(visibleEtags.keySet(), path -> !path.endsWith("/")));
    // Of identical versions at one path, the latest one is there.
    for (TrackedObject object : Lists.reverse(objects)) {
      String etag = object.version.content().computeEtag();
      State actual =
          Stream.concat(object.states.stream().map(State::path), Stream.of(object.path))
              .filter(path -> etag.equals(unexplained.get(path)))
              .findFirst()
              .map(path -> observeState(path, etag, visibleEtags))
              .orElse(DELETED);
      unexplained.remove(actual.path());
      if (actual.visibility() == Visibility.VISIBLE) {
        unexplainedFiles.remove(actual.path());
      }
      if (!object.states.contains(actual)) {
        reportMismatch(object, actual, storedEtags, outcome);
      } else if (!actual.equals(DELETED)) {
        boolean visible = actual.visibility() == Visibility.VISIBLE;
        outcome.objects().add(new FoundObject(actual.path(), object.version, visible));
      }
    }
    if (!unexplained.isEmpty() || !unexplainedFiles.isEmpty()) {
      outcome
          .violations()
          .add(
              new Violation(
                  Violation.Kind.DIRECT_WRITE_MISPLACED,
                  "unexpected objects: %s, unexpected files: %s"
                      .formatted(unexplained.keySet(), unexplainedFiles)));
    }
    return outcome;
  }

  private static State observeState(String path, String etag, Map<String, String> visibleEtags) {
    boolean visible =
        path.endsWith("/") ? visibleEtags.containsKey(path) : etag.equals(visibleEtags.get(path));
    return new State(visible ? Visibility.VISIBLE : Visibility.HIDDEN, path);
  }

  private static void reportMismatch(
      TrackedObject object, State actual, Map<String, String> storedEtags, Outcome outcome) {
    if (actual.equals(DELETED) && object.rewrite) {
      outcome.lostRewrites().add(object.path);
      return;
    }
    boolean lost =
        actual.equals(DELETED)
            && !storedEtags.containsValue(object.version.content().computeEtag());
    outcome
        .violations()
        .add(
            new Violation(
                lost ? Violation.Kind.OBJECT_LOST : Violation.Kind.DIRECT_WRITE_MISPLACED,
                "The %s that was written at %s is %s, expected one of %s"
                    .formatted(
                        object.version.content(),
                        object.path,
                        actual.equals(DELETED) && !lost ? "at another key" : actual,
                        object.states)));
  }
}
