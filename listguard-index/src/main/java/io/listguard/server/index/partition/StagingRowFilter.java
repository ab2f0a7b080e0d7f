package io.listguard.server.index.partition;

import com.google.protobuf.ByteString;
import io.listguard.server.index.format.PackedKeys;
import io.listguard.server.storage.Row;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowReader;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a partition's leader, with a Bloom filter of the ownership rows of staging keys. Each
 * create requires that its key has no such row, and few keys have one. Only the batch in flight may
 * use it.
 *
 * <p>Invariant: while it is loaded, it has every such row that is applied or appended.
 */
final class StagingRowFilter implements RowReader {
  private static final int BIT_COUNT = 1 << 19;

  /** A partition with more rows has clients without slot-owned keys, and gets no filter. */
  private static final int MAX_LOADED_ROW_COUNT = BIT_COUNT / 64;

  private static final int MAX_ADDED_ROW_COUNT = BIT_COUNT / 16;

  /** A load may scan all rows and their delete markers, so it is paid for by this many reads. */
  private static final int READS_PER_RELOAD = 16 * MAX_LOADED_ROW_COUNT;

  private final RowReader rows;
  private @Nullable BitSet bits;
  private int addedRowCount;
  private int readsUntilLoad;

  StagingRowFilter(RowReader rows) {
    this.rows = rows;
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    return mayHaveRow(key) ? rows.get(key) : null;
  }

  @Override
  public void scan(ByteString startKey, ByteString endKey, Predicate<Row> visitor) {
    rows.scan(startKey, endKey, visitor);
  }

  private boolean mayHaveRow(ByteString key) {
    if (!PackedKeys.isStagingOwnership(key)) {
      return true;
    }
    if (bits == null && readsUntilLoad-- == 0) {
      readsUntilLoad = READS_PER_RELOAD;
      bits = loadBits();
    }
    return bits == null || bits.get(getBitIndex(key));
  }

  private @Nullable BitSet loadBits() {
    var loaded = new BitSet(BIT_COUNT);
    var rowCount = new AtomicInteger();
    rows.scan(
        PackedKeys.STAGING_PREFIX,
        PackedKeys.STAGING_END,
        row -> {
          loaded.set(getBitIndex(row.key()));
          return rowCount.incrementAndGet() <= MAX_LOADED_ROW_COUNT;
        });
    addedRowCount = 0;
    return rowCount.get() <= MAX_LOADED_ROW_COUNT ? loaded : null;
  }

  /** Must precede the append of {@code batch}. */
  void addRows(RowBatch batch) {
    BitSet loaded = bits;
    if (loaded == null) {
      return;
    }
    for (RowBatch.Write write : batch.getWrites()) {
      if (write instanceof RowBatch.Put put && PackedKeys.isStagingOwnership(put.key())) {
        loaded.set(getBitIndex(put.key()));
        addedRowCount++;
      }
    }
    if (addedRowCount > MAX_ADDED_ROW_COUNT) {
      bits = null;
      readsUntilLoad = 0;
    }
  }

  private static int getBitIndex(ByteString key) {
    return key.hashCode() & (BIT_COUNT - 1);
  }
}
