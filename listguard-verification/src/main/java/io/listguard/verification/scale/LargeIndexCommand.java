package io.listguard.verification.scale;

import static io.listguard.verification.scale.ViolationException.checkAnswer;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.math.Quantiles;
import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.Listing;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.ProcessRole;
import io.listguard.protocol.wire.Explanation;
import io.listguard.protocol.wire.GroupStatus;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.NodeSettings;
import io.listguard.simulator.GeneratedObjects;
import io.listguard.simulator.GeneratedObjects.Directory;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.verification.history.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code listguard bench large-index}. */
@Command(
    name = "large-index",
    description =
        "Import generated objects, and measure disk use, cold reads, restarts and a node's rebuild.")
public final class LargeIndexCommand extends ScenarioCommand {
  private static final String ROOT = "/warehouse";
  private static final String FOREGROUND_DIRECTORY = "/foreground";
  private static final String LISTED_DIRECTORY = "/listed";
  private static final int LISTED_FILE_COUNT = 100;
  private static final int FOREGROUND_CALLS_PER_SECOND = 20;
  private static final int FOREGROUND_CALLER_COUNT = 1000;
  private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int LOOKUP_CONCURRENCY = 8;
  private static final int LISTINGS_PER_SIZE = 9;

  /** The first directories of a table that have 1,000, 10,000 and 100,000 files. */
  private static final List<Integer> LISTED_DAYS = List.of(7, 1, 0);

  @Option(names = "--entries", description = "Files to import (1 million, full: 100 million).")
  private @Nullable Long entryCount;

  @Option(names = "--lookups", description = "Cold lookups of random files.")
  private int lookupCount = 2000;

  @Option(names = "--listing-rate", description = "Listings per second during the import.")
  private int listingRate = FOREGROUND_CALLS_PER_SECOND;

  @Option(names = "--import-only", description = "Check the imported entries without any restart.")
  private boolean importOnly;

  private GeneratedObjects getObjects() {
    return new GeneratedObjects(selectValue(entryCount, 1_000_000L, 100_000_000L), 1);
  }

  @Override
  Optional<String> findUsageError() {
    return getObjects().objectCount() < 1 || listingRate < 1
        ? Optional.of("--entries and --listing-rate must be positive")
        : Optional.empty();
  }

  @Override
  Duration getDefaultTimeout() {
    return Duration.ofMinutes(30);
  }

  @Override
  Map<String, String> getClusterSettings() {
    return Map.of(
        SimulatorSettings.GENERATED_OBJECTS.key(), String.valueOf(getObjects().objectCount()),
        SimulatorSettings.GENERATED_SEED.key(), String.valueOf(getObjects().seed()));
  }

