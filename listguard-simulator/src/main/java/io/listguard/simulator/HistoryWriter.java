package io.listguard.simulator;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import io.listguard.simulator.proto.KeyHistory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes histories in batches, on one thread. RocksDB's own queue of writers blocks the network
 * threads, and collapses when they are short of CPU (journal/021-store-cost.md).
 */
final class HistoryWriter {
  private record Batch(Map<ByteString, KeyHistory> histories, CompletableFuture<Void> written) {
    Batch() {
      this(new HashMap<>(), new CompletableFuture<>());
    }
  }

  private final Executor executor =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("history-writer").build());
  private final Consumer<Map<ByteString, KeyHistory>> database;
  private final Executor batchStarter;
  private Batch open = new Batch();
  private Batch inFlight = new Batch(Map.of(), CompletableFuture.completedFuture(null));

  HistoryWriter(Consumer<Map<ByteString, KeyHistory>> database, Executor batchStarter) {
    this.batchStarter = batchStarter;
    this.database = database;
  }

  /** Returns null if the database has the latest history of {@code key}. */
  synchronized @Nullable KeyHistory findPending(ByteString key) {
    return open.histories.getOrDefault(key, inFlight.histories.get(key));
  }

  void putHistory(ByteString key, KeyHistory history) {
    boolean first;
    synchronized (this) {
      first = open.histories.isEmpty();
      open.histories.put(key, history);
    }
    if (first) {
      batchStarter.execute(() -> executor.execute(this::writeBatch));
    }
  }

  synchronized CompletableFuture<Void> awaitWrites() {
    return open.histories.isEmpty() ? inFlight.written : open.written;
  }

  private void writeBatch() {
    Batch batch = closeBatch();
    try {
      database.accept(batch.histories);
      batch.written.complete(null);
    } catch (RuntimeException e) {
      batch.written.completeExceptionally(e);
    }
  }

  private synchronized Batch closeBatch() {
    inFlight = open;
    open = new Batch();
    return inFlight;
  }
}
