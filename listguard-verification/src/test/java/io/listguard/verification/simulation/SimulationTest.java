package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 450;
  private static final long FAULT_FREE_SEED_COUNT = 100;
  private static final long MODE_SEED_COUNT = 50;
  private static final long HISTORY_SEED_COUNT = 30;

  @Test
  void fixedSeedsKeepEveryGuarantee() {
    Map<String, Long> totals = new ConcurrentHashMap<>();
    List<String> failures =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(Simulation::runSeed)
            .peek(
                report ->
                    report.counts().forEach((name, count) -> totals.merge(name, count, Long::sum)))
            .filter(report -> !report.violations().isEmpty())
            .map(Simulation.Report::describeFailure)
            .toList();

    assertThat(failures).isEmpty();
    // A cluster that refused every call would violate nothing.
    assertThat(totals.get("calls.Applied")).isGreaterThan(5L * SEED_COUNT);
    assertThat(totals.get("calls.Listed")).isGreaterThan(10L * SEED_COUNT);
    assertThat(totals.get("calls.Unknown")).isPositive();
    assertThat(totals.get("faults")).isGreaterThan(SEED_COUNT);
    assertThat(totals.get("prunes")).isGreaterThan(SEED_COUNT / 6);
    assertThat(totals.get("direct.writes")).isGreaterThan(3L * SEED_COUNT);
    assertThat(totals.get("direct.client_calls.applied")).isGreaterThan(SEED_COUNT / 2);
    assertThat(totals.get("direct.gateway_calls.applied")).isGreaterThan(SEED_COUNT / 2);
    assertThat(totals.get("direct.removals")).isGreaterThan(SEED_COUNT / 2);
    // An adoption turns off the checks of merged directories, so it has seeds of its own.
    assertThat(totals.get("direct.mode_changes")).isZero();
    // A reported problem excuses some checks of the final state.
    assertThat(totals.get("direct.converged")).isGreaterThan(SEED_COUNT / 6);
    // A race that waits for a message which is no longer sent tests nothing.
    for (Race race : Race.values()) {
      assertThat(totals.getOrDefault("races.missed." + race, 0L))
          .as(race.name())
          .isLessThan(SEED_COUNT / 6 / Race.values().length);
    }
  }

  @Test
  void fallbackCopyOfARemovedVersionIsDeletedWhileItsKeyHasAProblem() {
    Simulation.Report report = Simulation.runSeed(99311);

    assertThat(report.violations()).as(report::describeFailure).isEmpty();
  }

  @Test
  void rewriteOfTheSameBytesSurvivesARenameBack() {
    Simulation.Report report = Simulation.runSeed(50147);

    assertThat(report.violations()).as(report::describeFailure).isEmpty();
  }

  @Test
  void deleteInARenamedDirectoryHidesNoLaterWriteAtItsOldKey() {
    Simulation.Report report = Simulation.runSeed(13121);

    assertThat(report.violations()).as(report::describeFailure).isEmpty();
  }

  @Test
  void identicalRewriteOfAnUnverifiedCopyIsReported() {
    Simulation.Report report = Simulation.runSeed(86144);

    assertThat(report.violations()).as(report::describeFailure).isEmpty();
  }

  @Test
  void committedAdoptionIsNotReportedAsNotApplied() {
    Simulation.Report report = Simulation.runSeed(3_000_002_879L);

    assertThat(report.violations()).as(report::describeFailure).isEmpty();
  }

  /** Only without faults must the requests before a reply succeed. */
  @Test
  void directWritersWithoutFaultsKeepEveryGuarantee() {
    assertThat(
            describeFailures(
                runDirectWriterSeeds(0, FAULT_FREE_SEED_COUNT, Parameters::withoutFaults)))
        .as("the failures, which bin/simulate replays with --no-faults")
        .isEmpty();
  }

  @Test
  void directWritersWithModeChangesKeepEveryGuarantee() {
    checkModeSeeds(UnaryOperator.identity(), "without options");
  }

  @Test
  void directWritersWithModeChangesAndWithoutFaultsKeepEveryGuarantee() {
    checkModeSeeds(Parameters::withoutFaults, "with --no-faults");
  }

  @Test
  void retentionKeepsEveryGuarantee() {
    assertThat(
            describeFailures(
                LongStream.range(0, HISTORY_SEED_COUNT)
                    .map(index -> SeedKind.FIRST_RETENTION_SEED + index)
                    .filter(SeedKind::usesRetention)
                    .parallel()
                    .mapToObj(Simulation::runSeed)
                    .toList()))
        .isEmpty();
  }

  @Test
  void snapshotsAndUndeletesMatchTheirModel() {
    List<Simulation.Report> reports =
        LongStream.range(0, HISTORY_SEED_COUNT)
            .parallel()
            .mapToObj(index -> Simulation.runSeed(SeedKind.FIRST_HISTORY_SEED + index))
            .toList();

    assertThat(describeFailures(reports)).isEmpty();
    for (String name :
        List.of("put", "delete", "replace", "undelete", "snapshot", "snapshot_read")) {
      assertThat(
              reports.stream()
                  .mapToLong(report -> report.counts().getOrDefault("history." + name, 0L))
                  .sum())
          .as(name)
          .isGreaterThan(HISTORY_SEED_COUNT);
    }
  }

  /** The store hides a copy that was written again (12358), or lags past its bound (the others). */
  @Test
  void readsOfRecentlyWrittenObjectsOutlastTheirAbsence() {
    assertThat(
            describeFailures(
                LongStream.of(12358, 17667, 65673).mapToObj(Simulation::runSeed).toList()))
        .isEmpty();
  }

  private static void checkModeSeeds(UnaryOperator<Parameters> adjuster, String replayOptions) {
    List<Simulation.Report> reports =
        runDirectWriterSeeds(SeedKind.FIRST_MODE_SEED, MODE_SEED_COUNT, adjuster);

    assertThat(describeFailures(reports))
        .as("the failures, which bin/simulate replays %s", replayOptions)
        .isEmpty();
    assertThat(
            reports.stream().mapToLong(report -> report.counts().get("direct.mode_changes")).sum())
        .isGreaterThan(MODE_SEED_COUNT / 2);
  }

  private static List<Simulation.Report> runDirectWriterSeeds(
      long firstSeed, long seedCount, UnaryOperator<Parameters> adjuster) {
    return LongStream.range(firstSeed, firstSeed + seedCount * SeedKind.values().length)
        .filter(seed -> SeedKind.selectKind(seed) == SeedKind.DIRECT_WRITERS)
        .parallel()
        .mapToObj(seed -> Simulation.runSeed(seed, adjuster))
        .toList();
  }

  private static List<String> describeFailures(List<Simulation.Report> reports) {
    return reports.stream()
        .filter(report -> !report.violations().isEmpty())
        .map(Simulation.Report::describeFailure)
        .toList();
  }

  /** A second JVM has other identity hashes and another iteration order of Set.of and Map.of. */
  @Test
  void seedsReplayExactlyInAnotherProcess() throws Exception {
    int seedCount = 8;
    Process replay =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-cp",
                System.getProperty("java.class.path"),
                SimulationRunner.class.getName(),
                "--trace",
                "--threads=1",
                "0",
                String.valueOf(seedCount))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    List<String> replayed;
    try (BufferedReader output = replay.inputReader()) {
      replayed = output.lines().toList();
    }
    String[] expected =
        LongStream.range(0, seedCount)
            .mapToObj(Simulation::runSeed)
            .flatMap(report -> report.trace().stream())
            .map(Object::toString)
            .toArray(String[]::new);

    assertThat(replay.waitFor()).isZero();
    assertThat(replayed).hasSizeGreaterThan(1000).hasSize(expected.length + 1).startsWith(expected);
  }
}
