package io.listguard.server.importer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.DirectoryEntry.MarkerState;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.marker.MarkerRows;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.proto.Marker;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceChange;
import io.listguard.server.namespace.PathResolver;
import io.listguard.server.namespace.Position;
import io.listguard.server.namespace.ProtectedPaths;
import io.listguard.server.namespace.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Lets an import replace a directory by the file that a direct writer has put in its place.
 *
 * <p>Invariant: the directory is removed only if two listings a lag bound apart show no direct
 * writer's object under it, and if its whole subtree came from the store and is unchanged at the
 * commit. It is removed as an emptied parent, which deletes no direct writer's object.
 */
record DirectoryReplacer(ImportScanner scanner, DirectoryViewReader views) {
  /** Bounds the conditions of the commit. A larger tree stays, and the file is named as hidden. */
  private static final int MAX_DIRECTORY_COUNT = 10_000;

  private record Subdirectory(long id, String prefix) {}

  /**
   * Makes the first check of {@code entry}, at whose {@code key} the store has shown an object, and
   * queues the second.
   */
  static CompletableFuture<Void> queueIfEmptied(ImportScanner scanner, String key, Entry entry) {
    String prefix = key + "/";
    if (!isAdoptedDirectory(entry, prefix)) {
      return completedFuture(null);
    }
    var task =
        ImportTask.newBuilder()
            .setDirectoryId(entry.getDirectory().getDirectoryId())
            .setPrefix(prefix)
            .setScanStartTimestamp(scanner.index().getLatestTimestamp())
            .setReplacedByFile(true)
            .build();
    return scanner
        .probe()
        .hasObject(prefix)
        .thenCompose(
            listed -> listed ? completedFuture(true) : hasAnyHead(scanner, List.of(prefix)))
        .thenCompose(
            occupied -> {
              if (occupied) {
                return completedFuture(null);
              }
              Transaction transaction = scanner.index().beginBackgroundTransaction();
              ReconcilerKeys.locateImport(Table.IMPORT, prefix, scanner.recorder().createToken())
                  .put(transaction, task);
              return transaction.commit().thenRun(() -> {});
            });
  }

  /** MinIO lists nothing under the key of an object. */
  private static CompletableFuture<Boolean> hasAnyHead(ImportScanner scanner, List<String> keys) {
    return Futures.mapAll(
            keys.stream().filter(StoreProbe::isWithinKeyLimit).toList(), scanner.probe()::findHead)
        .thenApply(heads -> heads.stream().anyMatch(Optional::isPresent));
  }

  private static boolean isAdoptedDirectory(Entry entry, String prefix) {
    DirectoryEntry directory = entry.getDirectory();
    return entry.hasDirectory()
        && DirectoryIds.isBacked(directory.getDirectoryId())
        && directory.getBackingPrefix().equals(prefix)
        && directory.getMarkerState() != MarkerState.MARKED;
  }

  /**
   * Makes the second check of the task in {@code row}, and returns whether it has replaced the
   * directory of {@code view} and deleted the row.
   */
  CompletableFuture<Boolean> replaceDirectory(StoredRow row, DirectoryView view) {
    if (!isAdoptedDirectory(view.directory().entry(), view.prefix())) {
      return completedFuture(false);
    }
    Transaction transaction = scanner.index().beginBackgroundTransaction();
    row.delete(transaction);
    view.requireUnmoved(transaction);
    ProtectedPaths.requireUnchanged(transaction, view.timestamp());
    long scanStartTimestamp = row.parse(ImportTask.parser()).getScanStartTimestamp();
    return scanner
        .namespace()
        .getProtectedPaths()
        .listPaths(view.directory().path())
        .thenCompose(
            protections ->
                protections.getPathsCount() > 0
                    ? completedFuture(false)
                    : requireAdoptedSubtree(transaction, view, scanStartTimestamp))
        .thenCompose(adopted -> adopted ? hasOnlyOwnMarkers(view.prefix()) : completedFuture(false))
        .thenCompose(
            emptied ->
                emptied
                    ? findReplacement(view.directory().path().toKey())
                    : completedFuture(Optional.empty()))
        .thenCompose(
            object ->
                object.isEmpty()
                    ? completedFuture(false)
                    : commitReplacement(transaction, view, object.get()).thenApply(unused -> true));
  }

