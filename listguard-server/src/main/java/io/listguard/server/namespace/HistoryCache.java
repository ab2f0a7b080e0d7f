package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.common.ValidInterval;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One node's copy of the {@link HistoryTable}. A change of its row is announced as a move. */
public final class HistoryCache {
  private record CachedTable(CompletableFuture<HistoryTable> table, ValidInterval validity) {}

  private static final HistoryTable EMPTY_TABLE = new HistoryTable(null);

  private final Index index;
  private volatile @Nullable CachedTable cached;

  HistoryCache(Index index) {
    this.index = index;
  }

  /** Returns the table as of {@code timestamp}, which this node has taken, or later. */
  public CompletableFuture<HistoryTable> readTable(long timestamp) {
    CachedTable known = cached;
    if (known != null
        && known
            .validity()
            .extendTo(timestamp, since -> index.isUnmoved(DirectoryIds.HISTORY_RULES, since))) {
      return known.table();
    }
    long latest = Math.max(timestamp, index.getLatestTimestamp());
    return index
        .getRow(HistoryTable.PARTITION, HistoryTable.KEY, latest)
        .thenApply(
            row -> {
              var table = new HistoryTable(row.orElse(null));
              cached = new CachedTable(completedFuture(table), new ValidInterval(latest, latest));
              return table;
            });
  }

  /**
   * Returns the function that keeps the entries which {@code transaction} imports under {@code
   * path} out of the existing snapshots.
   */
  public CompletableFuture<UnaryOperator<Entry>> prepareImport(
      Transaction transaction, Supplier<NamespacePath> path) {
    long timestamp = index.getLatestTimestamp();
    HistoryTable.requireUnchanged(transaction, timestamp);
    return readTable(timestamp)
        .thenApply(
            table ->
                table.isEmpty() || table.findTrackers(path.get()).isEmpty()
                    ? UnaryOperator.identity()
                    : entry -> Lineages.markNew(entry, table.getRules().getGeneration()));
  }

  /** Returns the table that this node has read last, which may be outdated. Only for estimates. */
  HistoryTable getLastTable() {
    CachedTable known = cached;
    return known == null ? EMPTY_TABLE : known.table().join();
  }

  /** Returns a table with every change that was acknowledged before this call. */
  public CompletableFuture<HistoryTable> readCurrentTable() {
    return index.takeTimestamp().thenCompose(this::readTable);
  }
}
