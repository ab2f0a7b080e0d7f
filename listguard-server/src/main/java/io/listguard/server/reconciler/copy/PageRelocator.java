package io.listguard.server.reconciler.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.namespace.IndexedDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Starts or queues the relocation of one page of a renamed directory, and of everything under it.
 * It handles small subdirectories itself, all at once so that they share their transactions, and
 * queues a walk for each other one.
 *
 * <p>Invariant: the caller's task passes the page only after each file under it has a claim or a
 * task. A subdirectory's shard task is deleted only after that, and only if no slot has changed
 * since it was read.
 */
public final class PageRelocator {
  private static final int MAX_CONCURRENT_PASSES = 32;
  private static final int MAX_SUBDIRECTORIES_PER_PASS = 256;

  private static final int MAX_DELETE_ATTEMPTS = 3;
  private static final Duration DELETE_RETRY_DELAY = Duration.ofMillis(200);

  private record Visit(SmallSubtree directory, KeyInspector inspector) {}

  private final WorkRecorder recorder;
  private final Index index;

  private final DirectoryViewReader views;
  private final Relocator relocator;
  private final DirectoryMarkerReconciler markers;
  private final ConcurrencyLimiter passLimiter;

  public PageRelocator(Relocator relocator, DirectoryMarkerReconciler markers) {
    this.relocator = relocator;
    this.markers = markers;
    recorder = relocator.recorder();
    index = relocator.index();

    views = relocator.views();
    passLimiter = new ConcurrencyLimiter(relocator.scheduler(), MAX_CONCURRENT_PASSES);
  }

  /** {@code tasksByName} has the slot tasks in the range of {@code page}. */
  CompletableFuture<Void> relocatePage(
      DirectoryView view, List<NamedSlot> page, Multimap<String, RowAddress> tasksByName) {
    var files = new Pass();
    List<String> subdirectoryNames =
        page.stream()
            .filter(named -> named.getSlot().getEntry().hasDirectory())
            .map(NamedSlot::getName)
            .toList();
    return files
        .relocateFiles(view.withSlots(page), tasksByName, relocator.createInspector())
        .thenCompose(unused -> files.commit())
        .thenCompose(
            unused -> relocateSubtrees(view.directory().getId(), subdirectoryNames, tasksByName));
  }

  /** As {@link #relocatePage}, for some subdirectories of {@code directoryId}. */
  CompletableFuture<Void> relocateSubtrees(
      long directoryId, List<String> subdirectoryNames, Multimap<String, RowAddress> tasksByName) {
    CompletableFuture<Void> relocated = completedFuture(null);
    for (List<String> names : Lists.partition(subdirectoryNames, MAX_SUBDIRECTORIES_PER_PASS)) {
      relocated =
          relocated.thenCompose(
              unused -> passLimiter.run(() -> runPass(directoryId, names, tasksByName)));
    }
    return relocated;
  }

  /** A name that has changed since the page was read has a task of its own. */
  private CompletableFuture<Void> runPass(
      long directoryId, List<String> names, Multimap<String, RowAddress> tasksByName) {
    var pass = new Pass();
    return views
        .readDirectory(directoryId, names)
        .thenComposeAsync(
            view ->
                view.isEmpty()
                    ? completedFuture(null)
                    : pass.visitSubtrees(view.get(), tasksByName),
            relocator.scheduler())
        .thenCompose(unused -> pass.commit());
  }

  /** The visit of some subtrees, which are read at one timestamp. */
  private final class Pass {
    private final ChangeBatch newTasks = new ChangeBatch(index);

    /** A task that cannot be deleted runs when it is due, and finds nothing to do. */
    private final ChangeBatch obsoleteTasks = new ChangeBatch(index);

    CompletableFuture<Void> commit() {
      return newTasks
          .commitAll("A task under a renamed directory")
          .thenCompose(unused -> deleteObsoleteTasks(/* attemptCount= */ 1));
    }

