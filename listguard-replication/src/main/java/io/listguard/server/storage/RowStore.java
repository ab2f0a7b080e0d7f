package io.listguard.server.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/**
 * The rows of one replica, in a RocksDB database of their own.
 *
 * <p>Invariant: the rows are the result of the log up to {@link #getAppliedIndex}, also after a
 * crash and in a checkpoint, because that index is written atomically with each batch.
 */
public final class RowStore implements ReplicaRows, AutoCloseable {
  private static final byte[] APPLIED_INDEX_KEY = {};
  private static final byte[] FIRST_ROW_KEY = {0};
  private static final String FILE_BYTES_PROPERTY = "rocksdb.live-sst-files-size";

  private final StorageEngine engine;
  private final Path directory;
  private final Consumer<Throwable> failureHandler;

  // Using a closed database crashes the JVM. These locks have no owner thread.
  private final StampedLock locks = new StampedLock();
  private final Lock useLock = locks.asReadLock();
  private final Lock closeLock = locks.asWriteLock();

  private volatile @Nullable RocksDB database;
  private volatile long appliedIndex;
  private volatile long tableFileBytes;

  /** Opens or creates a store. Every disk failure also goes to {@code failureHandler}. */
  public RowStore(StorageEngine engine, Path directory, Consumer<Throwable> failureHandler) {
    this.engine = engine;
    this.directory = directory;
    this.failureHandler = failureHandler;
    openDatabase();
  }

  private void openDatabase() {
    try {
      DurableFiles.createDirectories(directory);
      RocksDB opened = RocksDB.open(engine.options, directory.toString());
      database = opened;
      tableFileBytes = engine.options.targetFileSizeBase();
      updateTableFileSize(opened);
      byte[] index = opened.get(APPLIED_INDEX_KEY);
      appliedIndex = index == null ? 0 : Longs.fromByteArray(index);
    } catch (IOException | RocksDBException e) {
      close();
      throw reportFailure("open", e);
    }
  }

  private void updateTableFileSize(RocksDB rows) throws RocksDBException {
    long fileBytes = StorageEngine.selectTableFileBytes(rows.getLongProperty(FILE_BYTES_PROPERTY));
    if (fileBytes != tableFileBytes) {
      rows.setOptions(StorageEngine.createFileSizeOptions(fileBytes));
      tableFileBytes = fileBytes;
    }
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Applies an output of {@link RowBatchCodec} as the log entry at {@code index}. */
  public void apply(long index, byte[] encodedBatch) {
    RocksDB rows = acquireDatabase();
    try (var batch = new WriteBatch(RowBatchCodec.decompressEntry(encodedBatch))) {
      engine.appliedBatches.recordEntry(encodedBatch.length, batch.count());
      batch.put(APPLIED_INDEX_KEY, Longs.toByteArray(index));
      rows.write(engine.writeOptions, batch);
      appliedIndex = index;
    } catch (RocksDBException e) {
      throw reportFailure("write", e);
    } finally {
      useLock.unlock();
    }
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    RocksDB rows = acquireDatabase();
    try {
      byte[] value = key.isEmpty() ? null : rows.get(key.toByteArray());
      return value == null ? null : UnsafeByteOperations.unsafeWrap(value);
    } catch (RocksDBException e) {
      throw reportFailure("read", e);
    } finally {
      useLock.unlock();
    }
  }

  @Override
  public void scan(ByteString startKey, ByteString endKey, Predicate<Row> visitor) {
    if (RowBatchCodec.isEmptyRange(startKey, endKey)) {
      return;
    }
    RocksDB rows = acquireDatabase();
    // Without the bound, the iterator would skip every delete marker up to the next live row.
    try (var upperBound = new Slice(endKey.toByteArray());
        var options = new ReadOptions().setIterateUpperBound(upperBound);
        RocksIterator iterator = rows.newIterator(options)) {
      visitRows(iterator, startKey.isEmpty() ? FIRST_ROW_KEY : startKey.toByteArray(), visitor);
    } finally {
      useLock.unlock();
    }
  }

  private void visitRows(RocksIterator iterator, byte[] startKey, Predicate<Row> visitor) {
    for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
      checkState(database != null, "The rows in %s were closed during a scan", directory);
      if (!visitor.test(
          new Row(
              UnsafeByteOperations.unsafeWrap(iterator.key()),
              UnsafeByteOperations.unsafeWrap(iterator.value())))) {
        return;
      }
    }
    try {
      iterator.status();
    } catch (RocksDBException e) {
      throw reportFailure("scan", e);
    }
  }

