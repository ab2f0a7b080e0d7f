package io.listguard.server.index.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ImmutableSet;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.ReadIndex;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardResult;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.storage.ReplicaRows;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers small reads of one partition's unchanged shards from this node's replica.
 *
 * <p>Invariant: a read at T uses a read index that was requested after T was issued. By then each
 * write at or below T was applied at the leader, or its directory was pending. So the replica has
 * them all if the directory is not pending, and the replica has applied the directory's last
 * reported write.
 */
final class ReplicaReader {
  private static final int MAX_DIRECTORY_COUNT = 16_384;

  private record State(ReplicaRows rows, long timestamp, ImmutableSet<Long> pendingDirectoryIds) {}

  /** A header that includes the batches up to {@code logIndex}, and perhaps later ones. */
  private record CachedHeader(ShardHeader header, long logIndex) {}

  private final Map<Long, Long> writeIndexes = new ConcurrentHashMap<>();
  private final Cache<Long, CachedHeader> headers =
      Caffeine.newBuilder().maximumSize(MAX_DIRECTORY_COUNT).executor(Runnable::run).build();

  /** {@code writeIndexes} has the writes in {@code (floorIndex, knownIndex]}. */
  private volatile long floorIndex;

  private volatile long knownIndex;
  private volatile @Nullable State state;

  long getKnownIndex() {
    return knownIndex;
  }

  /** Replies may arrive in any order. {@code timestamp} was issued before this one's request. */
  synchronized void applyReadIndex(ReadIndex readIndex, ReplicaRows rows, long timestamp) {
    long logIndex = readIndex.getLogIndex();
    floorIndex = Math.max(floorIndex, readIndex.getFloorIndex());
    if (writeIndexes.size() > MAX_DIRECTORY_COUNT) {
      floorIndex = Math.max(floorIndex, knownIndex);
      writeIndexes.clear();
    }
    for (long directoryId : readIndex.getWrittenDirectoryIdsList()) {
      writeIndexes.merge(DirectoryIds.toHashKey(directoryId), logIndex, Math::max);
    }
    knownIndex = Math.max(knownIndex, logIndex);
    State previous = state;
    if (previous == null || previous.timestamp() < timestamp) {
      state =
          new State(rows, timestamp, ImmutableSet.copyOf(readIndex.getPendingDirectoryIdsList()));
    }
  }

  /** Returns the leader's result of a query without a scan, or null if the leader must answer. */
  @Nullable ShardResult readShard(ShardQuery query, long timestamp) {
    State current = state;
    if (current == null
        || current.timestamp() < timestamp
        || current.pendingDirectoryIds().contains(query.getDirectoryId())) {
      return null;
    }
    try {
      return readUnchangedShard(current.rows(), query, timestamp);
    } catch (IllegalStateException closed) {
      return null;
    }
  }

  private @Nullable ShardResult readUnchangedShard(
      ReplicaRows rows, ShardQuery query, long timestamp) {
    long directoryId = query.getDirectoryId();
    ShardHeader header = readHeader(rows, directoryId);
    if (header == null
        || header.getLastChangeTimestamp() > timestamp
        || (query.hasChangedSince() && header.getLastChangeTimestamp() > query.getChangedSince())) {
      return null;
    }
    var result = ShardResult.newBuilder().setHeader(header);
    boolean hasOnlyOlderVersions = header.getLastChangeTimestamp() != 0;
    for (String name : query.getGet().getNamesList()) {
      Slot slot = ShardRows.readSlot(rows, directoryId, name);
      hasOnlyOlderVersions &= ShardRows.isOccupied(slot) && slot.getVersion() <= timestamp;
      result.addSlots(NamedSlot.newBuilder().setName(name).setSlot(slot));
    }
    // An absent row has no version, and a later write or the horizon may have removed it.
    return hasOnlyOlderVersions
            || (ShardRows.readHeader(rows, directoryId).equals(header)
                && ShardRows.readHorizon(rows) <= timestamp)
        ? result.build()
        : null;
  }

  /** Returns null unless {@code rows} have the directory's last reported write. */
  private @Nullable ShardHeader readHeader(ReplicaRows rows, long directoryId) {
    Long key = DirectoryIds.toHashKey(directoryId);
    // floorIndex is read last because it is raised before a write is forgotten.
    long requiredIndex = Math.max(writeIndexes.getOrDefault(key, 0L), floorIndex);
    long appliedIndex = rows.getAppliedIndex();
    if (appliedIndex < requiredIndex) {
      return null;
    }
    CachedHeader cached = headers.getIfPresent(key);
    if (cached == null || cached.logIndex() < requiredIndex) {
      cached = new CachedHeader(ShardRows.readHeader(rows, directoryId), appliedIndex);
      headers.put(key, cached);
    }
    return cached.header();
  }
}
