package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.DirectoryEntry.MarkerState;
import io.listguard.protocol.wire.DirectoryHandle;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.common.Caller;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.index.proto.Slot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The slots that one attempt of a mutation depends on, read at one timestamp. Loading them also
 * makes the attempt's transaction conditional on them and on the paths to them.
 */
final class MutationInputs {
  /**
   * A lookup takes a LIST and a HEAD. With more unknown names than this in a merged directory, or
   * more renames than this in the mutation, the names share LIST requests.
   */
  private static final int MAX_STORE_LOOKUPS = 64;

  private static final int MAX_CONCURRENT_LISTS = 256;

  private static final int MAX_CONCURRENT_DIRECTORIES = 256;

  /** Below the minimum history retention. */
  private static final Duration MAX_REMOVAL_AGE = Duration.ofSeconds(55);

  /**
   * A name that the mutation reads or writes.
   *
   * @param usuallyAbsent whether a first attempt may assume, without a read, that it has no entry
   * @param needsEmptiness whether the mutation depends on a directory there being empty
   * @param missingParentCount the number of directories between {@code handle} and {@code path}
   */
  record Operand(
      NamespacePath path,
      DirectoryHandle handle,
      boolean usuallyAbsent,
      boolean needsEmptiness,
      int missingParentCount) {
    Operand(
        NamespacePath path, DirectoryHandle handle, boolean usuallyAbsent, boolean needsEmptiness) {
      this(path, handle, usuallyAbsent, needsEmptiness, /* missingParentCount= */ 0);
    }

    /** Returns the name on {@code path} that is in the directory of {@code handle}. */
    Operand toChildOfHandle() {
      return missingParentCount == 0
          ? this
          : new Operand(
              path.getAncestor(path.getNames().size() - missingParentCount),
              handle,
              /* usuallyAbsent= */ true,
              /* needsEmptiness= */ false);
    }
  }

  private final Index index;
  private final PathResolver paths;
  private final Overlay overlay;
  private final StoreView store;
  private final NamespaceListener listener;
  private final Transaction transaction;
  private final long timestamp;
  private final Map<NamespacePath, IndexedDirectory> parents = new ConcurrentHashMap<>();
  private final Map<SlotKey, Entry> entries = new ConcurrentHashMap<>();
  private final Map<Long, List<String>> observedNames = new ConcurrentHashMap<>();
  private final Map<IndexedDirectory, Map<String, Entry>> unadoptedFiles =
      Collections.synchronizedMap(new LinkedHashMap<>());
  private final Set<Long> mergedDirectoryIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> emptyDirectoryIds = ConcurrentHashMap.newKeySet();

  private final Removal.Kind emptyRemovalKind;
  private final ObservedAbsences absences;
  private final EarlyLookups earlyLookups;
  private final Map<SlotKey, EarlyLookups.Lookup> takenLookups = new ConcurrentHashMap<>();

  /** Set for a mutation that is large enough to share LIST requests. */
  private @Nullable ConcurrencyLimiter listLimiter;

  private Caller caller = Caller.NONE;
  private boolean hasManyOperands;

  /** {@code emptyRemovalKind} is how the mutation removes a directory that must be empty. */
  MutationInputs(
      NamespaceService namespace,
      NamespaceListener listener,
      Removal.Kind emptyRemovalKind,
      Transaction transaction,
      long timestamp,
      ObservedAbsences absences) {
    this.absences = absences;
    this.earlyLookups = namespace.getEarlyLookups();
    this.listener = listener;
    this.emptyRemovalKind = emptyRemovalKind;
    this.index = namespace.getIndex();
    this.paths = namespace.getPaths();
    this.overlay = namespace.getOverlay();
    this.store = namespace.getStoreView().forMutation();
    this.transaction = transaction;
    this.timestamp = timestamp;
  }

  /** In a {@code firstAttempt}, names that are usually absent are left to the commit to check. */
  CompletableFuture<Void> load(List<Operand> operands, boolean firstAttempt, Caller caller) {
    this.caller = caller;
    if (operands.size() > MAX_STORE_LOOKUPS) {
      listLimiter = new ConcurrencyLimiter(index.getScheduler(), MAX_CONCURRENT_LISTS);
      hasManyOperands = operands.size() > 2 * MAX_STORE_LOOKUPS;
    }
    // A plan that rests on an assumption must not adopt a file, because it may be refused after
    // all.
    boolean optimistic =
        firstAttempt
            && operands.stream()
                .noneMatch(operand -> DirectoryIds.isBacked(operand.handle().getDirectoryId()));
    return visitParents(
        paths,
        operands,
        timestamp,
        (location, group) -> loadDirectory(checkHandles(location, group), group, optimistic));
  }

