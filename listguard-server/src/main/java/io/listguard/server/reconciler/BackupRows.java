package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupPageRequest;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.HistoryRules;
import io.listguard.protocol.wire.PendingImports;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.protocol.wire.RetainedKey;
import io.listguard.protocol.wire.RowCursor;
import io.listguard.protocol.wire.RowPage;
import io.listguard.protocol.wire.StoredRows;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.FallbackCopy;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.proto.Marker;
import io.listguard.server.bucket.proto.ReleasedVersions;
import io.listguard.server.bucket.proto.RetainedTombstone;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.ReleaseRows;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.history.RestoredHistoryWriter;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.PackedKeys;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.storage.Row;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** The reconciler's rows in a backup. They have no history, so they are read after its snapshot. */
public final class BackupRows {
  private static final Duration MAX_ROW_RESTORE_TIME = Duration.ofHours(1);
  private static final int PAGE_SIZE = 4096;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** In the order in which an object passes through them, so that a scan misses none. */
  private static final List<Table> TABLES =
      List.of(
          Table.FALLBACK_COPY,
          Table.RELEASED_OBJECT,
          Table.CLAIM,
          Table.OWNED_OBJECT,
          Table.RETAINED_TOMBSTONE,
          Table.HISTORY_RULES,
          Table.REMOVED_ITEM);

  /** The {@code table_index} of the ownership rows. */
  public static final int OWNED_TABLE_INDEX = TABLES.indexOf(Table.OWNED_OBJECT);

  private static final int STORED_PAGE_BYTES = 128 << 10;

  public static final RowCursor RETAINED_CURSOR =
      RowCursor.newBuilder().setTableIndex(TABLES.indexOf(Table.RETAINED_TOMBSTONE)).build();

  /** Far above the time from the timestamp in a row to the commit of its transaction. */
  private static final Duration MAX_COMMIT_DELAY = Duration.ofMinutes(10);

  private final ReconcilerConfig config;
  private final Index index;
  private final ObjectStore store;
  private final ReconcilerKeys rowKeys;
  private final RowFinder rowFinder;
  private final StoreProbe probe;
  private final StoreClock clock;
  private final RetainedTombstones retainedTombstones;

  BackupRows(
      ReconcilerConfig config,
      Index index,
      ObjectStore store,
      ReconcilerKeys rowKeys,
      RowFinder rowFinder,
      StoreProbe probe,
      StoreClock clock,
      RetainedTombstones retainedTombstones) {
    this.config = config;
    this.index = index;
    this.store = store;
    this.rowKeys = rowKeys;
    this.rowFinder = rowFinder;
    this.probe = probe;
    this.clock = clock;
    this.retainedTombstones = retainedTombstones;
  }

  /** Takes the backup's timestamp, and returns a header with it and its dates in the store. */
  public CompletableFuture<BackupHeader.Builder> takeSnapshot() {
    var header = BackupHeader.newBuilder();
    long marginSeconds = config.clockMargin().toSeconds() + 1;
    return store
        .readClock()
        .thenAccept(before -> header.setStartEpochSecond(before.getEpochSecond() - marginSeconds))
        .thenCompose(unused -> index.takeTimestamp())
        .thenAccept(header::setTimestamp)
        .thenCompose(unused -> store.readClock())
        .thenAccept(after -> header.setCutoffEpochSecond(after.getEpochSecond() + marginSeconds))
        .thenCompose(
            unused -> addClaimCutoffs(header, config.longestRequest().toSeconds() + marginSeconds))
        .thenApply(unused -> header);
  }

  private CompletableFuture<Void> addClaimCutoffs(
      BackupHeader.Builder header, long requestSeconds) {
    return rowFinder.scanRows(
        rowKeys.getPartitions(),
        Table.CLAIM.newKey(),
        rows -> {
          for (StoredRow row : rows) {
            long cutoff = row.parse(Claim.parser()).getDeadlineEpochSecond() + requestSeconds;
            if (cutoff >= header.getStartEpochSecond()) {
              ClaimRows.parseClaims(row)
                  .keySet()
                  .forEach(key -> header.putCutoffsByKey(key, cutoff));
            }
          }
          return completedFuture(true);
        });
  }

