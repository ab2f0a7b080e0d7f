package io.listguard.verification.scale;

import com.google.common.base.Joiner;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.ResourceUsage;
import java.io.IOException;
import java.io.Writer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;

/**
 * Writes one CSV row per sample of a night: rates and latency since the last, and current sizes.
 */
final class NightTimeline {
  private static final List<String> LOOP_NAMES = List.of("create", "delete", "lookup", "open");

  private final ScenarioContext context;
  private final NightlyWorkload workload;
  private final Writer output;
  private final Map<String, Long> lastCounts = new HashMap<>();
  private final long startNanos = System.nanoTime();
  private long lastNanos = startNanos;

  NightTimeline(ScenarioContext context, NightlyWorkload workload, Writer output) {
    this.context = context;
    this.workload = workload;
    this.output = output;
  }

  /** Returns the latencies of the listings since the last sample, in microseconds. */
  @CanIgnoreReturnValue
  Histogram writeSample(Map<String, OpenLoop> loops) throws IOException {
    long nowNanos = System.nanoTime();
    double seconds = (nowNanos - lastNanos) / 1e9;
    var listings = new Histogram(2);
    workload
        .latencies
        .takeInterval()
        .forEach(
            (name, histogram) -> {
              if (name.contains("listing")) {
                listings.add(histogram);
              }
            });
    Map<String, Object> row = new LinkedHashMap<>();
    row.put("seconds", TimeUnit.NANOSECONDS.toSeconds(nowNanos - startNanos));
    for (String name : LOOP_NAMES) {
      long last = lastCounts.getOrDefault(name, 0L);
      OpenLoop loop = loops.get(name);
      long count = loop == null ? last : loop.getCompletedCount();
      lastCounts.put(name, count);
      row.put(name + "s_per_second", Math.round((count - last) / seconds));
    }
    row.put("listings_per_second", Math.round(listings.getTotalCount() / seconds));
    row.put("listing_p99_ms", listings.getValueAtPercentile(99) / 1000);
    List<NodeStatus> nodes = context.getInspector().getStatus().getNodesList();
    row.put("backlog_count", context.getInspector().countPendingItems());
    row.put(
        "backlog_age_seconds",
        nodes.stream()
            .mapToLong(node -> node.getReconciler().getBacklogAgeSeconds())
            .max()
            .orElse(0));
    row.put("running_node_count", nodes.stream().filter(NodeStatus::hasResources).count());
    row.put("resident_mib", findMaxMebibytes(nodes, ResourceUsage::getResidentBytes));
    row.put("disk_mib", findMaxMebibytes(nodes, ResourceUsage::getDiskBytes));
    // The count scans the index, so one generator takes it for all.
    OptionalLong tombstoneCount =
        context.getGenerator().number == 1
            ? context.getInspector().countTombstones()
            : OptionalLong.empty();
    row.put("tombstone_count", tombstoneCount.isPresent() ? tombstoneCount.getAsLong() : "");
    if (lastNanos == startNanos) {
      output.write(String.join(",", row.keySet()) + "\n");
    }
    output.append(Joiner.on(',').join(row.values())).append('\n').flush();
    lastNanos = nowNanos;
    return listings;
  }

  private static long findMaxMebibytes(
      List<NodeStatus> nodes, ToLongFunction<ResourceUsage> byteCount) {
    return nodes.stream().map(NodeStatus::getResources).mapToLong(byteCount).max().orElse(0) >> 20;
  }
}
