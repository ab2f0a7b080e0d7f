package io.listguard.server.index.packed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.index.format.PackedKeys;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.migration.BlockMigration;
import io.listguard.server.index.migration.MigrationStep;
import io.listguard.server.storage.Row;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowBatchCodec;
import io.listguard.server.storage.RowReader;
import io.listguard.server.testing.MemoryRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

final class PackedRowsTest {
  private static final ReconcilerKeys ROW_KEYS = new ReconcilerKeys(1);
  private static final List<String> PREFIXES =
      List.of("", "a/", "a/b/", "a0/", "é/", StagingKeys.PREFIX);
  private static final List<String> NAME_PARTS = List.of("a", "b", "ab", "\1", "é", "è", "😀");
  private static final ByteString END_KEY = ByteString.copyFrom(new byte[] {(byte) 0xff});

  private final MemoryRows stored = new MemoryRows();

  @Property(tries = 300, seed = "1")
  void migratedAndThenChangedBlocksEqualPlainRows(
      @ForAll Random random, @ForAll @IntRange(min = 1, max = 30) int maxRowCount) {
    var packer = new BlockPacker(maxRowCount, /* minPatchedBytes= */ random.nextInt(2) * 20);
    var model = new MemoryRows();
    var storedRows = new MemoryRows();
    RowBatch oldRows = createBatch(random, random.nextInt(300), /* deletePercent= */ 0);
    model.apply(oldRows);
    storedRows.apply(oldRows);
    for (Table table : PackedKeys.TABLES) {
      migrateRows(new BlockMigration(0, table, packer, 1 + random.nextInt(20)), storedRows);
    }

    for (int round = 0; round < 60; round++) {
      checkReads(new PackedRows(storedRows), model, random);
      RowBatch batch = createBatch(random, random.nextInt(1 << random.nextInt(7)), round * 2);
      model.apply(batch);
      storedRows.apply(packer.packBatch(storedRows, batch));
    }

    List<Row> remaining = readRange(model, ByteString.EMPTY, END_KEY, Integer.MAX_VALUE);
    Collections.shuffle(remaining, random);
    for (Row row : remaining) {
      var batch = new RowBatch();
      batch.delete(row.key());
      storedRows.apply(packer.packBatch(storedRows, batch));
    }
    assertThat(readRange(storedRows, ByteString.EMPTY, END_KEY, Integer.MAX_VALUE)).isEmpty();
  }

  private static void migrateRows(MigrationStep step, MemoryRows rows) {
    for (ByteString cursor = ByteString.EMPTY; cursor != null; ) {
      var writes = new RowBatch();
      cursor = step.migrateRows(rows, cursor, writes);
      rows.apply(writes);
    }
  }

  private static void checkReads(RowReader rows, RowReader model, Random random) {
    assertThat(readRange(rows, ByteString.EMPTY, END_KEY, Integer.MAX_VALUE))
        .isEqualTo(readRange(model, ByteString.EMPTY, END_KEY, Integer.MAX_VALUE));
    for (int i = 0; i < 20; i++) {
      ByteString key = createKey(random);
      assertThat(rows.get(key)).isEqualTo(model.get(key));
      List<ByteString> bounds = new ArrayList<>(List.of(createBound(random), createBound(random)));
      bounds.sort(ByteString.unsignedLexicographicalComparator());
      int limit = 1 + random.nextInt(40);
      assertThat(readRange(rows, bounds.get(0), bounds.get(1), limit))
          .isEqualTo(readRange(model, bounds.get(0), bounds.get(1), limit));
    }
  }

  /** A bound can be any bytes, even the key of a block or of a patch. */
  private static ByteString createBound(Random random) {
    ByteString key = createKey(random);
    byte[] lastBytes = {0, 1, (byte) 0xfe, (byte) 0xff};
    return key.substring(0, 1 + random.nextInt(key.size()))
        .concat(ByteString.copyFrom(lastBytes, random.nextInt(4), random.nextInt(2)));
  }

  private static RowBatch createBatch(Random random, int writeCount, int deletePercent) {
    var batch = new RowBatch();
    for (int i = 0; i < writeCount; i++) {
      if (random.nextInt(100) < deletePercent) {
        batch.delete(createKey(random));
      } else {
        int valueLength = random.nextInt(50) == 0 ? 3000 : random.nextInt(4);
        batch.put(createKey(random), ByteString.copyFromUtf8("v".repeat(valueLength)));
      }
    }
    return batch;
  }