  /** Returns the size of the table files, or 0 while the rows are closed. */
  public long getFileBytes() {
    RocksDB rows = tryAcquireDatabase();
    if (rows == null) {
      return 0;
    }
    try {
      return rows.getLongProperty(FILE_BYTES_PROPERTY);
    } catch (RocksDBException e) {
      throw reportFailure("measure", e);
    } finally {
      useLock.unlock();
    }
  }

  /** Hashes the rows as they are during this call. The scan runs on {@code executor}. */
  public CompletableFuture<Long> computeChecksum(Executor executor) {
    RocksDB rows = acquireDatabase();
    var options = new ReadOptions().setFillCache(false);
    RocksIterator iterator = rows.newIterator(options);
    return CompletableFuture.supplyAsync(
        () -> {
          try (options;
              iterator) {
            Hasher hasher = Hashing.murmur3_128().newHasher();
            visitRows(
                iterator,
                FIRST_ROW_KEY,
                row -> {
                  hasher.putInt(row.key().size()).putBytes(row.key().asReadOnlyByteBuffer());
                  hasher.putInt(row.value().size()).putBytes(row.value().asReadOnlyByteBuffer());
                  return true;
                });
            return hasher.hash().asLong();
          } finally {
            useLock.unlock();
          }
        },
        executor);
  }

  /** Creates {@code target} as a synced, hard-linked copy. Reads and writes continue meanwhile. */
  public void createCheckpoint(Path target) {
    RocksDB rows = acquireDatabase();
    try (var checkpoint = Checkpoint.create(rows)) {
      checkpoint.createCheckpoint(target.toString());
      updateTableFileSize(rows);
    } catch (RocksDBException e) {
      throw reportFailure("checkpoint", e);
    } finally {
      useLock.unlock();
    }
  }

  /** Verifies {@code checkpoint}, and replaces the rows with its own. Concurrent reads fail. */
  public void restoreCheckpoint(Path checkpoint) {
    try {
      CheckpointVerifier.verifyCheckpoint(checkpoint);
    } catch (IOException e) {
      throw reportFailure("restore", e);
    }

    close();
    Path staging = directory.resolveSibling(directory.getFileName() + ".restoring");
    try {
      DurableFiles.deleteDirectory(staging);
      Files.createDirectory(staging);
      for (Path file : MoreFiles.listFiles(checkpoint)) {
        Path copy = staging.resolve(file.getFileName());
        if (CheckpointVerifier.isTableFile(file)) {
          Files.createLink(copy, file);
        } else {
          DurableFiles.sync(Files.copy(file, copy));
        }
      }
      DurableFiles.deleteDirectory(directory);
      DurableFiles.rename(staging, directory);
    } catch (IOException e) {
      throw reportFailure("restore", e);
    }
    openDatabase();
  }

  /** Returns the database with {@code useLock} held. */
  private RocksDB acquireDatabase() {
    RocksDB rows = tryAcquireDatabase();
    if (rows == null) {
      throw new IllegalStateException("The rows in " + directory + " are closed");
    }
    return rows;
  }

  private @Nullable RocksDB tryAcquireDatabase() {
    if (useLock.tryLock()) {
      RocksDB rows = database;
      if (rows != null) {
        return rows;
      }
      useLock.unlock();
    }
    return null;
  }

  private StorageException reportFailure(String operation, Exception cause) {
    var failure = new StorageException("Cannot " + operation + " the rows in " + directory, cause);
    failureHandler.accept(failure);
    return failure;
  }

  /** Fails later calls and running scans, and waits for the other running calls. */
  @Override
  public synchronized void close() {
    RocksDB rows = database;
    database = null;
    if (rows != null) {
      closeLock.lock();
      try {
        rows.close();
      } finally {
        closeLock.unlock();
      }
    }
  }
}
