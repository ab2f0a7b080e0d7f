package io.listguard.server.reconciler.prune;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.server.bucket.queue.PendingSlot;
import io.listguard.server.bucket.queue.Problems;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.ListedKeyBuffer;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.EarlierWriteTasks;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.Removals;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.StoreRecords;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes tombstones that hide nothing any more.
 *
 * <p>Invariant: a tombstone is removed only after this sequence. A lag bound has passed since the
 * removal; nothing at or under its key is owned, claimed or locked, so the store's answer is
 * current; LIST shows nothing there, or shows a direct write that the removal did not cover, and in
 * a merged directory HEAD agrees; still nothing is owned, claimed or locked; a directory's
 * tombstone is retained; and at the commit the tombstone has the same version and its directory the
 * same path.
 */
public record Pruner(
    WorkRecorder recorder,
    RowFinder rowFinder,
    StoreProbe probe,
    StoreClock clock,
    ReconcilerMonitor monitor,
    RetainedTombstones retainedTombstones,
    StoreFilter filter) {
  private record Tombstone(String key, Removal removal, @Nullable PendingSlot task) {
    boolean hides(ObjectSummary object) {
      long hiddenSecond =
          object.key().equals(key)
              ? Removals.getObjectSecond(removal)
              : Removals.getSubtreeSecond(removal);
      return object.lastModified().getEpochSecond() <= hiddenSecond;
    }
  }

  public CompletableFuture<Void> pruneTombstones(
      DirectoryView view, List<PendingSlot> tasks, ChangeBatch changes) {
    return findPrunable(
            view, Lists.transform(tasks, task -> createTombstone(view, task.name(), task)), changes)
        .thenCompose(
            verified -> {
              Set<String> remainingNames =
                  new LinkedHashSet<>(Lists.transform(tasks, PendingSlot::name));
              for (Tombstone tombstone : verified) {
                removeTombstone(view, tombstone, changes);
                remainingNames.remove(ReconcilerKeys.getLastName(tombstone.key()));
              }
              var splitter =
                  new TombstoneSplitter(recorder, rowFinder, clock, retainedTombstones, filter);
              return Futures.runAll(
                  remainingNames, name -> splitter.splitIfBlocked(view, name, changes));
            });
  }

  /**
   * Prunes the tombstones of {@code names}, which have no tasks, and returns the names that may
   * remain.
   */
  public CompletableFuture<Collection<String>> pruneUnqueued(
      DirectoryView view, List<String> names) {
    var changes = new ChangeBatch(recorder.index(), view::requireUnmoved);
    Set<String> remainingNames = new LinkedHashSet<>(names);
    return findPrunable(
            view, Lists.transform(names, name -> createTombstone(view, name, null)), changes)
        .thenCompose(
            verified -> {
              for (Tombstone tombstone : verified) {
                removeTombstone(view, tombstone, changes);
                remainingNames.remove(ReconcilerKeys.getLastName(tombstone.key()));
              }
              return changes.commitAndCheck();
            })
        .thenApply(committed -> committed ? remainingNames : names);
  }

  private static Tombstone createTombstone(
      DirectoryView view, String name, @Nullable PendingSlot task) {
    return new Tombstone(view.getHiddenPrefix() + name, view.getSlot(name).getRemoval(), task);
  }

  private CompletableFuture<List<Tombstone>> findPrunable(
      DirectoryView view, List<Tombstone> candidates, ChangeBatch changes) {
    String prefix = view.getHiddenPrefix();
    List<Tombstone> tombstones =
        candidates.stream()
            .filter(tombstone -> clock.isSettled(tombstone.removal().getLatestEpochSecond()))
            .toList();
    if (tombstones.isEmpty()) {
      return completedFuture(tombstones);
    }
    // The objects under a locked prefix may belong to another directory.
    return rowFinder
        .isPrefixLocked(prefix)
        .thenCompose(locked -> locked ? completedFuture(true) : hasStalePrefix(view))
        .thenCombine(
            new EarlierWriteTasks(rowFinder).hasRenamedImport(view.prefix()), Boolean::logicalOr)
        .thenCompose(locked -> findUnreferenced(locked ? List.of() : tombstones))
        .thenCompose(unreferenced -> findUnlisted(prefix, unreferenced, changes))
        .thenCompose(
            unlisted ->
                view.merged() ? findUnreadable(unlisted, changes) : completedFuture(unlisted))
        .thenCompose(this::findUnreferenced)
        .thenCompose(verified -> retainDirectories(verified).thenApply(unused -> verified));
  }

  /**
   * Returns whether a renamed directory has been imported since {@code view}, which ends the lock
   * of its backing prefix. Its tombstones then hide other keys.
   */
  private CompletableFuture<Boolean> hasStalePrefix(DirectoryView view) {
    if (view.getHiddenPrefix().equals(view.prefix())) {
      return completedFuture(false);
    }
    Index index = recorder.index();
    return index
        .takeTimestamp()
        .thenCompose(now -> index.getDirectories().isMerged(view.directory().getId(), now))
        .thenApply(merged -> !merged);
  }

  private CompletableFuture<List<Tombstone>> findUnreferenced(List<Tombstone> tombstones) {
    return rowFinder
        .findUnreferencedInBackground(Lists.transform(tombstones, Tombstone::key))
        .thenApply(HashSet::new)
        .thenApply(
            keys ->
                tombstones.stream().filter(tombstone -> keys.contains(tombstone.key())).toList());
  }

  private CompletableFuture<List<Tombstone>> findUnlisted(
      String prefix, List<Tombstone> tombstones, ChangeBatch changes) {
    return probe
        .observeNames(prefix, Lists.transform(tombstones, Tombstone::key))
        .thenCompose(
            observation -> retainOccupied(tombstones, observation).thenApply(unused -> observation))
        .thenCompose(
            observation ->
                Futures.filterAll(
                    tombstones,
                    tombstone ->
                        findHiddenKey(tombstone, observation)
                            .thenApply(
                                hidden -> {
                                  PendingSlot task = tombstone.task();
                                  if (task != null && hidden.isPresent()) {
                                    task.reportProblem(
                                        recorder,
                                        changes,
                                        Problems.describeForeignObject(hidden.get()));
                                  }
                                  return hidden.isEmpty();
                                })));
  }

  /**
   * Retains each file's tombstone whose key has a direct writer's object. The slot can be lost with
   * its directory's name, and a newer object can give way to a covered one for a lag bound.
   */
  private CompletableFuture<Void> retainOccupied(
      List<Tombstone> tombstones, StoreProbe.Observation observation) {
    Map<String, Long> seconds = new LinkedHashMap<>();
    List<ObjectSummary> objects = new ArrayList<>();
    for (Tombstone tombstone : tombstones) {
      ObjectSummary object = observation.objects().get(tombstone.key());
      Removal removal = tombstone.removal();
      if (object != null && removal.getKind() == Removal.Kind.FILE && Removals.isDated(removal)) {
        objects.add(object);
        seconds.put(object.key(), Removals.getObjectSecond(removal));
      }
    }
    return filter
        .filterObjects(objects, StoreRecords.NO_CUTOFF, /* since= */ 0)
        .thenCompose(
            visible ->
                retainedTombstones.retainObjects(
                    Maps.filterKeys(
                        seconds,
                        Set.copyOf(Lists.transform(visible, ObjectSummary::key))::contains)));
  }

  /** Returns an object or a common prefix that only {@code tombstone} keeps out of listings. */
  private CompletableFuture<Optional<String>> findHiddenKey(
      Tombstone tombstone, StoreProbe.Observation observation) {
    Optional<String> hiddenObject =
        ReconcilerKeys.getKeyForms(tombstone.key()).stream()
            .flatMap(key -> Stream.ofNullable(observation.objects().get(key)))
            .filter(tombstone::hides)
            .map(ObjectSummary::key)
            .findFirst();
    String prefix = tombstone.key() + "/";
    if (hiddenObject.isPresent() || !observation.contains(prefix)) {
      return completedFuture(hiddenObject);
    }
    // If the prefix has newer objects too, its retained tombstone goes on hiding the older ones.
    return (Removals.isDated(tombstone.removal())
            ? filter.hasVisibleObject(
                prefix,
                StoreRecords.NO_CUTOFF,
                object -> !tombstone.hides(object) && ListedKeyBuffer.isPath(object.key()))
            : completedFuture(false))
        .thenCompose(visible -> visible ? completedFuture(false) : probe.hasObject(prefix))
        .thenApply(hidden -> hidden ? Optional.of(prefix) : Optional.empty());
  }

  private CompletableFuture<List<Tombstone>> findUnreadable(
      List<Tombstone> tombstones, ChangeBatch changes) {
    return Futures.filterAll(
        tombstones,
        tombstone ->
            StoreProbe.isWithinKeyLimit(tombstone.key())
                ? isUnreadable(tombstone, changes)
                : completedFuture(true));
  }

  private CompletableFuture<Boolean> isUnreadable(Tombstone tombstone, ChangeBatch changes) {
    return ObjectStoreException.recover(
        probe
            .findHead(tombstone.key())
            .thenApply(head -> head.isEmpty() || !tombstone.hides(head.get().summary())),
        ObjectStoreException.Kind.REJECTED,
        rejection -> {
          PendingSlot task = tombstone.task();
          if (task != null) {
            task.reportProblem(
                recorder, changes, Problems.describeRejectedRead(tombstone.key(), rejection));
          }
          return completedFuture(false);
        });
  }

  /** The tombstone of each object was retained when its delete was verified. */
  private CompletableFuture<Void> retainDirectories(List<Tombstone> tombstones) {
    Set<String> filePrefixes = new LinkedHashSet<>();
    Map<String, Long> seconds = new LinkedHashMap<>();
    for (Tombstone tombstone : tombstones) {
      Removal removal = tombstone.removal();
      if (removal.getKind() == Removal.Kind.FILE) {
        filePrefixes.add(tombstone.key() + "/");
      } else {
        seconds.put(
            tombstone.key() + "/",
            Removals.isDated(removal) ? Removals.getSubtreeSecond(removal) : 0);
      }
    }
    return retainedTombstones.retainPrefixes(seconds, filePrefixes);
  }

  private void removeTombstone(DirectoryView view, Tombstone tombstone, ChangeBatch changes) {
    String name = ReconcilerKeys.getLastName(tombstone.key());
    PendingSlot task = tombstone.task();
    changes.add(
        task != null
            ? task.row().address().partition()
            : recorder.index().getLayout(view.directory().getId()).getPartition(name),
        transaction -> {
          view.requireUnchanged(transaction, name);
          transaction.clearSlot(view.getSlotKey(name));
          if (task != null) {
            task.row().delete(transaction);
          }
        },
        () -> monitor.countEvent(ReconcilerMonitor.Event.PRUNED_TOMBSTONE));
  }
}
