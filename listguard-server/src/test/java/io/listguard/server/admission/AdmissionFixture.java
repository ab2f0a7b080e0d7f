package io.listguard.server.admission;

import io.listguard.common.Scheduler;
import io.listguard.protocol.rpc.RpcLimits;
import io.listguard.protocol.wire.LookupRequest;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.server.rpc.Rights;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** A {@link JobTable} of a node with one request thread. */
final class AdmissionFixture {
  final JobTable jobs;
  private final Scheduler scheduler;

  AdmissionFixture(Scheduler scheduler, Executor thread) {
    this.scheduler = scheduler;
    jobs =
        new JobTable(
            scheduler,
            List.of(thread),
            List.of(),
            RpcLimits.DEFAULTS.maxInFlightBytes(),
            Rights::getPaths);
  }

  static Principal createPrincipal(String token, long connectionId) {
    return Principal.newBuilder()
        .setTokenId(token)
        .setName(token)
        .setClientAddress("10.0.0.1")
        .setConnectionId(connectionId)
        .build();
  }

  static Request createLookup(long jobId, Duration queueTimeout) {
    return Request.newBuilder()
        .setLookup(LookupRequest.newBuilder().setPath("/job-" + jobId + "/file"))
        .setJobId(jobId)
        .setQueueTimeoutMillis((int) queueTimeout.toMillis())
        .build();
  }

  <T> CompletableFuture<T> runRequest(
      Principal principal, Request request, Supplier<CompletableFuture<T>> action) {
    long arrivalNanos = scheduler.nanoTime();
    Lane lane = jobs.findLane(principal, request);
    return (lane.tryStart(request)
            ? CompletableFuture.completedFuture(request)
            : lane.awaitStart(principal, request))
        .thenCompose(
            started ->
                action
                    .get()
                    .whenComplete(
                        (value, failure) ->
                            lane.finish(started, null, scheduler.nanoTime() - arrivalNanos)));
  }
}
