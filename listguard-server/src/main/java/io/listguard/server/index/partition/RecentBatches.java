package io.listguard.server.index.partition;

import io.listguard.server.index.proto.ReadIndex;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;

/**
 * The directories that a leader's last batches wrote.
 *
 * <p>Invariant: it has every finished batch above {@code floorIndex} that wrote a directory.
 */
final class RecentBatches {
  private static final int MAX_DIRECTORY_COUNT = 1024;

  private record Batch(long logIndex, Set<Long> directoryIds) {}

  private final Deque<Batch> newestFirst = new ArrayDeque<>();
  private int directoryCount;
  private long floorIndex;

  RecentBatches(long appliedIndex) {
    floorIndex = appliedIndex;
  }

  synchronized void addBatch(long logIndex, Set<Long> directoryIds) {
    if (!directoryIds.isEmpty()) {
      newestFirst.addFirst(new Batch(logIndex, directoryIds));
      directoryCount += directoryIds.size();
    }
    while (directoryCount > MAX_DIRECTORY_COUNT) {
      Batch oldest = newestFirst.removeLast();
      directoryCount -= oldest.directoryIds().size();
      floorIndex = oldest.logIndex();
    }
  }

  /** Adds the batches above {@code knownIndex} to {@code readIndex}. */
  synchronized void exportBatches(long knownIndex, ReadIndex.Builder readIndex) {
    readIndex.setLogIndex(newestFirst.isEmpty() ? floorIndex : newestFirst.getFirst().logIndex());
    if (knownIndex < floorIndex) {
      readIndex.setFloorIndex(floorIndex);
    }
    for (Batch batch : newestFirst) {
      if (batch.logIndex() <= knownIndex) {
        break;
      }
      readIndex.addAllWrittenDirectoryIds(batch.directoryIds());
    }
  }
}
