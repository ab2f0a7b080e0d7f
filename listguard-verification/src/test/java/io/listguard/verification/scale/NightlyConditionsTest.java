package io.listguard.verification.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NightlyConditionsTest {
  /** Returns figures at the limit of each condition. */
  private static Map<String, Number> createFigures() {
    Map<String, Number> figures = new HashMap<>();
    List.of(
            "first_listing_10000",
            "repeated_listing_100000",
            "cold_listing_10000",
            "lookup",
            "authoritative_commit")
        .forEach(name -> figures.put(name + "_p99_ms", 100));
    List.of("create", "merged_listing", "merged_commit")
        .forEach(name -> figures.put(name + "_p99_ms", 250));
    List.of("first", "cold").forEach(kind -> figures.put(kind + "_listing_100000_p99_ms", 500));
    List.of("listings", "creates", "deletes", "opens")
        .forEach(name -> figures.put(name + "_per_second", 4950));
    figures.putAll(
        Map.of(
            "lookups_per_second", 9900,
            "merged_listings_per_second", 49,
            "cold_listings_per_second", 19.5,
            "dropped_call_count", 0,
            "deleted_at_natural_key_percent", 90,
            "backlog_rise_percent", 3));
    return figures;
  }

  private static NightlyConditions checkProduction(Map<String, Number> figures) {
    var conditions = new NightlyConditions(figures);
    conditions.checkProductionLoad(NightlyProfile.PRODUCTION.getRates(5000), 600);
    conditions.addFigures();
    return conditions;
  }

  @Test
  void figuresAtTheLimitsMeetTheConditions() {
    Map<String, Number> figures = createFigures();

    assertThat(checkProduction(figures).listFailures()).isEmpty();
    assertThat(figures).containsEntry("conditions_met", 1);
  }

  @ParameterizedTest
  @CsvSource({
    "first_listing_10000_p99_ms, 101, listing_latency, true",
    "first_listing_100000_p99_ms, 501, listing_latency, true",
    "repeated_listing_100000_p99_ms, 101, listing_latency, true",
    "dropped_call_count, 1, no_dropped_calls, true",
    "deleted_at_natural_key_percent, 89.9, natural_keys, true",
    "cold_listing_10000_p99_ms, 101, cold_listing_latency, false",
    "cold_listing_100000_p99_ms, 501, cold_listing_latency, false",
    "lookup_p99_ms, 101, lookup_latency, false",
    "authoritative_commit_p99_ms, 101, commit_latency, false",
    "merged_commit_p99_ms, 251, merged_commit_latency, false",
    "create_p99_ms, 251, create_latency, false",
    "merged_listing_p99_ms, 251, merged_listing_latency, false",
    "listings_per_second, 4900, rates, false",
    "lookups_per_second, 9800, rates, false",
    "creates_per_second, 4900, rates, false",
    "deletes_per_second, 4900, rates, false",
    "opens_per_second, 4900, rates, false",
    "merged_listings_per_second, 48, rates, false",
    "cold_listings_per_second, 18, rates, false",
    "backlog_rise_percent, 3.1, level_backlog, false"
  })
  void figurePastItsLimitFailsOneCondition(
      String figureName, double value, String condition, boolean appliesToEveryProfile) {
    Map<String, Number> figures = createFigures();
    figures.put(figureName, value);

    assertThat(new NightlyConditions(figures).listFailures())
        .hasSize(appliesToEveryProfile ? 1 : 0);
    assertThat(checkProduction(figures).listFailures()).containsExactly(condition);
    assertThat(figures)
        .containsEntry("condition_" + condition + "_met", 0)
        .containsEntry("conditions_met", 0);
  }

  @Test
  void loadFactorRaisesRequiredRates() {
    var conditions = new NightlyConditions(createFigures());

    conditions.checkProductionLoad(NightlyProfile.PRODUCTION.getRates(5000).multiplyBy(1.1), 600);

    assertThat(conditions.listFailures()).containsExactly("rates");
  }

  @ParameterizedTest
  @CsvSource({"0.2, 1, 20, 1", "1, 1, 100, 1", "2.5, 1, 250, 3", "1, 4, 100, 1", "10, 5, 200, 2"})
  void changingDirectoryReceivesAtMostTwentyChangesPerSecond(
      double loadFactor, int generatorCount, double expectedRate, int expectedDirectoryCount) {
    var generator = new LoadGenerator();
    generator.count = generatorCount;

    NightlyRates rates =
        NightlyProfile.PRODUCTION.getRates(5000).multiplyBy(loadFactor).getShare(generator);

    assertThat(rates.creates()).isCloseTo(5000 * loadFactor / generatorCount, within(1e-6));
    assertThat(rates.directoryChanges()).isCloseTo(expectedRate, within(1e-6));
    assertThat(rates.getChangingDirectoryCount()).isEqualTo(expectedDirectoryCount);
  }

  @Test
  void nodeTotalsCountRowsPerReplicaAndAllocationsOfAllNodes() {
    String node =
        """
        listguard_row_writes_total 7.0
        listguard_log_bytes_total 1.5E3
        listguard_log_entries_total 2.0
        jvm_gc_memory_allocated_bytes_total 100.0
        jvm_memory_used_bytes{area="heap",id="G1 Eden Space"} 10.0
        jvm_memory_used_bytes{area="heap",id="G1 Old Gen"} 1000.0
        """;

    assertThat(new NodeMetrics(node.repeat(6)).getTotals(3))
        .isEqualTo(
            Map.of(
                "row_writes",
                14.0,
                "log_bytes",
                3000.0,
                "log_entries",
                4.0,
                "allocated_bytes",
                660.0));
  }

  @Test
  void costsPerFileExcludeOpensAndOmitUnmeasuredRates() {
    Map<String, Number> figures =
        new HashMap<>(
            Map.of(
                "creates_per_second",
                100,
                "opens_per_second",
                50,
                "store_requests_per_second",
                450,
                "row_writes_per_second",
                300,
                "index_cpu_cores",
                0.5));

    CostFigures.addFigures(figures);

    assertThat(figures)
        .containsEntry("store_requests_per_file", 4.0)
        .containsEntry("row_writes_per_file", 3.0)
        .containsEntry("index_cpu_micros_per_file", 5000.0)
        .doesNotContainKeys("log_bytes_per_file", "store_cpu_micros_per_request");
  }

  @Property(seed = "1")
  void trendSeparatesGrowthFromOscillation(@ForAll @IntRange(min = -1000, max = 1000) int slope) {
    var trend = new BacklogTrend();
    for (int seconds = 0; seconds <= 600; seconds += 10) {
      trend.addSample(seconds, 3_000_000 + slope * (seconds - 300L) + seconds % 20 * 10_000L);
    }

    assertThat(trend.getSlopePerSecond()).isCloseTo(slope, within(1e-6));
    assertThat(trend.getRisePercent()).isCloseTo(100 * slope * 600 / 3.05e6, within(0.01));
  }

  @Property(seed = "1")
  void peerTrafficSumsNodesAndCountsOnlyForegroundReads(
      @ForAll @IntRange(min = 1, max = 100_000_000) int count) {
    String line =
        "listguard_peer_requests_total{kind=\"%s\",service=\"%s\"} " + (double) count + "\n";
    String node =
        "# TYPE listguard_peer_requests_total counter\n"
            + line.formatted("read-shard", "foreground")
            + line.formatted("read-rows", "background")
            + line.formatted("write", "foreground");
    Map<String, Number> figures = new HashMap<>();

    PeerTraffic.parseMetrics(node.repeat(3))
        .addFigures(figures, PeerTraffic.parseMetrics(node), 2, count);

    assertThat(figures)
        .containsEntry("peer_background_read_rows_per_second", (double) count)
        .containsEntry("peer_messages_per_second", 6.0 * count)
        .containsEntry("peer_shard_requests_per_read", 2.0);
  }
}
