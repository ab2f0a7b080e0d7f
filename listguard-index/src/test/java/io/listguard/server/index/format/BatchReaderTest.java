package io.listguard.server.index.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.listguard.server.storage.Row;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowReader;
import io.listguard.server.testing.MemoryRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BatchReaderTest {
  private static ByteString drawKey(SplittableRandom random, int keyRange) {
    if (random.nextInt(3) == 0) {
      String separator = random.nextInt(8) == 0 ? "" : "\0";
      return Table.OWNED_OBJECT
          .newKey()
          .add(random.nextInt(4) + "/" + separator + random.nextInt(keyRange))
          .build();
    }
    return (random.nextInt(4) == 0 ? Table.TOMBSTONE : Table.ENTRY)
        .newKey()
        .add("é".repeat(random.nextInt(2)) + random.nextInt(keyRange))
        .build();
  }

  @Test
  void scansTheTasksOfOneDirectoryButNotAcrossDirectories() {
    List<ByteString> scanStartKeys = new ArrayList<>();
    var rows =
        new RowReader() {
          @Override
          public @Nullable ByteString get(ByteString key) {
            return null;
          }

          @Override
          public void scan(ByteString startKey, ByteString endKey, Predicate<Row> visitor) {
            scanStartKeys.add(startKey);
          }
        };
    List<ByteString> keys = new ArrayList<>();
    for (int number = 1; number <= 20; number++) {
      keys.add(Table.MOVED_DIRECTORY.newKey().add(number).build());
      keys.add(Table.SLOT_TASK.newKey().add(0).add(number).build());
      keys.add(Table.SLOT_TASK.newKey().add(0).add(100).add("file-" + number).build());
    }

    assertThat(BatchReader.readAll(rows, keys)).isEmpty();

    assertThat(scanStartKeys)
        .containsExactly(Table.SLOT_TASK.newKey().add(0).add(100).add("file-1").build());
  }

  @Test
  void agreesWithPointReadsAtEveryDensity() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      int keyRange = 1 << random.nextInt(11);
      var batch = new RowBatch();
      for (int i = random.nextInt(1 << random.nextInt(11)); i > 0; i--) {
        batch.put(drawKey(random, keyRange), ByteString.copyFromUtf8("value-" + i));
      }
      var rows = new MemoryRows();
      rows.apply(batch);
      List<ByteString> keys =
          Stream.generate(() -> drawKey(random, keyRange)).limit(random.nextInt(60)).toList();
      Map<ByteString, ByteString> expected = new HashMap<>();
      keys.forEach(key -> expected.computeIfAbsent(key, rows::get));

      assertThat(BatchReader.readAll(rows, keys)).isEqualTo(expected);
    }
  }
}
