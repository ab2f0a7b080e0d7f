package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Failure;
import io.listguard.protocol.wire.Takeover;
import io.listguard.server.transaction.Table;
import io.listguard.server.transaction.Transaction;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps two indexes from reconciling one bucket.
 *
 * <p>Invariant: the reconciler starts only after a listing, a lag bound after this cluster wrote
 * its ownership object, showed no other. Of two clusters, the later writer therefore sees the
 * earlier. The result is kept in the index, so a latecomer cannot stop the owner. Only a restore
 * does, by replacing the owner's object with its own. The index records that it will write the
 * object, so an index that was emptied does not mistake its predecessor's object for its own.
 *
 * <p>A node serves clients and changes the bucket only while its last verification is recent. A
 * restore waits until every verification of the previous owner has expired.
 */
final class BucketOwnership {
  static final String PREFIX = NamespacePath.RESERVED_NAME + "/owners/";

  private static final RowAddress INTENT =
      new RowAddress(Schema.GLOBAL_PARTITION, Table.OWNERSHIP_INTENT.newKey().build());
  private static final RowAddress RESTORE =
      new RowAddress(Schema.GLOBAL_PARTITION, Table.RESTORE.newKey().build());

  private final ReconcilerContext context;
  private final String objectKey;
  private final RowAddress confirmation;
  private final long lifetimeNanos;
  private volatile boolean confirmed;
  private volatile boolean verifiedSinceStart;
  private volatile Optional<Failure> conflict = Optional.empty();
  private volatile long verifiedNanos;
  private CompletableFuture<Void> sharedVerification = completedFuture(null);

  BucketOwnership(ReconcilerContext context) {
    this.context = context;
    lifetimeNanos = getCheckInterval().plus(context.config().ownershipGrace()).toNanos();
    long incarnation = context.config().incarnation();
    objectKey = PREFIX + Long.toHexString(incarnation);
    confirmation =
        new RowAddress(
            Schema.GLOBAL_PARTITION, Table.BUCKET_OWNER.newKey().add(incarnation).build());
  }

  boolean isConfirmed() {
    return confirmed && conflict.isEmpty();
  }

  /**
   * Returns whether work may start. A node that was paused or could not reach the store may have
   * missed a takeover.
   */
  boolean isRecentlyVerified() {
    return isConfirmed() && hasValidVerification();
  }

  private boolean hasValidVerification() {
    return verifiedSinceStart && context.scheduler().nanoTime() - verifiedNanos < lifetimeNanos;
  }

  /** Returns why this cluster must neither serve the namespace nor change the bucket. */
  Optional<Failure> getConflict() {
    return conflict;
  }

  /**
   * Fails with the conflict, if there is one. Without a valid verification, as after a start, it
   * asks the store first.
   */
  CompletableFuture<Void> requireNoConflict() {
    Optional<Failure> known = conflict;
    if (known.isPresent()) {
      return CompletableFuture.failedFuture(new RequestException(known.get()));
    }
    return hasValidVerification()
        ? completedFuture(null)
        : joinVerification()
            .thenComposeAsync(
                unused -> requireNoConflict(), context.scheduler().getCallerExecutor());
  }

  private synchronized CompletableFuture<Void> joinVerification() {
    if (sharedVerification.isDone()) {
      sharedVerification = verifyOwnership();
    }
    return sharedVerification;
  }

  private CompletableFuture<Void> verifyOwnership() {
    long startNanos = context.scheduler().nanoTime();
    return Futures.recover(
            listOwnerKeys(),
            ObjectStoreException.class,
            failure -> {
              throw new RequestException(
                  ErrorCode.STORE_UNAVAILABLE,
                  "The node has not verified the bucket's ownership within reconciler.ownership-grace, and the object store failed: "
                      + failure.getMessage());
            })
        .thenCompose(
            keys ->
                readRows()
                    .thenAccept(
                        rows -> {
                          if (!rows.containsKey(confirmation)) {
                            requireAcquirable(keys, rows.keySet());
                          } else if (!keys.contains(objectKey)) {
                            requireNoOtherOwner(keys);
                          }
                          verifiedNanos = startNanos;
                          verifiedSinceStart = true;
                        }));
  }

  private Duration getCheckInterval() {
    return context.config().leaseDuration().dividedBy(2);
  }

  /** Acquires the ownership, or checks that it has not been taken over. Calls must not overlap. */
  CompletableFuture<Void> refreshState() {
    long now = context.scheduler().nanoTime();
    if (confirmed && now - verifiedNanos < getCheckInterval().toNanos()) {
      return completedFuture(null);
    }
    return listOwnerKeys()
        .thenCompose(
            keys -> {
              if (!keys.contains(objectKey)) {
                requireNoOtherOwner(keys);
              } else if (confirmed) {
                conflict = Optional.empty();
              }
              verifiedNanos = now;
              return confirmed ? completedFuture(null) : confirmOwnership(keys);
            });
  }

  private CompletableFuture<Void> confirmOwnership(List<String> ownerKeys) {
    return readRows()
        .thenCompose(
            rows ->
                rows.containsKey(confirmation)
                    ? completedFuture(0L)
                    : acquireOwnership(ownerKeys, rows.keySet()))
        .thenRun(
            () -> {
              conflict = Optional.empty();
              verifiedSinceStart = true;
              confirmed = true;
            });
  }

  private void requireAcquirable(List<String> ownerKeys, Set<RowAddress> rows) {
    if (rows.contains(RESTORE)) {
      throw recordConflict(
          ErrorCode.UNAVAILABLE, "A restore has not finished. If it was interrupted, run it again");
    }
    requireIndexNotLost(ownerKeys, rows);
    requireNoOtherOwner(ownerKeys);
  }

