package io.listguard.verification.scale;

import com.google.common.base.Joiner;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.launcher.ClusterProcess;
import io.listguard.protocol.wire.NodeStatus;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Scanner;
import java.util.concurrent.TimeUnit;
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
  private long maxResidentKib;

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
    row.put(
        "backlog_count",
        nodes.stream()
            .mapToLong(node -> node.getReconciler().getBacklog().getPendingCount())
            .sum());
    row.put(
        "backlog_age_seconds",
        nodes.stream()
            .mapToLong(node -> node.getReconciler().getBacklogAgeSeconds())
            .max()
            .orElse(0));
    OptionalLong tombstoneCount = context.getInspector().countTombstones();
    row.put("tombstone_count", tombstoneCount.isPresent() ? tombstoneCount.getAsLong() : "NaN");
    long residentKib = context.readMaxIndexMemoryKib("VmRSS:");
    long diskKib = 0;
    for (NodeStatus node : nodes) {
      ClusterProcess process = context.getIndexNode(node.getNodeId());

      diskKib = Math.max(diskKib, readDiskKib(process));
    }
    maxResidentKib = Math.max(maxResidentKib, residentKib);
    row.put("resident_mib", residentKib / 1024);
    row.put("disk_mib", diskKib / 1024);
    if (lastNanos == startNanos) {
      output.write(String.join(",", row.keySet()) + "\n");
    }
    output.append(Joiner.on(',').join(row.values())).append('\n').flush();
    lastNanos = nowNanos;
    return listings;
  }

  /** {@code du} counts the hard links of checkpoints once, and tolerates files that vanish. */
  private static long readDiskKib(ClusterProcess process) throws IOException {
    Process du =
        new ProcessBuilder("du", "-sk", "--", process.getDataDirectory().toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (var usage = new Scanner(du.getInputStream(), StandardCharsets.UTF_8)) {
      return usage.nextLong();
    }
  }

  double getMaxResidentGib() {
    return maxResidentKib / (1024.0 * 1024);
  }
}