  public CompletableFuture<List<String>> readMarkerKeys(long directoryId) {
    return rowFinder
        .readMarkers(directoryId)
        .thenApply(rows -> rows.stream().map(row -> Rows.getText(row.address().key(), 1)).toList());
  }

  public CompletableFuture<Boolean> hasAdoptedMarker(long directoryId) {
    return rowFinder
        .readMarkers(directoryId)
        .thenApply(rows -> rows.stream().anyMatch(row -> row.parse(Marker.parser()).getAdopted()));
  }

  CompletableFuture<Boolean> eraseRestoredPage(Consumer<Transaction> precondition) {
    return new RestoreEraser(index, rowFinder, precondition).erasePage();
  }

  public CompletableFuture<Boolean> isPrefixLocked(String prefix) {
    return rowFinder.isPrefixLocked(prefix);
  }

  /**
   * Returns whether a prefix lock from before {@code cutoffSecond} remains. A prefix lock without a
   * cutoff is dated soon after its rename or delete, and later prefix locks must not prolong the
   * wait.
   */
  public CompletableFuture<Boolean> hasEarlierPrefixLock(long cutoffSecond) {
    long latestSecond = cutoffSecond + config.getRequestWindow().toSeconds();
    var found = new AtomicBoolean();
    return clock
        .readTime()
        .thenCompose(
            now ->
                rowFinder.scanRows(
                    List.of(ReconcilerKeys.GLOBAL_PARTITION),
                    Table.PREFIX_LOCK.newKey(),
                    rows -> {
                      found.set(
                          rows.stream()
                              .map(row -> row.parse(ImportTask.parser()))
                              .map(
                                  lock ->
                                      lock.getCutoffEpochSecond() != 0
                                          ? lock.getCutoffEpochSecond()
                                          : lock.getRequestEpochSecond())
                              .anyMatch(
                                  second ->
                                      (second == 0 ? now.getEpochSecond() : second)
                                          <= latestSecond));
                      return completedFuture(!found.get());
                    }))
        .thenApply(unused -> found.get());
  }

  public CompletableFuture<PendingImports> listPendingImports() {
    var imports = PendingImports.newBuilder();
    return rowFinder
        .scanRows(
            List.of(ReconcilerKeys.GLOBAL_PARTITION),
            Table.IMPORT.newKey(),
            rows -> {
              rows.stream()
                  .map(row -> row.parse(ImportTask.parser()))
                  .filter(ImportTask::getOnlyEarlierWrites)
                  .forEach(task -> imports.addDirectoryIds(task.getDirectoryId()));
              return completedFuture(true);
            })
        .thenCompose(unused -> index.takeTimestamp())
        .thenApply(timestamp -> imports.setTimestamp(timestamp).build());
  }

  /** Reads the page of {@code request}, which has a cursor, from one partition. */
  public CompletableFuture<BackupPage> readPage(BackupPageRequest request) {
    RowCursor cursor = request.getCursor();
    return rowFinder
        .runQueries(cursor.getPartition(), List.of(createQuery(cursor)))
        .thenApply(results -> toPage(request, results.get(0)));
  }

  /** A block is never parted from its patch, since only one read has both in the same state. */
  public CompletableFuture<StoredRows> readStoredRows(RowCursor cursor) {
    RowQuery query =
        createQuery(cursor).toBuilder()
            .setStored(true)
            .setValueByteLimit(STORED_PAGE_BYTES)
            .build();
    return index
        .takeTimestamp()
        .thenCompose(now -> index.readRows(cursor.getPartition(), List.of(query), now))
        .thenApply(
            results -> {
              List<Row> rows = results.get(0);
              boolean mayLackPatch =
                  rows.size() > 1 && PackedKeys.isBlockKey(rows.get(rows.size() - 1).key());
              var page = StoredRows.newBuilder();
              rows.subList(0, rows.size() - (mayLackPatch ? 1 : 0))
                  .forEach(row -> page.addKeys(row.key()).addValues(row.value()));
              return page.build();
            });
  }

