package io.listguard.server.index.partition;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.listguard.server.index.format.BufferedRows;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.storage.Row;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/**
 * One pass over the rows of {@link Table#DROPPED_SHARD} below a horizon. It takes several batches,
 * because all partitions would otherwise stall together after a mass delete of directories.
 */
final class DroppedShards {
  private static final int MAX_SHARDS_PER_BATCH = 256;

  private final Set<Long> pinnedIds;
  private final ByteString endKey;
  private volatile ByteString nextKey = Table.DROPPED_SHARD.newKey().build();

  /** No directory that was dropped below {@code horizon} can be added to {@code pinnedIds}. */
  DroppedShards(long horizon, Set<Long> pinnedIds) {
    this.pinnedIds = pinnedIds;
    endKey = Table.DROPPED_SHARD.newKey().add(horizon).build();
  }

  /** Records {@code directoryIds}, none of which was dropped after {@code timestamp}. */
  static void putRows(BufferedRows rows, long timestamp, Set<Long> directoryIds) {
    for (List<Long> ids : Iterables.partition(directoryIds, MAX_SHARDS_PER_BATCH)) {
      ByteString key = Table.DROPPED_SHARD.newKey().add(timestamp).add(ids.get(0)).build();
      ByteBuffer others = ByteBuffer.allocate((ids.size() - 1) * Long.BYTES);
      ids.stream().skip(1).forEach(others::putLong);
      // Two chunks of one transaction can start with the same directory.
      rows.put(
          key,
          Objects.requireNonNullElse(rows.get(key), ByteString.EMPTY)
              .concat(ByteString.copyFrom(others.array())));
    }
  }

  private static List<Long> parseIds(Row row) {
    List<Long> ids = new ArrayList<>(List.of(Rows.getNumber(row.key(), 1)));
    for (LongBuffer others = row.value().asReadOnlyByteBuffer().asLongBuffer();
        others.hasRemaining(); ) {
      ids.add(others.get());
    }
    return ids;
  }

  boolean isFinished() {
    return nextKey.equals(endKey);
  }

  /** Passes the next shards to {@code deleter}. A row stays while any of its shards is pinned. */
  void deleteNext(BufferedRows rows, LongConsumer deleter) {
    ByteString startKey = nextKey;
    nextKey = endKey;
    var shardCount = new AtomicInteger();
    rows.scan(
        startKey,
        endKey,
        row -> {
          if (shardCount.get() >= MAX_SHARDS_PER_BATCH) {
            nextKey = row.key();
            return false;
          }
          List<Long> ids = parseIds(row);
          List<Long> unpinned = ids.stream().filter(id -> !pinnedIds.contains(id)).toList();
          if (unpinned.size() == ids.size()) {
            rows.delete(row.key());
          }
          unpinned.forEach(deleter::accept);
          shardCount.addAndGet(unpinned.size());
          return true;
        });
  }
}
