package io.listguard.server.reconciler.prune;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.ListedKeyBuffer;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.Removals;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.PathResolver;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreView;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Lists the later direct writes under a removed directory whose tombstone cannot be pruned, because
 * an object under it is still owned. The tombstone becomes a merged directory, which has a
 * tombstone for each name with such an object.
 *
 * <p>Invariant: every owned object stays under a tombstone, and the retained tombstone of the
 * prefix hides the other objects that the removal covered. Without a prefix lock, no claim can be
 * added under a tombstone.
 */
record TombstoneSplitter(
    WorkRecorder recorder,
    RowFinder rowFinder,
    StoreClock clock,
    RetainedTombstones retainedTombstones,
    StoreFilter filter) {
  /** Bounds the size of the transaction. */
  private static final int MAX_OWNED_KEY_COUNT = 2048;

  /** A rename that is not blocked usually ends earlier, and leaves no entry at its old path. */
  private static final int MIN_AGE_IN_DELETE_DURATIONS = 3;

  CompletableFuture<Void> splitIfBlocked(DirectoryView view, String name, ChangeBatch changes) {
    Removal removal = view.getSlot(name).getRemoval();
    if (!view.merged()
        || view.directory().getCutoffSecond() != StoreRecords.NO_CUTOFF
        || removal.getKind() == Removal.Kind.FILE
        || !isOverdue(removal)) {
      return completedFuture(null);
    }
    String prefix = view.getHiddenPrefix() + name + "/";
    return findBlockingKeys(prefix)
        .thenCompose(
            ownedKeys ->
                ownedKeys.isEmpty()
                    ? completedFuture(null)
                    : filter
                        .withModes()
                        .hasVisibleObject(
                            prefix,
                            StoreFilter.LATEST_CUTOFF,
                            object ->
                                object.lastModified().getEpochSecond()
                                        > Removals.getSubtreeSecond(removal)
                                    && ListedKeyBuffer.isPath(object.key())
                                    && !ownedKeys.contains(object.key()))
                        .thenCompose(
                            written ->
                                written
                                    ? splitTombstone(view, name, ownedKeys, changes)
                                    : completedFuture(null)));
  }

  private boolean isOverdue(Removal removal) {
    Duration minAge =
        recorder.config().getDeleteDuration().multipliedBy(MIN_AGE_IN_DELETE_DURATIONS);
    return Removals.isDated(removal)
        && clock.isSettled(removal.getLatestEpochSecond() + minAge.toSeconds());
  }

  /**
   * Returns the owned keys under {@code prefix}, or none if its tombstone must stay whole. A prefix
   * lock turns into owned objects, so it is read first.
   */
  private CompletableFuture<Set<String>> findBlockingKeys(String prefix) {
    String key = prefix.substring(0, prefix.length() - 1);
    return rowFinder
        .isPrefixLocked(prefix)
        .thenCompose(
            locked -> locked ? completedFuture(true) : rowFinder.hasPrefixLockBelow(prefix))
        .thenCompose(
            locked ->
                locked
                    ? completedFuture(false)
                    : rowFinder
                        .findOwned(List.of(key, prefix, key + DirectoryMarkers.LEGACY_SUFFIX))
                        .thenApply(Map::isEmpty))
        .thenCompose(splittable -> splittable ? readOwnedKeys(prefix) : completedFuture(Set.of()));
  }

  private CompletableFuture<Set<String>> readOwnedKeys(String prefix) {
    Set<String> keys = new LinkedHashSet<>();
    return rowFinder
        .scanRows(
            rowFinder.rowKeys().getPartitions(),
            Table.OWNED_OBJECT.newKey().add(prefix),
            page -> {
              // Ownership rows have the key format of retained tombstones.
              page.stream().map(ReconcilerKeys::getRetainedKey).forEach(keys::add);
              return completedFuture(keys.size() <= MAX_OWNED_KEY_COUNT);
            })
        .thenApply(unused -> keys.size() <= MAX_OWNED_KEY_COUNT ? keys : Set.of());
  }

  /** The slot keeps its task, whose next run reconciles the markers of its parent. */
  private CompletableFuture<Void> splitTombstone(
      DirectoryView view, String name, Set<String> ownedKeys, ChangeBatch changes) {
    String prefix = view.getHiddenPrefix() + name + "/";
    long hiddenSecond = Removals.getSubtreeSecond(view.getSlot(name).getRemoval());
    List<String> childNames =
        ownedKeys.stream()
            .map(key -> key.substring(0, getNameEnd(key, prefix.length())))
            .map(key -> StoreView.getName(prefix, key))
            .distinct()
            .toList();
    return retainedTombstones
        .retainPrefixes(Map.of(prefix, hiddenSecond), Set.of())
        .thenCompose(unused -> recorder.index().allocateNumbers(1))
        .thenAccept(
            number ->
                changes.add(
                    recorder.index().getLayout(view.directory().getId()).getPartition(name),
                    transaction -> addDirectory(transaction, view, name, number, childNames)));
  }

  /** Returns the end of the object key or common prefix that has the name at {@code startIndex}. */
  private static int getNameEnd(String key, int startIndex) {
    int slashIndex = key.indexOf('/', startIndex);
    return slashIndex < 0 ? key.length() : slashIndex + 1;
  }

  private void addDirectory(
      Transaction transaction,
      DirectoryView view,
      String name,
      long number,
      List<String> childNames) {
    SlotKey slot = view.getSlotKey(name);
    long id = DirectoryIds.create(number, /* backed= */ true, transaction.getPartition(slot));
    Entry.Builder entry = StoreView.toDirectory(view.getHiddenPrefix() + name).toBuilder();
    entry.getDirectoryBuilder().setDirectoryId(id);
    view.requireUnchanged(transaction, name);
    transaction.requireMerged(slot, true);
    transaction.putEntry(slot, entry.build());
    PathResolver.putLink(transaction, id, slot);
    for (String childName : childNames) {
      var child = new SlotKey(id, childName);
      transaction.putTombstone(child, view.getSlot(name).getRemoval());
      recorder.addSlotTask(transaction, child, Duration.ZERO);
    }
  }
}
