import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.index.packed.BlockPacker;
import io.listguard.server.index.packed.PackedRows;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowBatchCodec;
import io.listguard.server.storage.RowReader;
import io.listguard.server.storage.RowStore;
import io.listguard.server.storage.StorageEngine;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/**
 * Prints the thread CPU time and the log bytes of plain and of packed ownership rows on RocksDB
 * (journal/931). Usage: java -cp 'RELEASE/lib/*' PackedRowCost.java
 */
public final class PackedRowCost {
  private static final int NAME_COUNT = 100_000;

  private final RowStore store;
  private final boolean packed;
  private long logByteCount;

  private PackedRowCost(RowStore store, boolean packed) {
    this.store = store;
    this.packed = packed;
  }

  public static void main(String[] arguments) throws Exception {
    // The first round warms the compiler up.
    for (int round = 0; round < 3; round++) {
      for (boolean randomNames : List.of(false, true)) {
        for (boolean packed : List.of(false, true)) {
          Path directory = Files.createTempDirectory("packed-rows");
          try (var engine = new StorageEngine(256 << 20, 256 << 20);
              var store = new RowStore(engine, directory, Throwable::printStackTrace)) {
            System.out.printf("%s %s:", randomNames ? "UUID" : "Spark", packed ? "packed" : "plain");
            new PackedRowCost(store, packed).measureLife(createKeys(randomNames));
          }
          MoreFiles.deleteRecursively(directory);
        }
      }
    }
  }

  private static List<ByteString> createKeys(boolean randomNames) {
    var random = new Random(1);
    List<ByteString> keys = new ArrayList<>();
    for (int i = 0; i < NAME_COUNT; i++) {
      var id = randomNames ? new UUID(random.nextLong(), random.nextLong()) : new UUID(-7, -9);
      keys.add(
          ReconcilerKeys.getOwnedKey(
              "warehouse/table/day=1/part-%06d-%s.parquet".formatted(i, id)));
    }
    return keys;
  }

  private void measureLife(List<ByteString> keys) {
    RowReader rows = packed ? new PackedRows(store) : store;
    List<ByteString> shuffled = new ArrayList<>(keys);
    Collections.shuffle(shuffled, new Random(2));
    ByteString absentKey = ReconcilerKeys.getOwnedKey("warehouse/table/day=2/part-0");
    measurePhase("batched put", () -> writeKeys(keys, 256, true));
    measurePhase("get", () -> shuffled.forEach(rows::get));
    measurePhase("get in an empty directory", () -> keys.forEach(key -> rows.get(absentKey)));
    measurePhase("scan", () -> rows.scan(keys.get(0), absentKey, row -> true));
    measurePhase("single delete", () -> writeKeys(shuffled, 1, false));
    System.out.println();
  }

  private void writeKeys(List<ByteString> keys, int batchSize, boolean present) {
    for (int start = 0; start < keys.size(); start += batchSize) {
      var batch = new RowBatch();
      for (ByteString key : keys.subList(start, Math.min(keys.size(), start + batchSize))) {
        if (present) {
          batch.put(key, ByteString.EMPTY);
        } else {
          batch.delete(key);
        }
      }
      byte[] entry =
          RowBatchCodec.encode(packed ? BlockPacker.DEFAULT.packBatch(store, batch) : batch);
      logByteCount += entry.length;
      store.apply(store.getAppliedIndex() + 1, entry);
    }
  }

  private void measurePhase(String name, Runnable phase) {
    logByteCount = 0;
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    phase.run();
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf(" %s %.2f us %d B,", name, nanos / 1e3 / NAME_COUNT, logByteCount / NAME_COUNT);
  }
}
