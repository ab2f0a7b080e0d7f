package io.listguard.verification.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.common.Units;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.IndexServices;
import io.listguard.server.NodeSettings;
import io.listguard.server.index.common.PeerTransport;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.proto.PeerRequest;
import io.listguard.server.index.proto.PeerResponse;
import io.listguard.server.rpc.RequestHandler;
import io.listguard.server.storage.ReplicaRows;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.testing.SimulatedProcess;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.LoggedRequest;
import io.listguard.verification.simulation.MessageGates.Message;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** The real services of three index nodes, and real clients, on the simulated network and store. */
final class Deployment {
  /** One run of a client process. */
  record Client(SimulatedProcess process, ListGuardClient api) {}

  static final Duration HISTORY_RETENTION = Duration.ofSeconds(90);

  private static final Principal PRINCIPAL =
      Principal.newBuilder().setTokenId("simulation").build();

  /** The port is the node id plus one. No socket is opened. */
  private static final List<String> ENDPOINTS =
      List.of("node.invalid:1", "node.invalid:2", "node.invalid:3");

  final SimulatedScheduler world;
  final TestBucket bucket;
  final SimulatedCluster<RequestHandler> cluster;
  final OutcomeResolver outcomes;
  final MessageGates gates = new MessageGates();
  private final List<SimpleMeterRegistry> registries = new ArrayList<>();
  private final Multiset<Integer> suspectedNodeIds = HashMultiset.create();
  private final Multimap<Integer, Runnable> suspicionListeners = LinkedHashMultimap.create();
  private final Settings settings;
  private IntUnaryOperator partitionRoute = IntUnaryOperator.identity();
  private boolean skipsReturnDelays;

  /** Whether half of the leases get no slot-owned keys, like those of an earlier client. */
  private boolean mixesKeyForms;

  Deployment(
      SimulatedScheduler world,
      TestBucket bucket,
      Duration lag,
      Duration longestRequest,
      Settings nodeSettings) {
    this(
        world,
        bucket,
        nodeSettings
            .with(NodeSettings.INCARNATION, "1")
            .with(NodeSettings.PARTITION_COUNT, String.valueOf(SimulatedCluster.PARTITION_COUNT))
            .with(NodeSettings.HISTORY_RETENTION, Units.formatDuration(HISTORY_RETENTION))
            .with(NodeSettings.LAG_BOUND, Units.formatDuration(lag))
            .with(NodeSettings.LONGEST_REQUEST, Units.formatDuration(longestRequest)));
  }

  private Deployment(SimulatedScheduler world, TestBucket bucket, Settings settings) {
    this.world = world;
    this.bucket = bucket;
    this.settings = settings;
    cluster = new SimulatedCluster<>(world, this::startNode);
    outcomes = new OutcomeResolver(world, cluster);
  }

  /** Starts a cluster on a new bucket, and waits until it reconciles. */
  static Deployment startCluster(
      SimulatedScheduler world, Parameters parameters, Consumer<LoggedRequest> log) {
    var bucket = new TestBucket(world, parameters.lag(), parameters.longestRequest(), log);
    bucket.getControl().configure(parameters.toStoreSettings());
    var deployment =
        new Deployment(
            world,
            bucket,
            parameters.lag(),
            parameters.longestRequest(),
            parameters.toNodeSettings());
    // A late return would stretch the races, and let the checker accept more orders of the calls.
    deployment.skipsReturnDelays = parameters.profile() != Parameters.Profile.DIRECT_WRITERS;
    deployment.mixesKeyForms = true;
    bucket.setMaxPageSize(parameters.maxPageSize());
    // The reconciler starts one lag bound after the cluster.
    world.runFor(parameters.lag().plusSeconds(3));
    return deployment;
  }

  /** Starts a cluster with another incarnation on the same bucket. */
  Deployment startSecondCluster() {
    return new Deployment(world, bucket, settings.with(NodeSettings.INCARNATION, "2"));
  }

  /** {@code route} maps the node that a partition request is for to the node that receives it. */
  void setPartitionRoute(IntUnaryOperator route) {
    partitionRoute = route;
  }

  private MessageLite adjustReply(MessageLite reply) {
    if (mixesKeyForms
        && reply instanceof Response granted
        && granted.getOverlay().getUploadLease().getIssueTimestamp() % 2 == 1) {
      Response.Builder adjusted = granted.toBuilder();
      adjusted.getOverlayBuilder().getUploadLeaseBuilder().clearIssueTimestamp();
      return adjusted.build();
    }
    return skipsReturnDelays && reply instanceof Response response && response.hasMutation()
        ? response.toBuilder()
            .setMutation(response.getMutation().toBuilder().clearReturnDelaySeconds())
            .build()
        : reply;
  }

