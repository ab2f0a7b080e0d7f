package io.listguard.server.index.format;

import static io.listguard.server.index.format.Rows.KEY_ORDER;

import com.google.protobuf.ByteString;
import io.listguard.server.storage.Row;
import io.listguard.server.storage.RowReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads many rows by key, with one scan for as long as they are dense in their table. A point read
 * of a stored row costs about as much as 25 scanned rows (journal/017-compaction.md).
 */
public final class BatchReader {
  /** A scan starts with a seek in every level, which no Bloom filter saves. */
  public static final int MIN_SCANNED_KEY_COUNT = 8;

  private static final int MAX_SKIPPED_ROWS_PER_KEY = 4;

  /** A point read of a packed row takes a seek, and decodes half of a block. */
  private static final int MAX_SKIPPED_PACKED_ROWS_PER_KEY = 256;

  private final List<ByteString> sortedKeys;
  private final Map<ByteString, ByteString> values;
  private final int maxSkippedRowsPerKey;
  private int passedKeyCount;
  private int skippedRowCount;

  private BatchReader(List<ByteString> sortedKeys, Map<ByteString, ByteString> values) {
    this.sortedKeys = sortedKeys;
    this.values = values;
    maxSkippedRowsPerKey =
        PackedKeys.isPacked(sortedKeys.get(0))
            ? MAX_SKIPPED_PACKED_ROWS_PER_KEY
            : MAX_SKIPPED_ROWS_PER_KEY;
  }

  /** Returns the value of each of {@code keys} that has one. They are not read as one snapshot. */
  public static Map<ByteString, ByteString> readAll(RowReader rows, Collection<ByteString> keys) {
    Map<ByteString, ByteString> values = new HashMap<>();
    List<ByteString> sorted = new ArrayList<>(keys);
    sorted.sort(KEY_ORDER);
    for (int start = 0, end = 1; end <= sorted.size(); end++) {
      if (end == sorted.size() || !isInSameRun(sorted.get(start), sorted.get(end))) {
        new BatchReader(sorted.subList(start, end), values).readTable(rows);
        start = end;
      }
    }
    return values;
  }

  /** The packed keys of different directories are far apart, with thousands of rows between. */
  private static boolean isInSameRun(ByteString firstKey, ByteString key) {
    return PackedKeys.isPacked(firstKey)
        ? KEY_ORDER.compare(key, PackedKeys.getGroupEnd(firstKey)) < 0
        : key.startsWith(firstKey.substring(0, getRunPrefixLength(firstKey)))
            && !PackedKeys.isPacked(key);
  }

  /** Between the tasks of two directories lie many delete markers, which a scan would pass. */
  private static int getRunPrefixLength(ByteString key) {
    int numberCount =
        Table.SLOT_TASK.contains(key) ? 2 : Table.MOVED_DIRECTORY.contains(key) ? 1 : 0;
    return Math.min(key.size(), 1 + numberCount * Long.BYTES);
  }

  private void readTable(RowReader rows) {
    // A point read of a packed key is itself a scan.
    int minKeyCount = PackedKeys.isPacked(sortedKeys.get(0)) ? 2 : MIN_SCANNED_KEY_COUNT;
    // A scan does not see the results in ResultBlocks.
    if (!Table.REQUEST.contains(sortedKeys.get(0)) && sortedKeys.size() >= minKeyCount) {
      ByteString endKey =
          sortedKeys.get(sortedKeys.size() - 1).concat(ByteString.copyFrom(new byte[1]));
      rows.scan(sortedKeys.get(0), endKey, this::visitRow);
      if (isDense()) {
        return;
      }
    }
    for (ByteString key : sortedKeys.subList(passedKeyCount, sortedKeys.size())) {
      ByteString value = rows.get(key);
      if (value != null) {
        values.put(key, value);
      }
    }
  }

  private boolean visitRow(Row row) {
    // The scan ends with the last key, so some key is not below the row's.
    while (!sortedKeys.get(passedKeyCount).equals(row.key())) {
      if (KEY_ORDER.compare(sortedKeys.get(passedKeyCount), row.key()) > 0) {
        skippedRowCount++;
        return isDense();
      }
      passedKeyCount++;
    }
    values.put(sortedKeys.get(passedKeyCount++), row.value());
    return true;
  }

  private boolean isDense() {
    return skippedRowCount <= maxSkippedRowsPerKey * (passedKeyCount + MIN_SCANNED_KEY_COUNT);
  }
}
