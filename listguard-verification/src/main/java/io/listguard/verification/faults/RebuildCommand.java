package io.listguard.verification.faults;

import io.listguard.launcher.LocalCluster;
import io.listguard.server.NodeSettings;
import io.listguard.server.replication.ReplicationSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code listguard verify rebuild}. */
@Command(
    name = "rebuild",
    description =
        "Destroy nodes under load, wait until the cluster has repaired itself, and allow no call to fail.")
public final class RebuildCommand extends CheckedRunCommand {
  @Option(names = "--replicas", description = "Replicas per group. The cluster has two more nodes.")
  private int replicaCount = 3;

  @Option(names = "--interval", description = "How long the load runs before each fault.")
  private Duration interval = Duration.ofSeconds(10);

  @Override
  void checkOptions() {
    super.checkOptions();
    checkMinimum("--replicas", replicaCount, 3);
  }

  @Override
  void runChecks(Path outputDirectory, Findings findings) throws IOException {
    findings.requireAnswers();
    Map<String, String> settings =
        Map.of(
            NodeSettings.REPLICA_COUNT.key(), String.valueOf(replicaCount),
            ReplicationSettings.REBUILD_DELAY.key(), "20s",
            // New replicas then start from snapshots.
            ReplicationSettings.LOG_SIZE.key(), "1MiB");
    findings.logEvent("starting a cluster in " + outputDirectory);
    try (LocalCluster cluster =
            describeCluster(outputDirectory, settings).setIndexNodeCount(replicaCount + 2).start();
        var run = new FaultRun(cluster.getEnvironment(), findings)) {
      var losses = new NodeLosses(cluster, run.getInspector(), findings, replicaCount, interval);
      run.runWorkload(
          workerCount, new FaultRun.Length(Duration.ZERO, 0, 1), unused -> losses.runLosses());
      run.checkRequestLogs(cluster);
    }
  }
}
