package io.listguard.server.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.DepartedEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileLocation;
import io.listguard.protocol.wire.ReconcilerStatus;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.HistoryRows;
import io.listguard.server.namespace.HistoryTable;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceChange;
import io.listguard.server.namespace.NamespaceListener;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.PathResolver;
import io.listguard.server.namespace.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;

/**
 * Ends what no retention and no snapshot needs any more. Each partition's leader sweeps its rows.
 * An expired item is deleted as a client's file or directory is, and the reconciler does the rest.
 *
 * <p>Invariant: an item is deleted only with its row, and only if no rule has changed since it was
 * found expired.
 */
public final class HistorySweeper {
  private static final int ITEMS_PER_TRANSACTION = 256;

  /** A sweep is followed by a pause of this length for each row that it has kept. */
  private static final Duration PAUSE_PER_ROW = Duration.ofMillis(1);

  private record Totals(long byteCount, long fileCount, long nextSweepNanos) {}

  private final NamespaceService namespace;
  private final NamespaceListener listener;
  private final Index index;
  private final RowFinder rowFinder;
  private final StoreClock clock;
  private final Map<Integer, Totals> totalsByPartition = new ConcurrentHashMap<>();

  public HistorySweeper(
      NamespaceService namespace,
      NamespaceListener listener,
      RowFinder rowFinder,
      StoreClock clock) {
    this.namespace = namespace;
    this.listener = listener;
    this.index = namespace.getIndex();
    this.rowFinder = rowFinder;
    this.clock = clock;
  }

  /** Adds the totals of the last sweeps of the partitions that this node leads. */
  public void fillStatus(ReconcilerStatus.Builder status) {
    for (Totals totals : totalsByPartition.values()) {
      status.setRetainedByteCount(status.getRetainedByteCount() + totals.byteCount());
      status.setRetainedFileCount(status.getRetainedFileCount() + totals.fileCount());
    }
  }

  public CompletableFuture<Void> sweepPartitions(List<Integer> ledPartitions) {
    totalsByPartition.keySet().retainAll(ledPartitions);
    if (ledPartitions.isEmpty()) {
      return completedFuture(null);
    }
    return namespace
        .getHistory()
        .readTable(index.getLatestTimestamp())
        .thenCompose(
            table ->
                table.wasEverUsed()
                    ? clock
                        .requirePreciseEstimate()
                        .thenCompose(
                            unused ->
                                Futures.runAll(
                                    ledPartitions, partition -> sweepPartition(table, partition)))
                    : completedFuture(null));
  }

  private CompletableFuture<Void> sweepPartition(HistoryTable table, int partition) {
    CompletableFuture<Void> expired =
        partition == HistoryTable.PARTITION
            ? new HistoryEditor(namespace, clock)
                .deleteExpiredSnapshots(table, clock.estimateTime().earliestSecond())
            : completedFuture(null);
    Totals last = totalsByPartition.get(partition);
    return last != null && index.getScheduler().nanoTime() - last.nextSweepNanos() < 0
        ? expired
        : expired.thenCompose(unused -> new Sweep(partition).run());
  }

  /** Handles a page of rows, with a table that is at least as new as they are. */
  private interface PageHandler {
    CompletableFuture<Void> handlePage(List<StoredRow> rows, HistoryTable table, long timestamp);
  }

  /** One pass over a partition. */
  private final class Sweep {
    private final int partition;
    private long byteCount;
    private long fileCount;
    private long keptRowCount;

    Sweep(int partition) {
      this.partition = partition;
    }

