package io.listguard.server.namespace;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.ValidInterval;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.ParentLink;
import io.listguard.server.index.proto.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Maps paths to directories and back.
 *
 * <p>Invariant: a cached directory entry is used at timestamp T only if it was written by T and the
 * move log shows that it has not been renamed or deleted since it was read. Other slots are in a
 * {@link SlotCache}. The same holds for each entry of a cached parent path, which saves a walk the
 * lookup of every name but the last.
 */
public final class PathResolver {
  private static final int MAX_CACHED_DIRECTORIES = 250_000;

  private static final int MAX_PARENT_BYTES = 16 << 20;
  private static final int BYTES_PER_PARENT = 300;
  private static final int BYTES_PER_PARENT_NAME = 100;

  private record CachedSlot(Slot slot, List<Long> directoryIds, ValidInterval validity) {}

  private record CachedParent(IndexedDirectory directory, ValidInterval validity) {
    int estimateBytes() {
      return BYTES_PER_PARENT
          + directory.pathIds().size() * BYTES_PER_PARENT_NAME
          + directory.path().toString().length() * Character.BYTES;
    }
  }

  private final Index index;
  private final SlotCache otherSlots;
  private final Cache<SlotKey, CachedSlot> cache =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_DIRECTORIES).executor(Runnable::run).build();

  private final Cache<NamespacePath, CachedParent> parents =
      Caffeine.newBuilder()
          .maximumWeight(MAX_PARENT_BYTES)
          .weigher((NamespacePath path, CachedParent parent) -> parent.estimateBytes())
          .executor(Runnable::run)
          .build();

  PathResolver(Index index) {
    this.index = index;
    this.otherSlots = new SlotCache(index);
  }

  public CompletableFuture<Location> locate(NamespacePath path, long timestamp) {
    CachedParent parent = path.isRoot() ? null : parents.getIfPresent(path.getParent());
    return parent != null && isCurrent(parent.validity(), parent.directory().pathIds(), timestamp)
        ? locateChild(path, parent.directory(), timestamp)
        : new Walk(path, timestamp).advance();
  }

  private boolean isCurrent(ValidInterval validity, List<Long> directoryIds, long timestamp) {
    // The move log is complete only up to the latest timestamp.
    return validity.getStart() <= timestamp
        && timestamp <= index.getLatestTimestamp()
        && validity.extendTo(timestamp, since -> areUnmoved(directoryIds, since));
  }

  private boolean areUnmoved(List<Long> directoryIds, long since) {
    for (int i = 0; i < directoryIds.size(); i++) {
      if (!index.isUnmoved(directoryIds.get(i), since)) {
        return false;
      }
    }
    return true;
  }

  private CompletableFuture<Location> locateChild(
      NamespacePath path, IndexedDirectory parent, long timestamp) {
    var position = new Position(parent, path.getName());
    return readSlot(position.toSlotKey(), timestamp)
        .thenApply(
            read ->
                read.slot().getEntry().hasDirectory()
                    ? new Location.Directory(parent.resolveChild(path, read.slot().getEntry()))
                    : toLocation(position, read, List.of(position.name())));
  }

  private CompletableFuture<SlotCache.CachedRead> readSlot(SlotKey key, long timestamp) {
    SlotCache.CachedRead known = findSlot(key, timestamp);
    return known != null ? CompletableFuture.completedFuture(known) : loadSlot(key, timestamp);
  }

  /** Returns the slot only if it holds a directory and is cached. */
  @Nullable Slot findDirectorySlot(SlotKey key, long timestamp) {
    CachedSlot cached = cache.getIfPresent(key);
    return cached != null && isCurrent(cached.validity(), cached.directoryIds(), timestamp)
        ? cached.slot()
        : null;
  }

  private SlotCache.@Nullable CachedRead findSlot(SlotKey key, long timestamp) {
    Slot directory = findDirectorySlot(key, timestamp);
    return directory != null
        ? new SlotCache.CachedRead(directory, /* merged= */ false)
        : otherSlots.findSlot(key, timestamp);
  }

  private CompletableFuture<SlotCache.CachedRead> loadSlot(SlotKey key, long timestamp) {
    return index
        .getDirectories()
        .getSlots(key.directoryId(), List.of(key.name()), timestamp, timestamp)
        .thenApply(
            read -> {
              Slot slot = read.slots().get(0).getSlot();
              if (slot.getEntry().hasDirectory()) {
                cache.put(
                    key,
                    new CachedSlot(
                        slot,
                        List.of(slot.getEntry().getDirectory().getDirectoryId()),
                        new ValidInterval(slot.getVersion(), timestamp)));
              } else {
                otherSlots.addSlot(key, read, timestamp);
              }
              return new SlotCache.CachedRead(slot, read.merged());
            });
  }

  /** {@code read} has no directory, and {@code remaining} starts with the name of its slot. */
  private static Location toLocation(
      Position position, SlotCache.CachedRead read, List<String> remaining) {
    Slot slot = read.slot();
    if (slot.hasEntry()) {
      return remaining.size() == 1 ? new Location.File(position, slot) : new Location.Absent(true);
    }
    return read.merged() && !slot.hasTombstone()
        ? new Location.Unindexed(
            position, position.parent().getBackingPrefix() + String.join("/", remaining))
        : new Location.Absent(false);
  }

  /** Resolves a path name by name, and caches its parent. */
  private final class Walk {
    private final NamespacePath path;
    private final long timestamp;
    private final List<Long> pathIds = new ArrayList<>();
    private Entry entry = IndexedDirectory.ROOT.entry();
    private long pathToken;
    private long renameTimeMillis;
    private long lastVersion;
    private final List<DirectoryEntry> pathEntries = new ArrayList<>();

    Walk(NamespacePath path, long timestamp) {
      this.path = path;
      this.timestamp = timestamp;
      if (path.startsWith(NamespacePath.HISTORY)) {
        entry = IndexedDirectory.HISTORY.entry();
        pathIds.addAll(IndexedDirectory.HISTORY.pathIds());
        pathEntries.addAll(IndexedDirectory.HISTORY.pathEntries());
      }
    }

    CompletableFuture<Location> advance() {
      List<String> names = path.getNames();
      while (pathIds.size() < names.size() - 1) {
        var key = new SlotKey(entry.getDirectory().getDirectoryId(), names.get(pathIds.size()));
        SlotCache.CachedRead known = findSlot(key, timestamp);
        if (known == null) {
          return loadSlot(key, timestamp)
              .thenCompose(read -> descend(read) ? advance() : endWalk(read));
        }
        if (!descend(known)) {
          return endWalk(known);
        }
      }
      IndexedDirectory directory = getDirectory();
      if (pathIds.size() == names.size()) {
        return CompletableFuture.completedFuture(new Location.Directory(directory));
      }
      parents.put(
          directory.path(), new CachedParent(directory, new ValidInterval(lastVersion, timestamp)));
      return locateChild(path, directory, timestamp);
    }

    private CompletableFuture<Location> endWalk(SlotCache.CachedRead read) {
      List<String> remaining = path.getNames().subList(pathIds.size(), path.getNames().size());
      return CompletableFuture.completedFuture(
          toLocation(new Position(getDirectory(), remaining.get(0)), read, remaining));
    }

    /** Returns false, without an effect, unless {@code read} has a directory. */
    private boolean descend(SlotCache.CachedRead read) {
      Slot slot = read.slot();
      if (!slot.getEntry().hasDirectory()) {
        return false;
      }
      renameTimeMillis =
          IndexedDirectory.addRenameTime(
              renameTimeMillis, entry.getDirectory().getDirectoryId(), slot.getEntry());
      entry = slot.getEntry();
      lastVersion = Math.max(lastVersion, slot.getVersion());
      pathIds.add(entry.getDirectory().getDirectoryId());
      pathToken += entry.getDirectory().getRenameToken();
      pathEntries.add(entry.getDirectory());
      return true;
    }

    private IndexedDirectory getDirectory() {
      return new IndexedDirectory(
          path.getAncestor(pathIds.size()),
          entry,
          ImmutableList.copyOf(pathIds),
          pathToken,
          ImmutableList.copyOf(pathEntries),
          renameTimeMillis);
    }
  }

  /**
   * Finds the path of a directory that was created by {@code timestamp}. An empty result is final:
   * the directory or an ancestor is deleted. Fails with a {@link ConflictException} if one of them
   * was renamed after {@code timestamp}.
   */
  public CompletableFuture<Optional<IndexedDirectory>> findDirectory(
      long directoryId, long timestamp) {
    return readLinks(directoryId, timestamp)
        .thenCompose(
            links -> {
              NamespacePath path = findRootPath(getTopmostId(directoryId, links));
              if (path == null) {
                // Links are not versioned. Nothing moves under a deleted directory, so a second
                // read that
                // finds the same links proves that they were in place when it was deleted.
                return index
                    .takeTimestamp()
                    .thenCompose(later -> readLinks(directoryId, later))
                    .thenApply(
                        reread -> {
                          if (!reread.equals(links)) {
                            throw new ConflictException("Directory " + directoryId + " has moved");
                          }
                          return Optional.empty();
                        });
              }

              for (ParentLink link : Lists.reverse(links)) {
                path = path.resolve(link.getName());
              }
              return locate(path, timestamp)
                  .thenApply(
                      location -> {
                        if (location instanceof Location.Directory found
                            && found.directory().getId() == directoryId) {
                          return Optional.of(found.directory());
                        }
                        throw new ConflictException("Directory " + directoryId + " has moved");
                      });
            });
  }

  /** Returns the path of a directory that exists without an entry and a parent link. */
  public static @Nullable NamespacePath findRootPath(long directoryId) {
    return directoryId == DirectoryIds.ROOT
        ? NamespacePath.ROOT
        : directoryId == DirectoryIds.HISTORY ? NamespacePath.HISTORY : null;
  }

  /** Follows parent links up to a root or to a deleted directory. */
  private CompletableFuture<List<ParentLink>> readLinks(long directoryId, long timestamp) {
    List<ParentLink> links = new ArrayList<>();
    return Futures.repeatWhile(
            () -> {
              long id = getTopmostId(directoryId, links);
              if (findRootPath(id) != null) {
                return CompletableFuture.completedFuture(false);
              }
              return index
                  .getRow(DirectoryIds.getLinkPartition(id), getLinkKey(id), timestamp)
                  .thenApply(
                      row ->
                          row.isPresent()
                              && addLink(links, Rows.parse(ParentLink.parser(), row.get())));
            })
        .thenApply(unused -> links);
  }

  /** Concurrent renames, or a corrupt link, can lead back to an earlier link. */
  private static boolean addLink(List<ParentLink> links, ParentLink link) {
    if (links.contains(link)) {
      throw new ConflictException("The parent links of " + link.getName() + " form a cycle");
    }
    return links.add(link);
  }

  private static long getTopmostId(long directoryId, List<ParentLink> links) {
    return links.isEmpty() ? directoryId : links.get(links.size() - 1).getParentId();
  }

  public static void putLink(Transaction transaction, long directoryId, SlotKey slot) {
    var link = ParentLink.newBuilder().setParentId(slot.directoryId()).setName(slot.name()).build();
    transaction.putRow(
        DirectoryIds.getLinkPartition(directoryId), getLinkKey(directoryId), link.toByteString());
  }

  public static void deleteLink(Transaction transaction, long directoryId) {
    transaction.deleteRow(DirectoryIds.getLinkPartition(directoryId), getLinkKey(directoryId));
  }

  private static ByteString getLinkKey(long directoryId) {
    return Table.PARENT_LINK.newKey().add(directoryId).build();
  }
}
