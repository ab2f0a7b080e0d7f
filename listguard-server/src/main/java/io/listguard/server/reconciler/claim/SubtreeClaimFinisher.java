package io.listguard.server.reconciler.claim;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import io.listguard.common.Futures;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.rows.SubtreeViewReader;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Ends the write claims of a subtree row in one transaction. It handles only the usual cases, that
 * the subtree is in place or gone, and moves any other claim to a row of its directory, for {@link
 * ClaimDecider} at a later scan.
 *
 * <p>Invariant: an entry switches only to a copy that the store has acknowledged and shows, and
 * only if its slot and its path are those for which the claim was made, up to the commit.
 */
public record SubtreeClaimFinisher(SubtreeViewReader views, ClaimDecider decider) {
  /** A busy directory must not keep the claims of the others from ending. */
  private static final int MAX_ATTEMPT_COUNT = 2;

  /** {@code observations} has all claims of each of their rows. */
  CompletableFuture<Void> finishClaims(
      Collection<ClaimObservation> observations, long observedNanos) {
    // The claims of one row share its instance, whose hash code would read the whole value.
    return Futures.runAll(
        Multimaps.asMap(
                Multimaps.index(observations, observed -> observed.settled().row().address()))
            .values(),
        row -> finishRow(row, observedNanos, /* attemptCount= */ 1));
  }

  private CompletableFuture<Void> finishRow(
      List<ClaimObservation> observations, long observedNanos, int attemptCount) {
    return Futures.recover(
        views
            .readParents(Lists.transform(observations, observed -> observed.settled().key()))
            .thenCompose(
                viewsByPrefix ->
                    observations.stream()
                            .anyMatch(observed -> isCurrent(observed.settled(), viewsByPrefix))
                        ? replaceRow(observations, viewsByPrefix)
                        : decider.resolveInView(Optional.empty(), observations, observedNanos)),
        ConflictException.class,
        conflict ->
            attemptCount < MAX_ATTEMPT_COUNT
                ? finishRow(observations, observedNanos, attemptCount + 1)
                : replaceRow(observations, /* viewsByPrefix= */ Map.of()));
  }

  private CompletableFuture<Void> replaceRow(
      List<ClaimObservation> observations, Map<String, DirectoryView> viewsByPrefix) {
    ListMultimap<String, ClaimObservation> verified =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    Map<String, Map<String, Claim>> remaining = new LinkedHashMap<>();
    for (ClaimObservation observed : observations) {
      SettledClaim settled = observed.settled();
      String prefix = ReconcilerKeys.getParentPrefix(settled.key());
      if (isVerified(observed) && isCurrent(settled, viewsByPrefix)) {
        verified.put(prefix, observed);
      } else {
        remaining
            .computeIfAbsent(prefix, unused -> new LinkedHashMap<>())
            .put(settled.key(), settled.claim());
      }
    }
    ClaimFinisher finisher = decider.finisher();
    Transaction transaction = finisher.recorder().index().beginBackgroundTransaction();
    observations.get(0).settled().row().delete(transaction);
    for (Map<String, Claim> siblings : remaining.values()) {
      StoredRow row = ClaimRows.createRow(finisher.rowKeys(), siblings);
      row.address().requireAbsent(transaction);
      row.put(transaction);
    }
    Map<SlotKey, WorkRecorder.ReleasedFile> sources = new LinkedHashMap<>();
    for (String prefix : verified.keySet()) {
      DirectoryView view = requireNonNull(viewsByPrefix.get(prefix));
      view.requireUnmoved(transaction);
      sources.putAll(
          finisher.switchToCopies(
              transaction, view, verified.get(prefix), /* markers= */ Map.of()));
    }
    finisher.recorder().releaseFiles(transaction, sources);
    return transaction
        .commit()
        .thenRun(
            () ->
                decider
                    .monitor()
                    .countEvents(ReconcilerMonitor.Event.WRITTEN_OBJECT, verified.size()));
  }

  private static boolean isVerified(ClaimObservation observed) {
    return observed.state() == ClaimObservation.ObjectState.EXPECTED
        && observed.settled().claim().getAcknowledged();
  }

  private static boolean isCurrent(SettledClaim settled, Map<String, DirectoryView> viewsByPrefix) {
    Claim.Write write = settled.claim().getWrite();
    DirectoryView view = viewsByPrefix.get(ReconcilerKeys.getParentPrefix(settled.key()));
    return view != null
        && view.directory().getId() == write.getDirectoryId()
        && view.getSlot(write.getName()).getVersion() == write.getSlotVersion();
  }
}
