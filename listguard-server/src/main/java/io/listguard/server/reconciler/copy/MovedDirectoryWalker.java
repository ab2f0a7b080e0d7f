package io.listguard.server.reconciler.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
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
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.namespace.Position;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Visits the directories that were renamed, and those whose shard tasks are due.
 *
 * <p>Invariant: a create that found a shard task is seen by the walk that deletes that task. The
 * delete commits with a rewrite of the walk's row before its first page, which voids every earlier
 * scan. The walk then reads the tasks again, so that each partition has applied the delete.
 */
public record MovedDirectoryWalker(
    Scheduler scheduler,
    ReconcilerConfig config,
    Index index,
    WorkRecorder recorder,
    RowFinder rowFinder,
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
                    ? takeShardTasksAndWalk(row, task, view.get())
                    : ChangeBatch.finishTask(index, row, transaction -> {})
                        .thenApply(unused -> Optional.empty()));
  }

  private CompletableFuture<Optional<Progress>> takeShardTasksAndWalk(
      StoredRow row, DirectoryTask task, DirectoryView view) {
    if (!task.getResumeAfter().isEmpty()) {
      return walkPage(row, task, view);
    }
    Layout layout = index.getLayout(view.directory().getId());
    return rowFinder
        .findRows(
            layout.getPartitions(),
            partition -> new RowAddress(partition, ReconcilerKeys.getShardTaskKey(layout)))
        .thenCompose(
            shardTasks -> {
              if (shardTasks.isEmpty() || task.getHasTakenShardTasks()) {
                return walkPage(row, task, view);
              }
              Transaction transaction = index.beginBackgroundTransaction();
              shardTasks.values().forEach(shardTask -> shardTask.address().delete(transaction));
              DirectoryTask taken = task.toBuilder().setHasTakenShardTasks(true).build();
              StoredRow rewritten = row.replace(transaction, taken);
              return transaction
                  .commit()
                  .thenCompose(unused -> takeShardTasksAndWalk(rewritten, taken, view));
            });
  }

  private CompletableFuture<Optional<Progress>> walkPage(
      StoredRow row, DirectoryTask task, DirectoryView view) {
    return views
        .readNextPage(view.directory().getId(), task)
        .thenCompose(
            page ->
                (task.getKeepsCopyDelays()
                        ? queueDelayedCopies(view, page.slots())
                        : findSlotTasks(view, page.slots())
                            .thenCompose(tasks -> relocatePage(view, page.slots(), tasks)))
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
    long unvisitedCount =
        (task.getResumeAfter().isEmpty() ? page.slotCount() : task.getUnvisitedCount())
            - page.slots().size();
    StoredRow advanced =
        row.replace(
            transaction,
            task.toBuilder()
                .setResumeAfter(resumeAfter)
                .setUnvisitedCount(Math.max(0, unvisitedCount))
                .build());
    return transaction
        .commit()
        .thenApply(unused -> Optional.of(new Progress(advanced, page.slots().size())));
  }

  /** An existing task is rewritten too, since its run may have read the slot before the create. */
  private CompletableFuture<Void> queueDelayedCopies(DirectoryView view, List<NamedSlot> page) {
    Layout layout = index.getLayout(view.directory().getId());
    var changes = new ChangeBatch(index, view::requireUnmoved);
    for (NamedSlot named : page) {
      String name = named.getName();
      Entry entry = named.getSlot().getEntry();
      if (entry.hasFile() && !StagingKeys.isNaturalKey(entry.getFile().getObjectKey())) {
        Duration remainingDelay =
            recorder
                .getCopyDelay(new Position(view.directory(), name))
                .minusNanos(view.timestamp() - named.getSlot().getVersion());
        changes.add(
            layout.getPartition(name),
            transaction ->
                recorder.addSlotTask(
                    transaction,
                    view.getSlotKey(name),
                    Comparators.max(Duration.ZERO, remainingDelay)));
      }
    }
    return changes.commitAll("The path or a task of directory " + layout.directoryId());
  }

  /** Returns the tasks in the range of {@code page}, by name. A split leaves some in shard 0. */
  private CompletableFuture<Multimap<String, RowAddress>> findSlotTasks(
      DirectoryView view, List<NamedSlot> page) {
    Multimap<String, RowAddress> tasks = ArrayListMultimap.create();
    if (page.isEmpty()) {
      return completedFuture(tasks);
    }
    Layout layout = index.getLayout(view.directory().getId());
    Function<NamedSlot, ByteString> getKey =
        named -> ReconcilerKeys.newSlotTaskKey(layout).add(named.getName()).build();
    return rowFinder
        .scanRows(
            layout.getPartitions(),
            getKey.apply(page.get(0)),
            RowFinder.getSuccessor(getKey.apply(page.get(page.size() - 1))),
            rows -> {
              rows.forEach(row -> tasks.put(ReconcilerKeys.getSlotKey(row).name(), row.address()));
              return completedFuture(true);
            })
        .thenApply(unused -> tasks);
  }

  private CompletableFuture<Void> relocatePage(
      DirectoryView view, List<NamedSlot> page, Multimap<String, RowAddress> tasksByName) {
    return relocator
        .relocateUnblockedFiles(view.withSlots(page), tasksByName)
        .thenComposeAsync(
            claimedNames -> {
              Layout layout = index.getLayout(view.directory().getId());
              var changes = new ChangeBatch(index);
              for (NamedSlot named : page) {
                if (!claimedNames.contains(named.getName())) {
                  changes.add(
                      layout.getPartition(named.getName()),
                      transaction -> {
                        if (named.getSlot().getEntry().hasFile()) {
                          tasksByName
                              .get(named.getName())
                              .forEach(task -> task.delete(transaction));
                        }
                        queueTask(transaction, view, named);
                      });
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
    }
  }
}
