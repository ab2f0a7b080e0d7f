package io.listguard.verification.scale;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.listguard.common.ValueType;
import io.listguard.s3api.S3Operation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code listguard bench isolation}. */
@Command(
    name = "isolation",
    description = "Measure the latency of light clients, alone and beside each greedy job.")
public final class IsolationCommand extends ScenarioCommand {
  private static final double MAX_SLOWDOWN = 3;
  private static final double ACCEPTED_P99_MILLIS = 25;
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(250);

  @Option(
      names = "--patterns",
      split = ",",
      description = "The greedy jobs: ${COMPLETION-CANDIDATES}.")
  private List<GreedyJobs.Pattern> patterns = List.of(GreedyJobs.Pattern.values());

  @Option(
      names = "--in-flight",
      description = "A greedy job's concurrent calls (200, full: 10000).")
  private @Nullable Integer inFlightCount;

  @Option(
      names = "--files",
      description = "The files of a large directory or append (2000, full: 100000).")
  private @Nullable Integer fileCount;

  @Option(names = "--duration", description = "The length of each measurement (1s, full: 15s).")
  private @Nullable Duration duration;

  @Option(names = "--warm-up", description = "An unmeasured run of each job (0s, full: 10s).")
  private @Nullable Duration warmUp;

  @Option(
      names = "--new-clients",
      description =
          "Finally, this many clients connect within --duration. Each needs a descriptor.")
  private @Nullable Integer newClientCount;

  @Option(names = "--alone", description = "Also measure each job without the light clients.")
  private boolean alone;

  @Override
  Map<String, String> getClusterSettings() {
    return GreedyJobs.CLUSTER_SETTINGS;
  }

  @Override
  void runScenario(ScenarioContext context) throws IOException {
    Duration phaseDuration = selectValue(duration, Duration.ofSeconds(1), Duration.ofSeconds(15));
    Duration warmUpDuration = selectValue(warmUp, Duration.ZERO, Duration.ofSeconds(10));
    var victims = new LightClients(context);
    var jobs =
        new GreedyJobs(
            context,
            selectValue(inFlightCount, 200, 10_000),
            selectValue(fileCount, 2000, 100_000));
    boolean allMet = true;
    for (GreedyJobs.Pattern pattern : patterns) {
      String name = ValueType.formatConstant(pattern).replace('-', '_');
      context.logProgress("running " + name);
      if (!warmUpDuration.isZero() && pattern != GreedyJobs.Pattern.APPENDS) {
        GreedyJobs.Job job = jobs.prepareJob(pattern);
        var unused = victims.measureLatency(() -> job.run(warmUpDuration));
        awaitIdleStore(context);
      }
      if (alone) {
        GreedyJobs.Job job = jobs.prepareJob(pattern);
        job.run(phaseDuration);
        job.putFigures(name + "_alone");
        awaitIdleStore(context);
      }
      GreedyJobs.Job job = jobs.prepareJob(pattern);
      LightClients.Latency quiet =
          victims.measureLatency(() -> sleepUninterruptibly(phaseDuration));
      LightClients.Latency disturbed = victims.measureLatency(() -> job.run(phaseDuration));
      context.putFigure(name + "_busy_after_replies_seconds", awaitIdleStore(context));
      job.putFigures(name);
      allMet &= reportLatencies(context, name, quiet, disturbed);
    }
    if (newClientCount != null) {
      context.logProgress("connecting " + newClientCount + " clients");
      var burst = new ClientBurst(context, newClientCount);
      LightClients.Latency quiet =
          victims.measureLatency(() -> sleepUninterruptibly(phaseDuration));
      LightClients.Latency disturbed = victims.measureLatency(() -> burst.run(phaseDuration));
      burst.putFigures("new_clients");
      allMet &= reportLatencies(context, "new_clients", quiet, disturbed);
    }
    victims.checkCreatedFiles();
    context.putFigure("conditions_met", allMet ? 1 : 0);
  }

  /** Returns whether the light clients met their limits. */
  private static boolean reportLatencies(
      ScenarioContext context,
      String name,
      LightClients.Latency quiet,
      LightClients.Latency disturbed) {
    quiet.putFigures(context, name + "_quiet");
    disturbed.putFigures(context, name + "_disturbed");
    boolean met =
        disturbed.failureCount() == 0
            && isAcceptable(quiet.listings().getP99Millis(), disturbed.listings().getP99Millis())
            && isAcceptable(quiet.creates().getP99Millis(), disturbed.creates().getP99Millis());
    context.putFigure("condition_" + name + "_met", met ? 1 : 0);
    return met;
  }

  private static boolean isAcceptable(double quietMillis, double disturbedMillis) {
    return disturbedMillis <= Math.max(MAX_SLOWDOWN * quietMillis, ACCEPTED_P99_MILLIS);
  }

  /** Returns the seconds until the store got under 10 LISTs in an interval. */
  private static double awaitIdleStore(ScenarioContext context) throws IOException {
    long[] listCount = {context.countStoreRequests(S3Operation.LIST)};
    long[] busyNanos = {0};
    long startNanos = System.nanoTime();
    sleepUninterruptibly(IDLE_INTERVAL);
    context.waitUntil(
        "the store is idle",
        IDLE_INTERVAL,
        () -> {
          long previousCount = listCount[0];
          listCount[0] = context.countStoreRequests(S3Operation.LIST);
          boolean idle = listCount[0] - previousCount < 10;
          if (!idle) {
            busyNanos[0] = System.nanoTime() - startNanos;
          }
          return idle;
        });
    return busyNanos[0] / 1e9;
  }
}
