package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.reconciler.proto.Claim;
import io.listguard.server.reconciler.proto.Marker;
import io.listguard.server.transaction.SlotKey;
import io.listguard.server.transaction.Transaction;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the store what follows a claim: the switch to a copy, another attempt or its end.
 *
 * <p>Invariant: a claim outlives its effects. It is resolved only from a listing that started after
 * the store's clock passed the deadline plus the settle time, so the store's answer is current for
 * every key without a claim. Lag past the bound cannot lose data: an entry switches only to a copy
 * that the store acknowledged or that bears the claim's stamp, and a key stays owned until then.
 */
final class ClaimResolver {
  /** What the store shows at a claimed key. */
  private enum Occupant {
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

  private record Finding(
      SettledClaim settled, Occupant occupant, String etag, Instant lastModified) {}

  /** What follows the claims of one row. Each is in exactly one of the lists. */
  private static final class RowDecision {
    final List<Finding> verifiedWrites = new ArrayList<>();
    final List<String> verifiedDeletes = new ArrayList<>();
    final List<ClaimAttempt> attempts = new ArrayList<>();
    final List<SettledClaim> postponed = new ArrayList<>();

    int getClaimCount() {
      return verifiedWrites.size() + verifiedDeletes.size() + attempts.size() + postponed.size();
    }

    boolean isOneBatchOfAttempts() {
      return attempts.size() == getClaimCount()
          && attempts.stream().map(attempt -> attempt.claim().hasWrite()).distinct().count() == 1;
    }
  }

  private final ReconcilerContext context;
  private final Schema schema;
  private final ClaimSender sender;
  private final UploadFence fence;

  ClaimResolver(ReconcilerContext context, ClaimSender sender, ObjectWriter writer) {
    this.context = context;
    this.schema = context.schema();
    this.sender = sender;
    this.fence = new UploadFence(context, writer);
  }

