package io.listguard.server.inspection;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.PendingRename;
import io.listguard.protocol.wire.WorkSurvey;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceService;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Counts the tombstones, and the progress of some renamed directories that have pending work. It
 * reads the index, so any node reports a rename that another has started.
 */
public final class BacklogSampler {
  private static final int MAX_RENAME_COUNT = 10;
  private static final int SAMPLES_PER_TABLE_AND_PARTITION = 4;
  private static final long MAX_COUNT = 2_000_000;

  /** Reusing a result for about ten times its cost bounds the load. */
  private static final long REUSE_NANOS_PER_ROW = 20_000;

  private final Scheduler scheduler;
  private final NamespaceService namespace;
  private final Index index;
  private final ReconcilerKeys rowKeys;
  private final RowFinder rowFinder;
  private final DirectoryViewReader views;
  private @Nullable CompletableFuture<WorkSurvey> latest;
  private volatile long expiryNanos;

  public BacklogSampler(
      Scheduler scheduler,
      NamespaceService namespace,
      Index index,
      ReconcilerKeys rowKeys,
      RowFinder rowFinder,
      DirectoryViewReader views) {
    this.scheduler = scheduler;
    this.namespace = namespace;
    this.index = index;
    this.rowKeys = rowKeys;
    this.rowFinder = rowFinder;
    this.views = views;
  }

  public synchronized CompletableFuture<WorkSurvey> getSurvey() {
    if (latest == null
        || latest.isCompletedExceptionally()
        || (latest.isDone() && scheduler.nanoTime() - expiryNanos >= 0)) {
      var readRowCount = new AtomicLong();
      latest =
          findRenamedDirectories()
              .thenCompose(directories -> Futures.mapAll(directories, this::measureRename))
              .thenCombine(
                  countTombstones(readRowCount),
                  (renames, survey) -> {
                    renames.stream()
                        .filter(
                            rename ->
                                rename.getTruncated()
                                    || rename.getMovedFileCount() < rename.getFileCount())
                        .forEach(survey::addRenames);
                    long rowCount =
                        readRowCount.get()
                            + renames.stream().mapToLong(PendingRename::getFileCount).sum();
                    expiryNanos = scheduler.nanoTime() + rowCount * REUSE_NANOS_PER_ROW;
                    return survey.build();
                  });
    }
    return latest.copy();
  }

  /** A shard with tombstones has a block of them, or pending writes. Its header counts them. */
  private CompletableFuture<WorkSurvey.Builder> countTombstones(AtomicLong readRowCount) {
    var survey = WorkSurvey.newBuilder();
    Set<RowAddress> countedHeaders = new HashSet<>();
    BiFunction<Table, Integer, CompletableFuture<Void>> countShards =
        (table, idFieldIndex) ->
            rowFinder.scanRows(
                rowKeys.getPartitions(),
                table.newKey(),
                rows -> {
                  survey.setTruncated(readRowCount.addAndGet(rows.size()) >= MAX_COUNT);
                  return sumTombstoneCounts(
                          rows.stream()
                              .map(row -> locateHeader(row.address(), idFieldIndex))
                              .filter(countedHeaders::add)
                              .toList())
                      .thenApply(
                          count ->
                              !survey
                                  .setTombstoneCount(survey.getTombstoneCount() + count)
                                  .getTruncated());
                });
    // In this order, a write-back between the scans hides no shard.
    return countShards
        .apply(Table.DIRTY_SHARD, 1)
        .thenCompose(unused -> countShards.apply(Table.TOMBSTONE, 0))
        .thenApply(unused -> survey);
  }

  private static RowAddress locateHeader(RowAddress row, int idFieldIndex) {
    return new RowAddress(
        row.partition(), ShardRows.getHeaderKey(Rows.getNumber(row.key(), idFieldIndex)));
  }

  /** The slots of a dropped shard remain only for older snapshots. */
  private CompletableFuture<Long> sumTombstoneCounts(List<RowAddress> headers) {
    return rowFinder
        .findRows(headers, address -> address)
        .thenApply(
            rows ->
                rows.values().stream()
                    .map(row -> row.parse(ShardHeader.parser()))
                    .filter(header -> !header.getDropped())
                    .mapToLong(ShardHeader::getTombstoneCount)
                    .sum());
  }

  private CompletableFuture<List<IndexedDirectory>> findRenamedDirectories() {
    Set<Long> ids = new ConcurrentSkipListSet<>();
    return Futures.runAll(rowKeys.getPartitions(), partition -> sampleDirectoryIds(partition, ids))
        .thenCompose(unused -> Futures.mapAll(ids, this::findRenamedAncestor))
        .thenApply(
            found ->
                found.stream()
                    .flatMap(Optional::stream)
                    .distinct()
                    .limit(MAX_RENAME_COUNT)
                    .toList());
  }

