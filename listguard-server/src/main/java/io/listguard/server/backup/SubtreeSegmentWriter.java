package io.listguard.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupPageRequest;
import io.listguard.protocol.wire.BackupPageRequests;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupSegment;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.BackupTaskResult;
import io.listguard.protocol.wire.DirectoryIdList;
import io.listguard.protocol.wire.DirectoryStateRequest;
import io.listguard.protocol.wire.DirectoryStates;
import io.listguard.protocol.wire.SubtreeBackup;
import io.listguard.protocol.wire.SubtreeIndex;
import io.listguard.server.index.format.Compression;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Writes some sibling subtrees as one segment, or finds that an earlier segment still has them.
 *
 * <p>Invariant: a segment has only whole, settled subtrees. Each directory is authoritative and has
 * no pending import, each file is at its natural key, and each empty directory has its marker. So
 * it stays right while the subtrees keep their paths and no directory of theirs is written.
 */
final class SubtreeSegmentWriter {
  private static final int MAX_PAGES_PER_REQUEST = 256;
  private static final int MAX_ENTRIES_PER_REQUEST = 8192;
  static final int MAX_DIRECTORIES_PER_REQUEST = 4096;

  /** An entry with large attributes counts as several. */
  private static final int BYTES_PER_ENTRY = 320;

  private static final class Subtree {
    final long topDirectoryId;
    final List<ByteString> pages = new ArrayList<>();
    final List<Long> directoryIds = new ArrayList<>();
    final Map<Long, List<String>> markerKeysByEmptyId = new LinkedHashMap<>();
    long expectedEntryCount;
    long entryCount;
    long byteCount;
    boolean refused;
    boolean postponed;

    Subtree(long topDirectoryId) {
      this.topDirectoryId = topDirectoryId;
    }

    /** The top directory counts, so that a segment has a limited number of empty ones. */
    long getWeight() {
      return 1 + Longs.max(expectedEntryCount, entryCount, byteCount / BYTES_PER_ENTRY);
    }

    boolean isIncluded() {
      return !refused && !postponed;
    }
  }

  private record PageRead(
      Subtree subtree, String prefix, BackupPageRequest request, long expectedEntryCount) {}

  private final BackupConnection connection;
  private final SubtreeBackup task;
  private final Set<Long> importingIds;
  private final int maxWeight;
  private final List<Subtree> subtrees = new ArrayList<>();
  private final Deque<PageRead> pendingReads = new ArrayDeque<>();

  SubtreeSegmentWriter(BackupConnection connection, SubtreeBackup task) {
    this.connection = connection;
    this.task = task;
    importingIds = Set.copyOf(task.getImportingDirectoryIdsList());
    maxWeight =
        Math.min(task.getOptions().getMaxEntryCount(), BackupWorker.MAX_SEGMENT_ENTRY_COUNT);
  }

  BackupTaskResult.Builder writeSegment() throws IOException {
    var result = BackupTaskResult.newBuilder();
    if (isBaseUnchanged()) {
      return result.setSegment(task.getOptions().getBase());
    }
    long timestamp = readStates(List.of()).getTimestamp();
    List<PageRead> topReads = new ArrayList<>();
    for (BackupSlot slot : task.getTopDirectoriesList()) {
      var subtree = new Subtree(getDirectoryId(slot));
      subtrees.add(subtree);
      topReads.add(createFirstRead(subtree, task.getPrefix(), slot));
    }
    addDirectories(topReads);
    while (!pendingReads.isEmpty()) {
      readNextPages();
    }
    for (Subtree subtree : subtrees) {
      result.addEntryCounts(subtree.getWeight());
      if (subtree.refused) {
        result.addRefusedDirectoryIds(subtree.topDirectoryId);
      }
    }
    List<Subtree> included = subtrees.stream().filter(Subtree::isIncluded).toList();
    return included.isEmpty() ? result : result.setSegment(storeSegment(included, timestamp));
  }

  static long getDirectoryId(BackupSlot slot) {
    return slot.getEntry().getDirectory().getDirectoryId();
  }

