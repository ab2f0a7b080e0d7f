package io.listguard.server.index.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.storage.RowReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

  /** Returns the slots of {@code names}, in their order. */
  public static List<Slot> readSlots(RowReader rows, long directoryId, List<String> names) {
    List<Slot> slots = new ArrayList<>(names.size());
    if (names.size() < BatchReader.MIN_SCANNED_KEY_COUNT) {
      names.forEach(name -> slots.add(readSlot(rows, directoryId, name)));
      return slots;
    }
    Map<String, ByteString> values = new HashMap<>();
    for (boolean tombstone : List.of(false, true)) {
      Map<ByteString, String> unread = new LinkedHashMap<>();
      for (String name : names) {
        if (!values.containsKey(name)) {
          unread.put(newSlotKey(tombstone, directoryId).add(name).build(), name);
        }
      }
      BatchReader.readAll(rows, unread.keySet())
          .forEach((key, value) -> values.put(unread.get(key), value));
    }
    names.forEach(name -> slots.add(Rows.parse(Slot.parser(), values.get(name))));
    return slots;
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
