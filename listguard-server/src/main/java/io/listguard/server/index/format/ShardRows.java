package io.listguard.server.index.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.storage.Row;
import io.listguard.server.storage.RowReader;
import java.util.ArrayList;
import java.util.List;

/** The rows of directory shards: headers, slots and history. */
public final class ShardRows {
  /** History is grouped in buckets of 34 s, so that one range delete expires it. */
  private static final int HISTORY_BUCKET_BITS = 35;

  public static final ByteString HORIZON_KEY = Table.HORIZON.newKey().build();

  private ShardRows() {}

  public static long readHorizon(RowReader rows) {
    return Rows.parse(Int64Value.parser(), rows.get(HORIZON_KEY)).getValue();
  }

  public static ByteString getHeaderKey(long directoryId) {
    return Table.SHARD_HEADER.newKey().add(directoryId).build();
  }

  public static ShardHeader readHeader(RowReader rows, long directoryId) {
    return Rows.parse(ShardHeader.parser(), rows.get(getHeaderKey(directoryId)));
  }

  public static long getEpoch(ShardHeader header, long timestamp) {
    return header.getSplitTimestamp() <= timestamp ? header.getSplitTimestamp() : 0;
  }

  public static boolean isMerged(long directoryId, ShardHeader header, long timestamp) {
    return DirectoryIds.isBacked(directoryId)
        && (header.getImportTimestamp() == 0 || header.getImportTimestamp() > timestamp);
  }

  public static KeyBuilder newSlotKey(boolean tombstone, long directoryId) {
    return (tombstone ? Table.TOMBSTONE : Table.ENTRY).newKey().add(directoryId);
  }

  public static Slot readSlot(RowReader rows, long directoryId, String name) {
    ByteString entry = rows.get(newSlotKey(false, directoryId).add(name).build());
    return Rows.parse(
        Slot.parser(),
        entry != null ? entry : rows.get(newSlotKey(true, directoryId).add(name).build()));
  }

  /** Returns whether no slot from {@code firstName} through {@code lastName} is occupied. */
  public static boolean isRangeEmpty(
      RowReader rows, long directoryId, String firstName, String lastName) {
    List<Row> found = new ArrayList<>();
    for (boolean tombstone : List.of(false, true)) {
      rows.scan(
          newSlotKey(tombstone, directoryId).add(firstName).build(),
          newSlotKey(tombstone, directoryId).add(lastName + '\0').build(),
          row -> !found.add(row));
    }
    return found.isEmpty();
  }

  public static boolean isOccupied(Slot slot) {
    return slot.hasEntry() || slot.hasTombstone();
  }

  public static long getHistoryBucket(long timestamp) {
    return timestamp >> HISTORY_BUCKET_BITS;
  }

  public static ByteString getHistoryKey(long directoryId, long timestamp, String name) {
    return Table.HISTORY
        .newKey()
        .add(getHistoryBucket(timestamp))
        .add(directoryId)
        .add(timestamp)
        .add(name)
        .build();
  }

  /** Receives one past write. */
  public interface HistoryVisitor {
    void visit(long timestamp, String name, ByteString replacedSlot);
  }

  /** Visits the writes in {@code (after, through]}, oldest first. */
  public static void scanHistory(
      RowReader rows, long directoryId, long after, long through, HistoryVisitor visitor) {
    if (through <= after) {
      return;
    }
    for (long bucket = getHistoryBucket(after); bucket <= getHistoryBucket(through); bucket++) {
      rows.scan(
          Table.HISTORY.newKey().add(bucket).add(directoryId).add(after + 1).build(),
          Table.HISTORY.newKey().add(bucket).add(directoryId).add(through + 1).build(),
          row -> {
            long timestamp = Rows.getNumber(row.key(), 2);
            String name = Rows.getText(row.key(), 3);
            if (name.startsWith(HistoryWriter.RUN_PREFIX)) {
              RowBlocks.visitEntries(
                  row.value(),
                  entry -> visitor.visit(timestamp, entry.getName(), ByteString.EMPTY));
            } else {
              visitor.visit(timestamp, name, row.value());
            }
            return true;
          });
    }
  }
}