    /** The locks of a claim can outlast its commit. A delete that is repeated changes nothing. */
    private CompletableFuture<Void> deleteObsoleteTasks(int attemptCount) {
      return obsoleteTasks
          .commitAndCheck()
          .thenCompose(
              deleted ->
                  deleted || attemptCount == MAX_DELETE_ATTEMPTS
                      ? completedFuture(null)
                      : relocator
                          .scheduler()
                          .sleep(DELETE_RETRY_DELAY)
                          .thenCompose(unused -> deleteObsoleteTasks(attemptCount + 1)));
    }

    CompletableFuture<Void> relocateFiles(
        DirectoryView view, Multimap<String, RowAddress> tasksByName, KeyInspector inspector) {
      return relocator
          .relocateUnblockedFiles(view, tasksByName, inspector)
          .thenAcceptAsync(
              claimedNames -> queueFiles(view, tasksByName, claimedNames::contains),
              relocator.scheduler());
    }

    private void queueFiles(
        DirectoryView view, Multimap<String, RowAddress> tasksByName, Predicate<String> isClaimed) {
      for (String name : view.slots().keySet()) {
        if (!isClaimed.test(name) && needsTask(view, name, tasksByName)) {
          queueFile(view, name, tasksByName);
        }
      }
    }

    /** A file that was renamed back to its key needs no copy, but a check of its object. */
    private boolean needsTask(
        DirectoryView view, String name, Multimap<String, RowAddress> tasksByName) {
      Entry entry = view.getSlot(name).getEntry();
      return entry.hasFile()
          && (DirectoryView.needsCopy(entry, view.prefix() + name)
              || view.directory().getRenameSecond(entry) != 0
              || tasksByName.containsKey(name));
    }

    private void queueFile(
        DirectoryView view, String name, Multimap<String, RowAddress> tasksByName) {
      newTasks.add(
          index.getLayout(view.directory().getId()).getPartition(name),
          transaction -> {
            tasksByName.get(name).forEach(task -> task.delete(transaction));
            recorder.addSlotTask(transaction, view.getSlotKey(name), getDelay(name));
          });
    }

    private Duration getDelay(String name) {
      return WorkRecorder.isTemporaryName(name)
          ? recorder.config().temporaryCopyDelay()
          : Duration.ZERO;
    }

    CompletableFuture<Void> visitSubtrees(
        DirectoryView view, Multimap<String, RowAddress> tasksByName) {
      var top = new SmallSubtree(view, tasksByName);
      // The store is asked only once the claims need not wait long for their permits.
      return top.readDescendants(index)
          .thenCompose(
              keyCount ->
                  relocator
                      .sender()
                      .runWhenAdmitted(
                          keyCount,
                          () ->
                              inspectChildren(top, relocator.createInspector())
                                  .thenCompose(this::claimTogether)))
          .thenCompose(others -> Futures.runAll(others, this::claimAlone));
    }

    /** Returns the small descendants of {@code parent}, and queues a walk for each other one. */
    private CompletableFuture<List<Visit>> inspectChildren(
        SmallSubtree parent, KeyInspector inspector) {
      DirectoryView view = parent.view();
      for (String name : view.slots().keySet()) {
        Entry entry = view.getSlot(name).getEntry();
        if (entry.hasDirectory() && !WorkRecorder.isTemporaryName(name)) {
          parent.tasksByName().get(name).forEach(task -> deleteSlotTask(view, name, task));
        }
        if (entry.hasDirectory() && !parent.children().containsKey(name)) {
          queueWalk(view.directory().resolveChild(name, entry));
        }
      }
      CompletableFuture<Map<String, KeyInspector>> inspectors =
          inspector.inspectSubtrees(view.prefix(), List.copyOf(parent.children().keySet()));
      return Futures.mapAll(
              parent.children().entrySet(),
              child ->
                  inspectors
                      .thenCompose(
                          byName ->
                              inspectSubtree(
                                  child.getValue(), byName.getOrDefault(child.getKey(), inspector)))
                      .exceptionally(
                          failure -> {
                            queueWalk(child.getValue().view().directory());
                            return List.of();
                          }))
          .thenApply(visits -> visits.stream().flatMap(List::stream).toList());
    }

