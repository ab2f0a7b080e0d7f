package io.listguard.server.testing;

import com.google.common.primitives.Ints;
import io.listguard.common.Scheduler;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.TransactionService;
import io.listguard.server.index.common.PeerTransport;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.common.TransactionConfig;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.DirectoryResults;
import io.listguard.server.index.proto.PeerRequest;
import io.listguard.server.index.proto.PeerResponse;
import io.listguard.server.index.slots.SlotStoreConfig;
import io.listguard.server.storage.ReplicaRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes with the real transaction layer on one thread, with simulated time, replication and
 * network. A test builds its own services of type {@code S} on each node.
 */
public final class SimulatedCluster<S> {
  public static final int CLUSTER_SIZE = 3;
  public static final int PARTITION_COUNT = 3;
  public static final Duration HISTORY_RETENTION = Duration.ofSeconds(60);

  public static final Duration WRITE_BACK_DELAY = Duration.ofSeconds(60);

  public static final List<Integer> NODE_IDS = List.of(0, 1, 2);
  public static final Duration ELECTION_INTERVAL = Duration.ofMillis(500);
  private static final Duration FAILURE_DETECTION_TIME = Duration.ofSeconds(1);

  /** One run of one node. */
  public record Node<S>(SimulatedProcess process, TransactionService transactions, S services) {}

  /** Builds the services of one run of a node, and starts them on {@code process}. */
  public interface NodeFactory<S> {
    Node<S> startNode(int nodeId, SimulatedProcess process, PeerTransport peers);
  }

  private final SimulatedScheduler world;
  private final NodeFactory<S> nodeFactory;
  private final Map<Integer, Node<S>> nodes = new TreeMap<>();
  private final List<SimulatedGroup> groups = new ArrayList<>();
  private UnaryOperator<PeerRequest> requestFilter = UnaryOperator.identity();
  private double messageLossRate;
  private double messageDelayRate;
  private long maxLatencyNanos = 1_000_000;
  private long shardScanCount;

  public SimulatedCluster(
      SimulatedScheduler world,
      int splitThreshold,
      BiFunction<Scheduler, TransactionService, S> serviceFactory) {
    this(world, createNodeFactory(splitThreshold, serviceFactory));
  }

  public SimulatedCluster(SimulatedScheduler world, NodeFactory<S> nodeFactory) {
    this.world = world;
    this.nodeFactory = nodeFactory;
    for (int groupId = 0; groupId <= PARTITION_COUNT; groupId++) {
      groups.add(new SimulatedGroup(world, groupId, this::drawLatency));
    }
    NODE_IDS.forEach(this::restartNode);
    electMissingLeaders();
  }

  public Node<S> getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  public Node<S> getRandomNode() {
    return getNode(world.getRandom().nextInt(CLUSTER_SIZE));
  }

  /** Returns the sequencer followed by the partitions. */
  public List<SimulatedGroup> getGroups() {
    return groups;
  }

  /** Returns how many shard scans the nodes have requested from each other. */
  public long getShardScanCount() {
    return shardScanCount;
  }

  public int countRows(Table table) {
    return groups.stream().mapToInt(group -> group.getCommittedRows().countRows(table)).sum();
  }

  /** Sets the probability that a message is lost, and also that it is delayed for up to 2 s. */
  public void setMessageFaultRate(double rate) {
    setMessageFaultRates(rate, rate);
  }

  public void setMessageFaultRates(double lossRate, double delayRate) {
    messageLossRate = lossRate;
    messageDelayRate = delayRate;
  }

  /** Replaces each peer request by the result of {@code filter} before it is handled. */
  public void setRequestFilter(UnaryOperator<PeerRequest> filter) {
    requestFilter = filter;
  }

  /** Kills the node if it runs, and starts it again. Its incomplete futures never complete. */
  public void restartNode(int nodeId) {
    var process = new SimulatedProcess(world);
    if (nodes.containsKey(nodeId)) {
      getNode(nodeId).process().kill();
      process.inheritIsolation(getNode(nodeId).process());
    }
    PeerTransport peers =
        new PeerTransport() {
          /** Node 0 has no replica of partition 0 to read. */
          @Override
          public Optional<ReplicaRows> findLocalRows(int partition) {
            return nodeId == 0 && partition == 0
                ? Optional.empty()
                : Optional.of(groups.get(partition + 1).getFollowerRows());
          }

          @Override
          public CompletableFuture<PeerResponse> call(
              int peerId, PeerRequest request, Duration timeout) {
            return sendRequest(
                process,
                peerId,
                process.isIsolated() || isIsolated(peerId),
                timeout,
                peer -> {
                  shardScanCount += request.getPartition().getReadShard().hasScan() ? 1 : 0;
                  return peer.transactions()
                      .handle(requestFilter.apply(request))
                      .whenComplete((response, failure) -> countListedDirectories(response));
                });
          }
        };
    nodes.put(nodeId, nodeFactory.startNode(nodeId, process, peers));
  }

