package io.listguard.server.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Failure;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.OwnershipTerms;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Table;
import io.listguard.server.ownership.OwnershipObjects.Listing;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two indexes from reconciling one bucket.
 *
 * <p>Invariant: the reconciler starts only after a listing, a lag bound after this cluster wrote
 * its ownership object, showed no other. Of two clusters, the later writer therefore sees the
 * earlier. The result is kept in the index, so a latecomer cannot stop the owner. Only a {@link
 * BucketTakeover} does, by replacing the owner's object with its own. An object that disappears
 * without a replacement is written again, but only at one of the {@link BucketLocations}. The index
 * records that it will write the object, so an index that was emptied does not mistake its
 * predecessor's object for its own.
 *
 * <p>A node serves clients only while its last verification is valid, and signs no change of the
 * bucket beyond that. A verification lasts no longer than the ownership object says.
 */
public final class BucketOwnership {
  public static final String PREFIX = OwnershipObjects.PREFIX;

  /** Holds {@link OwnershipTerms}: the previous owner's, or only the start of a new cluster. */
  static final RowAddress INTENT =
      new RowAddress(ReconcilerKeys.GLOBAL_PARTITION, Table.OWNERSHIP_INTENT.newKey().build());

  static final RowAddress RESTORE =
      new RowAddress(ReconcilerKeys.GLOBAL_PARTITION, Table.RESTORE.newKey().build());

  private static final Logger LOG = LoggerFactory.getLogger(BucketOwnership.class);
  private static final Duration ALARM_DURATION = Duration.ofHours(1);

  /** Above the 5 s for which the store is retried, and below a client's default timeout. */
  private static final Duration VERIFICATION_WAIT_TIMEOUT = Duration.ofSeconds(6);

  /** The value of the confirmation row once another cluster has replaced this one's object. */
  private static final ByteString REPLACED = ByteString.copyFromUtf8("replaced");

  private record Verification(Listing listing, Duration lifetime) {}

  /** The terms in one version of this cluster's object, which every reader of the store sees. */
  private record SettledTerms(String etag, Optional<OwnershipTerms> terms) {}

  private final Scheduler scheduler;
  private final ReconcilerConfig config;
  private final Index index;
  private final RowFinder rowFinder;
  private final ReconcilerMonitor monitor;
  private final OwnershipObjects objects;
  private final BucketLocations locations;
  private final RowAddress confirmation;
  private final OwnershipTerms ownTerms;
  private volatile boolean confirmed;
  private volatile Optional<Failure> conflict = Optional.empty();
  private volatile @Nullable Verification verification;
  private volatile @Nullable SettledTerms settledTerms;
  private volatile @Nullable Listing lastRefreshed;
  private volatile @Nullable Listing lastWithOtherOwner;
  private volatile @Nullable Listing lastWithoutOwner;
  private CompletableFuture<Listing> sharedVerification = completedFuture(null);

  public BucketOwnership(
      Scheduler scheduler,
      ReconcilerConfig config,
      Index index,
      RowFinder rowFinder,
      ReconcilerMonitor monitor,
      OwnershipObjects objects) {
    this.scheduler = scheduler;
    this.config = config;
    this.index = index;
    this.rowFinder = rowFinder;
    this.monitor = monitor;
    this.objects = objects;
    locations = new BucketLocations(config, index, rowFinder);
    ownTerms = objects.getOwnTerms();
    confirmation =
        new RowAddress(
            ReconcilerKeys.GLOBAL_PARTITION,
            Table.BUCKET_OWNER.newKey().add(config.incarnation()).build());
  }

  public boolean isConfirmed() {
    return confirmed && conflict.isEmpty();
  }

  /**
   * Returns whether work may start. A node that was paused or could not reach the store may have
   * missed a takeover.
   */
  public boolean isRecentlyVerified() {
    return isConfirmed() && isValid(verification);
  }

  private boolean isValid(@Nullable Verification last) {
    return last != null && isWithin(last.listing(), last.lifetime());
  }

  private boolean isWithin(@Nullable Listing listing, Duration age) {
    return listing != null && getAge(listing).compareTo(age) < 0;
  }

  private Duration getAge(Listing listing) {
    return Duration.ofNanos(scheduler.nanoTime() - listing.startNanos());
  }

