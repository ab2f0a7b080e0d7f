package io.listguard.server.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.common.Futures;
import io.listguard.common.Settings;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcHandler;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcTransport;
import io.listguard.protocol.wire.Endpoints;
import io.listguard.protocol.wire.MembershipChange;
import io.listguard.protocol.wire.MembershipProgress;
import io.listguard.protocol.wire.Principal;
import io.listguard.server.replication.log.GroupState;
import io.listguard.server.replication.log.HighWaterMark;
import io.listguard.server.replication.log.LogRecord;
import io.listguard.server.replication.log.SharedLog;
import io.listguard.server.replication.proto.NodeLoad;
import io.listguard.server.replication.proto.NodeRecord;
import io.listguard.server.replication.proto.RaftRequest;
import io.listguard.server.replication.proto.RaftResponse;
import io.listguard.server.replication.proto.ReplicaChecksums;
import io.listguard.server.replication.proto.TermReport;
import io.listguard.server.replication.proto.Topology;
import io.listguard.server.replication.topology.Members;
import io.listguard.server.replication.topology.Topologies;
import io.listguard.server.replication.topology.TopologyPlanner;
import io.listguard.server.replication.topology.TopologyStore;
import io.listguard.server.storage.AppliedBatchMetrics;
import io.listguard.server.storage.DurableFiles;
import io.listguard.server.storage.ReplicaRows;
import io.listguard.server.storage.StorageEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this node's replicas of all groups. docs/internals/replication.md describes the protocol.
 */
