package io.listguard.server.rpc;

import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Names the nodes that do not serve in each failure that a lost quorum can cause.
 *
 * @param outage describes those nodes, or is empty
 */
public record OutageExplainer(Supplier<String> outage, RequestHandler next)
    implements RequestHandler {
  @Override
  public CompletableFuture<RpcMessage<Response>> handle(
      Principal principal, RpcMessage<Request> request) {
    return next.handle(principal, request).thenApply(this::addCause);
  }

  private RpcMessage<Response> addCause(RpcMessage<Response> reply) {
    ErrorCode code = reply.message().getFailure().getCode();
    String cause =
        code == ErrorCode.UNAVAILABLE || code == ErrorCode.OUTCOME_UNKNOWN ? outage.get() : "";
    if (cause.isEmpty()) {
      return reply;
    }
    Response.Builder response = reply.message().toBuilder();
    response
        .getFailureBuilder()
        .setMessage(response.getFailure().getMessage() + ". Not serving: " + cause);
    return RpcMessage.of(response.build());
  }
}
