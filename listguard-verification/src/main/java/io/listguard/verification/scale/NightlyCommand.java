package io.listguard.verification.scale;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import io.listguard.common.Settings;
import io.listguard.common.Units;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.ProcessRole;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.simulator.GeneratedObjects;
import io.listguard.simulator.SimulatorSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code listguard bench nightly}. docs/internals/benchmarks.md defines the workload. */
@Command(name = "nightly", description = "Run the commit-and-list cycle, and check every answer.")
public class NightlyCommand extends ScenarioCommand {
  private static final Duration FAULT_DELAY = Duration.ofSeconds(5);
  private static final Duration FAULT_RUN_DURATION = Duration.ofSeconds(20);

  /** Threads for each unit of the load factor, which keep each about 70% busy. */
  private static final double STORE_THREADS_PER_LOAD = 2.5;

  private static final double CLIENT_THREADS_PER_LOAD = 4;

  /** Each further thread takes this many listings a second above the profile's own rate. */
  private static final double LISTINGS_PER_CLIENT_THREAD = 3500;

  private static final double MIN_LOAD_FACTOR = 0.001;
  private static final double MAX_LOAD_FACTOR = 50;

  /** Clients return to a failed node after this time. */
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(30);

  @Option(names = "--profile", description = "Sets the defaults: ${COMPLETION-CANDIDATES}.")
  NightlyProfile profile = NightlyProfile.TUNING;

  @Option(
      names = "--load-factor",
      paramLabel = "N",
      description = "Multiplies every rate and the preloaded and imported files, also given ones.")
  private double loadFactor = 1;

  @Option(names = "--files", description = "Files committed before the measurement.")
  private @Nullable Integer fileCount;

  @Option(
      names = "--imported-files",
      description = "Generated objects to import, in tables of 200,000, for the cold listings.")
  private @Nullable Long importedFileCount;

  @Option(
      names = "--skip-import",
      description = "With --existing-cluster: bench whole-bucket has imported those tables.")
  private boolean skipImport;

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

  @Option(names = "--cold-listing-rate", description = "Listings of imported files per second.")
  private @Nullable Integer coldListingRate;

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

  @Option(
      names = "--max-query-size",
      description =
          "Omits larger queries from --profile partitions, whose sizes are 100, 1000 and 10000 directories.")
  private int maxQuerySize = 10_000;

  @Option(names = "--retention", description = "Keep every deleted file for this time.")
  private @Nullable Duration retention;

  @Option(names = "--no-client-cache", description = "Turn the readers' listing caches off.")
  private boolean noClientCache;

  @Option(
      names = "--kill-node",
      paramLabel = "NAME",
      description = "Kill this process, such as index-0, in one more run at the last rate.")
  private @Nullable String killedProcessName;

  @Option(
      names = "--pause-node",
      paramLabel = "NAME",
      description = "Pause this process in one more run at the last rate, before --kill-node.")
  private @Nullable String pausedProcessName;

  @Option(
      names = "--await-converged",
      description = "Finally wait until every tombstone is pruned, and check the bucket.")
  boolean awaitConverged;

  @Option(
      names = "--poll-interval",
      description = "The time between two polls of a client or store thread. It counts as latency.")
  private Duration pollInterval = Duration.ofMillis(1);

  @Mixin private LoadGenerator generator = new LoadGenerator();
  @Mixin private InterfaceOptions interfaceOptions = new InterfaceOptions();

  @Override
  boolean needsGateway() {
    return interfaceOptions.needsGateway();
  }

  @Override
  LoadGenerator getGenerator() {
    return generator;
  }

  @Override
  Duration getDefaultLag() {
    return getProfile().lag;
  }

  @Override
  Duration getPollInterval() {
    return pollInterval;
  }

  @Override
  int getClientThreadCount() {
    int furtherListingRate =
        Math.max(0, Collections.max(getListingRates()) - getProfile().callsPerSecond);
    double threadsPerLoad =
        CLIENT_THREADS_PER_LOAD + furtherListingRate / LISTINGS_PER_CLIENT_THREAD;
    return Math.max(
        super.getClientThreadCount(),
        (int) (threadsPerLoad * getPeakLoadFactor() / generator.count));
  }

  private double getPeakLoadFactor() {
    return loadFactor * (getProfile() == NightlyProfile.PARTITIONS ? RateSchedule.BURST_FACTOR : 1);
  }

  @Override
  boolean isFullSize() {
    return getProfile() != NightlyProfile.TUNING && getProfile() != NightlyProfile.SMALL;
  }

  @Override
  boolean isTlsEnabled() {
    return super.isTlsEnabled() || getProfile().hasProductionConditions();
  }