  /**
   * Returns the deadline with which to sign a change of the bucket now: {@code deadline}, if there
   * is one, but no later than the end of the verification. Throws unless work may start.
   */
  public Instant limitDeadline(@Nullable Instant deadline) {
    Verification last = verification;
    if (last == null || !isConfirmed() || !isValid(last)) {
      throw new ObjectStoreException(
          ObjectStoreException.Kind.UNAVAILABLE, "The bucket's ownership is not verified");
    }
    Instant start = last.listing().startTime();
    return Comparators.min(
        start.plus(last.lifetime()),
        deadline != null
            ? deadline
            : start
                .plus(getAge(last.listing()))
                .plus(ObjectStore.MAX_DEADLINE_DISTANCE.dividedBy(2)));
  }

  public void fillStatus(NodeStatus.Builder status) {
    conflict.map(Failure::getMessage).ifPresent(status::addWarnings);
    if (isWithin(lastWithoutOwner, ALARM_DURATION)) {
      status.addWarnings(describeMissingObject());
    }
  }

  private String describeMissingObject() {
    return "The ownership object '"
        + objects.getOwnKey()
        + "' was deleted, and is written again. Exclude .listguard/ from the bucket's lifecycle rules and cleanup jobs";
  }

  /**
   * Fails if this cluster must neither serve the namespace nor change the bucket. Without a valid
   * verification, as after a start, it asks the store first.
   */
  public CompletableFuture<Void> requireNoConflict() {
    Optional<Failure> known = conflict;
    if (known.isPresent()) {
      return CompletableFuture.failedFuture(new RequestException(known.get()));
    }
    return isValid(verification)
        ? completedFuture(null)
        : awaitVerification()
            .thenComposeAsync(unused -> requireNoConflict(), scheduler.getCallerExecutor());
  }

  /** Refuses in time for the client to learn the cause. The verification continues. */
  private CompletableFuture<Listing> awaitVerification() {
    CompletableFuture<Listing> result = joinVerification().copy();
    Scheduler.Timer timeout =
        scheduler.scheduleTimeout(
            VERIFICATION_WAIT_TIMEOUT,
            () ->
                result.completeExceptionally(
                    createStoreError(
                        "no answer within " + VERIFICATION_WAIT_TIMEOUT.toSeconds() + " s")));
    return result.whenComplete((listing, failure) -> timeout.cancel());
  }

  private static RequestException createStoreError(@Nullable String cause) {
    return new RequestException(
        ErrorCode.STORE_UNAVAILABLE,
        "The node has not verified the bucket's ownership within reconciler.ownership-grace, and the object store failed: "
            + cause);
  }

  private synchronized CompletableFuture<Listing> joinVerification() {
    if (sharedVerification.isDone()) {
      sharedVerification =
          Futures.recover(
              verifyOwnership(),
              ObjectStoreException.class,
              failure -> {
                throw createStoreError(failure.getMessage());
              });
    }
    return sharedVerification;
  }

  private CompletableFuture<Listing> verifyOwnership() {
    return objects
        .listObjects()
        .thenCompose(objects::omitLatecomers)
        .thenCompose(
            listing ->
                requireOwnerOrAcquirable(listing)
                    .thenCompose(unused -> readSettledTerms(listing))
                    .thenApply(
                        unused -> {
                          verification = new Verification(listing, getLifetime());
                          conflict = Optional.empty();
                          return listing;
                        }));
  }

  private CompletableFuture<Void> requireOwnerOrAcquirable(Listing listing) {
    if (confirmed && listing.own().isPresent() && listing.others().isEmpty()) {
      return completedFuture(null);
    }
    return readRows()
        .thenCompose(
            rows -> {
              StoredRow confirmationRow = rows.get(confirmation);
              if (confirmationRow == null) {
                requireAcquirable(listing, rows);
                settledTerms = new SettledTerms("", Optional.empty());
                return requireNoForeignStagingObject(rows)
                    .thenCompose(unused -> recordLocation(listing));
              }
              if (confirmationRow.value().equals(REPLACED)) {
                return recordReplacement(listing, confirmationRow);
              }
              return listing.own().isPresent()
                  ? requireNoSuccessor(listing, confirmationRow)
                  : locations
                      .readLocations()
                      .thenCompose(known -> checkMissingObject(listing, confirmationRow, known));
            });
  }

