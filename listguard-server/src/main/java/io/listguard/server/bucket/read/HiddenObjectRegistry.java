package io.listguard.server.bucket.read;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Finding;
import io.listguard.protocol.wire.HiddenObject;
import io.listguard.protocol.wire.HiddenObjects;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.Table;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Keeps a row for each hidden object that a LIST has shown, for as long as it stays hidden. */
public record HiddenObjectRegistry(
    Index index,
    RowFinder rows,
    HiddenObjectFinder finder,
    ListedKeyBuffer listedKeyBuffer,
    ReconcilerMonitor monitor) {
  private static final int MAX_REPORTED_COUNT = 1000;

  /** Bounds the requests of one {@link #recheckRows}. */
  private static final int MAX_RECHECKED_COUNT = 10_000;

  /** Records the hidden ones among the keys that this node has seen since the last call. */
  public CompletableFuture<Void> recordListedKeys() {
    Map<String, Long> siblings = listedKeyBuffer.siblings.drainObjects();
    return rows.findOwned(siblings.keySet())
        .thenCompose(
            owned -> {
              listedKeyBuffer.siblings.markOwned(
                  owned.keySet().stream().map(siblings::get).toList());
              Sets.difference(siblings.keySet(), owned.keySet())
                  .forEach(listedKeyBuffer::addSibling);
              Map<String, Boolean> keys = listedKeyBuffer.drainKeys();
              return recordHidden(keys.keySet(), key -> keys.getOrDefault(key, false));
            });
  }

  public CompletableFuture<Void> recordSuspects(Collection<String> keys) {
    return recordHidden(keys, key -> true);
  }

  /** Records the first hidden objects under {@code prefix}. */
  public CompletableFuture<Void> recordSubtree(String prefix) {
    var hiddenCount = new AtomicInteger();
    return finder
        .probe()
        .listObjects(
            prefix,
            objects ->
                finder
                    .findHidden(Lists.transform(objects, ObjectSummary::key), key -> true)
                    .thenCompose(
                        hidden ->
                            putRows(hidden)
                                .thenApply(
                                    unused ->
                                        hiddenCount.addAndGet(hidden.size())
                                            < MAX_REPORTED_COUNT)));
  }

  private CompletableFuture<Void> recordHidden(
      Collection<String> keys, Predicate<String> isSuspect) {
    return finder
        .expandInvalidPrefixes(keys)
        .thenCompose(
            expanded ->
                rows.findSparseRows(expanded, ReconcilerKeys::locateHidden)
                    .thenCompose(
                        known ->
                            finder.findHidden(
                                expanded.stream().filter(key -> !known.containsKey(key)).toList(),
                                isSuspect)))
        .thenCompose(this::putRows);
  }

  /**
   * Records the first of the {@code keys} that an import has added to an authoritative directory.
   */
  public CompletableFuture<Void> recordImported(Stream<String> keys) {
    return putRows(
        keys.limit(MAX_REPORTED_COUNT)
            .map(
                key ->
                    HiddenObject.newBuilder()
                        .setKey(key)
                        .setKind(Finding.Kind.UNINDEXED_OBJECT)
                        .setImported(true)
                        .build())
            .toList());
  }

  private CompletableFuture<Void> putRows(List<HiddenObject> objects) {
    var changes = new ChangeBatch(index);
    objects.forEach(
        object ->
            changes.add(
                ReconcilerKeys.GLOBAL_PARTITION,
                transaction ->
                    ReconcilerKeys.locateHidden(object.getKey()).put(transaction, object)));
    return changes.commit();
  }

  /**
   * Returns the first objects under {@code path} that are hidden or that an import has added. Each
   * of the latter is returned once.
   */
  public CompletableFuture<HiddenObjects> reportHidden(NamespacePath path) {
    return recheckRange(path.toPrefix(), MAX_REPORTED_COUNT, /* keepsImported= */ false);
  }

  /** Removes the rows of objects that are no longer hidden, and publishes the count. */
  public CompletableFuture<Void> recheckRows() {
    return recheckRange("", MAX_RECHECKED_COUNT, /* keepsImported= */ true)
        .thenAccept(
            found ->
                monitor.setHiddenObjects(
                    found.getObjectsList().stream()
                        .filter(object -> !object.getImported())
                        .map(HiddenObject::getKey)
                        .toList()));
  }

  private CompletableFuture<HiddenObjects> recheckRange(
      String prefix, int limit, boolean keepsImported) {
    return rows.readRange(
            ReconcilerKeys.GLOBAL_PARTITION, Table.HIDDEN_OBJECT.newKey().add(prefix), limit)
        .thenCompose(
            page -> {
              Map<StoredRow, HiddenObject> recorded =
                  Maps.toMap(page, row -> row.parse(HiddenObject.parser()));
              List<String> keys =
                  recorded.values().stream()
                      .filter(object -> !object.getImported())
                      .map(HiddenObject::getKey)
                      .toList();
              return finder
                  .findHidden(keys, key -> true)
                  .thenCompose(
                      hidden -> {
                        Map<String, HiddenObject> hiddenByKey =
                            Maps.uniqueIndex(hidden, HiddenObject::getKey);
                        var result = HiddenObjects.newBuilder().setTruncated(page.size() == limit);
                        var changes = new ChangeBatch(index);
                        recorded.forEach(
                            (row, object) -> {
                              HiddenObject current =
                                  object.getImported() ? object : hiddenByKey.get(object.getKey());
                              if (current != null) {
                                result.addObjects(current);
                              }
                              // A full page would keep later rows from being reported.
                              if (current == null
                                  || (object.getImported()
                                      && (!keepsImported || result.getTruncated()))) {
                                changes.deleteRow(row);
                              }
                            });
                        return changes.commit().thenApply(unused -> result.build());
                      });
            });
  }
}
