package io.listguard.server.ownership;

import static io.listguard.server.ownership.BucketOwnership.INTENT;
import static io.listguard.server.ownership.BucketOwnership.RESTORE;

import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.OwnershipTerms;
import io.listguard.protocol.wire.Takeover;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.ownership.OwnershipObjects.Listing;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Replaces the bucket's owner for a restore.
 *
 * <p>Invariant: an ownership object is deleted only after its terms are in the index and in this
 * cluster's object. So a repeated restore, and one into yet another cluster, wait as long.
 */
public record BucketTakeover(
    ReconcilerConfig config,
    Index index,
    ObjectStore store,
    BucketOwnership ownership,
    OwnershipObjects objects) {
  private static final RowAddress ATTEMPT =
      new RowAddress(RESTORE.partition(), Table.RESTORE.newKey().add("attempt").build());

  /** Starts or resumes the restore of {@code backupId} into an index that has never served. */
  public CompletableFuture<Takeover> beginRestore(String backupId, long backupIncarnation) {
    return objects
        .listObjects()
        .thenCompose(
            listing ->
                ownership
                    .readRows()
                    .thenCompose(
                        rows ->
                            recordRestore(
                                listing,
                                rows,
                                ByteString.copyFromUtf8(backupId),
                                backupIncarnation))
                    .thenCompose(terms -> replaceOwners(listing, terms)))
        .thenCompose(this::recordAttempt);
  }

  private CompletableFuture<Takeover> recordAttempt(Takeover takeover) {
    return index
        .takeTimestamp()
        .thenCompose(
            now -> {
              Takeover attempt = takeover.toBuilder().setAttemptTimestamp(now).build();
              Transaction transaction = index.beginTransaction();
              ATTEMPT.put(transaction, attempt);
              return transaction.commit().thenApply(unused -> attempt);
            });
  }

  /**
   * Fails if a later attempt or phase has begun. Returns the precondition that none has, for a
   * transaction that would undo their writes.
   */
  public CompletableFuture<Consumer<Transaction>> enterPhase(long attemptTimestamp, int phase) {
    if (attemptTimestamp == 0) {
      return CompletableFuture.completedFuture(transaction -> {});
    }
    return index
        .takeTimestamp()
        .thenCompose(now -> index.getRow(ATTEMPT.partition(), ATTEMPT.key(), now))
        .thenCompose(
            row -> {
              Takeover attempt = Rows.parse(Takeover.parser(), row.orElse(null));
              if (attempt.getAttemptTimestamp() != attemptTimestamp) {
                throw new RequestException(
                    ErrorCode.PRECONDITION_FAILED, "Another command has resumed this restore");
              }
              if (attempt.getPhase() > phase) {
                throw new RequestException(
                    ErrorCode.PRECONDITION_FAILED, "The restore has left phase " + phase);
              }
              Consumer<Transaction> precondition =
                  transaction ->
                      transaction.requireRow(ATTEMPT.partition(), ATTEMPT.key(), row.orElse(null));
              if (attempt.getPhase() == phase) {
                return CompletableFuture.completedFuture(precondition);
              }

              Transaction transaction = index.beginTransaction();
              precondition.accept(transaction);
              ATTEMPT.put(transaction, attempt.toBuilder().setPhase(phase).build());
              return transaction
                  .commit()
                  .thenCompose(unused -> enterPhase(attemptTimestamp, phase));
            });
  }

  private CompletableFuture<OwnershipTerms> recordRestore(
      Listing listing,
      Map<RowAddress, StoredRow> rows,
      ByteString backupId,
      long backupIncarnation) {
    ownership.requireIndexNotLost(listing, rows);
    StoredRow unfinished = rows.get(RESTORE);
    if (unfinished == null ? !rows.isEmpty() : !unfinished.value().equals(backupId)) {
      throw new RequestException(
          ErrorCode.PRECONDITION_FAILED,
          "A restore needs a new cluster, but this one "
              + (unfinished == null
                  ? "has already served the bucket"
                  : "holds a part of another backup"));
    }
    StoredRow intent = rows.get(INTENT);
    OwnershipTerms recorded =
        intent != null && !intent.value().isEmpty()
            ? intent.parse(OwnershipTerms.parser())
            : listing.others().isEmpty()
                ? objects.getUnrecordedTerms()
                : OwnershipTerms.getDefaultInstance();
    return Futures.mapAll(listing.others(), this::readTerms)
        .thenCompose(
            listed -> {
              OwnershipTerms terms = listed.stream().reduce(recorded, OwnershipObjects::mergeTerms);
              requirePredecessor(terms, backupIncarnation);
              Transaction transaction = index.beginBackgroundTransaction();
              transaction.requireRow(
                  INTENT.partition(), INTENT.key(), intent == null ? null : intent.value());
              transaction.requireRow(
                  RESTORE.partition(), RESTORE.key(), unfinished == null ? null : backupId);
              INTENT.put(transaction, terms);
              new StoredRow(RESTORE, backupId).put(transaction);
              return transaction.commit().thenApply(unused -> terms);
            });
  }

  /** With another bucket's backup, this bucket's files would count as deleted before it. */
  private static void requirePredecessor(OwnershipTerms terms, long backupIncarnation) {
    if (backupIncarnation != 0
        && terms.getPredecessorsCount() > 0
        && !terms.getPredecessorsList().contains(backupIncarnation)) {
      throw new RequestException(
          ErrorCode.PRECONDITION_FAILED,
          "The backup is of a cluster that is not known to have guarded this bucket. Use this bucket's backup or, if that cluster did guard it, write an empty object at '%s'"
              .formatted(OwnershipObjects.formatKey(backupIncarnation)));
    }
  }

  /** A listing can still show an object that an earlier attempt deleted. */
  private CompletableFuture<OwnershipTerms> readTerms(ObjectSummary owner) {
    return Futures.recover(
        objects
            .readTerms(owner)
            .thenApply(
                terms ->
                    terms.orElseGet(objects::getUnrecordedTerms).toBuilder()
                        .addPredecessors(OwnershipObjects.parseIncarnation(owner.key()))
                        .build()),
        ObjectStoreException.class,
        failure ->
            CompletableFuture.failedFuture(
                new RequestException(
                    ErrorCode.STORE_UNAVAILABLE,
                    "Cannot read the ownership object '%s': %s"
                        .formatted(owner.key(), failure.getMessage()))));
  }

  private CompletableFuture<Takeover> replaceOwners(Listing listing, OwnershipTerms previous) {
    // The store may lag as this cluster's settings say, whatever the previous owner assumed.
    long marginMillis =
        Math.max(previous.getMarginMillis(), objects.getOwnTerms().getMarginMillis());
    return objects
        .putOwnObject(OwnershipObjects.mergeTerms(previous, objects.getOwnTerms()), listing)
        .thenCompose(
            unused ->
                Futures.runAll(listing.others(), owner -> store.deleteObject(owner.key(), null)))
        .thenApply(
            unused ->
                Takeover.newBuilder()
                    .setOwnershipKey(objects.getOwnKey())
                    .setDelayMillis(previous.getLifetimeMillis() + marginMillis)
                    .setUnboundedCompletions(previous.getUnboundedCompletions())
                    .setSettleMillis(config.getVisibilityDelay().toMillis())
                    .build());
  }

  public CompletableFuture<Void> requireUnfinishedRestore() {
    return ownership
        .readRows()
        .thenAccept(
            rows -> {
              if (!rows.containsKey(RESTORE)) {
                throw new RequestException(
                    ErrorCode.PRECONDITION_FAILED, "No restore is in progress");
              }
            });
  }

  /**
   * Runs {@code lastStep} unless the restore has finished. The cluster then acquires the ownership
   * as a new one does.
   */
  public CompletableFuture<Void> finishRestore(Supplier<CompletableFuture<?>> lastStep) {
    return ownership
        .readRows()
        .thenCompose(
            rows ->
                rows.containsKey(RESTORE)
                    ? lastStep.get().thenCompose(unused -> deleteRestoreRow())
                    : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> deleteRestoreRow() {
    Transaction transaction = index.beginTransaction();
    RESTORE.delete(transaction);
    return transaction.commit().thenRun(() -> {});
  }
}
