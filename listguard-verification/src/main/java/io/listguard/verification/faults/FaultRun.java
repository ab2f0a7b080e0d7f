package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Splitter;
import io.listguard.client.ClientBuilder;
import io.listguard.client.ListGuardClient;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.UploadPage.PendingUpload;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.simulator.LoggedRequest;
import io.listguard.verification.history.PruningChecker;
import io.listguard.verification.history.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs the workload while faults are injected, then checks the histories and the final state. */
final class FaultRun implements AutoCloseable {
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_EXTENSION = Duration.ofMinutes(3);
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(5);
  private static final int CONVERGENCE_LAG_BOUNDS = 30;
  private static final Duration PINNED_CLIENT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(20);
  private static final int FAILOVER_CLIENT_COUNT = 24;

  /** A run that is short of a minimum continues for up to {@link #MAX_EXTENSION}. */
  record Length(Duration duration, long minOperationCount, long minFaultCount) {}

  /** Injects one round of faults, and returns when they have been removed. */
  interface FaultSource {
    void runRound(RunDirectory directory) throws IOException;
  }

  private final List<Consumer<Workload>> workerStarters = new ArrayList<>();
  private final List<String> requiredCountNames = new ArrayList<>();
  private final List<String> excludedPaths = new ArrayList<>();
  private final List<ListGuardClient> clients = new ArrayList<>();
  private final Map<String, String> environment;
  private final ClusterInspector inspector;
  private final ObjectStore clientStore;
  private final Findings findings;
  private final PruningProbe probe;
  private final Duration lagBound;
  private final RunDirectory directory;

  FaultRun(Map<String, String> environment, Findings findings) throws IOException {
    this.findings = findings;
    inspector = new ClusterInspector(environment);
    probe = new PruningProbe(inspector, findings);
    clientStore = new S3ObjectStore(S3Config.fromEnvironment(environment));
    this.environment = environment;
    for (int i = 0; i < FAILOVER_CLIENT_COUNT; i++) {
      clients.add(configureClient().build());
    }
    lagBound = Duration.ofMillis(inspector.getStatus().getLagBoundMillis());
    directory = new RunDirectory(clients, inspector, lagBound.plus(getLongestRequest()), findings);
  }

  /**
   * Adds clients that keep asking a stale node, and whose short timeout leaves outcomes unknown.
   */
  void addPinnedClients() {
    String endpoints = Objects.requireNonNull(environment.get("LISTGUARD_ENDPOINTS"));
    for (String endpoint : Splitter.on(',').split(endpoints)) {
      clients.add(
          configureClient().fixedEndpoints(endpoint).timeout(PINNED_CLIENT_TIMEOUT).build());
    }
  }

  private ClientBuilder configureClient() {
    return ListGuardClient.builder()
        .environment(environment)
        .store(clientStore)
        .storeTimeout(STORE_TIMEOUT);
  }

  /** Returns a random one of the clients that fail over. */
  ListGuardClient pickClient() {
    return clients.get(ThreadLocalRandom.current().nextInt(FAILOVER_CLIENT_COUNT));
  }

  ClusterInspector getInspector() {
    return inspector;
  }

  Map<String, String> getEnvironment() {
    return environment;
  }

  Findings getFindings() {
    return findings;
  }

  Duration getLagBound() {
    return lagBound;
  }

  /** Assumes that the store's longest request is at most a second above its lag bound. */
  Duration getLongestRequest() {
    return lagBound.plusSeconds(1);
  }

  Duration getConvergenceTimeout() {
    return CONVERGENCE_TIMEOUT.plus(lagBound.multipliedBy(CONVERGENCE_LAG_BOUNDS));
  }

  /** {@code starter} adds workers to the workload of {@link #runWorkload}. */
  void addWorkers(Consumer<Workload> starter) {
    workerStarters.add(starter);
  }

  /** Makes 1 the minimum of a count, which extends the run like the minimums of its length. */
  void requireCount(String name) {
    requiredCountNames.add(name);
  }

  /** Leaves the objects under {@code path} to the caller's check, because some may be hidden. */
  void excludeFromBucketCheck(String path) {
    excludedPaths.add(path);
  }

  Workload createWorkload() {
    return new Workload(directory, findings, lagBound);
  }

  void runWorkload(int workerCount, Length length, FaultSource faults) throws IOException {
    Workload workload = createWorkload();
    workload.startWorkers(workerCount, probe);
    workerStarters.forEach(starter -> starter.accept(workload));
    try {
      long deadlineNanos = System.nanoTime() + length.duration().toNanos();
      while (findings.getViolations().isEmpty()
          && System.nanoTime() < deadlineNanos + MAX_EXTENSION.toNanos()
          && (System.nanoTime() < deadlineNanos
              || findings.getCount(Findings.FAULT_COUNT) < length.minFaultCount()
              || requiredCountNames.stream().anyMatch(name -> findings.getCount(name) == 0)
              || workload.countAnswers() < length.minOperationCount())) {
        sleepUninterruptibly(ROUND_INTERVAL);
        runRound(faults);
      }
      workload.stopWorkers();
      requiredCountNames.forEach(name -> findings.requireCount(name, 1));
      findings.logEvent("waiting for the bucket to converge");
      checkBucket();
      findings.logEvent("reading every remaining file");
      workload.readBackSubtrees(workerCount);
      directory.checkAbsentNames();
      inspector.checkReplicas().ifPresent(findings::addViolation);
    } finally {
      workload.checkRemainingSubtrees();
    }
  }

  /** A failure becomes a violation, so that the workers stop before their histories are checked. */
  void runRound(FaultSource faults) {
    try {
      faults.runRound(directory);
      inspector.checkReplicas().ifPresent(findings::addViolation);
    } catch (IOException | CompletionException e) {
      findings.addFailure(e);
    }
  }

  /** Stops the store, and checks the observed prunes against its request logs. */
  void checkRequestLogs(LocalCluster cluster) throws IOException {
    var pruning = new PruningChecker(probe.getPrunes());
    readRequestLogs(cluster, pruning::addRequest);
    pruning.findViolations(lagBound).forEach(findings::addViolation);
  }

  /** Stops the store, which completes its logs. */
  static void readRequestLogs(LocalCluster cluster, Consumer<LoggedRequest> consumer)
      throws IOException {
    for (ClusterProcess store : cluster.getProcesses(ProcessRole.STORE)) {
      store.stop();
      try (Stream<String> lines =
          Files.lines(store.getDataDirectory().resolve(LoggedRequest.FILE_NAME))) {
        lines.map(LoggedRequest::parse).forEach(consumer);
      }
    }
  }

  private void checkBucket() throws IOException {
    inspector
        .checkConvergence("/", excludedPaths, getConvergenceTimeout())
        .ifPresent(findings::addViolation);
    List<PendingUpload> uploads = inspector.getStore().listUploads("", null).join().uploads();
    if (!uploads.isEmpty()) {
      findings.addViolation(
          new Violation(Violation.Kind.BUCKET_NOT_CONVERGED, "Unfinished uploads: " + uploads));
    }
  }

  @Override
  public void close() {
    clients.forEach(ListGuardClient::close);
    clientStore.close();
    inspector.close();
  }
}
