package io.listguard.verification.scale;

import static java.util.Objects.requireNonNullElse;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.listguard.common.Futures;
import io.listguard.launcher.ClusterBuilder;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.server.NodeSettings;
import io.listguard.verification.history.Violation;
import io.listguard.verification.report.ReportPrinter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one scenario on a cluster of its own or an existing one, and reports its figures. */
@Command(showDefaultValues = true, sortOptions = false)
abstract class ScenarioCommand implements Callable<Integer> {
  /** A growing heap touches new pages in collections, which then take up to a second in a VM. */
  private static final String[] FULL_SIZE_JVM_OPTIONS = {
    "-Xms3g", "-Xmx3g", "-XX:+AlwaysPreTouch", "-XX:ParallelGCThreads=8"
  };

  @Spec private CommandSpec command = CommandSpec.create();

  @Option(names = "--full", description = "Use the full sizes, 90 s of lag and 3 GiB heaps.")
  private boolean full;

  @Option(names = "--max-lag", description = "The store's lag and the lag bound.")
  private @Nullable Duration maxLag;

  @Option(names = "--timeout", description = "The longest wait for the reconciler.")
  private @Nullable Duration waitTimeout;

  @Option(names = "--directory", description = "Keeps the cluster and its logs.")
  private @Nullable Path directory;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a cluster setting.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--index-jvm-option", description = "Adds a JVM option to the index nodes.")
  private List<String> indexJvmOptions = new ArrayList<>();

  @Option(names = "--index-nodes", description = "The number of index nodes, by default 3.")
  private @Nullable Integer indexNodeCount;

  @Option(names = "--tls", description = "Use TLS to and between the index nodes.")
  private boolean tlsEnabled;

  @Option(names = "--peer-delay", description = "Added to each round trip between index nodes.")
  private @Nullable Duration peerDelay;

  @Option(names = "--base-port", description = "The first of the cluster's 200 ports.")
  private @Nullable Integer basePort;

  @Mixin private ReportPrinter reportPrinter = new ReportPrinter();

  /** Returns the cluster settings that the scenario needs. {@code --set} overrides them. */
  Map<String, String> getClusterSettings() {
    return Map.of();
  }

  /** A benchmark that can use an existing cluster returns its mixin. */
  LoadGenerator getGenerator() {
    return new LoadGenerator();
  }

  boolean isFullSize() {
    return full;
  }

  boolean isTlsEnabled() {
    return tlsEnabled;
  }

  /** Returns whether {@code --set} changes a setting of the index. */
  final boolean hasIndexOverrides() {
    return settings.keySet().stream().anyMatch(key -> !key.startsWith("simulator."));
  }

  /** Returns how long the clients' event loops sleep between polls. It adds to each latency. */
  Duration getPollInterval() {
    return Duration.ZERO;
  }

  /** Returns the most event loops that the clients use, if the machine has as many cores. */
  int getClientThreadCount() {
    return 8;
  }

  boolean needsGateway() {
    return false;
  }

  boolean needsPeerProxy() {
    return false;
  }

  /** Is called before the first start of the scenario's own cluster. */
  void prepareCluster(LocalCluster cluster) throws IOException {}

  Duration getDefaultLag() {
    return Duration.ofSeconds(1);
  }

  Duration getDefaultTimeout() {
    return Duration.ofMinutes(3);
  }

  Optional<String> findUsageError() {
    return Optional.empty();
  }

  final PrintWriter getOutput() {
    return command.commandLine().getOut();
  }

  abstract void runScenario(ScenarioContext context) throws IOException, InterruptedException;

  /** Returns {@code optionValue} if it was given, and otherwise the default for the size. */
  final <T> T selectValue(@Nullable T optionValue, T smallDefault, T fullDefault) {
    return optionValue != null ? optionValue : full ? fullDefault : smallDefault;
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    checkCounts();
    findUsageError()
        .or(getGenerator()::findUsageError)
        .or(this::findIgnoredOption)
        .ifPresent(
            message -> {
              throw new ParameterException(command.commandLine(), message);
            });
    return getGenerator().existingCluster ? runAndReport(null, null) : runOnNewCluster();
  }

  /** Returns whether the scenario can run without the simulator. */
  boolean supportsExternalStore() {
    return false;
  }

  final boolean hasExternalStore() {
    return supportsExternalStore() && settings.containsKey(S3Config.ENDPOINT.key());
  }

  /** Adds the environment's credentials to the settings, and refuses a bucket that has objects. */
  private void prepareExternalStore() {
    Map<String, String> variables = new HashMap<>(System.getenv());
    settings.forEach((key, value) -> variables.put(S3Config.getVariable(key), value));
    S3Config config = S3Config.fromEnvironment(variables);
    settings.putAll(config.toSettingValues());
    settings.putIfAbsent(NodeSettings.LONGEST_REQUEST.key(), "5s");
    try (var store = new S3ObjectStore(config)) {
      ListPage page = store.listObjects(ListRequest.ofPrefix("").withMaxKeys(1)).join();
      if (page.getKeyCount() > 0 || page.nextContinuationToken() != null) {
        throw new ParameterException(
            command.commandLine(), "The bucket " + config + " is not empty");
      }
    } catch (CompletionException e) {
      throw new ParameterException(
          command.commandLine(), String.valueOf(Futures.unwrap(e).getMessage()), e);
    }
  }

