package io.listguard.verification.scale;

import java.util.List;
import java.util.Map;

/** Derives the costs per file and per request from the rates of one measurement. */
final class CostFigures {
  private CostFigures() {}

  /**
   * Divides the whole run's work, reads included, by its creates. A figure whose rate was not
   * measured is omitted.
   */
  static void addFigures(Map<String, Number> figures) {
    double fileRate = getRate(figures, "creates");
    for (String name :
        List.of("row_writes", "log_bytes", "log_entries", "peer_messages", "allocated_bytes")) {
      putRatio(figures, name + "_per_file", getRate(figures, name), fileRate);
    }
    double storeRequestRate = getRate(figures, "store_requests");
    // Each open is one GET, which is no part of a file's life.
    putRatio(
        figures, "store_requests_per_file", storeRequestRate - getRate(figures, "opens"), fileRate);
    putRatio(figures, "index_cpu_micros_per_file", getCpuMicros(figures, "index"), fileRate);
    putRatio(
        figures, "store_cpu_micros_per_request", getCpuMicros(figures, "store"), storeRequestRate);
    putRatio(
        figures,
        "client_cpu_micros_per_call",
        getCpuMicros(figures, "client"),
        getRate(figures, "calls"));
  }

  private static double getRate(Map<String, Number> figures, String name) {
    return figures.getOrDefault(name + "_per_second", Double.NaN).doubleValue();
  }

  private static double getCpuMicros(Map<String, Number> figures, String role) {
    return 1e6 * figures.getOrDefault(role + "_cpu_cores", Double.NaN).doubleValue();
  }

  private static void putRatio(
      Map<String, Number> figures, String name, double dividend, double divisor) {
    if (Double.isFinite(dividend / divisor)) {
      figures.put(name, dividend / divisor);
    }
  }
}
