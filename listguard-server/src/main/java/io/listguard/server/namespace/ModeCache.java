package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.DirectoryIds;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One node's copy of the {@link ModeTable}. A change of its row is announced as a move. */
public final class ModeCache {
  private record Snapshot(ModeTable table, long readTimestamp) {}

  private final Index index;
  private volatile @Nullable Snapshot cached;

  public ModeCache(Index index) {
    this.index = index;
  }

  /** Returns the table as of this node's latest timestamp or later. */
  public CompletableFuture<ModeTable> readTable() {
    Snapshot known = cached;
    if (known != null && index.isUnmoved(DirectoryIds.MODE_RULES, known.readTimestamp())) {
      return completedFuture(known.table());
    }
    return index
        .catchUpTo(0)
        .thenCompose(
            timestamp ->
                index
                    .getRow(ModeTable.PARTITION, ModeTable.KEY, timestamp)
                    .thenApply(
                        row -> {
                          var table = new ModeTable(row.orElse(null));
                          cached = new Snapshot(table, timestamp);
                          return table;
                        }));
  }

  /** Returns the last table that was read, without a request. It may be stale. */
  public ModeTable getLastTable() {
    Snapshot known = cached;
    return known == null ? ModeTable.EMPTY : known.table();
  }
}
