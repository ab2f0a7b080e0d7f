package io.listguard.server.namespace;

import com.google.common.collect.Collections2;
import com.google.protobuf.ByteString;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.HistoryRules;
import io.listguard.protocol.wire.RetentionRule;
import io.listguard.protocol.wire.TreeSnapshot;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the row that has every retention rule and snapshot. Both belong to a path, so they
 * outlast the replacement of its directory. Immutable.
 */
public final class HistoryTable {
  public static final int PARTITION = 0;
  public static final ByteString KEY = Table.HISTORY_RULES.newKey().build();

  private static final int MAX_ROW_BYTES = 1 << 20;

  /** More paths than this are replaced by their common ancestor. */
  private static final int MAX_TRACKED_PATH_COUNT = 16;

  private final @Nullable ByteString storedValue;
  private final HistoryRules rules;

  // The keys are prefixes, which end in a slash, so those of a subtree are adjacent.
  private final NavigableMap<String, RetentionRule> rulesByPrefix = new TreeMap<>();
  private final NavigableMap<String, Set<Long>> generationsByTrackedPrefix = new TreeMap<>();
  private final NavigableMap<String, NavigableMap<String, TreeSnapshot>> snapshotsByPrefix =
      new TreeMap<>();
  private final NavigableSet<Long> generations = new TreeSet<>();

  HistoryTable(@Nullable ByteString storedValue) {
    this(storedValue, Rows.parse(HistoryRules.parser(), storedValue));
  }

  private HistoryTable(@Nullable ByteString storedValue, HistoryRules rules) {
    this.storedValue = storedValue;
    this.rules = rules;
    rules
        .getRetentionRulesList()
        .forEach(rule -> rulesByPrefix.put(toPrefix(rule.getPath()), rule));
    for (TreeSnapshot snapshot : rules.getSnapshotsList()) {
      generations.add(snapshot.getGeneration());
      snapshotsByPrefix
          .computeIfAbsent(toPrefix(snapshot.getPath()), unused -> new TreeMap<>())
          .put(snapshot.getName(), snapshot);
      for (String path : snapshot.getTrackedPathsList()) {
        generationsByTrackedPrefix
            .computeIfAbsent(toPrefix(path), unused -> new TreeSet<>())
            .add(snapshot.getGeneration());
      }
    }
  }

  private static String toPrefix(String path) {
    return NamespacePath.parse(path).toPrefix();
  }

  public HistoryRules getRules() {
    return rules;
  }

  /** Returns whether the cluster has ever had a rule or a snapshot. */
  public boolean wasEverUsed() {
    return storedValue != null;
  }

  public boolean isEmpty() {
    return rulesByPrefix.isEmpty() && generations.isEmpty();
  }

  /** Returns those of {@code candidates} whose snapshots still exist. */
  public NavigableSet<Long> selectLiveGenerations(Collection<Long> candidates) {
    return new TreeSet<>(Collections2.filter(candidates, generations::contains));
  }

  /** Returns the snapshots of exactly {@code path}, by name. */
  public NavigableMap<String, TreeSnapshot> getSnapshots(NamespacePath path) {
    return Collections.unmodifiableNavigableMap(
        snapshotsByPrefix.getOrDefault(path.toPrefix(), Collections.emptyNavigableMap()));
  }

  /** Returns the path in whose {@code .snapshot} directory {@code path} is, if it has snapshots. */
  public Optional<NamespacePath> findSnapshotOwner(NamespacePath path) {
    if (generations.isEmpty() || !mayBeInSnapshot(path.toString())) {
      return Optional.empty();
    }
    List<String> names = path.getNames();
    return IntStream.range(0, names.size())
        .filter(depth -> names.get(depth).equals(NamespacePath.SNAPSHOT_DIRECTORY_NAME))
        .mapToObj(path::getAncestor)
        .filter(owner -> !getSnapshots(owner).isEmpty())
        .findFirst();
  }

  /** Needs no table, so that other paths cost no read of it. */
  public static boolean mayBeInSnapshot(String path) {
    return path.contains(NamespacePath.SNAPSHOT_DIRECTORY_NAME);
  }

  void checkWritable(NamespacePath path) {
    if (findSnapshotOwner(path).isPresent()) {
      throw createReadOnlyError(path);
    }
  }

  public static RequestException createReadOnlyError(NamespacePath path) {
    return new RequestException(
        ErrorCode.PERMISSION_DENIED,
        path
            + " belongs to the snapshots of a directory, and is read-only; see `listguard snapshot`");
  }

  /** Returns the paths at and under {@code root} that have snapshots. */
  List<NamespacePath> listSnapshotPaths(NamespacePath root) {
    return streamSubtree(snapshotsByPrefix, root)
        .map(byName -> NamespacePath.parse(byName.firstEntry().getValue().getPath()))
        .toList();
  }

