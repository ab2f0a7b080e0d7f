package io.listguard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.client.transport.RequestSender;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.StagingKeySuffix;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.protocol.wire.UploadLease;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a client from committing objects of another store. One store can have several addresses, so
 * an endpoint that is not the index node's is accepted once that node has found an object that the
 * client wrote there. Reading would not do, because a copy of the bucket has the cluster's objects
 * too.
 */
final class StoreVerifier {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final Scheduler scheduler;
  private final StoreConnection store;
  private final String endpoint;
  private volatile boolean verified;

  /** {@code endpoint} is empty if the caller supplied a store without naming it. */
  StoreVerifier(Scheduler scheduler, StoreConnection store, String endpoint) {
    this.scheduler = scheduler;
    this.store = store;
    this.endpoint = endpoint;
  }

  /**
   * Returns the {@code response} with a lease once the store is known to be that of its cluster.
   */
  CompletableFuture<Response> verifyStore(Response response, RequestSender sender) {
    if (verified
        || endpoint.isEmpty()
        || response.getStoreEndpoint().isEmpty()
        || endpoint.equals(response.getStoreEndpoint())) {
      return completedFuture(response);
    }
    UploadLease lease = response.getOverlay().getUploadLease();
    String probeKey =
        lease.getKeyPrefix() + StagingKeySuffix.createSuffix(scheduler.getRandom(), null);
    long deadlineNanos = scheduler.nanoTime() + store.getTimeout().toNanos();
    return store
        .get()
        .putObject(probeKey, ByteBuffer.allocate(0), ObjectMetadata.EMPTY, null)
        .thenCompose(
            etag ->
                Futures.repeatWhile(
                    () ->
                        findProbe(probeKey, lease, deadlineNanos, sender)
                            .thenApply(unused -> !verified)))
        .thenApply(unused -> response);
  }

  /** The object is abandoned, and so is deleted once its lease has ended. */
  private CompletableFuture<Void> findProbe(
      String probeKey, UploadLease lease, long deadlineNanos, RequestSender sender) {
    var request = Request.newBuilder().setProbeKey(probeKey);
    request.getOverlayBuilder().getUploadLeaseBuilder().setLeaseId(lease.getLeaseId());
    return sender
        .send(request)
        .thenCompose(
            reply -> {
              if (reply.message().getProbeFound()) {
                verified = true;
                return completedFuture(null);
              }
              if (scheduler.nanoTime() - deadlineNanos >= 0) {
                throw new RequestException(
                    ErrorCode.STORE_UNAVAILABLE,
                    "The client wrote '%s' to the store %s, but the cluster's store %s does not show it"
                        .formatted(probeKey, endpoint, reply.message().getStoreEndpoint()));
              }
              return scheduler.sleep(POLL_INTERVAL);
            });
  }
}
