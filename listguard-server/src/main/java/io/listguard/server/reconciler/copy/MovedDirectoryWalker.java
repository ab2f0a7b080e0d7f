package io.listguard.server.reconciler.copy;

import io.listguard.common.Scheduler;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.queue.SubtreeWalker;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.NamedSlot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Visits renamed directories. */
public record MovedDirectoryWalker(
    Scheduler scheduler,
    ReconcilerConfig config,
    Index index,
    WorkRecorder recorder,
    DirectoryViewReader views,
    SubtreeWalker walker,
    Relocator relocator) {
  /** Starts or queues the relocation of every entry. */
  public CompletableFuture<Void> walkMoved(List<StoredRow> rows) {
    return walker.runTasks(
        rows,
        (row, task) ->
            views
                .readDirectory(ReconcilerKeys.getId(row), List.of())
                .thenCompose(
                    view ->
                        view.isPresent()
                            ? walkDirectory(row, view.get())
                            : ChangeBatch.finishTask(index, row, transaction -> {})));
  }

  private CompletableFuture<Void> walkDirectory(StoredRow row, DirectoryView view) {
    return walker
        .visitSlots(
            ReconcilerKeys.getId(row), /* tombstones= */ false, page -> relocatePage(view, page))
        .thenCompose(
            unused ->
                ChangeBatch.finishTask(
                    index,
                    row,
                    transaction ->
                        recorder.addSlotTask(
                            transaction,
                            view.getSlotKey(ReconcilerKeys.MARKER_NAME),
                            Duration.ZERO)));
  }

  private CompletableFuture<Boolean> relocatePage(DirectoryView view, List<NamedSlot> page) {
    // After another move, every claim would fail its path check.
    boolean unmoved =
        view.directory().pathIds().stream().allMatch(id -> index.isUnmoved(id, view.timestamp()));
    return relocator
        .relocateUnblockedFiles(view.withSlots(unmoved ? page : List.of()))
        .thenComposeAsync(
            claimedNames ->
                walker.changeSlots(
                    view.directory().getId(),
                    page.stream().filter(named -> !claimedNames.contains(named.getName())).toList(),
                    (transaction, slots) ->
                        slots.forEach(named -> queueTask(transaction, view, named))),
            scheduler);
  }

  private void queueTask(Transaction transaction, DirectoryView view, NamedSlot named) {
    SlotKey key = view.getSlotKey(named.getName());
    Entry entry = named.getSlot().getEntry();
    Duration delay =
        WorkRecorder.isTemporaryName(key.name()) ? config.temporaryCopyDelay() : Duration.ZERO;
    if (entry.hasDirectory()) {
      recorder.addMovedDirectory(
          transaction, entry.getDirectory(), view.prefix() + key.name() + "/", delay);
    } else {
      recorder.addSlotTask(transaction, key, delay);
      WorkRecorder.deleteTaskFromBeforeSplit(transaction, key, named.getSlot());
    }
  }
}