  private CompletableFuture<Long> acquireOwnership(List<String> ownerKeys, Set<RowAddress> rows) {
    requireAcquirable(ownerKeys, rows);
    conflict = Optional.empty();
    verifiedSinceStart = true;
    return (rows.contains(INTENT) ? completedFuture(0L) : beginInsert(INTENT).commit())
        .thenCompose(unused -> putObject())
        .thenCompose(
            unused ->
                context
                    .scheduler()
                    .sleep(context.config().lagBound().plus(context.config().clockMargin())))
        .thenCompose(unused -> listOwnerKeys())
        .thenAccept(this::requireNoOtherOwner)
        .thenCompose(unused -> beginInsert(confirmation).commit());
  }

  /** Starts or resumes the restore of {@code backupId} into an index that has never served. */
  CompletableFuture<Takeover> beginRestore(String backupId) {
    ReconcilerConfig config = context.config();
    // No verification by the owner succeeds after the lag. The last one expires, and claims settle.
    Duration delay =
        config
            .lagBound()
            .plusNanos(lifetimeNanos)
            .plus(config.getScanInterval())
            .plus(config.getRequestWindow())
            .plus(config.getSettleTime());
    return listOwnerKeys()
        .thenCompose(
            keys ->
                readRows()
                    .thenCompose(
                        rows -> recordRestore(keys, rows, ByteString.copyFromUtf8(backupId))))
        .thenCompose(unused -> putObject())
        .thenCompose(unused -> listOwnerKeys())
        .thenCompose(
            keys ->
                Futures.runAll(
                    selectOtherOwners(keys), key -> context.store().deleteObject(key, null)))
        .thenApply(
            unused ->
                Takeover.newBuilder()
                    .setOwnershipKey(objectKey)
                    .setDelayMillis(delay.toMillis())
                    .build());
  }

  private CompletableFuture<Long> recordRestore(
      List<String> ownerKeys, Map<RowAddress, StoredRow> rows, ByteString backupId) {
    requireIndexNotLost(ownerKeys, rows.keySet());
    StoredRow unfinished = rows.get(RESTORE);
    if (unfinished != null && unfinished.value().equals(backupId)) {
      return completedFuture(0L);
    }
    if (!rows.isEmpty()) {
      throw new RequestException(
          ErrorCode.PRECONDITION_FAILED,
          "A restore needs a new cluster, but this one "
              + (unfinished == null
                  ? "has already served the bucket"
                  : "holds a part of another backup"));
    }
    Transaction transaction = beginInsert(INTENT);
    transaction.putRow(RESTORE.partition(), RESTORE.key(), backupId);
    return transaction.commit();
  }

  CompletableFuture<Void> requireUnfinishedRestore() {
    return readRows()
        .thenAccept(
            rows -> {
              if (!rows.containsKey(RESTORE)) {
                throw new RequestException(
                    ErrorCode.PRECONDITION_FAILED, "No restore is in progress");
              }
            });
  }

  /** The cluster then acquires the ownership as a new one does. */
  CompletableFuture<Long> finishRestore() {
    Transaction transaction = context.index().beginTransaction();
    RESTORE.delete(transaction);
    return transaction.commit();
  }

  /** A restore inserts the first two rows at once, so they are read in this order. */
  private CompletableFuture<Map<RowAddress, StoredRow>> readRows() {
    return context.rows().findRows(List.of(INTENT, RESTORE, confirmation), Function.identity());
  }

  private Transaction beginInsert(RowAddress row) {
    Transaction transaction = context.index().beginBackgroundTransaction();
    row.requireAbsent(transaction);
    row.putEmpty(transaction);
    return transaction;
  }

  private CompletableFuture<String> putObject() {
    return context.store().putObject(objectKey, ByteBuffer.allocate(0), ObjectMetadata.EMPTY, null);
  }

  private CompletableFuture<List<String>> listOwnerKeys() {
    List<String> keys = new ArrayList<>();
    return context
        .probe()
        .listObjects(
            PREFIX,
            objects -> {
              objects.forEach(object -> keys.add(object.key()));
              return completedFuture(true);
            })
        .thenApply(unused -> keys);
  }

  private List<String> selectOtherOwners(List<String> ownerKeys) {
    return ownerKeys.stream().filter(key -> !key.equals(objectKey)).toList();
  }

  /** {@code rows} must have been read after {@code ownerKeys}. */
  private void requireIndexNotLost(List<String> ownerKeys, Set<RowAddress> rows) {
    if (ownerKeys.contains(objectKey) && !rows.contains(INTENT)) {
      throw recordConflict(
          ErrorCode.PRECONDITION_FAILED,
          "The index is empty, but this cluster has guarded the bucket before. Create a cluster with another cluster.incarnation, and run `listguard restore` or `listguard recover`");
    }
  }

  private void requireNoOtherOwner(List<String> ownerKeys) {
    List<String> others = selectOtherOwners(ownerKeys);
    if (!others.isEmpty()) {
      throw recordConflict(
          ErrorCode.PRECONDITION_FAILED,
          "Another ListGuard cluster guards this bucket, with the ownership object '"
              + others.get(0)
              + "'. If that cluster is gone for good, run `listguard restore` or `listguard recover` on a new cluster");
    }
  }

  private RequestException recordConflict(ErrorCode code, String message) {
    var refusal = new RequestException(code, message);
    conflict = Optional.of(refusal.getFailure());
    return refusal;
  }
}
