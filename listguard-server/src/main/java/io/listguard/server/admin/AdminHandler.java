package io.listguard.server.admin;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.AdminResponse;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.rpc.RequestHandler;
import java.util.concurrent.CompletableFuture;

/** Answers the requests of admin.proto, and passes the others to {@code next}. */
public record AdminHandler(StatusCollector status, TokenRegistry tokens, RequestHandler next)
    implements RequestHandler {

  @Override
  public CompletableFuture<RpcMessage<Response>> handle(
      Principal principal, RpcMessage<Request> request) {
    if (!request.message().hasAdmin()) {
      return next.handle(principal, request);
    }
    return runOperation(request.message().getAdmin())
        .thenApply(result -> RpcMessage.of(Response.newBuilder().setAdmin(result).build()));
  }

  private CompletableFuture<AdminResponse.Builder> runOperation(AdminRequest request) {
    var response = AdminResponse.newBuilder();
    return switch (request.getOperationCase()) {
      case GET_CLUSTER_STATUS -> status.getClusterStatus().thenApply(response::setClusterStatus);
      case GET_NODE_STATUS -> status.getNodeStatus().thenApply(response::setNodeStatus);
      case CREATE_TOKEN ->
          tokens.createToken(request.getCreateToken()).thenApply(response::setToken);
      case REVOKE_TOKEN_ID ->
          tokens.revokeToken(request.getRevokeTokenId()).thenApply(response::setTokens);
      case LIST_TOKENS -> tokens.readTokens().thenApply(response::setTokens);
      case OPERATION_NOT_SET ->
          throw new RequestException(ErrorCode.INVALID_ARGUMENT, "Unknown admin operation");
    };
  }
}
