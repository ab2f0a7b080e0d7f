package io.listguard.server.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.rows.Removals;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.KeyAbsence;
import io.listguard.server.namespace.Position;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides each name of one directory from the backup and the bucket. Every directory finishes a
 * step before any starts the next, in the order of the methods here.
 *
 * <p>Invariant: a restored file refers to an object that the bucket has now, with the ETag that it
 * has now, and no other file refers to that object. A name that the backup hides gets an entry only
 * for an object that was written or imported after the backup.
 */
final class DirectoryRestore {
  private static final String SUCCESS_NAME = "_SUCCESS";

  /** What the backup and the bucket have at one name, apart from a directory. */
  private record Candidates(
      String name, @Nullable Entry file, ByteString removal, @Nullable ObjectSummary object) {}

  private final @Nullable DirectoryRestore parent;

  /** Its entry is empty if only the bucket has the directory. */
  private final BackupSlot slot;

  private final RestoredDirectory target;
  private final BucketContents bucket;
  private final Consumer<Difference> report;
  private final String backingPrefix;
  private final boolean inBackup;
  private final Set<String> markerKeysInBackup = new HashSet<>();
  private final Map<String, DirectoryRestore> subdirectories = new TreeMap<>();
  private final Map<String, Entry> files = new TreeMap<>();
  private final Map<String, ByteString> tombstones = new TreeMap<>();
  private final Map<String, ByteString> keptTombstones = new TreeMap<>();
  private final List<ObjectSummary> markers = new ArrayList<>();
  private final List<Candidates> displaced = new ArrayList<>();
  private final List<Candidates> withoutObject = new ArrayList<>();
  private final Map<String, Candidates> atSubdirectories = new LinkedHashMap<>();
  private final CompletableFuture<Void> comparison = new CompletableFuture<>();

  /** Computes the directory as the backup has it, on the first use. */
  private Supplier<IndexedDirectory> backedUp = () -> IndexedDirectory.ROOT;

  private boolean mergedInBackup;

  /** False for a prefix under a backing prefix that may have only objects from after the backup. */
  private boolean certainlyInBackup;

  private boolean emptyInBackup;
  private boolean finishedByWorker;
  private boolean inBucket;
  private boolean hasAdoptedMarker;

  /** Whether the reconciler had written, or was to write, a marker at the time of the backup. */
  private boolean neededOwnMarker;

  /**
   * Whether a file has the name of this directory or of an ancestor, and hides direct writers'
   * objects.
   */
  private boolean shadowed;

  /**
   * For a prefix that a merged directory hid in the backup, the removal that covers its older
   * objects. The old cluster would have merged it again after the prune, so it is restored as
   * merged.
   */
  private @Nullable ByteString coveringRemoval;

  private DirectoryRestore(
      @Nullable DirectoryRestore parent,
      BackupSlot slot,
      RestoredDirectory target,
      BucketContents bucket,
      Consumer<Difference> report) {
    Entry entry = slot.getEntry();
    this.parent = parent;
    this.slot = slot;
    this.target = target;
    this.bucket = bucket;
    this.report = report;
    backingPrefix = entry.getDirectory().getBackingPrefix();
    inBackup = entry.hasDirectory();
    // It has no pages if it existed only in the store.
    mergedInBackup = inBackup;
  }

  static DirectoryRestore openRoot(
      RestoredDirectory target, BucketContents bucket, Consumer<Difference> report) {
    BackupSlot slot = BackupSlot.newBuilder().setEntry(IndexedDirectory.ROOT.entry()).build();
    return new DirectoryRestore(null, slot, target, bucket, report);
  }

  DirectoryRestore getParent() {
    return requireNonNull(parent);
  }

  BackupSlot getSlot() {
    return slot;
  }

  /** Returns the slots from below the root down to this directory's. */
  List<BackupSlot> getPathSlots() {
    List<BackupSlot> slots = parent == null ? new ArrayList<>() : parent.getPathSlots();
    if (parent != null) {
      slots.add(slot);
    }
    return slots;
  }

  RestoredDirectory getTarget() {
    return target;
  }

  /**
   * Before its own comparison, the directory has only the legacy marker that its parent's found.
   */
  List<ObjectSummary> getMarkers() {
    return markers;
  }

  void addMarker(ObjectSummary marker) {
    markers.add(marker);
  }

