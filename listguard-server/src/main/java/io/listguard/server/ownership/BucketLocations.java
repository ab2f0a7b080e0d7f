package io.listguard.server.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The pairs of {@code store.bucket} and {@code store.endpoint} that are known to name this index's
 * bucket: the first with which a node served, and each at which one saw the ownership object.
 */
record BucketLocations(ReconcilerConfig config, Index index, RowFinder rowFinder) {
  private static final RowAddress ADDRESS =
      new RowAddress(ReconcilerKeys.GLOBAL_PARTITION, Table.BUCKET_OWNER.newKey().build());

  CompletableFuture<List<String>> readLocations() {
    return readRow().thenApply(BucketLocations::parseRow);
  }

  /**
   * Returns whether this node's location is recorded. Unless {@code proven}, it must be the first.
   */
  CompletableFuture<Boolean> recordOwnLocation(boolean proven) {
    return Futures.recover(
        readRow().thenCompose(row -> addOwnLocation(row, proven)),
        ConflictException.class,
        conflict -> recordOwnLocation(proven));
  }

  private CompletableFuture<Boolean> addOwnLocation(Optional<ByteString> row, boolean proven) {
    List<String> locations = new ArrayList<>(parseRow(row));
    if (locations.contains(config.bucketLocation())) {
      return completedFuture(true);
    }
    if (!proven && !locations.isEmpty()) {
      return completedFuture(false);
    }

    locations.add(config.bucketLocation());
    Transaction transaction = index.beginTransaction();
    transaction.requireRow(ADDRESS.partition(), ADDRESS.key(), row.orElse(null));
    new StoredRow(ADDRESS, ByteString.copyFromUtf8(String.join("\n", locations))).put(transaction);
    return transaction.commit().thenApply(unused -> true);
  }

  private CompletableFuture<Optional<ByteString>> readRow() {
    return rowFinder
        .findRows(List.of(ADDRESS), Function.identity())
        .thenApply(rows -> Optional.ofNullable(rows.get(ADDRESS)).map(StoredRow::value));
  }

  private static List<String> parseRow(Optional<ByteString> row) {
    return row.orElse(ByteString.EMPTY).toStringUtf8().lines().toList();
  }
}
