package io.listguard.verification.history;

import static io.listguard.verification.history.NamespaceModel.isAtOrUnder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Compares a restored namespace with that of the failed cluster.
 *
 * <p>Invariant: a path that no call changed after the start of the backup has the same entry in
 * both. The bytes of every other file of the failed cluster are in some restored file, which may be
 * in lost+found, or in an object that the restore reported as hidden.
 */
public final class RestoreChecker {
  private static final String LOST_AND_FOUND_PREFIX = "/lost+found-";
  private static final String EMPTY_ETAG = Content.computeEtag(new byte[0]);
  private static final int MAX_REPORTED_PATHS = 10;

  private final Set<String> changedPaths = new HashSet<>();
  private final long backupStartNanos;

  public RestoreChecker(long backupStartNanos) {
    this.backupStartNanos = backupStartNanos;
  }

  /** Takes the operations of the failed cluster, in any order. */
  public void addOperation(Operation operation) {
    boolean mayFollowBackup =
        operation.result() instanceof Result.Unknown
            || (operation.result() instanceof Result.Applied
                && operation.endNanos() >= backupStartNanos);
    if (operation.wasSent() && mayFollowBackup && operation.call() instanceof Call.Mutation call) {
      addChangedPaths(call);
    }
  }

  private void addChangedPaths(Call.Mutation call) {
    changedPaths.add(call.path());
    if (call instanceof Call.Rename rename) {
      changedPaths.add(rename.destination());
    } else if (call instanceof Call.AtomicBatch batch) {
      batch.steps().forEach(this::addChangedPaths);
    }
  }

  /** A directory above a changed path also counts, because the bucket may have no trace of it. */
  private boolean isChanged(String path) {
    return changedPaths.stream()
        .anyMatch(
            changed ->
                isAtOrUnder(path, changed) || (path.endsWith("/") && isAtOrUnder(changed, path)));
  }

  /**
   * Each map has the ETags of a recursive listing by path. A directory's path ends in a slash.
   *
   * @param hiddenEtags of the objects that the restore reported as hidden
   */
  public Optional<Violation> checkEntries(
      Map<String, String> failed, Map<String, String> restored, Set<String> hiddenEtags) {
    Set<String> keptEtags = Sets.union(Set.copyOf(restored.values()), hiddenEtags);
    List<String> differences = new ArrayList<>();
    for (String path : new TreeSet<>(Sets.union(failed.keySet(), restored.keySet()))) {
      String expected = failed.get(path);
      String actual = restored.get(path);
      if (Objects.equals(expected, actual) || path.startsWith(LOST_AND_FOUND_PREFIX)) {
        continue;
      }
      if (!isChanged(path)) {
        differences.add(
            path
                + (actual == null
                    ? " is missing"
                    : expected == null ? " is unexpected" : " differs"));
      } else if (expected != null
          && !path.endsWith("/")
          && !expected.equals(EMPTY_ETAG)
          && !keptEtags.contains(expected)) {
        differences.add("the bytes of " + path + " are lost");
      }
    }
    return differences.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Violation(
                Violation.Kind.RESTORE_DIFFERS,
                differences.size()
                    + " differences: "
                    + Iterables.limit(differences, MAX_REPORTED_PATHS)));
  }
}