  /** Returns the number of entries that the backup has under it. Must precede the comparison. */
  long countEntries() {
    return files.size()
        + subdirectories.values().stream().mapToLong(child -> 1 + child.countEntries()).sum();
  }

  DirectoryRestore addBackedUpSubdirectory(BackupSlot child) {
    return addSubdirectory(child.getName(), child.getEntry());
  }

  /** Passes each subdirectory on {@code page} to {@code visitor}, with its id in the backup. */
  void addPage(BackupPage page, BiConsumer<Long, DirectoryRestore> visitor) {
    mergedInBackup = page.getMerged();
    certainlyInBackup = true;
    hasAdoptedMarker |= page.getHasAdoptedMarker();
    markerKeysInBackup.addAll(page.getMarkerKeysList());
    for (BackupSlot child : page.getSlotsList()) {
      Entry entry = child.getEntry();
      if (entry.hasDirectory()) {
        visitor.accept(entry.getDirectory().getDirectoryId(), addBackedUpSubdirectory(child));
      } else if (entry.hasFile()) {
        files.put(child.getName(), entry);
        bucket.recordBackedUpFile(target.getPrefix() + child.getName());
      } else {
        // A removal relies on the ownership rows for the objects that it does not cover itself.
        tombstones.put(child.getName(), bucket.hasRows() ? child.getRemoval() : ByteString.EMPTY);
      }
    }
  }

  private DirectoryRestore addSubdirectory(String name, Entry entry) {
    Entry.Builder restoredEntry = entry.toBuilder();
    if (BackupWriter.hasLeftPrefix(entry.getDirectory())) {
      restoredEntry.getDirectoryBuilder().clearBackingPrefix();
    }
    return addSubdirectory(name, entry, restoredEntry.build());
  }

  private DirectoryRestore addSubdirectory(String name, Entry entry, Entry restoredEntry) {
    var subdirectory =
        new DirectoryRestore(
            this,
            BackupSlot.newBuilder().setName(name).setEntry(entry).build(),
            target.resolveChild(name, restoredEntry),
            bucket,
            report);
    subdirectory.shadowed = shadowed;
    subdirectory.backedUp = Suppliers.memoize(() -> backedUp.get().resolveChild(name, entry));
    subdirectories.put(name, subdirectory);
    return subdirectory;
  }

  /** Adds a subdirectory that only the bucket has. */
  private DirectoryRestore addNewSubdirectory(String name) {
    if (!keepsTombstones() || files.containsKey(name)) {
      return addSubdirectory(name, Entry.getDefaultInstance());
    }

    DirectoryRestore subdirectory =
        addSubdirectory(
            name, Entry.getDefaultInstance(), StoreView.toDirectory(target.getPrefix() + name));
    Removal removal = Rows.parse(Removal.parser(), getRemoval(name));
    subdirectory.coveringRemoval =
        (removal.getKind() == Removal.Kind.FILE || Removals.isNonRecursive(removal)
                ? removal.toBuilder().setKind(Removal.Kind.EMPTIED_PARENT).build()
                : removal)
            .toByteString();
    return subdirectory;
  }

  private ByteString getRemoval(String name) {
    return tombstones.getOrDefault(name, requireNonNullElse(coveringRemoval, ByteString.EMPTY));
  }

  private boolean keepsTombstones() {
    return staysMerged() || coveringRemoval != null;
  }

  /** Omits those that a worker has restored. */
  List<DirectoryRestore> getSubdirectories() {
    return subdirectories.values().stream().filter(child -> !child.finishedByWorker).toList();
  }

  private boolean hasSlot(String name) {
    return files.containsKey(name)
        || subdirectories.containsKey(name)
        || tombstones.containsKey(name);
  }

  private boolean isAdded(@Nullable ObjectSummary object) throws IOException {
    return object != null
        && (bucket.isImportedAfterBackup(object) || bucket.isWrittenAfterBackup(object))
        && (!shadowed || bucket.isWrittenByListGuard(object));
  }

  private boolean staysMerged() {
    return mergedInBackup && target.isBacked();
  }

  /**
   * Lists the directory's prefix, and decides the names that depend on no other directory. Returns
   * the subdirectories that have no pages in the backup.
   */
  List<DirectoryRestore> compareWithBucket() throws IOException {
    try {
      List<DirectoryRestore> discovered = compareLevel();
      comparison.complete(null);
      return discovered;
    } catch (IOException | RuntimeException e) {
      comparison.completeExceptionally(e);
      throw e;
    }
  }

