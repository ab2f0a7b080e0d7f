package io.listguard.cli;

import io.listguard.common.Settings;
import io.listguard.common.ValueType;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.server.NodeSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "store",
    description = "Examine the object store.",
    subcommands = StoreCommand.Check.class)
final class StoreCommand {
  private StoreCommand() {}

  /** Prints the results, and throws if one is a failure. */
  static void checkStore(S3Config config, Duration lagBound, boolean quick) throws IOException {
    try (var check = new StoreCheck(config, lagBound)) {
      List<StoreCheck.Result> results = check.runProbes(quick);
      var output = new Output();
      output.printTable(
          List.of("probe", "verdict", "finding"),
          results.stream()
              .map(
                  result ->
                      List.of(
                          result.probe(),
                          ValueType.formatConstant(result.verdict()),
                          result.finding()))
              .toList());
      output.flush();
      if (StoreCheck.hasFailure(results)) {
        throw new IOException("The guarantees would not hold on " + config);
      }
    }
  }

  @Command(
      name = "check",
      description = {
        "Probe a bucket for what the guarantees assume. It changes keys only under .listguard/check/.",
        "The store is that of the environment's variables, or of --config. No cluster is needed."
      })
  static final class Check implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", description = "An index node's settings file.")
    @Nullable Path settingsFile;

    @Option(
        names = "--max-lag",
        paramLabel = "DURATION",
        description = "The lag bound to check (default: store.lag-bound).")
    @Nullable Duration maxLag;

    @Override
    public Integer call() throws IOException {
      Settings settings =
          settingsFile == null ? Settings.DEFAULTS : Settings.load(settingsFile, NodeSettings.ALL);
      checkStore(
          settingsFile == null
              ? S3Config.fromEnvironment(System.getenv())
              : S3Config.fromSettings(settings),
          maxLag == null ? settings.get(NodeSettings.LAG_BOUND) : maxLag,
          /* quick= */ false);
      return 0;
    }
  }
}
