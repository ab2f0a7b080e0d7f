package io.listguard.server.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import org.rocksdb.*;

/**
 * Applies one partition's share of a night to RocksDB, in virtual time, and samples the cost of
 * reads (journal/017-compaction.md). The rows imitate those of "bench nightly".
 *
 * <p>Arguments: VARIANT, the partition's entry count, and the virtual seconds.
 */
public final class PartitionReplay {
  private static final int FILES_PER_SECOND = 11_500 / 18;
  private static final long LOG_BYTES_PER_SNAPSHOT = (256 << 20) / 18;
  private static final int WARM_UP_SECONDS = 220;
  private static final int PREPARED = 17, ENTRY = 19, TOMBSTONE = 20, HISTORY = 21, REQUEST = 23;
  private static final int OWNED = 32, CLAIM = 33, RELEASED = 34, TASK = 35;
  private static final byte[] EMPTY = {};

  /** The files of one directory in this partition. */
  private static final int SHARD_FILES = 1280;

  private static final SplittableRandom RANDOM = new SplittableRandom(1);
  private static final Map<String, long[]> COSTS = new LinkedHashMap<>();
  private static StorageEngine engine;
  private static RocksDB database;
  private static WriteBatch batch;
  private static long unflushedBytes;
  private static long logBytes;
  private static long maxDiskBytes;

  private interface Action {
    void run() throws Exception;
  }

