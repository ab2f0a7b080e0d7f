package io.listguard.server.listing;

import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.Position;
import io.listguard.server.transaction.DirectoryRead;
import io.listguard.server.transaction.Index;
import io.listguard.server.transaction.proto.NamedSlot;
import io.listguard.server.transaction.proto.Slot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads merged and store-only directories as of a timestamp T that precedes the store's answer, so
 * that all directories and pages of a listing can share T.
 *
 * <p>Invariant, the observation rule: the store is read between T and a later timestamp T1, and its
 * answer counts for a name only if the name's slot held nothing at any time from T to T1, and its
 * directory was not moved or deleted. A name whose slot was empty at T and written later existed at
 * T if and only if the first write adopted it, because a mutation adopts what the store has before
 * it changes a name. If the directory was imported by T1, those writes alone decide, because its
 * backing prefix may by then hold the files of another directory.
 */
final class MergedReader {
  /** How many listings of the maximum size may be in memory at once. */
  private static final int MAX_CONCURRENT_FULL_READS = 2;

  private final Scheduler scheduler;
  private final NamespaceService namespace;
  private final Index index;
  private final IndexScanner scanner;
  private final long maxStoreKeys;
  private final AtomicLong totalStoreKeyCount = new AtomicLong();

  MergedReader(
      Scheduler scheduler, NamespaceService namespace, IndexScanner scanner, long maxStoreKeys) {
    this.scheduler = scheduler;
    this.namespace = namespace;
    this.index = namespace.getIndex();
    this.scanner = scanner;
    this.maxStoreKeys = maxStoreKeys;
  }

  /**
   * Reads a path whose {@code location} at {@code timestamp} is not an authoritative directory.
   * Fails with {@code SNAPSHOT_EXPIRED} if the state at {@code timestamp} cannot be reconstructed.
   */
  CompletableFuture<PathContents> readPath(
      NamespacePath path, Location location, String namePrefix, long timestamp) {
    var read = new Read(path, location, namePrefix, timestamp);
    if (location instanceof Location.Directory found) {
      return read.releaseKeysAfter(read.mergeDirectory(found.directory()));
    }
    if (location instanceof Location.Unindexed unindexed) {
      return read.releaseKeysAfter(read.observeKey(unindexed.key()))
          .thenCompose(observed -> read.confirmObservation(observed, unindexed.boundary()));
    }
    return CompletableFuture.completedFuture(
        location instanceof Location.File file
            ? new PathContents.File(file.slot().getEntry())
            : new PathContents.Absent());
  }

  /** Returns whether {@code write} inserted the object or prefix that the store has at its name. */
  private static boolean isAdoption(IndexedDirectory directory, NamedSlot write) {
    String key = directory.getBackingPrefix() + write.getName();
    Entry entry = write.getSlot().getEntry();
    return entry.getFile().getObjectKey().equals(key)
        || (entry.getDirectory().getBackingPrefix().equals(key + "/")
            && entry.getDirectory().getRenameToken() == 0);
  }

  private final class Read {
    private final NamespacePath path;
    private final Location location;
    private final String namePrefix;
    private final long timestamp;
    private final Map<String, Child> children = new LinkedHashMap<>();
    private long storeKeyCount;

    Read(NamespacePath path, Location location, String namePrefix, long timestamp) {
      this.path = path;
      this.location = location;
      this.namePrefix = namePrefix;
      this.timestamp = timestamp;
    }

    CompletableFuture<PathContents> mergeDirectory(IndexedDirectory directory) {
      var range = new KeyRange(namePrefix, "");
      return listStore(directory.getBackingPrefix(), page -> addUnindexed(directory, page))
          .thenCompose(unused -> readLaterWrites(directory, null))
          .thenComposeAsync(later -> replaceWrittenNames(directory, later), scheduler)
          .thenCompose(
              unused -> scanner.openScan(directory.getId(), range, timestamp, Integer.MAX_VALUE))
          .thenCompose(scan -> scan.forEachChild(child -> children.put(child.getName(), child)))
          .thenApply(unused -> sortChildren());
    }

    private CompletableFuture<Void> replaceWrittenNames(
        IndexedDirectory directory, DirectoryRead later) {
      if (!later.merged()) {
        children.clear();
      }
      Map<String, Entry> adopted = new LinkedHashMap<>();
      for (NamedSlot write : later.changes()) {
        children.remove(write.getName());
        if (write.getName().startsWith(namePrefix) && isAdoption(directory, write)) {
          adopted.put(write.getName(), write.getSlot().getEntry());
        }
      }
      return addUnindexed(directory, adopted);
    }

    /** Adds those of {@code entries} whose slots held nothing at the timestamp. */
    private CompletableFuture<Void> addUnindexed(
        IndexedDirectory directory, Map<String, Entry> entries) {
      if (entries.isEmpty()) {
        return CompletableFuture.completedFuture(null);
      }
      return index
          .getDirectories()
          .getSlots(directory.getId(), entries.keySet(), timestamp, timestamp)
          .thenCompose(
              read -> {
                for (NamedSlot named : read.slots()) {
                  if (named.getSlot().getStateCase() != Slot.StateCase.STATE_NOT_SET) {
                    entries.remove(named.getName());
                  }
                }
                return addEntries(entries);
              });
    }

