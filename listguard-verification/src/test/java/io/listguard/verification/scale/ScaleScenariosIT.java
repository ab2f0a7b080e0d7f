package io.listguard.verification.scale;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.listguard.common.Units;
import io.listguard.verification.BenchCommand;
import io.listguard.verification.VerifyCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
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

  private String removeSafeguard(RemovedSafeguard safeguard) throws IOException {
    return "--index-jvm-option=" + safeguard.createAgentOption(directory);
  }

  private Outcome runScenario(String... arguments) {
    return runCommand(new VerifyCommand(), arguments);
  }

  private Outcome runCommand(Object command, String... arguments) {
    var output = new StringWriter();
    int exitStatus =
        new CommandLine(command)
            .registerConverter(Duration.class, Units::parseDuration)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(ObjectArrays.concat(arguments, "--directory=" + directory.resolve("cluster")));
    return new Outcome(exitStatus, output.toString());
  }
}
