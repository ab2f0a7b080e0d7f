package io.listguard.server.importer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import io.listguard.common.Futures;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.DirectoryTask;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.ListedKeyBuffer;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.EarlierWriteTasks;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.Removals;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.PathResolver;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreView;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Adds the files that a direct writer wrote under a path before a client put a directory there,
 * which the store did not list yet.
 *
 * <p>Invariant: no object is added that a delete or rename has covered. Such an object has a slot,
 * an ownership row or a retained tombstone, or a pending prefix lock or purge is about to give it
 * one. They are read in the order in which an object passes through them.
 *
 * <p>If the directory has been renamed since, the files are added under its new path. The task has
 * all its paths, and a removal within it has left its tombstone under one of them.
 */
final class EarlierWriteImporter {
  private final ImportScanner scanner;
  private final DirectoryViewReader views;
  private final Index index;
  private final RowFinder rowFinder;
  private final ReconcilerKeys rowKeys;
  private final StoredRow row;
  private final ImportTask task;
  private final List<String> pathPrefixes;

  /** That of the objects. */
  private final String prefix;

  private final long firstSecond;
  private final long lastSecond;

  /** Whether the key of an object that could be added still belongs to an earlier version. */
  private volatile boolean foundOwnedKey;

  /** {@code row} holds a task whose scan may start. */
  EarlierWriteImporter(ImportScanner scanner, DirectoryViewReader views, StoredRow row) {
    this.scanner = scanner;
    this.views = views;
    this.row = row;
    index = scanner.index();
    rowFinder = scanner.rowFinder();
    rowKeys = scanner.rowKeys();
    task = row.parse(ImportTask.parser());
    pathPrefixes = EarlierWriteTasks.getPrefixes(task);
    prefix = pathPrefixes.get(0);
    lastSecond =
        task.getCutoffEpochSecond() == 0
            ? task.getRequestEpochSecond()
            : task.getCutoffEpochSecond();
    // A store that lags past its bound can show an older object whose retained tombstone is pruned.
    ReconcilerConfig config = scanner.recorder().config();
    firstSecond =
        Math.min(
            lastSecond - config.getConcurrentWriteDelay().toSeconds(),
            scanner.clock().estimateTime().latestSecond()
                - config.tombstoneRetention().toSeconds());
  }

  /** Fails with a {@link ConflictException} if the task must run again. */
  CompletableFuture<Void> importObjects() {
    if (!StoreProbe.isWithinKeyLimit(prefix)) {
      return completedFuture(null);
    }
    var since = new AtomicLong();
    return ListPages.visit(
            request -> {
              since.set(index.getLatestTimestamp());
              return scanner.probe().listPage(request);
            },
            ListRequest.ofPrefix(prefix),
            page ->
                scanner
                    .filter()
                    .removeExclusiveWrites(
                        page.objects().stream().filter(this::isCandidate).toList())
                    .thenCompose(this::removeHidden)
                    .thenCompose(objects -> importPage(objects, since.get()))
                    .thenApply(unused -> true))
        .thenRun(
            () -> {
              if (foundOwnedKey && !isOverdue()) {
                throw new ConflictException("An earlier version owns a key under " + prefix);
              }
            });
  }

  /** The work that owns a key may need an operator, who is then told of the hidden object. */
  private boolean isOverdue() {
    ReconcilerConfig config = scanner.recorder().config();
    return scanner.clock().estimateTime().earliestSecond() - lastSecond
        > config.temporaryCopyDelay().plus(config.getDeleteDuration().multipliedBy(4)).toSeconds();
  }

  /** The removal of a directory in a temporary one leaves no retained tombstone. */
  private boolean isCandidate(ObjectSummary object) {
    String key = object.key();
    long second = object.lastModified().getEpochSecond();
    return second >= firstSecond
        && second > task.getSource().getRemovedEpochSecond()
        && second <= lastSecond
        && !key.endsWith("/")
        && !key.endsWith(DirectoryMarkers.LEGACY_SUFFIX)
        && ListedKeyBuffer.isPath(key)
        && StoreProbe.isWithinKeyLimit(toCurrentKey(key))
        && getKeyHistory(key).stream()
            .flatMap(
                form ->
                    NamespacePath.parseInternal("/" + form)
                        .getParent()
                        .getParent()
                        .getNames()
                        .stream())
            .noneMatch(WorkRecorder::isTemporaryName);
  }

