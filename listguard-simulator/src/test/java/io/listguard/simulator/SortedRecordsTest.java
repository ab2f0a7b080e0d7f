package io.listguard.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Opening the directory again without a close is what a process does after a crash. */
class SortedRecordsTest {
  private static final int LEAF_CAPACITY = 4;

  private final Path directory;

  SortedRecordsTest(@TempDir Path directory) {
    this.directory = directory;
  }

  private SortedRecords openRecords() throws IOException {
    return new SortedRecords(directory.resolve("records"), LEAF_CAPACITY, Runnable::run);
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  private static NavigableMap<String, String> readEntries(SortedRecords records) {
    NavigableMap<String, String> entries = new TreeMap<>();
    SortedRecords.Scanner cursor = records.new Scanner();
    byte[] position = {};
    for (Map.Entry<byte[], byte[]> entry; (entry = cursor.advanceTo(position)) != null; ) {
      assertThat(Arrays.compareUnsigned(entry.getKey(), position)).isNotNegative();
      entries.put(new String(entry.getKey(), ISO_8859_1), new String(entry.getValue(), ISO_8859_1));
      position = Arrays.copyOf(entry.getKey(), entry.getKey().length + 1);
    }
    return entries;
  }

  /** Changes random keys that end in {@code suffix}, and compares each with {@code model} first. */
  private static void changeKeys(
      SortedRecords records, Map<String, String> model, Random random, String suffix, int count) {
    for (int step = 0; step < count; step++) {
      String key = "a/\u00ff".repeat(random.nextInt(5)) + (char) (random.nextInt(16) * 16) + suffix;
      byte[] found = records.findValue(toBytes(key));
      assertThat(found == null ? null : new String(found, ISO_8859_1)).isEqualTo(model.get(key));
      // Phases of mostly removals empty whole leaves.
      if (random.nextInt(10) < (step / 300 % 2 == 0 ? 2 : 9)) {
        records.removeKey(toBytes(key));
        model.remove(key);
      } else {
        String value = step + "x".repeat(random.nextInt(2000));
        records.putValue(toBytes(key), toBytes(value));
        model.put(key, value);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesTreeMapAcrossCompactionsAndRestarts(long seed) throws IOException {
    var random = new Random(seed);
    Map<String, String> model = new TreeMap<>();
    for (int restart = 0; restart < 10; restart++) {
      SortedRecords records = openRecords();
      assertThat(readEntries(records)).isEqualTo(model);
      changeKeys(records, model, random, "", random.nextInt(3000));
      records.compactLog();
      assertThat(readEntries(records)).isEqualTo(model);
    }
  }

  @Test
  void concurrentWritersCursorAndCompactionLoseNoKey() throws IOException {
    SortedRecords records = openRecords();
    Map<String, String> fixed = Map.of("0", "first", "a/\u00ff@", "middle", "\u00ff", "last");
    fixed.forEach((key, value) -> records.putValue(toBytes(key), toBytes(value)));
    List<CompletableFuture<Map<String, String>>> writers =
        IntStream.range(0, 4)
            .mapToObj(
                writer ->
                    CompletableFuture.supplyAsync(
                        () -> {
                          Map<String, String> model = new TreeMap<>();
                          changeKeys(records, model, new Random(writer), "-" + writer, 30_100);
                          return model;
                        },
                        task -> new Thread(task).start()))
            .toList();

    while (!writers.stream().allMatch(CompletableFuture::isDone)) {
      records.compactLog();
      assertThat(readEntries(records)).containsAllEntriesOf(fixed);
    }

    Map<String, String> expected = new TreeMap<>(fixed);
    writers.forEach(writer -> expected.putAll(writer.join()));
    assertThat(readEntries(records)).isEqualTo(expected);
    assertThat(readEntries(openRecords())).isEqualTo(expected);
  }

  @Test
  void compactionDeletesGarbageAndKeepsRecordLargerThanSegment() throws IOException {
    SortedRecords records = openRecords();
    byte[] largeValue = new byte[5 << 20];
    new Random(1).nextBytes(largeValue);
    records.putValue(toBytes("large"), largeValue);

    for (int step = 0; step < 1000; step++) {
      records.putValue(toBytes("overwritten"), new byte[100_000]);
      records.compactLog();
    }

    assertThat(records.findValue(toBytes("large"))).isEqualTo(largeValue);
    assertThat(
            MoreFiles.listFiles(directory.resolve("records")).stream()
                .mapToLong(file -> file.toFile().length())
                .sum())
        .isLessThan(50 << 20);
  }

  @Test
  void crashBeforeReleaseOfOldRecordKeepsNewValueAndLaterRemoval() throws IOException {
    var log = new RecordLog(directory.resolve("records"), Runnable::run);
    log.appendRecord(toBytes("key"), toBytes("old"));
    log.appendRecord(toBytes("key"), toBytes("new"));

    SortedRecords records = openRecords();
    assertThat(readEntries(records)).isEqualTo(Map.of("key", "new"));

    records.removeKey(toBytes("key"));
    assertThat(readEntries(openRecords())).isEmpty();
  }

  @Test
  void damagedRecordIsDropped() throws IOException {
    SortedRecords records = openRecords();
    records.putValue(toBytes("a"), toBytes("damaged"));
    records.putValue(toBytes("b"), toBytes("intact"));
    Path file = directory.resolve("records/0");
    Files.writeString(
        file, Files.readString(file, ISO_8859_1).replace("damaged", "dameged"), ISO_8859_1);

    assertThat(readEntries(openRecords())).isEqualTo(Map.of("b", "intact"));
  }

  @Test
  void rocksDbDirectoryIsMigratedOnce() throws IOException, RocksDBException {
    try (RocksDB database = RocksDB.open(directory.resolve("keys").toString())) {
      database.put(toBytes("kept"), toBytes("1"));
      database.put(toBytes("removed"), toBytes("2"));
    }

    SortedRecords records = openRecords();
    RocksDbMigration.moveHistories(directory, records);
    records.removeKey(toBytes("removed"));
    RocksDbMigration.moveHistories(directory, records);

    assertThat(readEntries(records)).isEqualTo(Map.of("kept", "1"));
  }
}
