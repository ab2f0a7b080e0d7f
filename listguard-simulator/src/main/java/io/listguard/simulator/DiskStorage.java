package io.listguard.simulator;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.listguard.simulator.proto.KeyHistory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Histories in {@link SortedRecords} and chunks in files. Writes survive a process crash but are
 * not synced.
 */
final class DiskStorage implements ShardStorage {
  private interface DiskAction<T> {
    T run() throws IOException;
  }

  private static final int LEAF_CAPACITY = 256;

  private final SortedRecords histories;
  private final Path chunkDirectory;

  DiskStorage(Path directory) throws IOException {
    chunkDirectory = Files.createDirectories(directory.resolve("chunks"));
    ScheduledExecutorService background =
        Executors.newScheduledThreadPool(
            2, new ThreadFactoryBuilder().setDaemon(true).setNameFormat("storage-%d").build());
    histories = new SortedRecords(directory.resolve("records"), LEAF_CAPACITY, background);
    RocksDbMigration.moveHistories(directory, histories);
    var unused = background.scheduleWithFixedDelay(this::compactLog, 1, 1, TimeUnit.SECONDS);
  }

  private void compactLog() {
    try {
      histories.compactLog();
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(DiskStorage.class).warn("Cannot compact the records", e);
    }
  }

  @CanIgnoreReturnValue
  private static <T> T access(DiskAction<T> action) {
    try {
      return action.run();
    } catch (IOException e) {
      throw new IllegalStateException("Disk access failed: " + e.getMessage(), e);
    }
  }

  @Override
  public KeyHistory getHistory(ByteString key) {
    byte[] value = histories.findValue(key.toByteArray());
    return value == null ? KeyHistory.getDefaultInstance() : parseHistory(value);
  }

  private static KeyHistory parseHistory(byte[] value) {
    return access(() -> KeyHistory.parseFrom(value));
  }

  @Override
  public void putHistory(ByteString key, KeyHistory history) {
    if (history.getVersionsCount() == 0) {
      histories.removeKey(key.toByteArray());
    } else {
      histories.putValue(key.toByteArray(), history.toByteArray());
    }
  }

  @Override
  public Cursor openCursor(ByteString endKey) {
    SortedRecords.Scanner cursor = histories.new Scanner();
    byte[] end = endKey.toByteArray();
    return new Cursor() {
      private boolean started;
      private Map.@Nullable Entry<ByteString, KeyHistory> current;

      @Override
      public Map.@Nullable Entry<ByteString, KeyHistory> advanceTo(ByteString key) {
        if (!started || (current != null && Keys.ORDER.compare(current.getKey(), key) < 0)) {
          started = true;
          Map.Entry<byte[], byte[]> next = cursor.advanceTo(key.toByteArray());
          current =
              next == null || Arrays.compareUnsigned(next.getKey(), end) >= 0
                  ? null
                  : Map.entry(
                      UnsafeByteOperations.unsafeWrap(next.getKey()),
                      parseHistory(next.getValue()));
        }
        return current;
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