  /** Waits for {@link #compareWithBucket} on another thread. Returns false if that has failed. */
  boolean awaitComparison() {
    return comparison.handle((unused, failure) -> failure == null).join();
  }

  /** Returns whether the comparison has left a name that only the later steps can decide. */
  boolean dependsOnOtherDirectories() {
    return emptyInBackup
        || !displaced.isEmpty()
        || !withoutObject.isEmpty()
        || atSubdirectories.values().stream().anyMatch(DirectoryRestore::hasFileOrObject);
  }

  private static boolean hasFileOrObject(Candidates candidates) {
    return candidates.file() != null || candidates.object() != null;
  }

  /**
   * Records that a worker has run every step of {@code subdirectory} and of all below it. It stays
   * in memory only if its name is still to be decided.
   */
  synchronized void recordWorkerRestore(DirectoryRestore subdirectory, boolean created)
      throws IOException {
    String name = subdirectory.slot.getName();
    subdirectory.finishedByWorker = true;
    if (created) {
      subdirectory.target.recordWorkerCreation();
      if (!hasFileOrObject(requireNonNull(atSubdirectories.get(name)))) {
        atSubdirectories.remove(name);
        subdirectories.remove(name);
      }
    }
  }

  private List<DirectoryRestore> compareLevel() throws IOException {
    List<DirectoryRestore> discovered = new ArrayList<>();
    boolean hadMarker = mergedInBackup && !staysMerged() && addBackingLevel(discovered);
    hasAdoptedMarker |= hadMarker;
    certainlyInBackup |= staysMerged() || hadMarker || !files.isEmpty();
    emptyInBackup =
        inBackup
            && files.isEmpty()
            && subdirectories.isEmpty()
            && (!mergedInBackup || hadMarker || !tombstones.isEmpty());
    neededOwnMarker = emptyInBackup && !hasAdoptedMarker && !target.isBacked();

    BucketContents.Level level = bucket.listLevel(target.getPrefix());
    level.marker().ifPresent(markers::add);
    if (markers.isEmpty() && markerKeysInBackup.contains(target.getPrefix())) {
      Optional.ofNullable(bucket.findUnlistedObject(target.getPrefix())).ifPresent(markers::add);
    }
    for (ObjectSummary marker : markers) {
      if (certainlyInBackup || isAdded(marker)) {
        target.createIfAbsent();
      }
    }
    // If its marker is gone, the directory was deleted or renamed.
    emptyInBackup &= !markerKeysInBackup.contains(target.getPrefix());
    Set<String> names = new TreeSet<>(files.keySet());
    List.of(
            subdirectories.keySet(),
            tombstones.keySet(),
            level.objects().keySet(),
            level.directoryNames())
        .forEach(names::addAll);
    for (String name : names) {
      ObjectSummary object = level.objects().get(name);
      if (object == null && files.containsKey(name)) {
        object = bucket.findUnlistedObject(target.getPrefix() + name);
      }
      if (staysMerged()
          && !hasSlot(name)
          && object != null
          && level.directoryNames().contains(name)
          && !bucket.isRemovedPrefix(target.getPrefix() + name + "/")) {
        // The directory would hide the object without a report.
        discovered.add(addSubdirectory(name, StoreView.toDirectory(target.getPrefix() + name)));
      }
      if (staysMerged() && !hasSlot(name)) {
        target.createIfAbsent();
        if (level.directoryNames().contains(name)) {
          bucket.addUncomparedPrefix(target.getPrefix() + name + "/");
          if (object != null) {
            new ShadowedObjectScanner(bucket).addIfShadowed(object);
          }
        }
        if (object != null && isAdded(object) && bucket.findUnreferenced(object.key()) == null) {
          reportDifference(Difference.Kind.ADDED, name, object.key());
        }
        continue;
      }
      if (level.directoryNames().contains(name)) {
        if (!subdirectories.containsKey(name)) {
          discovered.add(addNewSubdirectory(name));
        }
        DirectoryRestore subdirectory = requireNonNull(subdirectories.get(name));
        subdirectory.inBucket = true;
        Entry file = files.get(name);
        subdirectory.shadowed |= file != null && (object != null || needsCopy(name, file));
        Optional.ofNullable(level.legacyMarkers().get(name)).ifPresent(subdirectory.markers::add);
      }
      decideOrDefer(new Candidates(name, files.get(name), getRemoval(name), object));
    }
    files.clear();
    tombstones.clear();
    target.flushSlots();
    return discovered;
  }

