package io.listguard.verification.faults;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.listguard.common.Futures;
import io.listguard.launcher.ClusterBuilder;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.simulator.LoggedRequest;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.verification.history.PruningChecker;
import io.listguard.verification.history.Violation;
import io.listguard.verification.report.ReportPrinter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code listguard verify faults}. */
@Command(
    name = "faults",
    description = "Inject faults under load, and check every call against the guarantees.",
    showDefaultValues = true,
    sortOptions = false)
public final class FaultsCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();

  @Option(names = "--duration", description = "How long new faults are started.")
  private Duration duration = Duration.ofMinutes(5);

  @Option(names = "--workers", description = "Concurrent subtrees, each with 5 to 8 callers.")
  private int workerCount = 8;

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

  @Option(names = "--min-operations", description = "Fail if fewer operations were checked.")
  private long minOperationCount = 1000;

  @Option(names = "--min-faults", description = "Fail if fewer faults were injected.")
  private long minFaultCount = 1;

  @Option(
      names = "--directory",
      description = "Keeps the cluster, its logs and failing histories. Temporary unless given.")
  private @Nullable Path directory;

  @Option(names = "--max-lag", description = "The store's lag and the index's lag bound.")
  private Duration maxLag = Duration.ofSeconds(1);

  @Option(names = "--index-nodes", description = "The number of index nodes, at least 3.")
  private int indexNodeCount = 3;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a cluster setting.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Mixin private ReportPrinter reportPrinter = new ReportPrinter();

  @Override
  public Integer call() throws IOException {
    if (indexNodeCount < 3 || workerCount < 1) {
      throw new ParameterException(
          command.commandLine(), "--index-nodes must be at least 3, and --workers at least 1");
    }
    Path outputDirectory =
        directory == null
            ? Files.createTempDirectory("listguard-faults-")
            : Files.createDirectories(directory);
    if (faultCommand == null && LocalCluster.exists(outputDirectory)) {
      throw new FileAlreadyExistsException(
          outputDirectory.toString(), null, "already holds a cluster");
    }
    var findings = new Findings(outputDirectory, command.commandLine().getErr());
    try {
      if (faultCommand == null) {
        runOnLocalCluster(outputDirectory, findings);
      } else {
        runOnExistingCluster(faultCommand, findings);
      }
    } catch (IOException | CompletionException e) {
      findings.addViolation(
          new Violation(Violation.Kind.NO_PROGRESS, Futures.unwrap(e).toString()));
    }
    findings.requireCount(Findings.CHECKED_OPERATION_COUNT, minOperationCount);
    findings.requireCount(Findings.FAULT_COUNT, minFaultCount);
    findings.requireCount(Findings.OBSERVED_PRUNE_COUNT, 1);

    int violationCount = findings.getViolations().size();
    if (violationCount > 0) {
      findings.logEvent("the logs and the failing histories are in " + outputDirectory);
    } else if (directory == null) {
      MoreFiles.deleteRecursively(outputDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    PrintWriter output = command.commandLine().getOut();
    reportPrinter.printReport(output, findings.getCounts(), violationCount);
    return violationCount == 0 ? 0 : 1;
  }

  private FaultRun.Length getLength() {
    return new FaultRun.Length(duration, minOperationCount, minFaultCount);
  }

  private void runOnLocalCluster(Path outputDirectory, Findings findings) throws IOException {
    long faultSeed = seed == null ? ThreadLocalRandom.current().nextLong(Long.MAX_VALUE) : seed;
    findings.logEvent("starting a cluster in " + outputDirectory + " with seed " + faultSeed);
    ClusterBuilder builder =
        LocalCluster.builder(outputDirectory)
            .setIndexNodeCount(indexNodeCount)
            .setMaxLag(maxLag)
            .set(SimulatorSettings.LOG_REQUESTS.key(), "true");
    settings.forEach(builder::set);
    try (LocalCluster cluster = builder.create();
        var scheduler = new FaultScheduler(cluster, faults, findings, faultSeed)) {
      cluster.start();
      PruningChecker pruning;
      try (var run = new FaultRun(cluster.getEnvironment(), findings)) {
        run.runWorkload(workerCount, getLength(), scheduler::runRound);
        pruning = new PruningChecker(run.getPrunes());
      }
      for (ClusterProcess store : cluster.getProcesses(ProcessRole.STORE)) {
        store.stop();
        try (Stream<String> lines =
            Files.lines(store.getDataDirectory().resolve(LoggedRequest.FILE_NAME))) {
          lines.map(LoggedRequest::parse).forEach(pruning::addRequest);
        }
      }
      pruning.findViolations(maxLag).forEach(findings::addViolation);
    }
  }

  private void runOnExistingCluster(String shellCommand, Findings findings) throws IOException {
    try (var run = new FaultRun(System.getenv(), findings)) {
      run.runWorkload(
          workerCount,
          getLength(),
          unused -> {
            findings.recordFault(shellCommand);
            ProcessFaults.runCommand("sh", "-c", shellCommand);
          });
    }
  }
}