  /**
   * Returns the slots of the operands whose parents exist. It ignores their handles, because the
   * caller's rights were checked only against the paths.
   */
  static CompletableFuture<List<SlotKey>> locateSlots(
      PathResolver paths, List<Operand> operands, long timestamp) {
    List<SlotKey> slots = Collections.synchronizedList(new ArrayList<>(operands.size()));
    return visitParents(
            paths,
            operands,
            timestamp,
            (location, group) -> {
              if (location instanceof Location.Directory found) {
                for (Operand operand : group) {
                  slots.add(new SlotKey(found.directory().getId(), operand.path().getName()));
                }
              }
              return CompletableFuture.completedFuture(null);
            })
        .thenApply(unused -> slots);
  }

  private static CompletableFuture<Void> visitParents(
      PathResolver paths,
      List<Operand> operands,
      long timestamp,
      BiFunction<Location, List<Operand>, CompletableFuture<Void>> visitor) {
    Map<NamespacePath, List<Operand>> byParent = new LinkedHashMap<>();
    for (Operand operand : operands) {
      byParent
          .computeIfAbsent(operand.path().getParent(), unused -> new ArrayList<>())
          .add(operand);
    }
    var groups =
        Iterables.partition(
                byParent.entrySet(),
                Math.max(1, Math.min(byParent.size(), MAX_CONCURRENT_DIRECTORIES)))
            .iterator();
    return Futures.repeatWhile(
        () ->
            Futures.mapAll(
                    groups.next(),
                    group ->
                        paths
                            .locate(group.getKey(), timestamp)
                            .thenCompose(location -> visitor.apply(location, group.getValue())))
                .thenApply(unused -> groups.hasNext()));
  }

  static IndexedDirectory checkHandles(Location location, List<Operand> operands) {
    if (location instanceof Location.Directory found) {
      IndexedDirectory parent = found.directory();
      boolean current = true;
      for (Operand operand : operands) {
        current &=
            operand.handle().getDirectoryId() == parent.getId()
                && operand.handle().getPathToken() == parent.pathToken();
      }
      if (current) {
        return parent;
      }
    }
    throw new RequestException(
        ErrorCode.DIRECTORY_MOVED,
        "Directory " + operands.get(0).path().getParent() + " was renamed or deleted");
  }

  private CompletableFuture<Void> loadDirectory(
      IndexedDirectory parent, List<Operand> operands, boolean optimistic) {
    parents.put(parent.path(), parent);
    // Several operands can have one name, but a slot has one condition. So a name is assumed to be
    // absent only if no operand needs its entry.
    Set<String> names = new LinkedHashSet<>();
    for (Operand operand : operands) {
      if (!optimistic || !operand.usuallyAbsent()) {
        names.add(operand.path().getName());
      }
    }
    synchronized (transaction) {
      transaction.requireUnmoved(parent.pathIds(), timestamp);
      for (Operand operand : operands) {
        if (!names.contains(operand.path().getName())) {
          transaction.requireNoEntry(new SlotKey(parent.getId(), operand.path().getName()));
        }
      }
      if (optimistic && operands.size() <= 2) {
        names.removeIf(
            name ->
                !needsEmptiness(operands, name)
                    && acceptCachedDirectory(new SlotKey(parent.getId(), name)));
      }
    }
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return index
        .getDirectories()
        .getSlots(parent.getId(), names, timestamp, timestamp)
        .thenCompose(read -> observeStore(parent, acceptSlots(parent, read), operands))
        .thenCompose(unused -> loadEmptiness(operands));
  }

  private static boolean needsEmptiness(List<Operand> operands, String name) {
    return operands.stream()
        .anyMatch(operand -> operand.needsEmptiness() && operand.path().getName().equals(name));
  }

  /** A task has resolved its directory before it renames it, which saves the commit a read. */
  private boolean acceptCachedDirectory(SlotKey key) {
    Slot slot = paths.findDirectorySlot(key, timestamp);
    if (slot != null) {
      acceptEntry(key, slot);
    }
    return slot != null;
  }

  private void acceptEntry(SlotKey key, Slot slot) {
    entries.put(key, slot.getEntry());
    transaction.requireVersion(key, slot.getVersion());
  }

