package io.listguard.server.bucket.rows;

import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.coordinator.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the ETag of a copy that differs from its file's in the ownership row of its natural key.
 * That row outlives the entry by the delete grace, so a reader that knows only the file's deleted
 * staging object can still find the copy.
 */
public record CopyEtags(RowFinder rows) {
  /** {@code file} has just been switched to its copy. */
  public static void recordCopy(Transaction transaction, ReconcilerKeys rowKeys, FileEntry file) {
    if (StagingKeys.isNaturalKey(file.getObjectKey()) && !file.getObjectEtag().isEmpty()) {
      rowKeys
          .locateOwnershipRow(file.getObjectKey())
          .put(
              transaction,
              FileEntry.newBuilder()
                  .setEtag(file.getEtag())
                  .setObjectEtag(file.getObjectEtag())
                  .build());
    }
  }

  /** Returns the ETag of the copy at {@code key} of a file whose ETag is {@code fileEtag}. */
  public CompletableFuture<Optional<String>> findCopyEtag(String key, String fileEtag) {
    return rows.findRows(List.of(key), rows.rowKeys()::locateOwnershipRow)
        .thenApply(
            found ->
                Optional.ofNullable(found.get(key))
                    .map(row -> row.parse(FileEntry.parser()))
                    .filter(file -> file.getEtag().equals(fileEtag))
                    .map(FileEntry::getObjectEtag));
  }
}
