package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.DirectoryEntry.MarkerState;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.common.Caller;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.Removal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;

/**
 * Combines the index with the store for names in merged directories.
 *
 * <p>Invariant, the observation rule: what the store showed between timestamps T0 and T counts for
 * a name only if that name's slot held nothing at any time from T0 to T, in the same directory,
 * which is still merged at T. Otherwise a tombstone that is pruned between the two reads would let
 * a deleted file back in.
 */
public final class Overlay {
  private static final int EMPTINESS_PAGE_SIZE = 32;
  private static final int FIRST_EMPTINESS_KEY_COUNT = 8;

  /** No child has this name. */
  private static final String FENCE_NAME = ".";

  private final Index index;
  private final HistoryCache history;
  private final PathResolver paths;
  private final StoreView store;
  private final NamespaceListener listener;

  Overlay(
      Index index,
      PathResolver paths,
      StoreView store,
      HistoryCache history,
      NamespaceListener listener) {
    this.history = history;
    this.index = index;
    this.paths = paths;
    this.store = store;
    this.listener = listener;
  }

  /** Returns the entry at {@code path} as of {@code timestamp} or, if it is unindexed, later. */
  public CompletableFuture<Optional<Entry>> lookUp(NamespacePath path, long timestamp) {
    return lookUp(path, timestamp, Caller.NONE);
  }

  CompletableFuture<Optional<Entry>> lookUp(NamespacePath path, long timestamp, Caller caller) {
    return paths
        .locate(path, timestamp)
        .thenCompose(
            location -> {
              if (location instanceof Location.Unindexed unindexed) {
                // A LIST, and usually a HEAD.
                caller.chargeStoreRequest(1);
                caller.chargeStoreRequest(0);
                return lookUpInStore(unindexed)
                    .thenCompose(
                        observed ->
                            index
                                .takeTimestamp()
                                .thenCompose(
                                    later ->
                                        isStillUnindexed(path, unindexed, timestamp, later)
                                            .thenCompose(
                                                valid ->
                                                    valid
                                                        ? CompletableFuture.completedFuture(
                                                            observed)
                                                        : lookUp(path, later, caller))));
              }
              Entry entry = null;
              if (location instanceof Location.Directory found) {
                entry = found.directory().entry();
              } else if (location instanceof Location.File found) {
                entry = found.slot().getEntry();
              }
              return CompletableFuture.completedFuture(Optional.ofNullable(entry));
            });
  }

  private CompletableFuture<Optional<Entry>> lookUpInStore(Location.Unindexed unindexed) {
    StoreView view = store.forDirectory(unindexed.boundary().parent());
    return listener
        .readModes()
        .thenCompose(
            modes ->
                view.lookUp(
                    unindexed.key(),
                    modes.getKeyMode(unindexed.key(), listener.estimateStoreTime())));
  }

  /**
   * Returns whether what the store showed at or under {@code unindexed}, which was the location of
   * {@code path} at {@code since}, counts at {@code timestamp}.
   */
  public CompletableFuture<Boolean> isStillUnindexed(
      NamespacePath path, Location.Unindexed unindexed, long since, long timestamp) {
    SlotKey boundary = unindexed.boundary().toSlotKey();
    return paths
        .locate(path, timestamp)
        .thenCompose(
            location -> {
              if (!(location instanceof Location.Unindexed now
                  && now.boundary().toSlotKey().equals(boundary))) {
                return CompletableFuture.completedFuture(false);
              }
              return isMergedAndUnchanged(
                  index
                      .getDirectories()
                      .getSlots(
                          boundary.directoryId(), List.of(boundary.name()), since, timestamp));
            });
  }

  private static CompletableFuture<Boolean> isMergedAndUnchanged(
      CompletableFuture<DirectoryRead> read) {
    return Futures.recover(
        read.thenApply(result -> result.merged() && result.changes().isEmpty()),
        RequestException.class,
        failure -> {
          if (failure.getCode() != ErrorCode.SNAPSHOT_EXPIRED) {
            throw failure;
          }
          return CompletableFuture.completedFuture(false);
        });
  }

  /**
   * Adds entries to {@code transaction} for {@code children}, which the store showed after {@code
   * since}. The transaction conflicts if the observation rule fails for any of them. Returns the
   * entries, with their directory ids.
   */
  public CompletableFuture<List<Entry>> adopt(
      Transaction transaction, long directoryId, Map<String, Entry> children, long since) {
    int directoryCount = (int) children.values().stream().filter(Entry::hasDirectory).count();
    return index
        .allocateNumbers(directoryCount)
        .thenCombine(
            history.prepareImport(transaction, () -> findStoreParent(children.values())),
            (firstNumber, markImported) -> {
              List<Entry> adopted = new ArrayList<>();
              long number = firstNumber;
              for (Map.Entry<String, Entry> child : children.entrySet()) {
                var slot = new SlotKey(directoryId, child.getKey());
                Entry entry = markImported.apply(child.getValue());
                if (entry.hasDirectory()) {
                  long id =
                      DirectoryIds.create(
                          number++, /* backed= */ true, transaction.getPartition(slot));
                  entry =
                      entry.toBuilder()
                          .setDirectory(entry.getDirectory().toBuilder().setDirectoryId(id))
                          .build();
                  PathResolver.putLink(transaction, id, slot);
                }
                transaction.requireMerged(slot, true);
                transaction.requireEmptySince(slot, since);
                transaction.putEntry(slot, entry);
                listener.recordChange(transaction, new NamespaceChange.Adopted(slot, entry));
                adopted.add(entry);
              }
              return adopted;
            });
  }

