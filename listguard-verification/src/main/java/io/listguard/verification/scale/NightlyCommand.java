package io.listguard.verification.scale;

import static java.util.Objects.requireNonNullElse;

import io.listguard.launcher.ClusterProcess;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.verification.history.Violation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code listguard bench nightly}. docs/benchmarks.md defines the workload. */
@Command(name = "nightly", description = "Run the commit-and-list cycle, and check every answer.")
public class NightlyCommand extends ScenarioCommand {
  @Option(names = "--profile", description = "Sets the defaults: ${COMPLETION-CANDIDATES}.")
  NightlyProfile profile = NightlyProfile.TUNING;

  @Option(names = "--files", description = "Files committed before the measurement.")
  private @Nullable Integer fileCount;

  @Option(
      names = "--sizes",
      split = ",",
      paramLabel = "N",
      description = "Files per directory in the five size classes.")
  private @Nullable List<Integer> directorySizes;

  @Option(
      names = "--listing-rate",
      split = ",",
      paramLabel = "N",
      description = "Listings per second. Several rates are measured in turn.")
  private @Nullable List<Integer> listingRates;

  @Option(names = "--lookups-per-listing", description = "Lookups for each listing.")
  private int lookupsPerListing = 2;

  @Option(names = "--create-rate", description = "Files created per second.")
  private @Nullable Integer createRate;

  @Option(names = "--delete-rate", description = "Files deleted per second.")
  private @Nullable Integer deleteRate;

  @Option(names = "--open-rate", description = "Files read per second.")
  private @Nullable Integer openRate;

  @Option(names = "--merged-listing-rate", description = "Listings of merged parents per second.")
  private @Nullable Integer mergedListingRate;

  @Option(names = "--writers", description = "Writing clients.")
  private @Nullable Integer writerCount;

  @Option(names = "--readers", description = "Reading clients.")
  private @Nullable Integer readerCount;

  @Option(names = "--warm-up", description = "Unmeasured time at the first rate.")
  private @Nullable Duration warmUp;

  @Option(names = "--duration", description = "Measured time at each rate.")
  private @Nullable Duration duration;

  @Option(
      names = "--no-preload-wait",
      description = "Start the warm-up while the reconciler still copies the preloaded files.")
  private boolean noPreloadWait;

  @Option(names = "--no-client-cache", description = "Turn the readers' listing caches off.")
  private boolean noClientCache;

  @Option(
      names = "--kill-node",
      paramLabel = "NAME",
      description = "Kill this process, such as index-0, in one more run at the last rate.")
  private @Nullable String killedProcessName;

  @Option(
      names = "--await-converged",
      description = "Finally wait until every tombstone is pruned, and check the bucket.")
  boolean awaitConverged;

  @Mixin private LoadGenerator generator = new LoadGenerator();

  @Override
  LoadGenerator getGenerator() {
    return generator;
  }

  @Override
  Duration getDefaultLag() {
    return getProfile().lag;
  }

  @Override
  boolean isFullSize() {
    return getProfile() == NightlyProfile.FULL || getProfile() == NightlyProfile.ONE_MACHINE;
  }

  private NightlyProfile getProfile() {
    return selectValue(null, profile, NightlyProfile.FULL);
  }

  @Override
  Duration getDefaultTimeout() {
    return Duration.ofMinutes(30).plus(requireNonNullElse(duration, Duration.ZERO));
  }

  @Override
  Map<String, String> getClusterSettings() {
    return Map.of(
        SimulatorSettings.GENERATED_OBJECTS.key(),
        Long.toString(JobParents.EXISTING_OBJECTS.objectCount()));
  }

  @Override
  Optional<String> findUsageError() {
    if (generator.existingCluster && (awaitConverged || killedProcessName != null)) {
      return Optional.of("--existing-cluster excludes --await-converged and --kill-node");
    }
    return directorySizes == null
            || Set.copyOf(directorySizes).size() == NightlyWorkload.SIZE_CLASS_COUNT
        ? Optional.empty()
        : Optional.of("--sizes needs five different values, not " + directorySizes);
  }

