package io.listguard.server.rpc;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.admission.JobTable;
import io.listguard.server.admission.Lane;
import io.listguard.server.admission.RequestTimeouts;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Runs each client request in its {@link Lane}, and answers cancellations. */
public record AdmissionControl(Scheduler scheduler, JobTable jobs, RequestHandler next)
    implements RequestHandler {
  @Override
  public CompletableFuture<RpcMessage<Response>> handle(
      Principal principal, RpcMessage<Request> message) {
    Request request = message.message();
    if (request.hasCancelCallId()) {
      jobs.cancelCall(principal, request.getCancelCallId());
      return CompletableFuture.completedFuture(RpcMessage.of(Response.getDefaultInstance()));
    }
    long arrivalNanos = scheduler.nanoTime();
    Lane lane = jobs.findLane(principal, request);
    return lane.tryStart(request)
        ? runRequest(lane, principal, message, arrivalNanos)
        : lane.awaitStart(principal, request)
            .thenCompose(
                started -> runRequest(lane, principal, RpcMessage.of(started), arrivalNanos));
  }

  private CompletableFuture<RpcMessage<Response>> runRequest(
      Lane lane, Principal principal, RpcMessage<Request> request, long arrivalNanos) {
    return Futures.call(() -> next.handle(principal, request))
        .whenComplete(
            (reply, failure) ->
                lane.finish(request.message(), reply, scheduler.nanoTime() - arrivalNanos));
  }

  /** Returns how long {@code request} may wait, so that a refusal still reaches its client. */
  public static Duration getWaitTimeout(Request request) {
    return request.hasQueueTimeoutMillis()
        ? Duration.ofMillis(request.getQueueTimeoutMillis())
        : RequestTimeouts.MAX_QUEUE_TIMEOUT;
  }
}