  private RowQuery createQuery(RowCursor cursor) {
    int partitionCount = index.getPartitionCount();
    if (cursor.getPartition() < 0
        || cursor.getPartition() >= partitionCount
        || cursor.getTableIndex() < 0
        || cursor.getTableIndex() >= TABLES.size()) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "The cursor has no partition %d or no table_index %d"
              .formatted(cursor.getPartition(), cursor.getTableIndex()));
    }
    KeyBuilder table = TABLES.get(cursor.getTableIndex()).newKey();
    ByteString start = table.build().concat(cursor.getStartKey());
    return RowFinder.createRangeQuery(start, table.buildPrefixEnd(), PAGE_SIZE);
  }

  private BackupPage toPage(BackupPageRequest request, List<StoredRow> rows) {
    RowCursor cursor = request.getCursor();
    var page = BackupPage.newBuilder();
    RowPage.Builder contents = page.getRowsBuilder();
    int rowCount = 0;
    for (int byteCount = 0; rowCount < rows.size() && byteCount < MAX_PAGE_BYTES; rowCount++) {
      StoredRow row = rows.get(rowCount);
      if (!isCoveredByEarlierScan(request, row)) {
        RowPage.Builder added = RowPage.newBuilder();
        addRow(added, row);
        RowPage expanded = added.build();
        contents.mergeFrom(expanded);
        byteCount += expanded.getSerializedSize();
      }
    }
    var next = RowCursor.newBuilder().setTableIndex(cursor.getTableIndex());
    if (rowCount < rows.size() || rowCount == PAGE_SIZE) {
      next.setPartition(cursor.getPartition())
          .setStartKey(RowFinder.getSuccessor(rows.get(rowCount - 1).address().key()).substring(1));
    } else if (cursor.getPartition() + 1 < index.getPartitionCount()) {
      next.setPartition(cursor.getPartition() + 1);
    } else {
      next.setTableIndex(cursor.getTableIndex() + 1);
    }
    // The scan before the backup's timestamp needs only the retained tombstones.
    int tableCount =
        request.getEarlierScanTimestamp() == 0
            ? RETAINED_CURSOR.getTableIndex() + 1
            : TABLES.size();
    if (next.getTableIndex() < tableCount) {
      page.setNextRequest(request.toBuilder().setCursor(next));
    }
    return page.build();
  }

  /** A later row would hide the old name of a file whose new name the backup does not have. */
  private static boolean isCoveredByEarlierScan(BackupPageRequest request, StoredRow row) {
    if (request.getEarlierScanTimestamp() == 0
        || !Table.RETAINED_TOMBSTONE.contains(row.address().key())) {
      return false;
    }
    RetainedTombstone tombstone = RetainedTombstones.parse(row);
    long timestamp = tombstone.getCreatedTimestamp();
    return timestamp < request.getEarlierScanTimestamp() - MAX_COMMIT_DELAY.toNanos()
        || (timestamp > request.getTimestamp() && !tombstone.getVerified());
  }

  CompletableFuture<Void> restoreHistory(RowPage page, Consumer<Transaction> precondition) {
    return new RestoredHistoryWriter(index, clock).writeRows(page, precondition);
  }

  /** Writes the rows of {@code keys}, whose retention starts again. */
  CompletableFuture<Void> restoreRetained(
      List<RetainedKey> keys, boolean followsPrunes, Consumer<Transaction> precondition) {
    return keys.isEmpty()
        ? completedFuture(null)
        : index
            .takeTimestamp()
            .thenCompose(now -> commitRetained(keys, followsPrunes, precondition, now));
  }

  private CompletableFuture<Void> commitRetained(
      List<RetainedKey> keys, boolean followsPrunes, Consumer<Transaction> precondition, long now) {
    Transaction transaction = index.beginTransaction();
    precondition.accept(transaction);
    for (RetainedKey retained : keys) {
      // The removal of a directory hides objects only if it is older than a prune above it.
      long createdTimestamp =
          retained.getOnlyAtPath() && !followsPrunes
              ? Math.max(1, now - MAX_ROW_RESTORE_TIME.toNanos())
              : now;
      RowAddress address =
          retained.getOnlyAtPath()
              ? rowKeys.locateRetainedAtPath(retained.getKey())
              : retained.getPrefix()
                  ? rowKeys.locateRetainedPrefix(retained.getKey())
                  : rowKeys.locateRetainedObject(retained.getKey());
      address.put(
          transaction,
          RetainedTombstone.newBuilder()
              .setEpochSecond(retained.getEpochSecond())
              .setVerified(retained.getVerified())
              .setOnlyAtPath(retained.getOnlyAtPath())
              .setCreatedTimestamp(createdTimestamp)
              .build());
    }
    return transaction.commit().thenRun(() -> {});
  }

  /**
   * Retains a tombstone for each of {@code ownedKeys} whose object the old cluster has deleted,
   * since no claim of this cluster will. An object that exists may have been left to a merged
   * directory. Returns the keys that have no ownership row.
   */
  CompletableFuture<List<String>> retainDeleted(
      List<String> ownedKeys, long cutoffSecond, Consumer<Transaction> precondition) {
    return rowFinder
        .findRows(ownedKeys, rowKeys::locateOwnershipRow)
        .thenApply(
            restored -> ownedKeys.stream().filter(key -> !restored.containsKey(key)).toList())
        .thenCompose(
            unowned ->
                Futures.filterAll(unowned, key -> probe.findHead(key).thenApply(Optional::isEmpty))
                    .thenCompose(
                        deleted ->
                            retainedTombstones.retainObjects(
                                Maps.toMap(deleted, key -> cutoffSecond), precondition))
                    .thenApply(unused -> unowned));
  }

  /** Adds the key of an ownership row, which spells it as a retained tombstone does. */
  public static void addOwnedKey(RowPage.Builder page, RowAddress address) {
    Optional.of(ReconcilerKeys.getRetainedKey(new StoredRow(address, ByteString.EMPTY)))
        .filter(StagingKeys::isNaturalKey)
        .ifPresent(page::addOwnedKeys);
  }

  private static void addRow(RowPage.Builder page, StoredRow row) {
    ByteString rowKey = row.address().key();
    if (Table.HISTORY_RULES.contains(rowKey)) {
      page.setHistoryRules(row.parse(HistoryRules.parser()));
    } else if (Table.REMOVED_ITEM.contains(rowKey)) {
      page.addRemovedItems(row.parse(RemovedItem.parser()));
    } else if (Table.FALLBACK_COPY.contains(rowKey)) {
      if (row.parse(FallbackCopy.parser()).getCutoffEpochSecond() != 0) {
        page.addFallbackCopies(row.value());
      }
    } else if (Table.RELEASED_OBJECT.contains(rowKey)) {
      ReleaseRows.parseReleases(row)
          .forEach((key, release) -> addVersions(page, key, release.versions()));
    } else if (Table.CLAIM.contains(rowKey)) {
      ClaimRows.parseClaims(row)
          .forEach(
              (key, claim) -> {
                if (claim.hasWrite()) {
                  page.putOwnedSecondsByKey(key, 0);
                } else {
                  addVersions(page, key, claim.getVersions());
                }
              });
    } else if (Table.RETAINED_TOMBSTONE.contains(rowKey)) {
      RetainedTombstone tombstone = RetainedTombstones.parse(row);
      page.addRetainedKeysBuilder()
          .setKey(ReconcilerKeys.getRetainedKey(row))
          .setPrefix(ReconcilerKeys.isRetainedPrefix(row))
          .setEpochSecond(tombstone.getEpochSecond())
          .setVerified(tombstone.getVerified())
          .setCreatedTimestamp(tombstone.getCreatedTimestamp())
          .setOnlyAtPath(tombstone.getOnlyAtPath());
    } else {
      addOwnedKey(page, row.address());
    }
  }

  private static void addVersions(RowPage.Builder page, String key, ReleasedVersions versions) {
    if (versions.getEpochSecond() != 0) {
      page.putOwnedSecondsByKey(
          key, Math.max(versions.getEpochSecond(), versions.getAnyBeforeEpochSecond() - 1));
    }
  }
}
