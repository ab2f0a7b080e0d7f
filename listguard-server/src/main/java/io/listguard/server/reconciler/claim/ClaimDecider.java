package io.listguard.server.reconciler.claim;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.marker.MarkerRows;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.queue.Problems;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.write.ClaimAttempt;
import io.listguard.server.bucket.write.ClaimSender;
import io.listguard.server.importer.DirectChanges;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.reconciler.claim.ClaimObservation.ObjectState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Decides what follows a settled claim: the switch to a copy, another attempt or its end.
 *
 * <p>Invariant: lag past the bound cannot lose data. An entry switches only to a copy that the
 * store acknowledged or that bears the claim's stamp, and a key stays owned until then.
 */
public record ClaimDecider(
    Scheduler scheduler,
    ReconcilerConfig config,
    Index index,
    WorkRecorder recorder,
    RowFinder rowFinder,
    DirectoryViewReader views,
    StoreClock clock,
    ReconcilerMonitor monitor,
    DirectChanges directChanges,
    ClaimSender sender,
    CopyChecker checker,
    FallbackRetention fallbackRetention,
    ObjectClassifier classifier,
    ClaimFinisher finisher) {
  /** {@code observations} are either all deletes, or all writes for one directory. */
  CompletableFuture<Void> resolveObservations(
      Collection<ClaimObservation> listed, long observedNanos) {
    Claim first = listed.iterator().next().settled().claim();
    CompletableFuture<Optional<DirectoryView>> directory =
        first.hasWrite()
            ? views.readDirectory(
                first.getWrite().getDirectoryId(),
                listed.stream()
                    .map(observed -> observed.settled().claim().getWrite().getName())
                    .toList())
            : completedFuture(Optional.empty());
    return directory.thenComposeAsync(
        view -> resolveInView(view, listed, observedNanos), scheduler);
  }

  /** Without a {@code view}, no write of {@code listed} is needed any more. */
  CompletableFuture<Void> resolveInView(
      Optional<DirectoryView> view, Collection<ClaimObservation> listed, long observedNanos) {
    var resolution = new Resolution(view);
    List<ClaimObservation> observations = resolution.deferUnsettledRows(listed);
    return resolution
        .readSources(observations)
        .thenCompose(unused -> resolution.readFallbackSources(observations))
        .thenCompose(unused -> resolution.readNeededFallbacks(observations))
        .thenCompose(unused -> resolution.checkCopies(observations))
        .thenCompose(unused -> Futures.mapAll(observations, resolution::confirmStamp))
        .thenCompose(confirmed -> resolution.run(confirmed, observedNanos));
  }

  /** The decisions on one group of observations. */
  private final class Resolution {
    private final Optional<DirectoryView> view;

    private final ChangeBatch changes;
    private final Set<String> switchedNames = new HashSet<>();
    private Map<String, ObjectSummary> replacedSources = Map.of();
    private Map<String, FileEntry> fallbackSources = Map.of();
    private Set<String> neededFallbackKeys = Set.of();
    private Map<String, StoredRow> markers = Map.of();
    private Map<String, CopyChecker.Rejection> rejectedCopies = Map.of();
    private final Map<StoredRow, ClaimRowDecision> decisions = new LinkedHashMap<>();

    private final List<SettledClaim> lagViolationClaims = new ArrayList<>();

    Resolution(Optional<DirectoryView> view) {
      this.view = view;
      changes =
          new ChangeBatch(
              index, transaction -> view.ifPresent(live -> live.requireUnmoved(transaction)));
    }

    /**
     * Returns {@code observations} without the rows of final copies that cannot all switch. Those
     * rows wait for their visibility delay.
     */
    List<ClaimObservation> deferUnsettledRows(Collection<ClaimObservation> observations) {
      Set<StoredRow> deferredRows = new LinkedHashSet<>();
      for (ClaimObservation observed : observations) {
        SettledClaim settled = observed.settled();
        if (settled.allowsOnlySwitch()
            && !(observed.state() == ObjectState.EXPECTED && isCurrent(settled))) {
          deferredRows.add(settled.row());
        }
      }
      for (StoredRow row : deferredRows) {
        Claim first = row.parse(Claim.parser());
        Duration remaining =
            config
                .getVisibilityDelay()
                .plusSeconds(first.getDeadlineEpochSecond() + 1 - clock.getLastEpochSecond());
        changes.replaceRow(
            row,
            first.toBuilder()
                .clearSwitchEpochSecond()
                .setDueTimestamp(recorder.getDueTimestamp(remaining))
                .build());
      }
      return observations.stream()
          .filter(observed -> !deferredRows.contains(observed.settled().row()))
          .toList();
    }

    /** Reads the sources of the copies that have failed, and those of copied markers. */
    CompletableFuture<Void> readSources(Collection<ClaimObservation> observations) {
      if (view.isEmpty()) {
        return completedFuture(null);
      }
      List<String> uncopiedNames =
          observations.stream()
              .filter(observed -> observed.state() != ObjectState.EXPECTED)
              .map(observed -> observed.settled().claim().getWrite().getName())
              .toList();
      boolean copiesMarker =
          observations.stream()
              .anyMatch(
                  observed ->
                      !observed.settled().claim().getWrite().getSourceMarkerKey().isEmpty());
      return directChanges
          .getRenamedSources()
          .findReplacedSources(view.get(), uncopiedNames)
          .thenAcceptBoth(
              copiesMarker
                  ? rowFinder.readMarkers(view.get().directory().getId())
                  : completedFuture(List.<StoredRow>of()),
              (replaced, rows) -> {
                replacedSources = replaced;
                markers = Maps.uniqueIndex(rows, MarkerRows::getObjectKey);
              });
    }

    /** Reads the fallback sources of the copies that may have to be repeated or checked. */
    CompletableFuture<Void> readFallbackSources(Collection<ClaimObservation> observations) {
      List<String> names =
          observations.stream()
              .filter(
                  observed ->
                      observed.state() != ObjectState.EXPECTED
                          || !observed.settled().claim().getAcknowledged())
              .map(observed -> observed.settled().claim().getWrite().getName())
              .toList();
      return view.isEmpty()
          ? completedFuture(null)
          : directChanges
              .getRenamedSources()
              .findFallbackSources(view.get(), names)
              .thenAccept(sources -> fallbackSources = sources);
    }

    CompletableFuture<Void> readNeededFallbacks(Collection<ClaimObservation> observations) {
      return fallbackRetention
          .findNeededKeys(
              observations.stream()
                  .map(observed -> observed.settled().claim())
                  .filter(claim -> claim.getAcknowledged() && claim.getWrite().hasFallbackCopy())
                  .toList())
          .thenAccept(keys -> neededFallbackKeys = keys);
    }

    /** Returns the default instance if the claim writes no copy, or if its source is gone. */
    private FileEntry getSource(Claim claim) {
      FileEntry fallback = fallbackSources.get(claim.getWrite().getName());
      if (fallback != null) {
        return fallback;
      }
      StoredRow marker = markers.get(claim.getWrite().getSourceMarkerKey());
      return marker != null
          ? MarkerRows.toSource(marker)
          : view.map(live -> live.getSlot(claim.getWrite().getName()).getEntry().getFile())
              .map(ClaimAttempt::toSource)
              .orElse(FileEntry.getDefaultInstance());
    }

    CompletableFuture<Void> checkCopies(Collection<ClaimObservation> observations) {
      List<ClaimAttempt> shownCopies =
          observations.stream()
              .filter(observed -> observed.state() == ObjectState.EXPECTED)
              .map(ClaimObservation::settled)
              .map(
                  settled ->
                      new ClaimAttempt(
                          settled.key(),
                          settled.claim(),
                          getSource(settled.claim()),
                          transaction -> {}))
              .toList();
      return checker.checkCopies(shownCopies).thenAccept(found -> rejectedCopies = found);
    }

    CompletableFuture<Void> run(Collection<ClaimObservation> observations, long observedNanos) {
      for (ClaimObservation observed : observations) {
        if (observed.state() == ObjectState.UNREADABLE) {
          postpone(observed.settled(), observed.settled().claim().getProblem());
        } else if (observed.settled().claim().hasWrite()) {
          resolveWrite(observed);
        } else {
          resolveDelete(observed);
        }
      }
      List<List<ClaimAttempt>> attempts = new ArrayList<>();
      decisions.forEach(
          (row, decision) -> {
            if (decision.isOneBatchOfAttempts()) {
              attempts.add(decision.attempts);
            } else {
              changes.add(
                  row.address().partition(),
                  decision.getClaimCount(),
                  transaction -> finisher.applyDecision(transaction, row, decision, view, markers),
                  () -> countVerified(decision));
            }
          });
      return reportLagViolations()
          .thenCompose(unused -> finisher.retainReplacedVersions(decisions.values()))
          .thenCompose(unused -> changes.commit())
          .thenCompose(unused -> sender.startAttempts(attempts, observedNanos, transaction -> {}))
          .thenRun(() -> {});
    }

    private void countVerified(ClaimRowDecision decision) {
      monitor.countEvents(ReconcilerMonitor.Event.WRITTEN_OBJECT, decision.verifiedWrites.size());
      monitor.countEvents(ReconcilerMonitor.Event.DELETED_OBJECT, decision.verifiedDeletes.size());
    }

    private ClaimRowDecision getDecision(SettledClaim settled) {
      return decisions.computeIfAbsent(settled.row(), unused -> new ClaimRowDecision());
    }

    /** Returns whether the slot and its path are still those for which {@code settled} writes. */
    private boolean isCurrent(SettledClaim settled) {
      Claim.Write write = settled.claim().getWrite();
      boolean copiesMarker = markers.containsKey(write.getSourceMarkerKey());
      return view.isPresent()
          && view.get().getSlot(write.getName()).getVersion() == write.getSlotVersion()
          && (write.getSourceMarkerKey().isEmpty() || copiesMarker)
          && (StagingKeys.isStagingKey(settled.key())
              || settled.key().equals(view.get().prefix() + write.getName())
              || (copiesMarker
                  && MarkerRows.getMarkerKeys(view.get().prefix()).contains(settled.key())));
    }

    /** A copy that is about to be deleted may have been rewritten directly with the same bytes. */
    CompletableFuture<ClaimObservation> confirmStamp(ClaimObservation observed) {
      SettledClaim settled = observed.settled();
      if (!settled.claim().hasWrite()
          || observed.state() != ObjectState.EXPECTED
          || !StagingKeys.isNaturalKey(settled.key())
          || ObjectClassifier.isEmptyMarker(settled.claim(), observed.object())
          || isCurrent(settled)) {
        return completedFuture(observed);
      }
      return classifier.classifyByStamp(observed);
    }

    private void resolveWrite(ClaimObservation observed) {
      SettledClaim settled = observed.settled();
      Claim claim = settled.claim();
      String name = claim.getWrite().getName();
      if (claim.getAcknowledged() && observed.state() == ObjectState.NONE) {
        lagViolationClaims.add(settled);
      }
      if (claim.getWrite().hasFallbackCopy()) {
        resolveFallback(observed);
      } else if (!isCurrent(settled)) {
        // Whatever changed the slot or the path has queued its own task.
        discardWrite(observed);
      } else if (observed.state() != ObjectState.EXPECTED && replacedSources.containsKey(name)) {
        followReplacedSource(view.get(), settled, requireNonNull(replacedSources.get(name)));
      } else if (observed.state() == ObjectState.NONE) {
        retry(settled, getSource(claim));
      } else if (observed.state() == ObjectState.UNLISTED) {
        postpone(settled, Problems.describeUnlistedCopy(settled.key()));
      } else if (observed.state() == ObjectState.FOREIGN) {
        postponeForForeignObject(settled);
      } else if (rejectedCopies.containsKey(settled.key())) {
        rejectCopy(view.get(), observed, rejectedCopies.get(settled.key()));
      } else if (switchedNames.add(name)) {
        getDecision(settled).verifiedWrites.add(observed);
      } else {
        // A second switch in this transaction would replace the first and leak its copy. This claim
        // waits for the next scan, which finds the slot changed.
        getDecision(settled).postponed.add(settled);
      }
    }

    private void resolveFallback(ClaimObservation observed) {
      SettledClaim settled = observed.settled();
      if (neededFallbackKeys.contains(settled.key())) {
        postpone(settled, /* problem= */ "");
        return;
      }
      discardWrite(observed);
      getDecision(settled)
          .taskChanges
          .add(
              recorder.rowKeys().locateFallback(settled.claim().getWrite().getFallbackCopy())
                  ::delete);
    }

    /** The claim waits for the next scan, which finds the slot changed. */
    private void followReplacedSource(
        DirectoryView live, SettledClaim settled, ObjectSummary source) {
      String name = settled.claim().getWrite().getName();
      getDecision(settled).postponed.add(settled);
      changes.add(
          settled.row(),
          transaction -> {
            live.requireUnchanged(transaction, name);
            directChanges.applyChange(transaction, live, name, source);
          });
    }

    private void rejectCopy(
        DirectoryView live, ClaimObservation observed, CopyChecker.Rejection rejection) {
      SettledClaim settled = observed.settled();
      if (!rejection.incomplete()) {
        postpone(settled, rejection.problem());
        return;
      }
      String name = settled.claim().getWrite().getName();
      discardWrite(observed);
      getDecision(settled)
          .taskChanges
          .add(transaction -> checker.queueRetry(transaction, live, name, rejection.problem()));
    }

    /** Turns a write that is no longer needed into the delete of what it wrote. */
    private void discardWrite(ClaimObservation listed) {
      SettledClaim settled = listed.settled();
      ClaimObservation observed =
          listed.state() == ObjectState.UNLISTED
                  || classifier.predatesWrite(settled.claim(), listed.getEpochSecond())
              ? new ClaimObservation(settled, ObjectState.NONE, listed.object())
              : listed;
      long latestSecond = classifier.getLatestOwnSecond(settled.claim());
      if (observed.state() == ObjectState.FOREIGN || observed.getEpochSecond() > latestSecond) {
        getDecision(settled).replacedObjects.add(observed);
        return;
      }
      Claim.Builder delete =
          Claim.newBuilder().setId(settled.claim().getId()).setEtag(settled.claim().getEtag());

      delete
          .getVersionsBuilder()
          .setNeedsHeadCheck(DirectoryIds.isBacked(settled.claim().getWrite().getDirectoryId()))
          .setEpochSecond(classifier.getWrittenSecond(observed));
      resolveDelete(
          new ClaimObservation(settled.withClaim(delete), observed.state(), observed.object()));
    }

    private void resolveDelete(ClaimObservation observed) {
      SettledClaim settled = observed.settled();
      Claim claim = settled.claim();
      if (observed.state() == ObjectState.FOREIGN) {
        // An object that is not newer may be a stale answer, behind which the released one remains.
        // Within one second the order never becomes known, so both stay hidden.
        if (observed.getEpochSecond() > claim.getVersions().getEpochSecond()
            || (observed.getEpochSecond() == claim.getVersions().getEpochSecond()
                && observed.getEpochSecond() <= claim.getVersions().getHiddenEpochSecond())) {
          getDecision(settled).replacedObjects.add(observed);
        } else {
          postponeForForeignObject(settled);
        }
      } else if (observed.state() == ObjectState.NONE
          && (claim.getAcknowledged()
              || !claim.getProblem().isEmpty()
              // A DELETE of an absent key could hit only a later direct write.
              || claim.getVersions().getAdopted()
              || (claim.getVersions().getBackedDirectoryId() != 0
                  && claim.getAttemptCount() > 0))) {
        getDecision(settled).verifiedDeletes.add(settled);
      } else {
        if (claim.getAcknowledged() && !mayFollowDelete(observed)) {
          lagViolationClaims.add(settled);
        }
        Claim.Builder renewed = claim.toBuilder();
        if (observed.state() == ObjectState.EXPECTED) {
          renewed.setEtag(observed.object().etag());
        }
        if (claim.getVersions().getEpochSecond() == 0) {
          renewed
              .getVersionsBuilder()
              .setEpochSecond(
                  observed.state() == ObjectState.EXPECTED
                      ? observed.getEpochSecond()
                      : clock.getLastEpochSecond());
        }
        // A key that looks absent is deleted too, or lag past the bound would leak its object.
        retry(settled.withClaim(renewed), FileEntry.getDefaultInstance());
      }
    }

    /** A DELETE that precedes its call's cutoff can be followed by a write that the call covers. */
    private boolean mayFollowDelete(ClaimObservation observed) {
      Claim claim = observed.settled().claim();
      long second = observed.getEpochSecond();
      return second < claim.getVersions().getAnyBeforeEpochSecond()
          && second + config.clockMargin().toSeconds() + 1 >= claim.getStartEpochSecond()
          && (second > claim.getVersions().getEpochSecond()
              || !observed.object().etag().equals(claim.getEtag()));
    }

    private void retry(SettledClaim settled, FileEntry source) {
      getDecision(settled)
          .attempts
          .add(new ClaimAttempt(settled.key(), settled.claim(), source, settled.row()::delete));
    }

    private void postponeForForeignObject(SettledClaim settled) {
      postpone(settled, Problems.describeForeignObject(settled.key()));
    }

    /** Moves the deadline without sending a request, so that the key is checked again later. */
    private void postpone(SettledClaim settled, String problem) {
      Claim.Builder claim =
          settled.claim().toBuilder()
              .setProblem(problem)
              .setDeadlineEpochSecond(
                  Math.max(settled.claim().getDeadlineEpochSecond(), clock.getLastEpochSecond()))
              .setDueTimestamp(recorder.getDueTimestamp(config.getVisibilityDelay()));
      getDecision(settled).postponed.add(settled.withClaim(claim));
    }

    /** After a pause, the store may differ because another node has resolved the claim. */
    private CompletableFuture<Void> reportLagViolations() {
      return rowFinder
          .findRows(lagViolationClaims, settled -> settled.row().address())
          .thenAccept(rows -> rows.forEach(this::reportIfUnchanged));
    }

    private void reportIfUnchanged(SettledClaim settled, StoredRow row) {
      if (row.equals(settled.row())) {
        monitor.reportLagViolation(
            "the store does not show the "
                + (settled.claim().hasWrite() ? "copy to '" : "delete of '")
                + settled.key()
                + "'");
      }
    }
  }
}
