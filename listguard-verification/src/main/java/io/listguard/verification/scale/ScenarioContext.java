package io.listguard.verification.scale;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.client.ClientBuilder;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.listing.Listing;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.common.SystemScheduler;
import io.listguard.common.Units;
import io.listguard.common.ValueType;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.protocol.wire.ClusterStatus;
import io.listguard.protocol.wire.Explanation;
import io.listguard.protocol.wire.ResourceUsage;
import io.listguard.s3api.S3Operation;
import io.listguard.simulator.LagMode;
import io.listguard.simulator.SimulatorControl;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.verification.faults.ClusterInspector;
import io.listguard.verification.history.Violation;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The cluster, clients and figures of one scenario. The first failure ends the scenario. */
final class ScenarioContext implements Closeable {
  /** In a larger cluster, a client must discover the nodes to learn which are spares. */
  private static final int MAX_NODE_COUNT_WITHOUT_SPARES = 5;

  static final String CHECKED_LISTING_COUNT = "checked_listing_count";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration HANG_TIMEOUT = ClientPool.CALL_TIMEOUT.multipliedBy(8);
  private static final int STORE_REQUEST_CONCURRENCY = 128;
  private static final int SMALL_BACKLOG_COUNT = 100_000;

  /** A condition that is polled on the cluster. */
  interface Condition {
    boolean isSatisfied() throws IOException;
  }

  private final Closer resources = Closer.create();
  private final SystemScheduler scheduler =
      new SystemScheduler("check", Runtime.getRuntime().availableProcessors());
  private final Map<String, Number> figures = new LinkedHashMap<>();
  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();
  private final CompletableFuture<Void> outcome = new CompletableFuture<>();
  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final @Nullable LocalCluster cluster;
  private final @Nullable DelayProxy peerProxy;
  private final LoadGenerator generator;
  private final GeneratorBarrier barrier;
  private final Map<String, String> environment;
  private final ClusterInspector inspector;
  private final @Nullable SimulatorControl simulator;
  private final ClientLoops clientLoops;
  private final Duration maxLag;
  private final Duration waitTimeout;
  private final PrintWriter progress;

  /** {@code cluster} is null for an existing cluster, whose processes cannot be controlled. */
  ScenarioContext(
      @Nullable LocalCluster cluster,
      @Nullable DelayProxy peerProxy,
      LoadGenerator generator,
      Duration maxLag,
      Duration waitTimeout,
      Duration pollInterval,
      int clientThreadCount,
      PrintWriter progress)
      throws IOException {
    this.cluster = cluster;
    this.peerProxy = peerProxy;
    this.maxLag = maxLag;
    this.waitTimeout = waitTimeout;
    this.progress = progress;
    this.generator = generator;
    barrier = new GeneratorBarrier(this, generator);
    environment = cluster == null ? generator.environment : cluster.getEnvironment();
    inspector = new ClusterInspector(environment);
    simulator =
        cluster == null || cluster.getProcesses(ProcessRole.STORE).isEmpty()
            ? null
            : cluster.connectSimulator();
    clientLoops = new ClientLoops(environment, pollInterval, clientThreadCount);
    resources.register(scheduler::close);
    resources.register(clientLoops::close);
    resources.register(inspector::close);
    if (simulator != null) {
      resources.register(simulator::close);
    }
  }

  LoadGenerator getGenerator() {
    return generator;
  }

