package io.listguard.server.reconciler.copy;

import io.listguard.common.Scheduler;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.DirectoryTask;
import io.listguard.server.bucket.queue.SubtreeWalker;
import io.listguard.server.bucket.queue.SubtreeWalker.Progress;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.NamedSlot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Visits renamed directories. */
public record MovedDirectoryWalker(
    Scheduler scheduler,
    ReconcilerConfig config,
    Index index,
    WorkRecorder recorder,
    DirectoryViewReader views,
    Relocator relocator)
    implements SubtreeWalker.PageVisitor {
  /** Starts or queues the relocation of every entry of the page. */
  @Override
  public CompletableFuture<Optional<Progress>> visitPage(StoredRow row, DirectoryTask task) {
    // Each page has its own view, because a new sequencer fails the path check of an old one.
    return views
        .readDirectory(ReconcilerKeys.getId(row), List.of())
        .thenCompose(
            view ->
                view.isPresent()
                    ? walkPage(row, task, view.get())
                    : ChangeBatch.finishTask(index, row, transaction -> {})
                        .thenApply(unused -> Optional.empty()));
  }

  private CompletableFuture<Optional<Progress>> walkPage(
      StoredRow row, DirectoryTask task, DirectoryView view) {
    return views
        .readNextPage(view.directory().getId(), task)
        .thenCompose(
            page ->
                relocatePage(view, page.slots())
                    .thenCompose(unused -> advanceTask(row, task, page)));
  }

  private CompletableFuture<Optional<Progress>> advanceTask(
      StoredRow row, DirectoryTask task, DirectoryRead page) {
    String resumeAfter = page.resumeAfter();
    if (resumeAfter == null) {
      var markers = new SlotKey(ReconcilerKeys.getId(row), ReconcilerKeys.MARKER_NAME);
      return ChangeBatch.finishTask(
              index, row, transaction -> recorder.addSlotTask(transaction, markers, Duration.ZERO))
          .thenApply(unused -> Optional.empty());
    }
    Transaction transaction = index.beginBackgroundTransaction();
    StoredRow advanced =
        row.replace(transaction, task.toBuilder().setResumeAfter(resumeAfter).build());
    return transaction
        .commit()
        .thenApply(unused -> Optional.of(new Progress(advanced, page.slots().size())));
  }

  private CompletableFuture<Void> relocatePage(DirectoryView view, List<NamedSlot> page) {
    return relocator
        .relocateUnblockedFiles(view.withSlots(page))
        .thenComposeAsync(
            claimedNames -> {
              Layout layout = index.getLayout(view.directory().getId());
              var changes = new ChangeBatch(index);
              for (NamedSlot named : page) {
                if (!claimedNames.contains(named.getName())) {
                  changes.add(
                      layout.getPartition(named.getName()),
                      transaction -> queueTask(transaction, view, named));
                }
              }
              return changes.commitAll("A task of directory " + layout.directoryId());
            },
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
