package io.listguard.server.storage;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;
import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class RowStoreTest {
  private static final ByteString END_KEY = ByteString.fromHex("ffffffff");

  @TempDir private Path directory;
  private final StorageEngine engine = new StorageEngine(8 << 20, 64 << 20);
  private final List<Throwable> failures = new ArrayList<>();
  private final Random random = new Random(1);
  private RowStore store;

  @BeforeEach
  void openStore() {
    store = new RowStore(engine, directory.resolve("rows"), failures::add);
  }

  @AfterEach
  void closeStore() {
    store.close();
    engine.close();
  }

  @Test
  void appliesACompressedBatch() {
    var batch = new RowBatch();
    ByteString value = ByteString.copyFromUtf8("value".repeat(1000));
    batch.put(ByteString.copyFromUtf8("key"), value);
    byte[] entry = RowBatchCodec.compressBatch(RowBatchCodec.encode(batch));

    store.apply(1, entry);

    assertThat(entry).hasSizeLessThan(100);
    assertThat(store.get(ByteString.copyFromUtf8("key"))).isEqualTo(value);
  }

  @Test
  void behavesLikeASortedMapAcrossRestartsAndCheckpoints() {
    NavigableMap<ByteString, ByteString> model =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    for (int index = 1; index <= 2000; index++) {
      store.apply(index, RowBatchCodec.encode(createRandomBatch(model)));
      if (index % 500 == 0) {
        Path checkpoint = directory.resolve("checkpoint-" + index);
        store.createCheckpoint(checkpoint);
        putRow("later", "value");
        store.restoreCheckpoint(checkpoint);
      } else if (index % 300 == 0) {
        store.close();
        openStore();
      }

      assertThat(store.getAppliedIndex()).isEqualTo(index);
      ByteString startKey = createRandomKey(0);
      ByteString endKey = createRandomKey(0);
      assertThat(store.get(startKey)).isEqualTo(model.get(startKey));
      List<Row> rows = new ArrayList<>();
      int limit = 1 + random.nextInt(20);
      store.scan(startKey, endKey, row -> rows.add(row) && rows.size() < limit);
      assertThat(rows)
          .isEqualTo(
              selectRange(model, startKey, endKey).stream()
                  .limit(limit)
                  .map(key -> new Row(key, model.get(key)))
                  .toList());
    }
  }

  @Test
  @Timeout(60)
  void compactionGivesEachTableAndTheAppliedIndexAFile() throws Exception {
    int flushCount = engine.options.level0FileNumCompactionTrigger();
    for (int flush = 1; flush <= flushCount; flush++) {
      putRow("a-key", "value" + flush);
      putRow("b-key" + flush, "value");
      store.createCheckpoint(directory.resolve("checkpoint-" + flush));
    }
    while (countSstFiles() >= flushCount) {
      Thread.sleep(10);
    }
    store.close();
    openStore();

    assertThat(countSstFiles()).isEqualTo(3);
    assertThat(store.getAppliedIndex()).isEqualTo(2L * flushCount);
    assertThat(store.get(copyFromUtf8("a-key"))).isEqualTo(copyFromUtf8("value" + flushCount));
  }

  @Test
  void tableFilesGrowWithTheStore() throws IOException {
    assertThat(readOptionsFile()).contains("target_file_size_base=" + (4 << 20));
    var value = new byte[1 << 20];
    for (int index = 1; index <= 260; index++) {
      random.nextBytes(value);
      var batch = new RowBatch();
      batch.put(copyFromUtf8("key%03d".formatted(index)), ByteString.copyFrom(value));
      store.apply(index, RowBatchCodec.encode(batch));
    }

    store.createCheckpoint(directory.resolve("checkpoint"));
    assertThat(readOptionsFile()).contains("target_file_size_base=" + (8 << 20));
    store.close();
    openStore();
    assertThat(readOptionsFile()).contains("target_file_size_base=" + (8 << 20));
  }

  private String readOptionsFile() throws IOException {
    return Files.readString(
        MoreFiles.listFiles(directory.resolve("rows")).stream()
            .filter(file -> file.getFileName().toString().startsWith("OPTIONS-"))
            .max(Path::compareTo)
            .orElseThrow());
  }

  @Test
  void checksumCoversTheRowsAtTheTimeOfTheCall() {
    putRow("key", "first");
    long expected = store.computeChecksum(directExecutor()).join();
    List<Runnable> scans = new ArrayList<>();
    CompletableFuture<Long> delayed = store.computeChecksum(scans::add);
    putRow("key", "other");
    scans.forEach(Runnable::run);

    assertThat(delayed).isCompletedWithValue(expected);
    assertThat(store.computeChecksum(directExecutor()).join()).isNotEqualTo(expected);
  }

  @Test
  void corruptFileFailsReadsInsteadOfHidingRows() throws IOException {
    for (int i = 0; i < 10_000; i++) {
      putRow("key" + i, "value" + i);
    }
    store.close();
    try (var tables = Files.newDirectoryStream(directory.resolve("rows"), "*.sst")) {
      Path table = tables.iterator().next();
      byte[] bytes = Files.readAllBytes(table);
      bytes[bytes.length / 2] ^= 1;
      Files.write(table, bytes);
    }
    openStore();

    assertThatThrownBy(() -> store.scan(ByteString.EMPTY, END_KEY, row -> true))
        .isInstanceOf(StorageException.class)
        .isIn(failures);
  }

  @Test
  void closedStoreRefusesReads() {
    store.close();
    assertThatThrownBy(() -> store.get(END_KEY)).isInstanceOf(IllegalStateException.class);
    assertThat(failures).isEmpty();
  }

  private long countSstFiles() throws IOException {
    return MoreFiles.listFiles(directory.resolve("rows")).stream()
        .filter(file -> MoreFiles.getFileExtension(file).equals("sst"))
        .count();
  }

  private void putRow(String key, String value) {
    var batch = new RowBatch();
    batch.put(copyFromUtf8(key), copyFromUtf8(value));
    store.apply(store.getAppliedIndex() + 1, RowBatchCodec.encode(batch));
  }

  private RowBatch createRandomBatch(NavigableMap<ByteString, ByteString> model) {
    var batch = new RowBatch();
    for (int remaining = random.nextInt(10); remaining > 0; remaining--) {
      int choice = random.nextInt(40);
      ByteString key = createRandomKey(choice == 0 ? 0 : 1);
      if (choice == 0) {
        ByteString endKey = createRandomKey(0);
        batch.deleteRange(key, endKey);
        selectRange(model, key, endKey).forEach(model::remove);
      } else if (choice < 10) {
        batch.delete(key);
        model.remove(key);
      } else {
        ByteString value = copyFromUtf8("v".repeat(random.nextInt(200)));
        batch.put(key, value);
        model.put(key, value);
      }
    }
    return batch;
  }

  private static List<ByteString> selectRange(
      NavigableMap<ByteString, ByteString> model, ByteString startKey, ByteString endKey) {
    return model.tailMap(startKey, true).keySet().stream()
        .filter(model.headMap(endKey, false)::containsKey)
        .toList();
  }

  private ByteString createRandomKey(int minLength) {
    byte[] alphabet = {0, 1, 127, -128, -1};
    var key = new byte[random.nextInt(minLength, 4)];
    for (int i = 0; i < key.length; i++) {
      key[i] = alphabet[random.nextInt(alphabet.length)];
    }
    return ByteString.copyFrom(key);
  }
}
