package io.listguard.verification.scale;

import com.google.common.collect.ImmutableMap;
import io.listguard.launcher.ClusterProcess;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** The metrics of all index nodes at one time, concatenated in Prometheus's text format. */
record NodeMetrics(String text) {
  /** The result is empty if there is no node, or if one does not answer. */
  static Optional<NodeMetrics> readFromNodes(List<ClusterProcess> nodes, String token) {
    var text = new StringBuilder();
    try {
      for (ClusterProcess node : nodes) {
        text.append(node.readMetrics(token));
      }
    } catch (IOException e) {
      return Optional.empty(); // A run may kill or pause a node.
    }
    return nodes.isEmpty() ? Optional.empty() : Optional.of(new NodeMetrics(text.toString()));
  }

  /** Returns growing totals over all nodes, by the name of their figure without its unit. */
  Map<String, Double> getTotals(int replicaCount) {
    return ImmutableMap.of(
        "row_writes", sumSamples("listguard_row_writes_total") / replicaCount,
        "log_bytes", sumSamples("listguard_log_bytes_total") / replicaCount,
        "log_entries", sumSamples("listguard_log_entries_total") / replicaCount,
        // The counter advances only when a collection empties the eden space.
        "allocated_bytes",
            sumSamples("jvm_gc_memory_allocated_bytes_total")
                + sumSamples("jvm_memory_used_bytes\\{[^}]*Eden[^}]*}"));
  }

  private double sumSamples(String seriesPattern) {
    return Pattern.compile("^" + seriesPattern + " (\\S+)$", Pattern.MULTILINE)
        .matcher(text)
        .results()
        .mapToDouble(sample -> Double.parseDouble(sample.group(1)))
        .sum();
  }
}