  private static ByteString createKey(Random random) {
    var key = new StringBuilder(PREFIXES.get(random.nextInt(PREFIXES.size())));
    for (int count = random.nextInt(3); count > 0; count--) {
      key.append(NAME_PARTS.get(random.nextInt(NAME_PARTS.size())));
    }
    return switch (random.nextInt(8)) {
      case 0 -> ROW_KEYS.locateRetainedPrefix(key + "/").key();
      case 1 -> ROW_KEYS.locateRetainedAtPath(key + "/").key();
      case 2 -> ROW_KEYS.locateRetainedAtPath(key.toString()).key();
      case 3 -> ROW_KEYS.locateRetainedObject(key.toString()).key();
      case 4 -> ROW_KEYS.locateRelease(0, key.toString()).key();
      default -> ReconcilerKeys.getOwnedKey(key.toString());
    };
  }

  private static List<Row> readRange(
      RowReader rows, ByteString startKey, ByteString endKey, int limit) {
    List<Row> found = new ArrayList<>();
    rows.scan(startKey, endKey, row -> found.add(row) && found.size() < limit);
    return found;
  }

  @Example
  void aBatchOfSiblingsLogsAFewBytesForEach() {
    assertThat(
            writeNames(
                PackedRowsTest::createSparkName, IntStream.range(0, 4000), /* present= */ true))
        .isLessThan(4000 * 4);
    assertThat(
            writeNames(
                PackedRowsTest::createSparkName, IntStream.range(0, 4000), /* present= */ false))
        .isLessThan(4000);
  }

  @Example
  void aSmallDirectoryIsOneRow() {
    writeNames(PackedRowsTest::createSparkName, IntStream.range(0, 10), /* present= */ true);

    assertThat(readRange(stored, ByteString.EMPTY, END_KEY, Integer.MAX_VALUE)).hasSize(1);
  }

  @Example
  void singleChangesDoNotLogTheirBlocks() {
    assertThat(measureSingleChanges(PackedRowsTest::createSparkName)).isLessThan(200);
    assertThat(measureSingleChanges(PackedRowsTest::createRandomName)).isLessThan(650);
  }

  private static String createSparkName(int number) {
    return "part-%06d-3f2a9c1e-7b4d-4e0a-9c55-0d1f6a7e2b38.parquet".formatted(number);
  }

  private static String createRandomName(int number) {
    return UUID.nameUUIDFromBytes(new byte[] {(byte) number, (byte) (number >> 8)}) + ".parquet";
  }

  /** Returns the log bytes per change, of adding and then removing names in random order. */
  private int measureSingleChanges(IntFunction<String> names) {
    var random = new Random(1);
    List<Integer> numbers = new ArrayList<>(IntStream.range(0, 5000).boxed().toList());
    int byteCount = 0;
    for (boolean present : List.of(true, false)) {
      Collections.shuffle(numbers, random);
      for (int number : numbers) {
        byteCount += writeNames(names, IntStream.of(number), present);
      }
    }
    return byteCount / (2 * numbers.size());
  }

  /** Returns the size of the log entry. */
  private int writeNames(IntFunction<String> names, IntStream numbers, boolean present) {
    var batch = new RowBatch();
    numbers
        .mapToObj(i -> ReconcilerKeys.getOwnedKey("warehouse/table/day=1/" + names.apply(i)))
        .forEach(
            key -> {
              if (present) {
                batch.put(key, ByteString.EMPTY);
              } else {
                batch.delete(key);
              }
            });
    RowBatch packed = BlockPacker.DEFAULT.packBatch(stored, batch);
    stored.apply(packed);
    return RowBatchCodec.encode(packed).length;
  }

  @Example
  void aRangeDeleteOfPackedRowsIsRefused() {
    var batch = new RowBatch();
    batch.deleteRange(ReconcilerKeys.getOwnedKey("a/b"), ReconcilerKeys.getOwnedKey("a/c"));

    assertThatThrownBy(() -> BlockPacker.DEFAULT.packBatch(stored, batch))
        .hasMessageContaining("OWNED_OBJECT");
  }
}