  /**
   * Adds the children that the backing prefix gave a merged directory at the time of the backup.
   * Returns whether that prefix had a marker.
   */
  private boolean addBackingLevel(List<DirectoryRestore> discovered) throws IOException {
    BucketContents.Level level = bucket.listLevel(backingPrefix);
    for (String name : level.directoryNames()) {
      if (!hasSlot(name)) {
        discovered.add(addSubdirectory(name, StoreView.toDirectory(backingPrefix + name)));
      }
    }
    for (Map.Entry<String, ObjectSummary> child : level.objects().entrySet()) {
      if (!hasSlot(child.getKey()) && wasInDirectory(child.getValue())) {
        files.put(child.getKey(), FileLocator.toFile(child.getValue()));
      }
    }
    return level.marker().isPresent() && wasInDirectory(level.marker().get());
  }

  private boolean wasInDirectory(ObjectSummary backingObject) throws IOException {
    long cutoffSecond = backedUp.get().getCutoffSecond();
    return (cutoffSecond == StoreRecords.NO_CUTOFF
            || backingObject.lastModified().getEpochSecond() <= cutoffSecond)
        && !bucket.isRetained(backingObject, cutoffSecond)
        && !bucket.isWrittenAfterBackup(backingObject);
  }

  private boolean needsCopy(String name, Entry file) {
    return !file.getFile().getObjectKey().equals(target.getPrefix() + name);
  }

  private void decideOrDefer(Candidates candidates) throws IOException {
    Entry file = candidates.file();
    ObjectSummary object = candidates.object();
    boolean needsCopy = file != null && needsCopy(candidates.name(), file);
    if (file != null && needsCopy) {
      bucket.addSourceKey(file.getFile().getObjectKey());
    }
    boolean added = isAdded(object);
    if (object != null && !added) {
      bucket.addUnreferenced(object);
    }
    DirectoryRestore subdirectory = subdirectories.get(candidates.name());
    if (subdirectory != null) {
      atSubdirectories.put(candidates.name(), candidates);
      if (object != null && added) {
        target.createIfAbsent();
        if (bucket.isWrittenByListGuard(object)) {
          subdirectory.target.recordReplacement();
        }
      }
    } else if (file != null && object == null && file.getFile().getObjectKey().isEmpty()) {
      withoutObject.add(candidates);
    } else if (needsCopy || isWrittenInAbsence(candidates)) {
      displaced.add(candidates);
    } else {
      restoreName(candidates, /* hasPrefix= */ false);
    }
  }

  /** Decides the files that were waiting for their copy, whose source may be under any prefix. */
  void restoreDisplacedFiles() throws IOException {
    for (Candidates candidates : displaced) {
      restoreName(candidates, /* hasPrefix= */ false);
    }
  }

  /**
   * An empty file or directory may have had no object yet, so the bucket cannot show its removal.
   * It stays, unless a file has replaced a directory above it. But a {@code _SUCCESS} file whose
   * output is gone would announce an empty result.
   */
  void dropEmptyEntriesIfRemoved() {
    boolean replaced = target.isReplaced();
    emptyInBackup &= !replaced;
    Predicate<Candidates> isRemoved =
        file -> replaced || (file.name().equals(SUCCESS_NAME) && target.isEmptied());
    withoutObject.stream()
        .filter(isRemoved)
        .forEach(file -> reportDifference(Difference.Kind.REMOVED, file.name(), ""));
    withoutObject.removeIf(isRemoved);
  }

