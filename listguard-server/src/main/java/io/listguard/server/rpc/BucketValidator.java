package io.listguard.server.rpc;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.util.concurrent.CompletableFuture;

/** Refuses the requests of a client whose settings name another bucket than the cluster's. */
public record BucketValidator(
    String bucket, String storeEndpoint, String ownershipKey, RequestHandler next)
    implements RequestHandler {
  @Override
  public CompletableFuture<RpcMessage<Response>> handle(
      Principal principal, RpcMessage<Request> request) {
    String clientBucket = request.message().getBucket();
    return clientBucket.isEmpty() || clientBucket.equals(bucket)
        ? next.handle(principal, request).thenApply(this::addStoreIdentity)
        : CompletableFuture.failedFuture(
            new RequestException(
                ErrorCode.INVALID_ARGUMENT,
                "The client names the bucket '%s', but this cluster guards '%s'"
                    .formatted(clientBucket, bucket)));
  }

  /** Only the client can tell whether its bucket of that name is on the cluster's store. */
  private RpcMessage<Response> addStoreIdentity(RpcMessage<Response> reply) {
    return reply.message().getOverlay().hasUploadLease()
        ? RpcMessage.of(
            reply.message().toBuilder()
                .setStoreEndpoint(storeEndpoint)
                .setOwnershipKey(ownershipKey)
                .build())
        : reply;
  }
}