  @Override
  void runScenario(ScenarioContext context) throws IOException {
    NightlyProfile defaults = getProfile();
    ClientPool writers =
        context.createClients(getShare(writerCount, defaults.writerCount), index -> false);
    ClientPool readers =
        context.createClients(
            getShare(readerCount, defaults.writerCount / 3), index -> !noClientCache);
    var workload =
        new NightlyWorkload(
            context,
            writers,
            readers,
            requireNonNullElse(directorySizes, defaults.getDirectorySizes()));
    String root = JobParents.getAuthoritativeRoot(generator);
    CommitProbe.Anomalies direct = CommitProbe.runOnStore(context);
    CommitProbe.Anomalies guarded = CommitProbe.runOnListGuard(writers, root);
    context.putFigure("direct_reader_wrong_listing_count", direct.wrongListingCount);
    ViolationException.checkAnswer(
        "Wrong listings and stale reads right after a change",
        0,
        guarded.wrongListingCount + guarded.staleReadCount);
    if (direct.wrongListingCount == 0) {
      throw new ViolationException(
          Violation.Kind.INCONCLUSIVE, "A direct reader saw no anomaly, so the store did not lag");
    }

    workload.preload(getShare(fileCount, defaults.fileCount));
    if (defaults != NightlyProfile.SMALL && !noPreloadWait) {
      // So that the files which the measurement deletes are at their natural keys.
      context.waitForEmptyBacklog(root);
    }
    NightlyMeasurement last = measureRates(context, workload);
    measureFaults(context, last);
    if (awaitConverged) {
      workload.checkConvergence();
      context.putFigure(
          "pruned_tombstone_count", last.sumOverNodes(status -> status.getPrunedTombstoneCount()));
    }
    reportAnomalies(context, direct, guarded);
  }

  private int getShare(@Nullable Integer total, int defaultTotal) {
    return generator.getShare(requireNonNullElse(total, defaultTotal));
  }

  void measureFaults(ScenarioContext context, NightlyMeasurement load) throws IOException {}

  void reportAnomalies(
      ScenarioContext context, CommitProbe.Anomalies direct, CommitProbe.Anomalies guarded) {}

  void reportFigures(ScenarioContext context, String prefix, Map<String, Number> figures) {
    figures.forEach((name, value) -> context.putFigure(prefix + name, value));
  }

  private NightlyMeasurement measureRates(ScenarioContext context, NightlyWorkload workload)
      throws IOException {
    int defaultRate = getProfile().callsPerSecond;
    List<NightlyMeasurement> measurements =
        requireNonNullElse(listingRates, List.of(defaultRate)).stream()
            .map(
                rate ->
                    new NightlyMeasurement(
                        context,
                        workload,
                        new NightlyMeasurement.Rates(
                            generator.getShare(rate),
                            generator.getShare(rate) * lookupsPerListing,
                            getShare(createRate, defaultRate),
                            getShare(deleteRate, defaultRate),
                            getShare(openRate, defaultRate),
                            getShare(mergedListingRate, defaultRate / 100))))
            .toList();
    Duration warmUpTime = requireNonNullElse(warmUp, getProfile().warmUp);
    if (!warmUpTime.isZero()) {
      context.putFigure(
          "warm_up_backlog_count",
          measurements.get(0).run(warmUpTime).getOrDefault("backlog_count", 0));
    }
    Duration measuredTime = requireNonNullElse(duration, getProfile().duration);
    for (int step = 0; step < measurements.size(); step++) {
      reportFigures(
          context,
          measurements.size() == 1 ? "" : "step_" + (step + 1) + "_",
          measurements.get(step).run(measuredTime));
    }
    NightlyMeasurement last = measurements.get(measurements.size() - 1);
    if (killedProcessName != null) {
      measureFailover(context, last, context.getProcess(killedProcessName));
    }
    return last;
  }

  private void measureFailover(
      ScenarioContext context, NightlyMeasurement measurement, ClusterProcess process)
      throws IOException {
    context
        .getScheduler()
        .schedule(
            Duration.ofSeconds(5),
            () -> process.findHandle().ifPresent(ProcessHandle::destroyForcibly));
    Map<String, Number> figures = measurement.run(Duration.ofSeconds(20));
    figures.keySet().removeIf(name -> !name.endsWith("_max_ms") && !name.startsWith("dropped"));
    reportFigures(context, "failover_", figures);
    context.restartNode(process);
  }
}