    CompletableFuture<Void> run() {
      return scanTable(Table.REMOVED_ITEM, this::sweepItems)
          .thenCompose(unused -> deleteRows(Table.DEPARTED_ENTRY, Sweep::isObsoleteDeparture))
          .thenCompose(unused -> deleteRows(Table.FILE_LOCATION, Sweep::isObsoleteLocation))
          .thenCompose(
              unused ->
                  partition == ReconcilerKeys.GLOBAL_PARTITION
                      ? scanTable(
                          Table.IMPORTED_TREE, (rows, table, timestamp) -> sweepImportedTrees(rows))
                      : completedFuture(null))
          .thenRun(
              () ->
                  totalsByPartition.put(
                      partition,
                      new Totals(
                          byteCount,
                          fileCount,
                          index.getScheduler().nanoTime()
                              + PAUSE_PER_ROW.multipliedBy(keptRowCount).toNanos())));
    }

    /** A deleted directory has no parent link. Neither has the root, whose row stays. */
    private CompletableFuture<Void> sweepImportedTrees(List<StoredRow> rows) {
      return rowFinder
          .findRows(
              Lists.transform(rows, ReconcilerKeys::getId),
              id -> ReconcilerKeys.locateById(Table.PARENT_LINK, id))
          .thenCompose(
              links -> {
                var changes = new ChangeBatch(index);
                for (StoredRow row : rows) {
                  long id = ReconcilerKeys.getId(row);
                  if (id == DirectoryIds.ROOT || links.containsKey(id)) {
                    keptRowCount++;
                  } else {
                    changes.deleteRow(row);
                  }
                }
                return changes.commit();
              });
    }

    private static boolean isObsoleteDeparture(StoredRow row, HistoryTable table) {
      DepartedEntry departure = row.parse(DepartedEntry.parser());
      return table.selectLiveGenerations(departure.getSnapshotGenerationsList()).isEmpty();
    }

    private static boolean isObsoleteLocation(StoredRow row, HistoryTable table) {
      FileLocation location = row.parse(FileLocation.parser());
      return table.selectLiveGenerations(location.getSnapshotGenerationsList()).isEmpty();
    }

    private CompletableFuture<Void> deleteRows(
        Table rowTable, BiPredicate<StoredRow, HistoryTable> isObsolete) {
      return scanTable(
          rowTable,
          (rows, table, timestamp) -> {
            var changes = new ChangeBatch(index);
            for (StoredRow row : rows) {
              if (isObsolete.test(row, table)) {
                changes.deleteRow(row);
              } else {
                keptRowCount++;
              }
            }
            return changes.commit();
          });
    }

    private CompletableFuture<Void> scanTable(Table rowTable, PageHandler handler) {
      return rowFinder.scanRows(
          List.of(partition),
          rowTable.newKey(),
          rows -> {
            CompletableFuture<Void> handled = completedFuture(null);
            for (List<StoredRow> chunk : Lists.partition(rows, ITEMS_PER_TRANSACTION)) {
              handled = handled.thenCompose(unused -> handleChunk(chunk, handler));
            }
            return handled.thenApply(unused -> true);
          });
    }

    private CompletableFuture<Void> handleChunk(List<StoredRow> rows, PageHandler handler) {
      return index
          .takeTimestamp()
          .thenCompose(
              timestamp ->
                  namespace
                      .getHistory()
                      .readTable(timestamp)
                      .thenComposeAsync(
                          table -> handler.handlePage(rows, table, timestamp),
                          index.getScheduler()));
    }

    private CompletableFuture<Void> sweepItems(
        List<StoredRow> rows, HistoryTable table, long timestamp) {
      Map<String, StoredRow> expired = new LinkedHashMap<>();
      List<StoredRow> unmeasured = new ArrayList<>();
      for (StoredRow row : rows) {
        RemovedItem item = row.parse(RemovedItem.parser());
        if (isExpired(item, table)) {
          expired.put(item.getName(), row);
        } else if (item.hasByteCount()) {
          addKeptItem(item);
        } else {
          unmeasured.add(row);
        }
      }
      return ignoreConflict(deleteItems(expired, timestamp))
          .thenCompose(
              unused -> Futures.runAll(unmeasured, row -> ignoreConflict(measureItem(row))));
    }