  /** An operator may write an object at a replaced cluster's key, to restore its backup. */
  private CompletableFuture<Void> requireNoSuccessor(Listing listing, StoredRow confirmationRow) {
    return Futures.filterAll(listing.others(), objects::isSuccessor)
        .thenCompose(
            successors ->
                successors.isEmpty()
                    ? recordLocation(listing).thenRun(() -> confirmed = true)
                    : recordReplacement(listing, confirmationRow));
  }

  private CompletableFuture<Void> checkMissingObject(
      Listing listing, StoredRow confirmationRow, List<String> knownLocations) {
    if (!knownLocations.contains(config.bucketLocation())) {
      throw listing.isEmpty() ? recordUnknownLocation() : recordOtherOwner(listing);
    }
    if (!listing.isEmpty()) {
      return recordReplacement(listing, confirmationRow);
    }
    confirmed = true;
    return completedFuture(null);
  }

  private CompletableFuture<Void> recordLocation(Listing listing) {
    return locations
        .recordOwnLocation(listing.own().isPresent())
        .thenAccept(
            recorded -> {
              if (!recorded) {
                throw recordUnknownLocation();
              }
            });
  }

  /** Other nodes may have the right settings, so the code lets a client try those. */
  private RequestException recordUnknownLocation() {
    return recordConflict(
        ErrorCode.UNAVAILABLE,
        "The settings %s may name another bucket than this cluster's, because the ownership object '%s' is not there. Correct them or, if they are right, write an empty object at that key"
            .formatted(config.bucketLocation(), objects.getOwnKey()));
  }

  /** A cluster records a location before it serves, so the locations are read after the listing. */
  private CompletableFuture<Void> requireNoForeignStagingObject(Map<RowAddress, StoredRow> rows) {
    if (rows.containsKey(INTENT)) {
      return completedFuture(null);
    }
    return objects
        .hasStagingObject()
        .thenCompose(
            found ->
                found ? locations.readLocations().thenApply(List::isEmpty) : completedFuture(false))
        .thenAccept(
            foreign -> {
              if (foreign) {
                throw recordConflict(
                    ErrorCode.PRECONDITION_FAILED,
                    "Another ListGuard cluster has staging objects in this bucket. If that cluster is gone for good, run `listguard restore` or `listguard recover`");
              }
            });
  }

  /** The row keeps this cluster stopped even if the new owner's object disappears. */
  private CompletableFuture<Void> recordReplacement(Listing listing, StoredRow confirmationRow) {
    confirmed = false;
    RequestException refusal =
        listing.others().isEmpty()
            ? recordConflict(
                ErrorCode.PRECONDITION_FAILED,
                "Another ListGuard cluster took this bucket over, and its ownership object is missing. If that cluster is gone for good, run `listguard restore` or `listguard recover` on a new cluster")
            : recordOtherOwner(listing);
    if (confirmationRow.value().equals(REPLACED)) {
      throw refusal;
    }
    Transaction transaction = index.beginBackgroundTransaction();
    new StoredRow(confirmation, REPLACED).put(transaction);
    return transaction.commit().thenCompose(unused -> CompletableFuture.failedFuture(refusal));
  }

  /** A takeover may still read the previous version of an object that is younger than the lag. */
  private CompletableFuture<Void> readSettledTerms(Listing listing) {
    SettledTerms known = settledTerms;
    Optional<ObjectSummary> unread =
        listing
            .own()
            .filter(own -> confirmed && (known == null || !known.etag().equals(own.etag())))
            .filter(
                own -> own.lastModified().plus(getListingDelay()).isBefore(listing.startTime()));
    if (unread.isEmpty()) {
      return completedFuture(null);
    }
    return Futures.recover(
        objects
            .readTerms(unread.get())
            .thenAccept(terms -> settledTerms = new SettledTerms(unread.get().etag(), terms)),
        ObjectStoreException.class,
        failure -> {
          monitor.reportFailure(failure);
          return completedFuture(null);
        });
  }

  private Duration getListingDelay() {
    return config.lagBound().plus(config.clockMargin());
  }

