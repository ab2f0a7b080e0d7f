package io.listguard.verification.simulation;

import io.listguard.objectstore.ObjectHead;
import io.listguard.verification.history.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that an idle cluster reflects every call and every direct write that it must.
 *
 * @param hasConverged whether no pending work and no problem affects the path of a key
 * @param files the length and ETag of the bytes that were read from each readable file, and its
 *     attributes
 * @param unreadableKeys the other listed files
 * @param reportedKeys the objects and prefixes that the cluster reports as hidden
 * @param imported whether the root was imported after the last write
 */
record FinalStateChecker(
    VersionChecker checker,
    Predicate<String> hasConverged,
    Map<String, ObjectHead> files,
    Set<String> unreadableKeys,
    List<String> reportedKeys,
    boolean imported) {
  List<Violation> findViolations() {
    List<String> messages = new ArrayList<>();
    for (ObjectVersion version : checker.history().getVersions()) {
      if (!BucketHistory.isEmptyMarker(version)) {
        checkVersion(checker.model().getState(version)).ifPresent(messages::add);
      }
    }
    unreadableKeys.stream()
        .filter(key -> imported || !checker.history().wasChangedDirectly(key))
        .filter(hasConverged)
        .forEach(key -> messages.add("'" + key + "' is unreadable, and no problem is reported"));
    if (imported && !checker.parameters().shadowing() && hasConverged.test("")) {
      checker
          .history()
          .getOccupants()
          .forEach(
              (key, occupant) -> {
                if (!key.endsWith("/")
                    && !key.startsWith(".listguard/")
                    && !files.containsKey(key)) {
                  checkHiddenObject(key, occupant.version()).ifPresent(messages::add);
                }
              });
    }
    return messages.stream()
        .map(
            message ->
                new Violation(
                    Violation.Kind.BUCKET_NOT_CONVERGED,
                    message + (imported ? ", after" : ", before") + " the last import"))
        .toList();
  }

  /**
   * An import adds every object that no delete or rename covered, and the others must be reported.
   */
  private Optional<String> checkHiddenObject(String key, @Nullable ObjectVersion version) {
    if (reportedKeys.stream()
        .noneMatch(reported -> KeyPaths.isAtOrUnder(key, KeyPaths.stripSlash(reported)))) {
      return Optional.of("'" + key + "' is hidden and not reported");
    }
    return Optional.ofNullable(version)
        .map(checker.model()::getState)
        .filter(state -> state.isUntouched() && !state.mayStayHidden)
        .map(state -> "'" + key + "' is hidden although no call covered " + state);
  }

  private Optional<String> checkVersion(VersionState state) {
    ObjectVersion version = state.version;
    List<String> storedKeys = checker.history().findKeys(version);
    // No directory adopts a marker that replaces ListGuard's own while that is being verified.
    boolean mayBeKept =
        state.mayBeKept || (version.isMarker() && checker.history().hadOwnObject(version.key()));
    if (state.getPossibleKeys().isEmpty() && !mayBeKept && !storedKeys.isEmpty()) {
      return Optional.of(storedKeys + " still has the removed " + state);
    }
    return findRequiredKey(state)
        .filter(key -> checker.isIntact(version))
        .filter(
            key ->
                imported
                    || !version.direct()
                    || !unreadableKeys.contains(key)
                    || !checker.model().mayBeAdopted(key))
        .flatMap(
            key -> {
              if (!version.isMarker()
                  && !(files.containsKey(key) && version.isHeldBy(files.get(key)))) {
                return Optional.of(
                    "'%s' is %s instead of %s"
                        .formatted(
                            key,
                            unreadableKeys.contains(key) ? "unreadable" : files.get(key),
                            state));
              }
              // A copy of an earlier version may have read one with the same bytes.
              return !storedKeys.equals(List.of(key))
                      && hasConverged.test(key)
                      && (!storedKeys.contains(key)
                          || (hasConverged.test("") && !version.repeatsBytes()))
                  ? Optional.of("%s instead of '%s' has %s".formatted(storedKeys, key, state))
                  : Optional.empty();
            });
  }

  private Optional<String> findRequiredKey(VersionState state) {
    ObjectVersion version = state.version;
    if (!version.direct() || !state.isUntouched()) {
      return state.findCertainKey();
    }
    // An entry follows a direct overwrite only at an import, and a problem can keep a tombstone.
    boolean visible =
        state.isUnindexed()
            ? !checker.model().mayBeIndexed(version.key()) && hasConverged.test(version.key())
            : imported || !checker.model().mayBeIndexed(version.key());
    return (visible || state.mustBeListed) && !state.mayStayHidden
        ? Optional.of(version.key())
        : Optional.empty();
  }
}
