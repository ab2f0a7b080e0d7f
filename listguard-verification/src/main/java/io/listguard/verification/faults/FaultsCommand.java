package io.listguard.verification.faults;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.common.ValueType;
import io.listguard.launcher.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code listguard verify faults}. */
@Command(
    name = "faults",
    description = "Inject faults under load, and check every call against the guarantees.")
public final class FaultsCommand extends CheckedRunCommand {
  /** What runs in addition to the Java client's workers. */
  enum ExtraWorkload {
    DIRECT_WRITES,
    GATEWAY,
    GATEWAY_RETRIES,
    HISTORY,
    RESTORE;

    /** Returns the name on the command line. */
    @Override
    public String toString() {
      return ValueType.formatConstant(this);
    }
  }

  private final Consumer<FaultRun> runConfigurer;

  @Option(names = "--duration", description = "How long new faults are started.")
  private Duration duration = Duration.ofMinutes(5);

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "slow-disk, full-disk and clock-jump need Linux and a C compiler.")
  private List<Fault> faults = new ArrayList<>(List.of(Fault.values()));

  @Option(
      names = "--skip",
      split = ",",
      paramLabel = "WORKLOAD",
      description = "Leave out some of: ${COMPLETION-CANDIDATES}.")
  private Set<ExtraWorkload> skippedWorkloads = EnumSet.noneOf(ExtraWorkload.class);

  @Option(
      names = "--fault-command",
      description =
          "Use the running cluster of cluster.env, and run this shell command as each fault."
              + " It must return once the cluster has been restarted. No restore runs.")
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

  public FaultsCommand() {
    this(run -> {});
  }

  /** {@code runConfigurer} can add workers whose libraries the distribution lacks. */
  FaultsCommand(Consumer<FaultRun> runConfigurer) {
    this.runConfigurer = runConfigurer;
  }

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
    try (LocalCluster cluster =
            describeCluster(outputDirectory, Map.of())
                .setIndexNodeCount(indexNodeCount)
                .setGatewayCount(1)
                .create();
        var scheduler = new FaultScheduler(cluster, faults, peerDelay, findings, faultSeed)) {
      findings.logEvent("starting a cluster in " + outputDirectory + " with seed " + faultSeed);
      cluster.start();
      try (var run = new FaultRun(cluster.getEnvironment(), findings)) {
        Optional<DirectWriters> directWriters = runWorkload(run, scheduler::runRound);
        if (!skippedWorkloads.contains(ExtraWorkload.RESTORE)
            && findings.getViolations().isEmpty()) {
          new RestoreRun(run, cluster, describeSuccessor(outputDirectory.resolve("restored")))
              .checkRestore(
                  scheduler::runRound,
                  environment ->
                      directWriters.ifPresent(writers -> writers.checkTrees(environment)));
        }
        run.checkRequestLogs(cluster);
        if (directWriters.isPresent()) {
          directWriters.get().checkLostRewrites(cluster);
        }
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

  /** Returns the direct writers, if they ran. */
  @CanIgnoreReturnValue
  private Optional<DirectWriters> runWorkload(FaultRun run, FaultRun.FaultSource source)
      throws IOException {
    Findings findings = run.getFindings();
    boolean hasGateway = run.getEnvironment().containsKey(S3HttpClient.GATEWAY_VARIABLE);
    if (!hasGateway) {
      findings.logEvent(
          "running no gateway calls or direct writes without " + S3HttpClient.GATEWAY_VARIABLE);
    }
    run.addPinnedClients();
    runConfigurer.accept(run);
    Optional<DirectWriters> directWriters =
        hasGateway && !skippedWorkloads.contains(ExtraWorkload.DIRECT_WRITES)
            ? Optional.of(DirectWriters.addTo(run))
            : Optional.empty();
    if (hasGateway && !skippedWorkloads.contains(ExtraWorkload.GATEWAY)) {
      GatewayScenario.addWorkers(run, /* retries= */ false);
      if (!skippedWorkloads.contains(ExtraWorkload.GATEWAY_RETRIES)) {
        GatewayScenario.addWorkers(run, /* retries= */ true);
      }
    }
    if (!skippedWorkloads.contains(ExtraWorkload.HISTORY)) {
      HistoryScenario.addWorkers(
          run,
          workerCount,
          /* usesTimes= */ faultCommand == null && !faults.contains(Fault.CLOCK_JUMP));
    }
    run.runWorkload(
        workerCount, new FaultRun.Length(duration, minOperationCount, minFaultCount), source);
    directWriters.ifPresent(writers -> writers.checkTrees(run.getEnvironment()));
    return directWriters;
  }
}
