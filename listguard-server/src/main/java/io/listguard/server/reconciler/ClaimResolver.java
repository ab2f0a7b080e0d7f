package io.listguard.server.reconciler;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.reconciler.proto.Claim;
import io.listguard.server.reconciler.proto.ReleasedObject;
import io.listguard.server.reconciler.proto.ReleasedVersions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the store what follows a claim: the switch to a copy, another attempt or its end.
 *
 * <p>Invariant: a claim outlives its effects. It is resolved only from a listing that started after
 * the store's clock passed the deadline plus the visibility delay, so the store's answer is current
 * for every key without a claim. Lag past the bound cannot lose data: an entry switches only to a
 * copy that the store acknowledged or that bears the claim's stamp, and a key stays owned until
 * then.
 */
final class ClaimResolver {
  /** What the store shows at a claimed key. */
  private enum ObjectState {
    NONE,
    EXPECTED,
    FOREIGN
  }

  /** {@code row} grants the key, and may grant others too. */
  private record SettledClaim(String key, Claim claim, StoredRow row) {
    SettledClaim withClaim(Claim.Builder replacement) {
      return new SettledClaim(key, replacement.build(), row);
    }
  }

  private record ClaimObservation(SettledClaim settled, ObjectState state, ObjectSummary object) {
    long getEpochSecond() {
      return object.lastModified().getEpochSecond();
    }
  }

  /** What follows the claims of one row. Each is in exactly one of the lists. */
  private static final class RowDecision {
    final List<ClaimObservation> verifiedWrites = new ArrayList<>();
    final List<SettledClaim> verifiedDeletes = new ArrayList<>();

    /** The claims whose object another producer has replaced. */
    final List<ClaimObservation> replacedObjects = new ArrayList<>();

    final List<ClaimAttempt> attempts = new ArrayList<>();
    final List<SettledClaim> postponed = new ArrayList<>();

    /** Committed together with the row's replacement. */
    final List<Consumer<Transaction>> taskChanges = new ArrayList<>();

    int getClaimCount() {
      return verifiedWrites.size()
          + verifiedDeletes.size()
          + replacedObjects.size()
          + attempts.size()
          + postponed.size();
    }

    boolean isOneBatchOfAttempts() {
      return taskChanges.isEmpty()
          && attempts.size() == getClaimCount()
          && attempts.stream().map(attempt -> attempt.claim().hasWrite()).distinct().count() == 1;
    }
  }

  private final ReconcilerContext context;
  private final ReconcilerKeys rowKeys;
  private final ClaimSender sender;
  private final UploadFence fence;
  private final CopyChecker checker;

  ClaimResolver(ReconcilerContext context, ClaimSender sender, ObjectWriter writer) {
    this.context = context;
    this.rowKeys = context.rowKeys();
    this.sender = sender;
    this.fence = new UploadFence(context, writer);
    this.checker = new CopyChecker(context, writer);
  }

  /** Resolves those of the claim {@code rows} that have settled. */
  CompletableFuture<Void> resolveClaims(List<StoredRow> rows) {
    return context
        .clock()
        .readTime()
        .thenCompose(
            now -> {
              Instant settledUpTo = now.minus(context.config().getVisibilityDelay());
              List<SettledClaim> settled = new ArrayList<>();
              List<StoredRow> unfencedRows = new ArrayList<>();
              for (StoredRow row : rows) {
                Map<String, Claim> claims = ClaimRows.parseClaims(row);
                if (claims.values().stream()
                    .allMatch(
                        claim ->
                            Instant.ofEpochSecond(claim.getDeadlineEpochSecond())
                                .isBefore(settledUpTo))) {
                  if (claims.values().stream().anyMatch(UploadFence::isRequired)) {
                    unfencedRows.add(row);
                  } else {
                    claims.forEach((key, claim) -> settled.add(new SettledClaim(key, claim, row)));
                  }
                }
              }
              return CompletableFuture.allOf(
                  fence.fenceClaims(unfencedRows), resolveSettled(settled));
            });
  }

  /** Hands the released natural keys of {@code rows} over to delete claims. */
  CompletableFuture<Void> claimReleased(List<StoredRow> rows) {
    List<SettledClaim> settled = new ArrayList<>();
    for (StoredRow row : rows) {
      ReleasedObject released = row.parse(ReleasedObject.parser());
      WorkRecorder.parseReleasedEtags(row)
          .forEach(
              (key, etag) -> {
                var claim =
                    Claim.newBuilder()
                        .setId(context.recorder().createToken())
                        .setEtag(etag)
                        .setVersions(
                            released.getVersionsOrDefault(
                                ReconcilerKeys.getLastName(key),
                                ReleasedVersions.getDefaultInstance()));
                settled.add(new SettledClaim(key, claim.build(), row));
              });
    }
    return resolveSettled(settled);
  }

