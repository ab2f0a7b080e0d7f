package io.listguard.server.rpc;

import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Applies the check of the bucket's ownership to the requests that depend on the namespace, and
 * that are answered before they reach the check in {@code IndexServices}.
 */
public record OwnershipCheck(Supplier<CompletableFuture<Void>> check, RequestHandler next)
    implements RequestHandler {
  @Override
  public CompletableFuture<RpcMessage<Response>> handle(
      Principal principal, RpcMessage<Request> request) {
    return needsCheck(request.message())
        ? check.get().thenCompose(unused -> next.handle(principal, request))
        : next.handle(principal, request);
  }

  private static boolean needsCheck(Request request) {
    return request.hasWatchPath()
        || request.getBackup().hasBeginBackup()
        || request.getBackup().hasReadPage()
        || request.getAdmin().hasProtect()
        || request.getAdmin().hasUnprotectPath()
        || request.getAdmin().hasListProtectedPath();
  }
}
