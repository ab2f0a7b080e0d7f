package io.listguard.server.reconciler;

import com.google.common.collect.Maps;
import io.listguard.server.reconciler.proto.RetainedTombstone;
import io.listguard.server.transaction.ConflictException;
import io.listguard.server.transaction.Index;
import io.listguard.server.transaction.Transaction;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The tombstones that outlive their slots, by object key or prefix. A real store promises no lag
 * bound, so one clean listing does not prove that it will never show a deleted object again.
 *
 * <p>Invariant: a row hides only versions that the store dates up to its own date, so it never
 * hides a later direct write. It is committed before the slot tombstone that it replaces is
 * removed.
 */
record RetainedTombstones(Index index, RowFinder rows) {
  /** Adds the tombstone of an object whose delete claim ends in {@code transaction}. */
  void retainClaimed(
      Transaction transaction, String objectKey, long epochSecond, boolean verified) {
    rows.schema()
        .locateRetainedObject(objectKey)
        .put(transaction, createTombstone(epochSecond).setVerified(verified).build());
  }

  /** Hides the versions of each object up to its date. Fails with a {@link ConflictException}. */
  CompletableFuture<Void> retainObjects(Map<String, Long> secondsByKey) {
    return retainAll(secondsByKey, rows.schema()::locateRetainedObject, /* onlyAtPath= */ false);
  }

  /** As {@link #retainObjects}, but not in a directory that has been renamed away from the key. */
  CompletableFuture<Void> retainAtPath(String key, long epochSecond) {
    return retainAll(
        Map.of(key, epochSecond), rows.schema()::locateRetainedObject, /* onlyAtPath= */ true);
  }

  /**
   * Records that each prefix was removed, so that it is shown only if it has a visible object, and
   * hides all objects under it up to its date. Fails with a {@link ConflictException}.
   */
  CompletableFuture<Void> retainPrefixes(Map<String, Long> secondsByPrefix) {
    return retainAll(secondsByPrefix, rows.schema()::locateRetainedPrefix, /* onlyAtPath= */ false);
  }

  private CompletableFuture<Void> retainAll(
      Map<String, Long> seconds, Function<String, RowAddress> locator, boolean onlyAtPath) {
    return rows.findSparseRows(seconds.keySet(), locator)
        .thenCompose(
            existing -> {
              var changes = new ChangeBatch(index);
              seconds.forEach(
                  (key, second) -> {
                    StoredRow row = existing.get(key);
                    if (row == null) {
                      RowAddress address = locator.apply(key);
                      changes.add(
                          address.partition(),
                          transaction -> {
                            address.requireAbsent(transaction);
                            address.put(
                                transaction,
                                createTombstone(second).setOnlyAtPath(onlyAtPath).build());
                          });
                    } else {
                      changes.replaceRow(
                          row,
                          createTombstone(Math.max(second, parse(row).getEpochSecond()))
                              .setOnlyAtPath(onlyAtPath)
                              .build());
                    }
                  });
              return changes.commitAndCheck();
            })
        .thenAccept(
            committed -> {
              if (!committed) {
                throw new ConflictException("A retained tombstone has changed");
              }
            });
  }

  private RetainedTombstone.Builder createTombstone(long epochSecond) {
    return RetainedTombstone.newBuilder()
        .setEpochSecond(epochSecond)
        .setCreatedTimestamp(index.getLatestTimestamp());
  }

  CompletableFuture<Map<String, RetainedTombstone>> findObjects(Collection<String> keys) {
    return rows.findSparseRows(keys, rows.schema()::locateRetainedObject)
        .thenApply(RetainedTombstones::parseAll);
  }

  CompletableFuture<Map<String, RetainedTombstone>> findPrefixes(Collection<String> prefixes) {
    return rows.findSparseRows(prefixes, rows.schema()::locateRetainedPrefix)
        .thenApply(RetainedTombstones::parseAll);
  }

  private static Map<String, RetainedTombstone> parseAll(Map<String, StoredRow> found) {
    return Maps.transformValues(found, RetainedTombstones::parse);
  }

  static RetainedTombstone parse(StoredRow row) {
    return row.parse(RetainedTombstone.parser());
  }
}
