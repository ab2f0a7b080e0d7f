package io.listguard.verification.faults;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.listguard.launcher.ClusterBuilder;
import io.listguard.launcher.LocalCluster;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.verification.report.ReportPrinter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options and the report of the commands that run under the history checker. */
@Command(showDefaultValues = true, sortOptions = false)
abstract class CheckedRunCommand implements Callable<Integer> {
  private static final int PORTS_PER_CLUSTER = 200;

  @Spec private CommandSpec command = CommandSpec.create();

  @Option(names = "--workers", description = "Concurrent subtrees, each with five writers.")
  int workerCount = 8;

  @Option(names = "--min-operations", description = "Fail if fewer operations were checked.")
  long minOperationCount = 1000;

  @Option(
      names = "--directory",
      description = "Keeps the cluster, its logs and failing histories. Temporary unless given.")
  private @Nullable Path directory;

  @Option(names = "--max-lag", description = "The store's lag and the index's lag bound.")
  private Duration maxLag = Duration.ofSeconds(1);

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a cluster setting.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--base-port",
      description = "Use the 400 loopback ports from this one. Free ports unless given.")
  private @Nullable Integer basePort;

  @Mixin private ReportPrinter reportPrinter = new ReportPrinter();

  abstract void runChecks(Path outputDirectory, Findings findings) throws IOException;

  void checkOptions() {
    checkMinimum("--workers", workerCount, 1);
  }

  final void checkMinimum(String optionName, int value, int minimum) {
    if (value < minimum) {
      throw new ParameterException(
          command.commandLine(), optionName + " must be at least " + minimum + ", not " + value);
    }
  }

  @Override
  public final Integer call() throws IOException {
    checkOptions();
    Path outputDirectory =
        directory == null
            ? Files.createTempDirectory("listguard-" + command.name() + "-")
            : Files.createDirectories(directory);
    var findings = new Findings(outputDirectory, command.commandLine().getErr());
    try {
      runChecks(outputDirectory, findings);
    } catch (FileAlreadyExistsException e) {
      throw e;
    } catch (IOException | CompletionException e) {
      findings.addFailure(e);
    }
    findings.requireCount(Findings.CHECKED_OPERATION_COUNT, minOperationCount);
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

  /** Describes a new cluster. {@code --set} overrides {@code defaultSettings}. */
  final ClusterBuilder describeCluster(Path outputDirectory, Map<String, String> defaultSettings)
      throws IOException {
    if (LocalCluster.exists(outputDirectory)) {
      throw new FileAlreadyExistsException(
          outputDirectory.toString(), null, "already holds a cluster");
    }
    ClusterBuilder builder =
        LocalCluster.builder(outputDirectory)
            .setMaxLag(maxLag)
            .set(SimulatorSettings.LOG_REQUESTS.key(), "true");
    defaultSettings.forEach(builder::set);
    settings.forEach(builder::set);
    return basePort == null ? builder : builder.setBasePort(basePort);
  }

  /** Describes a second cluster, with no store and none of the settings of single processes. */
  final ClusterBuilder describeSuccessor(Path outputDirectory) {
    ClusterBuilder builder =
        LocalCluster.builder(outputDirectory).setStoreNodeCount(0).setMaxLag(maxLag);
    Maps.filterKeys(settings, key -> !key.contains(":")).forEach(builder::set);
    return basePort == null ? builder : builder.setBasePort(basePort + PORTS_PER_CLUSTER);
  }
}
