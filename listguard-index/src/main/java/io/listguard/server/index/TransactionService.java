package io.listguard.server.index;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Failure;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.Leaderships;
import io.listguard.server.index.common.NotLeaderException;
import io.listguard.server.index.common.Pacer;
import io.listguard.server.index.common.PeerTransport;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.common.TransactionConfig;
import io.listguard.server.index.coordinator.Committer;
import io.listguard.server.index.coordinator.DirectorySplitter;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.LayoutCache;
import io.listguard.server.index.coordinator.PartitionClient;
import io.listguard.server.index.coordinator.SequencerClient;
import io.listguard.server.index.coordinator.TimestampSource;
import io.listguard.server.index.migration.Migration;
import io.listguard.server.index.packed.BlockPacker;
import io.listguard.server.index.packed.PackedLeadership;
import io.listguard.server.index.partition.PartitionLeader;
import io.listguard.server.index.partition.ShardReader;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.index.proto.PartitionTerm;
import io.listguard.server.index.proto.PeerRequest;
import io.listguard.server.index.proto.PeerResponse;
import io.listguard.server.index.sequencer.Sequencer;
import io.listguard.server.index.slots.ReplicaSlots;
import io.listguard.server.replication.Leadership;
import io.listguard.server.replication.proto.TermReport;
import io.listguard.server.storage.ReplicaRows;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The transaction layer of one node: the groups that it leads, and its view of the index. */
public final class TransactionService implements Leadership.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionService.class);

  /** Bounds how long an idle node takes to learn of a new partition leader. */
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(100);

  /** For file operations and background work. Other writes wait half as long. */
  private static final Duration MAX_BATCH_DELAY = Duration.ofMillis(64);

  /** With this many writes on a node, the fixed cost of its batches is small. */
  private static final int FULL_BATCH_WRITE_COUNT = 512;

  private final Scheduler scheduler;
  private final Pacer batchPacer;
  private final TransactionConfig config;
  private final SequencerClient sequencerClient;
  private final TimestampSource timestamps;
  private final PartitionClient partitionClient;
  private final DirectorySplitter splitter;
  private final Committer committer;
  private final Index index;
  private final AtomicReference<@Nullable Sequencer> sequencer = new AtomicReference<>();
  private final Map<Integer, PartitionLeader> partitionLeaders = new ConcurrentHashMap<>();
  private final Migration migration = new Migration(Migration.STEPS);
  private final AtomicLongArray writeCounts;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  public TransactionService(Scheduler scheduler, TransactionConfig config, PeerTransport peers) {
    this.scheduler = scheduler;
    this.config = config;
    PeerTransport transport =
        new PeerTransport() {
          @Override
          public CompletableFuture<PeerResponse> call(
              int nodeId, PeerRequest request, Duration timeout) {
            if (nodeId == config.nodeId()) {
              return handle(request);
            }
            // Those of the other nodes arrive in bursts, between which this node would seem idle.
            if (request.getPartition().hasOperation()) {
              batchPacer.recordRemoteArrival();
            }
            return peers.call(nodeId, request, timeout);
          }

          @Override
          public Optional<TermReport> reportSequencerTerm() {
            return peers.reportSequencerTerm();
          }

          @Override
          public OptionalInt findSequencerRelay() {
            return peers.findSequencerRelay();
          }

          @Override
          public Optional<ReplicaRows> findLocalRows(int partition) {
            return peers
                .findLocalRows(partition)
                .filter(rows -> migration.isComplete(partition, rows));
          }

          @Override
          public boolean isNodeDown(int nodeId) {
            return peers.isNodeDown(nodeId);
          }
        };
    batchPacer = new Pacer(scheduler, MAX_BATCH_DELAY, FULL_BATCH_WRITE_COUNT);
    sequencerClient = new SequencerClient(scheduler, config, transport);
    timestamps = new TimestampSource(scheduler, sequencerClient);
    partitionClient =
        new PartitionClient(
            scheduler,
            config,
            transport,
            timestamps,
            new ReplicaSlots(config.slots(), ShardReader::read));
    var layouts = new LayoutCache(config.partitionCount());
    committer = new Committer(scheduler, sequencerClient, partitionClient, timestamps, layouts);
    index =
        new Index(
            config,
            sequencerClient,
            timestamps,
            partitionClient,
            layouts,
            committer,
            () -> partitionLeaders.values().stream().anyMatch(PartitionLeader::isSendingSnapshot));
    splitter = index.getSplitter();
    writeCounts = new AtomicLongArray(config.partitionCount());
  }

  public void start() {
    Periodic.start(scheduler, REFRESH_INTERVAL, closed, timestamps::takeTimestamp);
  }

  public Index getIndex() {
    return index;
  }

  /** Returns whether this node believes that it leads the partition. Use it only to divide work. */
  public boolean isLeader(int partition) {
    return partitionLeaders.containsKey(partition);
  }

  /** Returns the foreground writes and prepares that this node has received as the leader. */
  public long getWriteCount(int partition) {
    return writeCounts.get(partition);
  }

  @Override
  public void onLeadershipStart(Leadership leadership) {
    scheduler.execute(
        () ->
            Futures.addCallback(
                migrateRows(leadership).thenRun(() -> startLeader(leadership)),
                unused -> {},
                failure -> Leaderships.stepDownAfter(leadership, failure)));
  }

  private CompletableFuture<Void> migrateRows(Leadership leadership) {
    return leadership.getGroupId() == 0
        ? CompletableFuture.completedFuture(null)
        : migration.runPendingSteps(leadership, scheduler);
  }

  // Synchronized so that a leadership that has already ended cannot replace its successor.
  private synchronized void startLeader(Leadership leadership) {
    CompletableFuture<Void> end = leadership.getEnd();
    if (end.isDone()) {
      return;
    }
    if (leadership.getGroupId() == 0) {
      var leader = new Sequencer(leadership, scheduler, config);
      sequencer.set(leader);
      Periodic.ignoreResult(end.thenRun(() -> sequencer.compareAndSet(leader, null)));
      leader.start();
      Periodic.start(
          scheduler,
          config.historyRetention().dividedBy(3),
          end,
          () -> deleteResolvedOutcomes(leader));
    } else {
      int partition = leadership.getGroupId() - 1;
      var term =
          PartitionTerm.newBuilder()
              .setPartition(partition)
              .setTerm(leadership.getTerm())
              .setNodeId(config.nodeId())
              .build();
      var leader =
          new PartitionLeader(
              new PackedLeadership(
                  leadership, BlockPacker.createForThreshold(config.splitThreshold())),
              term,
              scheduler,
              sequencerClient,
              timestamps,
              splitter,
              batchPacer,
              config.slots(),
              committer::getOperationPlanner);
      partitionLeaders.put(partition, leader);
      Periodic.ignoreResult(end.thenRun(() -> partitionLeaders.remove(partition, leader)));
      leader.start();
    }
  }

  /** An outcome outlives the locks. Nothing that started below the horizon can still commit. */
  private CompletableFuture<PeerResponse> deleteResolvedOutcomes(Sequencer leader) {
    long horizon = leader.getHorizon();
    return timestamps
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                Futures.mapAll(
                    IntStream.range(0, config.partitionCount()).boxed().toList(),
                    partition ->
                        partitionClient.read(
                            partition,
                            timestamp,
                            PartitionRequest.newBuilder().setGetOldestTransaction(true))))
        .thenCompose(
            responses ->
                leader.deleteOutcomesBefore(
                    responses.stream()
                        .mapToLong(PeerResponse::getTimestamp)
                        .reduce(horizon, Math::min)));
  }

  /** Answers a request from any node. The future never fails; errors are in the response. */
  public CompletableFuture<PeerResponse> handle(PeerRequest request) {
    return Futures.call(() -> route(request)).exceptionally(TransactionService::toResponse);
  }

  private CompletableFuture<PeerResponse> route(PeerRequest request) {
    if (request.getIncarnation() != config.incarnation()) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "Node "
              + config.nodeId()
              + " has incarnation "
              + config.incarnation()
              + ", not "
              + request.getIncarnation());
    }
    if (request.getSequencer().getRelay()) {
      return sequencerClient.relayRequest(request.getSequencer());
    }
    if (request.hasSequencer()) {
      Sequencer leader = sequencer.get();
      if (leader != null) {
        return leader.handle(request.getSequencer());
      }
    } else {
      PartitionRequest body = request.getPartition();
      PartitionLeader leader = partitionLeaders.get(body.getPartition());
      if (leader != null) {
        if ((body.hasWrite() || body.hasOperation() || body.hasPrepare())
            && !body.getBackground()) {
          writeCounts.incrementAndGet(body.getPartition());
        }
        return leader.handle(body);
      }
    }
    throw new NotLeaderException();
  }

  private static PeerResponse toResponse(Throwable wrapped) {
    Throwable failure = Futures.unwrap(wrapped);
    var response = PeerResponse.newBuilder();
    if (failure instanceof ConflictException e) {
      response.setConflict(e.getConflict());
    } else if (failure instanceof RequestException e) {
      response.setFailure(e.getFailure());
    } else {
      LOG.error("Peer request failed", failure);
      response.setFailure(
          Failure.newBuilder().setCode(ErrorCode.OUTCOME_UNKNOWN).setMessage(failure.toString()));
    }
    return response.build();
  }

  @Override
  public void close() {
    closed.complete(null);
  }
}
