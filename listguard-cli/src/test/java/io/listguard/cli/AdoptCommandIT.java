package io.listguard.cli;

import static io.listguard.cli.ClusterCalls.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.launcher.LocalCluster;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Finding;
import io.listguard.protocol.wire.Right;
import io.listguard.server.NodeSettings;
import io.listguard.server.inspection.Fsck;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code adopt} and {@code release} on real processes, with the default clock margin. */
class AdoptCommandIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration LAG_BOUND = Duration.ofSeconds(2);
  private static final String WAITS_TITLE = "Waits for direct writers";

  @Test
  void adoptionEndsTheWaitsAndHidesLaterDirectWritesUntilItsRelease(@TempDir Path directory)
      throws IOException {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .setIndexNodeCount(1)
                .setStoreNodeCount(1)
                .setGatewayCount(0)
                .setMaxLag(LAG_BOUND)
                .start();
        var store = new S3ObjectStore(S3Config.fromEnvironment(cluster.getEnvironment()));
        var admin = createClient(cluster, cluster.getEnvironment().get("LISTGUARD_TOKEN"));
        var owner = createClient(cluster, createToken(admin, 1, Right.RIGHT_ADMIN));
        var writer = createClient(cluster, createToken(admin, 2, Right.RIGHT_WRITE))) {
      List.of("a", "b", "c", "unused/a").forEach(name -> putObject(store, "lake/sales/" + name));
      // Within the lag bound, the store can list a key and then omit it again.
      Uninterruptibles.sleepUninterruptibly(LAG_BOUND);
      assertThat(admin.exists("/lake/sales/a")).isTrue();
      writer.delete("/lake/sales/a", DeleteMode.FILE);
      assertThat(runCommand(cluster, "status"))
          .contains(WAITS_TITLE, "listguard adopt /lake/sales");

      assertDenied(() -> writer.adopt("/lake/sales"));
      assertDenied(() -> owner.adopt("/lake"));
      runCommand(cluster, "adopt", "/lake/sales");
      putObject(store, "lake/sales/late");
      putObject(store, "lake/sales/unused/late");
      writer.delete("/lake/sales/b", DeleteMode.FILE);

      assertThat(runCommand(cluster, "adopt", "--list")).containsPattern("/lake/sales +exclusive");
      assertThat(runCommand(cluster, "status")).doesNotContain(WAITS_TITLE);

      owner.release("/lake/sales/unused");
      assertThat(admin.exists("/lake/sales/unused/late")).isTrue();
      var fsck =
          new Fsck(
              request -> admin.sendOverlay(request, TIMEOUT),
              Uninterruptibles::sleepUninterruptibly,
              progress -> {});
      assertThat(fsck.findHiddenKeys("/lake"))
          .map(Finding::getPath)
          .containsExactly("/lake/sales/late");
      assertThat(runCommand(cluster, "ls", "/lake/sales"))
          .isEqualTo("/lake/sales/c\n/lake/sales/unused/\n");
      runCommand(cluster, "release", "/lake");
      assertThat(runCommand(cluster, "adopt", "--list")).doesNotContain("/lake");
      Path auditDirectory =
          cluster.getProcess("index-0").getSettings().get(NodeSettings.AUDIT_DIRECTORY);
      assertThat(auditDirectory.resolve("audit-0.jsonl"))
          .content(UTF_8)
          .containsPattern("user-2.*PERMISSION_DENIED.*adopt.*/lake/sales")
          .containsPattern("OK.*adopt.*/lake/sales")
          .containsPattern("user-1.*OK.*release.*/lake/sales/unused");
    }
  }

  private static void assertDenied(ListingLag.Call call) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            NotAppliedException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED));
  }

  private static void putObject(ObjectStore store, String key) {
    store.putObject(key, ByteBuffer.wrap(key.getBytes(UTF_8)), ObjectMetadata.EMPTY, null).join();
  }

  private static ListGuardClient createClient(LocalCluster cluster, String token) {
    return ListGuardClient.builder()
        .environment(cluster.getEnvironment())
        .token(token)
        .timeout(TIMEOUT)
        .build();
  }

  private static String createToken(ListGuardClient admin, int id, Right right) throws IOException {
    var request = AdminRequest.newBuilder();
    request
        .getCreateTokenBuilder()
        .setTokenId("%016x".formatted(id))
        .setName("user-" + id)
        .addGrantsBuilder()
        .setRight(right)
        .setPath("/lake/sales");
    return admin.sendAdmin(request.build(), TIMEOUT).getToken();
  }
}
