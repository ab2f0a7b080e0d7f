package io.listguard.server.rpc;

import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.util.concurrent.CompletableFuture;

/** Refuses the requests of a client whose settings name another bucket than the cluster's. */
public record BucketValidator(
    String bucket, String storeEndpoint, ObjectStore store, RequestHandler next)
    implements RequestHandler {
  @Override
  public CompletableFuture<RpcMessage<Response>> handle(
      Principal principal, RpcMessage<Request> request) {
    String clientBucket = request.message().getBucket();
    if (!clientBucket.isEmpty() && !clientBucket.equals(bucket)) {
      return CompletableFuture.failedFuture(
          new RequestException(
              ErrorCode.INVALID_ARGUMENT,
              "The client names the bucket '%s', but this cluster guards '%s'"
                  .formatted(clientBucket, bucket)));
    }
    CompletableFuture<RpcMessage<Response>> result = next.handle(principal, request);
    return request.message().hasOverlay()
        ? result.thenCompose(reply -> addStoreIdentity(reply, request.message().getProbeKey()))
        : result;
  }

  /** Lets the client check that its bucket of that name is on the cluster's store. */
  private CompletableFuture<RpcMessage<Response>> addStoreIdentity(
      RpcMessage<Response> reply, String probeKey) {
    if (!reply.message().getOverlay().hasUploadLease()) {
      return CompletableFuture.completedFuture(reply);
    }
    CompletableFuture<Boolean> probeFound =
        probeKey.startsWith(reply.message().getOverlay().getUploadLease().getKeyPrefix())
            ? store.headObject(probeKey).handle((head, failure) -> failure == null)
            : CompletableFuture.completedFuture(false);
    return probeFound.thenApply(
        found ->
            RpcMessage.of(
                reply.message().toBuilder()
                    .setStoreEndpoint(storeEndpoint)
                    .setProbeFound(found)
                    .build()));
  }
}
