package io.listguard.verification.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.client.HistoryClient;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.TreeSnapshot;
import io.listguard.server.index.format.Table;
import io.listguard.server.testing.SimulatedProcess;
import io.listguard.verification.history.BucketChecker;
import io.listguard.verification.history.History;
import io.listguard.verification.history.Violation;
import io.listguard.verification.retention.HistoryModel;
import io.listguard.verification.retention.HistoryRun;
import io.listguard.verification.retention.HistoryWriter;
import io.listguard.verification.retention.SnapshotChecker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run with retention, undeletes and snapshots under faults, and then their expiry. */
final class HistorySimulation implements Workload, HistoryRun {

  private static final Duration RETENTION = Duration.ofDays(30);
  private static final int MAX_STEP_COUNT = 120;

  private static final String HISTORY_PREFIX = NamespacePath.HISTORY.toPrefix();

  /** After this time, a request id has expired on every node. */
  private static final Duration OUTCOME_DELAY = Deployment.HISTORY_RETENTION.multipliedBy(4);

  private final SimulatedScheduler world;
  private final Parameters parameters;
  private final RandomGenerator random;
  private final Deployment deployment;
  private final Inspector inspector;
  private final HistoryClient admin;
  private final SimulatedFaults faults;
  private final List<SimulatedProcess> clientProcesses = new ArrayList<>();
  private final List<Object> trace = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final @Nullable String retainedPath;
  private boolean stopped;
  private boolean faultsEnded;

  HistorySimulation(SimulatedScheduler world, Parameters parameters) {
    this.world = world;
    this.parameters = parameters;
    random = world.getRandom();
    retainedPath = Parameters.drawOne(random, "/", "/", "/a", null);
    trace.add(parameters);
    trace.add("Retention on " + retainedPath);
    deployment = Deployment.startCluster(world, parameters, trace::add);
    ListGuardClient client =
        deployment
            .startClient(Inspector.CLIENT_ID, /* singleNode= */ false, Inspector.CALL_TIMEOUT)
            .api();
    inspector = new Inspector(world, client, new History(world::nanoTime));
    admin = client.getHistoryClient();
    faults = new SimulatedFaults(deployment, this, parameters);
  }

  Simulation.Report run(long seed) {
    try {
      Simulation.limitTaskCount(world);
      runPhases();
    } catch (RuntimeException e) {
      violations.add(new Violation(Violation.Kind.NO_PROGRESS, e.toString()));
    }
    trace.addAll(faults.getEvents());
    counts.put("tasks", world.getScheduledTaskCount());
    counts.put("faults", (long) faults.getEvents().size());
    return new Simulation.Report(seed, violations, counts, trace);
  }

  private void runPhases() {
    // Retention also works in merged directories, and snapshots are refused there.
    boolean imported = retainedPath == null || random.nextInt(4) > 0;
    boolean usesTimes = random.nextBoolean();
    faults.setClockJumps(!usesTimes);
    var writer = new HistoryWriter(this, startClient(), prepareBucket(imported), usesTimes);
    var snapshots = new SnapshotChecker(this, writer, startClient());
    List<CompletableFuture<Void>> loops =
        List.of(
            startLoop(MAX_STEP_COUNT, () -> writer.runStep(20), 1, 20, 2000, 10_000),
            startLoop(imported ? 12 : 0, snapshots::changeSnapshots, 20, 2000, 60_000),
            startLoop(MAX_STEP_COUNT / 3, snapshots::readRandomSnapshot, 20, 20_000));
    for (int round = 0; round < parameters.roundCount(); round++) {
      faults.runRound();
    }
    faults.endFaults();
    stopped = true;
    world.await(Futures.runAll(loops, loop -> loop));
    faultsEnded = true;

    checkConvergence(writer);
    world.await(snapshots.readAllSnapshots());
    world.await(writer.checkRemovals());
    for (int i = 0; i < 10; i++) {
      world.await(writer.runStep(100));
    }
    world.await(writer.checkNamespace());
    world.await(snapshots.readAllSnapshots());
    snapshots.checkObservations();

    endHistory();
    checkNothingRetained(checkConvergence(writer));
  }

  private HistoryModel prepareBucket(boolean imported) {
    var model = new HistoryModel(retainedPath);
    model.addInitialObjects().forEach(deployment.bucket::putObject);
    world.runFor(parameters.lag().plusSeconds(5));
    if (imported) {
      inspector.startImport();
      inspector.awaitConvergence();
    }
    if (retainedPath != null) {
      world.await(admin.setRetentionAsync(retainedPath, RETENTION));
    }
    return model;
  }

