package io.listguard.verification.scale;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Judges the figures of one measurement. docs/internals/benchmarks.md lists the conditions. */
final class NightlyConditions {
  private static final Pattern LISTING_P99 =
      Pattern.compile("(first|repeated|cold)_listing_(\\d+)_p99_ms");
  private static final double MAX_BACKLOG_RISE_PERCENT = 3;

  private final Map<String, Number> figures;
  private final Map<String, Boolean> results = new LinkedHashMap<>();

  /** Checks the conditions of every profile. */
  NightlyConditions(Map<String, Number> figures) {
    this.figures = figures;
    results.put("listing_latency", areListingsWithinLimits("first", "repeated"));
    results.put("no_dropped_calls", getFigure("dropped_call_count") == 0);
    // A file that is deleted before its copy is cheaper, so at most a tenth may be.
    results.put("natural_keys", getFigure("deleted_at_natural_key_percent") >= 90);
  }

  /** Checks the further conditions of {@code bench directories}. */
  void checkDirectoryLoad(double taskRate, double seconds) {
    results.put("mkdir_latency", getFigure("mkdir_p99_ms") <= 100);
    results.put("rename_latency", getFigure("rename_p99_ms") <= 100);
    results.put("rates", isRateAchieved("tasks", taskRate, 1, seconds));
    checkBacklog();
  }

  private void checkBacklog() {
    results.put("level_backlog", getFigure("backlog_rise_percent") <= MAX_BACKLOG_RISE_PERCENT);
  }

  /** Checks the further measured conditions of {@code production}. */
  void checkProductionLoad(NightlyRates required, double seconds) {
    results.put("cold_listing_latency", areListingsWithinLimits("cold"));
    results.put("lookup_latency", getFigure("lookup_p99_ms") <= 100);
    results.put("commit_latency", getFigure("authoritative_commit_p99_ms") <= 100);
    results.put("merged_commit_latency", getFigure("merged_commit_p99_ms") <= 250);
    results.put("create_latency", getFigure("create_p99_ms") <= 250);
    results.put("merged_listing_latency", getFigure("merged_listing_p99_ms") <= 250);
    results.put(
        "rates",
        isRateAchieved("listings", required.listings() / 2, 2, seconds)
            && isRateAchieved("lookups", required.lookups(), 1, seconds)
            && isRateAchieved("creates", required.creates(), 1, seconds)
            && isRateAchieved("deletes", required.deletes(), 1, seconds)
            && isRateAchieved("opens", required.opens(), 1, seconds)
            && isRateAchieved("merged_listings", required.mergedListings(), 1, seconds)
            && isRateAchieved("cold_listings", required.coldListings(), 1, seconds));
    checkBacklog();
  }

  /**
   * Checks the conditions that {@code partitions} adds, for queries of {@code directoryRate}
   * directories a second.
   */
  void checkQueries(double directoryRate, double seconds) {
    results.put(
        "query_latency",
        Stream.of("recursive", "glob")
            .allMatch(
                kind ->
                    Stream.of(100, 1000, 10_000)
                        .allMatch(size -> getFigure(kind + "_query_" + size + "_p99_ms") <= 500)));
    // A third of the directories are in queries of 10,000, which dominate the variance.
    double directoriesPerArrival = 10_000 / 3.0;
    results.put(
        "query_rate",
        isRateAchieved(
            "queried_directories",
            directoryRate / directoriesPerArrival,
            directoriesPerArrival,
            seconds));
  }

  void addResults(Map<String, Boolean> furtherResults) {
    results.putAll(furtherResults);
  }

  List<String> listFailures() {
    return results.entrySet().stream()
        .filter(result -> !result.getValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Adds one figure for each condition, and {@code conditions_met}. */
  void addFigures() {
    results.forEach((name, met) -> figures.put("condition_" + name + "_met", met ? 1 : 0));
    figures.put("conditions_met", listFailures().isEmpty() ? 1 : 0);
  }

  /** A missing figure is NaN, which fails every comparison. */
  private double getFigure(String name) {
    return figures.getOrDefault(name, Double.NaN).doubleValue();
  }

  private boolean areListingsWithinLimits(String... kinds) {
    return figures.keySet().stream()
        .map(LISTING_P99::matcher)
        .filter(name -> name.matches() && List.of(kinds).contains(name.group(1)))
        .allMatch(name -> getFigure(name.group()) <= getLimitMillis(name));
  }

  private static int getLimitMillis(Matcher name) {
    return !name.group(1).equals("repeated") && name.group(2).equals("100000") ? 500 : 100;
  }

  /** Allows 1%, and four standard deviations of the number of Poisson arrivals. */
  private boolean isRateAchieved(
      String name, double arrivalsPerSecond, double callsPerArrival, double seconds) {
    double expectedCount = arrivalsPerSecond * seconds;
    return getFigure(name + "_per_second") * seconds / callsPerArrival
        >= 0.99 * expectedCount - 4 * Math.sqrt(expectedCount);
  }
}