  private NightlyProfile getProfile() {
    return selectValue(null, profile, NightlyProfile.FULL);
  }

  @Override
  Duration getDefaultTimeout() {
    return Duration.ofMinutes(30 * (long) Math.ceil(loadFactor))
        .plus(requireNonNullElse(duration, Duration.ZERO));
  }

  @Override
  Map<String, String> getClusterSettings() {
    GeneratedObjects objects =
        getProfile() == NightlyProfile.PARTITIONS
            ? PartitionedTables.OBJECTS
            : JobParents.EXISTING_OBJECTS;
    return Map.of(
        SimulatorSettings.GENERATED_OBJECTS.key(),
        Long.toString(objects.objectCount()),
        SimulatorSettings.FIRST_PARTITIONED_TABLE.key(),
        Long.toString(objects.firstPartitionedTable()),
        SimulatorSettings.LATENCY.key(),
        Units.formatDuration(getProfile().getStoreLatency()),
        SimulatorSettings.POLL_INTERVAL.key(),
        Units.formatDuration(pollInterval),
        SimulatorSettings.THREAD_COUNT.key(),
        Long.toString(
            Math.max(
                3,
                Math.min(
                    Runtime.getRuntime().availableProcessors(),
                    Math.round(STORE_THREADS_PER_LOAD * getPeakLoadFactor())))));
  }

  @Override
  Optional<String> findUsageError() {
    if (generator.existingCluster
        && (awaitConverged
            || killedProcessName != null
            || pausedProcessName != null
            || getProfile() == NightlyProfile.PARTITIONS)) {
      return Optional.of(
          "--existing-cluster excludes --await-converged, --kill-node, --pause-node and"
              + " --profile partitions");
    }
    if (generator.existingCluster
        && getImportedFileCount() > 0
        && (getImportedFileCount() > ImportedTables.MAX_SHARED_FILE_COUNT
            || generator.runNumber > ImportedTables.MAX_RUN_NUMBER)) {
      return Optional.of(
          "--existing-cluster allows at most %d imported files, and those only up to --run %d"
              .formatted(ImportedTables.MAX_SHARED_FILE_COUNT, ImportedTables.MAX_RUN_NUMBER));
    }
    if (skipImport && !generator.existingCluster) {
      return Optional.of("--skip-import needs --existing-cluster");
    }
    if (getProfile() == NightlyProfile.PARTITIONS
        && (directorySizes != null || !interfaceOptions.isJava())) {
      return Optional.of("--profile partitions excludes --sizes and --interface");
    }
    if (!(loadFactor >= MIN_LOAD_FACTOR && loadFactor <= MAX_LOAD_FACTOR)) {
      return Optional.of(
          "--load-factor must be from %s to %s, not %s"
              .formatted(MIN_LOAD_FACTOR, MAX_LOAD_FACTOR, loadFactor));
    }
    if (getImportedFileCount() < 0 || getImportedFileCount() > ImportedTables.MAX_FILE_COUNT) {
      return Optional.of(
          "--imported-files times --load-factor must be from 0 to %d, not %d"
              .formatted(ImportedTables.MAX_FILE_COUNT, getImportedFileCount()));
    }
    if (retention != null && (awaitConverged || generator.existingCluster)) {
      return Optional.of("--retention excludes --await-converged and --existing-cluster");
    }
    if (maxQuerySize < 100) {
      return Optional.of("--max-query-size must be at least 100, not " + maxQuerySize);
    }
    if (getPreloadedFileCount() > Integer.MAX_VALUE) {
      return Optional.of(
          "--files times --load-factor must be at most %d, not %d"
              .formatted(Integer.MAX_VALUE, getPreloadedFileCount()));
    }
    return directorySizes == null
            || Set.copyOf(directorySizes).size() == NightlyWorkload.SIZE_CLASS_COUNT
        ? interfaceOptions.findUsageError(noClientCache, isTlsEnabled())
        : Optional.of("--sizes needs five different values, not " + directorySizes);
  }

