package io.listguard.server.storage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionPriority;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/** The RocksDB options and the native memory budget that all {@link RowStore}s of a node share. */
public final class StorageEngine implements AutoCloseable {
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int CACHE_SHARD_BITS = 4;
  private static final double CACHE_INDEX_SHARE = 0.5;
  private static final int TABLE_TAG_BYTES = 1;

  /** A scan that skips this many delete markers or old values in a memtable causes its flush. */
  private static final int FLUSH_TRIGGER_SKIP_COUNT = 20_000;

  /**
   * A file is compacted at once if half of any this many consecutive keys are delete markers. Such
   * a compaction rewrites a whole level, so a small window keeps a core busy (journal/033-rows.md).
   */
  private static final int DELETION_WINDOW_SIZE = 50_000;

  private static final int MAX_MEMTABLE_RANGE_DELETIONS = 200;

  /** Small files keep the compactions of a small store small (journal/017-compaction.md). */
  private static final long MIN_TABLE_FILE_BYTES = 4 << 20;

  private static final long MAX_TABLE_FILE_BYTES = 64 << 20;
  private static final int TARGET_TABLE_FILE_COUNT = 32;

  /** For each store. One of 2 billion entries in 18 partitions has about 200. */
  private static final int MAX_OPEN_FILES = 1024;

  /** RocksDB's default for the input of one compaction. */
  private static final int MAX_FILES_PER_COMPACTION = 25;

  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  final Options options;
  final WriteOptions writeOptions;
  final AppliedBatchMetrics appliedBatches = new AppliedBatchMetrics();

  static {
    // By default the extracted library is deleted at exit, so each kill -9 would leave a copy.
    try {
      Path directory = Files.createTempDirectory("listguard-rocksdb");
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new StorageException("Cannot extract the RocksDB library", e);
    }
    RocksDB.loadLibrary();
    // Compactions take the CPU that requests leave. Flushes keep the normal priority.
    org.rocksdb.Env.getDefault().lowerThreadPoolCPUPriority(org.rocksdb.Priority.LOW);
  }

  public StorageEngine(long blockCacheBytes, long writeBufferBytes) {
    // Indexes and filters are charged to the cache. Memtables are not: blocks would take their
    // share
    // after each flush, while malloc retains the memory (journal/141-native-memory.md).
    Cache cache =
        register(new LRUCache(blockCacheBytes, CACHE_SHARD_BITS, false, CACHE_INDEX_SHARE));
    options =
        register(new Options(createDatabaseOptions(writeBufferBytes), createTableOptions(cache)));
    options.setTablePropertiesCollectorFactory(
        List.of(
            register(
                TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                    DELETION_WINDOW_SIZE, DELETION_WINDOW_SIZE / 2, 0))));
    // The Raft log is the write-ahead log.
    writeOptions = register(new WriteOptions()).setDisableWAL(true);
  }

  public AppliedBatchMetrics getMetrics() {
    return appliedBatches;
  }

  /**
   * Returns the size of the files that compactions write in a store of {@code storeBytes}. A size
   * for each level would not do: an import's files move down the levels without being merged.
   */
  static long selectTableFileBytes(long storeBytes) {
    return Longs.constrainToRange(
        Long.highestOneBit(storeBytes / TARGET_TABLE_FILE_COUNT),
        MIN_TABLE_FILE_BYTES,
        MAX_TABLE_FILE_BYTES);
  }

  static MutableColumnFamilyOptions createFileSizeOptions(long tableFileBytes) {
    return MutableColumnFamilyOptions.builder()
        .setTargetFileSizeBase(tableFileBytes)
        .setMaxCompactionBytes(MAX_FILES_PER_COMPACTION * tableFileBytes)
        .build();
  }

  private DBOptions createDatabaseOptions(long writeBufferBytes) {
    // The Java binding requires a cache. This one holds only the memtables' reservations.
    Cache reservations = register(new LRUCache(writeBufferBytes));
    return register(new DBOptions())
        .setCreateIfMissing(true)
        .setWriteBufferManager(register(new WriteBufferManager(writeBufferBytes, reservations)))
        .setMaxBackgroundJobs(
            Ints.constrainToRange(Runtime.getRuntime().availableProcessors() / 2, 2, 6))
        .setMaxOpenFiles(MAX_OPEN_FILES)
        .setBytesPerSync(1 << 20)
        .setAllowFAllocate(false)
        .setAvoidUnnecessaryBlockingIO(true)
        .setMaxManifestFileSize(4 << 20)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(1 << 20)
        .setKeepLogFileNum(2)
        .setStatsDumpPeriodSec(0);
  }

  private ColumnFamilyOptions createTableOptions(Cache cache) {
    var withoutSetter = new Properties();
    withoutSetter.setProperty(
        "memtable_op_scan_flush_trigger", String.valueOf(FLUSH_TRIGGER_SKIP_COUNT));
    // An insert starts at the previous one of its table, and so reads fewer uncached nodes.
    withoutSetter.setProperty(
        "memtable_insert_with_hint_prefix_extractor", "rocksdb.CappedPrefix." + TABLE_TAG_BYTES);
    return register(
            Objects.requireNonNull(
                ColumnFamilyOptions.getColumnFamilyOptionsFromProps(withoutSetter)))
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setBlockSize(8 << 10)
                .setDataBlockIndexType(org.rocksdb.DataBlockIndexType.kDataBlockBinaryAndHash)
                .setFilterPolicy(register(new BloomFilter(BLOOM_BITS_PER_KEY)))
                // A cache miss reads 4 KiB of a large file's index or filter, not all of it.
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setPinL0FilterAndIndexBlocksInCache(true))
        .setWriteBufferSize(32 << 20)
        .setMaxWriteBufferNumber(4)
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(0.01)
        .setMemtableMaxRangeDeletions(MAX_MEMTABLE_RANGE_DELETIONS)
        // A flush of a few MB spans every table and rewrites the base level, so that level is
        // small. With one table per file, later compactions skip the tables that did not change
        // (journal/017-compaction.md).
        .setMaxBytesForLevelBase(16 << 20)
        .setTargetFileSizeBase(MIN_TABLE_FILE_BYTES)
        .setSstPartitionerFactory(register(new SstPartitionerFixedPrefixFactory(TABLE_TAG_BYTES)))
        // The default priority never picks a small file of delete markers above large files.
        .setCompactionPriority(CompactionPriority.OldestSmallestSeqFirst)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
        .setBottommostCompressionOptions(
            register(new CompressionOptions()).setLevel(1).setEnabled(true));
  }

  private <T extends AbstractNativeReference> T register(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Requires that every store is closed. */
  @Override
  public void close() {
    resources.forEach(AbstractNativeReference::close);
  }
}
