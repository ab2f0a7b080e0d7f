package io.listguard.server.reconciler;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectHead;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.DirectoryEntry.MarkerState;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.ProtectedPath;
import io.listguard.protocol.wire.RestoredPage;
import io.listguard.protocol.wire.RestoredRows;
import io.listguard.protocol.wire.Takeover;
import io.listguard.server.bucket.marker.MarkerRows;
import io.listguard.server.bucket.proto.Marker;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.write.ObjectWriter;
import io.listguard.server.importer.ModeEditor;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.Lineages;
import io.listguard.server.namespace.NamespaceChange;
import io.listguard.server.namespace.PathResolver;
import io.listguard.server.ownership.BucketOwnership;
import io.listguard.server.ownership.BucketTakeover;
import io.listguard.server.ownership.ProtectionObjects;
import io.listguard.server.ownership.RevocationObjects;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The steps of a backup and of a restore that depend on the reconciler's rows. */
public final class BackupSupport {
  public static final String OWNERSHIP_PREFIX = BucketOwnership.PREFIX;
  public static final String STAGING_PREFIX = StagingKeys.PREFIX;

  private final Scheduler scheduler;
  private final Index index;
  private final ReconcilerKeys rowKeys;
  private final WorkRecorder recorder;
  private final BucketTakeover takeover;
  private final BackupRows backupRows;
  private final ModeEditor modeEditor;

  BackupSupport(
      Scheduler scheduler,
      Index index,
      ReconcilerKeys rowKeys,
      WorkRecorder recorder,
      BucketTakeover takeover,
      BackupRows backupRows,
      ModeEditor modeEditor) {
    this.scheduler = scheduler;
    this.index = index;
    this.rowKeys = rowKeys;
    this.recorder = recorder;
    this.takeover = takeover;
    this.backupRows = backupRows;
    this.modeEditor = modeEditor;
  }

  /** Returns whether a client or a reconciler wrote the object, and not another producer. */
  public static boolean isWrittenByListGuard(ObjectHead head) {
    return StagingKeys.isStagingKey(head.summary().key())
        || head.metadata().userMetadata().containsKey(ObjectWriter.STAMP_NAME);
  }

