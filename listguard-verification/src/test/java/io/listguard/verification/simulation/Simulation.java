package io.listguard.verification.simulation;

import com.google.common.base.Preconditions;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.format.Table;
import io.listguard.simulator.LoggedRequest;
import io.listguard.verification.history.AvailabilityChecker;
import io.listguard.verification.history.BucketChecker;
import io.listguard.verification.history.History;
import io.listguard.verification.history.LinearizabilityChecker;
import io.listguard.verification.history.Operation;
import io.listguard.verification.history.RandomCalls;
import io.listguard.verification.history.Result;
import io.listguard.verification.history.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** One run: load under faults, then recovery, then the checks of G1 to G8. The seed decides all. */
final class Simulation {
  /**
   * The result of one run.
   *
   * @param counts how much the run exercised
   * @param trace the parameters, faults, calls and store requests, one per {@code toString}
   */
  record Report(
      long seed, List<Violation> violations, Map<String, Long> counts, List<Object> trace) {
    String describeFailure() {
      return "Seed %d failed: %s. Replay it with: bin/simulate --trace %d"
          .formatted(seed, violations.get(0), seed);
    }
  }

  private static final long MAX_TASK_COUNT = 20_000_000;

  private final SimulatedScheduler world;
  private final Parameters parameters;
  private final List<LoggedRequest> requests = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();
  private final History history;
  private final DirectProducer producer;
  private final Deployment deployment;
  private final PruningMonitor pruning;
  private final SimulatedWorkload workload;
  private final SimulatedFaults faults;
  private final Inspector inspector;
  private final RandomCalls calls = new RandomCalls("/");
  private final Map<String, Long> counts = new TreeMap<>();

  private Simulation(SimulatedScheduler world, Parameters parameters) {
    this.world = world;
    this.parameters = parameters;
    history = new History(world::nanoTime);
    deployment = Deployment.startCluster(world, parameters, this::recordRequest);
    producer = new DirectProducer(deployment.bucket, calls, world.getRandom());
    if (parameters.race().isEmpty()) {
      producer.writeInitialObjects(history);
    }
    pruning = new PruningMonitor(deployment, parameters.lag(), requests, producer);
    workload = new SimulatedWorkload(deployment, parameters, history, calls);
    faults = new SimulatedFaults(deployment, workload, parameters);
    inspector =
        new Inspector(
            world,
            deployment
                .startClient(Inspector.CLIENT_ID, /* singleNode= */ false, Inspector.CALL_TIMEOUT)
                .api(),
            history);
  }

  static Report runSeed(long seed) {
    return runSeed(seed, UnaryOperator.identity());
  }

  /** Runs {@code seed} with the parameters that {@code adjuster} derives from its own. */
  static Report runSeed(long seed, UnaryOperator<Parameters> adjuster) {
    var world = new SimulatedScheduler(seed);
    Parameters parameters = adjuster.apply(Parameters.drawParameters(world.getRandom(), seed));
    if (seed >= SeedKind.FIRST_HISTORY_SEED) {
      return new HistorySimulation(world, parameters).run(seed);
    }
    if (parameters.profile() == Parameters.Profile.DIRECT_WRITERS) {
      return new DirectWriterSimulation(world, parameters).run(seed);
    }
    var simulation = new Simulation(world, parameters);
    try {
      limitTaskCount(world);
      if (SeedKind.usesRetention(seed)) {
        simulation.inspector.startRetention();
      }
      simulation
          .parameters
          .race()
          .ifPresentOrElse(race -> simulation.runRace(race, seed), simulation::prepareProfile);
      simulation.runLoad();
      if (SeedKind.usesRetention(seed)) {
        simulation.inspector.awaitExpiry();
      }
      simulation.checkRecovery();
    } catch (RuntimeException e) {
      simulation.violations.add(new Violation(Violation.Kind.NO_PROGRESS, e.toString()));
    }
    simulation.checkHistory();
    return simulation.buildReport(seed);
  }

  /** Ends a livelock, in which simulated time hardly advances. */
  static void limitTaskCount(SimulatedScheduler world) {
    Preconditions.checkState(
        world.getScheduledTaskCount() < MAX_TASK_COUNT,
        "The run has scheduled over %s tasks",
        MAX_TASK_COUNT);
    world.schedule(Duration.ofMillis(500), () -> limitTaskCount(world));
  }