  GeneratorBarrier getBarrier() {
    return barrier;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  Map<String, String> getEnvironment() {
    return environment;
  }

  /** Closes {@code resource} at the end of the scenario. */
  void registerResource(Closeable resource) {
    resources.register(resource);
  }

  ClientLoops getClientLoops() {
    return clientLoops;
  }

  List<ClusterProcess> getProcesses() {
    return cluster == null ? List.of() : cluster.getProcesses();
  }

  List<ClusterProcess> getProcesses(ProcessRole role) {
    return cluster == null ? List.of() : cluster.getProcesses(role);
  }

  /** Returns the CPU time of each role's processes, and of this one as client and proxy. */
  Map<String, Double> getCpuSeconds() throws ListGuardException {
    Map<String, Double> totals = new LinkedHashMap<>();
    double proxySeconds = peerProxy == null ? 0 : peerProxy.getCpuSeconds();
    totals.put("client", getCpuSeconds(ProcessHandle.current()) - proxySeconds);
    if (peerProxy != null) {
      totals.put("proxy", proxySeconds);
    }
    if (cluster == null) {
      totals.put("index", readIndexResources(ResourceUsage::getCpuMillis).getSum() / 1e3);
    }
    for (ClusterProcess process : getProcesses()) {
      totals.merge(
          ValueType.formatConstant(process.getRole()),
          process.findHandle().map(ScenarioContext::getCpuSeconds).orElse(0.0),
          Double::sum);
    }
    return totals;
  }

  private static double getCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }

  LongSummaryStatistics readIndexResources(ToLongFunction<ResourceUsage> field)
      throws ListGuardException {
    return inspector.getStatus().getNodesList().stream()
        .mapToLong(node -> field.applyAsLong(node.getResources()))
        .summaryStatistics();
  }

  double readPeakResidentGib() throws ListGuardException {
    return readIndexResources(ResourceUsage::getPeakResidentBytes).getMax() / (double) (1 << 30);
  }

  /** The result is empty for an existing cluster, and while a node does not answer. */
  Optional<NodeMetrics> readNodeMetrics() {
    return NodeMetrics.readFromNodes(
        getProcesses(ProcessRole.INDEX), environment.getOrDefault("LISTGUARD_TOKEN", ""));
  }

  ClusterProcess getProcess(String name) {
    return requireNonNull(cluster).getProcess(name);
  }

  DelayProxy getPeerProxy() {
    return requireNonNull(peerProxy);
  }

  ClusterInspector getInspector() {
    return inspector;
  }

  SimulatorControl getSimulator() {
    return requireNonNull(simulator);
  }

  /** Returns the store's requests by operation, or nothing for an existing cluster. */
  Map<String, Long> getStoreRequestCounts() {
    return simulator == null ? Map.of() : simulator.getRequestCounts();
  }

  ListGuardClient getClient() {
    return inspector.getClient();
  }

  ClusterProcess getIndexNode(int nodeId) {
    return requireNonNull(cluster).getProcesses(ProcessRole.INDEX).get(nodeId);
  }

  Duration getMaxLag() {
    return maxLag;
  }

  ClientBuilder createClientBuilder() {
    return ListGuardClient.builder()
        .environment(environment)
        .store(inspector.getStore())
        .timeout(ClientPool.CALL_TIMEOUT);
  }

  /** Only every tenth client caches listings, which bounds the heap of thousands of readers. */
  ClientPool createClients(int clientCount) {
    return createClients(clientCount, index -> index % 10 == 0);
  }

  /** Results complete on the scheduler, so that long checks do not delay the event loops. */
  ClientPool createClients(int clientCount, IntPredicate cachesListings) {
    return createClients(clientCount, cachesListings, ClientPool.CallPolicy.RETRYING, scheduler);
  }

  /** Results complete on the clients' event loops. */
  ClientPool createClients(
      int clientCount, IntPredicate cachesListings, ClientPool.CallPolicy policy) {
    return createClients(clientCount, cachesListings, policy, Runnable::run);
  }

