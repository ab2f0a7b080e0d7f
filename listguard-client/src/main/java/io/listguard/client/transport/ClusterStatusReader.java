package io.listguard.client.transport;

import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.ClusterStatus;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A node that is cut off from its peers reports an outage, so one node's answer is no proof. */
public record ClusterStatusReader(RequestSender sender, Duration timeout) {
  private static final Request REQUEST =
      Request.newBuilder()
          .setAdmin(AdminRequest.newBuilder().setGetClusterStatus(true).setIncludeSurvey(true))
          .build();

  /** Returns the status of a node that finds the cluster available, or else the first node's. */
  public CompletableFuture<ClusterStatus> readStatus() {
    long deadlineNanos = sender.getScheduler().nanoTime() + timeout.toNanos();
    return sender
        .send(REQUEST.toBuilder(), RetryPolicy.forOperatorRequest(deadlineNanos, REQUEST))
        .thenApply(ClusterStatusReader::getStatus)
        .thenCompose(
            first ->
                first.getAvailable() || sender.getChannels().size() == 1
                    ? CompletableFuture.completedFuture(first)
                    : queryAllNodes(first));
  }

  private CompletableFuture<ClusterStatus> queryAllNodes(ClusterStatus unavailable) {
    var result = new CompletableFuture<ClusterStatus>();
    CompletableFuture<?>[] queries =
        sender.getChannels().stream()
            .map(
                channel ->
                    channel
                        .call(RpcService.CLIENT, RpcMessage.of(REQUEST), Response.parser(), timeout)
                        .thenApply(ClusterStatusReader::getStatus)
                        .thenApply(status -> status.getAvailable() && result.complete(status)))
            .toArray(CompletableFuture<?>[]::new);
    var unused =
        CompletableFuture.allOf(queries).handle((done, failure) -> result.complete(unavailable));
    return result;
  }

  private static ClusterStatus getStatus(RpcMessage<Response> reply) {
    return reply.message().getAdmin().getClusterStatus();
  }
}
