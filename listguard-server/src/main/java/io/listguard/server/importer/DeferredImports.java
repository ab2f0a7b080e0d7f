package io.listguard.server.importer;

import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Table;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The second import of a directory in which pending work blocks the name of a direct write. The
 * first goes on without that name, because the work may need an operator.
 */
public final class DeferredImports {
  private DeferredImports() {}

  static boolean isDeferred(ImportTask task) {
    return task.getOverdueTimestamp() != 0;
  }

  /** Queues the deferred import of the directory of {@code task}, unless it exists. */
  static CompletableFuture<Void> queueImport(WorkRecorder recorder, ImportTask task) {
    ReconcilerConfig config = recorder.config();
    Duration maxDelay =
        config.temporaryCopyDelay().plus(config.getDeleteDuration().multipliedBy(4));
    var deferred =
        ImportTask.newBuilder()
            .setDirectoryId(task.getDirectoryId())
            .setPrefix(task.getPrefix())
            .setRequestEpochSecond(task.getRequestEpochSecond())
            .setOverdueTimestamp(recorder.getDueTimestamp(maxDelay))
            .build();
    RowAddress address =
        ReconcilerKeys.locateImport(
            Table.IMPORT, task.getPrefix(), ~Importer.getDiscriminator(task));
    Transaction transaction = recorder.index().beginBackgroundTransaction();
    transaction.putRowIfAbsent(address.partition(), address.key(), deferred.toByteString());
    return transaction.commit().thenRun(() -> {});
  }

  /** Returns why {@code task} has not started at {@code timestamp} if it is overdue, or else "". */
  public static String describeProblem(ImportTask task, long timestamp) {
    boolean overdue = isDeferred(task) && timestamp > task.getOverdueTimestamp();
    return overdue
        ? "The import of /%s lacks a direct write, because the delete or rename of its name has not converged"
            .formatted(task.getPrefix())
        : "";
  }
}