public final class ReplicaHost implements RpcHandler<RaftRequest, RaftResponse>, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaHost.class);
  static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  private static final long MAX_SEGMENT_BYTES = 32 << 20;
  private static final String REPAIR_ADVICE =
      "If a file is corrupt and the other replicas are intact, empty this node's data directory"
          + " and restart it.";

  private final HostContext context;
  private final Closer resources;
  private final long logBytes;
  private final Map<Integer, Replica> replicas = new ConcurrentSkipListMap<>();
  private final TopologyCoordinator coordinator;
  private final RaftService service;
  private final ScheduledExecutorService ticker =
      Executors.newSingleThreadScheduledExecutor(createThreadFactory("replication-ticker"));

  // One maintenance task runs at a time.
  private long appliedTopologyVersion = -1;

  private CompletableFuture<Void> maintenance = completedFuture(null);
  private volatile long rebuildBytes;
  private volatile boolean diskLow;
  private volatile boolean rebootPlanned;
  private volatile Consumer<Boolean> avoidanceListener = avoided -> {};

  private ReplicaHost(HostContext context, Closer resources) {
    this.context = context;
    this.resources = resources;
    this.logBytes = context.config().settings().get(ReplicationSettings.LOG_SIZE);
    this.coordinator = new TopologyCoordinator(context, replicas);
    this.service = new RaftService(context, replicas, coordinator, () -> diskLow);
  }

  /** Opens or creates the data directory. The host then answers state queries. */
  public static ReplicaHost open(
      ReplicationConfig config, RpcTransport transport, Leadership.Listener listener)
      throws IOException {
    Closer resources = Closer.create();
    try {
      resources.register(DataDirectory.acquireLock(config.directory()));
      DataDirectory.checkIdentity(config);
    } catch (IOException e) {
      resources.close();
      throw e;
    }
    try {
      var host = new ReplicaHost(createContext(config, transport, listener, resources), resources);
      host.openReplicas();
      return host;
    } catch (IOException | RuntimeException e) {
      resources.close();
      String advice = e instanceof RequestException ? "" : ". " + REPAIR_ADVICE;
      throw new IOException(Futures.unwrap(e).getMessage() + advice, e);
    }
  }

  private static HostContext createContext(
      ReplicationConfig config,
      RpcTransport transport,
      Leadership.Listener listener,
      Closer resources)
      throws IOException {
    Settings settings = config.settings();
    var failure = new CompletableFuture<Throwable>();
    var mark = new HighWaterMark(config.getMarkFile(), config.groupCount());
    var log =
        resources.register(
            new SharedLog(
                config.directory().resolve("log"),
                config.groupCount(),
                Math.min(MAX_SEGMENT_BYTES, settings.get(ReplicationSettings.LOG_SIZE) / 8),
                mark,
                failure::complete));
    var engine =
        new StorageEngine(
            settings.get(ReplicationSettings.BLOCK_CACHE_SIZE),
            settings.get(ReplicationSettings.WRITE_BUFFER_SIZE));
    resources.register(engine::close);
    var topology =
        new TopologyStore(
            config.directory().resolve("topology"),
            Topologies.createInitial(
                List.copyOf(config.peerAddresses().keySet()),
                config.groupCount(),
                config.replicationFactor()),
            log::hasTerms,
            failure::complete);
    var peers = new Peers(config, transport, topology);
    resources.register(peers::close);
    ExecutorService executor = Executors.newCachedThreadPool(createThreadFactory("replication-%d"));
    resources.register(() -> stopExecutor(executor));
    return new HostContext(
        config,
        ReplicationSettings.getRoundTimeout(settings),
        log,
        mark,
        engine,
        topology,
        peers,
        RateLimiter.create(settings.get(ReplicationSettings.SNAPSHOT_RATE).doubleValue()),
        executor,
        listener,
        failure);
  }

  private void openReplicas() {
    resources.register(this::depositSeals);
    resources.register(() -> runInParallel(replicas.values(), Replica::close));
    applyTopology();
    Futures.addCallback(context.failure(), this::stopReplicas, this::stopReplicas);
  }

  /** Opens the replicas that the topology assigns to this node, and deletes all others. */
  private void applyTopology() {
    Topology topology = context.topology().get();
    if (topology.getVersion() == appliedTopologyVersion) {
      RestartRule.exemptUnassignedGroups(context, topology);
      return;
    }
    runInParallel(
        IntStream.range(0, topology.getGroupsCount()).boxed().toList(),
        groupId -> {
          if (Members.of(topology.getGroups(groupId))
              .allIds()
              .contains(context.config().nodeId())) {
            replicas.computeIfAbsent(groupId, id -> new Replica(context, id));
          } else {
            deleteReplica(groupId);
          }
        });
    appliedTopologyVersion = topology.getVersion();
  }

  /**
   * Keeps the term and vote. If the replica returns at once, the restart rule treats it as a lost
   * disk.
   */
  private void deleteReplica(int groupId) {
    Replica replica = replicas.remove(groupId);
    if (replica != null) {
      replica.close();
    }
    GroupState state = context.log().getState(groupId);
    if (replica != null || state.lastIndex() > 0) {
      context.mark().clearCurrent(groupId);
    }
    if (state.lastIndex() > 0) {
      context.log().write(List.of(LogRecord.ofRange(groupId, GroupState.EMPTY)));
    }
    try {
      DurableFiles.deleteDirectory(context.config().getGroupDirectory(groupId));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void stopReplicas(Throwable failure) {
    replicas.values().forEach(Replica::stop);
    LOG.error("Every replica has stopped. {}", REPAIR_ADVICE, failure);
  }

  /** Starts recovery and elections. Call it once the other members can reach {@link #handle}. */
  public void start() {
    scheduleTicks(Peer.PING_INTERVAL, this::runPingTick);
    scheduleTicks(TICK_INTERVAL, this::runMaintenanceTick);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failures.
  private void scheduleTicks(Duration interval, Runnable tick) {
    Runnable task =
        () -> {
          try {
            tick.run();
          } catch (RuntimeException | Error e) {
            context.failure().complete(e);
          }
        };
    ticker.scheduleWithFixedDelay(task, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void runPingTick() {
    context.peers().refreshPeers();
    replicas.values().forEach(Replica::scheduleTick);
    avoidanceListener.accept(isDemoted() || context.peers().isIsolated());
  }

  private void runMaintenanceTick() {
    coordinator.scheduleTick();
    if (maintenance.isDone()) {
      maintenance.join();
      maintenance = CompletableFuture.runAsync(this::runMaintenance, context.blockingExecutor());
    }
  }

  /** After each round of pings, {@code listener} is told whether clients should use other nodes. */
  public void setAvoidanceListener(Consumer<Boolean> listener) {
    avoidanceListener = listener;
  }

  /** Sets the load that this node's replies to pings report. */
  public void setLoad(NodeLoad load) {
    service.setLoad(load);
  }

  /** Returns whether this node is the last choice of clients and as a leader. */
  public boolean isSpare() {
    return context.topology().get().getSpareIdsList().contains(context.config().nodeId());
  }

  /** Returns whether a majority of the nodes finds this one slow. */
  public boolean isDemoted() {
    return context.peers().isDemoted(context.config().nodeId());
  }

  /** Makes {@link #close} leave a seal of each replica with another member. */
  public void prepareReboot() {
    rebootPlanned = true;
  }

  private void depositSeals() {
    if (rebootPlanned && !context.failure().isDone()) {
      var sealedCount = new AtomicInteger();
      runInParallel(
          replicas.values(), replica -> sealedCount.addAndGet(replica.depositSeal() ? 1 : 0));
      LOG.info("Sealed {} of {} replicas for a reboot", sealedCount, replicas.size());
    }
  }

  /** Takes one snapshot at a time, so that the flushes leave the disk to the log. */
  private void runMaintenance() {
    applyTopology();
    LogRetention.DiskState disk = measureDisk();
    for (Replica replica : replicas.values()) {
      if (!ticker.isShutdown() && replica.needsSnapshot(disk)) {
        replica.takeSnapshot().join();
      }
    }
    context.log().deleteUnusedSegments();
  }

  /** Partitions have similar sizes. Compactions and snapshots can double that of a replica. */
  private LogRetention.DiskState measureDisk() {
    LongSummaryStatistics replicaBytes =
        replicas.values().stream().mapToLong(Replica::getFileBytes).summaryStatistics();
    long maxReplicaBytes = Math.max(0, replicaBytes.getMax());
    rebuildBytes = 2 * (logBytes + TopologyPlanner.MAX_CONCURRENT_MOVES * maxReplicaBytes);
    diskLow = context.config().directory().toFile().getUsableSpace() < rebuildBytes;
    return new LogRetention.DiskState(logBytes, replicaBytes.getSum(), diskLow);
  }

  /** Returns why replicas of this node wait, with the number of replicas for each reason. */
  private List<String> listWaitReasons() {
    Multiset<String> reasons = TreeMultiset.create();
    getStatus().stream()
        .map(ReplicaStatus::waitReason)
        .filter(reason -> !reason.isEmpty())
        .forEach(reasons::add);
    return reasons.entrySet().stream()
        .map(entry -> entry.getCount() + " replicas: " + entry.getElement())
        .toList();
  }

  /** Returns the conditions that may need an operator. Does not block. */
  public List<String> listWarnings() {
    List<String> warnings = new ArrayList<>(listWaitReasons());
    if (isDemoted()) {
      warnings.add(
          "The node is demoted, because its pings or syncs are much slower than the others'");
    }
    if (diskLow && replicas.size() < context.config().groupCount()) {
      warnings.add(
          "The node accepts no more replicas until its disk has %d MiB free"
              .formatted(rebuildBytes >> 20));
    }
    if (findLeader(TopologyCoordinator.GROUP_ID)
        .equals(OptionalInt.of(context.config().nodeId()))) {
      warnings.addAll(Topologies.describeFailedNodes(context.topology().get()));
    }
    return warnings;
  }

  /** Names the nodes that are down or held back by the restart rule. Is empty if there are none. */
  public String describeOutage() {
    return context.peers().describeOutage();
  }

  /** Returns the input of {@link Leadership#confirm(TermReport)}, if the node runs a replica. */
  public Optional<TermReport> reportTerm(int groupId) {
    return Optional.ofNullable(replicas.get(groupId)).flatMap(Replica::reportTerm);
  }

  /** Returns {@link Topologies#findRelay} for this node, unless that member is down or demoted. */
  public OptionalInt findRelay(int groupId) {
    OptionalInt relayId =
        Topologies.findRelay(context.topology().get(), groupId, context.config().nodeId());
    return relayId.isPresent()
            && (isNodeDown(relayId.getAsInt()) || context.peers().isDemoted(relayId.getAsInt()))
        ? OptionalInt.empty()
        : relayId;
  }

  /** Returns the rows of this node's replica of a group, if it has one. */
  public Optional<ReplicaRows> findRows(int groupId) {
    return Optional.ofNullable(replicas.get(groupId)).map(Replica::getRows);
  }

  @Override
  public CompletableFuture<RpcMessage<RaftResponse>> handle(
      Principal principal, RpcMessage<RaftRequest> request) {
    return Futures.call(() -> service.handleRequest(request));
  }

  /** Returns this node's replicas in order of group id. Does not block. */
  public List<ReplicaStatus> getStatus() {
    return replicas.values().stream().map(Replica::getStatus).toList();
  }

  /** Returns a hint, also for a group with no replica on this node. Does not block. */
  public OptionalInt findLeader(int groupId) {
    return service.findLeader(groupId);
  }

  /**
   * Lifts the restart rule, on an operator's statement that this disk was never emptied or
   * restored. If that is false, acknowledged writes can be lost. Returns how many replicas waited.
   */
  @CanIgnoreReturnValue
  public int confirmDisk() {
    int waitingCount = 0;
    for (Replica replica : replicas.values()) {
      waitingCount += replica.confirmDisk() ? 1 : 0;
    }
    LOG.warn("An operator confirmed the disk, which released {} replicas", waitingCount);
    return waitingCount;
  }

  /** Has every replica of a group hash its rows at one log index. Fails if one does not answer. */
  public CompletableFuture<ReplicaChecksums> compareReplicas(int groupId) {
    return Futures.call(() -> service.compareReplicas(groupId));
  }

  /** Starts a change, or reports its progress if it has started. Any node accepts it. */
  public CompletableFuture<MembershipProgress> changeMembers(MembershipChange change) {
    return Futures.call(() -> service.changeMembers(change));
  }

  /** Returns the current members. */
  public ImmutableSortedMap<Integer, HostAndPort> getPeerAddresses() {
    return context.peers().getAddresses();
  }

  /**
   * Returns whether {@code nodeId} has not answered its last ping, or was removed. An unknown node
   * may have just been added, so it is not down.
   */
  public boolean isNodeDown(int nodeId) {
    return !context.peers().isReachable(nodeId)
        && (getPeerAddresses().containsKey(nodeId) || isRemoved(nodeId));
  }

  private boolean isRemoved(int nodeId) {
    return context.topology().get().getNodesList().stream()
        .anyMatch(node -> node.getId() == nodeId && node.getState() == NodeRecord.State.REMOVED);
  }

  /** Returns the smoothed round-trip time of pings to {@code nodeId}, up to 10 ms. */
  public long getRoundTripNanos(int nodeId) {
    return context.peers().getRoundTripNanos(nodeId);
  }

  public AppliedBatchMetrics getStorageMetrics() {
    return context.engine().getMetrics();
  }

  public Endpoints getClientEndpoints() {
    return context.topology().getEndpoints();
  }

  /** Completes when a sync, an apply or a read has failed and the replicas stop. */
  public CompletableFuture<Throwable> getFailure() {
    return context.failure().copy();
  }

  /**
   * Transfers this node's leaderships and stops its replicas. The high-water mark stays, unless a
   * seal replaces it.
   */
  @Override
  public synchronized void close() {
    if (ticker.isShutdown()) {
      return;
    }
    stopExecutor(ticker);
    maintenance.exceptionally(failure -> null).join();
    try (resources) {
      runInParallel(replicas.values(), this::retireReplica);

    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void retireReplica(Replica replica) {
    long deadlineNanos = System.nanoTime() + context.roundTimeout().multipliedBy(2).toNanos();
    if (replica.retire()) {
      while (replica.findLeader().isEmpty() && System.nanoTime() - deadlineNanos < 0) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
      }
    }
  }

  private <T> void runInParallel(Collection<T> items, Consumer<T> action) {
    CompletableFuture.allOf(
            items.stream()
                .map(
                    item ->
                        completedFuture(item).thenAcceptAsync(action, context.blockingExecutor()))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  private static ThreadFactory createThreadFactory(String nameFormat) {
    return new ThreadFactoryBuilder().setDaemon(true).setNameFormat(nameFormat).build();
  }

  /** Never interrupts, because an interrupt closes the file channel that a thread is using. */
  private static void stopExecutor(ExecutorService executor) {
    executor.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(executor);
  }
}
