package io.listguard.server.reconciler.claim;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.marker.MarkerFinder;
import io.listguard.server.bucket.marker.MarkerRows;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.CopyEtags;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.FallbackCopies;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.write.ClaimAttempt;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.namespace.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Writes a {@link ClaimRowDecision}: it switches entries to their copies, and ends ownerships. */
public record ClaimFinisher(
    ReconcilerKeys rowKeys,
    WorkRecorder recorder,
    RetainedTombstones retainedTombstones,
    ObjectClassifier classifier) {
  /**
   * Hides the version of each claim that a direct write has replaced, since a stale answer can show
   * it again, and gives up its fallback copies. It must complete before {@link #applyDecision}
   * commits.
   */
  CompletableFuture<Void> retainReplacedVersions(Collection<ClaimRowDecision> decisions) {
    Map<String, Long> seconds = new LinkedHashMap<>();
    for (ClaimRowDecision decision : decisions) {
      for (ClaimObservation observed : decision.replacedObjects) {
        seconds.put(
            observed.settled().key(),
            Math.min(
                classifier.getLatestOwnSecond(observed.settled().claim()),
                observed.getEpochSecond() - 1));
      }
    }
    return retainedTombstones
        .retainObjects(seconds)
        .thenCompose(unused -> new FallbackCopies(retainedTombstones.rows()).deleteRows(seconds));
  }

  /** The claims that do not end get new rows, for a later scan. */
  void applyDecision(
      Transaction transaction,
      StoredRow row,
      ClaimRowDecision decision,
      Optional<DirectoryView> view,
      Map<String, StoredRow> markers) {
    List<StoredRow> remainingRows = createRemainingRows(decision);
    remainingRows.forEach(remaining -> remaining.address().requireAbsent(transaction));
    row.delete(transaction);
    remainingRows.forEach(remaining -> remaining.put(transaction));
    decision.taskChanges.forEach(change -> change.accept(transaction));
    decision.verifiedDeletes.forEach(settled -> endDelete(transaction, settled));
    decision.replacedObjects.forEach(observed -> leaveObject(transaction, observed));
    queuePrunes(transaction, row.address().partition(), decision);
    view.ifPresent(
        live ->
            recorder.releaseFiles(
                transaction, switchToCopies(transaction, live, decision.verifiedWrites, markers)));
  }

  /**
   * Sibling deletes share a row, because their next attempt is one batch. Others may differ again.
   */
  private List<StoredRow> createRemainingRows(ClaimRowDecision decision) {
    List<Map<String, Claim>> groups = new ArrayList<>();
    decision.postponed.forEach(settled -> groups.add(Map.of(settled.key(), settled.claim())));
    Map<String, Map<String, Claim>> deletesByPrefix = new LinkedHashMap<>();
    for (ClaimAttempt attempt : decision.attempts) {
      if (attempt.claim().hasWrite()) {
        groups.add(Map.of(attempt.key(), attempt.claim()));
      } else {
        deletesByPrefix
            .computeIfAbsent(
                ReconcilerKeys.getParentPrefix(attempt.key()), unused -> new LinkedHashMap<>())
            .put(attempt.key(), attempt.claim());
      }
    }
    groups.addAll(deletesByPrefix.values());
    return groups.stream().map(claims -> ClaimRows.createRow(rowKeys, claims)).toList();
  }

  private void queuePrunes(Transaction transaction, int partition, ClaimRowDecision decision) {
    Map<Long, List<String>> namesByDirectory = new LinkedHashMap<>();
    for (SettledClaim ended :
        Iterables.concat(
            decision.verifiedDeletes,
            Lists.transform(decision.replacedObjects, ClaimObservation::settled))) {
      long directoryId = ended.claim().getVersions().getTombstoneDirectoryId();
      if (directoryId != 0) {
        namesByDirectory
            .computeIfAbsent(directoryId, unused -> new ArrayList<>())
            .add(ReconcilerKeys.getLastName(ended.key()));
      }
    }
    namesByDirectory.forEach(
        (directoryId, names) -> recorder.addPruneTask(transaction, partition, directoryId, names));
  }

  private void leaveObject(Transaction transaction, ClaimObservation observed) {
    String key = observed.settled().key();
    rowKeys.locateOwnershipRow(key).delete(transaction);
    long hiddenSecond = observed.settled().claim().getVersions().getHiddenEpochSecond();
    if (observed.getEpochSecond() <= hiddenSecond) {
      retainedTombstones.retainClaimed(transaction, key, hiddenSecond, /* verified= */ false);
    }
  }

  private void endDelete(Transaction transaction, SettledClaim settled) {
    rowKeys.locateOwnershipRow(settled.key()).delete(transaction);
    if (StagingKeys.isNaturalKey(settled.key())) {
      Claim claim = settled.claim();
      retainedTombstones.retainClaimed(
          transaction,
          settled.key(),
          Math.max(
              classifier.getLatestOwnSecond(claim),
              claim.getVersions().getAnyBeforeEpochSecond() - 1),
          /* verified= */ true);
    }
  }

  /** Returns the sources, which the caller must release in {@code transaction}. */
  Map<SlotKey, WorkRecorder.ReleasedFile> switchToCopies(
      Transaction transaction,
      DirectoryView view,
      List<ClaimObservation> observations,
      Map<String, StoredRow> markers) {
    Map<SlotKey, WorkRecorder.ReleasedFile> sources = new LinkedHashMap<>();
    for (ClaimObservation observed : observations) {
      String key = observed.settled().key();
      Claim.Write write = observed.settled().claim().getWrite();
      SlotKey slot = view.getSlotKey(write.getName());
      boolean marker = write.getName().equals(ReconcilerKeys.MARKER_NAME);
      if (marker) {
        StoredRow source = markers.get(write.getSourceMarkerKey());
        ReconcilerKeys.locateMarker(slot.directoryId(), key)
            .put(
                transaction,
                MarkerFinder.describeMarker(observed.object())
                    .setEpochSecond(classifier.getWrittenSecond(observed))
                    .setAdopted(source != null)
                    .build());
        if (source != null) {
          MarkerRows.releaseMarker(transaction, recorder, source, /* anyBeforeSecond= */ 0);
        }
      } else {
        Entry entry = view.getSlot(write.getName()).getEntry();
        view.requireUnchanged(transaction, write.getName());
        Entry moved = moveToCopy(entry, observed);
        transaction.relocateEntry(slot, moved);
        CopyEtags.recordCopy(transaction, rowKeys, moved.getFile());
        sources.put(
            slot,
            new WorkRecorder.ReleasedFile(
                entry.getFile(),
                WorkRecorder.getCopiedVersions(
                    entry,
                    new Position(view.directory(), write.getName()),
                    observed.settled().claim().getStartEpochSecond())));
      }
      if (marker && write.getSourceMarkerKey().isEmpty() && view.neverWritten() && !view.merged()) {
        // The directory still needs this marker, and the task of its first child will find the row.
        transaction.requireUnchanged(slot.directoryId(), /* timestamp= */ 0);
      } else if (marker || StagingKeys.isStagingKey(key)) {
        recorder.addSlotTask(transaction, slot, Duration.ZERO);
      }
    }
    return sources;
  }

  private static Entry moveToCopy(Entry entry, ClaimObservation observed) {
    ObjectSummary copy = observed.object();
    // At a staging key the ETag is always stored, which tells a copy from a client's upload.
    boolean redundantEtag =
        copy.etag().equals(entry.getFile().getEtag()) && !StagingKeys.isStagingKey(copy.key());
    return entry.toBuilder()
        .setFile(
            entry.getFile().toBuilder()
                .setObjectKey(copy.key())
                .setCopyEpochSecond(observed.getEpochSecond())
                .setObjectEtag(redundantEtag ? "" : copy.etag())
                .clearRenameEpochSecond()
                .clearHasOwnershipRow())
        .build();
  }
}
