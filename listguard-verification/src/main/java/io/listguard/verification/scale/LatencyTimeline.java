package io.listguard.verification.scale;

import io.listguard.common.ValueType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** The latencies of lookups, listings, creates and deletes, by their scheduled starts. */
final class LatencyTimeline {
  private static final Duration STEP = Duration.ofMillis(500);

  /** A delete in a shared directory waits for the store's clock, also without a fault. */
  private enum Kind {
    READ,
    CREATE,
    DELETE
  }

  private final NavigableMap<Long, Map<Kind, Histogram>> stepsByIndex =
      new ConcurrentSkipListMap<>();
  private final long originNanos;

  /** Times are relative to {@code originNanos}, and may precede it. */
  LatencyTimeline(long originNanos) {
    this.originNanos = originNanos;
  }

  /** Returns {@code load} with its calls recorded here. */
  NightlyMeasurement observeLoad(NightlyMeasurement load) {
    load.workload().getLatencies().setObserver(this::recordCall);
    return new NightlyMeasurement(
        load.context(),
        load.workload(),
        () -> load.arrivals().get().stream().map(this::observeStream).toList());
  }

  private MeasuredWorkload.Arrivals observeStream(MeasuredWorkload.Arrivals stream) {
    return stream.name().equals("lookup") || stream.name().equals("create")
        ? new MeasuredWorkload.Arrivals(
            stream.name(),
            stream.perSecond(),
            stream.readCount(),
            (number, scheduledNanos) ->
                stream
                    .call()
                    .start(number, scheduledNanos)
                    .thenRun(() -> recordCall(stream.name(), scheduledNanos)))
        : stream;
  }

  private void recordCall(String name, long startNanos) {
    if (name.equals("create")) {
      recordCall(Kind.CREATE, startNanos);
    } else if (name.equals("delete_call")) {
      recordCall(Kind.DELETE, startNanos);
    } else if (name.equals("lookup") || name.contains("listing")) {
      recordCall(Kind.READ, startNanos);
    }
  }

  private void recordCall(Kind kind, long startNanos) {
    getMicros(Math.floorDiv(startNanos - originNanos, STEP.toNanos()), kind)
        .recordValue(Math.max(0, System.nanoTime() - startNanos) / 1000);
  }

  private Histogram getMicros(long stepIndex, Kind kind) {
    return stepsByIndex
        .computeIfAbsent(stepIndex, unused -> new ConcurrentHashMap<>())
        .computeIfAbsent(kind, unused -> new ConcurrentHistogram(2));
  }

  /** Reports the calls that started at least {@code offset} after the origin. */
  void putFigures(ScenarioContext context, String prefix, Duration offset) {
    for (Kind kind : Kind.values()) {
      var total = new Histogram(2);
      stepsByIndex
          .tailMap(offset.dividedBy(STEP))
          .keySet()
          .forEach(index -> total.add(getMicros(index, kind)));
      String name = prefix + "_" + ValueType.formatConstant(kind);
      context.putFigure(name + "_p99_ms", total.getValueAtPercentile(99) / 1e3);
      context.putFigure(name + "_max_ms", total.getMaxValue() / 1e3);
    }
  }

  /** Returns a heading, and one line for each step. */
  List<String> formatLines() {
    return Stream.concat(
            Stream.of("p50/p99/max ms    reads            creates            deletes"),
            stepsByIndex.keySet().stream().map(this::formatStep))
        .toList();
  }

  private String formatStep(long stepIndex) {
    var line = new StringBuilder("%+5.1f s".formatted(stepIndex * STEP.toMillis() / 1e3));
    for (Kind kind : Kind.values()) {
      Histogram micros = getMicros(stepIndex, kind);
      line.append(
          "    %5.0f%5.0f%5.0f"
              .formatted(
                  micros.getValueAtPercentile(50) / 1e3,
                  micros.getValueAtPercentile(99) / 1e3,
                  micros.getMaxValue() / 1e3));
    }
    return line.toString();
  }
}
