package io.listguard.server.rpc;

import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Endpoints;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Adds the members' client addresses to the response for a client that has another version. */
public record EndpointAdvertiser(Supplier<Endpoints> endpoints, RequestHandler next)
    implements RequestHandler {
  @Override
  public CompletableFuture<RpcMessage<Response>> handle(
      Principal principal, RpcMessage<Request> request) {
    CompletableFuture<RpcMessage<Response>> result = next.handle(principal, request);
    Endpoints current = endpoints.get();
    if (!request.message().hasEndpointsVersion()
        || request.message().getEndpointsVersion() == current.getVersion()
        || current.getAddressesCount() == 0) {
      return result;
    }
    return result.thenApply(
        reply ->
            new RpcMessage<>(
                reply.message().toBuilder().setEndpoints(current).build(), reply.attachments()));
  }
}
