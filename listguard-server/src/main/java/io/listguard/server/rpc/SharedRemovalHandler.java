package io.listguard.server.rpc;

import io.listguard.common.Scheduler;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.namespace.NamespaceService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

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

  private CompletableFuture<RpcMessage<Response>> finishRemoval(
      Request request, Response response, long startNanos) {
    Duration replyTimeout =
        request.hasReplyTimeoutMillis()
            ? Duration.ofMillis(request.getReplyTimeoutMillis())
            : AdmissionControl.getWaitTimeout(request);
    return namespace
        .finishMutation(request.getMutation(), response.getMutation(), startNanos, replyTimeout)
        .thenApply(finished -> RpcMessage.of(response.toBuilder().setMutation(finished).build()));
  }
}
