package io.listguard.server.index.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.listguard.protocol.RequestException;
import io.listguard.server.index.common.PartitionRequests;
import io.listguard.server.index.common.PeerTransport;
import io.listguard.server.index.common.ValidInterval;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.PartitionProgress;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardResult;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.slots.ReplicaSlots;
import io.listguard.server.storage.ReplicaRows;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers small reads of unchanged shards without a message: a header on any node, and slots or the
 * scan of a small shard from this node's replica.
 *
 * <p>Invariant: a shard that its leader described as of one timestamp is the same at a later one,
 * unless the write feed names it in between. A replica has that state once it has applied the log
 * index that came with the description. A {@link PartitionProgress} describes all shards of its
 * partition at once.
 */
final class ReplicaReader {
  private static final int MAX_SHARD_COUNT = 250_000;

  /** A larger scan would delay the caller's event loop. */
  private static final int MAX_SCANNED_SLOT_COUNT = 256;

  private record Shard(long directoryHashKey, int partition) {}

  /** A shard's state during {@code validity}, which a replica has from {@code logIndex} on. */
  private static final class Validation {
    final ShardHeader header;
    final long logIndex;
    final ValidInterval validity;
    private volatile @Nullable ReplicaHeader replicaHeader;

    Validation(ShardHeader header, long logIndex, ValidInterval validity) {
      this.header = header;
      this.logIndex = logIndex;
      this.validity = validity;
    }

    /**
     * Returns a header that {@code rows} have had since they applied {@code logIndex}. The leader's
     * may show a write-back that they lack.
     */
    ShardHeader getReplicaHeader(ReplicaRows rows, long directoryId) {
      ReplicaHeader known = replicaHeader;
      if (known == null || !known.rows.equals(rows)) {
        ShardHeader read = ShardRows.readHeader(rows, directoryId);
        known = new ReplicaHeader(rows, read.equals(header) ? header : read);
        replicaHeader = known;
      }
      return known.header;
    }
  }

  private record ReplicaHeader(ReplicaRows rows, ShardHeader header) {}

  private final TimestampSource timestamps;
  private final PeerTransport transport;
  private final ReplicaSlots slots;
  private final ReplicaProgress progress;
  private final Cache<Shard, Validation> validations =
      Caffeine.newBuilder().maximumSize(MAX_SHARD_COUNT).executor(Runnable::run).build();

  ReplicaReader(
      TimestampSource timestamps,
      PeerTransport transport,
      ReplicaSlots slots,
      ReplicaProgress progress) {
    this.progress = progress;
    this.slots = slots;
    this.timestamps = timestamps;
    this.transport = transport;
  }

  /** Keeps what the leader's {@code result} at {@code timestamp} shows of the whole shard. */
  void recordResult(int partition, ShardQuery query, long timestamp, ShardResult result) {
    ShardHeader header = result.getHeader();
    // The slots of a dropped shard expire without a write.
    if (result.hasCompleteLogIndex()
        && header.getLastChangeTimestamp() <= timestamp
        && !header.getDropped()) {
      validations
          .asMap()
          .merge(
              new Shard(DirectoryIds.toHashKey(query.getDirectoryId()), partition),
              new Validation(
                  header, result.getCompleteLogIndex(), new ValidInterval(timestamp, timestamp)),
              (known, added) -> known.validity.getEnd() > timestamp ? known : added);
    }
  }

  /** Returns the leader's result, or null if the leader must answer. */
  @Nullable ShardResult readShard(int partition, ShardQuery query, long timestamp) {
    Validation validation = findValidation(query.getDirectoryId(), partition, timestamp);
    if (validation != null && !isAnswerable(validation.header, query, timestamp)) {
      return null;
    }
    try {
      return validation == null || query.hasScan()
          ? runQuery(partition, validation, query, timestamp)
          : readValidatedSlots(partition, validation, query, timestamp);
    } catch (IllegalStateException closed) {
      return null;
    }
  }