  private boolean isBaseUnchanged() throws IOException {
    SubtreeIndex base = task.getOptions().getBase().getSubtrees();
    if ((task.getTimestamp() != 0 && base.getTimestamp() > task.getTimestamp())
        || !new SegmentStore(connection)
            .hasBase(task.getOptions(), hashPaths(task.getTopDirectoriesList()))) {
      return false;
    }
    for (List<Long> ids : Lists.partition(decodeIds(base), MAX_DIRECTORIES_PER_REQUEST)) {
      if (ids.stream().anyMatch(importingIds::contains)
          || Collections.max(readStates(ids).getWritePositionsList()) > base.getTimestamp()) {
        return false;
      }
    }
    List<List<String>> markerKeys = new ArrayList<>();
    for (List<Long> ids : Lists.partition(base.getEmptyDirectoryIdsList(), MAX_PAGES_PER_REQUEST)) {
      readPages(Lists.transform(ids, this::createRequest))
          .forEach(page -> markerKeys.add(page.getMarkerKeysList()));
    }
    return hashMarkers(markerKeys).equals(base.getMarkerFingerprint());
  }

  private PageRead createFirstRead(Subtree subtree, String parentPrefix, BackupSlot slot) {
    return new PageRead(
        subtree, parentPrefix + slot.getName() + "/", createRequest(getDirectoryId(slot)), 0);
  }

  private BackupPageRequest createRequest(long directoryId) {
    return BackupPageRequest.newBuilder()
        .setTimestamp(task.getTimestamp())
        .setDirectoryId(directoryId)
        .build();
  }

  /** The headers show that a subtree is too large before its files are read. */
  private void addDirectories(List<PageRead> firstReads) throws IOException {
    for (List<PageRead> batch : Lists.partition(firstReads, MAX_DIRECTORIES_PER_REQUEST)) {
      DirectoryStates states =
          readStates(Lists.transform(batch, read -> read.request().getDirectoryId()));
      for (int i = 0; i < batch.size(); i++) {
        PageRead read = batch.get(i);
        Subtree subtree = read.subtree();
        long directoryId = read.request().getDirectoryId();
        subtree.directoryIds.add(directoryId);
        subtree.expectedEntryCount += states.getEntryCounts(i);
        subtree.refused |= states.getMerged(i) || importingIds.contains(directoryId);
        pendingReads.add(
            new PageRead(subtree, read.prefix(), read.request(), states.getEntryCounts(i)));
      }
    }
    applyLimit();
  }

  /** The first subtree is never postponed, so each task decides at least one. */
  private void applyLimit() {
    long totalWeight = 0;
    for (Subtree subtree : subtrees) {
      subtree.refused |= subtree.getWeight() > maxWeight;
      totalWeight += subtree.refused ? 0 : subtree.getWeight();
      subtree.postponed |= totalWeight > maxWeight;
      if (!subtree.isIncluded()) {
        subtree.pages.clear();
      }
    }
  }

  private void readNextPages() throws IOException {
    List<PageRead> reads = new ArrayList<>();
    long expectedEntryCount = 0;
    while (!pendingReads.isEmpty()
        && reads.size() < MAX_PAGES_PER_REQUEST
        && expectedEntryCount < MAX_ENTRIES_PER_REQUEST) {
      PageRead read = pendingReads.remove();
      if (read.subtree().isIncluded()) {
        reads.add(read);
        expectedEntryCount += Math.min(read.expectedEntryCount(), BackupService.PAGE_SIZE);
      }
    }
    List<BackupPage> pages = readPages(Lists.transform(reads, PageRead::request));
    List<PageRead> subdirectoryReads = new ArrayList<>();
    for (int i = 0; i < reads.size(); i++) {
      addPage(reads.get(i), pages.get(i), subdirectoryReads);
    }
    addDirectories(subdirectoryReads);
  }