  private SimulatedCluster.Node<RequestHandler> startNode(
      int nodeId, SimulatedProcess process, PeerTransport peers) {
    var metrics = new SimpleMeterRegistry();
    registries.add(metrics);
    var services =
        new IndexServices(
            settings.with(NodeSettings.NODE_ID, String.valueOf(nodeId)),
            process,
            new PeerTransport() {
              @Override
              public Optional<ReplicaRows> findLocalRows(int partition) {
                return peers.findLocalRows(partition);
              }

              @Override
              public CompletableFuture<PeerResponse> call(
                  int peerId, PeerRequest request, Duration timeout) {
                return gates.sendRequest(
                    process,
                    describeRequest(request),
                    () -> peers.call(findReceiver(peerId, request), request, timeout));
              }
            },
            () -> SimulatedCluster.NODE_IDS,
            connectStore(process),
            metrics);
    process.execute(services::start);
    return new SimulatedCluster.Node<>(
        process, services.getTransactions(), services.createHandler(handler -> handler));
  }

  /** Includes the alarms of the nodes that have crashed since. */
  long countLagAlarms() {
    return registries.stream()
        .mapToLong(metrics -> (long) metrics.counter("listguard.store.lag.violations").count())
        .sum();
  }

  private int findReceiver(int peerId, PeerRequest request) {
    return request.hasSequencer() ? peerId : partitionRoute.applyAsInt(peerId);
  }

  private static Message describeRequest(PeerRequest request) {
    return Message.ofKind(
        request.hasSequencer()
            ? request.getSequencer().getBodyCase()
            : request.getPartition().getBodyCase());
  }

  ObjectStore connectStore(SimulatedProcess process) {
    ObjectStore store = bucket.connect(process);
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("addDefaultEncryption")) {
            return arguments[0];
          }
          Object target = arguments == null ? "" : arguments[0];
          String key =
              target instanceof ListRequest listing
                  ? listing.prefix()
                  : target instanceof String objectKey ? objectKey : "";
          return gates.sendRequest(
              process,
              new Message(method.getName(), key, false),
              () -> TestBucket.invokeStore(store, method, arguments));
        });
  }

  /** With {@code singleNode}, the client knows only one node, and so keeps asking a deposed one. */
  Client startClient(int clientId, boolean singleNode, Duration timeout) {
    return startClient(
        clientId,
        singleNode
            ? List.of(world.getRandom().nextInt(ENDPOINTS.size()))
            : SimulatedCluster.NODE_IDS,
        timeout);
  }

  Client startClient(int clientId, List<Integer> nodeIds, Duration timeout) {
    var process = new SimulatedProcess(world);
    return new Client(
        process,
        ListGuardClient.builder()
            .endpoints(String.join(",", Lists.transform(nodeIds, ENDPOINTS::get)))
            .timeout(timeout)
            .scheduler(process)
            .transport(
                address -> new SimulatedChannel(this, clientId, process, address.getPort() - 1))
            .store(connectStore(process))
            .build());
  }

  /**
   * Makes clients suspect a node from {@code startDelay} until {@code endDelay}, if that is later.
   */
  void suspectNode(int nodeId, Duration startDelay, Duration endDelay) {
    if (startDelay.compareTo(endDelay) < 0) {
      world.schedule(
          startDelay,
          () -> {
            suspectedNodeIds.add(nodeId);
            suspicionListeners.removeAll(nodeId).forEach(Runnable::run);
          });
      world.schedule(endDelay, () -> suspectedNodeIds.remove(nodeId));
    }
  }

  private record SimulatedChannel(
      Deployment deployment, int clientId, SimulatedProcess client, int nodeId)
      implements RpcChannel {
    @Override
    public <T extends MessageLite> CompletableFuture<RpcMessage<T>> call(
        RpcService service, RpcMessage<?> request, Parser<T> replyParser, Duration timeout) {
      var message = (Request) request.message();
      if (message.hasMutation()) {
        deployment.outcomes.addRequest(clientId, message.getMutation());
      }
      return deployment
          .gates
          .sendRequest(
              client,
              Message.ofKind(message.getBodyCase()),
              () ->
                  deployment.cluster.sendClientRequest(
                      client,
                      nodeId,
                      timeout,
                      node -> node.services().handle(PRINCIPAL, RpcMessage.of(message))))
          .thenApply(
              reply ->
                  new RpcMessage<>(
                      Rows.parse(
                          replyParser, deployment.adjustReply(reply.message()).toByteString()),
                      reply.attachments().stream().map(SimulatedChannel::copyToHeap).toList()));
    }

    @Override
    public <T extends MessageLite> CompletableFuture<RpcMessage<T>> call(
        RpcService service,
        RpcMessage<?> request,
        Parser<T> replyParser,
        Duration timeout,
        Runnable onSuspected) {
      Runnable listener = () -> client.execute(onSuspected);
      deployment.suspicionListeners.put(nodeId, listener);
      return call(service, request, replyParser, timeout)
          .whenComplete((reply, failure) -> deployment.suspicionListeners.remove(nodeId, listener));
    }

    @Override
    public boolean isSuspected() {
      return deployment.suspectedNodeIds.contains(nodeId);
    }

    private static ByteBuffer copyToHeap(ByteBuffer attachment) {
      return ByteBuffer.allocate(attachment.remaining()).put(attachment.duplicate()).flip();
    }

    @Override
    public void close() {}
  }

  void electLeader(int groupId, int nodeId) {
    SimulatedCluster.Node<?> node = cluster.getNode(nodeId);
    cluster.getGroups().get(groupId).elect(node.process(), node.transactions());
  }
}