  /** Only the leader corrects a layout, since the header of a dropped shard expires. */
  private static boolean isAnswerable(ShardHeader header, ShardQuery query, long timestamp) {
    return ShardRows.getEpoch(header, timestamp) == query.getEpoch()
        && !header.getDropped()
        && header.getLastChangeTimestamp()
            <= (query.hasChangedSince() ? Math.min(query.getChangedSince(), timestamp) : timestamp)
        && (!PartitionRequests.readsManyRows(query)
            || (query.hasScan() && header.getSlotCount() <= MAX_SCANNED_SLOT_COUNT));
  }

  /**
   * Runs {@code query} on this node's replica, if that has the shard's writes up to {@code
   * timestamp}.
   */
  private @Nullable ShardResult runQuery(
      int partition, @Nullable Validation validation, ShardQuery query, long timestamp) {
    ReplicaRows rows = transport.findLocalRows(partition).orElse(null);
    if (rows == null) {
      return null;
    }
    long appliedIndex = rows.getAppliedIndex();
    boolean complete =
        validation == null
            ? hasAllWrites(partition, query.getDirectoryId(), appliedIndex, timestamp)
            : validation.logIndex <= appliedIndex;
    if (!complete
        || !isAnswerable(ShardRows.readHeader(rows, query.getDirectoryId()), query, timestamp)) {
      return null;
    }
    try {
      ShardResult result =
          slots.runQuery(partition, rows, query, timestamp).toBuilder()
              .setCompleteLogIndex(appliedIndex)
              .build();
      if (validation == null) {
        recordResult(partition, query, timestamp, result);
      }
      return ShardRows.getEpoch(result.getHeader(), timestamp) == query.getEpoch() ? result : null;
    } catch (RequestException expired) {
      return null;
    }
  }

  private boolean hasAllWrites(int partition, long directoryId, long appliedIndex, long timestamp) {
    PartitionProgress applied = progress.findApplied(partition, appliedIndex);
    if (applied != null
        && (timestamp <= applied.getTimestamp()
            || timestamps
                .getLastWrites()
                .isShardUnwritten(directoryId, partition, applied.getTimestamp()))) {
      return true;
    }
    progress.refreshProgress(partition);
    return false;
  }

  private @Nullable ShardResult readValidatedSlots(
      int partition, Validation validation, ShardQuery query, long timestamp) {
    if (query.getGet().getNamesCount() == 0) {
      return ShardResult.newBuilder().setHeader(validation.header).build();
    }
    ReplicaRows rows = transport.findLocalRows(partition).orElse(null);
    return rows == null || rows.getAppliedIndex() < validation.logIndex
        ? null
        : readSlots(partition, rows, validation, query, timestamp);
  }

  private @Nullable Validation findValidation(long directoryId, int partition, long timestamp) {
    Validation validation =
        validations.getIfPresent(new Shard(DirectoryIds.toHashKey(directoryId), partition));
    LastWriteTable lastWrites = timestamps.getLastWrites();
    return validation != null
            && validation.validity.extendToInclude(
                timestamp, since -> lastWrites.isShardUnwritten(directoryId, partition, since))
        ? validation
        : null;
  }

  /** Returns null if {@code rows} may have a write after {@code timestamp}. */
  private @Nullable ShardResult readSlots(
      int partition, ReplicaRows rows, Validation validation, ShardQuery query, long timestamp) {
    ShardHeader header = validation.header;
    long directoryId = query.getDirectoryId();
    var result = ShardResult.newBuilder().setHeader(header);
    boolean hasOnlyOlderVersions = header.getLastChangeTimestamp() != 0;
    List<String> names = query.getGet().getNamesList();
    ShardHeader replicaHeader = validation.getReplicaHeader(rows, directoryId);
    Iterator<Slot> current =
        slots.readSlots(partition, rows, directoryId, replicaHeader, names).iterator();
    for (String name : names) {
      Slot slot = current.next();
      hasOnlyOlderVersions &= ShardRows.isOccupied(slot) && slot.getVersion() <= timestamp;
      result.addSlots(NamedSlot.newBuilder().setName(name).setSlot(slot));
    }
    // An absent row has no version, and a later write or the horizon may have removed it.
    return hasOnlyOlderVersions
            || (ShardRows.readHeader(rows, directoryId).getLastChangeTimestamp()
                    == header.getLastChangeTimestamp()
                && ShardRows.readHorizon(rows) <= timestamp)
        ? result.build()
        : null;
  }
}