  private CompletableFuture<Void> resolveSettled(List<SettledClaim> claims) {
    return context.forEachGroup(
        claims, settled -> ReconcilerKeys.getParentPrefix(settled.key()), this::resolveSiblings);
  }

  private CompletableFuture<Void> resolveSiblings(String prefix, List<SettledClaim> claims) {
    long observedNanos = context.scheduler().nanoTime();
    return context
        .probe()
        .observeKeys(prefix, Lists.transform(claims, SettledClaim::key))
        .thenCompose(
            listing ->
                Futures.mapAll(
                    claims,
                    settled -> classifyObject(settled, listing.objects().get(settled.key()))))
        .thenCompose(
            observations ->
                Futures.runAll(
                    Multimaps.index(
                            observations,
                            observed -> observed.settled().claim().getWrite().getDirectoryId())
                        .asMap()
                        .values(),
                    group -> resolveObservations(group, observedNanos)));
  }

  private CompletableFuture<ClaimObservation> classifyObject(
      SettledClaim settled, @Nullable ObjectSummary object) {
    if (object == null) {
      return completedFuture(
          new ClaimObservation(
              settled, ObjectState.NONE, new ObjectSummary(settled.key(), 0, "", Instant.EPOCH)));
    }
    return isExpectedObject(settled.claim(), object)
        .thenApply(
            expected ->
                new ClaimObservation(
                    settled, expected ? ObjectState.EXPECTED : ObjectState.FOREIGN, object));
  }

  /** An ETag does not identify a version, since a direct writer may store the same bytes again. */
  private CompletableFuture<Boolean> isExpectedObject(Claim claim, ObjectSummary object) {
    long second = object.lastModified().getEpochSecond();
    if (second < claim.getVersions().getAnyBeforeEpochSecond()) {
      return completedFuture(true);
    }
    if (!claim.hasWrite() && second > getLatestOwnSecond(claim)) {
      return completedFuture(false);
    }
    return isEmptyMarker(claim, object) || object.etag().equals(claim.getEtag())
        ? completedFuture(true)
        : context
            .probe()
            .findHead(object.key())
            .thenApply(
                head ->
                    head.isPresent()
                        && head.get().summary().etag().equals(object.etag())
                        && ObjectWriter.hasStamp(head.get(), claim));
  }

  private static boolean isEmptyMarker(Claim claim, ObjectSummary object) {
    return object.key().endsWith("/")
        && object.size() == 0
        && claim.getWrite().getSourceMarkerKey().isEmpty();
  }

  /** Returns the latest date of the version that {@code claim} wrote or is to delete. */
  private long getLatestOwnSecond(Claim claim) {
    if (claim.getVersions().getEpochSecond() != 0) {
      return claim.getVersions().getEpochSecond();
    }
    return claim.getDeadlineEpochSecond() == 0
        ? Long.MAX_VALUE
        : context.config().getLatestWriteSecond(claim.getDeadlineEpochSecond());
  }

  /** {@code observations} are either all deletes, or all writes for one directory. */
  private CompletableFuture<Void> resolveObservations(
      Collection<ClaimObservation> observations, long observedNanos) {
    Claim first = observations.iterator().next().settled().claim();
    CompletableFuture<Optional<DirectoryView>> directory =
        first.hasWrite()
            ? context.readDirectory(
                first.getWrite().getDirectoryId(),
                observations.stream()
                    .map(observed -> observed.settled().claim().getWrite().getName())
                    .toList())
            : completedFuture(Optional.empty());
    return directory.thenComposeAsync(
        view -> {
          var resolution = new Resolution(view);
          return resolution
              .readSources(observations)
              .thenCompose(unused -> resolution.checkCopies(observations))
              .thenCompose(unused -> Futures.mapAll(observations, resolution::confirmStamp))
              .thenCompose(confirmed -> resolution.run(confirmed, observedNanos));
        },
        context.scheduler());
  }

  /** The decisions on one group of observations. */
  private final class Resolution {
    private final Optional<DirectoryView> view;

    private final ChangeBatch changes;
    private final Set<String> switchedNames = new HashSet<>();
    private Map<String, ObjectSummary> replacedSources = Map.of();
    private Map<String, StoredRow> markers = Map.of();
    private Map<String, CopyChecker.Rejection> rejectedCopies = Map.of();
    private final Map<StoredRow, RowDecision> decisions = new LinkedHashMap<>();

