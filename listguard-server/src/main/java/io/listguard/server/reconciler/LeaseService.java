package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.StagingKeySuffix;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.UploadLease;
import io.listguard.server.namespace.Position;
import io.listguard.server.reconciler.proto.Lease;
import io.listguard.server.transaction.DirectoryIds;
import io.listguard.server.transaction.Index;
import io.listguard.server.transaction.Rows;
import io.listguard.server.transaction.Table;
import io.listguard.server.transaction.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Issues upload leases and checks the staging keys that clients commit.
 *
 * <p>Invariant: no staging key is committed after its lease row is deleted. A lease id is a
 * directory id that no directory has, so the revocation is announced as a move and the commit's
 * path check covers it, with no read on the path of a create.
 *
 * <p>A staging key is committed to one path only. A key that is bound to a path needs no read for
 * that. Any other is recorded in its lease's row by its commit, and so is committed only once.
 */
final class LeaseService {
  private static final int MAX_CACHED_LEASES = 100_000;
  private static final int MAX_UNBOUND_KEYS_PER_LEASE = 10_000;

  private record CachedLease(String principal, long readTimestamp) {}

  private final Scheduler scheduler;
  private final Index index;
  private final Duration duration;
  private final StagingKeys stagingKeys;
  private final Cache<Long, CachedLease> cache =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_LEASES).executor(Runnable::run).build();

  LeaseService(Scheduler scheduler, Index index, ReconcilerConfig config) {
    this.scheduler = scheduler;
    this.index = index;
    this.duration = config.leaseDuration();
    this.stagingKeys = new StagingKeys(config.incarnation());
  }

  /** Renews the lease {@code leaseId}, or issues one if that is 0. */
  CompletableFuture<UploadLease> grantLease(long leaseId, String principal) {
    Transaction transaction = index.beginTransaction();
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp -> {
              long expiry = timestamp + duration.toNanos();
              if (leaseId == 0) {
                var lease =
                    Lease.newBuilder().setPrincipal(principal).setExpiryTimestamp(expiry).build();
                return index
                    .allocateNumbers(1)
                    .thenApply(this::createLeaseId)
                    .thenCompose(
                        id -> {
                          Schema.locateById(Table.UPLOAD_LEASE, id).put(transaction, lease);
                          return commitLease(transaction, id);
                        });
              }
              return requireLease(transaction, leaseId, principal, timestamp)
                  .thenCompose(
                      unused ->
                          updateLease(
                              transaction,
                              leaseId,
                              timestamp,
                              lease -> lease.setExpiryTimestamp(expiry)))
                  .thenCompose(unused -> commitLease(transaction, leaseId));
            });
  }

  private long createLeaseId(long number) {
    int partition = scheduler.getRandom().nextInt(index.getPartitionCount());
    return DirectoryIds.create(number, /* backed= */ false, partition);
  }

  private CompletableFuture<UploadLease> commitLease(Transaction transaction, long leaseId) {
    var reply =
        UploadLease.newBuilder()
            .setLeaseId(leaseId)
            .setKeyPrefix(stagingKeys.getLeasePrefix(leaseId))
            .setDurationMillis(duration.toMillis());
    return transaction.commit().thenApply(unused -> reply.build());
  }

  /** See {@link NamespaceListener#checkUpload}. It also records that the object is owned. */
  CompletableFuture<Void> checkUpload(
      Transaction transaction,
      Position position,
      String objectKey,
      String principal,
      long timestamp) {
    if (objectKey.isEmpty()) {
      return completedFuture(null);
    }
    long leaseId =
        stagingKeys
            .parseLeaseId(objectKey)
            .orElseThrow(() -> createKeyError(objectKey, "is not a staging key of this cluster"));
    if (StagingKeySuffix.isBound(objectKey)
        && !StagingKeySuffix.isBoundTo(objectKey, position.toPath())) {
      throw createKeyError(objectKey, "is bound to a path other than " + position.toPath());
    }
    var owned =
        new RowAddress(
            transaction.getPartition(position.toSlotKey()), Schema.getOwnedKey(objectKey));
    owned.requireAbsent(transaction);
    owned.putEmpty(transaction);
    CompletableFuture<Void> checked = requireLease(transaction, leaseId, principal, timestamp);
    if (StagingKeySuffix.isBound(objectKey)) {
      return checked;
    }
    return checked.thenCompose(
        unused ->
            updateLease(
                transaction, leaseId, timestamp, lease -> addCommittedKey(lease, objectKey)));
  }

  private static void addCommittedKey(Lease.Builder lease, String objectKey) {
    long randomPart = StagingKeySuffix.parseRandomPart(objectKey);
    if (lease.getCommittedKeysList().contains(randomPart)) {
      throw createKeyError(objectKey, "has already been committed");
    }
    if (lease.getCommittedKeysCount() >= MAX_UNBOUND_KEYS_PER_LEASE) {
      throw createKeyError(
          objectKey,
          "exceeds the limit of "
              + MAX_UNBOUND_KEYS_PER_LEASE
              + " keys without a path hash per lease");
    }
    lease.addCommittedKeys(randomPart);
  }

  private CompletableFuture<Void> updateLease(
      Transaction transaction, long leaseId, long timestamp, Consumer<Lease.Builder> update) {
    RowAddress address = Schema.locateById(Table.UPLOAD_LEASE, leaseId);
    return index
        .getRow(address.partition(), address.key(), timestamp)
        .thenAccept(
            value -> {
              var row = new StoredRow(address, value.orElseThrow(() -> createExpiryError(leaseId)));
              Lease.Builder lease = row.parse(Lease.parser()).toBuilder();
              update.accept(lease);
              row.replace(transaction, lease.build());
            });
  }

  private static RequestException createExpiryError(long leaseId) {
    return new RequestException(
        ErrorCode.LEASE_EXPIRED, "Upload lease " + leaseId + " has expired; write the file again");
  }

  private static RequestException createKeyError(String objectKey, String reason) {
    return new RequestException(
        ErrorCode.PERMISSION_DENIED,
        "object_key '" + Ascii.truncate(objectKey, 200, "...") + "' " + reason);
  }

  private CompletableFuture<Void> requireLease(
      Transaction transaction, long leaseId, String principal, long timestamp) {
    transaction.requireUnmoved(List.of(leaseId), timestamp);
    return findLease(leaseId, timestamp)
        .thenAccept(
            lease -> {
              if (lease.isEmpty()) {
                throw createExpiryError(leaseId);
              }
              if (!lease.get().principal().equals(principal)) {
                throw new RequestException(
                    ErrorCode.PERMISSION_DENIED,
                    "Upload lease " + leaseId + " belongs to another token");
              }
            });
  }

  /** Returns whether the lease, which was issued before {@code timestamp}, is revoked for good. */
  CompletableFuture<Boolean> isRevoked(long leaseId, long timestamp) {
    return findLease(leaseId, timestamp).thenApply(Optional::isEmpty);
  }

  private CompletableFuture<Optional<CachedLease>> findLease(long leaseId, long timestamp) {
    CachedLease cached = cache.getIfPresent(leaseId);
    if (cached != null && index.isUnmoved(leaseId, cached.readTimestamp())) {
      return completedFuture(Optional.of(cached));
    }
    RowAddress address = Schema.locateById(Table.UPLOAD_LEASE, leaseId);
    if (address.partition() >= index.getPartitionCount()) {
      return completedFuture(Optional.empty());
    }
    return index
        .getRow(address.partition(), address.key(), timestamp)
        .thenApply(
            row -> {
              Optional<CachedLease> lease =
                  row.map(
                      value ->
                          new CachedLease(
                              Rows.parse(Lease.parser(), value).getPrincipal(), timestamp));
              lease.ifPresent(found -> cache.put(leaseId, found));
              return lease;
            });
  }

  static void revokeLease(Transaction transaction, StoredRow lease) {
    lease.delete(transaction);
    transaction.recordMove(Schema.getId(lease));
  }
}