  private ClientPool createClients(
      int clientCount,
      IntPredicate cachesListings,
      ClientPool.CallPolicy policy,
      Executor executor) {
    List<ListGuardClient> clients = new ArrayList<>();
    List<String> endpoints =
        new ArrayList<>(
            Splitter.on(',').splitToList(environment.getOrDefault("LISTGUARD_ENDPOINTS", "")));
    // Two nodes suffice for a failover, and keep 8,000 clients below 20,000 descriptors.
    boolean usesTwoNodes = clientCount > 1000;
    boolean discoversNodes = endpoints.size() > MAX_NODE_COUNT_WITHOUT_SPARES;
    for (int i = 0; i < clientCount; i++) {
      ClientBuilder builder =
          clientLoops
              .bindClient(createClientBuilder(), i, usesTwoNodes && discoversNodes)
              .timeout(policy.timeout());
      if (usesTwoNodes && !discoversNodes) {
        Collections.rotate(endpoints, 1);
        builder.fixedEndpoints(String.join(",", Iterables.limit(endpoints, 2)));
      }
      clients.add((cachesListings.test(i) ? builder : builder.listingCacheSize(0)).build());
    }
    var pool =
        new ClientPool(
            clients,
            clientLoops,
            policy,
            executor,
            () -> incrementCount("retryable_refusal_count"));
    resources.register(pool);
    // Opens the connections, so that no measured call includes a handshake.
    runCalls(clientCount, 64, unused -> pool.call(client -> client.existsAsync("/")));
    return pool;
  }

  /** Runs {@code call} for 0 to {@code callCount - 1}, and returns the calls per second. */
  @CanIgnoreReturnValue
  <T> double runCalls(int callCount, int concurrency, IntFunction<CompletableFuture<T>> call) {
    long startNanos = System.nanoTime();
    var permits = new Semaphore(concurrency);
    for (int number = 0; number < callCount; number++) {
      acquirePermits(permits, 1);
      startCall(call, number, permits);
    }
    acquirePermits(permits, concurrency);
    return callCount * 1e9 / (System.nanoTime() - startNanos);
  }

  /** Starts a call whose failure ends the scenario, and releases one permit after it. */
  <T> void startCall(IntFunction<CompletableFuture<T>> call, int number, Semaphore permits) {
    Futures.addCallback(
        Futures.call(() -> call.apply(number)),
        unused -> permits.release(),
        failure -> {
          outcome.completeExceptionally(failure);
          permits.release();
        });
  }

  void acquirePermits(Semaphore permits, int permitCount) {
    boolean acquired =
        Uninterruptibles.tryAcquireUninterruptibly(permits, permitCount, HANG_TIMEOUT);
    throwFirstFailure();
    if (!acquired) {
      throw new ViolationException(
          Violation.Kind.NO_PROGRESS, "A call did not end within " + HANG_TIMEOUT);
    }
  }

  boolean isRunning() {
    return !outcome.isDone();
  }

  private void throwFirstFailure() {
    if (outcome.isDone()) {
      outcome.join();
    }
  }

  /** Writes objects at the natural keys of paths, bypassing ListGuard. */
  void putObjects(int objectCount, IntFunction<String> paths, IntFunction<byte[]> contents) {
    runCalls(
        objectCount,
        STORE_REQUEST_CONCURRENCY,
        i -> inspector.putObjectAsync(paths.apply(i), contents.apply(i)));
  }

  /** Waits until the store must show every earlier write. */
  void waitForLag() {
    sleepUninterruptibly(maxLag.plus(POLL_INTERVAL));
  }

  void waitUntil(String description, Condition condition) throws IOException {
    waitUntil(description, POLL_INTERVAL, condition);
  }

  void waitUntil(String description, Duration pollInterval, Condition condition)
      throws IOException {
    logProgress("waiting until " + description);
    long deadlineNanos = System.nanoTime() + waitTimeout.toNanos();
    while (!condition.isSatisfied()) {
      throwFirstFailure();
      if (System.nanoTime() > deadlineNanos) {
        throw new ViolationException(
            Violation.Kind.NO_PROGRESS,
            "Timeout after " + Units.formatDuration(waitTimeout) + " waiting until " + description);
      }
      sleepUninterruptibly(pollInterval);
    }
  }

  void waitForEmptyBacklog(String path) throws IOException {
    if (generator.count > 1) {
      // The count for one path would scan the work of all other generators.
      barrier.waitForAll();
      waitUntil(
          "the backlog is small",
          maxLag.dividedBy(20),
          () -> inspector.countPendingItems() < SMALL_BACKLOG_COUNT);
    }

    // Each count scans the queues, so frequent polls would compete with the reconciler.
    waitUntil(
        path + " has converged",
        POLL_INTERVAL.plus(maxLag.dividedBy(20)),
        () -> inspector.getBacklog(path).getConverged());
  }