  /** Returns the key, or prefix, that {@code key} has in the namespace. */
  private String toCurrentKey(String key) {
    return task.getPrefix() + key.substring(prefix.length());
  }

  /** Returns the keys, or prefixes, that {@code key} has had in the namespace. */
  private List<String> getKeyHistory(String key) {
    return Lists.transform(pathPrefixes, path -> path + key.substring(prefix.length()));
  }

  private CompletableFuture<List<ObjectSummary>> removeHidden(Collection<ObjectSummary> objects) {
    return task.hasSource()
        ? removeHiddenWithinDirectory(objects)
        : scanner.filter().filterObjects(objects, StoreFilter.LATEST_CUTOFF, /* since= */ 0);
  }

  /** The tombstones of the directory's own paths, and of their ancestors, do not cover it now. */
  private CompletableFuture<List<ObjectSummary>> removeHiddenWithinDirectory(
      Collection<ObjectSummary> objects) {
    SetMultimap<String, ObjectSummary> covered = LinkedHashMultimap.create();
    for (ObjectSummary object : objects) {
      ReconcilerKeys.getDirectoryPrefixes(object.key()).stream()
          .filter(parent -> parent.length() > prefix.length())
          .forEach(parent -> getKeyHistory(parent).forEach(form -> covered.put(form, object)));
      getKeyHistory(object.key()).forEach(form -> covered.put(form, object));
    }
    var retained = new RetainedTombstones(index, rowFinder);
    return retained
        .findObjects(covered.keySet().stream().filter(key -> !key.endsWith("/")).toList())
        .thenCombine(
            retained.findPrefixes(
                covered.keySet().stream().filter(key -> key.endsWith("/")).toList()),
            (files, directories) -> {
              Set<ObjectSummary> visible = new LinkedHashSet<>(objects);
              for (var tombstone : Iterables.concat(files.entries(), directories.entries())) {
                covered.get(tombstone.getKey()).stream()
                    .filter(
                        object ->
                            object.lastModified().getEpochSecond()
                                <= tombstone.getValue().getEpochSecond())
                    .forEach(visible::remove);
              }
              return List.copyOf(visible);
            });
  }

  private CompletableFuture<Void> importPage(List<ObjectSummary> objects, long since) {
    CompletableFuture<Void> imported = completedFuture(null);
    for (Map.Entry<String, List<ObjectSummary>> siblings :
        Multimaps.asMap(
                Multimaps.index(objects, object -> ReconcilerKeys.getParentPrefix(object.key())))
            .entrySet()) {
      imported =
          imported
              .thenCompose(unused -> index.takeTimestamp())
              .thenCompose(
                  timestamp ->
                      new SiblingImport(siblings.getKey(), siblings.getValue(), since, timestamp)
                          .run());
    }
    return imported;
  }

  /** One transaction, which adds the objects of one directory and its missing ancestors. */
  private final class SiblingImport {
    private final String parentPrefix;
    private final NamespacePath parentPath;
    private final List<ObjectSummary> objects;
    private final List<String> keys;
    private final long since;
    private final long timestamp;
    private final Set<String> ownedKeys = new HashSet<>();
    private final Transaction transaction = index.beginBackgroundTransaction();

    /**
     * {@code since} precedes the LIST that showed {@code objects}, and {@code timestamp} follows
     * it.
     */
    SiblingImport(String parentPrefix, List<ObjectSummary> objects, long since, long timestamp) {
      this.parentPrefix = parentPrefix;
      this.parentPath = NamespacePath.parseInternal("/" + toCurrentKey(parentPrefix));
      this.objects = objects;
      this.keys = Lists.transform(objects, ObjectSummary::key);
      this.since = since;
      this.timestamp = timestamp;
    }

