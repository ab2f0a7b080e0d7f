package io.listguard.server.reconciler;

import io.listguard.objectstore.ObjectHead;
import io.listguard.protocol.wire.ProtectedPath;
import io.listguard.protocol.wire.RestoredPage;
import io.listguard.protocol.wire.RestoredRows;
import io.listguard.protocol.wire.Takeover;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.write.ObjectWriter;
import io.listguard.server.history.SnapshotTransfer;
import io.listguard.server.importer.ModeEditor;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.ownership.BucketOwnership;
import io.listguard.server.ownership.BucketTakeover;
import io.listguard.server.ownership.ProtectionObjects;
import io.listguard.server.ownership.RevocationObjects;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The steps of a backup and of a restore that depend on the reconciler's rows. */
public final class BackupSupport {
  public static final String OWNERSHIP_PREFIX = BucketOwnership.PREFIX;
  public static final String STAGING_PREFIX = StagingKeys.PREFIX;

  private final Index index;
  private final ReconcilerKeys rowKeys;
  private final WorkRecorder recorder;
  private final BucketTakeover takeover;
  private final BackupRows backupRows;
  private final ModeEditor modeEditor;

  BackupSupport(
      Index index,
      ReconcilerKeys rowKeys,
      WorkRecorder recorder,
      BucketTakeover takeover,
      BackupRows backupRows,
      ModeEditor modeEditor) {
    this.index = index;
    this.rowKeys = rowKeys;
    this.recorder = recorder;
    this.takeover = takeover;
    this.backupRows = backupRows;
    this.modeEditor = modeEditor;
  }

  /** Returns whether a client or a reconciler wrote the object, and not a direct writer. */
  public static boolean isWrittenByListGuard(ObjectHead head) {
    return StagingKeys.isStagingKey(head.summary().key())
        || head.metadata().userMetadata().containsKey(ObjectWriter.STAMP_NAME);
  }

  public BackupRows getRows() {
    return backupRows;
  }

  public SnapshotTransfer getSnapshots() {
    return new SnapshotTransfer(modeEditor.namespace());
  }

  public ModeEditor getModeEditor() {
    return modeEditor;
  }

  public RevocationObjects getRevocations() {
    return new RevocationObjects(
        takeover.store(), takeover.objects().probe(), takeover.ownership());
  }

  public ProtectionObjects getProtectionObjects() {
    return new ProtectionObjects(index, takeover.objects(), takeover.ownership());
  }

  /** Returns the protections that the bucket's earlier owners recorded in it. */
  public CompletableFuture<List<ProtectedPath>> readInheritedProtections() {
    return takeover
        .ownership()
        .readInheritedTerms()
        .thenCombine(
            getProtectionObjects().readProtections(),
            (terms, listed) ->
                terms.toBuilder().addAllProtectedPaths(listed).getProtectedPathsList());
  }

  public CompletableFuture<Takeover> beginRestore(
      String backupId, long backupIncarnation, long attemptId) {
    return takeover.beginRestore(backupId, backupIncarnation, attemptId);
  }

  public CompletableFuture<Consumer<Transaction>> enterPhase(long attemptTimestamp, int phase) {
    return takeover.enterPhase(attemptTimestamp, phase);
  }

  public CompletableFuture<Boolean> erasePage(Consumer<Transaction> precondition) {
    return takeover
        .requireUnfinishedRestore()
        .thenCompose(unused -> backupRows.eraseRestoredPage(precondition));
  }

  public CompletableFuture<Void> requireUnfinishedRestore() {
    return takeover.requireUnfinishedRestore();
  }

  public CompletableFuture<Void> finishRestore(
      Supplier<CompletableFuture<?>> lastStep, Consumer<Transaction> precondition) {
    return takeover.finishRestore(lastStep, precondition);
  }

  /** Returns the owned keys that have no ownership row in this cluster. */
  public CompletableFuture<List<String>> writeRows(
      RestoredRows rows, Consumer<Transaction> precondition) {
    return takeover
        .requireUnfinishedRestore()
        .thenCompose(
            unused ->
                backupRows.restoreRetained(
                    rows.getPage().getRetainedKeysList(), rows.getFollowsPrunes(), precondition))
        .thenCompose(unused -> backupRows.restoreHistory(rows.getPage(), precondition))
        .thenCompose(
            unused ->
                backupRows.retainDeleted(
                    rows.getPage().getOwnedKeysList(), rows.getCutoffEpochSecond(), precondition));
  }

  /** See {@link RestoredPageWriter#writePages}. */
  public CompletableFuture<List<Long>> writePages(
      List<RestoredPage> pages, Consumer<Transaction> precondition) {
    var writer = new RestoredPageWriter(index, rowKeys, recorder, pages);
    return takeover
        .requireUnfinishedRestore()
        .thenCompose(unused -> writer.writePages(precondition));
  }
}
