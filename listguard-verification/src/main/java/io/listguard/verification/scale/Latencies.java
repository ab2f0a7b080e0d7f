package io.listguard.verification.scale;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjLongConsumer;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Latency histograms by name. */
final class Latencies {
  private volatile Map<String, Histogram> histograms = new ConcurrentHashMap<>();

  private final RateSchedule schedule;
  private volatile ObjLongConsumer<String> observer = (name, startNanos) -> {};
  private volatile long intervalStartNanos = System.nanoTime();

  /**
   * A call that {@code schedule} exempts is recorded under its name with the prefix {@code burst_}.
   */
  Latencies(RateSchedule schedule) {
    this.schedule = schedule;
  }

  RateSchedule getSchedule() {
    return schedule;
  }

  /** {@code observer} gets the name and the start of each later call, when that ends. */
  void setObserver(ObjLongConsumer<String> observer) {
    this.observer = observer;
  }

  void recordSince(String name, long startNanos) {
    observer.accept(name, startNanos);
    histograms
        .computeIfAbsent(
            schedule.isExempt(startNanos - intervalStartNanos) ? "burst_" + name : name,
            unused -> new ConcurrentHistogram(2))
        .recordValue(Math.max(0, System.nanoTime() - startNanos) / 1000);
  }

  /** Returns the histograms, in microseconds, and starts new ones. */
  SortedMap<String, Histogram> takeInterval() {
    Map<String, Histogram> interval = histograms;
    histograms = new ConcurrentHashMap<>();
    intervalStartNanos = System.nanoTime();
    return new TreeMap<>(interval);
  }
}
