package io.listguard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a client from committing objects of another store. One store can have several addresses, so
 * an endpoint that is not the index node's is accepted if it has the cluster's ownership object.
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
  CompletableFuture<Response> verifyStore(Response response) {
    if (verified
        || endpoint.isEmpty()
        || response.getStoreEndpoint().isEmpty()
        || endpoint.equals(response.getStoreEndpoint())) {
      return completedFuture(response);
    }
    // A new cluster's object lags. The lease is not renewed during the wait.
    Duration timeout =
        Comparators.min(
            store.getTimeout(),
            Duration.ofMillis(response.getOverlay().getUploadLease().getDurationMillis() / 2));
    long deadlineNanos = scheduler.nanoTime() + timeout.toNanos();
    return Futures.repeatWhile(
            () -> findOwnershipObject(response, deadlineNanos).thenApply(unused -> !verified))
        .thenApply(unused -> response);
  }

  private CompletableFuture<Void> findOwnershipObject(Response response, long deadlineNanos) {
    return ObjectStoreException.recover(
        store.get().headObject(response.getOwnershipKey()).thenRun(() -> verified = true),
        ObjectStoreException.Kind.NOT_FOUND,
        absence -> {
          if (scheduler.nanoTime() - deadlineNanos >= 0) {
            throw new RequestException(
                ErrorCode.STORE_UNAVAILABLE,
                "The client's store %s does not have this cluster's ownership object '%s'. The cluster uses %s"
                    .formatted(endpoint, response.getOwnershipKey(), response.getStoreEndpoint()));
          }
          return scheduler.sleep(POLL_INTERVAL);
        });
  }
}
