package io.listguard.server.admin;

import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.rpc.RequestHandler;
import io.listguard.server.rpc.Rights;
import java.util.concurrent.CompletableFuture;

/**
 * Checks each request against the caller's grants and the revoked tokens, so that a revocation also
 * reaches open connections. A gateway's request for the user of a key pair must pass for both
 * tokens.
 *
 * <p>Invariant: a node that has not read the revocations since it started answers nothing but
 * status requests, which an operator needs precisely when the index cannot be read, and callers
 * that hold the cluster secret, whose token cannot be revoked.
 */
public record AccessControl(TokenRegistry tokens, RequestHandler next) implements RequestHandler {
  @Override
  public CompletableFuture<RpcMessage<Response>> handle(
      Principal principal, RpcMessage<Request> request) {
    if (!tokens.isLoaded()
        && !principal.getIndexNode()
        && !Rights.isStatusRequest(request.message())) {
      if (request.message().getAdmin().hasConfirmDiskNodeId()) {
        // There is no quorum, so a read would use up the caller's time for trying another node.
        throw new RequestException(
            ErrorCode.UNAVAILABLE,
            "The node cannot check the token without a quorum; add --config with a node's settings file");
      }
      return tokens.readTokens().thenCompose(unused -> handle(principal, request));
    }
    CompletableFuture<Void> access = checkAccess(principal, request.message());
    Principal s3Client = request.message().getS3Client();
    if (!s3Client.getTokenId().isEmpty()) {
      access =
          access
              .thenRun(() -> Rights.checkGateway(principal))
              .thenCompose(unused -> checkAccess(s3Client, request.message()));
    }
    return Futures.callAfter(access, () -> next.handle(principal, request))
        .thenApply(
            reply -> {
              Rights.checkResponse(principal, request.message(), reply.message());
              if (!s3Client.getTokenId().isEmpty()) {
                Rights.checkResponse(s3Client, request.message(), reply.message());
              }
              return reply;
            });
  }

  private CompletableFuture<Void> checkAccess(Principal principal, Request request) {
    CompletableFuture<Void> valid = tokens.verifyToken(principal);
    // A cluster that awaits its restore answers no other request.
    if (request.hasBackup()
        || (request.hasAdmin()
            && !Rights.isStatusRequest(request)
            && !request.getAdmin().hasReportGateway())) {
      valid = valid.thenCompose(unused -> tokens.verifyInitialToken(principal));
    }
    return valid.thenRun(() -> Rights.checkRequest(principal, request));
  }
}
