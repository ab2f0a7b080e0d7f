package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.common.ConflictException;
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
import io.listguard.server.reconciler.proto.DirectoryTask;
import io.listguard.server.reconciler.proto.Marker;
import io.listguard.server.reconciler.proto.ReleasedVersions;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Visits renamed and deleted subtrees one directory at a time. A directory's task queues a task for
 * each subdirectory before it ends, so any node can continue the walk. It waits until no prefix
 * lock covers the backing prefix, because the directory has all its entries only then.
 *
 * @param walkLimiter bounds the walks of renamed directories, which wait for the store
 */
record SubtreeWalker(
    ReconcilerContext context, Relocator relocator, ConcurrencyLimiter walkLimiter) {
  /** A smaller page is nearly always the last of its directory. */
  private static final int MIN_PACED_PAGE_SIZE = 2048;

  /** Starts or queues the relocation of every entry. */
  CompletableFuture<Void> walkMoved(List<StoredRow> rows) {
    return runTasks(
        rows,
        walkLimiter,
        (row, task) ->
            context
                .readDirectory(ReconcilerKeys.getId(row), List.of())
                .thenCompose(
                    view ->
                        view.isPresent()
                            ? walkDirectory(row, view.get())
                            : context.finishTask(row, transaction -> {})));
  }

  /** Releases every object and removes every row of the directories. */
  CompletableFuture<Void> purgeDeleted(List<StoredRow> rows) {
    return runTasks(rows, context.scanLimiter(), this::purgeDirectory);
  }

  private CompletableFuture<Void> runTasks(
      List<StoredRow> rows,
      ConcurrencyLimiter limiter,
      BiFunction<StoredRow, DirectoryTask, CompletableFuture<Void>> action) {
    return Futures.runAll(
        rows,
        row ->
            limiter.run(
                () -> {
                  DirectoryTask task = row.parse(DirectoryTask.parser());
                  return context
                      .rows()
                      .isPrefixLocked(task.getBackingPrefix())
                      .thenCompose(
                          locked -> locked ? completedFuture(null) : action.apply(row, task));
                }));
  }

  private CompletableFuture<Void> walkDirectory(StoredRow row, DirectoryView view) {
    return visitSlots(
            ReconcilerKeys.getId(row), /* tombstones= */ false, page -> relocatePage(view, page))
        .thenCompose(
            unused ->
                context.finishTask(
                    row,
                    transaction ->
                        context
                            .recorder()
                            .addSlotTask(
                                transaction,
                                view.getSlotKey(ReconcilerKeys.MARKER_NAME),
                                Duration.ZERO)));
  }

  private CompletableFuture<Boolean> relocatePage(DirectoryView view, List<NamedSlot> page) {
    // After another move, every claim would fail its path check.
    boolean unmoved =
        view.directory().pathIds().stream()
            .allMatch(id -> context.index().isUnmoved(id, view.timestamp()));
    return relocator
        .relocateUnblockedFiles(view.withSlots(unmoved ? page : List.of()))
        .thenComposeAsync(
            claimedNames ->
                changeSlots(
                    view.directory().getId(),
                    page.stream().filter(named -> !claimedNames.contains(named.getName())).toList(),
                    (transaction, slots) ->
                        slots.forEach(named -> queueTask(transaction, view, named))),
            context.scheduler());
  }

  private void queueTask(Transaction transaction, DirectoryView view, NamedSlot named) {
    SlotKey key = view.getSlotKey(named.getName());
    Entry entry = named.getSlot().getEntry();
    Duration delay =
        WorkRecorder.isTemporaryName(key.name())
            ? context.config().temporaryCopyDelay()
            : Duration.ZERO;
    if (entry.hasDirectory()) {
      context
          .recorder()
          .addMovedDirectory(
              transaction, entry.getDirectory(), view.prefix() + key.name() + "/", delay);
    } else {
      context.recorder().addSlotTask(transaction, key, delay);
      WorkRecorder.deleteTaskFromBeforeSplit(transaction, key, named.getSlot());
    }
  }

  /**
   * The entries of a directory that was deleted as empty are objects that the store did not list
   * yet, and that its prefix lock has imported since. Nobody asked to delete them, so they return
   * to the store.
   */
  private void purgeSlots(
      Transaction transaction, long directoryId, DirectoryTask task, List<NamedSlot> slots) {
    Removal removal = task.getRemoval();
    var renames = new RenameDates(task.getRenameEpochSecondsList());
    boolean nonRecursive = Removals.isNonRecursive(removal);
    Map<SlotKey, WorkRecorder.ReleasedFile> files = new LinkedHashMap<>();
    for (NamedSlot named : slots) {
      var key = new SlotKey(directoryId, named.getName());
      Entry entry = named.getSlot().getEntry();
      transaction.requireVersion(key, named.getSlot().getVersion());
      transaction.clearSlot(key);
      if (entry.hasDirectory()) {
        PathResolver.deleteLink(transaction, entry.getDirectory().getDirectoryId());
        context
            .recorder()
            .addDeletedDirectory(
                transaction,
                entry.getDirectory(),
                task.getPrefix() + key.name() + "/",
                nonRecursive
                    ? removal.toBuilder().setKind(Removal.Kind.EMPTIED_PARENT).build()
                    : removal,
                renames);
      } else if (entry.hasFile() && nonRecursive) {
        context.rowKeys().locateOwnershipRow(entry.getFile().getObjectKey()).delete(transaction);
      } else if (entry.hasFile()) {
        ReleasedVersions.Builder versions =
            entry.getFile().getObjectKey().equals(task.getPrefix() + key.name())
                ? WorkRecorder.getVersionsBefore(entry, removal.getLatestEpochSecond() + 1)
                : WorkRecorder.getRenamedVersions(entry, renames);
        files.put(key, new WorkRecorder.ReleasedFile(entry.getFile(), versions.build()));
      }
    }
    context.recorder().releaseFiles(transaction, files);
  }

  /**
   * The prefix of a directory that was deleted as empty shows again, so its deletes must outlive
   * it. Those from before its last rename were of other keys.
   */
  private CompletableFuture<Void> retainFiles(DirectoryTask task, List<NamedSlot> tombstones) {
    Map<String, Long> seconds = new LinkedHashMap<>();
    if (Removals.isNonRecursive(task.getRemoval())) {
      long renameSecond = task.getRenameEpochSecondsList().stream().reduce(0L, Math::max);
      for (NamedSlot named : tombstones) {
        Removal removal = named.getSlot().getRemoval();
        long second = removal.getLatestEpochSecond();
        if (removal.getKind() == Removal.Kind.FILE
            && Removals.isDated(removal)
            && second + StoreRecords.MAX_ESTIMATE_SKEW_SECONDS >= renameSecond) {
          seconds.put(task.getPrefix() + named.getName(), Math.max(second, renameSecond));
        }
      }
    }
    return context.retained().retainAtPath(seconds);
  }

  private void purgeMarker(Transaction transaction, StoredRow marker, DirectoryTask task) {
    Removal removal = task.getRemoval();
    if (MarkerFinder.isProtected(marker.parse(Marker.parser()), removal.getKind())) {
      marker.delete(transaction);
      context
          .rowKeys()
          .locateOwnershipRow(DirectoryMarkerReconciler.getObjectKey(marker))
          .delete(transaction);
    } else {
      long anyBeforeSecond = 0;
      if (Removals.isDated(removal) && !Removals.isNonRecursive(removal)) {
        long second =
            DirectoryMarkerReconciler.getMarkerKeys(task.getPrefix())
                    .contains(DirectoryMarkerReconciler.getObjectKey(marker))
                ? removal.getLatestEpochSecond()
                : new RenameDates(task.getRenameEpochSecondsList())
                    .findFirstRename(marker.parse(Marker.parser()).getEpochSecond());
        anyBeforeSecond = second + 1;
      }
      DirectoryMarkerReconciler.releaseMarker(
          transaction, context.recorder(), marker, anyBeforeSecond);
    }
  }

  /** Under a temporary name, the tasks would otherwise be pending for the whole copy delay. */
  private CompletableFuture<Void> deleteSlotTasks(long directoryId) {
    Layout layout = getLayout(directoryId);
    Set<Integer> partitions = new TreeSet<>(layout.getPartitions());
    partitions.add(DirectoryIds.getLinkPartition(directoryId));
    return context
        .rows()
        .scanRows(
            List.copyOf(partitions),
            ReconcilerKeys.newSlotTaskKey(layout),
            page -> {
              var changes = new ChangeBatch(context.index());
              page.forEach(task -> changes.add(task, task.address()::delete));
              return changes.commit().thenApply(unused -> true);
            });
  }

  private CompletableFuture<Void> purgeDirectory(StoredRow row, DirectoryTask task) {
    long directoryId = ReconcilerKeys.getId(row);

    Function<List<NamedSlot>, CompletableFuture<Boolean>> purgePage =
        page ->
            changeSlots(
                directoryId,
                page,
                (transaction, slots) -> purgeSlots(transaction, directoryId, task, slots));
    return visitSlots(directoryId, /* tombstones= */ false, purgePage)
        .thenCompose(
            unused ->
                visitSlots(
                    directoryId,
                    /* tombstones= */ true,
                    page -> retainFiles(task, page).thenCompose(retained -> purgePage.apply(page))))
        .thenCompose(unused -> deleteSlotTasks(directoryId))
        .thenCompose(unused -> context.rows().readMarkers(directoryId))
        .thenCompose(
            markers ->
                context.finishTask(
                    row,
                    transaction -> {
                      markers.forEach(marker -> purgeMarker(transaction, marker, task));
                      ReconcilerKeys.locateById(Table.MOVED_DIRECTORY, directoryId)
                          .delete(transaction);
                      transaction.dropDirectory(directoryId);
                    }));
  }

  private Layout getLayout(long directoryId) {
    return context.index().beginBackgroundTransaction().getLayout(directoryId);
  }

  /** Applies {@code change} to the slots of each partition, and returns whether all committed. */
  private CompletableFuture<Boolean> changeSlots(
      long directoryId, List<NamedSlot> page, BiConsumer<Transaction, List<NamedSlot>> change) {
    Layout layout = getLayout(directoryId);
    var changes = new ChangeBatch(context.index());
    Multimaps.asMap(Multimaps.index(page, named -> layout.getPartition(named.getName())))
        .forEach(
            (partition, slots) -> {
              for (List<NamedSlot> chunk :
                  Lists.partition(slots, ChangeBatch.MAX_ITEMS_PER_TRANSACTION)) {
                changes.add(
                    partition,
                    chunk.size(),
                    transaction -> change.accept(transaction, chunk),
                    () -> {});
              }
            });
    return changes.commitAndCheck();
  }

  /** Fails with a {@link ConflictException} unless {@code visitor} returns true for every page. */
  private CompletableFuture<Void> visitSlots(
      long directoryId,
      boolean tombstones,
      Function<List<NamedSlot>, CompletableFuture<Boolean>> visitor) {
    return context
        .scanSlots(directoryId, tombstones, tombstones ? visitor : limitRate(visitor))
        .thenAccept(
            complete -> {
              if (!complete) {
                throw new ConflictException("A slot of directory " + directoryId + " has changed");
              }
            });
  }

  /** At full speed, one large directory delays clients (journal/111-directory-rate.md). */
  private Function<List<NamedSlot>, CompletableFuture<Boolean>> limitRate(
      Function<List<NamedSlot>, CompletableFuture<Boolean>> visitor) {
    return page -> {
      if (page.size() < MIN_PACED_PAGE_SIZE) {
        return visitor.apply(page);
      }
      CompletableFuture<Void> interval =
          context
              .scheduler()
              .sleep(
                  Duration.ofSeconds(page.size()).dividedBy(context.config().maxDirectoryRate()));
      return visitor.apply(page).thenCombine(interval, (more, unused) -> more);
    };
  }
}
