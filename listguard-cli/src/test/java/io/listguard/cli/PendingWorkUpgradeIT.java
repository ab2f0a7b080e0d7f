package io.listguard.cli;

import static io.listguard.cli.ClusterCalls.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.listguard.client.ListGuardClient;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.NamespacePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directories and backups of earlier versions that have every kind of work pending.
 * Unlike those of {@link UpgradeIT}, these fixtures keep the dates of their objects.
 */
class PendingWorkUpgradeIT {
  @TempDir Path directory;

  static List<Path> listFixtures() throws IOException {
    try (var files = Files.list(Path.of("src/test/fixtures/pending"))) {
      return files.filter(file -> file.toString().endsWith(".tar.gz")).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void aDataDirectoryOpensWholeAndConverges(Path fixture) throws IOException {
    try (LocalCluster cluster = createCluster(fixture, 1)) {
      moveData(cluster, "index-0");
      cluster.start();

      checkNamespaceAndConvergence(cluster);
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void aBackupIsRestoredWholeAndConverges(Path fixture) throws IOException {
    try (LocalCluster cluster = createCluster(fixture, 2);
        var store = new S3ObjectStore(S3Config.fromEnvironment(cluster.getEnvironment()))) {
      cluster.getProcess("store-0").start();
      cluster.getProcess("store-0").awaitReady();
      // The old cluster is long dead, and BucketOwnershipTest covers the minutes of waiting for it.
      var shortTerms = UTF_8.encode("lifetime_millis: 1 margin_millis: 1");
      store.putObject(".listguard/owners/1", shortTerms, ObjectMetadata.EMPTY, null).join();
      cluster.start();

      String differences =
          runCommand(
              cluster, "restore", "--take-over", directory.resolve("index.backup").toString());

      assertThat(differences).doesNotContain("removed ", "added ", "replaced ");
      for (String line : differences.lines().filter(line -> line.startsWith("hidden /")).toList()) {
        store.deleteObject(line.substring("hidden /".length()), null, null).join();
      }
      checkNamespaceAndConvergence(cluster);
    }
  }

  private LocalCluster createCluster(Path fixture, int incarnation) throws IOException {
    ClusterCalls.readOutput(
        new ProcessBuilder("tar", "xzf", fixture.toString(), "-C", directory.toString()),
        directory);
    LocalCluster cluster =
        LocalCluster.builder(directory.resolve("cluster"))
            .setIndexNodeCount(1)
            .setStoreNodeCount(1)
            .setMaxLag(Duration.ofSeconds(1))
            .set("cluster.incarnation", Integer.toString(incarnation))
            .set("cluster.partitions", "2")
            .addJvmOptions(ProcessRole.INDEX, "-XX:TieredStopAtLevel=1")
            .create();
    moveData(cluster, "store-0");
    return cluster;
  }

  private void moveData(LocalCluster cluster, String processName) throws IOException {
    Files.move(
        directory.resolve(processName).resolve("data"),
        cluster.getProcess(processName).getDataDirectory(),
        StandardCopyOption.REPLACE_EXISTING);
  }

  private void checkNamespaceAndConvergence(LocalCluster cluster) throws IOException {
    try (var store = new S3ObjectStore(S3Config.fromEnvironment(cluster.getEnvironment()));
        var client = ListGuardClient.builder().environment(cluster.getEnvironment()).build()) {
      checkNamespace(cluster, client);
      runCommand(cluster, "await-converged", "/");
      runCommand(cluster, "fsck", "/");
      checkNamespace(cluster, client);
      assertThat(store.listObjects(ListRequest.ofPrefix("")).join().objects())
          .map(ObjectSummary::key)
          .filteredOn(key -> !key.startsWith(".listguard/owners/"))
          .map(key -> "/" + key)
          .containsExactlyInAnyOrderElementsOf(ClusterCalls.readFiles(client).keySet());
    }
  }

  private void checkNamespace(LocalCluster cluster, ListGuardClient client) throws IOException {
    assertThat(
            runCommand(cluster, "ls", "-R", "/").lines().filter(PendingWorkUpgradeIT::isOriginal))
        .containsExactlyElementsOf(Files.readAllLines(directory.resolve("listing.txt")));
    Map<String, String> files =
        Maps.filterKeys(ClusterCalls.readFiles(client), PendingWorkUpgradeIT::isOriginal);
    assertThat(files)
        .isNotEmpty()
        .allSatisfy(
            (path, content) ->
                assertThat(content)
                    .isEqualTo(
                        path.endsWith("/_SUCCESS") ? "" : NamespacePath.parse(path).getName()));
  }

  private static boolean isOriginal(String path) {
    return !path.startsWith("/lost+found-");
  }
}
