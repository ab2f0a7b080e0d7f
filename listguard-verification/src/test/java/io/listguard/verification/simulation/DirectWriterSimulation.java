package io.listguard.verification.simulation;

import com.google.common.base.Preconditions;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ObjectHead;
import io.listguard.protocol.wire.Backlog;
import io.listguard.simulator.DirectAccess;
import io.listguard.simulator.LoggedRequest;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.History;
import io.listguard.verification.history.ListedEntry;
import io.listguard.verification.history.Result;
import io.listguard.verification.history.Violation;
import io.listguard.verification.simulation.RecordedCall.Kind;
import io.listguard.verification.simulation.RecordedCall.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * One run in which direct writers, clients and gateways change the same keys under faults. Its
 * history is not linearizable, so {@link VersionModel} is its specification.
 */
final class DirectWriterSimulation {
  private final SimulatedScheduler world;
  private final Parameters parameters;
  private final List<Object> trace = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final Deployment deployment;
  private final BucketHistory history;
  private final DirectWriterWorkload workload;
  private final SimulatedFaults faults;
  private final Inspector inspector;
  private final KeyClient gateway;
  private final List<RecordedCall> finalCalls = new ArrayList<>();

  DirectWriterSimulation(SimulatedScheduler world, Parameters parameters) {
    this.world = world;
    this.parameters = parameters;
    trace.add(parameters);
    deployment = Deployment.startCluster(world, parameters, this::recordRequest);
    history =
        new BucketHistory(
            world, new DirectAccess(deployment.bucket.getControl(), world), trace::add);
    workload = new DirectWriterWorkload(deployment, parameters, history, trace::add);
    faults = new SimulatedFaults(deployment, workload, parameters);
    Deployment.Client client =
        deployment.startClient(
            Inspector.CLIENT_ID, /* singleNode= */ false, Inspector.CALL_TIMEOUT);
    inspector = new Inspector(world, client.api(), new History(world::nanoTime));
    gateway = new KeyClient(deployment, client);
  }

  private void recordRequest(LoggedRequest request) {
    if (workload != null) {
      trace.add(request);
      history.addRequest(request);
      workload.interfereWith(request);
    }
  }

  Simulation.Report run(long seed) {
    try {
      Simulation.limitTaskCount(world);
      if (SeedKind.usesRetention(seed)) {
        inspector.startRetention();
      }
      new DirectWriterRaces(deployment, workload, history, parameters.lag()).runRace(seed);
      runLoad();
      if (SeedKind.usesRetention(seed)) {
        inspector.awaitExpiry();
      }
      checkFinalState(/* imported= */ false);
      if (world.getRandom().nextBoolean()) {
        importRoot();
        checkFinalState(/* imported= */ true);
      }
    } catch (RuntimeException e) {
      violations.add(new Violation(Violation.Kind.NO_PROGRESS, e.toString()));
    }
    checkHistory();
    trace.addAll(faults.getEvents());
    counts.put("tasks", world.getScheduledTaskCount());
    counts.put("faults", (long) faults.getEvents().size());
    counts.put("simulated_seconds", Duration.ofNanos(world.nanoTime()).toSeconds());
    return new Simulation.Report(seed, violations, counts, trace);
  }

  private void runLoad() {
    workload.writeInitialObjects();
    world.runFor(parameters.lag().plusMillis(1));
    for (int round = 0; round < parameters.roundCount(); round++) {
      workload.startRound();
      faults.runRound();
    }
    faults.endFaults();
    workload.stop();
    Preconditions.checkState(
        world.runUntil(workload::isIdle, Duration.ofHours(1)),
        "A call has not returned in an hour");
    deployment.bucket.awaitDelayedRequests();
    world.runFor(parameters.longestRequest().plus(parameters.lag()));
  }

  private void importRoot() {
    long startNanos = world.nanoTime();
    inspector.startImport();
    finalCalls.add(
        new RecordedCall(
            startNanos,
            world.nanoTime(),
            new RecordedCall.Request(Kind.IMPORT, false, "", "", false, null),
            Outcome.APPLIED));
  }

  private VersionChecker createChecker() {
    List<RecordedCall> calls = new ArrayList<>(workload.getCalls());
    calls.addAll(finalCalls);
    return new VersionChecker(
        history,
        new VersionModel(history, calls, parameters.lag(), parameters.shadowing()),
        new EarlyRequestModel(history, calls, parameters),
        calls,
        parameters);
  }

  private void checkFinalState(boolean imported) {
    Backlog backlog =
        inspector.awaitIdleness(
            parameters.lag().multipliedBy(4).plus(parameters.longestRequest()).plusSeconds(10));
    trace.add("Problems: " + backlog.getProblemsList());
    counts.merge(backlog.getConverged() ? "direct.converged" : "direct.problems", 1L, Long::sum);
    long startNanos = world.nanoTime();
    List<ListedEntry> entries =
        ((Result.Listed) inspector.requireAnswer(new Call.ListDirectory("/", true))).entries();
    workload.addObservation(startNanos, "the final listing", entries);
    Map<String, ObjectHead> files = new TreeMap<>();
    Set<String> unreadableKeys = new TreeSet<>();
    for (ListedEntry entry : entries) {
      String key = entry.name();
      if (!entry.isDirectory()) {
        world
            .await(gateway.readFile(key))
            .ifPresentOrElse(file -> files.put(key, file), () -> unreadableKeys.add(key));
      }
    }
    Map<String, Boolean> convergenceByPath = new TreeMap<>();
    Predicate<String> hasConverged =
        key ->
            backlog.getConverged()
                || convergenceByPath.computeIfAbsent(
                    "/" + KeyPaths.stripSlash(key), inspector::hasConverged);
    violations.addAll(
        new FinalStateChecker(
                createChecker(),
                hasConverged,
                files,
                unreadableKeys,
                inspector.listHiddenKeys(),
                imported)
            .findViolations());
  }

  /** A loss is listed first and a wrong answer second, because they cause the other violations. */
  private void checkHistory() {
    VersionChecker checker = createChecker();
    violations.addAll(
        0,
        workload.getObservations().stream()
            .flatMap(observation -> checker.checkObservation(observation).stream())
            .toList());
    violations.addAll(0, checker.checkRemovals());
    for (RecordedCall call : workload.getCalls()) {
      counts.merge(
          (call.request().gateway() ? "direct.gateway_calls." : "direct.client_calls.")
              + call.outcome().name().toLowerCase(Locale.ROOT),
          1L,
          Long::sum);
    }
    counts.put(
        "direct.writes", history.getVersions().stream().filter(ObjectVersion::direct).count());
    counts.put("direct.seeds_with_lag_alarm", Math.min(1, deployment.countLagAlarms()));
    counts.put("direct.queries", (long) workload.getObservations().size());
    counts.put("direct.removals", (long) history.getRemovals().size());
    counts.put(
        "direct.unavoidable_losses",
        checker.countUnavoidableLosses(/* violatingAdoption= */ false));
    counts.put(
        "direct.losses_in_adopted_paths",
        checker.countUnavoidableLosses(/* violatingAdoption= */ true));
    counts.put(
        "direct.mode_changes",
        workload.getCalls().stream()
            .filter(
                call -> call.request().kind().changesMode() && call.outcome() == Outcome.APPLIED)
            .count());
  }
}
