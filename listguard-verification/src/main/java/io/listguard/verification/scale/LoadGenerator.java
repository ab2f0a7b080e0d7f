package io.listguard.verification.scale;

import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that make a benchmark one of several load generators on an existing cluster. */
final class LoadGenerator {
  /** Each generator of each run needs its own generated tables, of which there are 10,000. */
  private static final int MAX_COUNT = 50;

  private static final int MAX_RUN_NUMBER = 20;

  @Option(
      names = "--existing-cluster",
      description = "Use the test cluster whose cluster.env was sourced. Its files are left there.")
  boolean existingCluster;

  @Option(
      names = "--generators",
      description = "Processes that share the files, clients and rates.")
  int count = 1;

  @Option(names = "--generator", description = "The number of this process, from 1.")
  int number = 1;

  @Option(names = "--run", description = "A number that no earlier run on the cluster has used.")
  int runNumber = 1;

  Map<String, String> environment = System.getenv();

  Optional<String> findUsageError() {
    if (!existingCluster) {
      return getUniqueIndex() == 0 && count == 1
          ? Optional.empty()
          : Optional.of("--generators, --generator and --run need --existing-cluster");
    }
    if (number > count || count > MAX_COUNT || runNumber > MAX_RUN_NUMBER) {
      return Optional.of(
          "--generator must be at most --generators, which must be at most %d, and --run at most %d"
              .formatted(MAX_COUNT, MAX_RUN_NUMBER));
    }
    return environment.containsKey("LISTGUARD_ENDPOINTS")
        ? Optional.empty()
        : Optional.of("--existing-cluster needs LISTGUARD_ENDPOINTS; source the cluster.env");
  }

  /** Returns this generator's part of {@code total}, which is at least 1. */
  int getShare(int total) {
    return Math.max(1, (total + count - number) / count);
  }

  /** Returns an index below 1,000 that differs for each generator of each run. */
  int getUniqueIndex() {
    return (runNumber - 1) * MAX_COUNT + number - 1;
  }

  /** Returns the variant of {@code path} that all generators of this run use. */
  String getSharedPath(String path) {
    return existingCluster ? path + "-run-" + runNumber : path;
  }

  /** Returns the variant of {@code path} that only this generator uses. */
  String getOwnPath(String path) {
    return existingCluster ? getSharedPath(path) + "-generator-" + number : path;
  }
}
