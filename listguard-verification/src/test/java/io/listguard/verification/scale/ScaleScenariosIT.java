package io.listguard.verification.scale;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.listguard.common.Futures;
import io.listguard.common.Units;
import io.listguard.launcher.ClusterBuilder;
import io.listguard.launcher.LocalCluster;
import io.listguard.verification.BenchCommand;
import io.listguard.verification.VerifyCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Each scenario passes at its small size, and fails without the safeguard that it tests. */
class ScaleScenariosIT {
  private record Outcome(int exitStatus, String output) {
    void assertPassed(String... figureNames) {
      assertThat(output).endsWith("violation_count 0\n").contains(figureNames);
      assertThat(exitStatus).isZero();
    }

    void assertFailed(String violationPattern) {
      assertThat(output).containsPattern(violationPattern).endsWith("violation_count 1\n");
      assertThat(exitStatus).isEqualTo(1);
    }
  }

  private final Path directory;

  ScaleScenariosIT(@TempDir Path directory) {
    this.directory = directory;
  }

  @Test
  void hotDirectoryPasses() {
    runScenario("hot-directory", "--duration=2s")
        .assertPassed("hot_to_spread_p99_ratio", "spark_tasks_per_second");
  }

  @Test
  @Tag("removed-safeguards")
  void hotDirectoryFailsWithoutSplitting() {
    runScenario("hot-directory", "--duration=1s", "--set=index.split-threshold=1000000")
        .assertFailed("PARTITION_OVERLOADED");
  }

  @Test
  void isolationBenchmarkRunsEveryPattern() {
    runCommand(new BenchCommand(), "isolation", "--duration=500ms", "--files=500")
        .assertPassed("lookups_disturbed_listing_p99_ms", "appends_job_failure_count 0\n");
  }

  @Test
  void overloadBenchmarkReportsGoodput() {
    runCommand(new BenchCommand(), "overload").assertPassed("goodput_percent", "recovery_seconds");
  }

  @Test
  void interruptedRenamePasses() {
    runScenario("interrupted-rename")
        .assertPassed("coordinator_kill_applied_count", "coordinator_kill_not_applied_count");
  }

  @Test
  @Tag("removed-safeguards")
  void interruptedRenameFailsWithoutTombstones() throws IOException {
    runScenario("interrupted-rename", removeSafeguard(RemovedSafeguard.TOMBSTONES))
        .assertFailed("NOT_LINEARIZABLE: .*/renames/store-only-0");
  }

  @Test
  void pruningPasses() {
    runScenario("pruning").assertPassed("authoritative_prunes_per_second", "lag_alarm_count");
  }

  @Test
  @Tag("removed-safeguards")
  void pruningFailsWithoutVerification() throws IOException {
    runScenario(
            "pruning",
            "--phases=merged",
            "--max-lag=3s",
            removeSafeguard(RemovedSafeguard.PRUNE_VERIFICATION))
        .assertFailed("/merged/part-\\d+: expected no file");
  }

  @Test
  void existingBucketPasses() {
    runScenario("existing-bucket").assertPassed("index_writes_during_reads 0", "large_rename_ms");
  }

  @Test
  @Tag("removed-safeguards")
  void existingBucketFailsWithoutImportDelay() throws IOException {
    runScenario("existing-bucket", "--max-lag=8s", removeSafeguard(RemovedSafeguard.IMPORT_DELAY))
        .assertFailed("expected direct of length");
  }

  @Test
  void largeDirectoryBenchmarkPasses() {
    runCommand(
            new BenchCommand(), "large-directory", "--files=500", "--warm-up=0s", "--duration=1s")
        .assertPassed("new_readers_hive_last_ms", "commits_at_50_p99_ms", "checked_create_count");
  }