    private CompletableFuture<List<Visit>> inspectSubtree(
        SmallSubtree subtree, KeyInspector inspector) {
      return inspectChildren(subtree, inspector)
          .thenApply(
              descendants ->
                  ImmutableList.<Visit>builder()
                      .add(new Visit(subtree, inspector))
                      .addAll(descendants)
                      .build());
    }

    /** Returns those of {@code visits} whose keys need further checks. */
    private CompletableFuture<List<Visit>> claimTogether(List<Visit> visits) {
      var claimer = new SubtreeClaimer(relocator.sender(), relocator.scheduler().nanoTime());
      List<SmallSubtree> included = new ArrayList<>();
      List<Visit> others = new ArrayList<>();
      for (Visit visit : visits) {
        SmallSubtree directory = visit.directory();
        if (SubtreeClaimer.canClaim(directory.view(), visit.inspector())) {
          included.add(directory);
          claimer.addFiles(directory.view(), directory.tasksByName(), visit.inspector());
          if (directory.lacksMarker()) {
            claimer.addMarker(directory.view(), visit.inspector());
          }
        } else {
          others.add(visit);
        }
      }
      return claimer
          .startAttempts()
          .thenApplyAsync(
              claimedKeys -> {
                for (SmallSubtree directory : included) {
                  String prefix = directory.view().prefix();
                  queueFiles(
                      directory.view(),
                      directory.tasksByName(),
                      name -> claimedKeys.contains(prefix + name));
                  finishDirectory(directory, claimedKeys.contains(prefix));
                }
                return others;
              },
              relocator.scheduler());
    }

    private CompletableFuture<Void> claimAlone(Visit visit) {
      SmallSubtree directory = visit.directory();
      DirectoryView view = directory.view();
      return Futures.call(() -> relocateFiles(view, directory.tasksByName(), visit.inspector()))
          .thenCompose(
              unused ->
                  directory.lacksMarker()
                      ? markers.startMarkerWrite(view, visit.inspector())
                      : completedFuture(false))
          .thenAccept(claimedMarker -> finishDirectory(directory, claimedMarker))
          .exceptionally(
              failure -> {
                queueWalk(view.directory());
                return null;
              });
    }

    private void finishDirectory(SmallSubtree directory, boolean claimedMarker) {
      DirectoryView view = directory.view();
      long directoryId = view.directory().getId();
      if (directory.hasMarkerRows() || (directory.lacksMarker() && !claimedMarker)) {
        newTasks.add(
            DirectoryIds.getLinkPartition(directoryId),
            transaction -> recorder.addMarkerTask(transaction, directoryId, Duration.ZERO));
      }
      directory
          .tasksByName()
          .get(ReconcilerKeys.SHARD_NAME)
          .forEach(task -> deleteShardTask(view, task));
    }

    private void deleteSlotTask(DirectoryView view, String name, RowAddress task) {
      obsoleteTasks.add(
          task.partition(),
          transaction -> {
            view.requireUnchanged(transaction, name);
            task.delete(transaction);
          });
    }

    /** The walk also repeats and reports a failure, which then delays no sibling. */
    private void queueWalk(IndexedDirectory directory) {
      newTasks.add(
          index.getLayout(directory.getId()).getShardPartition(0),
          transaction ->
              recorder.addMovedDirectory(
                  transaction,
                  directory.entry().getDirectory(),
                  directory.path().toPrefix(),
                  getDelay(directory.path().getName())));
    }

    private void deleteShardTask(DirectoryView view, RowAddress task) {
      obsoleteTasks.add(
          task.partition(),
          transaction -> {
            transaction.requireUnchanged(view.directory().getId(), view.timestamp());
            task.delete(transaction);
          });
    }
  }
}
