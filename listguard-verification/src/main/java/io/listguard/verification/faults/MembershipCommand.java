package io.listguard.verification.faults;

import io.listguard.launcher.LocalCluster;
import io.listguard.server.replication.ReplicationSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code listguard verify membership}. */
@Command(
    name = "membership",
    description = "Add, remove, restart and replace nodes under load, and allow no call to fail.")
public final class MembershipCommand extends CheckedRunCommand {
  /** A short log makes new replicas start from snapshots, as they do in a cluster of any age. */
  private static final Map<String, String> SETTINGS =
      Map.of(ReplicationSettings.LOG_SIZE.key(), "1MiB");

  @Option(names = "--interval", description = "How long the load runs before each change.")
  private Duration interval = Duration.ofSeconds(10);

  @Override
  void runChecks(Path outputDirectory, Findings findings) throws IOException {
    findings.requireAnswers();
    try (LocalCluster cluster =
        describeCluster(outputDirectory, SETTINGS)
            .setIndexNodeCount(MembershipChanges.INDEX_PROCESS_COUNT)
            .create()) {
      findings.logEvent("starting a cluster in " + outputDirectory);
      try (var run = new FaultRun(MembershipChanges.startFounders(cluster), findings)) {
        var changes = new MembershipChanges(cluster, run.getInspector(), findings, interval);
        // One round makes all of the changes.
        run.runWorkload(
            workerCount, new FaultRun.Length(Duration.ZERO, 0, 1), unused -> changes.runChanges());
        run.checkRequestLogs(cluster);
      }
    }
  }
}
