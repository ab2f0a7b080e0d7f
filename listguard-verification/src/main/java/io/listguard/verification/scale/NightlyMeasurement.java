package io.listguard.verification.scale;

import com.google.common.base.Ascii;
import io.listguard.common.Units;
import io.listguard.protocol.wire.ReconcilerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Runs the workload at fixed rates for a fixed time, and computes its figures. */
record NightlyMeasurement(ScenarioContext context, NightlyWorkload workload, Rates rates) {
  private static final int CHANGES_PER_SECOND = 20 * NightlyWorkload.SIZE_CLASS_COUNT;

  /** An arrival is dropped if this many seconds of arrivals are in flight. */
  private static final int MAX_PENDING_SECONDS = 6;

  /** Calls per second. */
  record Rates(
      int listings, int lookups, int creates, int deletes, int opens, int mergedListings) {}

  /** Returns the figures. {@code conditions_met} is 1 if latencies and rates were within limits. */
  Map<String, Number> run(Duration duration) throws IOException {
    context.getBarrier().waitForAll();
    workload.latencies.takeInterval();
    Map<String, Double> totalsBefore = readTotals();
    long skippedBefore = context.getCount(NightlyWorkload.SKIPPED_DELETE_COUNT);
    long retiredBefore = context.getCount(JobPipeline.RETIRED_AT_NATURAL_KEY_COUNT);
    long retiredEarlyBefore = context.getCount(JobPipeline.RETIRED_AT_OTHER_KEY_COUNT);
    long startNanos = System.nanoTime();
    Map<String, OpenLoop> loops = startLoops();
    context.waitUntil(
        Units.formatDuration(duration) + " at " + rates.listings + " listings/s have passed",
        () -> System.nanoTime() - startNanos > duration.toNanos());
    loops.values().forEach(OpenLoop::stopArrivals);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Map<String, Double> totals = readTotals();

    Map<String, Number> figures = new LinkedHashMap<>();
    long droppedCount = context.getCount(NightlyWorkload.SKIPPED_DELETE_COUNT) - skippedBefore;
    for (Map.Entry<String, OpenLoop> loop : loops.entrySet()) {
      OpenLoop.Result result = loop.getValue().stop();
      droppedCount += result.droppedCount();
      if (!loop.getKey().equals("listing_pair")) {
        figures.put(
            loop.getKey() + "s_per_second", result.latencyMicros().getTotalCount() / seconds);
        figures.put(loop.getKey() + "_p99_ms", result.getP99Millis());
        figures.put(loop.getKey() + "_max_ms", result.latencyMicros().getMaxValue() / 1e3);
      }
    }
    boolean latenciesMet = addListingFigures(figures, seconds);
    totals.forEach(
        (name, total) ->
            figures.put(name, (total - totalsBefore.getOrDefault(name, 0.0)) / seconds));
    figures.put("backlog_count", context.getInspector().countPendingItems());
    figures.put(
        "backlog_age_seconds",
        getReconcilers().mapToLong(ReconcilerStatus::getBacklogAgeSeconds).max().orElse(0));
    figures.put("max_resident_gib", context.readPeakResidentGib());
    figures.put("dropped_call_count", droppedCount);
    // A file that is deleted before its copy is cheaper, so at most a tenth may be.
    boolean copiesMet =
        9 * (context.getCount(JobPipeline.RETIRED_AT_OTHER_KEY_COUNT) - retiredEarlyBefore)
            <= context.getCount(JobPipeline.RETIRED_AT_NATURAL_KEY_COUNT) - retiredBefore;
    figures.put("conditions_met", latenciesMet && copiesMet && droppedCount == 0 ? 1 : 0);
    return figures;
  }

  Map<String, OpenLoop> startLoops() {
    Map<String, OpenLoop> loops = new LinkedHashMap<>();
    loops.put(
        "listing_pair",
        startLoop(
            rates.listings / 2.0, (number, scheduledNanos) -> workload.listTwice(scheduledNanos)));
    loops.put(
        "lookup",
        startLoop(rates.lookups, (number, scheduledNanos) -> workload.lookUpFile(number)));
    loops.put(
        "create", startLoop(rates.creates, (number, scheduledNanos) -> workload.createFile()));
    loops.put(
        "delete", startLoop(rates.deletes, (number, scheduledNanos) -> workload.deleteFile()));
    loops.put("open", startLoop(rates.opens, (number, scheduledNanos) -> workload.readFile()));
    loops.put(
        "merged_listing",
        startLoop(
            rates.mergedListings, (number, scheduledNanos) -> workload.listMergedParent(number)));
    loops.put(
        "directory_change",
        startLoop(
            CHANGES_PER_SECOND, (number, scheduledNanos) -> workload.changeDirectory(number)));
    return loops;
  }

  private OpenLoop startLoop(double callsPerSecond, OpenLoop.Call call) {
    return new OpenLoop(
        context, callsPerSecond, (int) (callsPerSecond * MAX_PENDING_SECONDS) + 10, call);
  }

  /** Returns whether p99 is at most 100 ms, or 500 ms for first listings of 100,000 files. */
  private boolean addListingFigures(Map<String, Number> figures, double seconds) {
    boolean met = true;
    long listingCount = 0;
    long maxMicros = 0;
    for (Map.Entry<String, Histogram> entry : workload.latencies.takeInterval().entrySet()) {
      String name = entry.getKey();
      double p99Millis = entry.getValue().getValueAtPercentile(99) / 1e3;
      figures.put(name + "_count", entry.getValue().getTotalCount());
      figures.put(name + "_p50_ms", entry.getValue().getValueAtPercentile(50) / 1e3);
      figures.put(name + "_p99_ms", p99Millis);
      if (name.contains("listing")) {
        listingCount += entry.getValue().getTotalCount();
        maxMicros = Math.max(maxMicros, entry.getValue().getMaxValue());
        met &= p99Millis <= (name.equals("first_listing_100000") ? 500 : 100);
      } else {
        figures.put(name + "_max_ms", entry.getValue().getMaxValue() / 1e3);
      }
    }
    figures.put("listing_max_ms", maxMicros / 1e3);
    figures.put("listings_per_second", listingCount / seconds);
    context.addCount(ScenarioContext.CHECKED_LISTING_COUNT, listingCount);
    return met;
  }

  /** Returns growing totals, each under the name of its rate. */
  private Map<String, Double> readTotals() throws IOException {
    Map<String, Double> totals = new LinkedHashMap<>();
    totals.put("entries_per_second", workload.listedEntryCount.doubleValue());
    totals.put("first_listing_bytes_per_second", workload.firstListingByteCount.doubleValue());
    context.getCpuSeconds().forEach((role, seconds) -> totals.put(role + "_cpu_cores", seconds));
    context
        .getStoreRequestCounts()
        .forEach(
            (operation, count) ->
                totals.put(
                    "store_" + Ascii.toLowerCase(operation) + "_per_second", count.doubleValue()));
    totals.put(
        "pruned_tombstones_per_second",
        (double) sumOverNodes(ReconcilerStatus::getPrunedTombstoneCount));
    return totals;
  }

  private Stream<ReconcilerStatus> getReconcilers() throws IOException {
    return context.getInspector().getStatus().getNodesList().stream()
        .map(node -> node.getReconciler());
  }

  long sumOverNodes(ToLongFunction<ReconcilerStatus> figure) throws IOException {
    return getReconcilers().mapToLong(figure).sum();
  }
}