  @Override
  void runScenario(ScenarioContext context) throws IOException {
    NightlyProfile defaults = getProfile();
    // An unknown name fails here, before the preload.
    Optional<ClusterProcess> paused =
        Optional.ofNullable(pausedProcessName).map(context::getProcess);
    Optional<ClusterProcess> killed =
        Optional.ofNullable(killedProcessName).map(context::getProcess);
    // The import waits one lag bound and then runs beside the preload.
    var importedTables = new ImportedTables(context, getImportedFileCount(), skipImport);
    importedTables.startImport();
    ClientPool writers =
        context.createClients(
            getShare(writerCount, defaults.writerCount), index -> false, defaults.getCallPolicy());
    ClientPool readers =
        context.createClients(
            getShare(readerCount, defaults.writerCount / 3),
            index -> !noClientCache,
            defaults.getCallPolicy());
    int changingDirectoryCount = getRates(getListingRates().get(0)).getChangingDirectoryCount();
    JobWorkload workload =
        defaults == NightlyProfile.PARTITIONS
            ? new PartitionWorkload(
                context,
                writers,
                readers,
                importedTables,
                (int) getPreloadedFileCount(),
                changingDirectoryCount,
                maxQuerySize)
            : new NightlyWorkload(
                context,
                writers,
                readers,
                interfaceOptions.openReaders(context, readers),
                importedTables,
                getDirectorySizes(),
                changingDirectoryCount);
    context.putFigure("load_factor", loadFactor);
    String root = JobParents.getAuthoritativeRoot(generator);
    CommitProbe.Anomalies direct = CommitProbe.runOnStore(context);
    CommitProbe.Anomalies guarded = CommitProbe.runOnListGuard(writers, root);
    CommitProbe.checkAnomalies(context, direct, guarded, !hasExternalStore());

    if (retention != null) {
      context.getClient().getHistoryClient().setRetention("/", retention);
    }
    workload.preload(generator.getShare((int) getPreloadedFileCount()));
    if (defaults != NightlyProfile.SMALL && !noPreloadWait) {
      // So that the files which the measurement deletes are at their natural keys.
      workload.waitForPreloadCopies();
    }
    importedTables.waitForImport();
    NightlyMeasurement last =
        measureRates(
            context,
            workload,
            defaults.hasProductionConditions()
                ? checkProductionSetup(context, importedTables, writers, readers)
                : Map.of());
    if (paused.isPresent()) {
      measureFailover(context, last, "pause_", NodeFault.PAUSE, paused.get());
      if (killed.isPresent()) {
        context.putFigure(
            "pause_return_listing_max_ms",
            last.run(RECOVERY_TIME).getOrDefault("listing_max_ms", 0));
      }
    }
    if (killed.isPresent()) {
      measureFailover(context, last, "failover_", NodeFault.KILL, killed.get());
    }
    measureFaults(context, last);
    if (awaitConverged) {
      workload.checkConvergence();
      context.putFigure(
          "pruned_tombstone_count", last.sumOverNodes(status -> status.getPrunedTombstoneCount()));
    }
    reportAnomalies(context, direct, guarded);
  }

  /** Options can shorten or lighten a run, which then does not meet the profile's conditions. */
  private Map<String, Boolean> checkProductionSetup(
      ScenarioContext context,
      ImportedTables importedTables,
      ClientPool writers,
      ClientPool readers)
      throws IOException {
    NightlyProfile required = NightlyProfile.PRODUCTION;
    long writtenCount = context.getCount(NightlyWorkload.PRELOADED_FILE_COUNT);
    Map<String, Boolean> results = new LinkedHashMap<>();
    results.put(
        "tls", !context.getEnvironment().getOrDefault("LISTGUARD_CA_CERTIFICATE", "").isEmpty());
    results.put(
        "client_defaults",
        Stream.of(writers, readers)
            .allMatch(pool -> pool.getPolicy().equals(ClientPool.CallPolicy.CLIENT_DEFAULTS)));
    if (generator.existingCluster) {
      results.put("known_settings", false);
    } else {
      results.putAll(checkClusterSettings(context));
    }
    results.put(
        "index_size",
        writtenCount >= scaleCount(required.fileCount) / generator.count
            && writtenCount + importedTables.getFileCount()
                >= scaleCount(required.fileCount + required.getImportedFileCount())
                    / generator.count);
    results.put(
        "workload",
        writers.getClientCount() >= required.writerCount / generator.count
            && readers.getClientCount() >= required.writerCount / 3 / generator.count
            && getDirectorySizes().equals(required.getDirectorySizes()));
    results.put(
        "duration",
        getWarmUpTime().compareTo(required.warmUp) >= 0
            && getMeasuredTime().compareTo(required.duration) >= 0);
    return results;
  }

  private Map<String, Boolean> checkClusterSettings(ScenarioContext context) throws IOException {
    NightlyProfile required = NightlyProfile.PRODUCTION;
    Settings store = context.getProcesses(ProcessRole.STORE).get(0).getSettings();
    Settings node = context.getIndexNode(0).getSettings();
    return ImmutableMap.of(
        "store_latency",
        store.get(SimulatorSettings.LATENCY).compareTo(required.getStoreLatency()) >= 0,
        "default_settings",
        context.getMaxLag().equals(required.lag)
            && !hasIndexOverrides()
            && Stream.of(
                    SimulatorSettings.LIST_LAG,
                    SimulatorSettings.DELETE_LAG,
                    SimulatorSettings.OVERWRITE_LAG)
                .allMatch(lag -> store.get(lag).equals(required.lag)),
        "clock_margin",
        node.get(ReconcilerConfig.CLOCK_MARGIN)
            .equals(Settings.DEFAULTS.get(ReconcilerConfig.CLOCK_MARGIN)));
  }

