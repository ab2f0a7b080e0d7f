package io.listguard.server.rpc;

import io.listguard.common.Scheduler;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.namespace.NamespaceService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs {@link NamespaceService#finishMutation} after {@code next} has answered, so that a call that
 * waits for the store holds no slot of {@link AdmissionControl}.
 */
public record SharedRemovalHandler(
    Scheduler scheduler, NamespaceService namespace, RequestHandler next)
    implements RequestHandler {
  @Override
  public CompletableFuture<RpcMessage<Response>> handle(
      Principal principal, RpcMessage<Request> message) {
    Request request = message.message();
    if (!request.hasMutation() || request.getMutation().hasCreateFile()) {
      return next.handle(principal, message);
    }
    long startNanos = scheduler.nanoTime();
    return next.handle(principal, message)
        .thenCompose(
            reply ->
                reply.message().getMutation().getSharedRemoval()
                    ? finishRemoval(request, reply.message(), startNanos)
                    : CompletableFuture.completedFuture(reply));
  }

  /**
   * Such a hedge leaves the DELETE to the first attempt for half of its time. Otherwise the batches
   * of two nodes abort each other's claims, which causes more hedges
   * (journal/1133-hedges-of-shared-deletes.md).
   */
  private static boolean isHedgedFileDelete(Request request, MutationResponse response) {
    return request.getHedge()
        && request.getMutation().hasDelete()
        && response.getCutoffEpochSecond() != 0
        && !response.getScansSubtrees();
  }

  private CompletableFuture<RpcMessage<Response>> finishRemoval(
      Request request, Response response, long startNanos) {
    Duration replyTimeout =
        request.hasReplyTimeoutMillis()
            ? Duration.ofMillis(request.getReplyTimeoutMillis())
            : AdmissionControl.getWaitTimeout(request);
    Supplier<CompletableFuture<MutationResponse>> finish =
        () ->
            namespace.finishMutation(
                request.getMutation(), response.getMutation(), startNanos, replyTimeout);
    return (isHedgedFileDelete(request, response.getMutation())
            ? scheduler.sleep(replyTimeout.dividedBy(2)).thenCompose(unused -> finish.get())
            : finish.get())
        .thenApply(finished -> RpcMessage.of(response.toBuilder().setMutation(finished).build()));
  }
}
