package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Scheduler;
import io.listguard.server.bucket.queue.PendingSlot;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.importer.DirectChanges;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.reconciler.copy.DirectoryMarkerReconciler;
import io.listguard.server.reconciler.copy.Relocator;
import io.listguard.server.reconciler.prune.Pruner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Routes each due task by what its slot holds now. A task is removed only on condition that it has
 * not been rewritten, so a concurrent change keeps its own task. A blocked task is left unchanged.
 */
record SlotTaskRunner(
    Scheduler scheduler,
    Index index,
    WorkRecorder recorder,
    DirectoryViewReader views,
    ConcurrencyLimiter directoryLimiter,
    Relocator relocator,
    Pruner pruner,
    DirectoryMarkerReconciler markers,
    DirectChanges directChanges) {
  CompletableFuture<Void> runTasks(List<StoredRow> rows) {
    return directoryLimiter.runGroups(
        rows, row -> ReconcilerKeys.getSlotKey(row).directoryId(), this::runDirectoryTasks);
  }

  private CompletableFuture<Void> runDirectoryTasks(long directoryId, List<StoredRow> rows) {
    // After a split a slot can have a task in two partitions. The second waits for the next scan.
    Map<String, PendingSlot> tasks = new LinkedHashMap<>();
    List<StoredRow> shardTasks = new ArrayList<>();
    for (PendingSlot pending : Lists.transform(rows, PendingSlot::parse)) {
      if (pending.name().equals(ReconcilerKeys.SHARD_NAME)) {
        shardTasks.add(pending.row());
      } else {
        tasks.putIfAbsent(pending.name(), pending);
      }
    }
    return views
        .readDirectory(directoryId, tasks.keySet())
        .thenComposeAsync(
            view -> {
              if (view.isPresent()) {
                // Any task may mean that the directory has become empty, so the markers come first.
                return markers
                    .reconcileMarkers(view.get(), tasks.remove(ReconcilerKeys.MARKER_NAME))
                    .thenCompose(unused -> routeTasks(view.get(), tasks.values()))
                    .thenCompose(unused -> queueWalk(view.get(), shardTasks));
              }
              var changes = new ChangeBatch(index);
              rows.forEach(changes::deleteRow);
              return changes.commit();
            },
            scheduler);
  }

  /**
   * Only a walk deletes {@code shardTasks}. One that has already started leaves them for the next.
   */
  private CompletableFuture<Void> queueWalk(DirectoryView view, List<StoredRow> shardTasks) {
    if (shardTasks.isEmpty()) {
      return completedFuture(null);
    }
    var postponed = new ChangeBatch(index);
    shardTasks.forEach(
        row ->
            postponed.replaceRow(
                row, recorder.createSlotTask(recorder.config().getVisibilityDelay()).build()));
    var walk = new ChangeBatch(index, view::requireUnmoved);
    walk.add(
        shardTasks.get(0), transaction -> recorder.addShardWalk(transaction, view.directory()));
    return postponed.commit().thenCompose(unused -> walk.commit());
  }

  private CompletableFuture<Void> routeTasks(DirectoryView view, Collection<PendingSlot> tasks) {
    var changes = new ChangeBatch(index, view::requireUnmoved);
    List<PendingSlot> tombstones = new ArrayList<>();
    List<PendingSlot> filesToCopy = new ArrayList<>();
    List<PendingSlot> suspects = new ArrayList<>();
    for (PendingSlot pending : tasks) {
      Slot slot = view.getSlot(pending.name());
      if (slot.hasTombstone()) {
        tombstones.add(pending);
      } else if (DirectoryView.needsCopy(slot.getEntry(), view.prefix() + pending.name())) {
        filesToCopy.add(pending);
      } else if (slot.getEntry().hasFile()
          && (slot.getVersion() == pending.task().getSuspectVersion()
              // A file that was renamed back needs no copy, which would find a replaced source.
              || view.directory().getRenameSecond(slot.getEntry()) != 0)) {
        suspects.add(pending);
      } else {
        changes.deleteRow(pending.row());
      }
    }
    return CompletableFuture.allOf(
            pruner.pruneTombstones(view, tombstones, changes),
            relocator.relocateFiles(view, filesToCopy, changes),
            directChanges.checkSuspects(view, suspects, changes))
        .thenCompose(unused -> changes.commit());
  }
}
