package io.listguard.server.backup;

import static java.util.Objects.requireNonNull;

import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupResponse;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.DirectoryEntry.MarkerState;
import io.listguard.protocol.wire.RestoredPage;
import io.listguard.protocol.wire.RestoredPages;
import io.listguard.server.index.format.DirectoryIds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects the pages of a worker's restore, and then writes many directories in each request, level
 * by level. Until then, directories have negative ids that only it knows.
 */
final class BufferedTree implements RestoredDirectory.PageSender {
  private static final int MAX_BATCH_SLOT_COUNT = 4096;
  private static final int MAX_BATCH_PAGE_COUNT = 512;
  private static final int MAX_BATCH_BYTES = 2 << 20;

  private static final class Directory {
    final long localId;
    final int depth;
    final List<BackupSlot> files = new ArrayList<>();
    final Map<String, Directory> subdirectories = new TreeMap<>();
    final RestoredPage.Builder lastPage = RestoredPage.newBuilder();
    BackupSlot slot = BackupSlot.getDefaultInstance();
    long id = DirectoryIds.ROOT;

    Directory(long localId, int depth) {
      this.localId = localId;
      this.depth = depth;
    }
  }

  private final BackupConnection connection;
  private final int ancestorCount;
  private final List<Directory> directories = new ArrayList<>(List.of(new Directory(0, 0)));
  private final RestoredPages.Builder batch = RestoredPages.newBuilder();
  private final List<Directory> batchSubdirectories = new ArrayList<>();
  private int batchSlotCount;
  private int batchBytes;

  /** The first {@code ancestorCount} levels below the root have entries that others write. */
  BufferedTree(BackupConnection connection, int ancestorCount) {
    this.connection = connection;
    this.ancestorCount = ancestorCount;
  }

  @Override
  public long sendPage(RestoredPage.Builder page) {
    long localId = page.getDirectoryId() == DirectoryIds.ROOT ? 0 : page.getDirectoryId();
    Directory directory = directories.get(Math.toIntExact(-localId));
    long subdirectoryId = 0;
    for (BackupSlot slot : page.getSlotsList()) {
      if (slot.getEntry().hasDirectory()) {
        Directory child =
            directory.subdirectories.computeIfAbsent(
                slot.getName(), name -> addDirectory(directory.depth + 1));
        child.slot = slot;
        subdirectoryId = child.localId;
      } else {
        directory.files.add(slot);
      }
    }
    directory
        .lastPage
        .setPrefix(page.getPrefix())
        .putAllMarkerEtagsByKey(page.getMarkerEtagsByKeyMap())
        .setHasOwnMarker(directory.lastPage.getHasOwnMarker() || page.getHasOwnMarker())
        .setMarkImported(directory.lastPage.getMarkImported() || page.getMarkImported());
    return subdirectoryId;
  }

  private Directory addDirectory(int depth) {
    var directory = new Directory(-directories.size(), depth);
    directories.add(directory);
    return directory;
  }

  void writeTree() throws IOException {
    List<Directory> level = List.of(directories.get(0));
    while (!level.isEmpty()) {
      for (Directory directory : level) {
        writeDirectory(directory);
      }
      sendBatch();
      level = level.stream().flatMap(parent -> parent.subdirectories.values().stream()).toList();
    }
  }

  private void writeDirectory(Directory directory) throws IOException {
    int slotCount = directory.files.size() + directory.subdirectories.size();
    if (slotCount == 0 && directory.lastPage.getPrefix().isEmpty()) {
      return;
    }
    List<BackupSlot> slots = new ArrayList<>(directory.files);
    directory.files.clear();
    directory.subdirectories.values().forEach(child -> slots.add(toSlot(child)));
    RestoredPage.Builder page = startPage(directory, slotCount);
    for (BackupSlot slot : slots) {
      if (batchSlotCount >= MAX_BATCH_SLOT_COUNT || batchBytes >= MAX_BATCH_BYTES) {
        if (page.getSlotsCount() > 0) {
          batch.addPages(page);
        }
        sendBatch();
        page = startPage(directory, slotCount);
      }
      page.addSlots(slot);
      batchSlotCount++;
      batchBytes += slot.getSerializedSize();
      if (slot.getEntry().hasDirectory()) {
        batchSubdirectories.add(requireNonNull(directory.subdirectories.get(slot.getName())));
      }
    }
    batch.addPages(page.mergeFrom(directory.lastPage.build()));
    if (batch.getPagesCount() >= MAX_BATCH_PAGE_COUNT) {
      sendBatch();
    }
  }

  private static RestoredPage.Builder startPage(Directory directory, int slotCount) {
    return RestoredPage.newBuilder()
        .setDirectoryId(directory.id)
        .setPrefix(directory.lastPage.getPrefix())
        .setExpectedSlotCount(slotCount);
  }

  private BackupSlot toSlot(Directory directory) {
    boolean needsNoMarker =
        directory.depth > ancestorCount
            && directory.slot.getEntry().getDirectory().getMarkerState() == MarkerState.UNMARKED
            && directory.lastPage.getMarkerEtagsByKeyCount() == 0
            && !(directory.files.isEmpty() && directory.subdirectories.isEmpty());
    return directory.slot.toBuilder().setNeedsNoMarker(needsNoMarker).build();
  }

  private void sendBatch() throws IOException {
    if (batch.getPagesCount() == 0) {
      return;
    }
    BackupResponse response =
        connection.sendRequest(BackupRequest.newBuilder().setWritePages(batch));
    for (int i = 0; i < batchSubdirectories.size(); i++) {
      batchSubdirectories.get(i).id = response.getDirectoryIds(i);
    }
    batch.clear();
    batchSubdirectories.clear();
    batchSlotCount = 0;
    batchBytes = 0;
  }
}