  private static <S> NodeFactory<S> createNodeFactory(
      int splitThreshold, BiFunction<Scheduler, TransactionService, S> serviceFactory) {
    return (nodeId, process, peers) -> {
      var config =
          new TransactionConfig(
              nodeId,
              () -> NODE_IDS,
              1,
              PARTITION_COUNT,
              HISTORY_RETENTION,
              splitThreshold,
              PARTITION_COUNT,
              new SlotStoreConfig(
                  Ints.constrainToRange(
                      splitThreshold / 32, 2, SlotStoreConfig.DEFAULT_BLOCK_SLOT_COUNT),
                  WRITE_BACK_DELAY,
                  SlotStoreConfig.getDefaultCacheBytes(PARTITION_COUNT)));
      var transactions = new TransactionService(process, config, peers);
      S services = serviceFactory.apply(process, transactions);
      process.execute(transactions::start);
      return new Node<>(process, transactions, services);
    };
  }

  private boolean isIsolated(int nodeId) {
    return nodes.containsKey(nodeId) && getNode(nodeId).process().isIsolated();
  }

  /** Runs {@code handler} on a node for a client, with the failures of a {@link PeerTransport}. */
  public <T> CompletableFuture<T> sendClientRequest(
      SimulatedProcess client,
      int nodeId,
      Duration timeout,
      Function<Node<S>, CompletableFuture<T>> handler) {
    return sendRequest(client, nodeId, /* partitioned= */ false, timeout, handler);
  }

  /** Restarts or pauses a random node, or moves the leadership of a random group. */
  public void injectRandomFault(Duration maxPause) {
    RandomGenerator random = world.getRandom();
    switch (random.nextInt(4)) {
      case 0 -> restartNode(random.nextInt(CLUSTER_SIZE));
      case 1 ->
          getRandomNode().process().pause(Duration.ofNanos(random.nextLong(maxPause.toNanos())));
      default -> moveRandomLeader();
    }
  }

  public void moveRandomLeader() {
    electLeader(groups.get(world.getRandom().nextInt(groups.size())));
  }

  /** Gives each group that the node leads to another node, if a quorum runs. */
  public void moveLeadersFrom(int nodeId) {
    SimulatedProcess demoted = getNode(nodeId).process();
    List<Node<S>> successors =
        findQuorum().stream().filter(node -> node.process() != demoted).toList();
    for (SimulatedGroup group : groups) {
      if (group.getLeader() == demoted && !successors.isEmpty()) {
        Node<S> node = successors.get(world.getRandom().nextInt(successors.size()));
        group.elect(node.process(), node.transactions());
      }
    }
  }

  private void electMissingLeaders() {
    for (SimulatedGroup group : groups) {
      SimulatedProcess leader = group.getLeader();
      if (leader == null || !leader.canVote() || findQuorum().isEmpty()) {
        electLeader(group);
      }
    }
    world.schedule(ELECTION_INTERVAL, this::electMissingLeaders);
  }

  private List<Node<S>> findQuorum() {
    List<Node<S>> running =
        nodes.values().stream().filter(node -> node.process().canVote()).toList();
    return running.size() > CLUSTER_SIZE / 2 ? running : List.of();
  }

  private void electLeader(SimulatedGroup group) {
    List<Node<S>> quorum = findQuorum();
    if (quorum.isEmpty()) {
      group.depose();
    } else {
      Node<S> node = quorum.get(world.getRandom().nextInt(quorum.size()));
      group.elect(node.process(), node.transactions());
    }
  }

  private <T> CompletableFuture<T> sendRequest(
      SimulatedProcess sender,
      int peerId,
      boolean partitioned,
      Duration timeout,
      Function<Node<S>, CompletableFuture<T>> handler) {
    Node<S> peer = getNode(peerId);
    if (peer == null || !peer.process().isAlive()) {
      return CompletableFuture.failedFuture(
          new RequestException(ErrorCode.UNAVAILABLE, "Node " + peerId + " is down"));
    }
    var reply = new CompletableFuture<T>();
    Runnable fail =
        () ->
            reply.completeExceptionally(
                new RequestException(
                    ErrorCode.OUTCOME_UNKNOWN, "Node " + peerId + " did not answer"));
    boolean requestLost = partitioned || drawFault(messageLossRate);
    boolean replyLost = drawFault(messageLossRate);
    Scheduler.Timer timer =
        sender.schedule(
            FAILURE_DETECTION_TIME,
            () -> {
              boolean failed = requestLost || replyLost || !peer.process().isRunning();
              sender.schedule(failed ? Duration.ZERO : timeout.minus(FAILURE_DETECTION_TIME), fail);
            });
    if (!requestLost) {
      peer.process()
          .schedule(
              drawLatency(),
              () ->
                  Periodic.ignoreResult(
                      handler
                          .apply(peer)
                          .thenAccept(
                              response -> {
                                if (!replyLost) {
                                  sender.schedule(
                                      drawLatency(),
                                      () -> {
                                        timer.cancel();
                                        reply.complete(response);
                                      });
                                }
                              })));
    }
    return reply;
  }

  private boolean drawFault(double rate) {
    return world.getRandom().nextDouble() < rate;
  }

  /** Sets the longest time that a message or a step of an append takes without a fault. */
  public void setMaxLatency(Duration latency) {
    maxLatencyNanos = latency.toNanos();
  }

  private Duration drawLatency() {
    return Duration.ofNanos(
        world
            .getRandom()
            .nextLong(
                50_000,
                drawFault(messageDelayRate)
                    ? 1L << world.getRandom().nextInt(22, 32)
                    : maxLatencyNanos));
  }

  private void countListedDirectories(@Nullable PeerResponse response) {
    if (response != null) {
      shardScanCount +=
          Collections.frequency(
              response.getDirectories().getStatusesList(), DirectoryResults.Status.LISTED);
    }
  }
}