  /** Decides the remaining names. The subdirectories must have finished this step. */
  void finishDirectory() throws IOException {
    for (Candidates candidates : withoutObject) {
      restoreName(candidates, /* hasPrefix= */ false);
    }
    for (Candidates candidates : atSubdirectories.values()) {
      DirectoryRestore subdirectory = requireNonNull(subdirectories.get(candidates.name()));
      if (subdirectory.target.isCreated()) {
        if (candidates.object() != null && isAdded(candidates.object())) {
          bucket.addUnreferenced(candidates.object());
        }
        Optional.ofNullable(candidates.file())
            .ifPresent(file -> reportRemoval(candidates.name(), file));
      } else {
        restoreName(candidates, subdirectory.inBucket);
      }
    }
    if (emptyInBackup) {
      target.createIfAbsent();
    }
    if (target.isCreated() ? !inBackup : certainlyInBackup) {
      reportDifference(inBackup ? Difference.Kind.REMOVED : Difference.Kind.ADDED, "", "");
    }
    if (!target.isCreated()) {
      markers.forEach(bucket::addUnreferenced);
      return;
    }
    if (coveringRemoval != null) {
      bucket.retainPrefix(target.getPrefix(), Rows.parse(Removal.parser(), coveringRemoval));
    }
    for (Map.Entry<String, ByteString> tombstone : keptTombstones.entrySet()) {
      ByteString removal = tombstone.getValue();
      target.addTombstone(tombstone.getKey(), removal.isEmpty() ? bucket.createRemoval() : removal);
    }
    target.flushSlots();
    restoreMarkers();
    if (target.isBacked() && !keepsTombstones()) {
      target.markImported();
    }
  }

  /**
   * A purge leaves an adopted marker in the bucket if the directory was removed as an emptied
   * parent. Only the entry prevents that removal in a directory without a backing prefix.
   */
  private void restoreMarkers() throws IOException {
    for (ObjectSummary marker : markers) {
      if (neededOwnMarker && marker.key().equals(target.getPrefix()) && marker.size() == 0) {
        target.addOwnMarker(marker);
      } else {
        target.adoptMarker(marker);
        hasAdoptedMarker = true;
      }
    }
    if (hasAdoptedMarker && !target.isBacked()) {
      target.markExplicit();
    }
  }

  private void restoreName(Candidates candidates, boolean hasPrefix) throws IOException {
    Entry file = candidates.file();
    ObjectSummary object = candidates.object();
    Entry restored = chooseEntry(candidates);
    if (restored != null) {
      if (object != null
          && !restored.getFile().getObjectKey().equals(object.key())
          && isAdded(object)) {
        bucket.addUnreferenced(object);
      }
      String objectKey = restored.getFile().getObjectKey();
      bucket.markReferenced(objectKey);
      if (file == null
          || !file.getFile().getEtag().equals(restored.getFile().getEtag())
          || file.getModificationTimeMillis() != restored.getModificationTimeMillis()) {
        reportDifference(
            file == null ? Difference.Kind.ADDED : Difference.Kind.REPLACED,
            candidates.name(),
            objectKey);
      }
    } else if (file != null) {
      reportRemoval(candidates.name(), file);
    }
    if (restored != null) {
      target.addFile(candidates.name(), restored);
    } else if (keepsTombstones()) {
      keptTombstones.put(candidates.name(), candidates.removal());
      if (staysMerged() && (hasPrefix || object != null)) {
        target.createIfAbsent();
      }
    }
  }

  private @Nullable Entry chooseEntry(Candidates candidates) throws IOException {
    Entry file = candidates.file();
    ObjectSummary object = candidates.object();
    if (file == null) {
      return object != null && isAdded(object) ? FileLocator.toFile(object) : null;
    }
    if (needsCopy(candidates.name(), file)) {
      return new FileLocator(bucket)
          .locateDisplaced(file, object, new Position(backedUp.get(), candidates.name()));
    }
    if (object == null) {
      return null;
    }
    return isWrittenInAbsence(candidates)
        ? new FileLocator(bucket).locateReturned(file, object)
        : new FileLocator(bucket).followObject(file, object);
  }

  /** Returns whether the object was written while the file was renamed away from its key. */
  private boolean isWrittenInAbsence(Candidates candidates) {
    Entry file = candidates.file();
    ObjectSummary object = candidates.object();
    return file != null
        && object != null
        && KeyAbsence.find(new Position(backedUp.get(), candidates.name()), file)
            .contains(object.lastModified().getEpochSecond());
  }

  private void reportRemoval(String name, Entry file) {
    target.recordRemoval();
    reportDifference(Difference.Kind.REMOVED, name, file.getFile().getObjectKey());
  }

  private void reportDifference(Difference.Kind kind, String name, String objectKey) {
    report.accept(new Difference(kind, "/" + target.getPrefix() + name, objectKey));
  }
}
