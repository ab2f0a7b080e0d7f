package io.listguard.server.namespace;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.listguard.common.Futures;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.common.ValidInterval;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.slots.SlotTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * All entries of the authoritative directories in which this node looks up many names, whether or
 * not it has a replica of them. A directory is loaded in the background once its single reads have
 * cost as much as the load will (journal/1101-whole-directories.md).
 *
 * <p>Invariant: a directory answers for timestamp T only if it was read at or before T, and the
 * write feed names no write to it since.
 */
final class DirectoryCache {
  private static final int MAX_SLOT_COUNT = 32_768;
  private static final int PAGE_SIZE = 2048;
  private static final int MAX_RUNNING_LOAD_COUNT = 4;

  /** Loading an empty directory costs as much as this many reads of one slot. */
  private static final int READS_PER_LOAD = 4;

  /** Reading one slot costs as much as loading this many. */
  private static final int LOADED_SLOTS_PER_READ = 16;

  private static final int COUNT_BIT_COUNT = 16;
  private static final long COUNT_MASK = (1 << COUNT_BIT_COUNT) - 1;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private record CachedDirectory(SlotTable entries, ValidInterval validity) {}

  private final Index index;
  private final Cache<Long, CachedDirectory> directories;
  private final Set<Long> loadingIds = ConcurrentHashMap.newKeySet();

  /**
   * Each cell has the high bits of a directory's hash, and its reads since its last load. A
   * collision or a race loses reads.
   */
  private final AtomicLongArray readCounts = new AtomicLongArray(1 << COUNT_BIT_COUNT);

  DirectoryCache(Index index, long maxHeapBytes) {
    this.index = index;
    directories =
        Caffeine.newBuilder()
            .maximumWeight(maxHeapBytes)
            .weigher(
                (Long key, CachedDirectory directory) ->
                    Ints.saturatedCast(directory.entries().estimateHeapBytes()))
            .executor(Runnable::run)
            .build();
  }

  /** Returns null if the directory is not cached, and an empty slot for a tombstone. */
  @Nullable Slot findSlot(SlotKey key, long timestamp) {
    long directoryId = key.directoryId();
    Long hashKey = DirectoryIds.toHashKey(directoryId);
    CachedDirectory cached = directories.getIfPresent(hashKey);
    if (cached == null
        || timestamp < cached.validity().getStart()
        || timestamp > index.getLatestTimestamp()) {
      return null;
    }
    if (!cached.validity().extendTo(timestamp, since -> index.isUnwritten(directoryId, since))) {
      directories.asMap().remove(hashKey, cached);
      return null;
    }
    return cached.entries().getSlot(key.name());
  }

  /** Counts the {@code read} of one slot, which may start a load of its directory. */
  void recordRead(long directoryId, DirectoryRead read) {
    long slotCount = read.slotCount() * index.getLayout(directoryId).shardCount();
    if (read.merged() || slotCount > MAX_SLOT_COUNT) {
      return;
    }
    long hash = directoryId * HASH_MULTIPLIER;
    int cellIndex = (int) (hash >>> (Long.SIZE - COUNT_BIT_COUNT));
    long tag = hash & ~COUNT_MASK;
    long cell = readCounts.get(cellIndex);
    long readCount = 1 + ((cell & ~COUNT_MASK) == tag ? cell & COUNT_MASK : 0);
    boolean loads =
        readCount >= READS_PER_LOAD + slotCount / LOADED_SLOTS_PER_READ
            && loadingIds.size() < MAX_RUNNING_LOAD_COUNT
            && loadingIds.add(directoryId);
    readCounts.set(cellIndex, tag | (loads ? 0 : Math.min(readCount, COUNT_MASK)));
    if (loads) {
      Periodic.ignoreResult(
          Futures.call(() -> loadDirectory(directoryId))
              .whenComplete((unused, failure) -> loadingIds.remove(directoryId)));
    }
  }

  /** The directory was authoritative at an earlier timestamp, which is final. */
  private CompletableFuture<Void> loadDirectory(long directoryId) {
    long timestamp = index.getLatestTimestamp();
    List<NamedSlot> entries = new ArrayList<>();
    return index
        .getDirectories()
        .scan(
            directoryId,
            /* tombstones= */ false,
            PAGE_SIZE,
            timestamp,
            page -> {
              entries.addAll(page.slots());
              // A directory that has grown since it was counted is left incomplete, and dropped.
              return entries.size() <= MAX_SLOT_COUNT;
            })
        .thenRunAsync(
            () -> {
              if (entries.size() <= MAX_SLOT_COUNT) {
                directories.put(
                    DirectoryIds.toHashKey(directoryId),
                    new CachedDirectory(
                        new SlotTable(entries), new ValidInterval(timestamp, timestamp)));
              }
            },
            index.getScheduler());
  }
}
