package io.listguard.server.rpc;

import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.BackupRequest;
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

  /** Returns whether {@code request} is a step of a backup, and not of a restore. */
  public static boolean readsIndex(BackupRequest request) {
    return switch (request.getOperationCase()) {
      case BEGIN_BACKUP,
          READ_PAGE,
          READ_SNAPSHOT_PAGE,
          READ_PAGES,
          READ_DIRECTORY_STATES,
          READ_STORED_OWNED_ROWS ->
          true;
      default -> false;
    };
  }

  private static boolean needsCheck(Request request) {
    return request.hasWatchPath()
        || readsIndex(request.getBackup())
        || request.getAdmin().hasProtect()
        || request.getAdmin().hasUnprotectPath()
        || request.getAdmin().hasListProtectedPath();
  }
}