    CompletableFuture<Void> run() {
      return Futures.runAll(getKeyHistory(parentPrefix), this::requireNoPendingRemoval)
          .thenCompose(unused -> rowFinder.findOwned(keys))
          .thenAccept(owned -> ownedKeys.addAll(owned.keySet()))
          .thenCompose(unused -> requireNoLaterDelete())
          .thenCompose(unused -> removeHidden(objects))
          .thenCompose(
              visible ->
                  visible.isEmpty()
                      ? completedFuture(null)
                      : findNearestDirectory(parentPath)
                          .thenCompose(directory -> readSlotsAndCommit(directory, visible)));
    }

    /** The tombstones of a directory that was deleted as empty are retained only by its purge. */
    private CompletableFuture<Void> requireNoPendingRemoval(String parentPrefix) {
      return rowFinder
          .isPrefixLocked(parentPrefix)
          .thenCompose(
              locked -> {
                retryIf(locked);
                return rowFinder.scanRows(
                    rowKeys.getPartitions(),
                    Table.DELETED_DIRECTORY.newKey(),
                    purges -> {
                      for (StoredRow purge : purges) {
                        DirectoryTask purged = purge.parse(DirectoryTask.parser());
                        retryIf(
                            Removals.isNonRecursive(purged.getRemoval())
                                && parentPrefix.startsWith(purged.getPrefix()));
                      }
                      return completedFuture(true);
                    });
              });
    }

    /** The delete of an absent key writes its retained tombstone, and then looks for an entry. */
    private CompletableFuture<Void> requireNoLaterDelete() {
      List<RowAddress> addresses =
          keys.stream()
              .flatMap(key -> getKeyHistory(key).stream())
              .flatMap(
                  key ->
                      Stream.of(
                          rowKeys.locateRetainedAtPath(key), rowKeys.locateRetainedObject(key)))
              .toList();
      return rowFinder
          .findRows(addresses, address -> address)
          .thenAccept(
              retained -> {
                retained.values().forEach(tombstone -> tombstone.requireUnchanged(transaction));
                addresses.stream()
                    .filter(address -> !retained.containsKey(address))
                    .forEach(address -> address.requireAbsent(transaction));
              });
    }

    private CompletableFuture<IndexedDirectory> findNearestDirectory(NamespacePath path) {
      return scanner
          .namespace()
          .getPaths()
          .locate(path, timestamp)
          .thenCompose(
              location ->
                  location instanceof Location.Directory found
                      ? completedFuture(found.directory())
                      : findNearestDirectory(path.getParent()));
    }

    private CompletableFuture<Void> readSlotsAndCommit(
        IndexedDirectory directory, List<ObjectSummary> visible) {
      if (task.hasSource() && !isInRenamedDirectory(directory)) {
        return completedFuture(null);
      }
      List<String> missingNames =
          parentPath.getNames().subList(directory.pathIds().size(), parentPath.getNames().size());
      List<String> names =
          missingNames.isEmpty()
              ? Lists.transform(visible, object -> ReconcilerKeys.getLastName(object.key()))
              : missingNames.subList(0, 1);
      return views
          .readSlots(directory, names, timestamp)
          .thenCompose(
              found -> {
                DirectoryView view = found.orElseThrow();
                if (view.merged()) {
                  // One with a cutoff reads another prefix until its prefix lock has imported it.
                  retryIf(directory.getCutoffSecond() != StoreRecords.NO_CUTOFF);
                  return completedFuture(null);
                }
                Map<String, Entry> files = selectFiles(view, missingNames, visible);
                return files.isEmpty()
                    ? completedFuture(null)
                    : index
                        .allocateNumbers(missingNames.size())
                        .thenCompose(
                            number ->
                                scanner
                                    .namespace()
                                    .getHistory()
                                    .prepareImport(transaction, directory::path)
                                    .thenCompose(
                                        markImported ->
                                            commitFiles(
                                                view,
                                                addDirectories(
                                                    view, missingNames, number, markImported),
                                                ImmutableMap.copyOf(
                                                    Maps.transformValues(
                                                        files, markImported::apply)))));
              });
    }

    /** Returns whether {@code directory} is at or under the task's, which has not moved again. */
    private boolean isInRenamedDirectory(IndexedDirectory directory) {
      int depth = directory.pathIds().indexOf(task.getDirectoryId()) + 1;
      return depth > 0
          && directory.pathEntries().stream()
                  .limit(depth)
                  .mapToLong(DirectoryEntry::getRenameToken)
                  .sum()
              == task.getSource().getPathToken();
    }