    private CompletableFuture<Void> addEntries(Map<String, Entry> entries) {
      return CompletableFuture.runAsync(
          () -> entries.forEach((name, entry) -> children.put(name, Child.of(name, entry))),
          scheduler);
    }

    /** Returns what the store alone shows at {@code key}. */
    CompletableFuture<PathContents> observeKey(String key) {
      return listStore(key + "/", this::addEntries)
          .thenCompose(
              unused ->
                  children.isEmpty()
                      ? lookUpKey(key)
                      : CompletableFuture.supplyAsync(this::sortChildren, scheduler));
    }

    private CompletableFuture<PathContents> lookUpKey(String key) {
      return namespace
          .getStoreView()
          .lookUp(key)
          .thenApply(
              found ->
                  found
                      .map(entry -> entry.hasFile() ? new PathContents.File(entry) : sortChildren())
                      .orElseGet(PathContents.Absent::new));
    }

    /** Returns {@code observed} unless the first unindexed name on the path has been written. */
    CompletableFuture<PathContents> confirmObservation(PathContents observed, Position boundary) {
      return readLaterWrites(boundary.parent(), boundary.name())
          .thenCompose(
              later ->
                  later.changes().isEmpty()
                      ? CompletableFuture.completedFuture(
                          later.merged() ? observed : new PathContents.Absent())
                      : readPath(
                          path,
                          followWrite(boundary, later.changes().get(0)),
                          namePrefix,
                          timestamp));
    }

    /** Returns the path's location at the timestamp, given the first later write of a component. */
    private Location followWrite(Position boundary, NamedSlot write) {
      if (!isAdoption(boundary.parent(), write)) {
        return new Location.Absent(/* underFile= */ false);
      }
      List<String> names = path.getNames();
      List<String> remaining = names.subList(boundary.toPath().getNames().size(), names.size());
      Entry entry = write.getSlot().getEntry();
      if (entry.hasFile()) {
        return remaining.isEmpty()
            ? new Location.File(boundary, write.getSlot())
            : new Location.Absent(/* underFile= */ true);
      }
      IndexedDirectory adopted = boundary.parent().resolveChild(boundary.name(), entry);
      return remaining.isEmpty()
          ? new Location.Directory(adopted)
          : new Location.Unindexed(
              new Position(adopted, remaining.get(0)),
              adopted.getBackingPrefix() + String.join("/", remaining));
    }

    /** Takes T1 and returns the first write after T of {@code name}, or of each name if null. */
    private CompletableFuture<DirectoryRead> readLaterWrites(
        IndexedDirectory directory, @Nullable String name) {
      return index
          .takeTimestamp()
          .thenCompose(later -> checkUnmoved(directory, later).thenApply(unused -> later))
          .thenCompose(
              later ->
                  index.getDirectories().getFirstWrites(directory.getId(), name, timestamp, later));
    }

    private CompletableFuture<Void> checkUnmoved(IndexedDirectory directory, long later) {
      return namespace
          .getPaths()
          .locate(directory.path(), later)
          .thenAccept(
              current -> {
                if (!(current instanceof Location.Directory found
                    && found.directory().getId() == directory.getId()
                    && found.directory().pathToken() == directory.pathToken())) {
                  throw new RequestException(
                      ErrorCode.SNAPSHOT_EXPIRED,
                      "Directory " + directory.path() + " was renamed or deleted while listed");
                }
              });
    }

    private CompletableFuture<Void> listStore(
        String prefix, Function<Map<String, Entry>, CompletableFuture<Void>> pageVisitor) {
      return namespace
          .getStoreView()
          .listChildren(
              prefix,
              namePrefix,
              page -> {
                countStoreKeys(page.size());
                return pageVisitor.apply(page).thenApply(unused -> true);
              });
    }

    private void countStoreKeys(int count) {
      storeKeyCount += count;
      long totalCount = totalStoreKeyCount.addAndGet(count);
      if (storeKeyCount > maxStoreKeys) {
        throw new RequestException(
            ErrorCode.LIMIT_EXCEEDED,
            "Directory %s has more than %d keys in the store; run 'listguard import' on it first"
                .formatted(path, maxStoreKeys));
      }
      if (totalCount > MAX_CONCURRENT_FULL_READS * maxStoreKeys) {
        throw new RequestException(
            ErrorCode.OVERLOADED, "Too many large merged listings are running; retry later");
      }
    }

    CompletableFuture<PathContents> releaseKeysAfter(CompletableFuture<PathContents> result) {
      return result.whenComplete((value, failure) -> totalStoreKeyCount.addAndGet(-storeKeyCount));
    }

    private PathContents sortChildren() {
      List<Child> sorted = new ArrayList<>(children.values());
      children.clear();
      sorted.sort(Child.KEY_ORDER);
      return new PathContents.Merged(location, sorted);
    }
  }
}