  /**
   * Returns whether every entry under {@code view} came from the store, each file by {@code
   * scanStartTimestamp}, and has no object. Makes {@code transaction} conditional on those entries.
   */
  private CompletableFuture<Boolean> requireAdoptedSubtree(
      Transaction transaction, DirectoryView view, long scanStartTimestamp) {
    List<Subdirectory> directories =
        new ArrayList<>(List.of(new Subdirectory(view.directory().getId(), view.prefix())));
    var checkedCount = new AtomicInteger();
    return Futures.repeatWhile(
            () -> {
              Subdirectory directory = directories.get(checkedCount.get());
              return views
                  .scanSlots(
                      directory.id(),
                      /* tombstones= */ false,
                      page -> {
                        List<String> objectKeys = new ArrayList<>();
                        for (NamedSlot named : page) {
                          Entry entry = named.getSlot().getEntry();
                          String key = directory.prefix() + named.getName();
                          if (isAdoptedDirectory(entry, key + "/")) {
                            directories.add(
                                new Subdirectory(entry.getDirectory().getDirectoryId(), key + "/"));
                          } else if (!entry.getFile().getObjectKey().equals(key)
                              || entry.getFile().getCopyEpochSecond() != 0
                              || named.getSlot().getVersion() > scanStartTimestamp) {
                            return completedFuture(false);
                          } else {
                            objectKeys.add(key);
                          }
                        }
                        return hasAnyHead(scanner, objectKeys)
                            .thenApply(
                                found -> !found && directories.size() <= MAX_DIRECTORY_COUNT);
                      })
                  .thenCompose(
                      adopted ->
                          adopted ? lacksAdoptedMarkers(directory.id()) : completedFuture(false))
                  .thenApply(
                      adopted -> {
                        transaction.requireUnchanged(directory.id(), view.timestamp());
                        return adopted && checkedCount.incrementAndGet() < directories.size();
                      });
            })
        .thenApply(unused -> checkedCount.get() == directories.size());
  }

  private CompletableFuture<Boolean> lacksAdoptedMarkers(long directoryId) {
    return scanner
        .rowFinder()
        .readMarkers(directoryId)
        .thenCompose(
            rows ->
                hasAnyHead(
                    scanner,
                    rows.stream()
                        .filter(row -> row.parse(Marker.parser()).getAdopted())
                        .map(MarkerRows::getObjectKey)
                        .toList()))
        .thenApply(found -> !found);
  }

  /** The import's second checks may have emptied a directory, which then gets a marker. */
  private CompletableFuture<Boolean> hasOnlyOwnMarkers(String prefix) {
    var onlyOwnMarkers = new AtomicBoolean(true);
    return scanner
        .probe()
        .listObjects(
            prefix,
            objects -> {
              List<String> keys = Lists.transform(objects, ObjectSummary::key);
              return scanner
                  .rowFinder()
                  .findOwned(keys)
                  .thenApply(
                      owned -> {
                        onlyOwnMarkers.set(
                            keys.stream()
                                .allMatch(key -> key.endsWith("/") && owned.containsKey(key)));
                        return onlyOwnMarkers.get();
                      });
            })
        .thenApply(unused -> onlyOwnMarkers.get());
  }

  /** Returns the object at {@code key}, unless it is owned, deleted or beside a legacy marker. */
  private CompletableFuture<Optional<ObjectSummary>> findReplacement(String key) {
    return scanner
        .rowFinder()
        .findOwned(List.of(key))
        .thenCompose(
            owned ->
                scanner
                    .probe()
                    .observeNames(
                        ReconcilerKeys.getParentPrefix(key),
                        owned.isEmpty() ? List.of(key) : List.of()))
        .thenCompose(
            observation ->
                scanner
                    .filter()
                    .filterObjects(
                        observation.contains(key + DirectoryMarkers.LEGACY_SUFFIX)
                            ? List.of()
                            : observation.objects().values(),
                        StoreFilter.LATEST_CUTOFF,
                        /* since= */ 0))
        .thenApply(visible -> visible.stream().findFirst());
  }

  private CompletableFuture<Void> commitReplacement(
      Transaction transaction, DirectoryView view, ObjectSummary object) {
    NamespacePath path = view.directory().path();
    return scanner
        .namespace()
        .getPaths()
        .locate(path.getParent(), view.timestamp())
        .thenCompose(
            parent -> {
              var position =
                  new Position(((Location.Directory) parent).directory(), path.getName());
              Entry file = StoreView.toFile(object, ObjectMetadata.EMPTY);
              scanner.rowKeys().locateOwnershipRow(object.key()).requireAbsent(transaction);
              transaction.putEntry(position.toSlotKey(), file);
              PathResolver.deleteLink(transaction, view.directory().getId());
              transaction.recordInvalidation(view.directory().getId());
              Removal removal =
                  scanner.clock().estimateTime().toRemoval(Removal.Kind.EMPTIED_PARENT);
              WorkRecorder recorder = scanner.recorder();
              recorder.recordChange(
                  transaction,
                  new NamespaceChange.Removed(
                      position, view.directory().entry(), removal, /* replaced= */ true));
              recorder.recordChange(
                  transaction, new NamespaceChange.Adopted(position.toSlotKey(), file));
              return transaction.commit();
            })
        .thenCompose(unused -> scanner.hiddenObjects().recordImported(Stream.of(object.key())));
  }
}