  /** Returns the names about which only the store knows. */
  private List<String> acceptSlots(IndexedDirectory parent, DirectoryRead read) {
    if (read.merged()) {
      mergedDirectoryIds.add(parent.getId());
    }
    List<String> unindexedNames = new ArrayList<>();
    synchronized (transaction) {
      for (NamedSlot named : read.slots()) {
        var key = new SlotKey(parent.getId(), named.getName());
        Slot slot = named.getSlot();
        if (slot.hasEntry()) {
          acceptEntry(key, slot);
        } else if (slot.hasTombstone() || !read.merged()) {
          transaction.requireNoEntry(key);
        } else {
          unindexedNames.add(key.name());
          takenLookups.computeIfAbsent(key, earlyLookups::takeLookup);
          transaction.requireEmptySince(
              key, absences.getObservationStart(key, getLookupStart(key)));
        }
      }
    }
    if (!unindexedNames.isEmpty()) {
      observedNames.put(parent.getId(), unindexedNames);
    }
    return unindexedNames;
  }

  /** Returns a timestamp that precedes this attempt's answers of the store about {@code slot}. */
  private long getLookupStart(SlotKey slot) {
    EarlyLookups.Lookup lookup = takenLookups.get(slot);
    return lookup == null ? timestamp : Math.min(timestamp, lookup.timestamp());
  }

  private long getEarliestLookupStart() {
    return takenLookups.keySet().stream().map(this::getLookupStart).reduce(timestamp, Math::min);
  }

  /** Applies the observation rule for a refusal, which is logged without any conditions. */
  CompletableFuture<Void> confirmObservations() {
    return Futures.runAll(
        observedNames.entrySet(),
        observed ->
            overlay.confirmObservation(
                later ->
                    index
                        .getDirectories()
                        .getSlots(
                            observed.getKey(),
                            observed.getValue(),
                            absences.getEarliestStart(getEarliestLookupStart()),
                            later)));
  }

  /**
   * Finds those of {@code names} that the store has. A directory is adopted at once. A file waits
   * for {@link #adoptObservedFiles}, because an entry would no longer follow its producer's
   * changes.
   */
  private CompletableFuture<Void> observeStore(
      IndexedDirectory parent, List<String> names, List<Operand> operands) {
    if (names.isEmpty()) {
      return completedFuture(null);
    }
    StoreView view = store.forDirectory(parent);
    String prefix = parent.getBackingPrefix();
    Map<String, Entry> found = new ConcurrentSkipListMap<>();
    CompletableFuture<?> observed;
    if (listLimiter == null || (!hasManyOperands && names.size() <= MAX_STORE_LOOKUPS)) {

      observed =
          Futures.mapAll(
              names,
              name ->
                  lookUpKey(
                          view,
                          new SlotKey(parent.getId(), name),
                          prefix + name,
                          operands.stream().allMatch(Operand::usuallyAbsent))
                      .thenAccept(entry -> entry.ifPresent(value -> found.put(name, value))));
    } else {
      observed = view.findChildren(prefix, names, listLimiter, caller).thenAccept(found::putAll);
    }
    return observed.thenCompose(
        unused -> {
          Map<String, Entry> directories = Maps.filterValues(found, Entry::hasDirectory);
          if (!directories.isEmpty()) {
            return adoptAndRestart(Map.of(parent, directories));
          }
          if (!found.isEmpty()) {
            found.forEach((name, entry) -> entries.put(new SlotKey(parent.getId(), name), entry));
            unadoptedFiles.put(parent, found);
          }
          return completedFuture(null);
        });
  }

  /** HEAD finds a direct write that LIST does not show yet. An exclusive key has none. */
  private CompletableFuture<Optional<Entry>> lookUpKey(
      StoreView view, SlotKey slot, String key, boolean usuallyAbsent) {
    return listener
        .readModes()
        .thenCompose(
            modes ->
                modes.getKeyMode(key, listener.estimateStoreTime()) == DirectoryMode.EXCLUSIVE
                    ? absences.lookUpUnlessAbsent(
                        slot, getLookupStart(slot), () -> lookUpExclusiveKey(view, slot, key))
                    : lookUpSharedKey(view, key, usuallyAbsent));
  }

  private CompletableFuture<Optional<Entry>> lookUpExclusiveKey(
      StoreView view, SlotKey slot, String key) {
    EarlyLookups.Lookup lookup = takenLookups.get(slot);
    return lookup == null ? view.lookUpFlat(key) : view.finishFlatLookup(key, lookup);
  }

  /** A key that is usually absent nearly always needs its HEAD, which then runs beside the LIST. */
  private static CompletableFuture<Optional<Entry>> lookUpSharedKey(
      StoreView view, String key, boolean usuallyAbsent) {
    CompletableFuture<Optional<Entry>> listed = view.lookUp(key);
    CompletableFuture<Optional<Entry>> earlyHead = usuallyAbsent ? view.findHead(key) : null;
    return listed.thenCompose(
        entry ->
            entry.isPresent()
                ? listed
                : Objects.requireNonNullElseGet(earlyHead, () -> view.findHead(key)));
  }

