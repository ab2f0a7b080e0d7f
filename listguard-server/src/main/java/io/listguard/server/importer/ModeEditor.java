package io.listguard.server.importer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.ModeChange;
import io.listguard.protocol.wire.ModeRules;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.namespace.ModeCache;
import io.listguard.server.namespace.ModeTable;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreTime;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Answers {@code listguard adopt} and {@code release}, and keeps the modes across a restore. */
public record ModeEditor(
    ReconcilerConfig config, NamespaceService namespace, ModeCache modes, StoreClock clock) {
  /** Applies {@code request}, and returns the seconds until it is in effect on every node. */
  public CompletableFuture<Long> changeMode(ModeChange request) {
    NamespacePath path = NamespacePath.parse(request.getPath());
    return clock
        .requirePreciseEstimate()
        .thenCompose(unused -> readCurrentTable())
        .thenCompose(
            table ->
                table.hasApplied(request.getChangeToken())
                    ? completedFuture(0L)
                    : requireDirectory(request, path, table)
                        .thenCompose(unused -> commitChange(request, path, table)))
        .thenCompose(unused -> readTableAfterCommit())
        .thenApply(
            table -> {
              StoreTime now = clock.estimateTime();
              // After a release, no earlier call may cover a later direct write.
              long second =
                  request.getExclusive() ? table.getStartSecond(path) : now.latestSecond();
              return now.getSecondsUntilAfter(second + StoreRecords.MAX_ESTIMATE_SKEW_SECONDS);
            });
  }

  /** The change is committed, so a failure of this read must not be reported as "not applied". */
  private CompletableFuture<ModeTable> readTableAfterCommit() {
    return readCurrentTable()
        .exceptionally(
            failure -> {
              throw new RequestException(
                  ErrorCode.OUTCOME_UNKNOWN,
                  "The mode table could not be read after the change: " + failure.getMessage());
            });
  }

  /** The rule of a deleted directory can still be released. */
  private CompletableFuture<Void> requireDirectory(
      ModeChange request, NamespacePath path, ModeTable table) {
    return !request.getExclusive() && !table.listRules(path).isEmpty()
        ? completedFuture(null)
        : namespace
            .lookUp(path)
            .thenAccept(
                entry -> {
                  if (!entry.hasDirectory()) {
                    throw new RequestException(
                        ErrorCode.NOT_A_DIRECTORY, path + " is not a directory");
                  }
                });
  }

  private CompletableFuture<Long> commitChange(
      ModeChange request, NamespacePath path, ModeTable table) {
    ModeTable.Change change = table.beginChange();
    if (request.getExclusive()) {
      long cutoffSecond = clock.estimateTime().latestSecond();
      change.makeExclusive(path, cutoffSecond, cutoffSecond + config.getLagSeconds());
    } else {
      change.makeShared(path);
    }
    change.recordToken(request.getChangeToken());
    return commit(change, transaction -> {});
  }

  /** Returns the rules at and under {@code path}. */
  public CompletableFuture<ModeRules> listRules(NamespacePath path) {
    return readCurrentTable()
        .thenApply(table -> ModeRules.newBuilder().addAllRules(table.listRules(path)).build());
  }

  /**
   * Writes the rules of a backup with new cutoffs. A restore leaves the files that were written
   * after the backup to their merged directories, where the old cutoffs would hide them.
   */
  public CompletableFuture<Long> restoreRules(
      ModeRules backup, Consumer<Transaction> precondition) {
    return clock
        .requirePreciseEstimate()
        .thenCompose(unused -> readCurrentTable())
        .thenCompose(
            table -> {
              ModeTable.Change change = table.beginChange();
              change.replaceRules(backup.getRulesList(), clock.estimateTime().latestSecond());
              return commit(change, precondition);
            });
  }

  private CompletableFuture<ModeTable> readCurrentTable() {
    return namespace.getIndex().takeTimestamp().thenCompose(unused -> modes.readTable());
  }

  private CompletableFuture<Long> commit(
      ModeTable.Change change, Consumer<Transaction> precondition) {
    Transaction transaction = namespace.getIndex().beginTransaction();
    precondition.accept(transaction);
    change.writeTo(transaction);
    return transaction.commit();
  }
}
