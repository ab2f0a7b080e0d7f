package io.listguard.server.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Settings;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.ProtectedPath;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.protocol.wire.UnlistedDelete;
import io.listguard.server.IndexServices;
import io.listguard.server.NodeSettings;
import io.listguard.server.index.common.PeerTransport;
import io.listguard.server.index.format.Table;
import io.listguard.server.rpc.RequestHandler;
import io.listguard.server.testing.NamespaceFixture;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.testing.SimulatedProcess;
import io.listguard.server.testing.TestBucket;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which requests a node treats as a gateway's deletes in the protected directory /table. */
class GatewayProtectionTest extends NamespaceFixture<GatewayProtectionTest.Services> {
  record Services(NamespaceService namespace, RequestHandler handler)
      implements NamespaceProvider {}

  private final TestBucket bucket =
      new TestBucket(world, Duration.ofSeconds(1), Duration.ofSeconds(1), request -> {});
  private final SimulatedCluster<Services> cluster = new SimulatedCluster<>(world, this::startNode);

  GatewayProtectionTest() {
    super(1);
  }

  private SimulatedCluster.Node<Services> startNode(
      int nodeId, SimulatedProcess process, PeerTransport peers) {
    Settings settings =
        Settings.DEFAULTS
            .with(NodeSettings.NODE_ID, String.valueOf(nodeId))
            .with(NodeSettings.INCARNATION, "1")
            .with(NodeSettings.LAG_BOUND, "1s")
            .with(NodeSettings.PARTITION_COUNT, String.valueOf(SimulatedCluster.PARTITION_COUNT));
    var services =
        new IndexServices(
            settings,
            process,
            peers,
            () -> SimulatedCluster.NODE_IDS,
            bucket.connect(process),
            new SimpleMeterRegistry());
    process.execute(services::start);
    return new SimulatedCluster.Node<>(
        process,
        services.getTransactions(),
        new Services(services.getNamespace(), services.createHandler(handler -> handler)));
  }

  @BeforeEach
  void protectTable() {
    bucket.putObject("table/file", "content");
    world.runFor(Duration.ofSeconds(10));
    var request = ProtectedPath.newBuilder().setPath("/table").build();
    awaitCall(node -> node.namespace().getProtectedPaths().protect(request, /* changeToken= */ 0));
  }

  @Test
  void deleteOfAnUnlistedKeyIsRefused() {
    var request = Request.newBuilder().setS3Client(Principal.getDefaultInstance());
    UnlistedDelete.Builder delete = request.getOverlayBuilder().getDeleteUnlistedBuilder();

    delete.setPath("/table/new").setEpochSecond(Long.MAX_VALUE);
    assertThat(sendRequest(request).getFailure().getMessage()).contains("/table is protected");
    assertThat(cluster.countRows(Table.RETAINED_TOMBSTONE)).isZero();

    delete.setPath("/other/new");
    assertThat(sendRequest(request).hasOverlay()).isTrue();
  }

  private Response sendRequest(Request.Builder request) {
    var principal = Principal.newBuilder().setTokenId(PRINCIPAL).build();
    return awaitCall(node -> node.handler().handle(principal, RpcMessage.of(request.build())))
        .message();
  }

  @Override
  protected SimulatedCluster<Services> getCluster() {
    return cluster;
  }
}
