package io.listguard.verification.faults;

import io.listguard.launcher.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code listguard verify faults}. */
@Command(
    name = "faults",
    description = "Inject faults under load, and check every call against the guarantees.")
public final class FaultsCommand extends CheckedRunCommand {
  @Option(names = "--duration", description = "How long new faults are started.")
  private Duration duration = Duration.ofMinutes(5);

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "slow-disk, full-disk and clock-jump need Linux and a C compiler.")
  private List<Fault> faults = new ArrayList<>(List.of(Fault.values()));

  @Option(
      names = "--fault-command",
      description =
          "Use the running cluster of cluster.env, and run this shell command as each fault."
              + " It must return once the cluster has been restarted.")
  private @Nullable String faultCommand;

  @Option(names = "--seed", description = "Selects the faults. Random unless given.")
  private @Nullable Long seed;

  @Option(names = "--min-faults", description = "Fail if fewer faults were injected.")
  private long minFaultCount = 1;

  @Option(names = "--index-nodes", description = "The number of index nodes, at least 3.")
  private int indexNodeCount = 3;

  @Option(
      names = "--peer-delay",
      description = "One-way delay between index nodes. From 1ms, they batch their requests.")
  private Duration peerDelay = Duration.ZERO;

  @Override
  void checkOptions() {
    super.checkOptions();
    checkMinimum("--index-nodes", indexNodeCount, 3);
  }

  @Override
  void runChecks(Path outputDirectory, Findings findings) throws IOException {
    if (faultCommand == null) {
      runOnLocalCluster(outputDirectory, findings);
    } else {
      runOnExistingCluster(faultCommand, findings);
    }
    findings.requireCount(Findings.FAULT_COUNT, minFaultCount);
  }

  private void runOnLocalCluster(Path outputDirectory, Findings findings) throws IOException {
    long faultSeed = seed == null ? ThreadLocalRandom.current().nextLong(Long.MAX_VALUE) : seed;
    try (LocalCluster cluster = createCluster(outputDirectory, indexNodeCount, Map.of());
        var scheduler = new FaultScheduler(cluster, faults, peerDelay, findings, faultSeed)) {
      findings.logEvent("starting a cluster in " + outputDirectory + " with seed " + faultSeed);
      cluster.start();
      try (var run = new FaultRun(cluster.getEnvironment(), findings)) {
        runWorkload(run, scheduler::runRound);
        run.checkRequestLogs(cluster, maxLag);
      }
    }
  }

  private void runOnExistingCluster(String shellCommand, Findings findings) throws IOException {
    try (var run = new FaultRun(System.getenv(), findings)) {
      runWorkload(
          run,
          unused -> {
            findings.recordFault(shellCommand);
            ProcessFaults.runCommand("sh", "-c", shellCommand);
          });
    }
  }

  private void runWorkload(FaultRun run, FaultRun.FaultSource source) throws IOException {
    run.addPinnedClients();
    run.runWorkload(
        workerCount, new FaultRun.Length(duration, minOperationCount, minFaultCount), source);
  }
}