    private Map<String, Entry> selectFiles(
        DirectoryView view, List<String> missingNames, List<ObjectSummary> visible) {
      Map<String, Entry> files = new LinkedHashMap<>();
      for (ObjectSummary object : visible) {
        String name = ReconcilerKeys.getLastName(object.key());
        if (missingNames.isEmpty()
            ? view.getSlot(name).getVersion() == 0
            : !hidesObjectUnder(view.getSlot(missingNames.get(0)), object)) {
          if (ownedKeys.contains(object.key())) {
            foundOwnedKey = true;
            continue;
          }
          Entry.Builder file = StoreView.toFile(object, ObjectMetadata.EMPTY).toBuilder();
          if (task.hasSource()) {
            file.getFileBuilder().setRenameEpochSecond(task.getSource().getRenameEpochSecond());
          } else {
            // The renames that brought the directory to this path did not move the object.
            long renameSecond = view.directory().getRenameDates().findLastRename(file.build());
            retryIf(renameSecond >= scanner.clock().estimateTime().earliestSecond());
            file.getFileBuilder().setReturnedEpochSecond(renameSecond);
          }
          files.put(name, file.build());
          rowKeys.locateOwnershipRow(object.key()).requireAbsent(transaction);
        }
      }
      return files;
    }

    /**
     * Returns the id of the last of {@code names}, which are nested, or else that of {@code view}.
     */
    private long addDirectories(
        DirectoryView view,
        List<String> names,
        long firstNumber,
        UnaryOperator<Entry> markImported) {
      long parentId = view.directory().getId();
      for (int i = 0; i < names.size(); i++) {
        var slot = new SlotKey(parentId, names.get(i));
        if (i == 0 && view.getSlot(slot.name()).hasTombstone()) {
          view.requireUnchanged(transaction, slot.name());
        } else if (i == 0) {
          transaction.requireEmptySince(slot, timestamp);
        }
        parentId =
            DirectoryIds.create(
                firstNumber + i, /* backed= */ false, transaction.getPartition(slot));
        PathResolver.putLink(transaction, parentId, slot);
        transaction.putEntry(
            slot,
            markImported.apply(
                Entry.newBuilder()
                    .setDirectory(DirectoryEntry.newBuilder().setDirectoryId(parentId))
                    .build()));
      }
      return parentId;
    }

    private CompletableFuture<Void> commitFiles(
        DirectoryView view, long directoryId, Map<String, Entry> files) {
      row.requireUnchanged(transaction);
      view.requireUnmoved(transaction);
      // The directory may have been empty, in which case its marker is now obsolete.
      scanner
          .recorder()
          .addSlotTask(transaction, view.getSlotKey(ReconcilerKeys.MARKER_NAME), Duration.ZERO);
      return scanner
          .namespace()
          .getOverlay()
          .adopt(transaction, directoryId, files, since)
          .thenCompose(
              unused -> {
                // The LIST need not show that the direct writer has deleted or replaced an object.
                files.forEach(
                    (name, file) -> {
                      var slot = new SlotKey(directoryId, name);
                      transaction.requireMerged(slot, false);
                      ReconcilerKeys.locateSlotTask(transaction, slot)
                          .put(
                              transaction,
                              DeleteWatcher.createTask(
                                  scanner.recorder(), file, view.directory().pathToken()));
                    });
                return transaction.commit();
              })
          .thenRun(
              () ->
                  scanner
                      .monitor()
                      .countEvents(ReconcilerMonitor.Event.IMPORTED_ENTRY, files.size()));
    }

    private void retryIf(boolean pending) {
      if (pending) {
        throw new ConflictException("A rename or delete is pending at " + parentPath);
      }
    }
  }

  private static boolean hidesObjectUnder(Slot slot, ObjectSummary object) {
    return slot.hasEntry()
        || (slot.hasTombstone()
            && object.lastModified().getEpochSecond()
                <= Removals.getSubtreeSecond(slot.getRemoval()));
  }
}
