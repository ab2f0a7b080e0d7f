package io.listguard.server.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.DirectoryEntry.MarkerState;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.RestoredPage;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.PathResolver;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A directory of the new index. It is created, with its ancestors, when it is first written to. */
final class RestoredDirectory {
  private static final int MAX_PAGE_SLOTS = 1024;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  interface PageSender {
    /** Returns the id of the page's subdirectory, of which it has at most one. */
    long sendPage(RestoredPage.Builder page) throws IOException;
  }

  private final PageSender sender;
  private final StagingCopier copier;
  private final @Nullable RestoredDirectory parent;
  private final String name;
  private final String prefix;
  private final long modificationTimeMillis;
  private final MarkerState markerState;
  private final long markerDeletedSecond;
  private final boolean backed;
  private final RestoredPage.Builder page = RestoredPage.newBuilder();
  private int pageBytes;
  private volatile long id;
  private volatile boolean createdByWorker;
  private volatile boolean changed;
  private volatile boolean replaced;

  private RestoredDirectory(
      PageSender sender,
      StagingCopier copier,
      @Nullable RestoredDirectory parent,
      String name,
      Entry entry) {
    this.copier = copier;
    this.sender = sender;
    this.parent = parent;
    this.name = name;
    modificationTimeMillis = entry.getModificationTimeMillis();
    markerState = entry.getDirectory().getMarkerState();
    markerDeletedSecond = entry.getDirectory().getMarkerDeletedEpochSecond();
    id = parent == null ? entry.getDirectory().getDirectoryId() : 0;
    prefix =
        parent == null
            ? requireNonNull(PathResolver.findRootPath(id)).toPrefix()
            : parent.prefix + name + "/";
    // Any other directory would need a hold to keep its backing prefix.
    backed =
        parent == null
            ? id == DirectoryIds.ROOT
            : (parent.backed && entry.getDirectory().getBackingPrefix().equals(prefix));
  }

  static RestoredDirectory openRoot(PageSender sender, StagingCopier copier) {
    return new RestoredDirectory(sender, copier, null, "", IndexedDirectory.ROOT.entry());
  }

  /** Returns the root of the retained entries, in the same index. */
  RestoredDirectory openHistory() {
    return new RestoredDirectory(sender, copier, null, "", IndexedDirectory.HISTORY.entry());
  }

  RestoredDirectory resolveChild(String childName, Entry entry) {
    return new RestoredDirectory(sender, copier, this, childName, entry);
  }

  String getPrefix() {
    return prefix;
  }

  /** Returns whether the directory is merged with its own prefix unless it is marked imported. */
  boolean isBacked() {
    return backed;
  }

  boolean isCreated() {
    return id != 0 || createdByWorker;
  }

  /** Records that a worker has written all of this directory, which then takes no more pages. */
  void recordWorkerCreation() throws IOException {
    requireNonNull(parent).createIfAbsent();
    createdByWorker = true;
  }

  boolean hasLostFile() {
    return changed;
  }

  /** Records that the bucket has lost a file that the backup has at or under this directory. */
  void recordRemoval() {
    changed = true;
    if (parent != null) {
      parent.recordRemoval();
    }
  }

  /** Returns whether the directory has lost a file, and has kept nothing so far. */
  boolean isEmptied() {
    return changed && !isCreated();
  }

  /** Records that a client has put a file in the place of this directory. */
  void recordReplacement() {
    replaced = true;
  }

  /** Returns whether this directory or an ancestor was replaced, and has kept nothing so far. */
  boolean isReplaced() {
    return !isCreated() && (replaced || requireNonNull(parent).isReplaced());
  }

  synchronized void createIfAbsent() throws IOException {
    if (!isCreated()) {
      sendEntry(markerState);
    }
  }

  /** Records a direct writer's marker, as the reconciler does when it releases one's object. */
  synchronized void markExplicit() throws IOException {
    if (markerState == MarkerState.UNMARKED) {
      sendEntry(MarkerState.MARKED);
    }
  }

  private void sendEntry(MarkerState state) throws IOException {
    var creation = RestoredPage.newBuilder();
    creation
        .addSlotsBuilder()
        .setName(name)
        .getEntryBuilder()
        .setModificationTimeMillis(modificationTimeMillis)
        .getDirectoryBuilder()
        .setMarkerState(state)
        .setMarkerDeletedEpochSecond(markerDeletedSecond)
        .setBackingPrefix(backed ? prefix : "");
    id = requireNonNull(parent).sendPage(creation);
  }

  /** Buffers a file until {@link #flushSlots}. */
  void addFile(String slotName, Entry entry) throws IOException {
    addSlot(BackupSlot.newBuilder().setName(slotName).setEntry(entry).build());
  }

  /** Buffers a tombstone until {@link #flushSlots}. */
  void addTombstone(String slotName, ByteString removal) throws IOException {
    addSlot(BackupSlot.newBuilder().setName(slotName).setRemoval(removal).build());
  }

  private synchronized void addSlot(BackupSlot slot) throws IOException {
    createIfAbsent();
    pageBytes += slot.getSerializedSize();
    if (page.addSlots(slot).getSlotsCount() == MAX_PAGE_SLOTS || pageBytes >= MAX_PAGE_BYTES) {
      flushSlots();
    }
  }

  synchronized void flushSlots() throws IOException {
    if (page.getSlotsCount() > 0) {
      copier.copyObjects(page);
      sendPage(page);
      page.clear();
      pageBytes = 0;
    }
  }

  void adoptMarker(ObjectSummary marker) throws IOException {
    sendPage(RestoredPage.newBuilder().putMarkerEtagsByKey(marker.key(), marker.etag()));
  }

  /** The new cluster deletes this marker when the directory gets an entry or is removed. */
  void addOwnMarker(ObjectSummary marker) throws IOException {
    sendPage(
        RestoredPage.newBuilder()
            .putMarkerEtagsByKey(marker.key(), marker.etag())
            .setHasOwnMarker(true));
  }

  /** Makes the new cluster delete staging objects. */
  void releaseObjects(Set<String> keys) throws IOException {
    for (List<String> batch : Iterables.partition(keys, MAX_PAGE_SLOTS)) {
      sendPage(RestoredPage.newBuilder().addAllReleasedKeys(batch));
    }
  }

  void markImported() throws IOException {
    sendPage(RestoredPage.newBuilder().setMarkImported(true));
  }

  @CanIgnoreReturnValue
  private long sendPage(RestoredPage.Builder contents) throws IOException {
    createIfAbsent();
    contents.setDirectoryId(id).setPrefix(prefix);
    return sender.sendPage(contents);
  }
}