  @Override
  void runScenario(ScenarioContext context) throws IOException, InterruptedException {
    context.putFigure("entry_count", getObjects().objectCount());
    importObjects(context);
    if (importOnly) {
      measureLookups(context);
      measureListings(context);
      return;
    }
    ClusterProcess node = context.getIndexNode(0);
    node.kill();
    measureStart(context, "crash_restart", List.of(node));

    List<ClusterProcess> nodes =
        context.getProcesses().stream()
            .filter(process -> process.getRole() == ProcessRole.INDEX)
            .toList();
    for (ClusterProcess stopped : nodes) {
      stopped.stop();
      evictFromPageCache(stopped.getDataDirectory());
    }
    measureDisk(context, node.getDataDirectory());
    measureStart(context, "cold_start", nodes);
    measureLookups(context);
    measureListings(context);

    node.kill();
    MoreFiles.deleteDirectoryContents(
        node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    measureStart(context, "rebuild", List.of(node));
    Optional<Violation> violation = context.getInspector().checkReplicas();
    if (violation.isPresent()) {
      throw new ViolationException(violation.get().kind(), violation.get().message());
    }
  }

  private void importObjects(ScenarioContext context) throws IOException {
    Map<String, OpenLoop> foregroundLoops = startForegroundCalls(context);
    Map<String, Double> initialCpuSeconds = context.getCpuSeconds();
    var stopwatch = Stopwatch.createStarted();
    context.getInspector().sendOverlay(OverlayRequest.newBuilder().setStartImport(ROOT));
    context.waitUntil(
        "the import has ended",
        BACKLOG_POLL_INTERVAL,
        () -> context.getInspector().getBacklog(ROOT).getImportCount() == 0);
    long count = getObjects().objectCount();
    context.putFigure(
        "imported_entries_per_second",
        count * 1000 / stopwatch.elapsed().minus(context.getMaxLag()).toMillis());
    context
        .getCpuSeconds()
        .forEach(
            (role, seconds) ->
                context.putFigure(
                    "import_" + role + "_cpu_us_per_entry",
                    (seconds - initialCpuSeconds.getOrDefault(role, 0.0)) * 1e6 / (double) count));
    foregroundLoops.forEach(
        (name, loop) -> {
          OpenLoop.Result result = loop.stop();
          context.putFigure(
              name + "_p50_ms", result.latencyMicros().getValueAtPercentile(50) / 1e3);
          context.putFigure(name + "_p99_ms", result.getP99Millis());
        });
    context.putFigure("max_resident_gib", context.readPeakResidentGib());
  }

  /** Starts a load in authoritative directories, whose latency shows the import's effect. */
  private Map<String, OpenLoop> startForegroundCalls(ScenarioContext context) {
    ListGuardClient client = context.getClient();
    client.createDirectoryAsync(FOREGROUND_DIRECTORY).join();
    IntFunction<CompletableFuture<Void>> createFile =
        number ->
            client
                .putAsync(FOREGROUND_DIRECTORY + "/" + number, new byte[0], CreateOptions.OVERWRITE)
                .thenRun(() -> {});
    IntFunction<CompletableFuture<Void>> lookUpFile =
        unused -> client.lookupAsync(FOREGROUND_DIRECTORY + "/0").thenRun(() -> {});
    IntFunction<CompletableFuture<Void>> listFiles =
        unused ->
            client
                .listAsync(LISTED_DIRECTORY)
                .thenAccept(
                    listing ->
                        checkAnswer(LISTED_DIRECTORY, LISTED_FILE_COUNT, Iterables.size(listing)));
    createFile.apply(0).join();
    client.createDirectoryAsync(LISTED_DIRECTORY).join();
    context.runCalls(
        LISTED_FILE_COUNT,
        LOOKUP_CONCURRENCY,
        number ->
            client
                .putAsync(LISTED_DIRECTORY + "/" + number, new byte[0], CreateOptions.OVERWRITE)
                .thenRun(() -> {}));
    // Warms up the code of listings.
    context.runCalls(10 * listingRate, 8 * LOOKUP_CONCURRENCY, listFiles);
    return ImmutableMap.of(
        "foreground_listing",
        new OpenLoop(
            context, listingRate, Math.max(FOREGROUND_CALLER_COUNT, listingRate), listFiles),
        "foreground_create",
        new OpenLoop(context, FOREGROUND_CALLS_PER_SECOND, FOREGROUND_CALLER_COUNT, createFile),
        "foreground_lookup",
        new OpenLoop(context, FOREGROUND_CALLS_PER_SECOND, FOREGROUND_CALLER_COUNT, lookUpFile));
  }

  /** Java has no call for {@code posix_fadvise}, which GNU dd makes. */
  private static void evictFromPageCache(Path directory) throws IOException, InterruptedException {
    var command =
        List.of(
            "find",
            directory.toString(),
            "-type",
            "f",
            "-exec",
            "dd",
            "if={}",
            "iflag=nocache",
            "count=0",
            "status=none",
            ";");
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String errors = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0 || !errors.isEmpty()) {
      throw new IOException(command + " failed: " + errors);
    }
  }

  /** The Raft log is bounded by a setting. A file that a snapshot links to counts once. */
  private void measureDisk(ScenarioContext context, Path dataDirectory) throws IOException {
    long logBytes = sumFileSizes(dataDirectory.resolve("log"));
    context.putFigure(
        "disk_bytes_per_entry",
        (double) (sumFileSizes(dataDirectory) - logBytes) / (double) getObjects().objectCount());
    context.putFigure("raft_log_bytes", logBytes);
  }

