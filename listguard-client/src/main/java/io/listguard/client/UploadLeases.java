package io.listguard.client;

import io.listguard.client.transport.RequestSender;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.StagingKeySuffix;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.UploadLease;
import io.listguard.protocol.wire.UploadLeaseRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Issues staging keys. All uploads that start in the first third of a lease share it, and only an
 * unfinished upload renews it, so the index can collect abandoned objects while the client runs.
 */
final class UploadLeases {
  private static final Logger LOG = LoggerFactory.getLogger(UploadLeases.class);

  private final RequestSender sender;
  private final NamespaceClient namespace;
  private final Scheduler scheduler;
  private final StoreVerifier storeVerifier;
  private @Nullable CompletableFuture<UploadLease> currentLease;
  private long requestedNanos;

  UploadLeases(RequestSender sender, NamespaceClient namespace, StoreVerifier storeVerifier) {
    this.storeVerifier = storeVerifier;
    this.namespace = namespace;
    this.sender = sender;
    this.scheduler = sender.getScheduler();
  }

  /** Returns a new key for {@code path}, and renews its lease until {@code upload} completes. */
  CompletableFuture<String> allocateKey(NamespacePath path, CompletableFuture<?> upload) {
    return createKey(getLease(), path, upload).thenCombine(findBinding(path), String::concat);
  }

  /** A key for a directory that does not exist yet stays unbound, and is slower to commit. */
  private CompletableFuture<String> findBinding(NamespacePath path) {
    return Calls.recover(
        namespace
            .resolveParent(path)
            .thenApply(
                parent -> StagingKeySuffix.formatDirectoryId(parent.handle().getDirectoryId())),
        ErrorCode.NOT_FOUND,
        () -> CompletableFuture.completedFuture(""));
  }

  /** Returns a key for any one path. Its commit updates its lease's row, so it shares no lease. */
  CompletableFuture<String> allocateUnboundKey(CompletableFuture<?> upload) {
    return createKey(requestLease(0), null, upload);
  }

  private CompletableFuture<String> createKey(
      CompletableFuture<UploadLease> grantedLease,
      @Nullable NamespacePath path,
      CompletableFuture<?> upload) {
    return grantedLease.thenApply(
        lease -> {
          scheduleRenewal(lease, upload.copy(), getRenewalInterval(lease));
          return lease.getKeyPrefix() + StagingKeySuffix.createSuffix(scheduler.getRandom(), path);
        });
  }

  /** Makes the next key use a new lease. */
  synchronized void discardLease() {
    currentLease = null;
  }

  private synchronized CompletableFuture<UploadLease> getLease() {
    CompletableFuture<UploadLease> lease = currentLease;
    long now = scheduler.nanoTime();
    if (lease == null
        || (lease.isDone()
            && (lease.isCompletedExceptionally()
                || now - requestedNanos > getRenewalInterval(lease.join()).toNanos()))) {
      requestedNanos = now;
      lease = requestLease(0);
      currentLease = lease;
    }
    return lease;
  }

  /** Renews until {@code upload} is done, and cancels that future if the lease was revoked. */
  private void scheduleRenewal(UploadLease lease, CompletableFuture<?> upload, Duration delay) {
    Scheduler.Timer timer = scheduler.scheduleTimeout(delay, () -> renewLease(lease, upload));
    Futures.addCallback(upload, unused -> timer.cancel(), unused -> timer.cancel());
  }

  /**
   * A shared lease may have only a third left at its first renewal, so a failed one is retried
   * soon.
   */
  private void renewLease(UploadLease lease, CompletableFuture<?> upload) {
    if (sender.isClosed()) {
      return;
    }
    Futures.addCallback(
        requestLease(lease.getLeaseId()),
        unused -> scheduleRenewal(lease, upload, getRenewalInterval(lease)),
        failure -> {
          if (failure instanceof RequestException e && e.getCode() == ErrorCode.LEASE_EXPIRED) {
            upload.cancel(false);
          } else {
            LOG.warn("Cannot renew lease {}", lease.getLeaseId(), failure);
            scheduleRenewal(lease, upload, getRenewalInterval(lease).dividedBy(10));
          }
        });
  }

  private CompletableFuture<UploadLease> requestLease(long leaseId) {
    var request = UploadLeaseRequest.newBuilder().setLeaseId(leaseId);
    return sender
        .send(Request.newBuilder().setOverlay(OverlayRequest.newBuilder().setUploadLease(request)))
        .thenCompose(reply -> storeVerifier.verifyStore(reply.message(), sender))
        .thenApply(response -> response.getOverlay().getUploadLease());
  }

  private static Duration getRenewalInterval(UploadLease lease) {
    return Duration.ofMillis(lease.getDurationMillis() / 3);
  }
}