    private final List<SettledClaim> lagViolationClaims = new ArrayList<>();

    Resolution(Optional<DirectoryView> view) {
      this.view = view;
      changes =
          new ChangeBatch(
              context.index(),
              transaction -> view.ifPresent(live -> live.requireUnmoved(transaction)));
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
      return new DirectChanges(context)
          .findReplacedSources(view.get(), uncopiedNames)
          .thenAcceptBoth(
              copiesMarker
                  ? context.rows().readMarkers(view.get().directory().getId())
                  : completedFuture(List.<StoredRow>of()),
              (replaced, rows) -> {
                replacedSources = replaced;
                markers = Maps.uniqueIndex(rows, DirectoryMarkerReconciler::getObjectKey);
              });
    }

    /** Returns the default instance if the claim writes no copy, or if its source is gone. */
    private FileEntry getSource(Claim claim) {
      StoredRow marker = markers.get(claim.getWrite().getSourceMarkerKey());
      return marker != null
          ? DirectoryMarkerReconciler.toSource(marker)
          : view.map(live -> live.getSlot(claim.getWrite().getName()).getEntry().getFile())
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
        if (observed.settled().claim().hasWrite()) {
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
                  transaction -> applyDecision(transaction, row, decision),
                  () -> countVerified(decision));
            }
          });
      return reportLagViolations()
          .thenCompose(unused -> changes.commit())
          .thenCompose(unused -> sender.startAttempts(attempts, observedNanos, transaction -> {}))
          .thenRun(() -> {});
    }

    /** Each claim that does not end gets a row of its own, for a later scan. */
    private void applyDecision(Transaction transaction, StoredRow row, RowDecision decision) {
      List<StoredRow> remainingRows =
          Stream.concat(
                  decision.postponed.stream()
                      .map(settled -> Map.of(settled.key(), settled.claim())),
                  decision.attempts.stream().map(attempt -> Map.of(attempt.key(), attempt.claim())))
              .map(claim -> ClaimRows.createRow(rowKeys, claim))
              .toList();
      remainingRows.forEach(remaining -> remaining.address().requireAbsent(transaction));
      row.delete(transaction);
      remainingRows.forEach(remaining -> remaining.put(transaction));
      decision.taskChanges.forEach(change -> change.accept(transaction));
      decision.verifiedDeletes.forEach(settled -> endDelete(transaction, settled));
      decision.replacedObjects.forEach(observed -> leaveObject(transaction, observed));
      view.ifPresent(live -> switchToCopies(transaction, live, decision.verifiedWrites, markers));
    }

    private void countVerified(RowDecision decision) {
      context
          .monitor()
          .countEvents(ReconcilerMonitor.Event.WRITTEN_OBJECT, decision.verifiedWrites.size());
      context
          .monitor()
          .countEvents(ReconcilerMonitor.Event.DELETED_OBJECT, decision.verifiedDeletes.size());
    }

    private RowDecision getDecision(SettledClaim settled) {
      return decisions.computeIfAbsent(settled.row(), unused -> new RowDecision());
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
                  && DirectoryMarkerReconciler.getMarkerKeys(view.get().prefix())
                      .contains(settled.key())));
    }

    /** A copy that is about to be deleted may have been rewritten directly with the same bytes. */
    CompletableFuture<ClaimObservation> confirmStamp(ClaimObservation observed) {
      SettledClaim settled = observed.settled();
      if (!settled.claim().hasWrite()
          || observed.state() != ObjectState.EXPECTED
          || !StagingKeys.isNaturalKey(settled.key())
          || isEmptyMarker(settled.claim(), observed.object())
          || isCurrent(settled)) {
        return completedFuture(observed);
      }
      return context
          .probe()
          .findHead(settled.key())
          .thenApply(
              head ->
                  head.isPresent()
                          && head.get().summary().lastModified().getEpochSecond()
                              >= observed.getEpochSecond()
                          && !ObjectWriter.hasStamp(head.get(), settled.claim())
                      ? new ClaimObservation(settled, ObjectState.FOREIGN, observed.object())
                      : observed);
    }

    private void resolveWrite(ClaimObservation observed) {
      SettledClaim settled = observed.settled();
      Claim claim = settled.claim();
      String name = claim.getWrite().getName();
      if (claim.getAcknowledged() && observed.state() == ObjectState.NONE) {
        lagViolationClaims.add(settled);
      }
      if (!isCurrent(settled)) {
        // Whatever changed the slot or the path has queued its own task.
        discardWrite(observed);
      } else if (observed.state() != ObjectState.EXPECTED && replacedSources.containsKey(name)) {
        followReplacedSource(view.get(), settled, requireNonNull(replacedSources.get(name)));
      } else if (observed.state() == ObjectState.NONE) {
        retry(settled, getSource(claim));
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

    /** The claim waits for the next scan, which finds the slot changed. */
    private void followReplacedSource(
        DirectoryView live, SettledClaim settled, ObjectSummary source) {
      String name = settled.claim().getWrite().getName();
      getDecision(settled).postponed.add(settled);
      changes.add(
          settled.row(),
          transaction -> {
            live.requireUnchanged(transaction, name);
            new DirectChanges(context)
                .applyChange(transaction, live, name, live.getSlot(name), source);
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
    private void discardWrite(ClaimObservation observed) {
      SettledClaim settled = observed.settled();
      long latestSecond = getLatestOwnSecond(settled.claim());
      if (observed.state() == ObjectState.FOREIGN || observed.getEpochSecond() > latestSecond) {
        getDecision(settled).replacedObjects.add(observed);
        return;
      }
      Claim.Builder delete =
          Claim.newBuilder().setId(settled.claim().getId()).setEtag(settled.claim().getEtag());
      delete
          .getVersionsBuilder()
          .setEpochSecond(
              observed.state() == ObjectState.NONE ? latestSecond : observed.getEpochSecond());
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
          && (claim.getAcknowledged() || !claim.getProblem().isEmpty())) {
        getDecision(settled).verifiedDeletes.add(settled);
      } else {
        if (claim.getAcknowledged()) {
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
                      : context.clock().getLastEpochSecond());
        }
        // A key that looks absent is deleted too, or lag past the bound would leak its object.
        retry(settled.withClaim(renewed), FileEntry.getDefaultInstance());
      }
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
                  Math.max(
                      settled.claim().getDeadlineEpochSecond(),
                      context.clock().getLastEpochSecond()))
              .setDueTimestamp(
                  context.recorder().getDueTimestamp(context.config().getVisibilityDelay()));
      getDecision(settled).postponed.add(settled.withClaim(claim));
    }

    /** After a pause, the store may differ because another node has resolved the claim. */
    private CompletableFuture<Void> reportLagViolations() {
      return context
          .rows()
          .findRows(lagViolationClaims, settled -> settled.row().address())
          .thenAccept(rows -> rows.forEach(this::reportIfUnchanged));
    }

    private void reportIfUnchanged(SettledClaim settled, StoredRow row) {
      if (row.equals(settled.row())) {
        context
            .monitor()
            .reportLagViolation(
                "the store does not show the "
                    + (settled.claim().hasWrite() ? "copy to '" : "delete of '")
                    + settled.key()
                    + "'");
      }
    }
  }

  private void leaveObject(Transaction transaction, ClaimObservation observed) {
    String key = observed.settled().key();
    rowKeys.locateOwnershipRow(key).delete(transaction);
    long hiddenSecond = observed.settled().claim().getVersions().getHiddenEpochSecond();
    if (observed.getEpochSecond() <= hiddenSecond) {
      context.retained().retainClaimed(transaction, key, hiddenSecond, /* verified= */ false);
    }
  }

  private void endDelete(Transaction transaction, SettledClaim settled) {
    rowKeys.locateOwnershipRow(settled.key()).delete(transaction);
    if (StagingKeys.isNaturalKey(settled.key())) {
      Claim claim = settled.claim();
      context
          .retained()
          .retainClaimed(
              transaction,
              settled.key(),
              Math.max(
                  getLatestOwnSecond(claim), claim.getVersions().getAnyBeforeEpochSecond() - 1),
              /* verified= */ true);
    }
  }

  private void switchToCopies(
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
                MarkerFinder.describeMarker(observed.object()).setAdopted(source != null).build());
        if (source != null) {
          DirectoryMarkerReconciler.releaseMarker(
              transaction, context.recorder(), source, /* anyBeforeSecond= */ 0);
        }
      } else {
        Entry entry = view.getSlot(write.getName()).getEntry();
        view.requireUnchanged(transaction, write.getName());
        transaction.relocateEntry(slot, moveToCopy(entry, observed));
        sources.put(
            slot,
            new WorkRecorder.ReleasedFile(
                entry.getFile(), WorkRecorder.getCopiedVersions(entry, view.directory())));
      }
      if (marker || StagingKeys.isStagingKey(key)) {
        context.recorder().addSlotTask(transaction, slot, Duration.ZERO);
      }
    }
    context.recorder().releaseFiles(transaction, sources);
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
                .clearRenameEpochSecond())
        .build();
  }
}
