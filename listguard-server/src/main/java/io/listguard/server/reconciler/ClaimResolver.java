package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.reconciler.proto.Claim;
import io.listguard.server.reconciler.proto.Marker;
import io.listguard.server.reconciler.proto.ReleasedObject;
import io.listguard.server.transaction.SlotKey;
import io.listguard.server.transaction.Transaction;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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

  /** {@code precondition} requires that the row which grants the key is unchanged. */
  private record SettledClaim(String key, Claim claim, Consumer<Transaction> precondition) {
    SettledClaim withClaim(Claim.Builder replacement) {
      return new SettledClaim(key, replacement.build(), precondition);
    }
  }

  private record Finding(
      SettledClaim settled, Occupant occupant, String etag, Instant lastModified) {}

  private final ReconcilerContext context;
  private final Schema schema;
  private final ClaimSender sender;
  private final ObjectWriter writer;

  ClaimResolver(ReconcilerContext context, ClaimSender sender, ObjectWriter writer) {
    this.context = context;
    this.schema = context.schema();
    this.sender = sender;
    this.writer = writer;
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
              for (StoredRow row : rows) {
                Claim claim = row.parse(Claim.parser());
                if (Instant.ofEpochSecond(claim.getDeadlineEpochSecond()).isBefore(settledUpTo)) {
                  settled.add(
                      new SettledClaim(Schema.getObjectKey(row), claim, row::requireUnchanged));
                }
              }
              return resolveSettled(settled);
            });
  }

  /** Hands the released natural keys of {@code rows} over to delete claims. */
  CompletableFuture<Void> claimReleased(List<StoredRow> rows) {
    List<SettledClaim> settled = new ArrayList<>();
    for (StoredRow row : rows) {
      String key = Schema.getObjectKey(row);
      var claim =
          Claim.newBuilder()
              .setId(context.recorder().createToken())
              .setEtag(row.parse(ReleasedObject.parser()).getEtag());
      settled.add(
          new SettledClaim(
              key,
              claim.build(),
              transaction -> {
                row.delete(transaction);
                schema.locateClaim(key).requireAbsent(transaction);
              }));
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
    private final List<ClaimAttempt> attempts = new ArrayList<>();
    private final List<SettledClaim> interruptedWrites = new ArrayList<>();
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
      return reportLagViolations()
          .thenCompose(unused -> abortInterruptedUploads())
          .thenCompose(unused -> changes.commit())
          .thenCompose(unused -> sender.startAttempts(attempts, transaction -> {}));
    }

    private void resolveWrite(Finding finding) {
      SettledClaim settled = finding.settled();
      Claim claim = settled.claim();
      String name = claim.getWrite().getName();
      if (!claim.getAcknowledged()) {
        interruptedWrites.add(settled);
      } else if (finding.occupant() == Occupant.NONE) {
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
        // A second switch in this transaction would replace the first and leak its copy. That claim
        // waits for the next scan, which finds the slot changed.
        endClaim(
            settled,
            ReconcilerMonitor.Event.WRITTEN_OBJECT,
            transaction -> switchToCopy(transaction, view.get(), finding));
      }
    }

    private void resolveDelete(SettledClaim settled, Occupant occupant) {
      Claim claim = settled.claim();
      if (occupant == Occupant.FOREIGN) {
        postponeForForeignObject(settled);
      } else if (occupant == Occupant.NONE
          && (claim.getAcknowledged() || !claim.getProblem().isEmpty())) {
        endClaim(
            settled,
            ReconcilerMonitor.Event.DELETED_OBJECT,
            schema.locateOwned(settled.key())::delete);
      } else {
        if (claim.getAcknowledged()) {
          contradictedClaims.add(settled);
        }
        // A key that looks absent is deleted too, or lag past the bound would leak its object.
        retry(settled, FileEntry.getDefaultInstance());
      }
    }

    private void retry(SettledClaim settled, FileEntry source) {
      attempts.add(
          new ClaimAttempt(settled.key(), settled.claim(), source, settled.precondition()));
    }

    private void endClaim(
        SettledClaim settled, ReconcilerMonitor.Event event, Consumer<Transaction> change) {
      RowAddress address = schema.locateClaim(settled.key());
      changes.add(
          address.partition(),
          settled.precondition().andThen(address::delete).andThen(change),
          () -> context.monitor().countEvent(event));
    }

    /** Moves the deadline without sending a request, so that the key is checked again later. */
    private void postponeForForeignObject(SettledClaim settled) {
      Claim.Builder claim =
          settled.claim().toBuilder()
              .setProblem(Problems.describeForeignObject(settled.key()))
              .setDeadlineEpochSecond(
                  Math.max(
                      settled.claim().getDeadlineEpochSecond(),
                      context.clock().getLastEpochSecond()));
      RowAddress address = schema.locateClaim(settled.key());
      changes.add(
          address.partition(),
          settled.precondition().andThen(transaction -> address.put(transaction, claim.build())));
    }

    /** After a pause, the store may differ because another node has resolved the claim. */
    private CompletableFuture<Void> reportLagViolations() {
      return context
          .rows()
          .findRows(contradictedClaims, settled -> schema.locateClaim(settled.key()))
          .thenAccept(rows -> rows.forEach(this::reportIfUnchanged));
    }

    private void reportIfUnchanged(SettledClaim settled, StoredRow row) {
      if (row.parse(Claim.parser()).equals(settled.claim())) {
        context
            .monitor()
            .reportLagViolation(
                "the store does not show the "
                    + (settled.claim().hasWrite() ? "copy to '" : "delete of '")
                    + settled.key()
                    + "'");
      }
    }

    private CompletableFuture<Void> abortInterruptedUploads() {
      if (interruptedWrites.isEmpty()) {
        return completedFuture(null);
      }
      Set<String> keys = new HashSet<>(Lists.transform(interruptedWrites, SettledClaim::key));
      return writer.abortUploads(
          keys.stream().reduce(Strings::commonPrefix).orElseThrow(),
          pending -> completedFuture(keys.contains(pending.upload().key())));
    }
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
      transaction.putEntry(
          slot,
          entry.toBuilder()
              .setFile(
                  entry.getFile().toBuilder()
                      .setObjectKey(key)
                      .setCopyEpochSecond(finding.lastModified().getEpochSecond())
                      .setObjectEtag(getStoredEtag(entry.getFile(), finding)))
              .build());
      context.recorder().releaseFile(transaction, slot, entry.getFile());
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