  @Test
  void largeIndexBenchmarkPassesOverTls() {
    runCommand(
            new BenchCommand(),
            "large-index",
            "--entries=3000",
            "--lookups=20",
            "--tls",
            "--set=cluster.partitions=2",
            "--index-jvm-option=-XX:TieredStopAtLevel=1")
        .assertPassed("disk_bytes_per_entry", "cold_listing_3000_files_ms", "rebuild_caught_up_ms");
  }

  @Test
  void wholeBucketBenchmarkRestoresItsLaterBackup() {
    runCommand(
            new BenchCommand(),
            "whole-bucket",
            "--entries=3000",
            "--steps=import,backup,restore",
            "--set=cluster.partitions=2",
            "--set=reconciler.ownership-grace=5s",
            "--set=store.longest-request=1s",
            "--index-jvm-option=-XX:TieredStopAtLevel=1")
        .assertPassed("import_seconds", "later_backup_bytes", "restore_seconds");
  }

  @Test
  void treesBenchmarkChecksItsListings() {
    runCommand(
            new BenchCommand(),
            "trees",
            "--cases=MERGED,HUGE",
            "--huge-files=1000",
            "--set=cluster.partitions=2",
            "--index-jvm-option=-XX:TieredStopAtLevel=1")
        .assertPassed("merged_10000_directories_list_requests", "huge_prefix_scan_ms");
  }

  @Test
  void shortProductionRunNamesItsUnmetConditions() {
    String arguments =
        "nightly --profile=production --max-lag=1s --files=100 --imported-files=1"
            + " --sizes=2,4,6,8,10 --writers=6 --readers=2 --listing-rate=50 --create-rate=20"
            + " --delete-rate=10 --open-rate=20 --merged-listing-rate=2 --warm-up=0s --duration=3s"
            + " --peer-delay=2ms --set=cluster.partitions=2 --no-preload-wait";
    runCommand(new BenchCommand(), arguments.split(" "))
        .assertPassed(
            "imported_file_count 200000",
            "cold_listing_10_p99_ms",
            "peer_messages_per_second",
            "proxy_cpu_cores",
            "row_writes_per_file",
            "log_bytes_per_file",
            "allocated_bytes_per_file",
            "store_requests_per_file",
            "index_cpu_micros_per_file",
            "condition_clock_margin_met 1",
            "condition_tls_met 1",
            "condition_store_latency_met 1",
            "condition_index_size_met 0",
            "condition_rates_met 0",
            "conditions_met 0");
  }

  @Test
  void shortPartitionsRunConvergesAndCatchesDirectReader() {
    String arguments =
        "nightly --profile=partitions --load-factor=0.02 --max-lag=2s --files=150000 --imported-files=0"
            + " --writers=20 --readers=4 --warm-up=0s --duration=10s --set=cluster.partitions=2"
            + " --max-query-size=100 --await-converged";
    runCommand(new BenchCommand(), arguments.split(" "))
        .assertPassed(
            "load_factor 0.020",
            "preloaded_file_count 3200",
            "direct_reader_wrong_query_count 1",
            "authoritative_commit_p99_ms",
            "delete_call_p99_ms",
            "first_listing_8_p99_ms",
            "convergence_seconds",
            "condition_query_latency_met",
            "conditions_met 0");
  }

  @Test
  void directoriesBenchmarkPasses() {
    runCommand(new BenchCommand(), "directories", "--set=cluster.partitions=2", "--await-converged")
        .assertPassed(
            "mkdir_p99_ms", "rename_p99_ms", "retired_file_at_", "condition_level_backlog_met");
  }

  @Test
  void existingObjectsBenchmarkPasses() {
    runCommand(new BenchCommand(), "existing", "--set=cluster.partitions=2")
        .assertPassed(
            "shared_converged_rename_store_requests_per_object",
            "adopted_tree_delete_seconds",
            "shared_delete_objects_1_ms",
            "adopted_deletes_at_20_p99_ms",
            "shared_large_overwrite_early_delete_count");
  }