  private static void applyVariant(String variant, Options options) {
    // The options before this experiment.
    options.setMaxBytesForLevelBase(64 << 20).setTargetFileSizeBase(16 << 20);
    options.setLevel0FileNumCompactionTrigger(4);
    options.setCompactionPriority(CompactionPriority.MinOverlappingRatio);
    options.setSstPartitionerFactory(new SstPartitionerFixedPrefixFactory(0));
    options.setBottommostCompressionOptions(new CompressionOptions().setLevel(3).setEnabled(true));
    for (char letter : variant.toCharArray()) {
      switch (letter) {
        case 's' -> options.setMaxBytesForLevelBase(16 << 20).setTargetFileSizeBase(4 << 20);
        case 'f' -> options.setTargetFileSizeBase(4 << 20);
        case 'B' -> options.setMaxBytesForLevelBase(192 << 20);
        case 't' -> options.setTargetFileSizeBase(2 << 20);
        case 'p' -> options.setSstPartitionerFactory(new SstPartitionerFixedPrefixFactory(1));
        case 'd' -> options.setTablePropertiesCollectorFactory(List.of());
        case 'l' -> options.setLevel0FileNumCompactionTrigger(8);
        case 'L' -> options.setLevel0FileNumCompactionTrigger(16);
        case 'm' -> options.setMaxBytesForLevelMultiplier(4);
        case 'n' -> options.setLevelCompactionDynamicLevelBytes(false);
        case 'o' -> options.setCompactionPriority(CompactionPriority.OldestSmallestSeqFirst);
        case 'c' -> options.setCompactionPriority(CompactionPriority.ByCompensatedSize);
        case 'u' -> options.setCompactionStyle(CompactionStyle.UNIVERSAL);
        case '4' -> options.setBottommostCompressionType(CompressionType.LZ4_COMPRESSION);
        case 'z' ->
            options.setBottommostCompressionOptions(
                new CompressionOptions().setLevel(1).setEnabled(true));
        case '-' -> {}
        default -> throw new IllegalArgumentException("Unknown letter in variant " + variant);
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    int entryCount = Integer.parseInt(arguments[1]) / SHARD_FILES * SHARD_FILES;
    int seconds = Integer.parseInt(arguments[2]);
    Path directory = Files.createTempDirectory("partition-replay");
    // A node leads 6 partitions, and only a leader's reads fill the cache.
    engine = new StorageEngine((1024 << 20) / 6 - (64 << 20), 64 << 20);
    var statistics = new Statistics();
    statistics.setStatsLevel(StatsLevel.EXCEPT_DETAILED_TIMERS);
    applyVariant(arguments[0], engine.options.setStatistics(statistics));
    database = RocksDB.open(engine.options, directory.toString());
    batch = new WriteBatch();
    for (int first = 0; first < entryCount; first += FILES_PER_SECOND) {
      for (IndexedFile file : listFiles(first)) {
        batch.put(file.getKey(ENTRY), file.getEntry(file.getPath()));
        batch.put(createKey(OWNED, file.getPath()), EMPTY);
      }
      applyBatch();
    }
    long loadedBytes = database.getLongProperty("rocksdb.live-sst-files-size");
    long loadMicros = statistics.getTickerCount(TickerType.COMPACTION_CPU_TOTAL_TIME);
    for (int second = 0; second < WARM_UP_SECONDS + seconds; second++) {
      if (second == WARM_UP_SECONDS) {
        statistics.reset();
        COSTS.clear();
        logBytes = 0;
      }
      writeSecond(second, entryCount);
      sampleReads(second, entryCount);
      if (second % 300 == 299) {
        printFiles(arguments[0] + " at " + (second + 1) + " s");
      }
    }
    double fileCount = (double) seconds * FILES_PER_SECOND;
    System.out.printf(
        "%-6s entries %d | per file: compaction %.1f us, %.0f B, flush %.0f B, log %.0f B |",
        arguments[0],
        entryCount,
        statistics.getTickerCount(TickerType.COMPACTION_CPU_TOTAL_TIME) / fileCount,
        statistics.getTickerCount(TickerType.COMPACT_WRITE_BYTES) / fileCount,
        statistics.getTickerCount(TickerType.FLUSH_WRITE_BYTES) / fileCount,
        logBytes / fileCount);
    COSTS.forEach((name, cost) -> System.out.printf(" %s %.1f us,", name, cost[0] / 1e3 / cost[1]));
    int sstCount = database.getLiveFilesMetaData().size();
    System.out.printf(
        " loaded %d B and %.1f us per entry, peak %d MB, %d files%n",
        loadedBytes / entryCount, 1.0 * loadMicros / entryCount, maxDiskBytes / 1_000_000, sstCount);
    database.close();
    DurableFiles.deleteDirectory(directory);
  }

  /** Prints the files, kB and delete markers of each level and table to standard error. */
  private static void printFiles(String label) {
    Map<String, long[]> totals = new TreeMap<>();
    for (LiveFileMetaData file : database.getLiveFilesMetaData()) {
      int table = file.smallestKey().length == 0 ? 0 : file.smallestKey()[0];
      long[] total = totals.computeIfAbsent("L" + file.level() + "/" + table, key -> new long[3]);
      total[0]++;
      total[1] += file.size() / 1000;
      total[2] += file.numDeletions();
    }
    var line = new StringBuilder(label);
    totals.forEach((key, total) -> line.append(' ').append(key).append(Arrays.toString(total)));
    System.err.println(line);
  }

  /** Each step of a file's life follows its create or delete by the delay at 90 s of lag. */
  private static void writeSecond(int second, int entryCount) throws Exception {
    int oldest = second * FILES_PER_SECOND;
    int newest = entryCount + oldest;
    for (IndexedFile file : listFiles(newest)) {
      batch.put(file.getKey(ENTRY), file.getEntry(file.getStagingKey()));
      batch.put(createKey(OWNED, file.getStagingKey()), EMPTY);
      batch.put(file.getHistoryKey(second), EMPTY);
      recordRequest(file, second);
    }
    if (second >= 10) {
      List<IndexedFile> files = listFiles(newest - 10 * FILES_PER_SECOND);
      for (IndexedFile file : files) {
        batch.delete(file.getKey(TASK));
        batch.put(createKey(OWNED, file.getPath()), EMPTY);
      }
      byte[][] copies =
          files.stream()
              .map(file -> Bytes.concat(file.name, file.getEntry(file.getStagingKey())))
              .toArray(byte[][]::new);
      batch.put(createKey(CLAIM, encode(second)), Bytes.concat(copies));
      for (int prepare = 0; prepare < 3; prepare++) {
        batch.put(createKey(PREPARED, encode(second)), Bytes.concat(copies));
        batch.delete(createKey(PREPARED, encode(second)));
      }
    }
    if (second >= 190) {
      batch.delete(createKey(CLAIM, encode(second - 180)));
      for (IndexedFile file : listFiles(newest - 190 * FILES_PER_SECOND)) {
        batch.put(file.getKey(ENTRY), file.getEntry(file.getPath()));
        batch.delete(createKey(OWNED, file.getStagingKey()));
      }
      for (IndexedFile file : listFiles(oldest - 190 * FILES_PER_SECOND)) {
        batch.delete(createKey(OWNED, file.getPath()));
        if (file.isDeletedSingly()) {
          batch.delete(file.getKey(TOMBSTONE));
          batch.delete(file.getKey(TASK));
          batch.delete(createKey(RELEASED, file.getPath()));
          batch.put(file.getHistoryKey(second), encode(second));
        }
      }
    }
    for (IndexedFile file : listFiles(oldest)) {
      batch.delete(file.getKey(ENTRY));
      batch.put(file.getHistoryKey(second), file.getEntry(file.getPath()));
      if (file.isDeletedSingly()) {
        batch.put(file.getKey(TOMBSTONE), encode(second));
        batch.put(createKey(RELEASED, file.getPath()), file.getEntry(EMPTY));
        recordRequest(file, second);
      }
    }
    if (second >= 180 && second % 20 == 0) {
      int horizon = second - 180;
      int previous = Math.max(0, horizon - 20);
      batch.deleteRange(createKey(REQUEST, encode(previous)), createKey(REQUEST, encode(horizon)));
      batch.deleteRange(
          createKey(HISTORY, encode(previous / 34)), createKey(HISTORY, encode(horizon / 34)));
    }
    applyBatch();
  }

  private static void recordRequest(IndexedFile file, int second) throws RocksDBException {
    batch.put(file.getKey(TASK), Bytes.concat(encode(second), encode(RANDOM.nextLong())));
    batch.put(createRequestKey(second), encode(file.number / 8));
  }

  private static byte[] createRequestKey(int second) {
    return createKey(REQUEST, encode(second), encode(RANDOM.nextLong()), encode(RANDOM.nextLong()));
  }

  private static void sampleReads(int second, int entryCount) throws Exception {
    int end = entryCount + (second + 1) * FILES_PER_SECOND;
    List<byte[]> presentKeys = new ArrayList<>();
    List<byte[]> absentKeys = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      // Zipf with exponent 1 over directories, newest first.
      int age = (int) (SHARD_FILES * (Math.pow(entryCount / SHARD_FILES, RANDOM.nextDouble()) - 1));
      presentKeys.add(new IndexedFile(end - 1 - age).getKey(ENTRY));
      absentKeys.add(new IndexedFile(end + i).getKey(ENTRY));
      absentKeys.add(new IndexedFile(end + i).getKey(TOMBSTONE));
      absentKeys.add(createRequestKey(second));
    }
    measureCpu("hit", presentKeys.size(), () -> readKeys(presentKeys, true));
    measureCpu("miss", absentKeys.size(), () -> readKeys(absentKeys, false));
    int directory = (end - RANDOM.nextInt(SHARD_FILES, entryCount - SHARD_FILES)) / SHARD_FILES;
    measureCpu("scan of 10", 1, () -> scanRows(createKey(ENTRY, encode(directory)), 10));
    measureCpu("scan of 1,280", 1, () -> scanRows(createKey(ENTRY, encode(directory)), 2000));
    byte[] changes = createKey(HISTORY, encode(second / 34), encode((end - 1) / SHARD_FILES));
    measureCpu("history", 1, () -> scanRows(changes, 10));
    if (second % 11 == 0) {
      measureCpu("queue head", 1, () -> scanRows(createKey(TASK), 1000));
    }
  }

  private static void readKeys(List<byte[]> keys, boolean expected) throws RocksDBException {
    for (byte[] key : keys) {
      if ((database.get(key) != null) != expected) {
        throw new AssertionError("The presence of a key is not " + expected);
      }
    }
  }

  private static void scanRows(byte[] prefix, int limit) {
    try (var bound = new Slice(Bytes.concat(prefix, new byte[] {-1}));
        var options = new ReadOptions().setIterateUpperBound(bound);
        var iterator = database.newIterator(options)) {
      for (iterator.seek(prefix); iterator.isValid() && limit-- > 0; iterator.next()) {
        iterator.key();
        iterator.value();
      }
    }
  }

  private static void measureCpu(String name, int callCount, Action action) throws Exception {
    long[] cost = COSTS.computeIfAbsent(name, unused -> new long[2]);
    cost[0] -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    action.run();
    cost[0] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    cost[1] += callCount;
  }

  /** Flushes as often as Raft snapshots do, and then waits for the compactions. */
  private static void applyBatch() throws Exception {
    batch.put(EMPTY, encode(logBytes));
    database.write(engine.writeOptions, batch);
    logBytes += batch.getDataSize();
    unflushedBytes += batch.getDataSize();
    batch.clear();
    if (unflushedBytes >= LOG_BYTES_PER_SNAPSHOT) {
      unflushedBytes -= LOG_BYTES_PER_SNAPSHOT;
      database.flush(new FlushOptions().setWaitForFlush(true));
      do {
        Thread.sleep(5);
      } while (database.getLongProperty("rocksdb.num-running-compactions") > 0
          || Env.getDefault().getThreadPoolQueueLen(Priority.LOW) > 0);
      maxDiskBytes = Math.max(maxDiskBytes, database.getLongProperty("rocksdb.live-sst-files-size"));
    }
  }

  private static List<IndexedFile> listFiles(int first) {
    List<IndexedFile> files = new ArrayList<>();
    for (int number = first; number < first + FILES_PER_SECOND; number++) {
      files.add(new IndexedFile(number));
    }
    return files;
  }

  private static byte[] encode(long value) {
    return Longs.toByteArray(value);
  }

  private static byte[] createKey(int table, byte[]... fields) {
    return Bytes.concat(new byte[] {(byte) table}, Bytes.concat(fields));
  }

  private static byte[] createHex(long seed, int length) {
    var bytes = new byte[length / 2];
    new SplittableRandom(seed).nextBytes(bytes);
    return HexFormat.of().formatHex(bytes).getBytes(ISO_8859_1);
  }

  private static final class IndexedFile {
    final int number;
    final int directory;
    final byte[] name;

    /** Names are Spark's in 50% of directories, Trino's in 30% and Hive's in 20%. */
    IndexedFile(int number) {
      this.number = number;
      directory = number / SHARD_FILES;
      int style = directory % 10;
      int index = 10_000 + number % SHARD_FILES * 18 + number * 7 % 18;
      var random = new SplittableRandom(style < 5 ? ~directory : ~number);
      var id = new UUID(random.nextLong(), random.nextLong());
      String text =
          style < 5
              ? "part-" + index + "-" + id + "-c000.snappy.parquet"
              : style < 8 ? "20270108_226705_" + directory + "_kq3xe_" + id : "0" + index + "_0";
      name = text.getBytes(ISO_8859_1);
    }

    boolean isDeletedSingly() {
      return directory / 10 % 2 == 0;
    }

    byte[] getKey(int table) {
      return createKey(table, encode(directory), name);
    }

    byte[] getHistoryKey(int second) {
      return createKey(HISTORY, encode(second / 34), encode(directory), getVersion(), name);
    }

    byte[] getVersion() {
      return encode(number / 10 * 16_012_345L);
    }

    byte[] getPath() {
      String parent = "tables/database-1/table-" + directory % 50 + "/year=2027/month=01/job-";
      return Bytes.concat((parent + directory + "/").getBytes(ISO_8859_1), name);
    }

    byte[] getStagingKey() {
      int lease = number * 31 % 6000;
      String prefix = ".listguard/staging/" + lease + "-41ce590e9e6f54e-83" + lease * 7 + "-";
      return Bytes.concat(prefix.getBytes(ISO_8859_1), createHex(number + (1L << 40), 24));
    }

    byte[] getEntry(byte[] objectKey) {
      byte[] timeAndLength = encode(number * 4099L + number * 7919L % 512);
      return Bytes.concat(getVersion(), timeAndLength, createHex(number, 32), objectKey);
    }
  }
}
