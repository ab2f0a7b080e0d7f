package io.listguard.verification.scale;

import com.google.common.base.Ascii;
import io.listguard.common.Units;
import io.listguard.protocol.wire.ReconcilerStatus;
import io.listguard.server.NodeSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Runs the workload at fixed rates for a fixed time, and computes its figures. */
record NightlyMeasurement(
    ScenarioContext context,
    MeasuredWorkload workload,
    Supplier<List<MeasuredWorkload.Arrivals>> arrivals) {
  private static final int BACKLOG_SAMPLE_SECONDS = 10;

  /** These record their latencies by size class. */
  private static final Set<String> CLASSIFIED_STREAMS =
      Set.of("listing_pair", "cold_listing", "query");

  /** An arrival is dropped if this many seconds of arrivals are in flight. */
  private static final int MAX_PENDING_SECONDS = 6;

  NightlyMeasurement(ScenarioContext context, JobWorkload workload, NightlyRates rates) {
    this(context, workload, () -> workload.listArrivals(rates));
  }

  /** Returns the figures. */
  Map<String, Number> run(Duration duration) throws IOException {
    context.getBarrier().waitForAll();

    var backlog = new BacklogTrend();
    backlog.addSample(0, context.getInspector().countPendingItems());
    Optional<NodeMetrics> metricsBefore = context.readNodeMetrics();
    Map<String, Double> totalsBefore = readTotals();
    long skippedBefore = context.getCount(NightlyWorkload.SKIPPED_DELETE_COUNT);
    long retiredBefore = context.getCount(JobPipeline.RETIRED_AT_NATURAL_KEY_COUNT);
    long retiredEarlyBefore = context.getCount(JobPipeline.RETIRED_AT_OTHER_KEY_COUNT);
    List<MeasuredWorkload.Arrivals> streams = arrivals.get();
    workload.getLatencies().takeInterval();
    long startNanos = System.nanoTime();
    Map<String, OpenLoop> loops = startLoops(streams);
    sampleBacklog(backlog, startNanos, duration);
    loops.values().forEach(OpenLoop::stopArrivals);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Map<String, Double> totals = readTotals();
    Optional<NodeMetrics> metrics = context.readNodeMetrics();

    Map<String, Number> figures = new LinkedHashMap<>();
    long droppedCount = context.getCount(NightlyWorkload.SKIPPED_DELETE_COUNT) - skippedBefore;
    double readCount = 0;
    double callCount = 0;
    for (MeasuredWorkload.Arrivals stream : streams) {
      OpenLoop.Result result = Objects.requireNonNull(loops.get(stream.name())).stop();
      droppedCount += result.droppedCount();
      readCount += stream.readCount() * result.getCompletedCount();
      callCount += Math.max(1, stream.readCount()) * result.getCompletedCount();
      addStreamFigures(figures, stream.name(), result, seconds);
    }
    addLatencyFigures(figures, seconds);
    totals.forEach(
        (name, total) ->
            figures.merge(
                name,
                (total - totalsBefore.getOrDefault(name, 0.0)) / seconds,
                (first, second) -> first.doubleValue() + second.doubleValue()));
    figures.put("calls_per_second", callCount / seconds);
    if (metrics.isPresent() && metricsBefore.isPresent()) {
      PeerTraffic.parseMetrics(metrics.get().text())
          .addFigures(
              figures,
              PeerTraffic.parseMetrics(metricsBefore.get().text()),
              seconds,
              (long) readCount);
      int replicaCount = context.getIndexNode(0).getSettings().get(NodeSettings.REPLICA_COUNT);
      Map<String, Double> nodeTotalsBefore = metricsBefore.get().getTotals(replicaCount);
      metrics
          .get()
          .getTotals(replicaCount)
          .forEach(
              (name, total) ->
                  figures.put(
                      name + "_per_second",
                      (total - nodeTotalsBefore.getOrDefault(name, 0.0)) / seconds));
    }
    CostFigures.addFigures(figures);
    long backlogCount = context.getInspector().countPendingItems();
    backlog.addSample(seconds, backlogCount);
    figures.put("backlog_count", backlogCount);
    figures.put("backlog_slope_per_second", backlog.getSlopePerSecond());
    figures.put("backlog_rise_percent", backlog.getRisePercent());
    figures.put(
        "backlog_age_seconds",
        getReconcilers().mapToLong(ReconcilerStatus::getBacklogAgeSeconds).max().orElse(0));
    figures.put("max_resident_gib", context.readPeakResidentGib());
    figures.put("dropped_call_count", droppedCount);
    long naturalCount = context.getCount(JobPipeline.RETIRED_AT_NATURAL_KEY_COUNT) - retiredBefore;
    long otherCount = context.getCount(JobPipeline.RETIRED_AT_OTHER_KEY_COUNT) - retiredEarlyBefore;
    figures.put(
        "deleted_at_natural_key_percent",
        otherCount == 0 ? 100 : 100.0 * naturalCount / (naturalCount + otherCount));
    return figures;
  }

  /** Returns when {@code duration} has passed. */
  private void sampleBacklog(BacklogTrend backlog, long startNanos, Duration duration)
      throws IOException {
    var nextSampleSeconds = new AtomicLong(BACKLOG_SAMPLE_SECONDS);
    context.waitUntil(
        Units.formatDuration(duration) + " of load have passed",
        () -> {
          long elapsedNanos = System.nanoTime() - startNanos;
          if (elapsedNanos > duration.toNanos()) {
            return true;
          }
          if (elapsedNanos / 1e9 >= nextSampleSeconds.get()) {
            backlog.addSample(elapsedNanos / 1e9, context.getInspector().countPendingItems());
            nextSampleSeconds.addAndGet(BACKLOG_SAMPLE_SECONDS);
          }
          return false;
        });
  }

  Map<String, OpenLoop> startLoops(List<MeasuredWorkload.Arrivals> streams) {
    Map<String, OpenLoop> loops = new LinkedHashMap<>();
    for (MeasuredWorkload.Arrivals stream : streams) {
      loops.put(
          stream.name(),
          new OpenLoop(
              context,
              context.getClientLoops().getLoops(),
              workload.getLatencies().getSchedule(),
              stream.perSecond(),
              (int) (stream.perSecond() * MAX_PENDING_SECONDS) + 10,
              stream.call()));
    }
    return loops;
  }

  private static void addStreamFigures(
      Map<String, Number> figures, String name, OpenLoop.Result result, double seconds) {
    if (!name.equals("listing_pair") && !name.equals("query")) {
      figures.put(name + "s_per_second", result.getCompletedCount() / seconds);
    }
    if (result.droppedCount() > 0) {
      figures.put(name + "_dropped_count", result.droppedCount());
    }
    if (!CLASSIFIED_STREAMS.contains(name)) {
      figures.put(name + "_p99_ms", result.getP99Millis());
      figures.put(name + "_max_ms", result.latencyMicros().getMaxValue() / 1e3);
      if (result.burstLatencyMicros().getTotalCount() > 0) {
        figures.put(
            "burst_" + name + "_p99_ms",
            result.burstLatencyMicros().getValueAtPercentile(99) / 1e3);
      }
    }
  }

  private void addLatencyFigures(Map<String, Number> figures, double seconds) {
    long listingCount = 0;
    long maxMicros = 0;
    for (Map.Entry<String, Histogram> entry : workload.getLatencies().takeInterval().entrySet()) {
      String name = entry.getKey();
      figures.put(name + "_count", entry.getValue().getTotalCount());
      figures.put(name + "_p50_ms", entry.getValue().getValueAtPercentile(50) / 1e3);
      figures.put(name + "_p99_ms", entry.getValue().getValueAtPercentile(99) / 1e3);
      if (name.contains("listing") && !name.contains(ImportedTables.LATENCY_PREFIX)) {
        listingCount += entry.getValue().getTotalCount();
        maxMicros = Math.max(maxMicros, entry.getValue().getMaxValue());
      } else {
        figures.put(name + "_max_ms", entry.getValue().getMaxValue() / 1e3);
      }
    }
    figures.put("listing_max_ms", maxMicros / 1e3);
    figures.put("listings_per_second", listingCount / seconds);
    context.addCount(ScenarioContext.CHECKED_LISTING_COUNT, listingCount);
  }

  /** Returns growing totals, each under the name of its rate. */
  private Map<String, Double> readTotals() throws IOException {
    Map<String, Double> totals = new LinkedHashMap<>(workload.readTotals());
    context.getCpuSeconds().forEach((role, seconds) -> totals.put(role + "_cpu_cores", seconds));
    context
        .getStoreRequestCounts()
        .forEach(
            (operation, count) -> {
              totals.put(
                  "store_" + Ascii.toLowerCase(operation) + "_per_second", count.doubleValue());
              totals.merge("store_requests_per_second", count.doubleValue(), Double::sum);
            });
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
