package io.listguard.server.namespace;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.SlotKey;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The renames within the history horizon. Each is a write of nothing to a name of a reserved
 * directory, which leaves only a history row with the timestamp of its commit.
 */
record RenameLog(Index index) {
  /** No key contains it. */
  private static final String SEPARATOR = "//";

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

  /** Logs the moves among {@code steps} as one, between their common ancestors. */
  void recordMoves(Transaction transaction, int partition, List<MutationStep> steps) {
    List<MutationStep.Move> moves =
        ImmutableList.copyOf(Iterables.filter(steps, MutationStep.Move.class));
    String name =
        findCommonKey(moves.stream().map(move -> move.source().path()))
            + SEPARATOR
            + findCommonKey(moves.stream().map(move -> move.destination().path()));
    transaction.clearSlot(
        new SlotKey(
            getDirectoryIds().getOrDefault(partition, (long) DirectoryIds.FIRST_RENAME_LOG), name));
  }

  private static String findCommonKey(Stream<NamespacePath> paths) {
    return paths
        .reduce(
            (first, second) -> {
              NamespacePath ancestor = first;
              while (!second.startsWith(ancestor)) {
                ancestor = ancestor.getParent();
              }
              return ancestor;
            })
        .orElseThrow()
        .toKey();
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
