package io.listguard.server.index.partition;

import io.listguard.server.index.format.DirectoryIds;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the directories whose few writers each wait for a reply before their next file operation.
 * Pacing limits such a writer to one operation for each batch delay, and its batches get no larger
 * (journal/1221-sequential-writers.md). A wrong result changes only when a batch starts.
 */
final class SequentialWriters {
  private static final int MAX_WRITER_COUNT = 4;

  /** From a reply to the next operation. It includes the upload of a small file. */
  private static final long MAX_GAP_NANOS = Duration.ofMillis(50).toNanos();

  private static final long EVICTION_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** An operation within the gap adds 1. Independent arrivals miss it too often to reach this. */
  private static final int SEQUENTIAL_SCORE = 32;

  private static final int MAX_SCORE = 48;
  private static final int MISS_PENALTY = 4;

  private static final class Directory {
    int pendingCount;
    int score;
    long lastReplyNanos;

    Directory(long nowNanos) {
      lastReplyNanos = nowNanos;
    }
  }

  private final Map<Long, Directory> directories = new HashMap<>();
  private long lastEvictionNanos;

  SequentialWriters(long nowNanos) {
    lastEvictionNanos = nowNanos;
  }

  /** Returns whether the operation's writer is sequential. {@link #recordReply} must follow. */
  synchronized boolean recordArrival(long directoryId, long nowNanos) {
    if (nowNanos - lastEvictionNanos > EVICTION_INTERVAL_NANOS) {
      lastEvictionNanos = nowNanos;
      directories.values().removeIf(other -> other.pendingCount == 0 && isLate(other, nowNanos));
    }
    Directory directory =
        directories.computeIfAbsent(
            DirectoryIds.toHashKey(directoryId), unused -> new Directory(nowNanos));
    if (++directory.pendingCount > MAX_WRITER_COUNT) {
      directory.score = 0;
    } else if (isLate(directory, nowNanos)) {
      directory.score = Math.max(0, directory.score - MISS_PENALTY);
    } else {
      directory.score = Math.min(MAX_SCORE, directory.score + 1);
    }
    return directory.score >= SEQUENTIAL_SCORE;
  }

  private static boolean isLate(Directory directory, long nowNanos) {
    return nowNanos - directory.lastReplyNanos > MAX_GAP_NANOS;
  }

  synchronized void recordReply(long directoryId, long nowNanos) {
    Directory directory = directories.get(DirectoryIds.toHashKey(directoryId));
    if (directory != null) {
      directory.pendingCount--;
      directory.lastReplyNanos = nowNanos;
    }
  }
}