  /** Checks that the objects under a converged directory equal its recursive listing (G8). */
  void checkBucket(String path) throws IOException {
    Optional<Violation> violation = inspector.checkConvergence(path, waitTimeout);
    if (violation.isPresent()) {
      throw new ViolationException(violation.get().kind(), violation.get().message());
    }
  }

  void checkListing(ExpectedListing expected, String path, Listing listing) {
    expected.checkListing(path, listing);
    incrementCount(CHECKED_LISTING_COUNT);
  }

  void checkContent(String path, byte[] expected, byte[] actual) {
    ViolationException.checkAnswer("The content of " + path, expected, actual);
    incrementCount("checked_content_count");
  }

  /** Returns the foreground writes of each partition since the nodes started. */
  long[] getPartitionWriteCounts() throws ListGuardException {
    ClusterStatus status = inspector.getStatus();
    long[] writeCounts = new long[status.getPartitionCount()];
    status.getNodesList().stream()
        .flatMap(node -> node.getGroupsList().stream())
        .filter(group -> group.getGroupId() > 0)
        .forEach(group -> writeCounts[group.getGroupId() - 1] += group.getWriteCount());
    return writeCounts;
  }

  /** Returns the node whose reconciler has the most pending work. */
  ClusterProcess findBusiestReconciler() throws ListGuardException {
    return getIndexNode(
        Collections.max(
                inspector.getStatus().getNodesList(),
                Comparator.comparingLong(
                    node -> node.getReconciler().getBacklog().getPendingCount()))
            .getNodeId());
  }

  ClusterProcess killBusiestReconciler() throws IOException {
    ClusterProcess node = findBusiestReconciler();
    logProgress("killing " + node);
    node.kill();
    incrementCount("reconciler_kill_count");
    return node;
  }

  void restartNode(ClusterProcess node) throws IOException {
    node.start();
    node.awaitReady();
  }

  void configureLag(LagMode mode, Duration lag) {
    String text = Units.formatDuration(lag);
    getSimulator()
        .configure(
            Map.of(
                SimulatorSettings.LAG_MODE.key(), ValueType.formatConstant(mode),
                SimulatorSettings.LIST_LAG.key(), text,
                SimulatorSettings.DELETE_LAG.key(), text));
  }

  boolean hasObjects(String prefix) {
    return countObjects(prefix) > 0;
  }

  /** Asks the simulator without lag. The store of an existing cluster answers with its lag. */
  int countObjects(String prefix) {
    return simulator == null
        ? inspector.listObjects(prefix).size()
        : simulator.listTruth(prefix).size();
  }

  Explanation.IndexState getIndexState(String path) throws ListGuardException {
    return inspector.explainPath(path).getIndexState();
  }

  static <T> double measureMedianMillis(int callCount, IntFunction<CompletableFuture<T>> call) {
    double[] millis = new double[callCount];
    for (int number = 0; number < callCount; number++) {
      long startNanos = System.nanoTime();
      call.apply(number).join();
      millis[number] = (System.nanoTime() - startNanos) / 1e6;
    }
    return Quantiles.median().compute(millis);
  }

  long countStoreRequests(S3Operation... operations) {
    Map<String, Long> requestCounts = getStoreRequestCounts();
    return Arrays.stream(operations)
        .mapToLong(operation -> requestCounts.getOrDefault(operation.name(), 0L))
        .sum();
  }

  void logProgress(String message) {
    progress.printf("%5d s  %s%n", stopwatch.elapsed().toSeconds(), message).flush();
  }

  void putFigure(String name, Number value) {
    figures.put(name, value);
  }

  void incrementCount(String name) {
    addCount(name, 1);
  }

  void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  Map<String, Number> getFigures() {
    return ImmutableMap.<String, Number>builder().putAll(figures).putAll(counts).buildOrThrow();
  }

  @Override
  public void close() throws IOException {
    outcome.complete(null);
    resources.close();
  }
}
