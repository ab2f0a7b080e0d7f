package io.listguard.simulator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.listguard.simulator.proto.KeyHistory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Histories in RocksDB and chunks in files. Writes survive a process crash but are not synced. */
final class DiskStorage implements ShardStorage {
  private interface DiskAction<T> {
    T run() throws IOException, RocksDBException;
  }

  private final RocksDB database;
  private final Path chunkDirectory;
  private final WriteOptions writeOptions;
  private final HistoryWriter writer;

  /** {@code batchStarter} decides when a batch of writes starts. */
  DiskStorage(Path directory, Executor batchStarter) throws IOException {
    writer = new HistoryWriter(this::writeHistories, batchStarter);
    chunkDirectory = Files.createDirectories(directory.resolve("chunks"));
    // In the default temporary directory, each killed process would leave a copy of the library.
    NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
    Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setMaxWriteBufferNumber(6)
            // Most objects are deleted within minutes. Large levels rewrite them less often
            // meanwhile.
            .setWriteBufferSize(256L << 20)
            .setMaxBytesForLevelBase(2L << 30)
            .setMaxBackgroundJobs(6)
            .setLevel0SlowdownWritesTrigger(100)
            .setLevel0StopWritesTrigger(200)
            .setBytesPerSync(1 << 20)
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setFilterPolicy(new BloomFilter())
                    .setBlockCache(new LRUCache(256 << 20)));
    writeOptions = new WriteOptions();
    database = access(() -> RocksDB.open(options, directory.resolve("keys").toString()));
  }

  @CanIgnoreReturnValue
  private static <T> T access(DiskAction<T> action) {
    try {
      return action.run();
    } catch (IOException | RocksDBException e) {
      throw new IllegalStateException("Disk access failed: " + e.getMessage(), e);
    }
  }

  @Override
  public KeyHistory getHistory(ByteString key) {
    KeyHistory pending = writer.findPending(key);
    if (pending != null) {
      return pending;
    }
    return access(
        () ->
            KeyHistory.parseFrom(
                Objects.requireNonNullElse(database.get(key.toByteArray()), new byte[0])));
  }

  @Override
  public void putHistory(ByteString key, KeyHistory history) {
    writer.putHistory(key, history);
  }

  @Override
  public CompletableFuture<Void> awaitWrites() {
    return writer.awaitWrites();
  }

  private void writeHistories(Map<ByteString, KeyHistory> histories) {
    access(
        () -> {
          try (var batch = new WriteBatch()) {
            for (Map.Entry<ByteString, KeyHistory> entry : histories.entrySet()) {
              if (entry.getValue().getVersionsCount() == 0) {
                batch.delete(entry.getKey().toByteArray());
              } else {
                batch.put(entry.getKey().toByteArray(), entry.getValue().toByteArray());
              }
            }
            database.write(writeOptions, batch);
          }
          return histories;
        });
  }

  @Override
  public Cursor openCursor(ByteString endKey) {
    var bound = new Slice(endKey.toByteArray());
    ReadOptions options = new ReadOptions().setIterateUpperBound(bound);
    RocksIterator iterator = database.newIterator(options);
    return new Cursor() {
      private boolean started;
      private Map.@Nullable Entry<ByteString, KeyHistory> current;

      @Override
      public Map.@Nullable Entry<ByteString, KeyHistory> advanceTo(ByteString key) {
        if (isBefore(key)) {
          iterator.next();
          readCurrent();
        }
        if (!started || isBefore(key)) {
          started = true;
          iterator.seek(key.toByteArray());
          readCurrent();
        }
        return current;
      }

      private boolean isBefore(ByteString key) {
        return current != null && Keys.ORDER.compare(current.getKey(), key) < 0;
      }

      private void readCurrent() {
        current =
            access(
                    () -> {
                      iterator.status();
                      return iterator.isValid()
                          ? Optional.of(
                              Map.entry(
                                  UnsafeByteOperations.unsafeWrap(iterator.key()),
                                  KeyHistory.parseFrom(iterator.value())))
                          : Optional.<Map.Entry<ByteString, KeyHistory>>empty();
                    })
                .orElse(null);
      }

      @Override
      public void close() {
        iterator.close();
        options.close();
        bound.close();
      }
    };
  }

  private Path getChunkFile(long id) {
    return chunkDirectory.resolve(Long.toHexString(id));
  }

  @Override
  public void writeChunk(long id, ByteString content) {
    access(() -> Files.write(getChunkFile(id), content.toByteArray()));
  }

  @Override
  public ByteString readChunk(long id, int offset, int length) {
    return access(
        () -> {
          try (var file = new RandomAccessFile(getChunkFile(id).toFile(), "r")) {
            byte[] content = new byte[length];
            file.seek(offset);
            file.readFully(content);
            return UnsafeByteOperations.unsafeWrap(content);
          }
        });
  }

  @Override
  public void deleteChunk(long id) {
    access(() -> Files.deleteIfExists(getChunkFile(id)));
  }
}
