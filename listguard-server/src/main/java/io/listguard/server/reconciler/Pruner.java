package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.transaction.proto.Removal;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Removes tombstones that hide nothing any more.
 *
 * <p>Invariant: a tombstone is removed only after this sequence. Nothing at or under its key is
 * owned, claimed or held, so the store's answer is current; LIST shows nothing there, or shows a
 * direct write that the removal did not cover, and in a merged directory HEAD agrees; still nothing
 * is owned, claimed or held; a directory's tombstone is retained; and at the commit the tombstone
 * has the same version and its directory the same path.
 */
record Pruner(ReconcilerContext context) {
  private record Tombstone(String key, Removal removal, PendingSlot task) {
    boolean hides(ObjectSummary object) {
      long hiddenSecond =
          object.key().equals(key)
              ? Removals.getObjectSecond(removal)
              : Removals.getSubtreeSecond(removal);
      return object.lastModified().getEpochSecond() <= hiddenSecond;
    }
  }

  CompletableFuture<Void> pruneTombstones(
      DirectoryView view, List<PendingSlot> tasks, ChangeBatch changes) {
    if (tasks.isEmpty()) {
      return completedFuture(null);
    }
    String prefix = view.getHiddenPrefix();
    List<Tombstone> tombstones =
        tasks.stream()
            .map(
                task ->
                    new Tombstone(
                        prefix + task.name(), view.getSlot(task.name()).getRemoval(), task))
            .toList();
    // The objects under a held prefix may belong to another directory.
    return context
        .rows()
        .isHeld(prefix)
        .thenCompose(held -> findUnreferenced(held ? List.of() : tombstones))
        .thenCompose(unreferenced -> findUnlisted(prefix, unreferenced, changes))
        .thenCompose(
            unlisted -> view.merged() ? findUnreadable(unlisted) : completedFuture(unlisted))
        .thenCompose(this::findUnreferenced)
        .thenCompose(
            verified ->
                retainDirectories(verified)
                    .thenRun(
                        () ->
                            verified.forEach(
                                tombstone -> removeTombstone(view, tombstone.task(), changes))));
  }

  private CompletableFuture<List<Tombstone>> findUnreferenced(List<Tombstone> tombstones) {
    return context
        .rows()
        .findUnreferenced(Lists.transform(tombstones, Tombstone::key))
        .thenApply(HashSet::new)
        .thenApply(
            keys ->
                tombstones.stream().filter(tombstone -> keys.contains(tombstone.key())).toList());
  }

  private CompletableFuture<List<Tombstone>> findUnlisted(
      String prefix, List<Tombstone> tombstones, ChangeBatch changes) {
    return context
        .probe()
        .observeNames(prefix, Lists.transform(tombstones, Tombstone::key))
        .thenCompose(
            observation ->
                Futures.filterAll(
                    tombstones,
                    tombstone ->
                        findHiddenKey(tombstone, observation)
                            .thenApply(
                                hidden -> {
                                  hidden.ifPresent(
                                      key ->
                                          tombstone
                                              .task()
                                              .reportProblem(
                                                  context,
                                                  changes,
                                                  Problems.describeForeignObject(key)));
                                  return hidden.isEmpty();
                                })));
  }

  /** Returns an object or a common prefix that only {@code tombstone} keeps out of listings. */
  private CompletableFuture<Optional<String>> findHiddenKey(
      Tombstone tombstone, StoreProbe.Observation observation) {
    Optional<String> hiddenObject =
        StoreProbe.getKeyForms(tombstone.key()).stream()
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
            ? context
                .filter()
                .hasVisibleObject(
                    prefix,
                    StoreRecords.NO_CUTOFF,
                    object -> !tombstone.hides(object) && KeySightings.isPath(object.key()))
            : completedFuture(false))
        .thenApply(visible -> visible ? Optional.empty() : Optional.of(prefix));
  }

  private CompletableFuture<List<Tombstone>> findUnreadable(List<Tombstone> tombstones) {
    return Futures.filterAll(
        tombstones,
        tombstone ->
            StoreProbe.isWithinKeyLimit(tombstone.key())
                ? context
                    .probe()
                    .findHead(tombstone.key())
                    .thenApply(head -> head.isEmpty() || !tombstone.hides(head.get().summary()))
                : completedFuture(true));
  }

  /** The tombstone of each object was retained when its delete was verified. */
  private CompletableFuture<Void> retainDirectories(List<Tombstone> tombstones) {
    Map<String, Long> seconds = new LinkedHashMap<>();
    for (Tombstone tombstone : tombstones) {
      Removal removal = tombstone.removal();
      if (removal.getKind() != Removal.Kind.FILE) {
        seconds.put(
            tombstone.key() + "/",
            Removals.isDated(removal) ? Removals.getSubtreeSecond(removal) : 0);
      }
    }
    return context.retained().retainPrefixes(seconds);
  }

  private void removeTombstone(DirectoryView view, PendingSlot tombstone, ChangeBatch changes) {
    changes.add(
        tombstone.row().address().partition(),
        transaction -> {
          view.requireUnchanged(transaction, tombstone.name());
          transaction.clearSlot(view.getSlotKey(tombstone.name()));
          tombstone.row().delete(transaction);
        },
        () -> context.monitor().countEvent(ReconcilerMonitor.Event.PRUNED_TOMBSTONE));
  }
}
