package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.server.namespace.PathResolver;
import io.listguard.server.reconciler.proto.DirectoryTask;
import io.listguard.server.transaction.ConflictException;
import io.listguard.server.transaction.Layout;
import io.listguard.server.transaction.SlotKey;
import io.listguard.server.transaction.Table;
import io.listguard.server.transaction.Transaction;
import io.listguard.server.transaction.proto.NamedSlot;
import io.listguard.server.transaction.proto.Slot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Visits renamed and deleted subtrees one directory at a time. A directory's task queues a task for
 * each subdirectory before it ends, so any node can continue the walk. It waits until no hold
 * covers the backing prefix, because the directory has all its entries only then.
 */
record SubtreeWalker(ReconcilerContext context) {
  private interface SlotChange {
    void apply(Transaction transaction, SlotKey key, Slot slot);
  }

  /** Queues the relocation of every entry. */
  CompletableFuture<Void> walkMoved(List<StoredRow> rows) {
    return runTasks(
        rows,
        (row, task) ->
            context
                .readDirectory(Schema.getId(row), List.of())
                .thenCompose(
                    view ->
                        view.isPresent()
                            ? queueRelocations(row, view.get())
                            : context.finishTask(row, transaction -> {})));
  }

  /** Releases every object and removes every row of the directories. */
  CompletableFuture<Void> purgeDeleted(List<StoredRow> rows) {
    return runTasks(rows, this::purgeDirectory);
  }

  private CompletableFuture<Void> runTasks(
      List<StoredRow> rows, BiFunction<StoredRow, DirectoryTask, CompletableFuture<Void>> action) {
    return Futures.runAll(
        rows,
        row ->
            context
                .scanLimiter()
                .run(
                    () -> {
                      DirectoryTask task = row.parse(DirectoryTask.parser());
                      return context
                          .rows()
                          .isHeld(task.getBackingPrefix())
                          .thenCompose(
                              held -> held ? completedFuture(null) : action.apply(row, task));
                    }));
  }

  private CompletableFuture<Void> queueRelocations(StoredRow row, DirectoryView view) {
    WorkRecorder recorder = context.recorder();
    SlotChange queueTask =
        (transaction, key, slot) -> {
          Duration delay =
              WorkRecorder.isTemporaryName(key.name())
                  ? context.config().temporaryCopyDelay()
                  : Duration.ZERO;
          if (slot.getEntry().hasDirectory()) {
            recorder.addDirectoryTask(
                transaction,
                Table.MOVED_DIRECTORY,
                slot.getEntry().getDirectory(),
                view.prefix() + key.name() + "/",
                delay);
          } else {
            recorder.addSlotTask(transaction, key, delay);
            deleteTaskFromBeforeSplit(transaction, key, slot);
          }
        };
    return changeSlots(Schema.getId(row), /* tombstones= */ false, queueTask)
        .thenCompose(
            unused ->
                context.finishTask(
                    row,
                    transaction ->
                        recorder.addSlotTask(
                            transaction, view.getSlotKey(Schema.MARKER_NAME), Duration.ZERO)));
  }

  /** A split leaves tasks in shard 0, where they would wait out the delay of their old path. */
  private static void deleteTaskFromBeforeSplit(Transaction transaction, SlotKey key, Slot slot) {
    Layout layout = transaction.getLayout(key.directoryId());
    RowAddress task = Schema.locateSlotTask(transaction, key);
    int oldPartition = layout.rewindTo(slot.getVersion()).getPartition(key.name());
    if (oldPartition != task.partition()) {
      transaction.deleteRow(oldPartition, task.key());
    }
  }

  private CompletableFuture<Void> purgeDirectory(StoredRow row, DirectoryTask task) {
    long directoryId = Schema.getId(row);
    WorkRecorder recorder = context.recorder();
    SlotChange purgeSlot =
        (transaction, key, slot) -> {
          transaction.requireVersion(key, slot.getVersion());
          transaction.clearSlot(key);
          if (slot.getEntry().hasDirectory()) {
            DirectoryEntry child = slot.getEntry().getDirectory();
            PathResolver.deleteLink(transaction, child.getDirectoryId());
            recorder.addDirectoryTask(
                transaction,
                Table.DELETED_DIRECTORY,
                child,
                task.getPrefix() + key.name() + "/",
                Duration.ZERO);
          } else if (slot.hasEntry()) {
            recorder.releaseFile(transaction, key, slot.getEntry().getFile());
          }
        };
    return changeSlots(directoryId, /* tombstones= */ false, purgeSlot)
        .thenCompose(unused -> changeSlots(directoryId, /* tombstones= */ true, purgeSlot))
        .thenCompose(unused -> context.rows().readMarkers(directoryId))
        .thenCompose(
            markers ->
                context.finishTask(
                    row,
                    transaction -> {
                      markers.forEach(
                          marker -> MarkerKeeper.releaseMarker(transaction, recorder, marker));
                      transaction.dropDirectory(directoryId);
                    }));
  }

  /** Fails with a {@link ConflictException} unless {@code change} was committed for every slot. */
  private CompletableFuture<Void> changeSlots(
      long directoryId, boolean tombstones, SlotChange change) {
    return context
        .scanSlots(
            directoryId,
            tombstones,
            page -> {
              var changes = new ChangeBatch(context.index());
              Layout layout = context.index().beginBackgroundTransaction().getLayout(directoryId);
              for (NamedSlot named : page) {
                var key = new SlotKey(directoryId, named.getName());
                changes.add(
                    layout.getPartition(key.name()),
                    transaction -> change.apply(transaction, key, named.getSlot()));
              }
              return changes.commitAndCheck();
            })
        .thenAccept(
            complete -> {
              if (!complete) {
                throw new ConflictException("A slot of directory " + directoryId + " has changed");
              }
            });
  }
}
