package io.listguard.server.namespace;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.SlotKey;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The renames within the history horizon. Each is a write of nothing to a name of a reserved
 * directory, which leaves only a history row with the timestamp of its commit.
 */
record RenameLog(Index index) {
  /** No key contains it. */
  private static final String SEPARATOR = "//";

  private static final int MAX_LOGGED_PATHS = 16;

  /** For each partition count, the directory whose shard is in each partition that has one. */
  private static final Map<Integer, Map<Integer, Long>> DIRECTORY_IDS = new ConcurrentHashMap<>();

  private Map<Integer, Long> getDirectoryIds() {
    return DIRECTORY_IDS.computeIfAbsent(
        index.getPartitionCount(),
        partitionCount -> {
          Map<Integer, Long> ids = new TreeMap<>();
          for (long id = DirectoryIds.FIRST_RENAME_LOG;
              id < DirectoryIds.FIRST_KEY_CHANGE_LOG;
              id++) {
            ids.putIfAbsent(Layout.createUnsplit(id, partitionCount).getShardPartition(0), id);
          }
          return ids;
        });
  }

  /** Logs the paths of the moves among {@code steps}, or their ancestors if there are many. */
  void recordMoves(Transaction transaction, int partition, List<MutationStep> steps) {
    Set<NamespacePath> paths =
        steps.stream()
            .filter(MutationStep.Move.class::isInstance)
            .flatMap(step -> step.getOperands().stream())
            .map(MutationInputs.Operand::path)
            .collect(toImmutableSet());
    while (paths.size() > MAX_LOGGED_PATHS) {
      int maxDepth = paths.stream().mapToInt(path -> path.getNames().size()).max().orElseThrow();
      paths =
          paths.stream()
              .map(path -> path.getNames().size() == maxDepth ? path.getParent() : path)
              .collect(toImmutableSet());
    }
    transaction.clearSlot(
        new SlotKey(
            getDirectoryIds().getOrDefault(partition, (long) DirectoryIds.FIRST_RENAME_LOG),
            paths.stream().map(NamespacePath::toKey).collect(joining(SEPARATOR))));
  }

  /** Returns the source and destination keys, or fails with {@code SNAPSHOT_EXPIRED}. */
  CompletableFuture<List<String>> findRenamedKeys(long since, long timestamp) {
    return Futures.mapAll(
            getDirectoryIds().values(),
            id -> index.getDirectories().getChanges(id, since, timestamp))
        .thenApply(
            reads ->
                reads.stream()
                    .flatMap(read -> read.changes().stream())
                    .flatMap(change -> Splitter.on(SEPARATOR).splitToStream(change.getName()))
                    .toList());
  }
}