  /** Returns the path that the keys of {@code siblings} have as their parent. */
  private static NamespacePath findStoreParent(Collection<Entry> siblings) {
    return siblings.stream()
        .findFirst()
        .map(
            entry ->
                entry.hasFile()
                    ? entry.getFile().getObjectKey()
                    : entry.getDirectory().getBackingPrefix())
        .map(key -> NamespacePath.parseInternal("/" + key).getParent())
        .orElse(NamespacePath.ROOT);
  }

  /**
   * Adopts {@code children} of a directory resolved at {@code since}, in their own transaction, and
   * returns their entries.
   */
  CompletableFuture<List<Entry>> adoptNow(
      IndexedDirectory directory, Map<String, Entry> children, long since) {
    Transaction transaction = index.beginTransaction();
    transaction.requireUnmoved(directory.pathIds(), since);
    return adopt(transaction, directory.getId(), children, since)
        .thenCompose(adopted -> transaction.commit().thenApply(unused -> adopted));
  }

  /**
   * Gives {@code path} and its ancestors entries if HEAD finds its object, which LIST may not show
   * yet. Returns the path's location.
   *
   * @param marker whether the object is the marker of a directory at {@code path}
   */
  public CompletableFuture<Location> adoptUnlisted(
      NamespacePath path, boolean marker, long timestamp) {
    return paths
        .locate(path, timestamp)
        .thenCompose(
            location -> {
              if (!(location instanceof Location.Unindexed unindexed)) {
                return completedFuture(location);
              }
              IndexedDirectory parent = unindexed.boundary().parent();
              String name = unindexed.boundary().name();
              return store
                  .forDirectory(parent)
                  .findHead(unindexed.key() + (marker ? "/" : ""))
                  .thenCompose(
                      found -> {
                        if (found.isEmpty()) {
                          return completedFuture(location);
                        }
                        Entry entry =
                            marker || !unindexed.boundary().toPath().equals(path)
                                ? StoreView.toDirectory(parent.getBackingPrefix() + name)
                                : found.get();
                        return Futures.recover(
                                adoptNow(parent, Map.of(name, entry), timestamp),
                                ConflictException.class,
                                conflict -> completedFuture(List.of()))
                            .thenCompose(unused -> index.takeTimestamp())
                            .thenCompose(later -> adoptUnlisted(path, marker, later));
                      });
            });
  }

  /**
   * Makes every adoption of {@code path} fail that rests on an earlier answer of the store. Returns
   * true if one has given it an entry already.
   */
  public CompletableFuture<Boolean> fenceAdoptions(NamespacePath path) {
    return index
        .takeTimestamp()
        .thenCompose(timestamp -> paths.locate(path, timestamp))
        .thenCompose(
            location -> {
              if (!(location instanceof Location.Unindexed unindexed)) {
                return completedFuture(location instanceof Location.File);
              }
              SlotKey boundary = unindexed.boundary().toSlotKey();
              return unindexed.boundary().toPath().equals(path)
                  ? writeFence(path, boundary)
                  : fenceSubtreeImport(path, boundary.directoryId());
            });
  }

  /** A directory is imported together with its subdirectories only if it has had no write. */
  private CompletableFuture<Boolean> fenceSubtreeImport(NamespacePath path, long directoryId) {
    long timestamp = index.getLatestTimestamp();
    return index
        .getDirectories()
        .getChanges(directoryId, timestamp, timestamp)
        .thenCompose(
            read -> {
              if (!read.merged()) {
                return fenceAdoptions(path);
              }
              return read.version() == 0
                  ? writeFence(path, new SlotKey(directoryId, FENCE_NAME))
                  : completedFuture(false);
            });
  }

  private CompletableFuture<Boolean> writeFence(NamespacePath path, SlotKey slot) {
    Transaction transaction = index.beginTransaction();
    transaction.requireMerged(slot, true);
    transaction.requireVersion(slot, 0);
    transaction.clearSlot(slot);
    return Futures.recover(
        transaction.commit().thenApply(unused -> false),
        ConflictException.class,
        conflict -> fenceAdoptions(path));
  }