  @Test
  void nightlyCycleListsThroughHadoop() {
    runShortCycle(
            "--interface=hadoop", "--hadoop-classpath=" + System.getProperty("java.class.path"))
        .assertPassed("repeated_listing_2_p99_ms");
  }

  @Test
  void nightlyCycleListsThroughGateway() {
    runShortCycle("--interface=gateway")
        .assertPassed("repeated_listing_2_p99_ms", "gateway_cpu_cores");
  }

  private Outcome runShortCycle(String... options) {
    String arguments =
        "nightly --profile=small --max-lag=1s --files=100 --sizes=2,4,6,8,10 --writers=6"
            + " --readers=2 --duration=2s --set=cluster.partitions=2";
    return runCommand(
        new BenchCommand(), ObjectArrays.concat(arguments.split(" "), options, String.class));
  }

  @Test
  void generatorsShareExistingCluster() throws IOException {
    ClusterBuilder builder =
        LocalCluster.builder(directory.resolve("cluster"))
            .setGatewayCount(0)
            .setMaxLag(NightlyProfile.SMALL.lag);
    new NightlyCommand().getClusterSettings().forEach(builder::set);
    try (LocalCluster cluster = builder.start()) {
      String creates = "--run=2 --workloads=creates --warm-up=0s --duration=1s";
      runGenerators(
              cluster,
              NightlyCommand::new,
              "--profile=small --files=100 --sizes=2,4,6,8,10 --duration=2s")
          .forEach(outcome -> outcome.assertPassed("merged_listings_per_second"));
      runGenerators(cluster, LargeDirectoryCommand::new, creates)
          .forEach(outcome -> outcome.assertPassed("checked_create_count"));
      runGenerators(cluster, LargeDirectoryCommand::new, creates)
          .forEach(outcome -> outcome.assertFailed("--run 2 .* has already been used"));
    }
  }

  @Test
  void wholeBucketAddsNoEntryToAnExistingCluster() throws IOException {
    ClusterBuilder builder =
        LocalCluster.builder(directory.resolve("cluster"))
            .setGatewayCount(0)
            .setMaxLag(Duration.ofSeconds(1))
            .set("cluster.partitions", "2")
            .set("backup.enabled", "false");
    GeneratedBucket.ofSize(300).getSimulatorSettings().forEach(builder::set);
    try (LocalCluster cluster = builder.start()) {
      var command = new WholeBucketCommand();
      command.getGenerator().environment = cluster.getEnvironment();
      executeCommand(command, "--existing-cluster --entries=300 --steps=import,backup".split(" "))
          .assertPassed("later_backup_seconds");
    }
  }

  private static List<Outcome> runGenerators(
      LocalCluster cluster, Supplier<ScenarioCommand> commands, String options) {
    return Futures.mapAll(
            List.of(1, 2),
            number -> {
              ScenarioCommand command = commands.get();
              command.getGenerator().environment = cluster.getEnvironment();
              String line = options + " --existing-cluster --generators=2 --generator=" + number;
              return CompletableFuture.supplyAsync(
                  () -> executeCommand(command, line.split(" ")), task -> new Thread(task).start());
            })
        .join();
  }

  private String removeSafeguard(RemovedSafeguard safeguard) throws IOException {
    return "--index-jvm-option=" + safeguard.createAgentOption(directory);
  }

  private Outcome runScenario(String... arguments) {
    return runCommand(new VerifyCommand(), arguments);
  }

  private Outcome runCommand(Object command, String... arguments) {
    return executeCommand(
        command, ObjectArrays.concat(arguments, "--directory=" + directory.resolve("cluster")));
  }

  private static Outcome executeCommand(Object command, String[] arguments) {
    var output = new StringWriter();
    int exitStatus =
        new CommandLine(command)
            .registerConverter(Duration.class, Units::parseDuration)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(arguments);
    return new Outcome(exitStatus, output.toString());
  }
}
