package io.listguard.server.backup;

import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupSegment;
import io.listguard.protocol.wire.RowCursor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The segments that a backup may share with an earlier one. Thread-safe. */
final class SegmentCatalog {
  private final Map<Long, BackupSegment> subtreesByFirstId = new ConcurrentHashMap<>();
  private final Map<RowCursor, BackupSegment> ownedKeysByStart = new ConcurrentHashMap<>();
  private final Map<Long, Long> entryCountsByParentId = new ConcurrentHashMap<>();

  void addPage(BackupPage page) {
    SegmentStore.findSegment(page)
        .filter(BackupSegment::hasObjectKey)
        .ifPresent(
            segment -> {
              if (segment.hasSubtrees()) {
                subtreesByFirstId.put(segment.getSubtrees().getTopDirectoryIds(0), segment);
                entryCountsByParentId.merge(
                    page.getDirectoryId(), segment.getSubtrees().getEntryCount(), Long::sum);
              } else {
                ownedKeysByStart.put(segment.getStartCursor(), segment);
              }
            });
  }

  @Nullable BackupSegment findSubtrees(long firstDirectoryId) {
    return subtreesByFirstId.get(firstDirectoryId);
  }

  /** Returns the entries in the segments of a directory's own subtrees. */
  long countEntriesBelow(long directoryId) {
    return entryCountsByParentId.getOrDefault(directoryId, 0L);
  }

  @Nullable BackupSegment findOwnedKeys(RowCursor start) {
    return ownedKeysByStart.get(start);
  }
}