  private static long sumFileSizes(Path directory) throws IOException {
    Map<Object, Long> sizes = new HashMap<>();
    for (Path file : MoreFiles.fileTraverser().depthFirstPreOrder(directory)) {
      sizes.put(Files.getAttribute(file, "fileKey"), Files.size(file));
    }
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  /** A node serves through the others' replicas before its own have caught up. */
  private static void measureStart(ScenarioContext context, String name, List<ClusterProcess> nodes)
      throws IOException {
    var stopwatch = Stopwatch.createStarted();
    for (ClusterProcess node : nodes) {
      node.start();
    }
    for (ClusterProcess node : nodes) {
      node.awaitReady();
    }
    context.putFigure(name + "_serving_ms", stopwatch.elapsed().toMillis());
    Map<Integer, Long> targetIndexes = new HashMap<>();
    getReplicas(context)
        .forEach(
            replica ->
                targetIndexes.merge(replica.getGroupId(), replica.getAppliedIndex(), Math::max));
    context.waitUntil(
        nodes + " caught up",
        () ->
            getReplicas(context)
                    .filter(
                        replica ->
                            replica.getAppliedIndex()
                                >= targetIndexes.getOrDefault(replica.getGroupId(), 0L))
                    .count()
                == (long) targetIndexes.size()
                    * nodes.get(0).getSettings().get(NodeSettings.REPLICA_COUNT));
    context.putFigure(name + "_caught_up_ms", stopwatch.elapsed().toMillis());
  }

  private static Stream<GroupStatus> getReplicas(ScenarioContext context) throws IOException {
    return context.getInspector().getStatus().getNodesList().stream()
        .flatMap(node -> node.getGroupsList().stream());
  }

  private void measureLookups(ScenarioContext context) {
    context.logProgress("reading cold entries");
    // Lookups of one file warm up the code, and leave the caches cold.
    context.runCalls(10 * lookupCount, LOOKUP_CONCURRENCY, unused -> checkLookup(context, 0));
    var latencies = new Latencies(RateSchedule.STEADY);
    context.runCalls(
        lookupCount,
        LOOKUP_CONCURRENCY,
        unused -> {
          long startNanos = System.nanoTime();
          return checkLookup(
                  context, ThreadLocalRandom.current().nextLong(getObjects().objectCount()))
              .thenRun(() -> latencies.recordSince("cold_lookup", startNanos));
        });
    latencies
        .takeInterval()
        .forEach(
            (name, histogram) -> {
              context.putFigure(name + "_p50_ms", histogram.getValueAtPercentile(50) / 1e3);
              context.putFigure(name + "_p99_ms", histogram.getValueAtPercentile(99) / 1e3);
            });
  }

  private CompletableFuture<Void> checkLookup(ScenarioContext context, long objectIndex) {
    String path = "/" + getObjects().getKey(objectIndex);
    long expectedLength = getObjects().getContent(objectIndex).length;
    return context
        .getClient()
        .lookupAsync(path)
        .thenAccept(file -> checkAnswer("The length of " + path, expectedLength, file.length()));
  }

  private void measureListings(ScenarioContext context) throws IOException {
    GeneratedObjects objects = getObjects();
    long tableCount = Math.max(1, objects.objectCount() / GeneratedObjects.FILES_PER_TABLE);
    long sampleCount = Math.min(LISTINGS_PER_SIZE, tableCount);
    for (int day : LISTED_DAYS) {
      int fileCount = objects.getDirectory(0, day).fileCount();
      if (fileCount == 0) {
        continue;
      }
      List<Double> millis = new ArrayList<>();
      for (int sample = 0; sample < sampleCount; sample++) {
        Directory directory = objects.getDirectory(sample * tableCount / sampleCount, day);
        String path = "/" + directory.prefix();
        long startNanos = System.nanoTime();
        Listing listing = context.getClient().list(path);
        millis.add((System.nanoTime() - startNanos) / 1e6);
        context.checkListing(
            ExpectedListing.Builder.listGenerated(objects, directory).build(), path, listing);
        checkAnswer(
            path, Explanation.IndexState.AUTHORITATIVE_DIRECTORY, context.getIndexState(path));
      }
      context.putFigure(
          "cold_listing_" + fileCount + "_files_ms", Quantiles.median().compute(millis));
    }
  }
}
