package io.listguard.verification.scale;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The requests that the index nodes have received from each other, by service and kind. */
record PeerTraffic(SortedMap<String, Double> requestCounts) {
  private static final Pattern SAMPLE =
      Pattern.compile(
          "^listguard_peer_requests_total\\{kind=\"([a-z-]+)\",service=\"([a-z]+)\"} (\\S+)$",
          Pattern.MULTILINE);

  static PeerTraffic parseMetrics(CharSequence text) {
    SortedMap<String, Double> counts = new TreeMap<>();
    for (Matcher sample = SAMPLE.matcher(text); sample.find(); ) {
      counts.merge(
          sample.group(2) + "_" + sample.group(1).replace('-', '_'),
          Double.parseDouble(sample.group(3)),
          Double::sum);
    }
    return new PeerTraffic(counts);
  }

  /** Adds the rates since {@code earlier}, a time in which clients made {@code readCount} reads. */
  void addFigures(
      Map<String, Number> figures, PeerTraffic earlier, double seconds, long readCount) {
    double requestCount = 0;
    double shardReadCount = 0;
    for (Map.Entry<String, Double> entry : requestCounts.entrySet()) {
      double count = entry.getValue() - earlier.requestCounts.getOrDefault(entry.getKey(), 0.0);
      if (count > 0) {
        figures.put("peer_" + entry.getKey() + "_per_second", count / seconds);
        requestCount += count;
        shardReadCount += entry.getKey().startsWith("foreground_read_") ? count : 0;
      }
    }
    // Each request has one reply.
    figures.put("peer_messages_per_second", 2 * requestCount / seconds);
    figures.put("peer_shard_requests_per_read", shardReadCount / Math.max(1, readCount));
  }
}
