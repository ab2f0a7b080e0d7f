package io.listguard.server.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.common.Caller;
import io.listguard.server.index.common.MemoryBudget;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.DirectoryReader;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.Position;
import io.listguard.server.namespace.StoreTree;
import io.listguard.server.namespace.StoreView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads merged and store-only directories as of a timestamp T that precedes the store's answer, so
 * that all directories and pages of a listing can share T.
 *
 * <p>Invariant, the observation rule: the store is read between T and a later timestamp T1, and its
 * answer counts for a name only if the name's slot held nothing at any time from T to T1. A renamed
 * or deleted directory keeps its backing prefix, which is held until its import. A name whose slot
 * was empty at T and written later existed at T if and only if the first write adopted it, because
 * a mutation adopts what the store has before it changes a name. If the directory was imported by
 * T1, those writes alone decide, because its backing prefix may by then hold the files of another
 * directory.
 */
final class MergedReader {
  static final int NO_WINDOW = 0;

  /** A child, its name and their map entry. */
  private static final int HEAP_BYTES_PER_CHILD = 350;

  /** With more names from the store, scanning the tombstones is cheaper than a lookup of each. */
  private static final int MAX_LOOKED_UP_NAMES = 2048;

  private static final int TOMBSTONE_PAGE_SIZE = 16_384;

  private final Scheduler scheduler;
  private final NamespaceService namespace;
  private final Index index;
  private final IndexScanner scanner;
  private final StoreScanner storeScanner;
  private final long maxStoreKeys;
  private final MemoryBudget budget;

  MergedReader(
      Scheduler scheduler,
      NamespaceService namespace,
      IndexScanner scanner,
      long maxStoreKeys,
      MemoryBudget budget) {
    this.budget = budget;
    this.scheduler = scheduler;
    this.namespace = namespace;
    this.index = namespace.getIndex();
    this.scanner = scanner;
    this.storeScanner = new StoreScanner(scheduler);
    this.maxStoreKeys = maxStoreKeys;
  }

  /**
   * Reads a path whose {@code location} at {@code timestamp} is not an authoritative directory.
   * Fails with {@code SNAPSHOT_EXPIRED} if the state at {@code timestamp} cannot be reconstructed.
   *
   * @param windowSize about how many keys to read from the start of {@code range}, or {@link
   *     #NO_WINDOW} for all that have its name prefix
   */
  CompletableFuture<PathContents> readPath(
      NamespacePath path,
      Location location,
      KeyRange range,
      int windowSize,
      long timestamp,
      boolean recursive,
      Caller caller) {
    var read = new Read(path, range, windowSize, timestamp, caller);
    read.recursive = recursive;
    return read.run(location);
  }

  /** As {@link #readPath}, but the store has shown {@code tree} after {@code timestamp}. */
  CompletableFuture<PathContents> readObserved(
      NamespacePath path,
      Location location,
      StoreTree tree,
      int windowSize,
      long timestamp,
      Caller caller) {
    var read = new Read(path, KeyRange.ALL, windowSize, timestamp, caller);
    read.observedTree = tree;
    return read.run(location);
  }

  /**
   * Applies the observation rule to what the store has shown before this call under the children of
   * a directory whose slots held nothing at {@code timestamp}. The result accepts the names for
   * which that answer counts.
   */
  CompletableFuture<Predicate<String>> findUnwrittenNames(
      NamespacePath path, Location location, long timestamp) {
    var read = new Read(path, KeyRange.ALL, NO_WINDOW, timestamp, Caller.NONE);
    if (location instanceof Location.Directory found) {
      return read.readLaterWrites(found.directory(), null)
          .thenApplyAsync(
              writes -> {
                Set<String> written =
                    writes.changes().stream().map(NamedSlot::getName).collect(Collectors.toSet());
                return name -> writes.merged() && !written.contains(name);
              },
              scheduler);
    }
    if (!(location instanceof Location.Unindexed unindexed)) {
      return completedFuture(name -> false);
    }
    Position boundary = unindexed.boundary();
    return read.readLaterWrites(boundary.parent(), boundary.name())
        .thenComposeAsync(
            writes ->
                writes.changes().isEmpty()
                    ? completedFuture(name -> writes.merged())
                    : findUnwrittenNames(
                        path, read.followWrite(boundary, writes.changes().get(0)), timestamp),
            scheduler);
  }

