package io.listguard.verification.scale;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Latency histograms by name. */
final class Latencies {
  private volatile Map<String, Histogram> histograms = new ConcurrentHashMap<>();

  void recordSince(String name, long startNanos) {
    histograms
        .computeIfAbsent(name, unused -> new ConcurrentHistogram(2))
        .recordValue(Math.max(0, System.nanoTime() - startNanos) / 1000);
  }

  /** Returns the histograms, in microseconds, and starts new ones. */
  SortedMap<String, Histogram> takeInterval() {
    Map<String, Histogram> interval = histograms;
    histograms = new ConcurrentHashMap<>();
    return new TreeMap<>(interval);
  }
}