  /**
   * Returns whether the directory was empty at {@code timestamp}. Fails with a {@link
   * ConflictException} if a merged directory changed while the store was read.
   */
  public CompletableFuture<Boolean> isEmpty(IndexedDirectory directory, long timestamp) {
    return index
        .getDirectories()
        .probeForEntry(directory.getId(), timestamp)
        .thenCompose(
            found ->
                found
                    ? CompletableFuture.completedFuture(false)
                    : scanForEmptiness(directory, timestamp));
  }

  /** Returns whether the directory at {@code location} has a marker even if it has children. */
  public CompletableFuture<Boolean> hasExplicitMarker(Location location, long timestamp) {
    if (location instanceof Location.Unindexed unindexed) {
      String key = unindexed.key() + "/";
      return store
          .forDirectory(unindexed.boundary().parent())
          .listPage(ListRequest.ofPrefix(key).withMaxKeys(1))
          .thenApply(page -> page.streamKeys().anyMatch(key::equals));
    }
    if (!(location instanceof Location.Directory found)) {
      return completedFuture(false);
    }
    DirectoryEntry entry = found.directory().entry().getDirectory();
    return entry.getMarkerState() == MarkerState.UNMARKED
            && DirectoryIds.isBacked(entry.getDirectoryId())
        ? listener
            .hasProtectedMarker(found.directory(), Removal.Kind.EMPTIED_PARENT, timestamp)
            .thenCompose(
                marked ->
                    marked
                        ? completedFuture(true)
                        : hadAdoptedMarker(found.directory())
                            .thenCombine(
                                listener.hasRemovedMarker(entry.getDirectoryId(), timestamp),
                                Boolean::logicalOr))
        : completedFuture(entry.getMarkerState() == MarkerState.MARKED);
  }

  /**
   * The row of a marker has no history, and a rename releases it after the directory's entry has
   * recorded it. So this reads the current entry, by its cached path unless that has changed.
   */
  private CompletableFuture<Boolean> hadAdoptedMarker(IndexedDirectory directory) {
    return index
        .takeTimestamp()
        .thenCompose(
            now ->
                paths
                    .locate(directory.path(), now)
                    .thenCompose(
                        location ->
                            location instanceof Location.Directory found
                                    && found.directory().getId() == directory.getId()
                                ? completedFuture(Optional.of(found.directory()))
                                : paths.findDirectory(directory.getId(), now)))
        .thenApply(
            current ->
                current.isPresent() && current.get().entry().getDirectory().getHadAdoptedMarker());
  }

  private CompletableFuture<Boolean> scanForEmptiness(IndexedDirectory directory, long timestamp) {
    var occupied = new AtomicBoolean();
    var merged = new AtomicBoolean();
    return index
        .getDirectories()
        .scan(
            directory.getId(),
            /* tombstones= */ false,
            EMPTINESS_PAGE_SIZE,
            timestamp,
            page -> {
              merged.set(page.merged());
              occupied.set(!page.slots().isEmpty());
              return !occupied.get();
            })
        .thenCompose(
            unused ->
                occupied.get() || !merged.get()
                    ? CompletableFuture.completedFuture(!occupied.get())
                    : isEmptyInStore(directory, timestamp));
  }

  private CompletableFuture<Boolean> isEmptyInStore(IndexedDirectory directory, long timestamp) {
    long id = directory.getId();
    var empty = new AtomicBoolean(true);
    String prefix = directory.getBackingPrefix();
    StoreView view = store.forMutation().forDirectory(directory);
    return ListPages.visit(
            // The filter may send a request for each common prefix, and the first child usually
            // decides.
            request ->
                view.listPage(
                    request.continuationToken() == null
                        ? request.withMaxKeys(FIRST_EMPTINESS_KEY_COUNT)
                        : request),
            ListRequest.ofDirectory(prefix),
            page ->
                index
                    .getDirectories()
                    .getSlots(
                        id, StoreView.getChildren(prefix, page).keySet(), timestamp, timestamp)
                    .thenApply(
                        read -> {
                          empty.set(
                              read.slots().stream()
                                  .allMatch(named -> named.getSlot().hasTombstone()));
                          return empty.get();
                        }))
        .thenCompose(
            unused ->
                confirmObservation(
                    later -> index.getDirectories().getChanges(id, timestamp, later)))
        .thenApply(unused -> empty.get());
  }

  /**
   * Runs {@code readChanges} at a new timestamp, and fails with a {@link ConflictException} unless
   * it finds a merged directory and no change.
   */
  CompletableFuture<Void> confirmObservation(
      LongFunction<CompletableFuture<DirectoryRead>> readChanges) {
    return index
        .takeTimestamp()
        .thenCompose(later -> isMergedAndUnchanged(readChanges.apply(later)))
        .thenAccept(
            unchanged -> {
              if (!unchanged) {
                throw new ConflictException("The directory has changed");
              }
            });
  }
}