  /**
   * Adopts the files that only the store has, if there are any, after which the mutation starts
   * again.
   */
  CompletableFuture<Void> adoptObservedFiles() {
    return unadoptedFiles.isEmpty() ? completedFuture(null) : adoptAndRestart(unadoptedFiles);
  }

  private CompletableFuture<Void> adoptAndRestart(
      Map<IndexedDirectory, Map<String, Entry>> childrenByParent) {
    return Futures.runAll(
            childrenByParent.entrySet(),
            children ->
                overlay.adoptNow(children.getKey(), children.getValue(), getEarliestLookupStart()))
        .thenRun(
            () -> {
              absences.keepForNextAttempt();
              throw new ConflictException("A name was adopted from the store");
            });
  }

  private CompletableFuture<Void> loadEmptiness(List<Operand> operands) {
    List<IndexedDirectory> directories = new ArrayList<>();
    for (Operand operand : operands) {
      if (operand.needsEmptiness()) {
        Position position = getPosition(operand.path());
        Entry entry = getEntry(position);
        if (entry != null && entry.hasDirectory()) {
          directories.add(position.parent().resolveChild(position.name(), entry));
        }
      }
    }
    return Futures.runAll(
        directories,
        directory ->
            isRemovable(directory)
                .thenAccept(
                    removable -> {
                      if (removable) {
                        emptyDirectoryIds.add(directory.getId());
                        synchronized (transaction) {
                          transaction.requireUnchanged(directory.getId(), timestamp);
                        }
                      }
                    }));
  }

  private CompletableFuture<Boolean> isRemovable(IndexedDirectory directory) {
    DirectoryEntry entry = directory.entry().getDirectory();
    Removal.Kind kind = getEmptyRemovalKind(entry);
    if (kind == Removal.Kind.EMPTIED_PARENT && entry.getMarkerState() == MarkerState.MARKED) {
      return completedFuture(false);
    }
    return overlay
        .isEmpty(directory, timestamp)
        .thenCompose(
            empty ->
                empty && DirectoryIds.isBacked(directory.getId())
                    ? listener
                        .hasProtectedMarker(directory, kind, timestamp)
                        .thenApply(found -> !found)
                    : completedFuture(empty));
  }

  Removal.Kind getEmptyRemovalKind(DirectoryEntry directory) {
    return emptyRemovalKind == Removal.Kind.EMPTIED_PARENT
            && directory.getMarkerState() == MarkerState.MARKER_DELETED
        ? Removal.Kind.EMPTY_DIRECTORY
        : emptyRemovalKind;
  }

  /** Lets later steps of the mutation write in a directory that it creates. */
  void addParent(IndexedDirectory created) {
    parents.put(created.path(), created);
  }

  Position getPosition(NamespacePath path) {
    return new Position(Objects.requireNonNull(parents.get(path.getParent())), path.getName());
  }

  @Nullable Entry getEntry(Position position) {
    return entries.get(position.toSlotKey());
  }

  /** Writes an entry, so that later steps of the mutation see it. */
  void setEntry(Position position, Entry entry) {
    entries.put(position.toSlotKey(), entry);
    transaction.putEntry(position.toSlotKey(), entry);
  }

  void setTombstone(Position position, Removal removal) {
    entries.remove(position.toSlotKey());
    transaction.putTombstone(position.toSlotKey(), removal);
  }

  /**
   * Returns whether one of {@code names} in an empty directory has a tombstone, or was written
   * within {@link #MAX_REMOVAL_AGE} and after any split. A prune is such a write.
   */
  CompletableFuture<Boolean> hasRecentRemoval(DirectoryEntry directory, List<String> names) {
    long directoryId = directory.getDirectoryId();
    long epoch = index.getLayout(directoryId).rewindTo(timestamp).epoch();
    long changedSince = Math.max(epoch, timestamp - MAX_REMOVAL_AGE.toNanos());
    return index
        .getDirectories()
        .getSlots(directoryId, names, changedSince, timestamp)
        .thenApply(
            read ->
                !read.changes().isEmpty()
                    || read.slots().stream().anyMatch(named -> named.getSlot().hasTombstone()));
  }

  /** Requires that the mutation has read a slot of that directory. */
  boolean isMerged(long directoryId) {
    return mergedDirectoryIds.contains(directoryId);
  }

  /** Returns whether {@code parent} shows what producers write under its own path. */
  boolean showsDirectWrites(IndexedDirectory parent) {
    return mergedDirectoryIds.contains(parent.getId())
        && parent.getCutoffSecond() == StoreRecords.NO_CUTOFF;
  }

  boolean isEmpty(DirectoryEntry directory) {
    return emptyDirectoryIds.contains(directory.getDirectoryId());
  }
}
