package io.listguard.server.index.format;

import com.google.protobuf.ByteString;
import io.listguard.server.storage.Row;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Collects the writes of one log entry. {@link #get} sees the puts and deletes; scans do not. */
public final class BufferedRows implements RowReader {
  private final RowReader appliedRows;
  private final RowBatch writes = new RowBatch();
  private final Map<ByteString, Optional<ByteString>> knownValues = new HashMap<>();

  public BufferedRows(RowReader appliedRows) {
    this.appliedRows = appliedRows;
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    Optional<ByteString> value = knownValues.get(key);
    return value == null ? appliedRows.get(key) : value.orElse(null);
  }

  @Override
  public void scan(ByteString startKey, ByteString endKey, Predicate<Row> visitor) {
    appliedRows.scan(startKey, endKey, visitor);
  }

  /** Reads {@code keys} together, for later calls of {@link #get}. */
  public void loadRows(List<ByteString> keys) {
    Map<ByteString, ByteString> applied = BatchReader.readAll(appliedRows, keys);
    keys.forEach(key -> knownValues.putIfAbsent(key, Optional.ofNullable(applied.get(key))));
  }

  public void put(ByteString key, ByteString value) {
    writes.put(key, value);
    knownValues.put(key, Optional.of(value));
  }

  public void putIfAbsent(ByteString key, ByteString value) {
    if (knownValues
        .computeIfAbsent(key, unused -> Optional.ofNullable(appliedRows.get(key)))
        .isEmpty()) {
      put(key, value);
    }
  }

  public void delete(ByteString key) {
    writes.delete(key);
    knownValues.put(key, Optional.empty());
  }

  /** Deletes the applied rows of {@code table} whose first field is below {@code limit}. */
  public void deleteBelow(Table table, long limit) {
    // Starting at the first live row keeps RocksDB's range tombstones few and disjoint.
    ByteString endKey = table.newKey().add(limit).build();
    appliedRows.scan(
        table.newKey().build(),
        endKey,
        first -> {
          writes.deleteRange(first.key(), endKey);
          return false;
        });
  }

  /** Returns whether {@code key} was written, or read ahead. Range deletes do not count. */
  public boolean isKnown(ByteString key) {
    return knownValues.containsKey(key);
  }

  public RowBatch getWrites() {
    return writes;
  }
}