  /** Resolves those of the claim {@code rows} that have settled. */
  CompletableFuture<Void> resolveClaims(List<StoredRow> rows) {
    return context
        .clock()
        .readTime()
        .thenCompose(
            now -> {
              Instant settledUpTo = now.minus(context.config().getSettleTime());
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
      WorkRecorder.parseReleasedEtags(row)
          .forEach(
              (key, etag) -> {
                var claim =
                    Claim.newBuilder().setId(context.recorder().createToken()).setEtag(etag);
                settled.add(new SettledClaim(key, claim.build(), row));
              });
    }
    return resolveSettled(settled);
  }

  private CompletableFuture<Void> resolveSettled(List<SettledClaim> claims) {
    return context.forEachGroup(
        claims, settled -> Schema.getParentPrefix(settled.key()), this::resolveSiblings);
  }

  private CompletableFuture<Void> resolveSiblings(String prefix, List<SettledClaim> claims) {
    return context
        .probe()
        .observeKeys(prefix, Lists.transform(claims, SettledClaim::key))
        .thenCompose(
            observation ->
                Futures.mapAll(
                    claims,
                    settled -> identifyOccupant(settled, observation.objects().get(settled.key()))))
        .thenCompose(
            findings ->
                Futures.runAll(
                    Multimaps.index(
                            findings,
                            finding -> finding.settled().claim().getWrite().getDirectoryId())
                        .asMap()
                        .values(),
                    this::resolveFindings));
  }

  private CompletableFuture<Finding> identifyOccupant(
      SettledClaim settled, @Nullable ObjectSummary object) {
    if (object == null) {
      return completedFuture(new Finding(settled, Occupant.NONE, "", Instant.EPOCH));
    }
    boolean emptyMarker = object.key().endsWith("/") && object.size() == 0;
    CompletableFuture<Boolean> expected =
        emptyMarker || object.etag().equals(settled.claim().getEtag())
            ? completedFuture(true)
            : context
                .probe()
                .findHead(settled.key())
                .thenApply(
                    head ->
                        head.isPresent()
                            && head.get().summary().etag().equals(object.etag())
                            && ObjectWriter.hasStamp(head.get(), settled.claim()));
    return expected.thenApply(
        ours ->
            new Finding(
                settled,
                ours ? Occupant.EXPECTED : Occupant.FOREIGN,
                object.etag(),
                object.lastModified()));
  }

  /** {@code findings} are either all deletes, or all writes for one directory. */
  private CompletableFuture<Void> resolveFindings(Collection<Finding> findings) {
    Claim first = findings.iterator().next().settled().claim();
    CompletableFuture<Optional<DirectoryView>> directory =
        first.hasWrite()
            ? context.readDirectory(
                first.getWrite().getDirectoryId(),
                findings.stream()
                    .map(finding -> finding.settled().claim().getWrite().getName())
                    .toList())
            : completedFuture(Optional.empty());
    return directory.thenComposeAsync(
        view -> new Resolution(view).run(findings), context.scheduler());
  }

  /** The decisions on one group of findings. */
  private final class Resolution {
    private final Optional<DirectoryView> view;
    private final ChangeBatch changes;
    private final Set<String> switchedNames = new HashSet<>();
    private final Map<StoredRow, RowDecision> decisions = new LinkedHashMap<>();

    private final List<SettledClaim> contradictedClaims = new ArrayList<>();

    Resolution(Optional<DirectoryView> view) {
      this.view = view;
      changes =
          new ChangeBatch(
              context.index(),
              transaction -> view.ifPresent(live -> live.requireUnmoved(transaction)));
    }

    CompletableFuture<Void> run(Collection<Finding> findings) {
      for (Finding finding : findings) {
        if (finding.settled().claim().hasWrite()) {
          resolveWrite(finding);
        } else {
          resolveDelete(finding.settled(), finding.occupant());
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
          .thenCompose(unused -> sender.startAttempts(attempts, transaction -> {}))
          .thenRun(() -> {});
    }

    /** Each claim that does not end gets a row of its own, for a later scan. */
    private void applyDecision(Transaction transaction, StoredRow row, RowDecision decision) {
      List<StoredRow> remainingRows =
          Stream.concat(
                  decision.postponed.stream()
                      .map(settled -> Map.of(settled.key(), settled.claim())),
                  decision.attempts.stream().map(attempt -> Map.of(attempt.key(), attempt.claim())))
              .map(claim -> ClaimRows.createRow(schema, claim))
              .toList();
      remainingRows.forEach(remaining -> remaining.address().requireAbsent(transaction));
      row.delete(transaction);
      remainingRows.forEach(remaining -> remaining.put(transaction));
      decision.verifiedDeletes.forEach(key -> schema.locateOwned(key).delete(transaction));
      view.ifPresent(live -> switchToCopies(transaction, live, decision.verifiedWrites));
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

    private void resolveWrite(Finding finding) {
      SettledClaim settled = finding.settled();
      Claim claim = settled.claim();
      String name = claim.getWrite().getName();
      if (claim.getAcknowledged() && finding.occupant() == Occupant.NONE) {
        contradictedClaims.add(settled);
      }
      boolean current =
          view.isPresent()
              && view.get().getSlot(name).getVersion() == claim.getWrite().getSlotVersion()
              && (StagingKeys.isStagingKey(settled.key())
                  || settled.key().equals(view.get().prefix() + name));
      if (!current) {
        // Whatever changed the slot or the path has queued its own task.
        resolveDelete(
            settled.withClaim(Claim.newBuilder().setId(claim.getId()).setEtag(claim.getEtag())),
            finding.occupant());
      } else if (finding.occupant() == Occupant.NONE) {
        retry(settled, view.get().getSlot(name).getEntry().getFile());
      } else if (finding.occupant() == Occupant.FOREIGN) {
        postponeForForeignObject(settled);
      } else if (switchedNames.add(name)) {
        getDecision(settled).verifiedWrites.add(finding);
      } else {
        // A second switch in this transaction would replace the first and leak its copy. This claim
        // waits for the next scan, which finds the slot changed.
        getDecision(settled).postponed.add(settled);
      }
    }

    private void resolveDelete(SettledClaim settled, Occupant occupant) {
      Claim claim = settled.claim();
      if (occupant == Occupant.FOREIGN) {
        postponeForForeignObject(settled);
      } else if (occupant == Occupant.NONE
          && claim.getAttemptCount() == 1
          && context.monitor().isLagAlarmRaised()) {
        // A store that is past its bound may show the object again, so the delete is repeated.
        retry(settled, FileEntry.getDefaultInstance());
      } else if (occupant == Occupant.NONE
          && (claim.getAcknowledged() || !claim.getProblem().isEmpty())) {
        getDecision(settled).verifiedDeletes.add(settled.key());
      } else {
        if (claim.getAcknowledged()) {
          contradictedClaims.add(settled);
        }
        // A key that looks absent is deleted too, or lag past the bound would leak its object.
        retry(settled, FileEntry.getDefaultInstance());
      }
    }

    private void retry(SettledClaim settled, FileEntry source) {
      getDecision(settled)
          .attempts
          .add(new ClaimAttempt(settled.key(), settled.claim(), source, settled.row()::delete));
    }

    /** Moves the deadline without sending a request, so that the key is checked again later. */
    private void postponeForForeignObject(SettledClaim settled) {
      Claim.Builder claim =
          settled.claim().toBuilder()
              .setProblem(Problems.describeForeignObject(settled.key()))
              .setDeadlineEpochSecond(
                  Math.max(
                      settled.claim().getDeadlineEpochSecond(),
                      context.clock().getLastEpochSecond()))
              .setDueTimestamp(
                  context.recorder().getDueTimestamp(context.config().getSettleTime()));
      getDecision(settled).postponed.add(settled.withClaim(claim));
    }

    /** After a pause, the store may differ because another node has resolved the claim. */
    private CompletableFuture<Void> reportLagViolations() {
      return context
          .rows()
          .findRows(contradictedClaims, settled -> settled.row().address())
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

  private void switchToCopies(Transaction transaction, DirectoryView view, List<Finding> findings) {
    Map<SlotKey, FileEntry> sources = new LinkedHashMap<>();
    for (Finding finding : findings) {
      String name = finding.settled().claim().getWrite().getName();
      sources.put(view.getSlotKey(name), view.getSlot(name).getEntry().getFile());
      switchToCopy(transaction, view, finding);
    }
    context.recorder().releaseFiles(transaction, sources);
  }

  private void switchToCopy(Transaction transaction, DirectoryView view, Finding finding) {
    String key = finding.settled().key();
    String name = finding.settled().claim().getWrite().getName();
    SlotKey slot = view.getSlotKey(name);
    boolean marker = name.equals(Schema.MARKER_NAME);
    if (marker) {
      Schema.locateMarker(slot.directoryId(), key)
          .put(transaction, Marker.newBuilder().setEtag(finding.etag()).build());
    } else {
      Entry entry = view.getSlot(name).getEntry();
      view.requireUnchanged(transaction, name);
      transaction.relocateEntry(
          slot,
          entry.toBuilder()
              .setFile(
                  entry.getFile().toBuilder()
                      .setObjectKey(key)
                      .setCopyEpochSecond(finding.lastModified().getEpochSecond())
                      .setObjectEtag(getStoredEtag(entry.getFile(), finding)))
              .build());
    }
    if (marker || StagingKeys.isStagingKey(key)) {
      context.recorder().addSlotTask(transaction, slot, Duration.ZERO);
    }
  }

  /** At a staging key the ETag is always stored, which tells a copy from a client's upload. */
  private static String getStoredEtag(FileEntry file, Finding finding) {
    boolean redundant =
        finding.etag().equals(file.getEtag()) && !StagingKeys.isStagingKey(finding.settled().key());
    return redundant ? "" : finding.etag();
  }
}
