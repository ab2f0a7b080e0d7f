import com.google.protobuf.ByteString;
import io.listguard.server.storage.DurableFiles;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowBatchCodec;
import io.listguard.server.storage.RowStore;
import io.listguard.server.storage.StorageEngine;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;

/** Times one thread's use of a RowStore of 10 directories with 100,000 Spark file names each. */
public final class RowStoreBenchmark {
  private static final int DIRECTORY_ROWS = 100_000;
  private static final int ROW_COUNT = 10 * DIRECTORY_ROWS;
  private static final Random RANDOM = new Random(1);

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("row-store-benchmark");
    try (var engine = new StorageEngine(512 << 20, 512 << 20);
        var store = new RowStore(engine, directory.resolve("rows"), Throwable::printStackTrace)) {
      measure("apply 1,000 puts", ROW_COUNT / 1000, round ->
          writeRows(store, 1000 * round, 1000, (batch, i) ->
              batch.put(createKey(1, i / DIRECTORY_ROWS, i % DIRECTORY_ROWS), createValue())));
      store.createCheckpoint(directory.resolve("checkpoint"));
      try (var files = Files.list(directory.resolve("checkpoint"))) {
        long bytes = files.mapToLong(file -> file.toFile().length()).sum();
        System.out.printf("bytes per row: %d of %d%n", bytes / ROW_COUNT,
            createKey(1, 0, 0).size() + createValue().size());
      }
      measure("scan 100,000", 30, round -> scanRows(store, 1, round % 10, DIRECTORY_ROWS));
      measure("scan 10", 100_000, round -> scanRows(store, 1, round % 10, 10));
      measure("get, present", 200_000, round ->
          store.get(createKey(1, round % 10, RANDOM.nextInt(DIRECTORY_ROWS))));
      measure("get, absent", 200_000, round -> store.get(createKey(1, round % 10, -1 - round)));
      measure("queue: put 100, scan 100, delete 100", 1500, round -> {
        writeRows(store, 100 * round, 100, (batch, i) -> batch.put(createKey(2, 0, i), createValue()));
        scanRows(store, 2, 0, 100);
        writeRows(store, 100 * round, 100, (batch, i) -> batch.delete(createKey(2, 0, i)));
      });
      Thread.sleep(2000);
      measure("scan the empty queue", 200, round -> scanRows(store, 2, 0, 1));
      writeRows(store, 0, DIRECTORY_ROWS, (batch, i) -> batch.delete(createKey(1, 5, i)));
      for (int second = 0; second < 3; second++) {
        measure("scan 100,000 deleted rows", 5, round -> scanRows(store, 1, 5, 1));
        writeRows(store, 0, 1, (batch, i) -> batch.put(createKey(3, 0, i), createValue()));
        Thread.sleep(1500);
      }
    }
    DurableFiles.deleteDirectory(directory);
  }

  private static void measure(String name, int roundCount, IntConsumer action) {
    long startNanos = System.nanoTime();
    for (int round = 0; round < roundCount; round++) {
      action.accept(round);
    }
    System.out.printf("%s: %.1f us%n", name, (System.nanoTime() - startNanos) / 1e3 / roundCount);
  }

  private static void writeRows(
      RowStore store, int start, int count, ObjIntConsumer<RowBatch> writer) {
    var batch = new RowBatch();
    for (int i = start; i < start + count; i++) {
      writer.accept(batch, i);
    }
    store.apply(store.getAppliedIndex() + 1, RowBatchCodec.encode(batch));
  }

  private static void scanRows(RowStore store, int table, long directoryId, int limit) {
    int[] count = {0};
    store.scan(
        createPrefix(table, directoryId),
        createPrefix(table, directoryId + 1),
        row -> ++count[0] < limit);
  }

  private static ByteString createPrefix(int table, long directoryId) {
    return ByteString.copyFrom(ByteBuffer.allocate(9).put((byte) table).putLong(directoryId).flip());
  }

  private static ByteString createKey(int table, long directoryId, int number) {
    String suffix = "-3f2a9c1e-7b4d-4e8a-9c6f-1d2e3f4a5b6c-c000.snappy.parquet";
    return createPrefix(table, directoryId)
        .concat(ByteString.copyFromUtf8("part-" + (1_000_000 + number) + suffix));
  }

  /** 48 random bytes, as for an MD5, a staging id, a length and times, and 48 constant ones. */
  private static ByteString createValue() {
    var bytes = new byte[48];
    RANDOM.nextBytes(bytes);
    return ByteString.copyFrom(bytes).concat(ByteString.copyFrom(new byte[48]));
  }
}
