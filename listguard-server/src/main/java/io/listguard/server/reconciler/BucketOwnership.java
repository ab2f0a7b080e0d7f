package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.transaction.Table;
import io.listguard.server.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps two clusters from reconciling one bucket.
 *
 * <p>Invariant: the reconciler starts only after a listing, a lag bound after this cluster wrote
 * its ownership object, showed no other. Of two clusters, the later writer therefore sees the
 * earlier. The result is kept in the index, so a latecomer cannot stop the owner.
 */
final class BucketOwnership {
  static final String PREFIX = NamespacePath.RESERVED_NAME + "/owners/";

  private final ReconcilerContext context;
  private final String objectKey;
  private final RowAddress confirmation;
  private volatile boolean confirmed;
  private volatile Optional<String> conflict = Optional.empty();

  BucketOwnership(ReconcilerContext context) {
    this.context = context;
    long incarnation = context.config().incarnation();
    objectKey = PREFIX + Long.toHexString(incarnation);
    confirmation =
        new RowAddress(
            Schema.GLOBAL_PARTITION, Table.BUCKET_OWNER.newKey().add(incarnation).build());
  }

  boolean isConfirmed() {
    return confirmed;
  }

  /** Describes the other cluster's ownership, if that is what keeps this one from starting. */
  Optional<String> getConflict() {
    return confirmed ? Optional.empty() : conflict;
  }

  CompletableFuture<Void> tryConfirm() {
    if (confirmed) {
      return completedFuture(null);
    }
    return context
        .rows()
        .findRows(List.of(confirmation), Function.identity())
        .thenCompose(found -> found.isEmpty() ? acquireOwnership() : completedFuture(0L))
        .thenRun(() -> confirmed = true);
  }

  private CompletableFuture<Long> acquireOwnership() {
    return requireNoOtherOwner()
        .thenCompose(
            unused ->
                context
                    .store()
                    .putObject(objectKey, ByteBuffer.allocate(0), ObjectMetadata.EMPTY, null))
        .thenCompose(
            unused ->
                context
                    .scheduler()
                    .sleep(context.config().lagBound().plus(context.config().clockMargin())))
        .thenCompose(unused -> requireNoOtherOwner())
        .thenCompose(
            unused -> {
              Transaction transaction = context.index().beginBackgroundTransaction();
              confirmation.putEmpty(transaction);
              return transaction.commit();
            });
  }

  private CompletableFuture<Void> requireNoOtherOwner() {
    return context
        .probe()
        .listObjects(
            PREFIX,
            objects -> {
              for (ObjectSummary object : objects) {
                if (!object.key().equals(objectKey)) {
                  String message =
                      "Another ListGuard cluster guards this bucket. If that cluster is gone for good, delete its ownership object '"
                          + object.key()
                          + "'";
                  conflict = Optional.of(message);
                  throw new RequestException(ErrorCode.PRECONDITION_FAILED, message);
                }
              }
              return completedFuture(true);
            })
        .thenRun(() -> conflict = Optional.empty());
  }
}
