package io.listguard.server.inspection;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.listguard.common.Futures;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Backlog;
import io.listguard.server.bucket.marker.MarkerRows;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.Table;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.PathResolver;
import io.listguard.server.namespace.StoreView;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Finds an owned object that is not at the path of its file or directory. The work on such an
 * object is queued under its new path, and a new entry at the old path replaces the tombstone, so
 * no row of a queue names the old path.
 */
public record DisplacedObjectFinder(
    PathResolver paths, RowFinder rowFinder, DirectoryViewReader views, int maxKeysPerSearch) {
  public static final int MAX_KEYS_PER_SEARCH = 250_000;

  /**
   * Adds the first displaced object at or under {@code path} to its {@code backlog}, unless other
   * work is pending.
   *
   * @param startKey the {@code next_search_key} of an earlier result, or empty
   */
  public CompletableFuture<Backlog> completeBacklog(
      Backlog backlog, NamespacePath path, String startKey) {
    if (path.isRoot()) {
      return completedFuture(backlog);
    }
    Backlog.Builder result = backlog.toBuilder();
    if (backlog.getPendingCount() > 0) {
      return completedFuture(result.setNextSearchKey(startKey).build());
    }
    return rowFinder
        .findOwned(List.of(path.toKey(), path.toKey() + DirectoryMarkers.LEGACY_SUFFIX))
        .thenCompose(owned -> addFirstDisplaced(List.copyOf(owned.keySet()), result))
        .thenCompose(
            found ->
                found ? completedFuture(null) : searchPrefix(path.toPrefix(), startKey, result))
        .thenApply(
            unused ->
                result
                    .setConverged(backlog.getConverged() && result.getNextSearchKey().isEmpty())
                    .build());
  }

  private CompletableFuture<Void> searchPrefix(
      String prefix, String startKey, Backlog.Builder result) {
    KeyBuilder range = Table.OWNED_OBJECT.newKey().add(prefix);
    var keyCount = new AtomicInteger();
    return rowFinder.scanRows(
        rowFinder.rowKeys().getPartitions(),
        startKey.startsWith(prefix) ? ReconcilerKeys.getOwnedKey(startKey) : range.build(),
        range.buildPrefixEnd(),
        page -> {
          // Ownership rows have the key format of retained tombstones.
          List<String> keys = page.stream().map(ReconcilerKeys::getRetainedKey).toList();
          if (!keys.isEmpty() && keyCount.getAndAdd(keys.size()) >= maxKeysPerSearch) {
            result.setNextSearchKey(keys.get(0)).setTruncated(true);
            return completedFuture(false);
          }
          return addFirstDisplaced(keys, result).thenApply(found -> !found);
        });
  }

  private CompletableFuture<Boolean> addFirstDisplaced(List<String> keys, Backlog.Builder result) {
    return findFirstDisplaced(keys)
        .thenApply(
            displaced -> {
              displaced.ifPresent(
                  key ->
                      result
                          .setNextSearchKey(key)
                          .setNameCount(1)
                          .setPendingCount(1)
                          .setTruncated(true));
              return displaced.isPresent();
            });
  }

  private CompletableFuture<Optional<String>> findFirstDisplaced(List<String> keys) {
    Set<String> referencedKeys = ConcurrentHashMap.newKeySet();
    return rowFinder
        .index()
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                Futures.runAll(
                    Multimaps.index(keys, DisplacedObjectFinder::getOwnerPath).asMap().entrySet(),
                    group ->
                        paths
                            .locate(group.getKey(), timestamp)
                            .thenCompose(
                                location ->
                                    location instanceof Location.Directory found
                                        ? addReferencedKeys(
                                            found.directory(),
                                            group.getValue(),
                                            timestamp,
                                            referencedKeys)
                                        : completedFuture(null))))
        .thenApply(
            unused -> keys.stream().filter(key -> !referencedKeys.contains(key)).findFirst());
  }

  private static boolean isMarker(String key) {
    return key.endsWith("/") || key.endsWith(DirectoryMarkers.LEGACY_SUFFIX);
  }

  /** Returns the directory that has the file or the marker whose natural key is {@code key}. */
  private static NamespacePath getOwnerPath(String key) {
    String prefix = ReconcilerKeys.getListingPrefix(key);
    return NamespacePath.parseInternal(
        "/" + prefix + (isMarker(key) ? StoreView.getName(prefix, key) : ""));
  }

  private CompletableFuture<Void> addReferencedKeys(
      IndexedDirectory directory,
      Collection<String> keys,
      long timestamp,
      Set<String> referencedKeys) {
    List<String> names =
        keys.stream().filter(key -> !isMarker(key)).map(ReconcilerKeys::getLastName).toList();
    String prefix = directory.path().toPrefix();
    return views
        .readSlots(directory, names, timestamp)
        .thenAcceptBoth(
            names.size() == keys.size()
                ? completedFuture(List.<String>of())
                : rowFinder
                    .readMarkers(directory.getId())
                    .thenApply(rows -> Lists.transform(rows, MarkerRows::getObjectKey)),
            (view, markerKeys) -> {
              markerKeys.stream().filter(keys::contains).forEach(referencedKeys::add);
              for (String name : names) {
                String objectKey =
                    view.orElseThrow().getSlot(name).getEntry().getFile().getObjectKey();
                if (objectKey.equals(prefix + name)) {
                  referencedKeys.add(objectKey);
                }
              }
            });
  }
}