  private void addPage(PageRead read, BackupPage page, List<PageRead> subdirectoryReads) {
    Subtree subtree = read.subtree();
    for (BackupSlot slot : page.getSlotsList()) {
      if (slot.getEntry().hasDirectory()) {
        subdirectoryReads.add(createFirstRead(subtree, read.prefix(), slot));
      } else {
        subtree.refused |=
            !slot.getEntry().getFile().getObjectKey().equals(read.prefix() + slot.getName());
      }
    }
    if (page.hasNextRequest()) {
      pendingReads.add(
          new PageRead(subtree, read.prefix(), page.getNextRequest(), read.expectedEntryCount()));
    } else if (page.getSlotsCount() == 0 && read.request().getStartAfter().isEmpty()) {
      subtree.markerKeysByEmptyId.put(page.getDirectoryId(), page.getMarkerKeysList());
      subtree.refused |= !page.getMarkerKeysList().contains(read.prefix());
    }
    ByteString encoded = page.toBuilder().clearNextRequest().build().toByteString();
    subtree.pages.add(encoded);
    subtree.entryCount += page.getSlotsCount();
    subtree.byteCount += encoded.size();
  }

  private BackupSegment.Builder storeSegment(List<Subtree> included, long timestamp)
      throws IOException {
    var index = SubtreeIndex.newBuilder().setTimestamp(timestamp);
    List<Long> directoryIds = new ArrayList<>();
    List<List<String>> markerKeys = new ArrayList<>();
    for (Subtree subtree : included) {
      index
          .addTopDirectoryIds(subtree.topDirectoryId)
          .addAllEmptyDirectoryIds(subtree.markerKeysByEmptyId.keySet())
          .setEntryCount(index.getEntryCount() + subtree.entryCount);
      directoryIds.addAll(subtree.directoryIds);
      markerKeys.addAll(subtree.markerKeysByEmptyId.values());
    }
    index.setCompressedDirectoryIds(encodeIds(directoryIds));
    Set<Long> topIds = Set.copyOf(index.getTopDirectoryIdsList());
    List<BackupSlot> topSlots =
        task.getTopDirectoriesList().stream()
            .filter(slot -> topIds.contains(getDirectoryId(slot)))
            .toList();
    return new SegmentStore(connection)
        .writeSegment(
            task.getOptions(),
            output -> {
              CodedOutputStream coded = CodedOutputStream.newInstance(output);
              for (Subtree subtree : included) {
                for (ByteString page : subtree.pages) {
                  coded.writeBytesNoTag(page);
                }
              }
              coded.flush();
            })
        .setSourceFingerprint(hashPaths(topSlots))
        .setSubtrees(index.setMarkerFingerprint(hashMarkers(markerKeys)));
  }

  private ByteString hashPaths(List<BackupSlot> topSlots) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (BackupSlot slot : topSlots) {
      hasher.putLong(getDirectoryId(slot));
      hasher.putString(task.getPrefix() + slot.getName() + "\0", UTF_8);
    }
    return SegmentStore.toBytes(hasher);
  }

  private static ByteString hashMarkers(List<List<String>> markerKeys) {
    Hasher hasher = Hashing.sha256().newHasher();
    markerKeys.forEach(keys -> hasher.putString(String.join("\0", keys) + "\0\0", UTF_8));
    return SegmentStore.toBytes(hasher);
  }

  private static ByteString encodeIds(List<Long> directoryIds) {
    var list = DirectoryIdList.newBuilder();
    long previousId = 0;
    for (long id : directoryIds.stream().sorted().toList()) {
      list.addIdDeltas(id - previousId);
      previousId = id;
    }
    return Compression.compressMessage(list.build());
  }

  private static List<Long> decodeIds(SubtreeIndex index) {
    long[] ids =
        Longs.toArray(
            Compression.parseFrame(DirectoryIdList.parser(), index.getCompressedDirectoryIds())
                .getIdDeltasList());
    for (int i = 1; i < ids.length; i++) {
      ids[i] += ids[i - 1];
    }
    return Longs.asList(ids);
  }

  private DirectoryStates readStates(List<Long> directoryIds) throws IOException {
    var request =
        DirectoryStateRequest.newBuilder()
            .setTimestamp(task.getTimestamp())
            .addAllDirectoryIds(directoryIds);
    return connection
        .sendRequest(BackupRequest.newBuilder().setReadDirectoryStates(request))
        .getDirectoryStates();
  }

  private List<BackupPage> readPages(List<BackupPageRequest> requests) throws IOException {
    return connection
        .sendRequest(
            BackupRequest.newBuilder()
                .setReadPages(BackupPageRequests.newBuilder().addAllRequests(requests)))
        .getPagesList();
  }
}