  private long scaleCount(long count) {
    return (long) Math.ceil(loadFactor * count);
  }

  private long getPreloadedFileCount() {
    return scaleCount(requireNonNullElse(fileCount, getProfile().fileCount));
  }

  private long getImportedFileCount() {
    return scaleCount(requireNonNullElse(importedFileCount, getProfile().getImportedFileCount()));
  }

  private List<Integer> getListingRates() {
    return requireNonNullElse(listingRates, List.of(getProfile().callsPerSecond));
  }

  /** Returns this generator's rates, after the options and the load factor. */
  private NightlyRates getRates(int listingRate) {
    NightlyRates defaults = getProfile().getRates(listingRate);
    return new NightlyRates(
            listingRate,
            (double) listingRate * lookupsPerListing,
            createRate == null ? defaults.creates() : createRate,
            deleteRate == null ? defaults.deletes() : deleteRate,
            openRate == null ? defaults.opens() : openRate,
            mergedListingRate == null ? defaults.mergedListings() : mergedListingRate,
            coldListingRate == null ? defaults.coldListings() : coldListingRate,
            defaults.directoryChanges())
        .multiplyBy(loadFactor)
        .getShare(generator);
  }

  private List<Integer> getDirectorySizes() {
    return requireNonNullElse(directorySizes, getProfile().getDirectorySizes());
  }

  private Duration getWarmUpTime() {
    return requireNonNullElse(warmUp, getProfile().warmUp);
  }

  private Duration getMeasuredTime() {
    return requireNonNullElse(duration, getProfile().duration);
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

  private NightlyMeasurement measureRates(
      ScenarioContext context, JobWorkload workload, Map<String, Boolean> setupResults)
      throws IOException {
    List<Integer> rates = getListingRates();
    NightlyMeasurement measurement =
        new NightlyMeasurement(context, workload, getRates(rates.get(0)));
    Duration warmUpTime = getWarmUpTime();
    if (!warmUpTime.isZero()) {
      context.putFigure(
          "warm_up_backlog_count", measurement.run(warmUpTime).getOrDefault("backlog_count", 0));
    }
    for (int step = 0; step < rates.size(); step++) {
      measurement = new NightlyMeasurement(context, workload, getRates(rates.get(step)));
      reportFigures(
          context,
          rates.size() == 1 ? "" : "step_" + (step + 1) + "_",
          measureStep(context, measurement, rates.get(step), setupResults));
    }
    return measurement;
  }

  private Map<String, Number> measureStep(
      ScenarioContext context,
      NightlyMeasurement measurement,
      int listingRate,
      Map<String, Boolean> setupResults)
      throws IOException {
    context.logProgress("measuring for " + Units.formatDuration(getMeasuredTime()));
    Map<String, Number> figures = measurement.run(getMeasuredTime());
    var conditions = new NightlyConditions(figures);
    long measuredNanos = getMeasuredTime().toNanos();
    NightlyRates required =
        getProfile()
            .getRates(listingRate)
            .multiplyBy(
                loadFactor
                    * measurement
                        .workload()
                        .getLatencies()
                        .getSchedule()
                        .getMeanFactor(measuredNanos))
            .getShare(generator);
    if (getProfile() == NightlyProfile.PARTITIONS) {
      double queryRate = PartitionWorkload.QUERY_SHARE * required.listings();
      conditions.checkQueries(queryRate, measuredNanos / 1e9);
      required = required.withListings(required.listings() - queryRate);
    }
    if (getProfile().hasProductionConditions()) {
      conditions.checkProductionLoad(required, measuredNanos / 1e9);
    }
    conditions.addResults(setupResults);
    conditions.addFigures();
    if (isFullSize()) {
      context.logProgress("conditions not met: " + conditions.listFailures());
    }
    return figures;
  }

  private void measureFailover(
      ScenarioContext context,
      NightlyMeasurement measurement,
      String prefix,
      NodeFault fault,
      ClusterProcess process)
      throws IOException {
    CompletableFuture<Void> injection = fault.injectAfter(FAULT_DELAY, process);
    Map<String, Number> figures = measurement.run(FAULT_RUN_DURATION);
    injection.join();
    figures.keySet().removeIf(name -> !name.endsWith("_max_ms") && !name.startsWith("dropped"));
    reportFigures(context, prefix, figures);
    process.resume();
    context.restartNode(process);
  }
}