  /** Returns whether a change of the file at {@code path} needs a {@link HistoryPlanner}. */
  boolean coversFile(NamespacePath path) {
    return !isEmpty()
        && (getKeepSeconds(path, /* directory= */ false) > 0 || !findTrackers(path).isEmpty());
  }

  /** Returns whether the removal of a directory at {@code path} may be retained. */
  boolean coversSubtree(NamespacePath path) {
    return getKeepSeconds(path, /* directory= */ true) > 0 || !findTrackers(path).isEmpty();
  }

  /** Returns the deepest rule at or above {@code path}. */
  public Optional<RetentionRule> findRule(NamespacePath path) {
    return streamAncestors(rulesByPrefix, path).reduce((higher, deeper) -> deeper);
  }

  /** A directory is kept whole, for the longest retention of any path in it. */
  public long getKeepSeconds(NamespacePath path, boolean directory) {
    return Stream.concat(
            findRule(path).stream(),
            directory ? streamSubtree(rulesByPrefix, path) : Stream.empty())
        .mapToLong(RetentionRule::getKeepSeconds)
        .max()
        .orElse(0);
  }

  /** Returns the generations of the snapshots that may have an entry at or under {@code path}. */
  public NavigableSet<Long> findTrackers(NamespacePath path) {
    NavigableSet<Long> found = new TreeSet<>();
    if (!generations.isEmpty()) {
      streamAncestors(generationsByTrackedPrefix, path).forEach(found::addAll);
      streamSubtree(generationsByTrackedPrefix, path).forEach(found::addAll);
    }
    return found;
  }

  private static <T> Stream<T> streamAncestors(Map<String, T> byPrefix, NamespacePath path) {
    return IntStream.rangeClosed(0, path.getNames().size())
        .mapToObj(depth -> byPrefix.get(path.getAncestor(depth).toPrefix()))
        .filter(Objects::nonNull);
  }

  private static <T> Stream<T> streamSubtree(NavigableMap<String, T> byPrefix, NamespacePath path) {
    String prefix = path.toPrefix();
    return Stream.iterate(
            byPrefix.ceilingEntry(prefix),
            entry -> entry != null && entry.getKey().startsWith(prefix),
            entry -> byPrefix.higherEntry(entry.getKey()))
        .map(Map.Entry::getValue);
  }

  /**
   * Returns the table in which the snapshots of {@code movedGenerations} also track {@code path}.
   */
  HistoryTable addTrackedPath(Set<Long> movedGenerations, NamespacePath path) {
    Set<Long> missing = new HashSet<>(movedGenerations);
    streamAncestors(generationsByTrackedPrefix, path).forEach(missing::removeAll);
    if (missing.isEmpty()) {
      return this;
    }
    HistoryRules.Builder changed = rules.toBuilder();
    for (TreeSnapshot.Builder snapshot : changed.getSnapshotsBuilderList()) {
      if (missing.contains(snapshot.getGeneration())) {
        snapshot.addTrackedPaths(path.toString());
        if (snapshot.getTrackedPathsCount() > MAX_TRACKED_PATH_COUNT) {
          String ancestor = findCommonAncestor(snapshot.getTrackedPathsList()).toString();
          snapshot.clearTrackedPaths().addTrackedPaths(ancestor);
        }
      }
    }
    return withRules(changed.build());
  }

  private static NamespacePath findCommonAncestor(List<String> paths) {
    NamespacePath ancestor = NamespacePath.parse(paths.get(0));
    for (String path : paths) {
      while (!NamespacePath.parse(path).startsWith(ancestor)) {
        ancestor = ancestor.getParent();
      }
    }
    return ancestor;
  }

  /** Returns a table that {@link #writeTo} stores in place of this one. */
  public HistoryTable withRules(HistoryRules newRules) {
    return new HistoryTable(storedValue, newRules);
  }

  /** Replaces the row from which this table was derived, and announces that to every node. */
  public void writeTo(Transaction transaction) {
    int byteCount = rules.getSerializedSize();
    if (byteCount > MAX_ROW_BYTES && storedValue != null && byteCount > storedValue.size()) {
      throw new RequestException(
          ErrorCode.LIMIT_EXCEEDED,
          "The retention rules and snapshots would take over %d bytes; delete a snapshot"
              .formatted(MAX_ROW_BYTES));
    }
    transaction.requireRow(PARTITION, KEY, storedValue);
    overwriteRules(transaction, rules);
  }

  /** As {@link #writeTo}, whatever the row has. */
  public static void overwriteRules(Transaction transaction, HistoryRules rules) {
    transaction.putRow(PARTITION, KEY, rules.toByteString());
    transaction.recordInvalidation(DirectoryIds.HISTORY_RULES);
  }

  /** Requires that the row has not changed after {@code timestamp}. */
  public static void requireUnchanged(Transaction transaction, long timestamp) {
    transaction.requireUnmoved(List.of(DirectoryIds.HISTORY_RULES), timestamp);
  }
}