  /** Until the recorded terms are known, a verification lasts only until the next one is due. */
  private Duration getLifetime() {
    SettledTerms known = settledTerms;
    Duration own = Duration.ofMillis(ownTerms.getLifetimeMillis());
    return Comparators.min(
        own,
        known == null
            ? objects.getCheckInterval().plus(config.getRequestWindow())
            : Duration.ofMillis(known.terms().orElse(ownTerms).getLifetimeMillis()));
  }

  /** Acquires the ownership, or checks that it has not been taken over. Calls must not overlap. */
  public CompletableFuture<Void> refreshState() {
    if (isConfirmed() && isWithin(lastRefreshed, objects.getCheckInterval())) {
      return completedFuture(null);
    }
    return verifyOwnership()
        .thenCompose(
            listing -> {
              if (!confirmed) {
                return acquireOwnership(listing);
              }
              CompletableFuture<Void> updated =
                  listing.own().isEmpty() ? rewriteObject(listing) : extendTerms(listing);
              return updated.thenRun(() -> lastRefreshed = listing);
            });
  }

  /** The durations only grow, because another node may rely on the recorded ones. */
  private CompletableFuture<Void> extendTerms(Listing listing) {
    SettledTerms known = settledTerms;
    if (known == null || !known.etag().equals(listing.own().orElseThrow().etag())) {
      return completedFuture(null);
    }
    return readRequiredTerms(known, listing)
        .thenCompose(
            required ->
                known.terms().equals(Optional.of(required))
                    ? completedFuture(null)
                    : objects.putOwnObject(required, listing).thenRun(() -> {}));
  }

  /** Returns the terms of the owners that this cluster took the bucket over from. */
  public CompletableFuture<OwnershipTerms> readInheritedTerms() {
    return readRows()
        .thenApply(
            rows ->
                Optional.ofNullable(rows.get(INTENT))
                    .map(row -> row.parse(OwnershipTerms.parser()))
                    .orElse(OwnershipTerms.getDefaultInstance()));
  }

  /** The object may have been deleted or emptied, so the index supplies what it can. */
  private CompletableFuture<OwnershipTerms> readRequiredTerms(
      @Nullable SettledTerms known, Listing listing) {
    OwnershipTerms required = getRequiredTerms(known);
    return readInheritedTerms()
        .thenApply(
            inherited ->
                OwnershipTerms.newBuilder()
                    .addAllPredecessors(inherited.getPredecessorsList())
                    .addAllRevocations(inherited.getRevocationsList())
                    .build())
        .thenCompose(
            inherited ->
                new AccessRules(config, index, objects)
                    .updateTerms(
                        OwnershipObjects.mergeTerms(required, inherited),
                        required.getRevocationsList(),
                        listing));
  }

  /** Returns whether this cluster has ever been verified to be the bucket's only owner. */
  CompletableFuture<Boolean> hasBeenConfirmed() {
    return confirmed
        ? completedFuture(true)
        : readRows().thenApply(rows -> rows.containsKey(confirmation));
  }

  /** Returns the revocations of the owners that preceded this index. */
  CompletableFuture<List<String>> readInheritedRevocations() {
    return readRows()
        .thenCompose(
            rows ->
                rows.containsKey(INTENT)
                    ? completedFuture(List.of())
                    : objects.readListedRevocations())
        // A takeover records the terms of an object before it deletes that object.
        .thenCompose(
            listed ->
                readInheritedTerms()
                    .thenApply(
                        terms -> OwnershipObjects.getUnion(listed, terms.getRevocationsList())));
  }

  private OwnershipTerms getRequiredTerms(@Nullable SettledTerms known) {
    return Optional.ofNullable(known)
        .flatMap(SettledTerms::terms)
        .map(recorded -> OwnershipObjects.mergeTerms(recorded, ownTerms))
        .orElse(ownTerms);
  }

  /** During a takeover, one listing can show neither object. A later one shows the new owner's. */
  private CompletableFuture<Void> rewriteObject(Listing first) {
    return scheduler
        .sleep(getListingDelay())
        .thenCompose(unused -> verifyOwnership())
        .thenCompose(
            second -> {
              if (!second.isEmpty()) {
                return completedFuture(null);
              }
              LOG.warn("{}", describeMissingObject());
              lastWithoutOwner = first;
              return readRequiredTerms(settledTerms, second)
                  .thenCompose(terms -> objects.putOwnObject(terms, second))
                  .thenRun(() -> {});
            });
  }

