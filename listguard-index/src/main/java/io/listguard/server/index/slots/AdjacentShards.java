package io.listguard.server.index.slots;

import com.google.protobuf.ByteString;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.storage.RowReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;

/**
 * Reads the one-block shards of directories that were created or imported together. Their ids are
 * close, so three scans replace three point reads for each.
 *
 * <p>Invariant: a shard is returned only if its header was the same before and after the read of
 * its block.
 */
public final class AdjacentShards {
  private static final int MIN_RUN_LENGTH = 4;

  /** A partition has the rows of only some of the directories in between. */
  private static final long MAX_ID_GAP =
      DirectoryIds.create(/* number= */ 128, /* backed= */ false, /* linkPartition= */ 0);

  /** A scan that meets a large shard ends early. */
  private static final int MAX_SCANNED_ROWS_PER_SHARD = 8;

  /** {@code block} has all entries of the state with {@code header}. */
  public record Shard(ShardHeader header, SlotBlock block) {}

  private AdjacentShards() {}

  /** Returns the shards of some of {@code directoryIds}, by {@link DirectoryIds#toHashKey}. */
  public static Map<Long, Shard> readShards(RowReader rows, List<Long> directoryIds) {
    long[] ids = directoryIds.stream().mapToLong(Long::longValue).sorted().toArray();
    Map<Long, Shard> shards = new HashMap<>();
    for (int start = 0, end = 1; end <= ids.length; end++) {
      if (end == ids.length || ids[end] - ids[end - 1] > MAX_ID_GAP) {
        if (end - start >= MIN_RUN_LENGTH) {
          readRun(rows, Arrays.copyOfRange(ids, start, end), shards);
        }
        start = end;
      }
    }
    return shards;
  }

  private static void readRun(RowReader rows, long[] ids, Map<Long, Shard> shards) {
    ByteString[] headers = scanValues(rows, ids, ShardRows::getHeaderKey);
    ByteString[] blocks =
        scanValues(
            rows,
            ids,
            id -> SlotBlock.getKey(/* tombstones= */ false, id, SlotBlock.NO_UPPER_BOUND));
    ByteString[] laterHeaders = scanValues(rows, ids, ShardRows::getHeaderKey);
    for (int index = 0; index < ids.length; index++) {
      if (blocks[index] != null
          && headers[index] != null
          && headers[index].equals(laterHeaders[index])) {
        ShardHeader header = Rows.parse(ShardHeader.parser(), headers[index]);
        if (header.getEntryBlockCount() == 1 && header.getPendingWriteCount() == 0) {
          shards.put(
              DirectoryIds.toHashKey(ids[index]),
              new Shard(
                  header, new SlotBlock(SlotBlock.NO_UPPER_BOUND, blocks[index].toByteArray())));
        }
      }
    }
  }

  /**
   * Returns the value at the key of each of the sorted {@code ids}, or null if the scan did not
   * find it.
   */
  private static ByteString[] scanValues(
      RowReader rows, long[] ids, LongFunction<ByteString> getKey) {
    var values = new ByteString[ids.length];
    var remainingRowCount = new AtomicInteger(MAX_SCANNED_ROWS_PER_SHARD * ids.length);
    rows.scan(
        getKey.apply(ids[0]),
        getKey.apply(ids[ids.length - 1] + 1),
        row -> {
          int index = Arrays.binarySearch(ids, Rows.getNumber(row.key(), 0));
          if (index >= 0 && row.key().equals(getKey.apply(ids[index]))) {
            values[index] = row.value();
          }
          return remainingRowCount.decrementAndGet() > 0;
        });
    return values;
  }
}
