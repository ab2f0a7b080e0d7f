package io.listguard.cli;

import io.listguard.common.Setting;
import io.listguard.common.Settings;
import io.listguard.launcher.ClusterBuilder;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.server.NodeSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "cluster",
    description = "Start or stop a local cluster, or write the settings for several hosts.",
    subcommands = {
      ClusterCommand.Start.class,
      ClusterCommand.Stop.class,
      ClusterCommand.Configure.class,
      ClusterCommand.ConfigureNode.class
    })
final class ClusterCommand {
  private ClusterCommand() {}

  abstract static class DirectoryCommand implements Callable<Integer> {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIR",
        description = "Holds the cluster's settings, data and logs.")
    Path directory = Path.of("");
  }

  abstract static class SetupCommand extends DirectoryCommand {
    @Option(
        names = "--base-port",
        paramLabel = "N",
        description = "Use ports from N to N+199 (default: ${DEFAULT-VALUE}).")
    int basePort = 7400;

    @Option(
        names = "--set",
        paramLabel = "KEY=VALUE",
        description = "Override a setting in all processes, or with index-0:KEY in one.")
    Map<String, String> overrides = new LinkedHashMap<>();

    final ClusterBuilder createBuilder() {
      ClusterBuilder builder = LocalCluster.builder(directory).setBasePort(basePort);
      overrides.forEach(builder::set);
      return builder;
    }
  }

  abstract static class NewClusterCommand extends SetupCommand {
    @Option(
        names = "--max-lag",
        paramLabel = "DURATION",
        description = "Every lag of the simulator, and the index's lag bound (default: 90s).")
    Duration maxLag = Duration.ofSeconds(90);

    final ClusterBuilder createClusterBuilder(int storeNodeCount) {
      if (storeNodeCount == 0 && !overrides.containsKey(S3Config.CREDENTIALS_PROVIDER.key())) {
        // Secrets do not belong on a command line. A token belongs to the keys beside it.
        Stream.of(S3Config.ACCESS_KEY, S3Config.SECRET_KEY, S3Config.SESSION_TOKEN)
            .filter(
                setting ->
                    !setting.equals(S3Config.SESSION_TOKEN)
                        || !overrides.containsKey(S3Config.ACCESS_KEY.key()))
            .map(Setting::key)
            .toList()
            .forEach(
                key ->
                    overrides.computeIfAbsent(
                        key, unused -> System.getenv(S3Config.getVariable(key))));
      }
      if (storeNodeCount == 0 && !LocalCluster.exists(directory)) {
        // Only the simulator's request duration follows --max-lag.
        overrides.putIfAbsent(
            NodeSettings.LONGEST_REQUEST.key(), NodeSettings.LONGEST_REQUEST.defaultText());
      }
      return createBuilder().setMaxLag(maxLag);
    }
  }

  @Command(
      name = "start",
      description = {
        "Start a local cluster, and return when it serves requests.",
        "An existing cluster keeps its data and settings, apart from --set, and only its stopped processes start."
      },
      footer = "%nExample:%n  listguard cluster start --directory /tmp/cluster --max-lag 2s")
  static final class Start extends NewClusterCommand {
    private static final String CLOCK_MARGIN_KEY = "reconciler.clock-margin";

    @Spec CommandSpec spec = CommandSpec.create();

    @Option(names = "--index-nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int indexNodeCount = 3;

    @Option(names = "--store-nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int storeNodeCount = 2;

    @Option(names = "--gateways", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int gatewayCount = 1;

    @Override
    public Integer call() throws IOException {
      if (LocalCluster.exists(directory)) {
        spec.commandLine().getParseResult().matchedOptions().stream()
            .map(OptionSpec::longestName)
            .filter(name -> !name.equals("--directory") && !name.equals("--set"))
            .forEach(
                name ->
                    System.err.println(
                        "Ignoring " + name + ": the cluster exists, so only --set applies."));
      }
      ClusterBuilder builder = createClusterBuilder(storeNodeCount);
      if (storeNodeCount == 0 && !LocalCluster.exists(directory)) {
        StoreCommand.checkStore(
            S3Config.fromSettings(Settings.of("--set", overrides)), maxLag, /* quick= */ true);
      }
      if (storeNodeCount > 0 && !LocalCluster.exists(directory)) {
        // The simulator's nodes share this machine's clock.
        builder.set(CLOCK_MARGIN_KEY, overrides.getOrDefault(CLOCK_MARGIN_KEY, "100ms"));
      }
      LocalCluster cluster =
          builder
              .setIndexNodeCount(indexNodeCount)
              .setStoreNodeCount(storeNodeCount)
              .setGatewayCount(gatewayCount)
              .start();
      cluster.detach();
      System.out.println("Running: " + cluster.getProcesses());
      System.out.println("To connect, source " + cluster.getDirectory().resolve("cluster.env"));
      return 0;
    }
  }

  @Command(name = "stop", description = "Stop a local cluster, and keep its data.")
  static final class Stop extends DirectoryCommand {
    @Override
    public Integer call() throws IOException {
      LocalCluster.open(directory).stop();
      return 0;
    }
  }

  @Command(
      name = "configure",
      description = {
        "Write the settings, credentials and TLS certificates of a cluster on several hosts.",
        "Without --store-hosts, --set store.endpoint and store.bucket, and export the AWS keys."
      },
      footer =
          "%nExample:%n  listguard cluster configure --directory setup --index-hosts a,b,c --store-hosts d")
  static final class Configure extends NewClusterCommand {
    @Option(
        names = "--index-hosts",
        required = true,
        split = ",",
        paramLabel = "HOST",
        description = "One index node on each.")
    List<String> indexHosts = new ArrayList<>();

    @Option(
        names = "--store-hosts",
        split = ",",
        paramLabel = "HOST",
        description = "One node of the simulated store on each.")
    List<String> storeHosts = new ArrayList<>();

    @Option(
        names = "--gateway-hosts",
        split = ",",
        paramLabel = "HOST",
        description = "One gateway on each.")
    List<String> gatewayHosts = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      createClusterBuilder(storeHosts.size())
          .setHosts(ProcessRole.INDEX, indexHosts)
          .setHosts(ProcessRole.STORE, storeHosts)
          .setHosts(ProcessRole.GATEWAY, gatewayHosts)
          .writeHostFiles()
          .forEach(Configure::printInstruction);
      return 0;
    }

    private static void printInstruction(ClusterProcess process, String host) {

      System.out.printf(
          "Copy %s to %s and run: listguard %s --config %s/%s%n",
          process.getDirectory(),
          host,
          process.getRole().getCommandName(),
          process.getName(),
          process.getSettingsFile().getFileName());
    }
  }

  @Command(
      name = "configure-node",
      description = "Write the settings and TLS certificate of one more index node.",
      footer = "%nExample:%n  listguard cluster configure-node --directory setup --host f")
  static final class ConfigureNode extends SetupCommand {
    @Option(
        names = "--host",
        required = true,
        paramLabel = "HOST",
        description = "The new node's host.")
    String host = "";

    @Override
    public Integer call() throws IOException {
      ClusterProcess node = createBuilder().writeNodeFiles(host);
      int nodeId = node.getSettings().get(NodeSettings.NODE_ID);
      Configure.printInstruction(node, host);
      System.out.println(
          "Then run: listguard node add "
              + nodeId
              + " "
              + node.getSettings().get(NodeSettings.PEERS).get(nodeId));
      return 0;
    }
  }
}
