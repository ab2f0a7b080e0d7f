package io.listguard.server.reconciler.delete;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.marker.MarkerFinder;
import io.listguard.server.bucket.marker.MarkerRows;
import io.listguard.server.bucket.proto.DirectoryTask;
import io.listguard.server.bucket.proto.Marker;
import io.listguard.server.bucket.proto.ReleasedVersions;
import io.listguard.server.bucket.queue.SmallDirectory;
import io.listguard.server.bucket.queue.SubtreeWalker;
import io.listguard.server.bucket.queue.SubtreeWalker.Progress;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.EarlierWriteTasks;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.Removals;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.PathResolver;
import io.listguard.server.namespace.RenameDates;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreView;
import io.listguard.server.reconciler.delete.DeletedSubtreeReader.Contents;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Releases every object and removes every row of a deleted directory.
 *
 * <p>Invariant: each object is released once. The directory gets no more entries, and each release
 * commits with the cursor that passes its entry. A small subdirectory is purged whole with the
 * cursor that passes it.
 */
public record DirectoryPurger(
    Index index,
    ReconcilerKeys rowKeys,
    WorkRecorder recorder,
    RowFinder rowFinder,
    RetainedTombstones retainedTombstones,
    DirectoryViewReader views,
    DeletedSubtreeReader subtrees)
    implements SubtreeWalker.PageVisitor {
  @Override
  public CompletableFuture<Optional<Progress>> visitPage(StoredRow row, DirectoryTask task) {
    if (!task.getResumeAfter().isEmpty() || task.getVisitsTombstones()) {
      return purgeNextPage(row, task);
    }
    return subtrees
        .readDirectory(ReconcilerKeys.getId(row))
        .thenCompose(
            small ->
                small.isPresent()
                    ? purgeAtOnce(row, task, small.get()).thenApply(unused -> Optional.empty())
                    : purgeNextPage(row, task));
  }

  private CompletableFuture<Void> purgeAtOnce(
      StoredRow row, DirectoryTask task, Contents contents) {
    return retainFiles(task, contents.tombstones())
        .thenCompose(
            unused ->
                subtrees.readAndRun(
                    task,
                    contents.directory().entries().slots(),
                    descendants ->
                        ChangeBatch.finishTask(
                            index,
                            row,
                            transaction -> {
                              var releases = new SubtreeReleases();
                              purgeDirectory(
                                  transaction,
                                  ReconcilerKeys.getId(row),
                                  task,
                                  contents,
                                  descendants,
                                  releases);
                              releases.writeRows(transaction, recorder, row.address().partition());
                            })));
  }

  private CompletableFuture<Optional<Progress>> purgeNextPage(StoredRow row, DirectoryTask task) {
    return views
        .readNextPage(ReconcilerKeys.getId(row), task)
        .thenCompose(
            page ->
                retainFiles(task, page.slots())
                    .thenCompose(unused -> purgePage(row, task, page))
                    .thenCompose(advanced -> finishPage(advanced, task, page)));
  }

  /** Returns the task's row, whose cursor has passed {@code page}. */
  private CompletableFuture<StoredRow> purgePage(
      StoredRow row, DirectoryTask task, DirectoryRead page) {

    CompletableFuture<StoredRow> purged = completedFuture(row);
    for (List<NamedSlot> chunk :
        Lists.partition(page.slots(), ChangeBatch.MAX_ITEMS_PER_TRANSACTION)) {
      purged =
          purged.thenCompose(
              current ->
                  subtrees.readAndRun(
                      task, chunk, descendants -> purgeChunk(current, task, chunk, descendants)));
    }
    return purged;
  }

  private CompletableFuture<StoredRow> purgeChunk(
      StoredRow row, DirectoryTask task, List<NamedSlot> chunk, Map<Long, Contents> descendants) {
    long directoryId = ReconcilerKeys.getId(row);
    Transaction transaction = index.beginBackgroundTransaction();
    var releases = new SubtreeReleases();
    releaseSlots(transaction, directoryId, task, chunk, descendants, releases);
    releases.writeRows(transaction, recorder, row.address().partition());

    String lastName = chunk.get(chunk.size() - 1).getName();
    StoredRow advanced =
        row.replace(transaction, task.toBuilder().setResumeAfter(lastName).build());
    return transaction.commit().thenApply(unused -> advanced);
  }

  /** Removes a whole small directory in {@code transaction}. Its slots stay until the horizon. */
  private void purgeDirectory(
      Transaction transaction,
      long directoryId,
      DirectoryTask task,
      Contents contents,
      Map<Long, Contents> descendants,
      SubtreeReleases releases) {
    SmallDirectory directory = contents.directory();
    releaseSlots(
        transaction, directoryId, task, directory.entries().slots(), descendants, releases);

    directory.getRows(Table.SLOT_TASK).forEach(row -> row.address().delete(transaction));
    directory.getRows(Table.MOVED_DIRECTORY).forEach(row -> row.address().delete(transaction));
    for (StoredRow row : directory.getRows(Table.MARKER)) {
      Marker marker = row.parse(Marker.parser());
      if (DirectoryIds.isBacked(directoryId)
          || marker.getAdopted()
          || !MarkerRows.getObjectKey(row).equals(task.getPrefix())) {
        purgeMarker(transaction, row, task);
      } else {
        row.delete(transaction);
        releases.addObject(
            task.getPrefix(),
            marker.getEtag(),
            MarkerRows.getVersions(row, getAnyBeforeSecond(row, task)));
      }
    }
    // Without a header there is nothing to drop.
    if (directory.entries().version() != 0 || DirectoryIds.isBacked(directoryId)) {
      transaction.dropDirectory(directoryId);
    }
  }

  private CompletableFuture<Optional<Progress>> finishPage(
      StoredRow row, DirectoryTask task, DirectoryRead page) {
    if (page.resumeAfter() != null) {
      return completedFuture(
          Optional.of(new Progress(row, task.getVisitsTombstones() ? 0 : page.slots().size())));
    }
    return task.getVisitsTombstones()
        ? dropDirectory(row, task).thenApply(unused -> Optional.empty())
        : purgeNextPage(row, task.toBuilder().setVisitsTombstones(true).clearResumeAfter().build());
  }

  private CompletableFuture<Void> dropDirectory(StoredRow row, DirectoryTask task) {
    long directoryId = ReconcilerKeys.getId(row);
    return deleteSlotTasks(directoryId)
        .thenCompose(unused -> rowFinder.readMarkers(directoryId))
        .thenCompose(
            markers ->
                ChangeBatch.finishTask(
                    index,
                    row,
                    transaction -> {
                      markers.forEach(marker -> purgeMarker(transaction, marker, task));
                      WorkRecorder.locateWalk(index.getLayout(directoryId)).delete(transaction);
                      transaction.dropDirectory(directoryId);
                    }));
  }

  /**
   * The entries of a directory that was deleted as empty are objects that the store did not list
   * yet, and that its prefix lock has imported since. Nobody asked to delete them, so they return
   * to the store.
   */
  private void releaseSlots(
      Transaction transaction,
      long directoryId,
      DirectoryTask task,
      List<NamedSlot> slots,
      Map<Long, Contents> descendants,
      SubtreeReleases releases) {
    Removal removal = task.getRemoval();
    var renames = new RenameDates(task.getRenameEpochSecondsList());
    boolean nonRecursive = Removals.isNonRecursive(removal);
    Map<SlotKey, WorkRecorder.ReleasedFile> files = new LinkedHashMap<>();
    for (NamedSlot named : slots) {
      var key = new SlotKey(directoryId, named.getName());
      Entry entry = named.getSlot().getEntry();
      if (entry.hasDirectory()) {
        long childId = entry.getDirectory().getDirectoryId();
        PathResolver.deleteLink(transaction, childId);
        DirectoryTask childTask =
            recorder.createPurgeTask(
                entry.getDirectory(),
                task.getPrefix() + key.name() + "/",
                nonRecursive
                    ? removal.toBuilder().setKind(Removal.Kind.EMPTIED_PARENT).build()
                    : removal,
                renames);
        Contents contents = descendants.get(childId);
        if (contents == null) {
          ReconcilerKeys.locateById(Table.DELETED_DIRECTORY, childId).put(transaction, childTask);
        } else {
          purgeDirectory(transaction, childId, childTask, contents, descendants, releases);
        }
      } else if (entry.hasFile() && nonRecursive) {
        rowKeys.locateOwnershipRow(entry.getFile().getObjectKey()).delete(transaction);
      } else if (entry.hasFile()) {
        FileEntry file = entry.getFile();
        boolean atOwnKey = file.getObjectKey().equals(task.getPrefix() + key.name());
        ReleasedVersions.Builder versions =
            atOwnKey
                ? WorkRecorder.getVersionsBefore(entry, removal.getLatestEpochSecond() + 1)
                : WorkRecorder.getRenamedVersions(entry, renames);
        if (atOwnKey && file.getCopyEpochSecond() != 0 && !DirectoryIds.isBacked(directoryId)) {
          releases.addObject(file.getObjectKey(), StoreView.getObjectEtag(file), versions.build());
        } else {
          files.put(key, new WorkRecorder.ReleasedFile(file, versions.build()));
        }
      }
    }
    recorder.releaseFiles(transaction, files, slot -> DirectoryIds.getLinkPartition(directoryId));
  }

  /**
   * The prefix of a directory that was deleted as empty shows again, so its deletes must outlive
   * it. Those from before its last rename were of other keys, and matter only to an import that has
   * followed that rename.
   */
  private CompletableFuture<Void> retainFiles(DirectoryTask task, List<NamedSlot> tombstones) {
    Map<String, Long> seconds = new LinkedHashMap<>();
    Map<String, Long> renamedSeconds = new LinkedHashMap<>();
    if (Removals.isNonRecursive(task.getRemoval())) {
      long renameSecond = task.getRenameEpochSecondsList().stream().reduce(0L, Math::max);
      for (NamedSlot named : tombstones) {
        Removal removal = named.getSlot().getRemoval();
        long second = removal.getLatestEpochSecond();
        // A directory's tombstone may have replaced that of a file.
        if (Removals.isDated(removal)) {
          String key = task.getPrefix() + named.getName();
          if (second + StoreRecords.MAX_ESTIMATE_SKEW_SECONDS >= renameSecond) {
            seconds.put(key, Math.max(second, renameSecond));
          } else {
            renamedSeconds.put(key, second);
          }
        }
      }
    }
    if (renamedSeconds.isEmpty()) {
      return retainedTombstones.retainAtPath(seconds);
    }
    return new EarlierWriteTasks(rowFinder)
        .mayHaveRenamedImport(task.getPrefix())
        .thenCompose(
            importing -> {
              if (importing) {
                seconds.putAll(renamedSeconds);
              }
              return retainedTombstones.retainAtPath(seconds);
            });
  }

  private void purgeMarker(Transaction transaction, StoredRow marker, DirectoryTask task) {
    Removal removal = task.getRemoval();
    if (MarkerFinder.isProtected(marker.parse(Marker.parser()), removal.getKind())
        && !MarkerFinder.isDeleted(marker, task.getMarkerDeletedEpochSecond())) {
      MarkerRows.deleteRow(transaction, recorder, marker);
      rowKeys.locateOwnershipRow(MarkerRows.getObjectKey(marker)).delete(transaction);
    } else {
      MarkerRows.releaseMarker(transaction, recorder, marker, getAnyBeforeSecond(marker, task));
    }
  }

  /** Returns the date before which the removal covers any version at the key of {@code marker}. */
  private static long getAnyBeforeSecond(StoredRow marker, DirectoryTask task) {
    Removal removal = task.getRemoval();
    if (!Removals.isDated(removal) || Removals.isNonRecursive(removal)) {
      return 0;
    }
    long second =
        MarkerRows.getMarkerKeys(task.getPrefix()).contains(MarkerRows.getObjectKey(marker))
            ? removal.getLatestEpochSecond()
            : new RenameDates(task.getRenameEpochSecondsList())
                .findFirstRename(marker.parse(Marker.parser()).getEpochSecond());
    return second + 1;
  }

  /** Under a temporary name, the tasks would otherwise be pending for the whole copy delay. */
  private CompletableFuture<Void> deleteSlotTasks(long directoryId) {
    Layout layout = index.getLayout(directoryId);
    Set<Integer> partitions = new TreeSet<>(layout.getPartitions());
    partitions.add(DirectoryIds.getLinkPartition(directoryId));
    return rowFinder.scanRows(
        List.copyOf(partitions),
        ReconcilerKeys.newSlotTaskKey(layout),
        page -> {
          var changes = new ChangeBatch(index);
          page.forEach(task -> changes.add(task, task.address()::delete));
          return changes.commit().thenApply(unused -> true);
        });
  }
}
