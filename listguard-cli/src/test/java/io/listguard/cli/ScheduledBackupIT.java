package io.listguard.cli;

import static io.listguard.cli.ClusterCalls.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScheduledBackupIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @Test
  void aNodeWritesAndExpiresBackupsAndADryRunReadsTheLatest() throws IOException {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .setIndexNodeCount(1)
                .setStoreNodeCount(1)
                .setMaxLag(Duration.ofSeconds(1))
                .set("cluster.partitions", "2")
                .set("backup.interval", "3s")
                .set("backup.retained-count", "2")
                .addJvmOptions(ProcessRole.INDEX, "-XX:TieredStopAtLevel=1")
                .start();
        var store = new S3ObjectStore(S3Config.fromEnvironment(cluster.getEnvironment()));
        var client = ListGuardClient.builder().environment(cluster.getEnvironment()).build()) {
      client.put("/file", "content".getBytes(UTF_8), CreateOptions.EXCLUSIVE);
      runCommand(cluster, "await-converged", "/");
      List<String> earlyKeys =
          await().atMost(TIMEOUT).until(() -> listBackupKeys(store), keys -> !keys.isEmpty());
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(listBackupKeys(store))
                      .hasSize(2)
                      .doesNotContainAnyElementsOf(earlyKeys));
      assertThat(
              cluster
                  .getProcess("index-0")
                  .readMetrics(cluster.getEnvironment().get("LISTGUARD_TOKEN")))
          .containsPattern("listguard_backup_age_seconds \\d+");

      cluster.getProcess("index-0").kill();
      store.deleteObject("file", null).join();
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  assertThat(runCommand(cluster, "restore", "--dry-run", "bucket:latest"))
                      .isEqualTo("removed /file\n"));
    }
  }

  private static List<String> listBackupKeys(ObjectStore store) {
    return store
        .listObjects(ListRequest.ofDirectory(".listguard/backups/"))
        .join()
        .objects()
        .stream()
        .map(ObjectSummary::key)
        .toList();
  }
}
