package io.listguard.server.importer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.server.bucket.proto.ImportSource;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.proto.RetainedTombstone;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Table;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.NamespaceChange;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Lets the pending import of a directory's earlier writes follow the rename of that directory. */
public record RenamedImports(WorkRecorder recorder, RetainedTombstones retained) {
  private static final int MAX_IMPORTS_PER_PREFIX = 256;

  /** See {@link io.listguard.server.namespace.NamespaceListener#moveImport}. */
  public CompletableFuture<Void> moveImport(Transaction transaction, NamespaceChange.Moved moved) {
    String sourcePrefix = moved.source().toPath().toPrefix();
    IndexedDirectory directory =
        moved.destination().parent().resolveChild(moved.destination().name(), moved.entry());
    return findImport(sourcePrefix, directory.getId())
        .thenCompose(
            found ->
                found.isEmpty()
                    ? completedFuture(null)
                    // The rename replaces the retained tombstone of the directory's predecessor.
                    : findRemovedSecond(sourcePrefix)
                        .thenAccept(
                            removedSecond -> {
                              var source =
                                  ImportSource.newBuilder()
                                      .setPrefix(sourcePrefix)
                                      .setRemovedEpochSecond(removedSecond)
                                      .setRenameEpochSecond(moved.removal().getLatestEpochSecond())
                                      .setPathToken(directory.pathToken());
                              queueImport(
                                  transaction,
                                  found.get().toBuilder()
                                      .setPrefix(directory.path().toPrefix())
                                      .clearRequestEpochSecond()
                                      .setSource(source)
                                      .build());
                            }));
  }

  private void queueImport(Transaction transaction, ImportTask task) {
    synchronized (transaction) {
      ReconcilerKeys.locateImport(Table.IMPORT, task.getPrefix(), recorder.createToken())
          .put(transaction, task);
    }
  }

  private CompletableFuture<Optional<ImportTask>> findImport(String prefix, long directoryId) {
    return retained
        .rows()
        .readRange(
            ReconcilerKeys.GLOBAL_PARTITION,
            ReconcilerKeys.newImportKey(Table.IMPORT, prefix),
            MAX_IMPORTS_PER_PREFIX)
        .thenApply(
            rows ->
                rows.stream()
                    .map(row -> row.parse(ImportTask.parser()))
                    .filter(
                        task ->
                            task.getOnlyEarlierWrites()
                                && !task.hasSource()
                                && task.getDirectoryId() == directoryId)
                    .max(Comparator.comparingLong(ImportTask::getCutoffEpochSecond))
                    .filter(task -> task.getCutoffEpochSecond() != 0));
  }

  private CompletableFuture<Long> findRemovedSecond(String prefix) {
    return retained
        .findPrefixes(ReconcilerKeys.getDirectoryPrefixes(prefix))
        .thenApply(
            found ->
                found.values().stream()
                    .mapToLong(RetainedTombstone::getEpochSecond)
                    .max()
                    .orElse(0));
  }
}