  /**
   * Returns the location of {@code path} at {@code timestamp}, with the entries that its
   * directories have got by adoption since.
   */
  CompletableFuture<Location> followAdoptions(
      NamespacePath path, Location location, long timestamp) {
    if (!(location instanceof Location.Unindexed unindexed)) {
      return CompletableFuture.completedFuture(location);
    }
    var read = new Read(path, new KeyRange("", ""), NO_WINDOW, timestamp, Caller.NONE);
    Position boundary = unindexed.boundary();
    return read.readLaterWrites(boundary.parent(), boundary.name())
        .thenCompose(
            later ->
                later.changes().isEmpty()
                    ? CompletableFuture.completedFuture(location)
                    : followAdoptions(
                        path, read.followWrite(boundary, later.changes().get(0)), timestamp));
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
    private final String namePrefix;
    private final KeyRange range;
    private final int windowSize;
    private final long timestamp;
    private final Caller caller;
    private final Map<String, Child> children = new LinkedHashMap<>();
    private final MemoryBudget.Account memory = budget.openAccount();
    private @Nullable StoreTree observedTree;
    private boolean recursive;
    private boolean storeListed;
    private long storeKeyCount;
    private Optional<String> endKey = Optional.empty();

    Read(NamespacePath path, KeyRange range, int windowSize, long timestamp, Caller caller) {
      this.path = path;
      this.namePrefix = range.namePrefix;
      this.range = windowSize == NO_WINDOW ? new KeyRange(namePrefix, "") : range;
      this.windowSize = windowSize;
      this.timestamp = timestamp;
      this.caller = caller;
    }

    CompletableFuture<PathContents> run(Location location) {
      return Futures.call(() -> readLocation(location))
          .whenComplete((value, failure) -> memory.close());
    }

    private CompletableFuture<PathContents> readLocation(Location location) {
      if (location instanceof Location.Directory found) {
        IndexedDirectory directory = found.directory();
        return listStore(directory, directory.getBackingPrefix())
            .thenCompose(unused -> readLaterWrites(directory, null))
            .thenAcceptAsync(later -> replaceWrittenNames(directory, later), scheduler)
            .thenCompose(unused -> replaceIndexedNames(directory.getId()))
            .thenApplyAsync(unused -> sortChildren(location), scheduler);
      }
      if (location instanceof Location.Unindexed unindexed) {
        return observeKey(unindexed)
            .thenCompose(observed -> confirmObservation(observed, unindexed.boundary()));
      }
      return CompletableFuture.completedFuture(
          location instanceof Location.File file
              ? new PathContents.File(file.slot().getEntry())
              : new PathContents.Absent());
    }

    private void replaceWrittenNames(IndexedDirectory directory, DirectoryRead later) {
      if (!later.merged()) {
        children.clear();
      }
      for (NamedSlot write : later.changes()) {
        children.remove(write.getName());
        if (write.getName().startsWith(namePrefix) && isAdoption(directory, write)) {
          children.put(write.getName(), Child.of(write));
        }
      }
    }

    /** Lets the index decide each name whose slot held something at the timestamp. */
    private CompletableFuture<Void> replaceIndexedNames(long directoryId) {
      int entryLimit = windowSize == NO_WINDOW ? Integer.MAX_VALUE : windowSize;
      return removeIndexedNames(directoryId)
          .thenCombineAsync(
              scanner.openScan(
                  directoryId, range, /* includeEtags= */ true, timestamp, entryLimit, caller),
              (unused, scan) -> scan,
              scheduler)
          .thenCompose(
              scan ->
                  windowSize == NO_WINDOW
                      ? scan.forEachChild(this::putChild)
                      : Futures.repeatWhile(() -> addFirstBatch(scan)));
    }

    private void putChild(Child child) {
      memory.charge(HEAP_BYTES_PER_CHILD);
      children.put(child.getName(), child);
    }

    /**
     * Ends the window with the first batch that has entries. Returns whether that is a later one.
     */
    private CompletableFuture<Boolean> addFirstBatch(IndexScanner.Scan scan) {
      List<Child> batch = scan.getBatch();
      batch.forEach(this::putChild);
      if (scan.hasNextBatch()) {
        if (batch.isEmpty()) {
          return scan.readNextBatch(windowSize).thenApply(unused -> true);
        }
        String batchEnd = new String(batch.get(batch.size() - 1).entry().key(), UTF_8) + '\0';
        endKey =
            Optional.of(endKey.filter(end -> Rows.compareText(end, batchEnd) < 0).orElse(batchEnd));
      }
      return CompletableFuture.completedFuture(false);
    }

    /** A window looks up every name, because an entry of another type may sort outside it. */
    private CompletableFuture<Void> removeIndexedNames(long directoryId) {
      DirectoryReader directories = index.getDirectories();
      if (windowSize != NO_WINDOW || children.size() <= MAX_LOOKED_UP_NAMES) {
        return directories
            .getSlots(directoryId, children.keySet(), timestamp, timestamp)
            .thenAccept(this::removeOccupiedNames);
      }
      return directories.scan(
          directoryId,
          /* tombstones= */ true,
          TOMBSTONE_PAGE_SIZE,
          timestamp,
          page -> {
            removeOccupiedNames(page);
            return true;
          });
    }

    private void removeOccupiedNames(DirectoryRead read) {
      for (NamedSlot named : read.slots()) {
        if (named.getSlot().hasTombstone() || named.getSlot().hasEntry()) {
          children.remove(named.getName());
        }
      }
    }

    /** Returns what the store alone shows at {@code location}. */
    private CompletableFuture<PathContents> observeKey(Location.Unindexed location) {
      return listStore(location.boundary().parent(), location.key() + "/")
          .thenCompose(
              unused ->
                  children.isEmpty()
                      ? lookUpKey(location)
                      : CompletableFuture.supplyAsync(() -> sortChildren(location), scheduler));
    }

    private CompletableFuture<PathContents> lookUpKey(Location.Unindexed location) {
      return namespace
          .getStoreView()
          .forDirectory(location.boundary().parent())
          .withSnapshot(timestamp)
          .lookUp(location.key())
          .thenApply(
              found ->
                  found
                      .map(
                          entry ->
                              entry.hasFile()
                                  ? new PathContents.File(entry)
                                  : sortChildren(location))
                      .orElseGet(PathContents.Absent::new));
    }

    /** Returns {@code observed} unless the first unindexed name on the path has been written. */
    private CompletableFuture<PathContents> confirmObservation(
        PathContents observed, Position boundary) {
      return readLaterWrites(boundary.parent(), boundary.name())
          .thenCompose(
              later ->
                  later.changes().isEmpty()
                      ? CompletableFuture.completedFuture(
                          later.merged() ? observed : new PathContents.Absent())
                      : readLocation(followWrite(boundary, later.changes().get(0))));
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
          .thenCompose(
              later ->
                  new FirstWriteReader(index, directory.getId(), name)
                      .readInterval(timestamp, later));
    }

    /** An adoption does not change the path's prefix, so one answer serves all its locations. */
    private CompletableFuture<Void> listStore(IndexedDirectory directory, String prefix) {
      if (storeListed) {
        return CompletableFuture.completedFuture(null);
      }
      storeListed = true;
      if (observedTree != null) {
        addStoreEntries(observedTree.toChildren());
        return completedFuture(null);
      }
      StoreView store = namespace.getStoreView().forDirectory(directory).withSnapshot(timestamp);
      Consumer<ListPage> visitor = page -> addStoreEntries(StoreView.getChildren(prefix, page));
      return windowSize == NO_WINDOW
          ? storeScanner.visitPages(
              request -> listPage(store, request), prefix + namePrefix, visitor, caller)
          : new StoreWindow(
                  request -> listPage(store, request).thenApplyAsync(page -> page, scheduler),
                  prefix,
                  range,
                  visitor)
              .visitPages(windowSize)
              .thenAccept(end -> endKey = end);
    }

    private CompletableFuture<ListPage> listPage(StoreView store, ListRequest request) {
      return caller
          .runStoreRequest(
              () -> {
                caller.checkActive();
                return recursive ? store.listTreePage(request) : store.listPage(request);
              })
          .thenApply(
              page -> {
                caller.chargeStoreRequest(page.getKeyCount());
                return page;
              });
    }

    private synchronized void addStoreEntries(Map<String, Entry> entries) {
      int previousCount = children.size();
      entries.forEach(
          (name, entry) -> {
            // The suffix of a legacy marker can match where the directory's name does not.
            if (name.startsWith(namePrefix)
                && (entry.hasDirectory() || !children.containsKey(name))) {
              children.put(name, Child.of(name, entry));
            }
          });
      countStoreKeys(children.size() - previousCount);
    }

    private void countStoreKeys(int count) {
      storeKeyCount += count;

      if (storeKeyCount > maxStoreKeys) {
        throw new RequestException(
            ErrorCode.LIMIT_EXCEEDED,
            "Directory %s has more than %d keys in the store; run 'listguard import' on it first"
                .formatted(path, maxStoreKeys));
      }
      memory.charge((long) count * HEAP_BYTES_PER_CHILD);
    }

    private PathContents sortChildren(Location location) {
      List<Child> sorted = new ArrayList<>(children.values());
      sorted.removeIf(child -> range.startsAbove(child.entry().key()));
      endKey
          .map(end -> end.getBytes(UTF_8))
          .ifPresent(end -> sorted.removeIf(child -> child.compareKeyTo(end) >= 0));
      sorted.sort(Child.KEY_ORDER);
      boolean whole = range.firstKey.equals(namePrefix) && endKey.isEmpty();
      return new PathContents.Merged(location, sorted, whole, endKey.orElse(null));
    }
  }
}
