package io.listguard.verification.scale;

import com.google.common.math.LongMath;
import java.io.IOException;
import java.io.Writer;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code listguard bench night}: a whole night of the nightly cycle, compressed in time. */
@Command(
    name = "night",
    description = "Create, commit, delete and prune a night's files, and record a timeline.")
public final class NightCommand extends ScenarioCommand {
  private static final int SAMPLES_PER_TENTH = 10;
  private static final int SAMPLE_COUNT = 10 * SAMPLES_PER_TENTH;
  private static final int KILL_SAMPLE = SAMPLE_COUNT / 2;

  @Option(names = "--files", description = "Files created, and files deleted, during the night.")
  private @Nullable Long fileCount;

  @Option(names = "--live-files", description = "Files that exist at any time.")
  private @Nullable Integer liveFileCount;

  @Option(names = "--file-rate", description = "Creates per second, and deletes per second.")
  private @Nullable Integer fileRate;

  @Option(names = "--timeline", paramLabel = "FILE", description = "Receives the samples as CSV.")
  private Path timelineFile = Path.of("night.csv");

  @Mixin private LoadGenerator generator = new LoadGenerator();

  @Override
  LoadGenerator getGenerator() {
    return generator;
  }

  private NightlyProfile getProfile() {
    return selectValue(null, NightlyProfile.SMALL, NightlyProfile.ONE_MACHINE);
  }

  @Override
  Map<String, String> getClusterSettings() {
    return new NightlyCommand().getClusterSettings();
  }

  @Override
  Duration getPollInterval() {
    return new NightlyCommand().getPollInterval();
  }

  @Override
  Optional<String> findUsageError() {
    return Optional.ofNullable(fileCount)
        .filter(count -> count < 1)
        .map(count -> "--files must be positive, not " + count);
  }

  @Override
  void runScenario(ScenarioContext context) throws IOException {
    NightlyProfile profile = getProfile();
    try (Writer output = Files.newBufferedWriter(timelineFile)) {
      ClientPool readers =
          context.createClients(
              generator.getShare(profile.writerCount / 3), index -> true, profile.getCallPolicy());
      var workload =
          new NightlyWorkload(
              context,
              context.createClients(
                  generator.getShare(profile.writerCount), index -> false, profile.getCallPolicy()),
              readers,
              new InterfaceOptions().openReaders(context, readers),
              new ImportedTables(context, 0, /* skipImport= */ false),
              profile.getDirectorySizes(),
              /* changingDirectoryCount= */ 1);
      workload.preload(
          generator.getShare(Objects.requireNonNullElse(liveFileCount, profile.fileCount)));
      if (isFullSize()) {
        // The copies of the preload would raise the p99 of the first tenth.
        context.waitForEmptyBacklog(JobParents.getAuthoritativeRoot(generator));
      }
      context.getBarrier().waitForAll();
      var timeline = new NightTimeline(context, workload, output);
      runNight(context, workload, timeline);
      workload.checkConvergence();
      timeline.writeSample(Map.of());
      context.putFigure("max_resident_gib", context.readPeakResidentGib());
    }
  }

  private void runNight(ScenarioContext context, NightlyWorkload workload, NightTimeline timeline)
      throws IOException {
    int readRate = getProfile().callsPerSecond;
    int writeRate = selectValue(fileRate, 200, 11_500);
    long total =
        LongMath.divide(
            selectValue(fileCount, 6000L, 40_000_000L), generator.count, RoundingMode.UP);
    NightlyRates rates =
        new NightlyRates(
                readRate,
                2.0 * readRate,
                writeRate,
                writeRate,
                readRate,
                readRate / 100.0,
                /* coldListings= */ 0,
                NightlyRates.DIRECTORY_CHANGES_PER_SECOND)
            .getShare(generator);
    long startNanos = System.nanoTime();
    Map<String, OpenLoop> loops =
        new NightlyMeasurement(context, workload, rates).startLoops(workload.listArrivals(rates));
    List<OpenLoop> writeLoops =
        List.of(
            Objects.requireNonNull(loops.get("create")),
            Objects.requireNonNull(loops.get("delete")));
    var tenth = new Histogram(2);
    for (int sample = 1; sample <= SAMPLE_COUNT; sample++) {
      long dueCount = total * sample / SAMPLE_COUNT;
      context.waitUntil(
          dueCount + " files are created and deleted",
          () -> writeLoops.stream().allMatch(loop -> loop.getCompletedCount() >= dueCount));
      tenth.add(timeline.writeSample(loops));
      if (sample % SAMPLES_PER_TENTH == 0) {
        context.putFigure(
            "tenth_" + sample / SAMPLES_PER_TENTH + "_listing_p99_ms",
            tenth.getValueAtPercentile(99) / 1e3);
        tenth.reset();
      }
      if (sample == KILL_SAMPLE && !generator.existingCluster) {
        context.getIndexNode(0).kill();
      } else if (sample == KILL_SAMPLE + 1 && !generator.existingCluster) {
        context.getIndexNode(0).start();
      }
    }
    loops.values().forEach(OpenLoop::stopArrivals);
    context.putFigure("night_seconds", (System.nanoTime() - startNanos) / 1e9);
    loops.forEach(
        (name, loop) -> {
          OpenLoop.Result result = loop.stop();
          context.putFigure(name + "_count", result.latencyMicros().getTotalCount());
          context.putFigure(name + "_max_ms", result.latencyMicros().getMaxValue() / 1e3);
          context.addCount("dropped_call_count", result.droppedCount());
        });
    context.getInspector().awaitRecovery();
  }
}
