package io.listguard.server.backup;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupSegment;
import io.listguard.protocol.wire.OwnedKeyBackup;
import io.listguard.protocol.wire.OwnedKeyRestore;
import io.listguard.protocol.wire.RestoreOutcome;
import io.listguard.protocol.wire.RestoredRows;
import io.listguard.protocol.wire.RowCursor;
import io.listguard.protocol.wire.StoredRows;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.index.format.PackedKeys;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.packed.PackedRows;
import io.listguard.server.reconciler.BackupRows;
import io.listguard.server.storage.Row;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes and restores the segments of ownership rows, of which every file has one. Those rows have
 * no versions, so a backup hashes their stored blocks and expands only the ranges that differ. A
 * range ends at a block that its key selects, so a change moves no other range's bounds.
 */
record OwnedKeySegments(BackupConnection connection) {
  private static final int KEYS_PER_PAGE = 4096;

  /** A stored key takes 2 to 20 bytes. */
  private static final int MEAN_BYTES_PER_ENTRY = 2;

  private static final int MAX_BYTES_PER_ENTRY = 8;

  BackupSegment writeSegment(OwnedKeyBackup task) throws IOException {
    NavigableMap<ByteString, ByteString> rows = new TreeMap<>(Rows.KEY_ORDER);
    RowCursor next = readRange(task, rows);
    Hasher hasher = Hashing.murmur3_128().newHasher();
    rows.forEach(
        (key, value) -> {
          hasher.putInt(key.size()).putBytes(key.asReadOnlyByteBuffer());
          hasher.putInt(value.size()).putBytes(value.asReadOnlyByteBuffer());
        });
    ByteString fingerprint = SegmentStore.toBytes(hasher);
    var segments = new SegmentStore(connection);
    BackupSegment.Builder segment =
        segments.hasBase(task.getOptions(), fingerprint)
            ? task.getOptions().getBase().toBuilder()
            : segments.writeSegment(task.getOptions(), output -> writeKeys(rows, output));
    segment.setSourceFingerprint(fingerprint).setStartCursor(task.getStartCursor());
    return (next == null ? segment.clearNextCursor() : segment.setNextCursor(next)).build();
  }

  /** Adds the range's stored rows to {@code rows}, and returns the start of the next range. */
  private @Nullable RowCursor readRange(OwnedKeyBackup task, Map<ByteString, ByteString> rows)
      throws IOException {
    long entryCount =
        Ints.constrainToRange(
            task.getOptions().getMaxEntryCount(), 1, BackupWorker.MAX_SEGMENT_ENTRY_COUNT);
    RowCursor cursor = task.getStartCursor();
    long totalBytes = 0;
    while (true) {
      StoredRows page =
          connection
              .sendRequest(BackupRequest.newBuilder().setReadStoredOwnedRows(cursor))
              .getStoredRows();
      if (page.getKeysCount() == 0) {
        return null;
      }
      for (int i = 0; i < page.getKeysCount(); i++) {
        ByteString key = page.getKeys(i);
        int byteCount = key.size() + page.getValues(i).size();
        rows.put(key, page.getValues(i));
        if (i + 1 < page.getKeysCount() && PackedKeys.isPatchKey(page.getKeys(i + 1))) {
          i++;
          rows.put(page.getKeys(i), page.getValues(i));
        }
        totalBytes += byteCount;
        long keyHash = Hashing.murmur3_128().hashBytes(key.asReadOnlyByteBuffer()).asLong();
        boolean isLast =
            totalBytes >= MAX_BYTES_PER_ENTRY * entryCount
                || Math.floorMod(keyHash, MEAN_BYTES_PER_ENTRY * entryCount) < byteCount;
        if (isLast || i + 1 == page.getKeysCount()) {
          ByteString lastKey = PackedKeys.isBlockKey(key) ? PackedKeys.getPatchKey(key) : key;
          cursor =
              cursor.toBuilder().setStartKey(RowFinder.getSuccessor(lastKey).substring(1)).build();
        }
        if (isLast) {
          return cursor;
        }
      }
    }
  }

  private static void writeKeys(NavigableMap<ByteString, ByteString> rows, OutputStream output)
      throws IOException {
    var page = BackupPage.newBuilder();
    for (Map.Entry<ByteString, ByteString> stored : rows.entrySet()) {
      PackedRows.expandRow(
          new Row(stored.getKey(), stored.getValue()),
          rows::get,
          row -> BackupRows.addOwnedKey(page.getRowsBuilder(), new RowAddress(0, row.key())));
      if (page.getRowsBuilder().getOwnedKeysCount() >= KEYS_PER_PAGE) {
        page.build().writeDelimitedTo(output);
        page.getRowsBuilder().clear();
      }
    }
    page.build().writeDelimitedTo(output);
  }

  RestoreOutcome restoreSegment(OwnedKeyRestore task) throws IOException {
    var outcome = RestoreOutcome.newBuilder();
    new SegmentStore(connection)
        .readPages(
            task.getSegment(),
            page -> {
              var rows =
                  RestoredRows.newBuilder()
                      .setPage(page.getRows())
                      .setCutoffEpochSecond(task.getCutoffEpochSecond());
              outcome.addAllUnreferencedKeys(
                  connection
                      .sendRequest(BackupRequest.newBuilder().setRestoreRows(rows))
                      .getUnreferencedKeysList());
            });
    return outcome.build();
  }
}
