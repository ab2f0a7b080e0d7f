package io.listguard.server.index.coordinator;

import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.common.PeerTransport;
import io.listguard.server.index.common.TransactionConfig;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.proto.PartitionProgress;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.index.proto.PartitionTerm;
import io.listguard.server.index.proto.PeerRequest;
import io.listguard.server.index.proto.PeerResponse;
import io.listguard.server.index.proto.RenewLocks;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardResult;
import io.listguard.server.index.slots.ReplicaSlots;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Sends requests to the partition leaders that the term registry names. */
public final class PartitionClient {

  private record Lookup(int partition, ShardQuery query, long timestamp) {}

  private final Scheduler scheduler;
  private final TransactionConfig config;
  private final PeerTransport transport;
  private final TimestampSource timestamps;
  private final ReplicaReader replicas;
  private final List<RetryQueue> retryQueues;
  private final Map<Lookup, CompletableFuture<ShardResult>> runningLookups =
      new ConcurrentHashMap<>();

  public PartitionClient(
      Scheduler scheduler,
      TransactionConfig config,
      PeerTransport transport,
      TimestampSource timestamps,
      ReplicaSlots replicaSlots) {
    this.scheduler = scheduler;
    this.config = config;
    this.transport = transport;
    this.timestamps = timestamps;
    this.replicas =
        new ReplicaReader(
            timestamps,
            transport,
            replicaSlots,
            new ReplicaProgress(scheduler, config.partitionCount(), this::requestProgress));
    this.retryQueues =
        Stream.generate(() -> new RetryQueue(scheduler, "a partition"))
            .limit(config.partitionCount())
            .toList();
  }

  int getNodeId() {
    return config.nodeId();
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  public CompletableFuture<PeerResponse> read(
      int partition, long timestamp, PartitionRequest.Builder request) {
    checkTaken(timestamp);
    request.setReadTimestamp(timestamp);
    return LeaderCall.read(scheduler, retryQueues.get(partition), () -> send(partition, request));
  }

  /** The term registry and the write feed are complete only up to the latest timestamp. */
  private void checkTaken(long timestamp) {
    if (timestamp > timestamps.getLatestTimestamp()) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "timestamp " + timestamp + " is later than any that this node has taken");
    }
  }

  /** Answers on this node if that gives the leader's result, and otherwise asks the leader. */
  CompletableFuture<ShardResult> readShard(int partition, ShardQuery query, long timestamp) {
    checkTaken(timestamp);
    ShardResult local =
        query.hasSoleLockHolder() ? null : replicas.readShard(partition, query, timestamp);
    if (local != null) {
      return CompletableFuture.completedFuture(local);
    }
    return query.getGet().getNamesCount() == 1 && !query.hasSoleLockHolder()
        ? joinLookup(new Lookup(partition, query, timestamp))
        : askLeader(partition, query, timestamp);
  }

  /** The writers of a new directory resolve it together, and its parent has just been written. */
  private CompletableFuture<ShardResult> joinLookup(Lookup lookup) {
    var result = new CompletableFuture<ShardResult>();
    CompletableFuture<ShardResult> running = runningLookups.putIfAbsent(lookup, result);
    if (running != null) {
      return running;
    }
    Futures.forward(
        Futures.call(() -> askLeader(lookup.partition(), lookup.query(), lookup.timestamp()))
            .whenComplete((answer, failure) -> runningLookups.remove(lookup)),
        result);
    return result;
  }

  private CompletableFuture<ShardResult> askLeader(
      int partition, ShardQuery query, long timestamp) {
    return read(partition, timestamp, PartitionRequest.newBuilder().setReadShard(query))
        .thenApply(
            response -> {
              replicas.recordResult(partition, query, timestamp, response.getShard());
              return response.getShard();
            });
  }

  private CompletableFuture<PartitionProgress> requestProgress(int partition) {
    return read(
            partition,
            timestamps.getLatestTimestamp(),
            PartitionRequest.newBuilder().setGetProgress(true))
        .thenApply(PeerResponse::getProgress);
  }

  /**
   * Delivers a write at most once. A duplicate prepare that arrived after its transaction was
   * resolved would apply the transaction twice.
   */
  CompletableFuture<PeerResponse> write(int partition, PartitionRequest.Builder request) {
    return LeaderCall.run(
        scheduler,
        retryQueues.get(partition),
        /* idempotent= */ request.hasResolve(),
        () -> send(partition, request));
  }

  /**
   * Returns whether this node's replica of shard 0 has {@code key}, or nothing unless it has
   * applied the split. The split is applied after every write under the unsplit layout.
   */
  Optional<Boolean> findLocalRowFromBeforeSplit(Layout layout, ByteString key) {
    try {
      return transport
          .findLocalRows(layout.getShardPartition(0))
          .filter(
              rows ->
                  ShardRows.readHeader(rows, layout.directoryId()).getSplitTimestamp()
                      == layout.epoch())
          .map(rows -> rows.get(key) != null);
    } catch (IllegalStateException closed) {
      return Optional.empty();
    }
  }

  /** Makes one attempt, because a retry could arrive after the coordinator has fallen silent. */
  CompletableFuture<PeerResponse> renewLocks(int partition, RenewLocks renewal) {
    return Futures.call(
        () -> send(partition, PartitionRequest.newBuilder().setRenewLocks(renewal)));
  }

  private CompletableFuture<PeerResponse> send(int partition, PartitionRequest.Builder request) {
    PartitionTerm term = timestamps.getTerm(partition);
    if (term == null) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "Partition " + partition + " has not registered a leader");
    }
    var envelope =
        PeerRequest.newBuilder()
            .setIncarnation(config.incarnation())
            .setPartition(request.setPartition(partition).setTerm(term.getTerm()))
            .build();
    return transport
        .call(term.getNodeId(), envelope, LeaderCall.ATTEMPT_TIMEOUT)
        .thenApply(response -> LeaderCall.checkResponse(response, retryQueues.get(partition)));
  }
}
