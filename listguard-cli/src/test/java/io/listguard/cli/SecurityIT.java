package io.listguard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.common.Futures;
import io.listguard.common.PortRange;
import io.listguard.common.Settings;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.NettyTransport;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.rpc.Tls;
import io.listguard.protocol.rpc.TlsSettings;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.LookupRequest;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.ResolveRequest;
import io.listguard.protocol.wire.Response;
import io.listguard.protocol.wire.Right;
import io.listguard.server.NodeSettings;
import io.listguard.server.rpc.TokenSigner;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the files written for several hosts, so every port has TLS, with small heaps. */
class SecurityIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final byte[] CONTENT = "content".getBytes(UTF_8);
  private static final CreateOptions CREATE = CreateOptions.EXCLUSIVE.withParents();

  @TempDir static Path directory;
  private static PortRange ports;
  private static LocalCluster cluster;
  private static Settings node;
  private static SslContext tls;
  private static String adminToken;
  private static ListGuardClient admin;

  @BeforeAll
  static void startCluster() throws IOException {
    ports = PortRange.reserveFreeRange();
    LocalCluster.builder(directory)
        .setBasePort(ports.getBasePort())
        .setHosts(ProcessRole.INDEX, List.of("localhost", "localhost"))
        .setHosts(ProcessRole.GATEWAY, List.of("localhost"))
        .setStoreNodeCount(1)
        .set("cluster.partitions", "2")
        .set("index-1", "node.client-address", "0.0.0.0:" + (ports.getBasePort() + 3))
        .addJvmOptions(ProcessRole.INDEX, "-Xmx128m", "-XX:TieredStopAtLevel=1")
        .writeHostFiles();
    cluster = LocalCluster.builder(directory).start();
    node = cluster.getProcess("index-0").getSettings();
    tls = TlsSettings.createClientContext(node);
    adminToken = cluster.getEnvironment().get("LISTGUARD_TOKEN");
    admin = connectClient(adminToken, "index-1");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    admin.close();
    cluster.close();
    ports.close();
    for (ClusterProcess process : cluster.getProcesses()) {
      assertThat(process.getLogFile())
          .content(UTF_8)
          .doesNotContain("lg1_", node.get(NodeSettings.SECRET), node.get(S3Config.SECRET_KEY));
    }
  }

  private static ListGuardClient connectClient(String token, String nodeName) throws IOException {
    HostAndPort address =
        NodeSettings.getAdvertisedAddress(cluster.getProcess(nodeName).getSettings());
    return ListGuardClient.builder()
        .environment(cluster.getEnvironment())
        .fixedEndpoints(address.toString())
        .token(token)
        .timeout(TIMEOUT)
        .build();
  }

  private static String createToken(int id, Right right, String path) throws IOException {
    var request = AdminRequest.newBuilder();
    request
        .getCreateTokenBuilder()
        .setTokenId("%016x".formatted(id))
        .setName("user-" + id)
        .addGrantsBuilder()
        .setRight(right)
        .setPath(path);
    return admin.sendAdmin(request.build(), TIMEOUT).getToken();
  }

  private static void revokeToken(ListGuardClient client, String id) throws IOException {
    client.sendAdmin(AdminRequest.newBuilder().setRevokeTokenId(id).build(), TIMEOUT);
  }

  private static Response sendRequest(String token, Request request) {
    return sendRequest(node.get(NodeSettings.CLIENT_ADDRESS), tls, token, request);
  }

  private static Response sendRequest(
      HostAndPort address, SslContext context, String token, Request request) {
    var transport = new NettyTransport(EventLoops.getShared(), token, context, TIMEOUT);
    try (var channel = transport.openChannel(address)) {
      return channel
          .call(RpcService.CLIENT, RpcMessage.of(request), Response.parser(), TIMEOUT)
          .join()
          .message();
    }
  }

  private static Request createLookup(String path) {
    return Request.newBuilder().setLookup(LookupRequest.newBuilder().setPath(path)).build();
  }

  private static HttpResponse<String> getPage(String path, String token) throws IOException {
    var uri = URI.create(cluster.getEnvironment().get("LISTGUARD_STATUS_URL") + path);
    return HttpClient.newBuilder()
        .sslContext(Tls.createJdkClientContext(node.get(TlsSettings.CA_CERTIFICATE).orElseThrow()))
        .build()
        .sendAsync(
            HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + token).build(),
            HttpResponse.BodyHandlers.ofString())
        .join();
  }

  private static void assertRefused(ErrorCode expected, ThrowingCallable call) {
    Throwable thrown = catchThrowable(call);
    assertThat(thrown).isNotNull();
    Throwable failure = Futures.unwrap(thrown);
    assertThat(
            failure instanceof NotAppliedException e
                ? e.getCode()
                : ((RequestException) failure).getCode())
        .as(failure.toString())
        .isEqualTo(expected);
  }

  @Test
  void everyPortRefusesAMissingOrWrongToken() throws IOException {
    String foreign = new TokenSigner("another cluster").createToken(TokenSigner.INDEX_NODE);
    HostAndPort peerAddress = node.get(NodeSettings.PEER_ADDRESS);
    Request lookup = createLookup("/");
    for (String token : List.of("", "lg1_AAAA", foreign)) {
      assertRefused(ErrorCode.UNAUTHENTICATED, () -> sendRequest(token, lookup));
      assertRefused(ErrorCode.UNAUTHENTICATED, () -> sendRequest(peerAddress, tls, token, lookup));
      assertThat(getPage("/", token).statusCode()).isEqualTo(401);
      assertThat(getPage("/metrics", token).statusCode()).isEqualTo(401);
    }
    assertRefused(
        ErrorCode.PERMISSION_DENIED, () -> sendRequest(peerAddress, tls, adminToken, lookup));
    assertThat(getPage("/live", "").statusCode()).isEqualTo(200);
  }

  /** Returns the HTTP status of a listing, which is unsigned if {@code keyPair} is empty. */
  private static String listThroughGateway(String prefix, String keyPair) throws IOException {
    Map<String, String> environment = cluster.getEnvironment();
    var curl =
        new ProcessBuilder(
            "curl",
            "-sS",
            "--noproxy",
            "*",
            "-o",
            "/dev/null",
            "-w",
            "%{http_code}",
            "--cacert",
            environment.get("LISTGUARD_CA_CERTIFICATE"),
            "-H",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            environment.get("LISTGUARD_GATEWAY_ENDPOINT")
                + "/data?list-type=2&prefix="
                + prefix
                + "%2F");
    if (!keyPair.isEmpty()) {
      curl.command().addAll(List.of("--aws-sigv4", "aws:amz:us-east-1:s3", "--user", keyPair));
    }
    return ClusterCalls.readOutput(curl, directory);
  }

  @Test
  @Tag("external-clients")
  void theGatewayNeedsItsKeyPairAndHasOnlyTheRightsOfItsToken() throws IOException {
    ClusterProcess gateway = cluster.getProcess("gateway-0");
    gateway.kill();
    gateway.updateSettings(Map.of("gateway.token", createToken(5, Right.RIGHT_READ, "/team")));
    cluster.start();
    String accessKey = node.get(S3Config.ACCESS_KEY);
    String keyPair = accessKey + ":" + node.get(S3Config.SECRET_KEY);

    assertThat(listThroughGateway("team", keyPair)).isEqualTo("200");
    for (String wrong : List.of("", accessKey + ":wrong", "wrong" + keyPair)) {
      assertThat(listThroughGateway("team", wrong)).isEqualTo("403");
    }
    assertThat(listThroughGateway("team-other", keyPair)).isEqualTo("403");
    revokeToken(admin, "%016x".formatted(5));
    await().until(() -> listThroughGateway("team", keyPair).equals("403"));
  }

  @Test
  void clusterWideRequestsNeedARightOnTheRoot() throws IOException {
    String token = createToken(6, Right.RIGHT_ADMIN, "/team");
    assertThat(getPage("/", token).statusCode()).isEqualTo(403);
    assertThat(getPage("/metrics", token).statusCode()).isEqualTo(403);
    Request backup =
        Request.newBuilder().setBackup(BackupRequest.newBuilder().setBeginBackup(true)).build();
    for (String insufficient : List.of(token, createToken(7, Right.RIGHT_WRITE, "/"))) {
      assertThat(sendRequest(insufficient, backup).getFailure().getCode())
          .isEqualTo(ErrorCode.PERMISSION_DENIED);
    }
    assertThat(sendRequest(adminToken, backup).getBackup().hasHeader()).isTrue();
  }

  @Test
  void theNodeRefusesPathsAttributesAndBatchesPastTheirLimits() throws IOException {
    FileEntry empty = FileEntry.getDefaultInstance();
    var batch = Request.newBuilder();
    batch
        .getMutationBuilder()
        .getRequestIdBuilder()
        .setTimestamp(sendRequest(adminToken, createLookup("/")).getTimestamp());
    for (int i = 0; i <= 250_000; i++) {
      batch.getMutationBuilder().getBatchBuilder().addDeletesBuilder();
    }
    Map<String, Response> responsesByLimit =
        Map.of(
            "1 to 1024 bytes", sendRequest(adminToken, createLookup("/" + "n".repeat(1025))),
            "8192 characters", sendRequest(adminToken, createLookup("/n".repeat(1 << 20))),
            "longer than 1024 bytes", commitFile(adminToken, "/n".repeat(513), "/", empty),
            "8192",
                commitFile(
                    adminToken,
                    "/n",
                    "/",
                    empty.toBuilder().setContentType("t".repeat(8192)).build()),
            "250000", sendRequest(adminToken, batch.build()));
    responsesByLimit.forEach(
        (limit, response) -> assertThat(response.getFailure().getMessage()).contains(limit));
    assertThat(getPage("/", adminToken).body()).contains("2 of 2 nodes up");
  }

  @Test
  void aSmallRequestThatWouldDecodeToMoreThanTheHeapIsRefused() throws IOException {
    var request = Request.newBuilder();
    request
        .getMutationBuilder()
        .getBatchBuilder()
        .addAllRenames(Collections.nCopies(3_000_000, Rename.getDefaultInstance()));
    assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> sendRequest(adminToken, request.build()));
    assertThat(getPage("/", adminToken).body()).contains("2 of 2 nodes up");
  }

  @Test
  void tlsIsRequiredAndChecksTheHostName() {
    HostAndPort address = node.get(NodeSettings.CLIENT_ADDRESS);
    HostAndPort otherName = HostAndPort.fromParts("127.0.0.1", address.getPort());

    assertRefused(
        ErrorCode.UNAVAILABLE, () -> sendRequest(address, null, adminToken, createLookup("/")));
    assertThatThrownBy(() -> sendRequest(otherName, tls, adminToken, createLookup("/")))
        .hasMessageContaining("subject alternative");
    assertThatThrownBy(
            () ->
                TlsSettings.createServerContext(
                    Settings.DEFAULTS, HostAndPort.fromString("0.0.0.0:1")))
        .hasMessageContaining("tls.certificate: missing");
  }

  @Test
  void aNodeOnAWildcardAddressAdvertisesItsPeerHost() throws IOException {
    List<String> expected =
        List.of("localhost:" + ports.getBasePort(), "localhost:" + (ports.getBasePort() + 3));
    Request request = createLookup("/").toBuilder().setEndpointsVersion(0).build();

    await()
        .untilAsserted(
            () ->
                assertThat(sendRequest(adminToken, request).getEndpoints().getAddressesList())
                    .containsExactlyInAnyOrderElementsOf(expected));
    assertThat(cluster.getEnvironment())
        .containsEntry("LISTGUARD_ENDPOINTS", String.join(",", expected));
    assertThat(admin.exists("/")).isTrue();
  }

  @Test
  void aTokenHasItsRightsOnlyUnderItsPath() throws IOException {
    admin.put("/team-other/file", CONTENT, CREATE);
    try (var writer = connectClient(createToken(1, Right.RIGHT_WRITE, "/team"), "index-0");
        var reader = connectClient(createToken(2, Right.RIGHT_READ, "/team"), "index-0")) {
      writer.put("/team/a/file", CONTENT, CREATE);
      writer.rename("/team/a", "/team/b");

      List.<ThrowingCallable>of(
              () -> writer.list("/"),
              () -> writer.lookup("/team-other/file"),
              () -> writer.createDirectory("/team2"),
              () -> writer.createChecked("/team-other", CREATE),
              () -> writer.rename("/team/b", "/b"),
              () -> writer.rename("/team-other", "/team/c"),
              () -> writer.delete("/team-other", DeleteMode.RECURSIVE),
              () -> revokeToken(writer, "%016x".formatted(2)),
              () -> reader.delete("/team/b/file", DeleteMode.FILE))
          .forEach(call -> assertRefused(ErrorCode.PERMISSION_DENIED, call));
      assertThat(reader.get("/team/b/file")).isEqualTo(CONTENT);
    }
    Path auditFile = node.get(NodeSettings.AUDIT_DIRECTORY).resolve("audit-0.jsonl");
    await()
        .untilAsserted(
            () ->
                assertThat(auditFile)
                    .content(UTF_8)
                    .containsPattern("user-1.*OK.*rename.*/team/a.*/team/b")
                    .containsPattern("user-1.*PERMISSION_DENIED.*delete.*/team-other"));
  }

  private static Response commitFile(String token, String path, String handlePath, FileEntry file) {
    Response resolved =
        sendRequest(
            adminToken,
            Request.newBuilder()
                .setResolve(ResolveRequest.newBuilder().setPath(handlePath))
                .build());
    var request = Request.newBuilder();
    var mutation = request.getMutationBuilder();
    mutation
        .getRequestIdBuilder()
        .setTimestamp(resolved.getTimestamp())
        .setRandomLow(path.hashCode());
    mutation
        .getCreateFileBuilder()
        .setFile(file)
        .getTargetBuilder()
        .setPath(path)
        .setParent(resolved.getResolve());
    return sendRequest(token, request.build());
  }

  @Test
  void aCommitCannotUseAnotherCallersObjectOrDirectory() throws IOException {
    admin.put("/private/file", CONTENT, CREATE);
    admin.createDirectory("/own");
    String token = createToken(3, Right.RIGHT_WRITE, "/own");
    FileEntry foreign =
        sendRequest(adminToken, createLookup("/private/file")).getLookup().getFile();
    FileEntry empty = FileEntry.newBuilder().setEtag("d41d8cd98f00b204e9800998ecf8427e").build();

    assertThat(commitFile(token, "/own/a", "/own", empty).hasMutation()).isTrue();
    assertThat(commitFile(token, "/own/b", "/own", foreign).getFailure().getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(commitFile(token, "/own/c", "/private", empty).getFailure().getCode())
        .isEqualTo(ErrorCode.DIRECTORY_MOVED);
    assertThat(admin.list("/private").getEntryCount()).isEqualTo(1);
  }

  @Test
  void aRevocationReachesOpenConnectionsOnOtherNodes() throws IOException {
    String token = createToken(4, Right.RIGHT_READ, "/");
    try (var client = connectClient(token, "index-0")) {
      assertThat(client.exists("/")).isTrue();
      assertThat(getPage("/metrics", token).statusCode()).isEqualTo(200);
      revokeToken(admin, "%016x".formatted(4));

      await().untilAsserted(() -> assertRefused(ErrorCode.UNAUTHENTICATED, () -> client.list("/")));
      assertThat(getPage("/metrics", token).statusCode()).isEqualTo(401);
    }
    assertRefused(ErrorCode.INVALID_ARGUMENT, () -> revokeToken(admin, "initial-admin"));
  }

  @Test
  void aRequestAsLargeAsTheHeapIsRefused() throws IOException {
    Request request = createLookup("/".repeat(128 << 20));

    assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> sendRequest(adminToken, request));
    assertThat(getPage("/", adminToken).body()).contains("2 of 2 nodes up");
  }
}
