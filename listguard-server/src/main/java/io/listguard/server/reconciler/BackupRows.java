package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupPageRequest;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.RetainedKey;
import io.listguard.protocol.wire.RowCursor;
import io.listguard.protocol.wire.RowPage;
import io.listguard.server.reconciler.proto.Claim;
import io.listguard.server.reconciler.proto.ImportTask;
import io.listguard.server.reconciler.proto.RetainedTombstone;
import io.listguard.server.transaction.KeyBuilder;
import io.listguard.server.transaction.Rows;
import io.listguard.server.transaction.Table;
import io.listguard.server.transaction.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** The reconciler's rows in a backup. They have no history, so they are read after its snapshot. */
public final class BackupRows {
  private static final int PAGE_SIZE = 4096;

  private final ReconcilerContext context;

  BackupRows(ReconcilerContext context) {
    this.context = context;
  }

  /** Takes the backup's timestamp, and returns a header with it and its dates in the store. */
  public CompletableFuture<BackupHeader.Builder> takeSnapshot() {
    var header = BackupHeader.newBuilder();
    long marginSeconds = context.config().clockMargin().toSeconds() + 1;
    return context
        .store()
        .readClock()
        .thenAccept(before -> header.setStartEpochSecond(before.getEpochSecond() - marginSeconds))
        .thenCompose(unused -> context.index().takeTimestamp())
        .thenAccept(header::setTimestamp)
        .thenCompose(unused -> context.store().readClock())
        .thenAccept(after -> header.setCutoffEpochSecond(after.getEpochSecond() + marginSeconds))
        .thenCompose(
            unused ->
                addClaimCutoffs(
                    header, context.config().longestRequest().toSeconds() + marginSeconds))
        .thenApply(unused -> header);
  }

  private CompletableFuture<Void> addClaimCutoffs(
      BackupHeader.Builder header, long requestSeconds) {
    return context
        .rows()
        .scanRows(
            context.schema().getPartitions(),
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
    return context
        .rows()
        .readMarkers(directoryId)
        .thenApply(rows -> rows.stream().map(row -> Rows.getText(row.address().key(), 1)).toList());
  }

  public CompletableFuture<Boolean> isHeld(String prefix) {
    return context.rows().isHeld(prefix);
  }

  /**
   * Returns whether a hold from before {@code cutoffSecond} remains. A hold is dated soon after its
   * rename or delete, and later holds must not prolong the wait.
   */
  public CompletableFuture<Boolean> hasEarlierHold(long cutoffSecond) {
    long latestSecond = cutoffSecond + context.config().getRequestWindow().toSeconds();
    var found = new AtomicBoolean();
    return context
        .clock()
        .readTime()
        .thenCompose(
            now ->
                context
                    .rows()
                    .scanRows(
                        List.of(Schema.GLOBAL_PARTITION),
                        Table.HOLD.newKey(),
                        rows -> {
                          found.set(
                              rows.stream()
                                  .map(
                                      row -> row.parse(ImportTask.parser()).getRequestEpochSecond())
                                  .anyMatch(
                                      second ->
                                          (second == 0 ? now.getEpochSecond() : second)
                                              <= latestSecond));
                          return completedFuture(!found.get());
                        }))
        .thenApply(unused -> found.get());
  }

  /** Reads the page of {@code request}, which has a cursor, from one partition. */
  public CompletableFuture<BackupPage> readPage(BackupPageRequest request) {
    RowCursor cursor = request.getCursor();
    int partitionCount = context.index().getPartitionCount();
    if (cursor.getPartition() < 0 || cursor.getPartition() >= partitionCount) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "cursor.partition " + cursor.getPartition() + " is not below " + partitionCount);
    }
    KeyBuilder table =
        (cursor.getRetained() ? Table.RETAINED_TOMBSTONE : Table.OWNED_OBJECT).newKey();
    ByteString start = table.build().concat(cursor.getStartKey());
    return context
        .rows()
        .runQueries(
            cursor.getPartition(),
            List.of(RowFinder.createRangeQuery(start, table.buildPrefixEnd(), PAGE_SIZE)))
        .thenApply(
            results -> {
              List<StoredRow> rows = results.get(0);
              var page = BackupPage.newBuilder();
              RowPage.Builder contents = page.getRowsBuilder();
              rows.forEach(row -> addRow(contents, row));
              RowCursor.Builder next = cursor.toBuilder();
              if (rows.size() == PAGE_SIZE) {
                ByteString lastKey = rows.get(PAGE_SIZE - 1).address().key();
                next.setStartKey(RowFinder.getSuccessor(lastKey).substring(table.build().size()));
              } else {
                next.clearStartKey().setPartition(cursor.getPartition() + 1);
              }
              if (next.getPartition() == partitionCount && !cursor.getRetained()) {
                next.setPartition(0).setRetained(true);
              }
              if (next.getPartition() < partitionCount) {
                page.setNextRequest(request.toBuilder().setCursor(next));
              }
              return page.build();
            });
  }

  /** Writes the rows of {@code keys}, whose retention starts again. */
  CompletableFuture<Void> restoreRetained(List<RetainedKey> keys) {
    if (keys.isEmpty()) {
      return completedFuture(null);
    }
    Transaction transaction = context.index().beginTransaction();
    for (RetainedKey retained : keys) {
      RowAddress address =
          retained.getPrefix()
              ? context.schema().locateRetainedPrefix(retained.getKey())
              : context.schema().locateRetainedObject(retained.getKey());
      address.put(
          transaction,
          RetainedTombstone.newBuilder()
              .setEpochSecond(retained.getEpochSecond())
              .setVerified(retained.getVerified())
              .setCreatedTimestamp(context.index().getLatestTimestamp())
              .build());
    }
    return transaction.commit().thenRun(() -> {});
  }

  /**
   * Retains a tombstone for each of {@code ownedKeys} whose object the old cluster has deleted,
   * since no claim of this cluster will. An object that exists may have been left to a merged
   * directory.
   */
  CompletableFuture<Void> retainDeleted(List<String> ownedKeys, long cutoffSecond) {
    return context
        .rows()
        .findRows(ownedKeys, context.schema()::locateOwned)
        .thenCompose(
            restored ->
                Futures.filterAll(
                    ownedKeys.stream().filter(key -> !restored.containsKey(key)).toList(),
                    key -> context.probe().findHead(key).thenApply(Optional::isEmpty)))
        .thenCompose(
            deleted -> context.retained().retainObjects(Maps.toMap(deleted, key -> cutoffSecond)));
  }

  /** Both tables spell their keys alike. */
  private static void addRow(RowPage.Builder page, StoredRow row) {
    String key = Schema.getRetainedKey(row);
    if (Table.RETAINED_TOMBSTONE.contains(row.address().key())) {
      RetainedTombstone tombstone = RetainedTombstones.parse(row);
      page.addRetainedKeysBuilder()
          .setKey(key)
          .setPrefix(Schema.isRetainedPrefix(row))
          .setEpochSecond(tombstone.getEpochSecond())
          .setVerified(tombstone.getVerified());
    } else if (StagingKeys.isNaturalKey(key)) {
      page.addOwnedKeys(key);
    }
  }
}
