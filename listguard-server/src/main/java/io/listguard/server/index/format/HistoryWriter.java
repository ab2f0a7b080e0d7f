package io.listguard.server.index.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.listguard.protocol.listing.ListingBlock;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.storage.RowBatch;
import java.util.ArrayList;
import java.util.List;

/** Writes the history of one update of a shard. Insertions into empty slots share a row. */
public final class HistoryWriter {
  /** Precedes the first name in the key of a shared row. No name contains it. */
  static final String RUN_PREFIX = "\0";

  private final RowBatch writes;
  private final long directoryId;
  private final long timestamp;
  private final List<String> insertedNames = new ArrayList<>();

  public HistoryWriter(RowBatch writes, long directoryId, long timestamp) {
    this.writes = writes;
    this.directoryId = directoryId;
    this.timestamp = timestamp;
  }

  public void recordWrite(String name, Slot replaced) {
    if (ShardRows.isOccupied(replaced)) {
      putRow(name, replaced.toByteString());
      return;
    }
    insertedNames.add(name);
    if (insertedNames.size() == ListingBlock.MAX_ENTRY_COUNT) {
      flushInsertions();
    }
  }

  /** Must follow the last {@link #recordWrite}. */
  public void flushInsertions() {
    if (insertedNames.size() == 1) {
      putRow(insertedNames.get(0), ByteString.EMPTY);
    } else if (!insertedNames.isEmpty()) {
      putRow(
          RUN_PREFIX + insertedNames.get(0),
          RowBlocks.encodeKeys(insertedNames.stream().map(name -> name.getBytes(UTF_8))));
    }
    insertedNames.clear();
  }

  private void putRow(String name, ByteString value) {
    writes.put(ShardRows.getHistoryKey(directoryId, timestamp, name), value);
  }
}