    private synchronized void addKeptItem(RemovedItem item) {
      byteCount += item.getByteCount();
      fileCount += item.getFileCount();
      keptRowCount++;
    }

    /** Also finds the snapshots that have nothing in the directory. */
    private CompletableFuture<Void> measureItem(StoredRow row) {
      RemovedItem item = row.parse(RemovedItem.parser());
      return index
          .takeTimestamp()
          .thenCompose(
              now -> namespace.getPaths().locate(HistoryRows.getPosition(item).toPath(), now))
          .thenCompose(
              location ->
                  location instanceof Location.Directory found
                      ? SubtreeMeter.measureSubtree(index, found.directory())
                          .thenCompose(totals -> storeTotals(row, item, totals))
                      : completedFuture(null));
    }

    private CompletableFuture<Void> storeTotals(
        StoredRow row, RemovedItem item, SubtreeMeter.Totals totals) {
      if (totals.mergedPath() != null) {
        return completedFuture(null);
      }
      RemovedItem measured =
          item.toBuilder()
              .setByteCount(totals.byteCount())
              .setFileCount(totals.fileCount())
              .clearSnapshotGenerations()
              .addAllSnapshotGenerations(
                  Iterables.filter(
                      item.getSnapshotGenerationsList(),
                      generation -> generation > totals.firstGeneration()))
              .build();
      addKeptItem(measured);
      Transaction transaction = index.beginBackgroundTransaction();
      row.replace(transaction, measured);
      return transaction.commit().thenRun(() -> {});
    }
  }

  /** The next sweep finds the row again. */
  private static CompletableFuture<Void> ignoreConflict(CompletableFuture<Void> change) {
    return Futures.recover(change, ConflictException.class, conflict -> completedFuture(null));
  }

  private boolean isExpired(RemovedItem item, HistoryTable table) {
    long keepSeconds =
        table.getKeepSeconds(NamespacePath.parse(item.getPath()), item.getDirectory());
    return clock.estimateTime().earliestSecond()
            > Math.max(item.getRemovalEpochSecond() + keepSeconds, item.getKeptUntilEpochSecond())
        && table.selectLiveGenerations(item.getSnapshotGenerationsList()).isEmpty();
  }

  private CompletableFuture<Void> deleteItems(Map<String, StoredRow> rowsByName, long timestamp) {
    if (rowsByName.isEmpty()) {
      return completedFuture(null);
    }
    return index
        .getDirectories()
        .getSlots(DirectoryIds.HISTORY, rowsByName.keySet(), timestamp, timestamp)
        .thenCompose(
            read -> {
              Transaction transaction = index.beginBackgroundTransaction();
              HistoryTable.requireUnchanged(transaction, timestamp);
              rowsByName.values().forEach(row -> row.delete(transaction));
              read.slots().forEach(named -> deleteEntry(transaction, named));
              return transaction.commit();
            })
        .thenRun(() -> {});
  }

  private void deleteEntry(Transaction transaction, NamedSlot named) {
    var position = new Position(IndexedDirectory.HISTORY, named.getName());
    transaction.requireVersion(position.toSlotKey(), named.getSlot().getVersion());
    // An import removes the entry of a file whose object was deleted directly.
    if (!named.getSlot().hasEntry()) {
      return;
    }
    Entry entry = named.getSlot().getEntry();
    if (entry.hasDirectory()) {
      transaction.recordInvalidation(entry.getDirectory().getDirectoryId());
      PathResolver.deleteLink(transaction, entry.getDirectory().getDirectoryId());
    }
    Removal removal =
        clock.estimateTime().toRemoval(entry.hasFile() ? Removal.Kind.FILE : Removal.Kind.SUBTREE);
    transaction.putTombstone(position.toSlotKey(), removal);
    listener.recordChange(
        transaction, new NamespaceChange.Removed(position, entry, removal, /* replaced= */ false));
  }
}
