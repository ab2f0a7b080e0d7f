package io.listguard.server.index.packed;

import com.google.protobuf.ByteString;
import io.listguard.server.index.format.PackedKeys;
import io.listguard.server.storage.ReplicaRows;
import io.listguard.server.storage.Row;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a partition with its blocks expanded. See {@link PackedKeys}.
 *
 * <p>Invariant: each call is one read of {@code storedRows}, so it sees whole batches.
 */
public record PackedRows(ReplicaRows storedRows) implements ReplicaRows {
  private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

  /**
   * Visits the rows that one stored row stands for: a block's, none for a patch, or else itself.
   *
   * @param valueGetter returns the stored value of a key, in the same state as {@code stored}
   */
  public static void expandRow(
      Row stored, Function<ByteString, @Nullable ByteString> valueGetter, Consumer<Row> visitor) {
    ByteString key = stored.key();
    if (PackedKeys.isBlockKey(key)) {
      new StoredBlock(key, stored.value(), valueGetter.apply(PackedKeys.getPatchKey(key)))
          .visitRows(
              new byte[0],
              key.toByteArray(),
              row -> {
                visitor.accept(row);
                return true;
              });
    } else if (!PackedKeys.isPatchKey(key)) {
      visitor.accept(stored);
    }
  }

  @Override
  public long getAppliedIndex() {
    return storedRows.getAppliedIndex();
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    if (!PackedKeys.isPacked(key)) {
      return storedRows.get(key);
    }
    var value = new AtomicReference<ByteString>();
    scan(
        key,
        key.concat(ZERO_BYTE),
        row -> {
          value.set(row.value());
          return false;
        });
    return value.get();
  }

  @Override
  public void scan(ByteString startKey, ByteString endKey, Predicate<Row> visitor) {
    byte[] start = startKey.toByteArray();
    byte[] end = endKey.toByteArray();
    if (Arrays.compareUnsigned(start, end) < 0) {
      // The last rows of the range can be in a block whose key is above it.
      StoredBlock.scanStored(
          storedRows,
          startKey,
          PackedKeys.isPacked(endKey) ? PackedKeys.getGroupEnd(endKey) : endKey,
          block ->
              block.visitRows(start, end, visitor)
                  && Arrays.compareUnsigned(block.key().toByteArray(), end) < 0,
          visitor);
    }
  }
}
