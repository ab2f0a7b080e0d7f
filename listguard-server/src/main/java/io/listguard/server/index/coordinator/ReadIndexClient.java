package io.listguard.server.index.coordinator;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.listguard.common.Futures;
import io.listguard.server.index.common.PeerTransport;
import io.listguard.server.index.common.TransactionConfig;
import io.listguard.server.index.proto.PartitionTerm;
import io.listguard.server.index.proto.PeerRequest;
import io.listguard.server.index.proto.ReadIndex;
import io.listguard.server.index.proto.ReadIndexRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Requests the read indexes of all partitions that have a replica on this node, with one message to
 * each leading node. Without a read index, a read goes to its partition's leader.
 */
public final class ReadIndexClient {
  /** A slow node delays the readers of only this many timestamp rounds. */
  private static final int MAX_REQUESTS_PER_NODE = 3;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  private final TransactionConfig config;
  private final PeerTransport transport;
  private final List<ReplicaReader> readers;
  private final Multiset<Integer> pendingNodeIds = ConcurrentHashMultiset.create();

  public ReadIndexClient(TransactionConfig config, PeerTransport transport) {
    this.config = config;
    this.transport = transport;
    this.readers = Stream.generate(ReplicaReader::new).limit(config.partitionCount()).toList();
  }

  ReplicaReader getReader(int partition) {
    return readers.get(partition);
  }

  /**
   * Does nothing if it would take more messages than {@code readerCount} reads at the leaders.
   *
   * @param terms the term registry as of {@code timestamp} or later
   */
  CompletableFuture<Void> requestReadIndexes(
      Collection<PartitionTerm> terms, long timestamp, int readerCount) {
    Map<Integer, ReadIndexRequest.Builder> requests = new TreeMap<>();
    for (PartitionTerm term : terms) {
      if (transport.findLocalRows(term.getPartition()).isPresent()) {
        requests
            .computeIfAbsent(term.getNodeId(), unused -> ReadIndexRequest.newBuilder())
            .addPartitions(
                ReadIndexRequest.Partition.newBuilder()
                    .setTerm(term)
                    .setKnownIndex(getReader(term.getPartition()).getKnownIndex()));
      }
    }
    requests.keySet().removeIf(nodeId -> pendingNodeIds.count(nodeId) >= MAX_REQUESTS_PER_NODE);
    return readerCount < requests.size()
        ? CompletableFuture.completedFuture(null)
        : Futures.runAll(
            requests.entrySet(),
            request -> sendRequest(request.getKey(), request.getValue(), timestamp));
  }

  private CompletableFuture<Void> sendRequest(
      int nodeId, ReadIndexRequest.Builder body, long timestamp) {
    PeerRequest request =
        PeerRequest.newBuilder().setIncarnation(config.incarnation()).setReadIndex(body).build();
    pendingNodeIds.add(nodeId);
    return Futures.call(() -> transport.call(nodeId, request, REQUEST_TIMEOUT))
        .whenComplete((response, failure) -> pendingNodeIds.remove(nodeId))
        .thenAccept(
            response -> {
              for (ReadIndex readIndex : response.getReadIndexes().getPartitionsList()) {
                int partition = readIndex.getPartition();
                transport
                    .findLocalRows(partition)
                    .ifPresent(
                        rows -> getReader(partition).applyReadIndex(readIndex, rows, timestamp));
              }
            });
  }
}