  private void requireAcquirable(Listing listing, Map<RowAddress, StoredRow> rows) {
    if (rows.containsKey(RESTORE)) {
      throw recordConflict(
          ErrorCode.UNAVAILABLE, "A restore has not finished. If it was interrupted, run it again");
    }
    requireIndexNotLost(listing, rows);
    requireNoOtherOwner(listing);
    Duration rewriteTime =
        objects.getCheckInterval().plus(config.getVisibilityDelay().multipliedBy(2));
    if (listing.own().isEmpty() && isWithin(lastWithOtherOwner, rewriteTime)) {
      throw recordConflict(
          ErrorCode.PRECONDITION_FAILED,
          "Another ListGuard cluster guarded this bucket a moment ago. This cluster starts unless that one writes its ownership object again");
    }
  }

  private CompletableFuture<Void> acquireOwnership(Listing listing) {
    return readRows()
        .thenCompose(rows -> recordIntent(rows.get(INTENT), listing))
        .thenCompose(
            intent ->
                // A new cluster's precedence rests on the date of its object.
                intent.getStartEpochSecond() != 0 && listing.own().isPresent()
                    ? completedFuture("")
                    : objects.putOwnObject(
                        ownTerms.toBuilder()
                            .addAllPredecessors(intent.getPredecessorsList())
                            .addAllRevocations(intent.getRevocationsList())
                            .addAllProtectedPaths(intent.getProtectedPathsList())
                            .setStartEpochSecond(intent.getStartEpochSecond())
                            .build(),
                        listing))
        .thenCompose(unused -> scheduler.sleep(getListingDelay()))
        .thenCompose(unused -> objects.listObjects())
        .thenCompose(objects::omitLatecomers)
        .thenAccept(this::requireNoOtherOwner)
        .thenCompose(unused -> beginInsert(confirmation).commit())
        .thenRun(() -> confirmed = true);
  }

  private CompletableFuture<OwnershipTerms> recordIntent(@Nullable StoredRow row, Listing listing) {
    if (row != null) {
      return completedFuture(row.parse(OwnershipTerms.parser()));
    }
    var intent =
        OwnershipTerms.newBuilder()
            .setStartEpochSecond(listing.startTime().getEpochSecond())
            .build();
    Transaction transaction = index.beginBackgroundTransaction();
    INTENT.requireAbsent(transaction);
    INTENT.put(transaction, intent);
    return transaction.commit().thenApply(unused -> intent);
  }

  /** A restore inserts the first two rows at once, so they are read in this order. */
  CompletableFuture<Map<RowAddress, StoredRow>> readRows() {
    return rowFinder.findRows(List.of(INTENT, RESTORE, confirmation), Function.identity());
  }

  private Transaction beginInsert(RowAddress row) {
    Transaction transaction = index.beginBackgroundTransaction();
    row.requireAbsent(transaction);
    row.putEmpty(transaction);
    return transaction;
  }

  /** {@code rows} must have been read after {@code listing}. */
  void requireIndexNotLost(Listing listing, Map<RowAddress, StoredRow> rows) {
    if (listing.own().isPresent() && !rows.containsKey(INTENT)) {
      throw recordConflict(
          ErrorCode.PRECONDITION_FAILED,
          "The index is empty, but this cluster has guarded the bucket before. Create a cluster with another cluster.incarnation, and run `listguard restore` or `listguard recover`");
    }
  }

  private void requireNoOtherOwner(Listing listing) {
    if (!listing.others().isEmpty()) {
      lastWithOtherOwner = listing;
      throw recordOtherOwner(listing);
    }
  }

  private RequestException recordOtherOwner(Listing listing) {
    return recordConflict(
        ErrorCode.PRECONDITION_FAILED,
        "Another ListGuard cluster guards this bucket, with the ownership object '"
            + listing.others().get(0).key()
            + "'. If that cluster is gone for good, run `listguard restore` or `listguard recover` on a new cluster");
  }

  private RequestException recordConflict(ErrorCode code, String message) {
    var refusal = new RequestException(code, message);
    conflict = Optional.of(refusal.getFailure());
    return refusal;
  }
}
