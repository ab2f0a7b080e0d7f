package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Erases what an interrupted restore wrote, because the bucket may have changed since. */
record RestoreEraser(Index index, RowFinder rowFinder, Consumer<Transaction> precondition) {
  private static final int PAGE_SIZE = 512;
  private static final List<Table> TABLES =
      List.of(
          Table.PARENT_LINK,
          Table.OWNED_OBJECT,
          Table.MARKER,
          Table.RELEASED_OBJECT,
          Table.SLOT_TASK,
          Table.RETAINED_TOMBSTONE,
          Table.REMOVED_ITEM,
          Table.DEPARTED_ENTRY,
          Table.FILE_LOCATION);

  /** Returns false if nothing was left. */
  CompletableFuture<Boolean> erasePage() {
    CompletableFuture<Boolean> result =
        eraseRootSlots(DirectoryIds.ROOT, /* tombstones= */ false)
            .thenCompose(
                erased ->
                    erased
                        ? completedFuture(true)
                        : eraseRootSlots(DirectoryIds.ROOT, /* tombstones= */ true))
            .thenCompose(
                erased ->
                    erased
                        ? completedFuture(true)
                        : eraseRootSlots(DirectoryIds.HISTORY, /* tombstones= */ false));
    for (Table table : TABLES) {
      result = result.thenCompose(erased -> erased ? completedFuture(true) : eraseRows(table));
    }
    return result;
  }

  private CompletableFuture<Boolean> eraseRootSlots(long rootId, boolean tombstones) {
    return index
        .takeTimestamp()
        .thenCompose(now -> index.getDirectories().scanPage(rootId, tombstones, "", PAGE_SIZE, now))
        .thenCompose(
            read -> {
              if (read.slots().isEmpty()) {
                return completedFuture(false);
              }
              Transaction transaction = beginTransaction();
              read.slots()
                  .forEach(named -> transaction.clearSlot(new SlotKey(rootId, named.getName())));
              return transaction.commit().thenApply(unused -> true);
            });
  }

  private CompletableFuture<Boolean> eraseRows(Table table) {
    var query =
        RowFinder.createRangeQuery(
            table.newKey().build(), table.newKey().buildPrefixEnd(), PAGE_SIZE);
    CompletableFuture<Boolean> result = completedFuture(false);
    for (int partition : rowFinder.rowKeys().getPartitions()) {
      result =
          result.thenCompose(
              erased ->
                  rowFinder
                      .runQueries(partition, List.of(query))
                      .thenCompose(
                          pages ->
                              pages.get(0).isEmpty()
                                  ? completedFuture(erased)
                                  : deleteRows(table, pages.get(0))));
    }
    return result;
  }

  private CompletableFuture<Boolean> deleteRows(Table table, List<StoredRow> rows) {
    Transaction transaction = beginTransaction();
    for (StoredRow row : rows) {
      row.address().delete(transaction);
      if (table == Table.PARENT_LINK) {
        transaction.dropDirectory(Rows.getNumber(row.address().key(), 0));
      }
    }
    return transaction.commit().thenApply(unused -> true);
  }

  private Transaction beginTransaction() {
    Transaction transaction = index.beginTransaction();
    precondition.accept(transaction);
    return transaction;
  }
}