  private void recordRequest(LoggedRequest request) {
    requests.add(request);
    if (workload != null) {
      workload.interfereWith(request);
    }
  }

  private void runRace(Race race, long seed) {
    boolean reached =
        new RaceDriver(deployment, inspector, producer, calls, parameters.lag())
            .runRace(race, seed);
    counts.put(reached ? "races" : "races.missed." + race, 1L);
  }

  private void prepareProfile() {
    if (parameters.profile() == Parameters.Profile.MERGED) {
      world.runFor(parameters.lag());
      inspector.readBack();
      return;
    }
    // The store may not list the objects yet, so the import must wait for them.
    inspector.startImport();
    inspector.awaitConvergence();
    if (parameters.profile() == Parameters.Profile.FOREIGN_OBJECTS) {
      producer.writeForeignObjects();
      world.runFor(parameters.lag());
    } else {
      deployment.bucket.setBoundViolated(true);
    }
  }

  private void runLoad() {
    for (int round = 0; round < parameters.roundCount(); round++) {
      workload.startRound();
      faults.runRound();
    }
    workload.stop();
    faults.endFaults();
    world.await(workload.awaitCalls());
  }

  private void checkRecovery() {
    inspector.readBack();
    if (parameters.profile() == Parameters.Profile.LAG_PAST_BOUND) {
      // OutcomeResolver sees a commit only once a partition has logged its result.
      world.runFor(Duration.ofSeconds(2));
      return;
    }
    producer.removeForeignObjects().ifPresent(violations::add);
    // An upload that its client gave up on may not be listed yet.
    deployment.bucket.awaitDelayedRequests();
    world.runFor(parameters.longestRequest().plus(parameters.lag()));
    inspector.awaitConvergence();
    List<ObjectSummary> objects = producer.listCheckedObjects();
    Listing listing =
        world.await(inspector.client().listAsync("/", ListOptions.RECURSIVE.withEtags()));
    BucketChecker.checkObjects("", listing, objects).ifPresent(violations::add);
    checkRowCount(Table.TOMBSTONE, 0);
    checkRowCount(Table.ENTRY, listing.getEntryCount());
    checkRowCount(Table.PARENT_LINK, listing.stream().filter(ListingEntry::isDirectory).count());
    checkRowCount(Table.OWNED_OBJECT, deployment.bucket.getControl().listTruth("").size() - 1L);
    inspector.readBack();
  }

  private void checkRowCount(Table table, long maxRowCount) {
    int rowCount = deployment.cluster.countRows(table);
    if (rowCount > maxRowCount) {
      violations.add(
          new Violation(
              Violation.Kind.BUCKET_NOT_CONVERGED,
              "%s has %d rows; expected at most %d".formatted(table, rowCount, maxRowCount)));
    }
  }

  /** A wrong answer is listed first, because it usually causes the other violations. */
  private void checkHistory() {
    List<Operation> operations = workload.getOperations();
    violations.addAll(workload.getViolations());
    if (parameters.profile() != Parameters.Profile.LAG_PAST_BOUND) {
      violations.addAll(0, pruning.getViolations());
    }
    LinearizabilityChecker.checkHistory(deployment.outcomes.resolveOutcomes(operations))
        .ifPresent(violation -> violations.add(0, violation));
    AvailabilityChecker.checkRefusals(operations, faults.getOutages()).ifPresent(violations::add);
    operations.stream()
        .filter(operation -> operation.result().equals(new Result.Refused(ErrorCode.INTERNAL)))
        .forEach(
            operation ->
                violations.add(new Violation(Violation.Kind.NO_PROGRESS, operation.toString())));
  }

  private Report buildReport(long seed) {
    for (Operation operation : history.getOperations()) {
      if (operation.wasSent()) {
        counts.merge("calls", 1L, Long::sum);
        counts.merge("calls." + operation.result().getClass().getSimpleName(), 1L, Long::sum);
      }
    }
    counts.put("tasks", world.getScheduledTaskCount());
    counts.put("faults", (long) faults.getEvents().size());
    counts.put("prunes", (long) pruning.getPruneCount());
    counts.put("simulated_seconds", Duration.ofNanos(world.nanoTime()).toSeconds());
    List<Object> trace = new ArrayList<>(List.of(parameters));
    trace.addAll(faults.getEvents());
    trace.addAll(history.getOperations());
    trace.addAll(requests);
    return new Report(seed, violations, counts, trace);
  }
}