  private CompletableFuture<Void> sampleDirectoryIds(int partition, Set<Long> ids) {
    BiFunction<Table, Function<StoredRow, Long>, CompletableFuture<Void>> sampleTable =
        (table, idGetter) ->
            rowFinder
                .readRange(partition, table.newKey(), SAMPLES_PER_TABLE_AND_PARTITION)
                .thenAccept(
                    rows -> rows.stream().map(idGetter).filter(id -> id != 0).forEach(ids::add));
    return CompletableFuture.allOf(
        sampleTable.apply(
            Table.PREFIX_LOCK, row -> row.parse(ImportTask.parser()).getDirectoryId()),
        sampleTable.apply(Table.MOVED_DIRECTORY, ReconcilerKeys::getId),
        sampleTable.apply(
            Table.CLAIM, row -> row.parse(Claim.parser()).getWrite().getDirectoryId()),
        sampleSlotTasks(partition, 0, SAMPLES_PER_TABLE_AND_PARTITION, ids));
  }

  /** Skips from directory to directory, since one can have a task for each of its files. */
  private CompletableFuture<Void> sampleSlotTasks(
      int partition, long firstId, int remainingCount, Set<Long> ids) {
    var query =
        RowQuery.newBuilder()
            .setStartKey(Table.SLOT_TASK.newKey().add(partition).add(firstId).build())
            .setEndKey(Table.SLOT_TASK.newKey().add(partition).buildPrefixEnd())
            .setLimit(1);
    return rowFinder
        .runQueries(partition, List.of(query.build()))
        .thenCompose(
            results -> {
              if (results.get(0).isEmpty()) {
                return completedFuture(null);
              }
              long id = ReconcilerKeys.getSlotKey(results.get(0).get(0)).directoryId();
              ids.add(id);
              return remainingCount == 1
                  ? completedFuture(null)
                  : sampleSlotTasks(partition, id + 1, remainingCount - 1, ids);
            });
  }

  /** Returns the deepest directory on the path of {@code directoryId} that has been renamed. */
  private CompletableFuture<Optional<IndexedDirectory>> findRenamedAncestor(long directoryId) {
    return Futures.recover(
        views
            .readDirectory(directoryId, List.of())
            .thenCompose(
                view ->
                    view.isEmpty() || view.get().directory().pathToken() == 0
                        ? completedFuture(Optional.<IndexedDirectory>empty())
                        : ascendToRenamed(view.get().directory(), view.get().timestamp())
                            .thenApply(Optional::of)),
        ConflictException.class,
        conflict -> completedFuture(Optional.empty()));
  }

  private CompletableFuture<IndexedDirectory> ascendToRenamed(
      IndexedDirectory directory, long timestamp) {
    return directory.entry().getDirectory().getRenameToken() != 0
        ? completedFuture(directory)
        : namespace
            .getPaths()
            .locate(directory.path().getParent(), timestamp)
            .thenCompose(
                parent -> ascendToRenamed(((Location.Directory) parent).directory(), timestamp));
  }

  private CompletableFuture<PendingRename> measureRename(IndexedDirectory top) {
    var rename = PendingRename.newBuilder().setPath(top.path().toString());
    Queue<IndexedDirectory> unvisited = new ArrayDeque<>(List.of(top));
    return Futures.repeatWhile(
            () ->
                countFiles(unvisited.remove(), rename, unvisited)
                    .thenApply(complete -> complete && !unvisited.isEmpty()))
        .thenApply(unused -> rename.build());
  }

  /** Returns false once {@code rename} has reached {@link #MAX_COUNT} files. */
  private CompletableFuture<Boolean> countFiles(
      IndexedDirectory directory, PendingRename.Builder rename, Queue<IndexedDirectory> unvisited) {
    String prefix = directory.path().toPrefix();
    Function<List<NamedSlot>, CompletableFuture<Boolean>> countPage =
        page -> {
          for (NamedSlot named : page) {
            Entry entry = named.getSlot().getEntry();
            if (entry.hasDirectory()) {
              unvisited.add(directory.resolveChild(named.getName(), entry));
            } else {
              boolean moved = !DirectoryView.needsCopy(entry, prefix + named.getName());
              rename
                  .setFileCount(rename.getFileCount() + 1)
                  .setMovedFileCount(rename.getMovedFileCount() + (moved ? 1 : 0));
            }
          }
          return completedFuture(rename.getFileCount() < MAX_COUNT);
        };
    return index
        .getDirectories()
        .isMerged(directory.getId(), index.getLatestTimestamp())
        .thenCombine(
            views.scanSlots(directory.getId(), /* tombstones= */ false, countPage),
            (merged, complete) -> {
              rename.setTruncated(rename.getTruncated() || merged || !complete);
              return complete;
            });
  }
}
