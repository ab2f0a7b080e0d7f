package io.listguard.server.storage;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import javax.management.ObjectName;

/**
 * Prints how much freed memory glibc retains when a node's threads fill the memtables and the block
 * cache, at a quarter of the default sizes (journal/141-native-memory.md).
 */
public final class NativeMemory {
  private static final int STORE_COUNT = 5;
  private static final int BATCH_ROWS = 500;
  private static final int SCAN_ROWS = 1000;

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("native-memory");
    var engine = new StorageEngine(256 << 20, 128 << 20);
    engine.options.setDisableAutoCompactions(true).setWriteBufferSize(16 << 20);
    List<RowStore> stores = new ArrayList<>();
    for (int i = 0; i < STORE_COUNT; i++) {
      stores.add(new RowStore(engine, directory.resolve("rows-" + i), Throwable::printStackTrace));
    }
    List<ExecutorService> writers = createThreads(STORE_COUNT);
    List<ExecutorService> scanners = createThreads(8);
    List<ExecutorService> loops = createThreads(12);
    var random = new Random(1);
    for (int step = 1; step <= 800; step++) {
      int batchIndex = step;
      // The reconciler's scans come in bursts, and lookups are steady.
      boolean scanning = step / 100 % 2 == 0;
      List<CompletableFuture<Void>> tasks = new ArrayList<>();
      for (int i = 0; i < STORE_COUNT; i++) {
        RowStore store = stores.get(i);
        tasks.add(CompletableFuture.runAsync(() -> writeBatch(store, batchIndex), writers.get(i)));
        tasks.add(
            CompletableFuture.runAsync(
                () -> Stream.generate(() -> drawKey(batchIndex)).limit(50).forEach(store::get),
                loops.get(random.nextInt(loops.size()))));
        if (scanning) {
          int[] rowCount = {0};
          tasks.add(
              CompletableFuture.runAsync(
                  () -> store.scan(drawKey(batchIndex), createKey(-1), row -> ++rowCount[0] < SCAN_ROWS),
                  scanners.get(random.nextInt(scanners.size()))));
        }
      }
      tasks.forEach(CompletableFuture::join);
    }
    var command = new ObjectName("com.sun.management:type=DiagnosticCommand");
    ((String) ManagementFactory.getPlatformMBeanServer().invoke(command, "vmInfo", null, null))
        .lines()
        .filter(line -> line.matches("(Resident Set|C-Heap).*"))
        .forEach(System.out::println);
    System.out.println("CPU: " + ProcessHandle.current().info().totalCpuDuration().orElseThrow());
    stores.forEach(RowStore::close);
    DurableFiles.deleteDirectory(directory);
    System.exit(0);
  }

  private static List<ExecutorService> createThreads(int threadCount) {
    return Stream.generate(Executors::newSingleThreadExecutor).limit(threadCount).toList();
  }

  private static void writeBatch(RowStore store, int batchIndex) {
    var batch = new RowBatch();
    for (int row = 0; row < BATCH_ROWS; row++) {
      var value = new byte[ThreadLocalRandom.current().nextInt(1000)];
      batch.put(createKey((batchIndex - 1) * BATCH_ROWS + row), ByteString.copyFrom(value));
    }
    store.apply(batchIndex, RowBatchCodec.encode(batch));
  }

  private static ByteString drawKey(int batchCount) {
    return createKey(ThreadLocalRandom.current().nextInt(batchCount * BATCH_ROWS));
  }

  private static ByteString createKey(long number) {
    return ByteString.copyFrom(Longs.toByteArray(number));
  }
}
