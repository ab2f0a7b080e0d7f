package io.listguard.cli;

import static io.listguard.cli.ClusterCalls.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Sets;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Futures;
import io.listguard.common.Settings;
import io.listguard.launcher.ClusterBuilder;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.Principal;
import io.listguard.server.NodeSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs a cluster up while jobs commit, kills its index nodes under that load, and restores it. */
class BackupIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int FILES_PER_JOB = 20;
  private static final int MAX_JOBS_PER_SECOND = 5;

  @TempDir Path directory;
  private final Set<String> acknowledgedContents = ConcurrentHashMap.newKeySet();
  private final AtomicInteger finishedJobCount = new AtomicInteger();

  private ClusterBuilder describeCluster(String name) {
    return LocalCluster.builder(directory.resolve(name))
        .setMaxLag(Duration.ofSeconds(1))
        .set("index.split-threshold", "16")
        .set("reconciler.ownership-grace", "5s")
        .addJvmOptions(ProcessRole.INDEX, "-XX:TieredStopAtLevel=1");
  }

  @Test
  void aBackupUnderLoadIsRestoredWithNoObjectLost() throws IOException {
    try (LocalCluster old =
            describeCluster("old").setStoreNodeCount(1).set("cluster.partitions", "3").start();
        var client = ListGuardClient.builder().environment(old.getEnvironment()).build()) {
      client.createDirectory("/frozen");
      client.put("/frozen/f", new byte[] {1}, CreateOptions.OVERWRITE);
      client.getHistoryClient().createSnapshot("/frozen", "s", Duration.ZERO);
      client.delete("/frozen", DeleteMode.RECURSIVE);
      runCommand(old, "token", "revoke", "gateway");
      runCommand(old, "token", "create", "contractor", "--read", "/");
      String token = runCommand(old, "token", "create", "reader", "--read", "/").strip();
      CompletableFuture<Void> load =
          Futures.repeatWhile(() -> runJob(client).thenApply(unused -> true));
      awaitCopy(client, 0);
      runCommand(old, "protect", "/table");
      int earlierJobCount = finishedJobCount.get();
      String backup = runCommand(old, "backup", "bucket:").strip();
      assertThat(
              Path.of(runCommand(old, "backup", directory.resolve("backups").toString()).strip()))
          .isNotEmptyFile();
      assertThat(finishedJobCount.get()).isGreaterThan(earlierJobCount);
      int laterJob = (finishedJobCount.get() / 4 + 3) * 4;
      awaitCopy(client, laterJob);
      assertThat(load).isNotDone();
      var listTokens = AdminRequest.newBuilder().setListTokens(true).build();
      for (Principal listed : client.sendAdmin(listTokens, TIMEOUT).getTokens().getActiveList()) {
        if (listed.getName().equals("contractor")) {
          runCommand(old, "token", "revoke", listed.getTokenId());
        }
      }
      String laterToken =
          runCommand(
                  old,
                  "token",
                  "create",
                  "later",
                  "--admin",
                  "/",
                  "--config",
                  old.getDirectory().resolve("index-0/index-0.properties").toString())
              .strip();
      for (ClusterProcess node : old.getProcesses(ProcessRole.INDEX)) {
        node.kill();
      }

      try (LocalCluster restored = startSuccessor(old);
          var reader =
              ListGuardClient.builder()
                  .environment(restored.getEnvironment())
                  .token(token)
                  .build();
          var admin = ListGuardClient.builder().environment(restored.getEnvironment()).build();
          var unlisted =
              ListGuardClient.builder()
                  .environment(restored.getEnvironment())
                  .token(laterToken)
                  .build()) {
        assertThatThrownBy(() -> reader.list("/")).hasMessageContaining("token list");
        assertThatThrownBy(() -> admin.list("/")).hasMessageContaining("Another ListGuard cluster");
        assertThatThrownBy(() -> runCommand(restored, "backup", "bucket:"))
            .hasMessageContaining("Another ListGuard cluster");
        assertThatThrownBy(() -> runCommand(restored, "status"))
            .hasMessageContaining("The cluster is unavailable");
        assertThatThrownBy(() -> runCommand(restored, "protect", "--list"))
            .hasMessageContaining("Another ListGuard cluster");

        assertThat(runCommand(restored, "restore", "--take-over", backup))
            .contains("added " + getOutputPath(laterJob, 0) + "\n");
        assertThat(runCommand(restored, "token", "list"))
            .contains("reader")
            .doesNotContain("gateway", "contractor");
        assertThatThrownBy(() -> unlisted.list("/")).hasMessageContaining("token list");
        assertThat(runCommand(restored, "protect", "--list")).contains("/table");
        checkFiles(reader, earlierJobCount);
        runCommand(restored, "await-converged", "/");
        assertThat(runCommand(restored, "fsck", "/")).matches("Checked \\d+ entries.\n");
        checkFiles(reader, earlierJobCount);
        assertThat(reader.get("/frozen/.snapshot/s/f")).containsExactly(1);
        checkRunbookTokens(restored);
      }
    }
  }

  /** The runbook's commands for a leaked secret must work without {@code initial-admin}. */
  private static void checkRunbookTokens(LocalCluster cluster) throws IOException {
    String settingsFile = cluster.getDirectory().resolve("index-0/index-0.properties").toString();
    String[] createAdmin =
        readRunbookCommand("token create admin").replace("FILE", settingsFile).split(" ");
    runCommand(cluster, createAdmin);
    runCommand(cluster, "token", "revoke", "initial-admin");
    String createGateway = readRunbookCommand("token create gateway") + " --config " + settingsFile;
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> runCommand(cluster, "token", "list"))
                    .hasMessageContaining("revoked"));

    String token = runCommand(cluster, createGateway.split(" ")).strip();
    try (var gateway =
        ListGuardClient.builder().environment(cluster.getEnvironment()).token(token).build()) {
      var request = AdminRequest.newBuilder().setListKeyPairs(true).build();
      assertThat(gateway.sendAdmin(request, TIMEOUT).getKeyPairs().getKeyPairsList()).isNotEmpty();
    }
  }

  private static String readRunbookCommand(String start) throws IOException {
    return Pattern.compile("`listguard (" + start + " [^`]*)`")
        .matcher(Files.readString(Path.of("../docs/operating/operations.md")))
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  private LocalCluster startSuccessor(LocalCluster old) throws IOException {
    ClusterBuilder builder =
        describeCluster("new")
            .setIndexNodeCount(1)
            .setStoreNodeCount(0)
            .set("cluster.partitions", "2");
    Settings settings = old.getProcess("index-0").getSettings();
    settings.getTexts(S3Config.SETTINGS).forEach(builder::set);
    settings.getTexts(List.of(NodeSettings.SECRET)).forEach(builder::set);
    return builder.start();
  }

  private static boolean isDeleted(int job) {
    return job % 4 == 1;
  }

  private static String getOutputPath(int job, int part) {
    return "/table/day=" + job + "/part-" + part;
  }

  /** The content of each file is the path that it has after the commit. */
  private CompletableFuture<Integer> runJob(ListGuardClient client) {
    int job = finishedJobCount.get();
    String temporary = "/table/_temporary/" + job;
    String output = "/table/day=" + job;
    return Futures.runAll(
            IntStream.range(0, FILES_PER_JOB).boxed().toList(),
            part -> {
              String content = getOutputPath(job, part);
              return client
                  .putAsync(
                      temporary + "/part-" + part,
                      content.getBytes(UTF_8),
                      CreateOptions.EXCLUSIVE.withParents())
                  .thenApply(unused -> !isDeleted(job) && acknowledgedContents.add(content));
            })
        .thenCompose(unused -> client.renameAsync(temporary, output))
        .thenCompose(
            unused ->
                isDeleted(job)
                    ? client.deleteAsync(output, DeleteMode.RECURSIVE)
                    : completedFuture(null))
        .thenApplyAsync(
            unused -> finishedJobCount.incrementAndGet(),
            CompletableFuture.delayedExecutor(1000 / MAX_JOBS_PER_SECOND, TimeUnit.MILLISECONDS));
  }

  private static void awaitCopy(ListGuardClient client, int job) {
    var request = OverlayRequest.newBuilder().setExplain(getOutputPath(job, 0)).build();
    await()
        .atMost(TIMEOUT)
        .until(() -> client.sendOverlay(request, TIMEOUT).getExplanation().getStoreShowsObject());
  }

  private void checkFiles(ListGuardClient client, int earlierJobCount) throws IOException {
    Map<String, String> contents = ClusterCalls.readFiles(client);
    assertThat(Sets.difference(acknowledgedContents, Set.copyOf(contents.values()))).isEmpty();
    for (int job = 0; job < earlierJobCount; job++) {
      assertThat(client.exists("/table/_temporary/" + job)).isFalse();
      for (int part = 0; part < FILES_PER_JOB; part++) {
        String path = getOutputPath(job, part);
        assertThat(contents.get(path)).isEqualTo(isDeleted(job) ? null : path);
      }
    }
  }
}
