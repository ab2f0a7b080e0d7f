package io.listguard.server.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.HistoryRules;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.protocol.wire.RowPage;
import io.listguard.protocol.wire.TreeSnapshot;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.namespace.HistoryRows;
import io.listguard.server.namespace.HistoryTable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Writes the retention rules and the removals of a restore. Each write can be repeated. */
public record RestoredHistoryWriter(Index index, StoreClock clock) {
  /** A restore loses the later snapshots and rules that may have been keeping a removal. */
  private static final Duration MIN_KEEP = Duration.ofDays(7);

  public CompletableFuture<Void> writeRows(RowPage page, Consumer<Transaction> precondition) {
    if (page.getRemovedItemsCount() == 0 && !page.hasHistoryRules()) {
      return completedFuture(null);
    }
    return clock
        .readTime()
        .thenCompose(
            now -> {
              Transaction transaction = index.beginTransaction();
              precondition.accept(transaction);
              for (RemovedItem item : page.getRemovedItemsList()) {
                transaction.putRow(
                    Math.floorMod(
                        NamespacePath.hashName(item.getName()), index.getPartitionCount()),
                    HistoryRows.getItemKey(item),
                    item.toBuilder()
                        .setKeptUntilEpochSecond(now.plus(MIN_KEEP).getEpochSecond())
                        .build()
                        .toByteString());
              }
              if (page.hasHistoryRules()) {
                HistoryRules.Builder rules = page.getHistoryRules().toBuilder();
                for (TreeSnapshot.Builder snapshot : rules.getSnapshotsBuilderList()) {
                  snapshot.setDirectoryId(
                      SnapshotTransfer.toDirectoryId(
                          snapshot.getDirectoryId(), index.getPartitionCount()));
                }
                HistoryTable.overwriteRules(transaction, rules.build());
              }
              return transaction.commit();
            })
        .thenRun(() -> {});
  }
}