  private int runOnNewCluster() throws IOException, InterruptedException {
    if (hasExternalStore()) {
      prepareExternalStore();
    }
    Path outputDirectory =
        directory == null ? Files.createTempDirectory("listguard-verify-") : directory;
    if (LocalCluster.exists(outputDirectory)) {
      throw new FileAlreadyExistsException(
          outputDirectory.toString(), null, "already holds a cluster");
    }
    ClusterBuilder builder =
        LocalCluster.builder(outputDirectory)
            .setGatewayCount(needsGateway() ? 1 : 0)
            .setMaxLag(getLag())
            .setTlsEnabled(isTlsEnabled());
    if (basePort != null) {
      builder.setBasePort(basePort);
    }
    if (indexNodeCount != null) {
      builder.setIndexNodeCount(indexNodeCount);
    }
    if (isFullSize()) {
      builder
          .addJvmOptions(ProcessRole.INDEX, FULL_SIZE_JVM_OPTIONS)
          .addJvmOptions(ProcessRole.STORE, FULL_SIZE_JVM_OPTIONS)
          .addJvmOptions(ProcessRole.GATEWAY, FULL_SIZE_JVM_OPTIONS);
    }
    builder.addJvmOptions(ProcessRole.INDEX, indexJvmOptions.toArray(String[]::new));
    getClusterSettings().forEach(builder::set);
    settings.forEach(builder::set);
    // Clients have one endpoint, so a second store process would only add forwarding.
    builder.setStoreNodeCount(hasExternalStore() ? 0 : 1);

    int exitStatus;
    try (DelayProxy peerProxy =
            peerDelay == null && !needsPeerProxy()
                ? null
                : new DelayProxy(requireNonNullElse(peerDelay, Duration.ZERO));
        LocalCluster cluster = builder.create()) {
      if (peerProxy != null) {
        peerProxy.routePeers(cluster.getProcesses(ProcessRole.INDEX));
      }
      prepareCluster(cluster);
      cluster.start();
      command.commandLine().getErr().println("Started a cluster in " + outputDirectory);
      exitStatus = runAndReport(cluster, peerProxy);
    }

    if (exitStatus == 0 && directory == null) {
      MoreFiles.deleteRecursively(outputDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return exitStatus;
  }

  /** On an existing cluster, the barrier creates files and needs a cluster that serves. */
  boolean startsAtBarrier() {
    return true;
  }

  private Duration getLag() {
    return selectValue(maxLag, getDefaultLag(), Duration.ofSeconds(90));
  }

  private int runAndReport(@Nullable LocalCluster cluster, @Nullable DelayProxy peerProxy)
      throws IOException, InterruptedException {
    Duration timeout = selectValue(waitTimeout, getDefaultTimeout(), Duration.ofMinutes(30));
    PrintWriter progress = command.commandLine().getErr();
    try (var context =
        new ScenarioContext(
            cluster,
            peerProxy,
            getGenerator(),
            getLag(),
            timeout,
            getPollInterval(),
            getClientThreadCount(),
            progress)) {
      Optional<Violation> violation = findViolation(context);
      if (violation.isPresent()) {
        context.logProgress("VIOLATION " + violation.get());
        context.getBarrier().reportFailure();
      }
      reportPrinter.printReport(getOutput(), context.getFigures(), violation.stream().count());
      return violation.isEmpty() ? 0 : 1;
    }
  }

  private Optional<String> findIgnoredOption() {
    boolean configuresCluster =
        maxLag != null
            || directory != null
            || !settings.isEmpty()
            || !indexJvmOptions.isEmpty()
            || peerDelay != null
            || basePort != null
            || indexNodeCount != null
            || tlsEnabled;
    return getGenerator().existingCluster && configuresCluster
        ? Optional.of(
            "--existing-cluster excludes --max-lag, --directory, --set, --tls, --peer-delay,"
                + " --base-port, --index-nodes and --index-jvm-option")
        : Optional.empty();
  }

  private void checkCounts() {
    for (var option : command.options()) {
      if (option.<Object>getValue() instanceof Integer count
          && (count < 1 || count > DirectoryModel.MAX_FILE_COUNT)) {
        throw new ParameterException(
            command.commandLine(),
            "%s must be from 1 to %d, not %d"
                .formatted(option.longestName(), DirectoryModel.MAX_FILE_COUNT, count));
      }
    }
  }

  private Optional<Violation> findViolation(ScenarioContext context) throws InterruptedException {
    try {
      if (startsAtBarrier()) {
        context.getBarrier().waitForAll();
      }
      runScenario(context);
      return Optional.empty();
    } catch (IOException | CompletionException | ViolationException e) {
      Throwable cause = Futures.unwrap(e);
      return Optional.of(
          cause instanceof ViolationException failedCheck
              ? failedCheck.toViolation()
              : new Violation(Violation.Kind.NO_PROGRESS, cause.toString()));
    }
  }
}
