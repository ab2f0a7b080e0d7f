package io.listguard.server.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.namespace.HistoryRows;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.storage.Row;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a merged directory in the tree of {@code root}, usually without reading that tree.
 *
 * <p>Invariant: a directory is <em>covered</em> if it or an ancestor was created through ListGuard,
 * was renamed, or has a row in {@link Table#IMPORTED_TREE}. A covered directory that is merged has
 * a prefix lock or an operator's import pending on itself or on an ancestor. Both pass to the
 * subdirectories before they end, and only a first use leaves those merged.
 */
record IndexedTreeCheck(NamespaceService namespace, IndexedDirectory root) {
  /** The tree is read instead if a table has more tasks than this, of any kind. */
  private static final int MAX_TASK_ROW_COUNT = 4096;

  /** The same if more directories than this have tasks that import subdirectories. */
  private static final int MAX_TASK_DIRECTORY_COUNT = 256;

  /**
   * @param timestamp follows the import of every directory in the tree, if none is merged
   */
  record Result(Optional<NamespacePath> mergedPath, long timestamp) {}

  /** {@code transaction} must commit only if the result has no merged path. */
  CompletableFuture<Result> checkTree(Transaction transaction, long timestamp) {
    return isCovered(timestamp)
        .thenCompose(
            covered -> {
              if (!covered) {
                transaction.putRow(
                    ReconcilerKeys.GLOBAL_PARTITION,
                    HistoryRows.getImportedTreeKey(root.getId()),
                    ByteString.EMPTY);
              }
              return covered ? mayHaveTask(timestamp) : completedFuture(true);
            })
        .thenCompose(
            needsScan ->
                getIndex()
                    .takeTimestamp()
                    .thenCompose(
                        now ->
                            needsScan
                                ? SubtreeMeter.findMergedDirectory(getIndex(), root, now)
                                    .thenApply(path -> new Result(path, now))
                                : completedFuture(new Result(Optional.empty(), now))));
  }

  private Index getIndex() {
    return namespace.getIndex();
  }

  private CompletableFuture<Boolean> isCovered(long timestamp) {
    if (!root.pathIds().stream().allMatch(DirectoryIds::isBacked)
        || root.getCutoffSecond() != StoreRecords.NO_CUTOFF) {
      return completedFuture(true);
    }
    Set<Long> ids = new LinkedHashSet<>(root.pathIds());
    ids.add(DirectoryIds.ROOT);
    return Futures.mapAll(
            ids,
            id ->
                getIndex()
                    .getRow(
                        ReconcilerKeys.GLOBAL_PARTITION,
                        HistoryRows.getImportedTreeKey(id),
                        timestamp))
        .thenApply(rows -> rows.stream().anyMatch(Optional::isPresent));
  }

  /** Must follow {@link #isCovered}, because an import's request writes its row with its task. */
  private CompletableFuture<Boolean> mayHaveTask(long timestamp) {
    List<RowQuery> queries =
        Lists.transform(
            List.of(Table.IMPORT, Table.PREFIX_LOCK),
            table -> RowFinder.createRangeQuery(table.newKey(), MAX_TASK_ROW_COUNT));
    return getIndex()
        .readRows(ReconcilerKeys.GLOBAL_PARTITION, queries, timestamp)
        .thenComposeAsync(
            results -> {
              Set<Long> directoryIds = new LinkedHashSet<>();
              for (Row row : Iterables.concat(results)) {
                ImportTask task = Rows.parse(ImportTask.parser(), row.value());
                if (!task.getShallow() && !task.getOnlyEarlierWrites()) {
                  directoryIds.add(task.getDirectoryId());
                }
              }
              if (directoryIds.size() > MAX_TASK_DIRECTORY_COUNT
                  || results.stream().anyMatch(rows -> rows.size() == MAX_TASK_ROW_COUNT)) {
                return completedFuture(true);
              }
              return getIndex()
                  .takeTimestamp()
                  .thenCompose(now -> Futures.mapAll(directoryIds, id -> mayOverlapTree(id, now)))
                  .thenApply(overlaps -> overlaps.contains(true));
            },
            getIndex().getScheduler());
  }

  private CompletableFuture<Boolean> mayOverlapTree(long directoryId, long timestamp) {
    return Futures.recover(
        namespace
            .getPaths()
            .findDirectory(directoryId, timestamp)
            .thenApply(
                found ->
                    found
                        .map(IndexedDirectory::path)
                        .filter(path -> !path.startsWith(NamespacePath.HISTORY))
                        .filter(
                            path -> path.startsWith(root.path()) || root.path().startsWith(path))
                        .isPresent()),
        ConflictException.class,
        conflict -> completedFuture(true));
  }
}
