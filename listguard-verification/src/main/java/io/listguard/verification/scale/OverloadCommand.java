package io.listguard.verification.scale;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.listguard.client.ListGuardClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code listguard bench overload}. */
@Command(
    name = "overload",
    description =
        "Offer three times the capacity and then half of it, and measure goodput and recovery.")
public final class OverloadCommand extends ScenarioCommand {
  private static final int OVERLOAD_FACTOR = 3;
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(2);
  private static final int CLIENT_COUNT = 60;
  private static final int MAX_IN_FLIGHT_COUNT = 2_000_000;
  private static final long MAX_RECOVERED_LATENCY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final double MIN_GOODPUT_PERCENT = 90;

  /** More shows that too few calls were in flight to find the capacity. */
  private static final double MAX_GOODPUT_PERCENT = 130;

  private static final double MAX_RECOVERY_SECONDS = 3;

  @Option(names = "--pattern", description = "The kind of call, as in `bench isolation`.")
  private GreedyJobs.Pattern pattern = GreedyJobs.Pattern.MERGED_LISTINGS;

  @Option(
      names = "--duration",
      description = "The length of the overload (2s, full: 60s). Each other phase takes a third.")
  private @Nullable Duration duration;

  @Option(
      names = "--in-flight",
      description = "The concurrent calls that find the capacity (60, full: 600).")
  private @Nullable Integer inFlightCount;

  @Override
  Map<String, String> getClusterSettings() {
    return GreedyJobs.CLUSTER_SETTINGS;
  }

  @Override
  Optional<String> findUsageError() {
    return pattern == GreedyJobs.Pattern.APPENDS
        ? Optional.of("--pattern APPENDS is one burst, and has no rate")
        : Optional.empty();
  }

  @Override
  void runScenario(ScenarioContext context) {
    Duration overloadDuration =
        selectValue(duration, Duration.ofSeconds(2), Duration.ofSeconds(60));
    Duration phaseDuration = overloadDuration.dividedBy(3);
    int concurrency = selectValue(inFlightCount, 60, 600);
    var jobs = new GreedyJobs(context, concurrency, selectValue(null, 2000, 100_000));
    double capacity = 0;
    for (String phase : List.of("warming up", "measuring the capacity")) {
      context.logProgress(phase);
      GreedyJobs.Job job =
          jobs.createJob(
              jobs.connectClients(CLIENT_COUNT, ""), concurrency, jobs.createCall(pattern));
      job.run(phaseDuration);
      capacity = job.getCallsPerSecond();
    }
    List<ListGuardClient> clients = jobs.connectClients(CLIENT_COUNT, "");
    var overload = new Phase(context, clients, jobs.createCall(pattern));
    var recovery = new Phase(context, clients, jobs.createCall(pattern));
    context.logProgress("offering %.0f calls a second".formatted(OVERLOAD_FACTOR * capacity));
    OpenLoop overloadCalls = overload.runCalls(OVERLOAD_FACTOR * capacity, overloadDuration);
    double goodputPercent =
        100e3 * overload.successCount.get() / overloadDuration.toMillis() / capacity;
    OpenLoop recoveryCalls = recovery.runCalls(capacity / 2, phaseDuration);
    recoveryCalls.stop();
    long offeredCount = overloadCalls.stop().getCompletedCount();
    double recoverySeconds = recovery.lastSlowStartNanos.get() / 1e9;
    context.putFigure("capacity_per_second", capacity);
    context.putFigure("offered_per_second", 1e3 * offeredCount / overloadDuration.toMillis());
    context.putFigure("goodput_percent", goodputPercent);
    context.putFigure("overload_failure_count", overload.failureCount.get());
    context.putFigure("recovery_failure_count", recovery.failureCount.get());
    context.putFigure("recovery_seconds", recoverySeconds);
    context.putFigure(
        "conditions_met",
        goodputPercent >= MIN_GOODPUT_PERCENT
                && goodputPercent <= MAX_GOODPUT_PERCENT
                && recoverySeconds <= MAX_RECOVERY_SECONDS
            ? 1
            : 0);
  }

  /** Open-loop calls at one rate. */
  private static final class Phase {
    final AtomicInteger successCount = new AtomicInteger();
    final AtomicInteger failureCount = new AtomicInteger();

    /** From the phase's start to that of its last call that failed or took over a second. */
    final LongAccumulator lastSlowStartNanos = new LongAccumulator(Math::max, 0);

    private final LongAccumulator maxLatencyNanos = new LongAccumulator(Math::max, 0);
    private final ScenarioContext context;
    private final List<ListGuardClient> clients;
    private final GreedyJobs.Call call;

    Phase(ScenarioContext context, List<ListGuardClient> clients, GreedyJobs.Call call) {
      this.context = context;
      this.clients = clients;
      this.call = call;
    }

    /** Returns without waiting for the calls in flight. */
    OpenLoop runCalls(double callsPerSecond, Duration duration) {
      long phaseStartNanos = System.nanoTime();
      var calls =
          new OpenLoop(
              context,
              callsPerSecond,
              MAX_IN_FLIGHT_COUNT,
              number -> startCall(number, phaseStartNanos));
      for (long leftNanos = duration.toNanos();
          leftNanos > 0;
          leftNanos = phaseStartNanos + duration.toNanos() - System.nanoTime()) {
        logInterval(Duration.ofNanos(Math.min(leftNanos, LOG_INTERVAL.toNanos())));
      }
      calls.stopArrivals();
      return calls;
    }

    private void logInterval(Duration interval) {
      int previousSuccessCount = successCount.get();
      int previousFailureCount = failureCount.get();
      sleepUninterruptibly(interval);
      context.logProgress(
          "%d calls succeeded in at most %d ms, and %d failed"
              .formatted(
                  successCount.get() - previousSuccessCount,
                  maxLatencyNanos.getThenReset() / 1_000_000,
                  failureCount.get() - previousFailureCount));
    }

    private CompletableFuture<Void> startCall(int number, long phaseStartNanos) {
      long startNanos = System.nanoTime();
      return LightClients.countFailure(
          call.start(clients.get(number % clients.size()), number)
              .thenRun(
                  () -> {
                    successCount.incrementAndGet();
                    maxLatencyNanos.accumulate(System.nanoTime() - startNanos);
                  })
              .whenComplete(
                  (unused, failure) -> {
                    if (failure != null
                        || System.nanoTime() - startNanos > MAX_RECOVERED_LATENCY_NANOS) {
                      lastSlowStartNanos.accumulate(startNanos - phaseStartNanos);
                    }
                  }),
          failureCount);
    }
  }
}
