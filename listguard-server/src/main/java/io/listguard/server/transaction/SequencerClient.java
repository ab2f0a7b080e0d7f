package io.listguard.server.transaction;

import io.listguard.common.Scheduler;
import io.listguard.server.transaction.proto.Commit;
import io.listguard.server.transaction.proto.Outcome;
import io.listguard.server.transaction.proto.OutcomeQuery;
import io.listguard.server.transaction.proto.PartitionTerm;
import io.listguard.server.transaction.proto.PeerRequest;
import io.listguard.server.transaction.proto.PeerResponse;
import io.listguard.server.transaction.proto.SequencerRequest;
import io.listguard.server.transaction.proto.SnapshotPin;
import io.listguard.server.transaction.proto.TimestampGrant;
import io.listguard.server.transaction.proto.TransactionId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends requests to the sequencer's leader, which it finds by trying each node in turn. */
final class SequencerClient {

  private final Scheduler scheduler;
  private final TransactionConfig config;
  private final PeerTransport transport;
  private final RetryQueue retries;
  private final AtomicInteger leaderIndex = new AtomicInteger();

  SequencerClient(Scheduler scheduler, TransactionConfig config, PeerTransport transport) {
    this.scheduler = scheduler;
    this.config = config;
    this.transport = transport;
    this.retries = new RetryQueue(scheduler, "the sequencer");
  }

  CompletableFuture<TimestampGrant> requestTimestamp(long latestTimestamp) {
    return read(SequencerRequest.newBuilder().setTimestampAfter(latestTimestamp))
        .thenApply(PeerResponse::getGrant);
  }

  CompletableFuture<Outcome> getOutcome(TransactionId id, long timestamp) {
    var query = OutcomeQuery.newBuilder().setTransactionId(id).setTimestamp(timestamp);
    return read(SequencerRequest.newBuilder().setGetOutcome(query))
        .thenApply(PeerResponse::getOutcome);
  }

  CompletableFuture<Outcome> commit(Commit commit) {
    return write(SequencerRequest.newBuilder().setCommit(commit))
        .thenApply(PeerResponse::getOutcome);
  }

  /** Records an abort unless the transaction has an outcome, and returns the final outcome. */
  CompletableFuture<Outcome> abort(TransactionId id) {
    return write(SequencerRequest.newBuilder().setAbort(id)).thenApply(PeerResponse::getOutcome);
  }

  boolean isNodeDown(int nodeId) {
    return transport.isNodeDown(nodeId);
  }

  CompletableFuture<PeerResponse> registerTerm(PartitionTerm term) {
    return write(SequencerRequest.newBuilder().setRegisterTerm(term));
  }

  CompletableFuture<PeerResponse> pinSnapshot(SnapshotPin pin) {
    return write(SequencerRequest.newBuilder().setPin(pin));
  }

  private CompletableFuture<PeerResponse> read(SequencerRequest.Builder request) {
    return LeaderCall.read(scheduler, retries, () -> send(request));
  }

  private CompletableFuture<PeerResponse> write(SequencerRequest.Builder request) {
    return LeaderCall.run(scheduler, retries, /* idempotent= */ true, () -> send(request));
  }

  private CompletableFuture<PeerResponse> send(SequencerRequest.Builder request) {
    List<Integer> nodeIds = config.nodeIds().get();
    int index = leaderIndex.get();
    if (request.hasTimestampAfter()) {
      transport.reportSequencerTerm().ifPresent(request::setSenderTerm);
    }
    var envelope =
        PeerRequest.newBuilder().setIncarnation(config.incarnation()).setSequencer(request).build();
    return transport
        .call(
            nodeIds.get(Math.floorMod(index, nodeIds.size())), envelope, LeaderCall.ATTEMPT_TIMEOUT)
        .thenApply(response -> LeaderCall.checkResponse(response, retries))
        .whenComplete(
            (response, failure) -> {
              if (failure != null) {
                leaderIndex.compareAndSet(index, index + 1);
              }
            });
  }
}
