package io.listguard.cli;

import static io.listguard.cli.ClusterCalls.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.HistoryClient;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.client.listing.ListOptions;
import io.listguard.launcher.LocalCluster;
import io.listguard.objectstore.BufferGuard;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Right;
import io.listguard.server.NodeSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code retention}, {@code undelete} and {@code snapshot} on real processes. */
class HistoryCommandsIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String HISTORY_PREFIX = ".listguard/history/";

  @Test
  void removedFilesOutlastTheirKeysUntilTheirHistoryEnds(@TempDir Path directory)
      throws IOException {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .setIndexNodeCount(1)
                .setStoreNodeCount(1)
                .setGatewayCount(1)
                .setMaxLag(Duration.ofSeconds(1))
                .start();
        var store = new S3ObjectStore(S3Config.fromEnvironment(cluster.getEnvironment()));
        var gateway = connectGateway(cluster);
        var admin = ListGuardClient.builder().environment(cluster.getEnvironment()).build()) {
      admin.createDirectories("/lake/sales/day=1");
      admin.createDirectories("/lake/sales/empty");
      admin.createDirectories("/lake/users");
      for (String path : List.of("/lake/sales/day=1/a", "/lake/sales/b", "/lake/users/c")) {
        admin.put(path, path.getBytes(UTF_8), CreateOptions.OVERWRITE);
      }
      runCommand(cluster, "retention", "set", "/lake", "--keep", "7d");
      assertThat(runCommand(cluster, "snapshot", "create", "/lake/sales", "monday"))
          .isEqualTo("/lake/sales/.snapshot/monday\n");
      await().atMost(TIMEOUT).until(() -> listKeys(store, "lake/").size() == 4);

      Instant beforeRemovals = Instant.now();
      gateway
          .putObject("lake/sales/b", ByteBuffer.wrap(new byte[1]), ObjectMetadata.EMPTY, null)
          .join();
      gateway.deleteObject("lake/users/c", null).join();
      runCommand(cluster, "rm", "-r", "/lake/sales");
      await().atMost(TIMEOUT).until(() -> listKeys(store, "lake/sales").isEmpty());

      assertThat(admin.list("/", ListOptions.RECURSIVE)).allMatch(ListingEntry::isDirectory);
      assertThat(listKeys(gateway, ""))
          .allMatch(key -> key.startsWith("lake/") && key.endsWith("/"));
      checkSnapshotReads(cluster, gateway);
      checkRights(cluster, admin);
      assertThat(runCommand(cluster, "undelete", "--list", "/lake"))
          .containsSubsequence(" /lake/sales/\n", " /lake/sales/b\n", " /lake/users/c\n");
      assertThat(runCommand(cluster, "retention", "list", "/lake/users"))
          .containsPattern("/lake +7d");
      long retainedBytes = "/lake/sales/day=1/a/lake/sales/b/lake/users/c".length() + 1L;
      await().atMost(TIMEOUT).until(() -> readRetainedBytes(admin) == retainedBytes);
      assertThat(runCommand(cluster, "status")).contains("Retained bytes");

      runCommand(cluster, "undelete", "/lake/sales");
      runCommand(
          cluster,
          "undelete",
          "/lake/users",
          "--as-of",
          beforeRemovals.toString(),
          "--to",
          "/lake/old");
      assertThat(ClusterCalls.readFiles(admin))
          .isEqualTo(
              Map.of(
                  "/lake/sales/day=1/a",
                  "/lake/sales/day=1/a",
                  "/lake/sales/b",
                  "\0",
                  "/lake/old/c",
                  "/lake/users/c",
                  "/lake/users/own",
                  "/lake/users/own"));

      runCommand(cluster, "snapshot", "delete", "/lake/sales", "monday");
      runCommand(cluster, "retention", "set", "/lake", "--keep", "0s");
      await().atMost(TIMEOUT).until(() -> listKeys(store, HISTORY_PREFIX).isEmpty());
      assertThat(runCommand(cluster, "undelete", "--list", "/")).isEmpty();
      assertThat(
              cluster
                  .getProcess("index-0")
                  .getSettings()
                  .get(NodeSettings.AUDIT_DIRECTORY)
                  .resolve("audit-0.jsonl"))
          .content(UTF_8)
          .containsSubsequence("set-retention", "create-snapshot", "undelete", "delete-snapshot");
    }
  }

  private static void checkSnapshotReads(LocalCluster cluster, ObjectStore gateway)
      throws IOException {
    String prefix = "lake/sales/.snapshot/monday/";
    assertThat(runCommand(cluster, "snapshot", "list", "/lake"))
        .containsPattern("/lake/sales +monday .* never");
    assertThat(runCommand(cluster, "cat", "/" + prefix + "day=1/a"))
        .isEqualTo("/lake/sales/day=1/a");
    assertThat(listKeys(gateway, prefix))
        .containsExactly(prefix + "b", prefix + "day=1/a", prefix + "empty/");

    ByteBuffer content = ByteBuffer.allocate("/lake/sales/b".length());
    String etag = gateway.headObject(prefix + "b").join().summary().etag();
    gateway.readObject(prefix + "b", etag, 0, content, new BufferGuard()).join();
    assertThat(new String(content.array(), UTF_8)).isEqualTo("/lake/sales/b");
    assertThatThrownBy(() -> gateway.deleteObject(prefix + "b", null).join())
        .hasMessageContaining("read-only");
  }

  private static void checkRights(LocalCluster cluster, ListGuardClient admin) throws IOException {
    var request = AdminRequest.newBuilder();
    request
        .getCreateTokenBuilder()
        .setTokenId("%016x".formatted(1))
        .setName("users")
        .addGrantsBuilder()
        .setRight(Right.RIGHT_WRITE)
        .setPath("/lake/users");
    String token = admin.sendAdmin(request.build(), TIMEOUT).getToken();
    try (var writer =
        ListGuardClient.builder().environment(cluster.getEnvironment()).token(token).build()) {
      HistoryClient history = writer.getHistoryClient();
      List<ListingLag.Call> refusedCalls =
          List.of(
              () -> writer.get("/lake/sales/.snapshot/monday/b"),
              () -> history.visitRemovals("/lake", item -> {}),
              () -> history.undelete("/lake/sales", "/lake/users/copy", null),
              () -> history.undelete("/lake/users/c", "/lake/c", null),
              () -> history.setRetention("/lake/users", Duration.ZERO),
              () -> history.createSnapshot("/lake/users", "s", Duration.ZERO));
      for (ListingLag.Call call : refusedCalls) {
        assertThatThrownBy(call::run)
            .isInstanceOfSatisfying(
                NotAppliedException.class,
                refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED));
      }
      writer.createDirectories("/lake/users");
      writer.put("/lake/users/own", "/lake/users/own".getBytes(UTF_8), CreateOptions.OVERWRITE);
      writer.delete("/lake/users/own", DeleteMode.FILE);
      history.undelete("/lake/users/own", "/lake/users/own", null);
      assertThat(writer.get("/lake/users/own")).asString(UTF_8).isEqualTo("/lake/users/own");
    }
  }

  private static long readRetainedBytes(ListGuardClient admin) throws IOException {
    return admin.readClusterStatus(TIMEOUT).getNodes(0).getReconciler().getRetainedByteCount();
  }

  private static S3ObjectStore connectGateway(LocalCluster cluster) {
    Map<String, String> environment = new HashMap<>(cluster.getEnvironment());
    environment.put("LISTGUARD_STORE_ENDPOINT", environment.get("LISTGUARD_GATEWAY_ENDPOINT"));
    return new S3ObjectStore(S3Config.fromEnvironment(environment));
  }

  /** Each page has two keys, so that a listing also continues. */
  private static List<String> listKeys(ObjectStore store, String prefix) {
    List<String> keys = new ArrayList<>();
    String token = null;
    do {
      ListPage page =
          store
              .listObjects(ListRequest.ofPrefix(prefix).withMaxKeys(2).withContinuationToken(token))
              .join();
      page.objects().forEach(object -> keys.add(object.key()));
      token = page.nextContinuationToken();
    } while (token != null);
    return keys;
  }
}
