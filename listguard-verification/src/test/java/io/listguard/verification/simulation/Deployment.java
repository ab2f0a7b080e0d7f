package io.listguard.verification.simulation;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.common.Units;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.server.IndexServices;
import io.listguard.server.NodeSettings;
import io.listguard.server.rpc.RequestHandler;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.testing.SimulatedProcess;
import io.listguard.server.testing.TestBucket;
import io.listguard.server.transaction.PeerTransport;
import io.listguard.server.transaction.Rows;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The real services of three index nodes, and real clients, on the simulated network and store. */
final class Deployment {
  /** One run of a client process. */
  record Client(SimulatedProcess process, ListGuardClient api) {}

  private static final Principal PRINCIPAL =
      Principal.newBuilder().setTokenId("simulation").build();

  /** The port is the node id plus one. No socket is opened. */
  private static final List<String> ENDPOINTS =
      List.of("node.invalid:1", "node.invalid:2", "node.invalid:3");

  final SimulatedScheduler world;
  final TestBucket bucket;
  final SimulatedCluster<RequestHandler> cluster;
  final OutcomeResolver outcomes;
  private final Settings settings;

  Deployment(
      SimulatedScheduler world,
      TestBucket bucket,
      Duration lag,
      Duration longestRequest,
      Settings nodeSettings) {
    this.world = world;
    this.bucket = bucket;
    settings =
        nodeSettings
            .with(NodeSettings.INCARNATION, "1")
            .with(NodeSettings.PARTITION_COUNT, String.valueOf(SimulatedCluster.PARTITION_COUNT))
            .with(NodeSettings.HISTORY_RETENTION, "90s")
            .with(NodeSettings.LAG_BOUND, Units.formatDuration(lag))
            .with(NodeSettings.LONGEST_REQUEST, Units.formatDuration(longestRequest));
    cluster = new SimulatedCluster<>(world, this::startNode);
    outcomes = new OutcomeResolver(world, cluster);
  }

  private SimulatedCluster.Node<RequestHandler> startNode(
      int nodeId, SimulatedProcess process, PeerTransport peers) {
    var services =
        new IndexServices(
            settings.with(NodeSettings.NODE_ID, String.valueOf(nodeId)),
            process,
            peers,
            () -> SimulatedCluster.NODE_IDS,
            bucket.connect(process),
            new SimpleMeterRegistry());
    process.execute(services::start);
    return new SimulatedCluster.Node<>(
        process, services.getTransactions(), services.createHandler(handler -> handler));
  }

  /** With {@code singleNode}, the client knows only one node, and so keeps asking a deposed one. */
  Client startClient(int clientId, boolean singleNode, Duration timeout) {
    var process = new SimulatedProcess(world);
    return new Client(
        process,
        ListGuardClient.builder()
            .endpoints(
                singleNode
                    ? ENDPOINTS.get(world.getRandom().nextInt(ENDPOINTS.size()))
                    : String.join(",", ENDPOINTS))
            .timeout(timeout)
            .scheduler(process)
            .transport(
                address -> new SimulatedChannel(this, clientId, process, address.getPort() - 1))
            .store(bucket.connect(process))
            .build());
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
          .cluster
          .sendClientRequest(
              client,
              nodeId,
              timeout,
              node -> node.services().handle(PRINCIPAL, RpcMessage.of(message)))
          .thenApply(
              reply ->
                  new RpcMessage<>(
                      Rows.parse(replyParser, reply.message().toByteString()),
                      reply.attachments().stream().map(SimulatedChannel::copyToHeap).toList()));
    }

    private static ByteBuffer copyToHeap(ByteBuffer attachment) {
      return ByteBuffer.allocate(attachment.remaining()).put(attachment.duplicate()).flip();
    }

    @Override
    public void close() {}
  }
}
