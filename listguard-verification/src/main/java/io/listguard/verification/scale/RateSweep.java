package io.listguard.verification.scale;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;

/** Measures one kind of call at several open-loop rates, after a warm-up at the first. */
record RateSweep(ScenarioContext context, Duration warmUp, Duration duration) {
  /** One thread starts no more calls a second than this, so that it does not limit the rate. */
  private static final int MAX_RATE_PER_THREAD = 20_000;

  /** The calls at one rate. */
  interface Step {
    CompletableFuture<Void> startCall();

    /** Runs after the last call has ended. */
    default void checkResult() throws IOException {}
  }

  interface StepFactory {
    Step createStep() throws IOException;
  }

  /**
   * {@code rates} are those of all generators together. An arrival is dropped while {@code
   * callerCount} calls of this generator are in flight.
   */
  void measureRates(String name, List<Integer> rates, int callerCount, StepFactory steps)
      throws IOException {
    if (!warmUp.isZero()) {
      context.logProgress("warming up for " + name);
      runStep(steps.createStep(), rates.get(0), callerCount, warmUp);
    }
    for (int rate : rates) {
      Map<String, Number> figures = runStep(steps.createStep(), rate, callerCount, duration);
      figures.forEach((key, value) -> context.putFigure(name + "_at_" + rate + "_" + key, value));
      context.logProgress(
          "%s at %d/s: reached %.0f/s with a p99 of %.1f ms"
              .formatted(
                  name,
                  rate,
                  requireNonNull(figures.get("per_second")).doubleValue(),
                  requireNonNull(figures.get("p99_ms")).doubleValue()));
    }
  }

  @CanIgnoreReturnValue
  private Map<String, Number> runStep(
      Step step, int totalRate, int callerCount, Duration stepDuration) throws IOException {
    context.getBarrier().waitForAll();
    int rate = context.getGenerator().getShare(totalRate);
    int loopCount = Math.min(callerCount, (rate - 1) / MAX_RATE_PER_THREAD + 1);
    Map<String, Double> cpuSecondsBefore = context.getCpuSeconds();
    long startNanos = System.nanoTime();
    List<OpenLoop> loops = new ArrayList<>();
    for (int i = 0; i < loopCount; i++) {
      loops.add(
          new OpenLoop(
              context,
              (double) rate / loopCount,
              callerCount / loopCount,
              unused -> step.startCall()));
    }
    sleepUninterruptibly(stepDuration);
    loops.forEach(OpenLoop::stopArrivals);
    var latencyMicros = new Histogram(3);
    long droppedCount = 0;
    for (OpenLoop loop : loops) {
      OpenLoop.Result result = loop.stop();
      latencyMicros.add(result.latencyMicros());
      droppedCount += result.droppedCount();
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    var total =
        new OpenLoop.Result(
            latencyMicros,
            /* burstLatencyMicros= */ new Histogram(3),
            droppedCount,
            latencyMicros.getTotalCount() / seconds);
    Map<String, Number> figures = new LinkedHashMap<>();
    figures.put("per_second", total.callsPerSecond());
    figures.put("p50_ms", latencyMicros.getValueAtPercentile(50) / 1e3);
    figures.put("p99_ms", total.getP99Millis());
    figures.put("max_ms", latencyMicros.getMaxValue() / 1e3);
    figures.put("dropped_count", droppedCount);
    context
        .getCpuSeconds()
        .forEach(
            (role, cpuSeconds) ->
                figures.put(
                    role + "_cpu_cores",
                    (cpuSeconds - cpuSecondsBefore.getOrDefault(role, 0.0)) / seconds));
    // A check would disturb the generators that are still measuring.
    context.getBarrier().waitForAll();
    step.checkResult();
    return figures;
  }
}
