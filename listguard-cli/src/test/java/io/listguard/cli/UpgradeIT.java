package io.listguard.cli;

import static io.listguard.cli.ClusterCalls.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.client.ListGuardClient;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.NamespacePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directories of earlier versions, which were killed with work pending. The script
 * {@code create-fixture} beside them adds one. An existing one must never be replaced.
 */
class UpgradeIT {
  @TempDir Path directory;

  static List<Path> listFixtures() throws IOException {
    try (var files = Files.list(Path.of("src/test/fixtures"))) {
      return files.filter(file -> file.toString().endsWith(".tar.gz")).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void servesTheNamespaceAndFinishesThePendingWork(Path fixture) throws IOException {
    ClusterCalls.readOutput(
        new ProcessBuilder("tar", "xzf", fixture.toString(), "-C", directory.toString()),
        directory);
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .setIndexNodeCount(1)
                .setStoreNodeCount(1)
                .setMaxLag(Duration.ofSeconds(1))
                .set("cluster.incarnation", "1")
                .set("cluster.partitions", "2")
                .addJvmOptions(ProcessRole.INDEX, "-XX:TieredStopAtLevel=1")
                .create();
        var client = ListGuardClient.builder().environment(cluster.getEnvironment()).build()) {
      cluster.getProcess("store-0").start();
      cluster.getProcess("store-0").awaitReady();
      putObjects(cluster);
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      Files.move(
          directory.resolve("data"),
          cluster.getProcess("index-0").getDataDirectory(),
          StandardCopyOption.REPLACE_EXISTING);
      cluster.start();

      checkNamespace(cluster, client);
      assertThat(runCommand(cluster, "token", "list")).contains("reader");
      runCommand(cluster, "await-converged", "/");
      runCommand(cluster, "fsck", "/");
      checkNamespace(cluster, client);
    }
  }

  /** Dates the objects before the fixture. With later dates they would be direct writes. */
  private void putObjects(LocalCluster cluster) throws IOException {
    Path objects = directory.resolve("objects.tsv");
    Duration age = Duration.between(Files.getLastModifiedTime(objects).toInstant(), Instant.now());
    try (var simulator = cluster.connectSimulator();
        var store = new S3ObjectStore(S3Config.fromEnvironment(cluster.getEnvironment()))) {
      simulator.configure(Map.of("simulator.clock-skew", -age.plusHours(1).toSeconds() + "s"));
      // The client takes the time of its signatures from the refusal.
      store.readClock().exceptionally(refusal -> Instant.EPOCH).join();
      for (String line : Files.readAllLines(objects)) {
        List<String> fields = Splitter.on('\t').splitToList(line);
        store
            .putObject(fields.get(0), UTF_8.encode(fields.get(1)), ObjectMetadata.EMPTY, null)
            .join();
      }
      simulator.configure(Map.of("simulator.clock-skew", "0s"));
    }
  }

  private void checkNamespace(LocalCluster cluster, ListGuardClient client) throws IOException {
    assertThat(runCommand(cluster, "ls", "-R", "/"))
        .isEqualTo(Files.readString(directory.resolve("listing.txt")));
    assertThat(ClusterCalls.readFiles(client))
        .isNotEmpty()
        .allSatisfy(
            (path, content) ->
                assertThat(content)
                    .isEqualTo(
                        path.endsWith("/_SUCCESS") ? "" : NamespacePath.parse(path).getName()));
  }
}