  public BackupRows getRows() {
    return backupRows;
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

  public CompletableFuture<Void> writeRows(RestoredRows rows, Consumer<Transaction> precondition) {
    return takeover
        .requireUnfinishedRestore()
        .thenCompose(
            unused ->
                getRows()
                    .restoreRetained(
                        rows.getPage().getRetainedKeysList(),
                        rows.getFollowsPrunes(),
                        precondition))
        .thenCompose(
            unused ->
                getRows()
                    .retainDeleted(
                        rows.getPage().getOwnedKeysList(),
                        rows.getCutoffEpochSecond(),
                        precondition));
  }

  /**
   * Writes the slots that no earlier attempt wrote, and returns the id of the subdirectory or 0.
   */
  public CompletableFuture<Long> writePage(RestoredPage page, Consumer<Transaction> precondition) {
    List<String> names = Lists.transform(page.getSlotsList(), BackupSlot::getName);
    long directoryCount =
        page.getSlotsList().stream().filter(slot -> slot.getEntry().hasDirectory()).count();
    if (directoryCount > 1 || !names.stream().allMatch(NamespacePath::isValidName)) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT, "slots must have valid names and at most one directory");
    }
    if (!page.getReleasedKeysList().stream().allMatch(StagingKeys::isStagingKey)) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT, "released_keys must start with " + STAGING_PREFIX);
    }
    return takeover
        .requireUnfinishedRestore()
        .thenCompose(unused -> index.takeTimestamp())
        .thenCompose(now -> index.getDirectories().getSlots(page.getDirectoryId(), names, now, now))
        .thenCompose(
            read ->
                index
                    .allocateNumbers((int) directoryCount)
                    .thenComposeAsync(
                        number -> commitPage(page, read, number, precondition), scheduler));
  }

  private CompletableFuture<Long> commitPage(
      RestoredPage page,
      DirectoryRead current,
      long directoryNumber,
      Consumer<Transaction> precondition) {
    Transaction transaction = index.beginTransaction();
    precondition.accept(transaction);
    Map<String, BackupSlot> slots = Maps.uniqueIndex(page.getSlotsList(), BackupSlot::getName);
    long subdirectoryId = 0;
    for (NamedSlot existing : current.slots()) {
      BackupSlot restored = requireNonNull(slots.get(existing.getName()));
      var key = new SlotKey(page.getDirectoryId(), existing.getName());
      transaction.requireVersion(key, existing.getSlot().getVersion());
      Entry entry =
          existing.getSlot().getVersion() == 0
              ? writeSlot(transaction, key, restored, directoryNumber)
              : existing.getSlot().getEntry();
      if (entry.getKindCase() != restored.getEntry().getKindCase()
          || !entry.getFile().getObjectKey().equals(restored.getEntry().getFile().getObjectKey())) {
        throw new RequestException(
            ErrorCode.PRECONDITION_FAILED,
            "The bucket has changed at '"
                + key.name()
                + "' since an earlier attempt; restore into a new cluster");
      }
      if (entry.hasDirectory()) {
        subdirectoryId = entry.getDirectory().getDirectoryId();
        if (restored.getEntry().getDirectory().getMarkerState() == MarkerState.MARKED
            && entry.getDirectory().getMarkerState() == MarkerState.UNMARKED) {
          Entry.Builder marked = entry.toBuilder();
          marked.getDirectoryBuilder().setMarkerState(MarkerState.MARKED);
          transaction.putEntry(key, marked.build());
        }
      } else if (!entry.getFile().getObjectKey().equals(page.getPrefix() + key.name())) {
        recorder.addSlotTask(transaction, key, Duration.ZERO);
      }
    }
    page.getMarkerEtagsByKeyMap()
        .forEach(
            (key, etag) ->
                MarkerRows.adoptMarker(
                    transaction,
                    rowKeys,
                    page.getDirectoryId(),
                    key,
                    Marker.newBuilder().setEtag(etag)));
    if (page.getReleasedKeysCount() > 0) {
      recorder.releaseObjects(
          transaction,
          transaction.getLayout(page.getDirectoryId()).getShardPartition(0),
          Maps.toMap(page.getReleasedKeysList(), key -> ""));
    }
    if (page.getMarkImported() && current.merged()) {
      transaction.markImported(page.getDirectoryId());
    }
    if (slots.isEmpty()) {
      queueMarkerTask(transaction, page.getDirectoryId());
    }
    long result = subdirectoryId;
    return transaction.commit().thenApply(unused -> result);
  }

  private Entry writeSlot(
      Transaction transaction, SlotKey key, BackupSlot slot, long directoryNumber) {
    Entry restored = Lineages.clearLineage(slot.getEntry());
    Entry.Builder entry = restored.toBuilder();
    if (restored.hasDirectory()) {
      boolean backed = !restored.getDirectory().getBackingPrefix().isEmpty();
      long id = DirectoryIds.create(directoryNumber, backed, transaction.getPartition(key));
      entry.getDirectoryBuilder().setDirectoryId(id);
      PathResolver.putLink(transaction, id, key);
      queueMarkerTask(transaction, id);
    } else if (!restored.hasFile()) {
      transaction.putTombstone(key, Rows.parse(Removal.parser(), slot.getRemoval()));
      return restored;
    } else if (!restored.getFile().getObjectKey().isEmpty()) {
      recorder.recordChange(transaction, new NamespaceChange.Adopted(key, restored));
    }
    transaction.putEntry(key, entry.build());
    return entry.build();
  }

  private void queueMarkerTask(Transaction transaction, long directoryId) {
    recorder.addSlotTask(
        transaction, new SlotKey(directoryId, ReconcilerKeys.MARKER_NAME), Duration.ZERO);
  }
}
