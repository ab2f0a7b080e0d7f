package io.listguard.server.backup;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.listguard.protocol.wire.RetainedKey;
import io.listguard.protocol.wire.RowPage;
import io.listguard.server.index.format.Rows;
import io.listguard.server.storage.DurableFiles;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowBatchCodec;
import io.listguard.server.storage.RowStore;
import io.listguard.server.storage.StorageEngine;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * A backup's retained tombstones of objects, by key, in a temporary directory. There is one for
 * each file that was deleted in the last six hours, which is more than a heap holds.
 */
final class RetainedObjects implements Closeable {
  private static final long CACHE_BYTES = 256 << 20;
  private static final long WRITE_BUFFER_BYTES = 128 << 20;

  private final Path directory = Files.createTempDirectory("listguard-restore");
  private final StorageEngine engine = new StorageEngine(CACHE_BYTES, WRITE_BUFFER_BYTES);

  // A failed call also throws.
  private final RowStore rows = new RowStore(engine, directory, failure -> {});

  RetainedObjects() throws IOException {}

  /**
   * Skips the tombstones of prefixes. Returns whether any key has had one before. One thread calls
   * it at a time.
   */
  boolean addTombstones(List<RetainedKey> tombstones) {
    Map<String, RowPage.Builder> pagesByKey = new HashMap<>();
    for (RetainedKey tombstone : Iterables.filter(tombstones, key -> !key.getPrefix())) {
      pagesByKey
          .computeIfAbsent(tombstone.getKey(), key -> readPage(key).toBuilder())
          .addRetainedKeys(tombstone.toBuilder().clearKey());
    }
    boolean hasRepeatedKey =
        pagesByKey.values().stream().anyMatch(page -> page.getRetainedKeysCount() > 1);
    var batch = new RowBatch();
    pagesByKey.forEach((key, page) -> batch.put(encodeKey(key), page.build().toByteString()));
    rows.apply(rows.getAppliedIndex() + 1, RowBatchCodec.encode(batch));
    return hasRepeatedKey;
  }

  /** Returns the tombstones of {@code objectKey}, without their keys. */
  List<RetainedKey> listTombstones(String objectKey) {
    return readPage(objectKey).getRetainedKeysList();
  }

  /**
   * Visits the tombstones under a directory's {@code prefix} until {@code visitor} returns false.
   */
  void visitTombstones(String prefix, Predicate<RetainedKey> visitor) {
    rows.scan(
        encodeKey(prefix),
        encodeKey(getPrefixEnd(prefix)),
        row -> {
          String key = row.key().substring(1).toStringUtf8();
          return Rows.parse(RowPage.parser(), row.value()).getRetainedKeysList().stream()
              .allMatch(tombstone -> visitor.test(tombstone.toBuilder().setKey(key).build()));
        });
  }

  /** Returns the first key after those under {@code prefix}, which ends in a slash. */
  static String getPrefixEnd(String prefix) {
    return prefix.substring(0, prefix.length() - 1) + (char) ('/' + 1);
  }

  private RowPage readPage(String objectKey) {
    return Rows.parse(RowPage.parser(), rows.get(encodeKey(objectKey)));
  }

  /** The store reserves the empty key, and gives each first byte its own files. */
  private static ByteString encodeKey(String objectKey) {
    return ByteString.copyFromUtf8("/" + objectKey);
  }

  @Override
  public void close() throws IOException {
    rows.close();
    engine.close();
    DurableFiles.deleteDirectory(directory);
  }
}