  private ListGuardClient startClient() {
    Deployment.Client client =
        deployment.startClient(
            clientProcesses.size() + 1,
            random.nextBoolean(),
            Duration.ofSeconds(Parameters.drawOne(random, 9, 60, 150)));
    clientProcesses.add(client.process());
    return client.api();
  }

  private CompletableFuture<Void> startLoop(
      int maxCount, Supplier<CompletableFuture<Void>> step, Integer... maxDelaysMillis) {
    var count = new AtomicInteger();
    return Futures.repeatWhile(
        () ->
            stopped || count.incrementAndGet() > maxCount || !violations.isEmpty()
                ? completedFuture(false)
                : world
                    .sleep(Parameters.drawDuration(random, maxDelaysMillis))
                    .thenCompose(unused -> step.get())
                    .thenApply(unused -> true));
  }

  /** A restart would end a client's only sequence of calls. */
  @Override
  public void restartRandomClient() {}

  @Override
  public void pauseRandomClient(Duration duration) {
    clientProcesses.get(random.nextInt(clientProcesses.size())).pause(duration);
  }

  /** Checks that the bucket equals the namespace, apart from the retained objects. */
  private Listing checkConvergence(HistoryWriter writer) {
    deployment.bucket.awaitDelayedRequests();
    world.runFor(parameters.longestRequest().plus(parameters.lag()));
    inspector.awaitConvergence();
    world.await(writer.checkNamespace());
    Listing listing =
        world.await(inspector.client().listAsync("/", ListOptions.RECURSIVE.withEtags()));
    BucketChecker.checkObjects(
            "",
            listing,
            deployment.bucket.getControl().listTruth("").stream()
                .filter(object -> !object.key().startsWith(HISTORY_PREFIX))
                .toList())
        .ifPresent(violations::add);
    return listing;
  }

  private void endHistory() {
    for (TreeSnapshot snapshot : world.await(admin.listSnapshotsAsync("/"))) {
      world.await(admin.deleteSnapshotAsync(snapshot.getPath(), snapshot.getName()));
    }
    if (retainedPath != null) {
      world.await(admin.setRetentionAsync(retainedPath, Duration.ZERO));
    }
    world.runFor(parameters.lag().multipliedBy(3).plusSeconds(10));
  }

  private void checkNothingRetained(Listing listing) {
    List<ObjectSummary> objects = deployment.bucket.getControl().listTruth(HISTORY_PREFIX);
    if (!objects.isEmpty()) {
      addViolation("After the expiry, the bucket has " + objects);
    }
    Map<Table, Long> maxRowCounts = new EnumMap<>(Table.class);
    List.of(Table.REMOVED_ITEM, Table.DEPARTED_ENTRY, Table.FILE_LOCATION, Table.TOMBSTONE)
        .forEach(table -> maxRowCounts.put(table, 0L));
    maxRowCounts.put(Table.ENTRY, listing.getEntryCount());
    maxRowCounts.put(Table.PARENT_LINK, listing.stream().filter(ListingEntry::isDirectory).count());
    maxRowCounts.put(Table.OWNED_OBJECT, deployment.bucket.getControl().listTruth("").size() - 1L);
    maxRowCounts.forEach(
        (table, maxRowCount) -> {
          int rowCount = deployment.cluster.countRows(table);
          if (rowCount > maxRowCount) {
            addViolation("After the expiry, %s has %d rows".formatted(table, rowCount));
          }
        });
  }

  @Override
  public Scheduler getScheduler() {
    return world;
  }

  @Override
  public String resolvePath(String modelPath) {
    return modelPath;
  }

  @Override
  public boolean mayHaveFaults() {
    return !faultsEnded;
  }

  @Override
  public CompletableFuture<Boolean> awaitRequestExpiry() {
    return world.sleep(OUTCOME_DELAY).thenApply(unused -> true);
  }

  @Override
  public void addTrace(String event) {
    trace.add(world.nanoTime() + " " + event);
  }

  @Override
  public void addViolation(String message) {
    addTrace("VIOLATION " + message);
    violations.add(new Violation(Violation.Kind.HISTORY_DIFFERS, message));
  }

  @Override
  public void incrementCount(String name) {
    counts.merge("history." + name, 1L, Long::sum);
  }
}
