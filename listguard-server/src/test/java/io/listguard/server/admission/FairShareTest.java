package io.listguard.server.admission;

import static io.listguard.server.admission.AdmissionFixture.createLookup;
import static io.listguard.server.admission.AdmissionFixture.createPrincipal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.sun.management.ThreadMXBean;
import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcLimits;
import io.listguard.protocol.wire.Failure;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.protocol.wire.LoadReport;
import io.listguard.protocol.wire.LoadRow;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.ResolveRequest;
import io.listguard.server.index.common.Caller;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs jobs on a simulated node with one thread, which has time for 20,000 lookups a second. */
class FairShareTest {
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(6);
  private static final long LOOKUP_NANOS = 50_000;
  private static final int CAPACITY = 20_000;

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final AdmissionFixture fixture =
      new AdmissionFixture(scheduler, task -> runOnCpu(0, task));
  private long cpuIdleNanos;
  private long lastJobId;

  /** Each call waits for {@code storeDelay}, and then takes {@code cpuNanos}. */
  private final class Client {
    final Principal principal;
    final List<Long> latencyMillis = new ArrayList<>();
    final List<Failure> refusals = new ArrayList<>();
    Request request = createLookup(++lastJobId, QUEUE_TIMEOUT);
    long cpuNanos = LOOKUP_NANOS;
    Duration storeDelay = Duration.ZERO;

    Client(String token) {
      principal = fixture.jobs.openConnection(createPrincipal(token, 0));
    }

    /** Makes the calls listings that scan for {@code scanNanos} after a store request. */
    Client useListings(long scanNanos) {
      request = request.toBuilder().setList(ListRequest.newBuilder().setPath("/table")).build();
      cpuNanos = scanNanos;
      storeDelay = Duration.ofMillis(20);
      return this;
    }

    void startCall(Runnable onEnd) {
      long startNanos = scheduler.nanoTime();
      Futures.addCallback(
          fixture.runRequest(principal, request, this::serveCall),
          unused -> {
            latencyMillis.add((scheduler.nanoTime() - startNanos) / 1_000_000);
            onEnd.run();
          },
          failure -> {
            refusals.add(((RequestException) failure).getFailure());
            onEnd.run();
          });
    }

    private CompletableFuture<Void> serveCall() {
      return scheduler
          .sleep(storeDelay)
          .thenRunAsync(
              () -> {
                if (request.hasList()) {
                  fixture.jobs.openCaller(principal, request).chargeCost(cpuNanos);
                }
              },
              task -> runOnCpu(cpuNanos, task));
    }

    void keepInFlight(int callCount) {
      for (int i = 0; i < callCount; i++) {
        startCall(() -> keepInFlight(1));
      }
    }

    void sendAtRate(int callsPerSecond, int seconds) {
      for (long i = 0; i < (long) callsPerSecond * seconds; i++) {
        scheduler.schedule(
            Duration.ofNanos(i * 1_000_000_000 / callsPerSecond), () -> startCall(() -> {}));
      }
    }

    void clearResults() {
      latencyMillis.clear();
      refusals.clear();
    }
  }

  private void runOnCpu(long cpuNanos, Runnable task) {
    cpuIdleNanos = Math.max(cpuIdleNanos, scheduler.nanoTime()) + cpuNanos;
    scheduler.schedule(Duration.ofNanos(cpuIdleNanos - scheduler.nanoTime()), task);
  }

  private void runSeconds(int seconds) {
    scheduler.runFor(Duration.ofSeconds(seconds));
  }

  @Test
  void lightJobDoesNotWaitBehindTenThousandCalls() {
    var light = new Client("team");
    var greedy = new Client("team");
    light.sendAtRate(100, 5);
    greedy.keepInFlight(10_000);
    runSeconds(5);

    assertThat(light.latencyMillis).hasSizeGreaterThan(495).allMatch(millis -> millis < 15);
    assertThat(greedy.latencyMillis.size()).isGreaterThan(5 * CAPACITY * 95 / 100);
    assertThat(greedy.refusals).isEmpty();
  }

  @Test
  void lightJobDoesNotWaitBehindListingsWhoseWorkFollowsAStoreRequest() {
    var light = new Client("team");
    var greedy = new Client("team").useListings(2_000_000);
    light.sendAtRate(100, 5);
    greedy.keepInFlight(1000);
    runSeconds(5);

    assertThat(light.latencyMillis).hasSizeGreaterThan(495).allMatch(millis -> millis < 25);
    assertThat(greedy.latencyMillis.size()).isGreaterThan(5 * 500 * 70 / 100);
  }

  @Test
  void delayOfAnotherCauseDoesNotStarveTheHeavyJob() {
    for (int i = 0; i < 100; i++) {
      scheduler.schedule(Duration.ofMillis(100L * i), () -> runOnCpu(50_000_000, () -> {}));
    }
    new Client("team").sendAtRate(100, 10);
    var heavy = new Client("team");
    heavy.storeDelay = Duration.ofMillis(30);
    heavy.keepInFlight(10_000);
    runSeconds(10);

    // Half of the thread's time is left, and the smallest window would use a sixth of that.
    assertThat(heavy.latencyMillis.size()).isGreaterThan(10 * CAPACITY / 2 / 4);
  }

  @Test
  void backgroundWorkPausesOnlyForDelayedCallersAndKeepsAThirdOfItsTime() {
    int[] stepCount = {0};
    Duration step = Duration.ofMillis(100);
    var unused =
        Futures.repeatWhile(
            () ->
                scheduler
                    .sleep(step)
                    .thenCompose(done -> fixture.jobs.getBackgroundGate().yieldToCallers(step))
                    .thenApply(done -> ++stepCount[0] > 0));
    new Client("team").sendAtRate(100, 9);
    runSeconds(9);
    assertThat(stepCount[0]).isGreaterThanOrEqualTo(89);

    stepCount[0] = 0;
    new Client("team").keepInFlight(1000);
    runSeconds(9);
    assertThat(stepCount[0]).isBetween(29, 60);
  }

  @Test
  void loneJobRunsAllItsCallsAtOnce() {
    var lone = new Client("team");
    lone.keepInFlight(5000);
    runSeconds(4);

    assertThat(fixture.jobs.getQueuedCount()).isZero();
    assertThat(lone.latencyMillis.size()).isGreaterThan(4 * CAPACITY * 99 / 100);
  }

  @Test
  void jobsShareByCostAndNotByTheirCallsInFlight() {
    var lookups = new Client("team");
    var listings = new Client("team").useListings(1_000_000);
    lookups.keepInFlight(10_000);
    listings.keepInFlight(100);
    runSeconds(10);

    double listingShare = listings.latencyMillis.size() * (double) listings.cpuNanos / 10e9;
    assertThat(listingShare).isCloseTo(0.5, within(0.15));
  }

  @Test
  void tokenWithManyJobsDoesNotStarveAnother() {
    IntStream.range(0, 1000).forEach(i -> new Client("crowd").keepInFlight(40));
    var other = new Client("other");
    other.keepInFlight(40);
    runSeconds(10);

    // Once started, its calls wait for the thread like all others, for half a second.
    assertThat(other.latencyMillis.size()).isGreaterThan(10 * 40 * 3 / 2);
  }

  @Test
  void jobThatWaitsForTheStoreKeepsItsRateBesideAGreedyOne() {
    var waiting = new Client("team");
    waiting.storeDelay = Duration.ofSeconds(3);
    waiting.sendAtRate(500, 10);
    new Client("team").useListings(1_000_000).keepInFlight(1000);
    runSeconds(14);

    assertThat(waiting.latencyMillis).hasSize(5000).allMatch(millis -> millis < 3500);
  }

  @Test
  void longListingsDoNotBlockTheirJobsOthersOnABusyNode() {
    new Client("team").sendAtRate(10, 8);
    var job = new Client("team").useListings(1_000_000_000);
    job.startCall(() -> {});
    runSeconds(2);
    job.cpuNanos = LOOKUP_NANOS;
    for (int i = 0; i < 4; i++) {
      var unused = fixture.runRequest(job.principal, job.request, CompletableFuture::new);
    }
    runOnCpu(
        20_000_000,
        new Runnable() {
          @Override
          public void run() {
            runOnCpu(20_000_000, this);
          }
        });
    job.clearResults();
    job.sendAtRate(20, 3);
    runSeconds(6);

    assertThat(job.latencyMillis).hasSize(60).allMatch(millis -> millis < 2500);
  }

  @Test
  void tokenLimitStarvesNoTypeOfRequest() {
    fixture.jobs.setTokenRates(Map.of("limited", 50.0));
    new Client("limited").keepInFlight(100);
    var listings = new Client("limited").useListings(0);
    listings.sendAtRate(2, 5);
    runSeconds(6);

    assertThat(listings.latencyMillis).hasSize(10).allMatch(millis -> millis < 1000);
  }

  @Test
  void oldestOfThousandsOfLightJobsGoesFirstAndARetryBeforeIt() {
    List<Client> clients =
        IntStream.range(0, 9000).mapToObj(i -> new Client("team").useListings(1_000_000)).toList();
    for (int i = 0; i < clients.size(); i++) {
      Client client = clients.get(i);
      scheduler.schedule(Duration.ofNanos(i * 700_000L), () -> client.startCall(() -> {}));
    }
    runSeconds(6);
    var retry = new Client("team").useListings(1_000_000);
    retry.request = retry.request.toBuilder().setQueueTimeoutMillis(1000).build();
    retry.startCall(() -> {});
    runSeconds(5);

    assertThat(clients)
        .flatMap(client -> client.latencyMillis)
        .hasSize(9000)
        .allMatch(millis -> millis < 3500);
    assertThat(retry.latencyMillis).hasSize(1);
  }

  @Test
  void burstThatFitsItsTimeoutIsNotShed() {
    var light = new Client("team");
    var burst = new Client("team");
    light.sendAtRate(10, 6);
    IntStream.range(0, 5 * CAPACITY).forEach(i -> burst.startCall(() -> {}));
    runSeconds(6);

    assertThat(burst.latencyMillis).hasSize(5 * CAPACITY);
  }

  @Test
  void fullQueuesRefuseOnlyTheHeavyJobAndAskForAnEarlyRetry() {
    var light = new Client("team");
    var burst = new Client("team");
    light.sendAtRate(10, 3);
    burst.sendAtRate(5 * CAPACITY, 3);
    runSeconds(3);

    assertThat(burst.refusals)
        .isNotEmpty()
        .allMatch(refusal -> refusal.getRetryAfterMillis() == 500);
    assertThat(fixture.jobs.getQueuedCount())
        .isLessThan((int) (RpcLimits.DEFAULTS.maxInFlightBytes() / 1200));
    assertThat(light.refusals).isEmpty();
  }

  @Test
  void lastingOverloadIsShedQuicklyAndLeavesNoBacklog() {
    List<Client> clients =
        IntStream.range(0, 20).mapToObj(i -> new Client("team").useListings(1_000_000)).toList();
    var light = new Client("team");
    light.sendAtRate(20, 30);
    clients.forEach(client -> client.sendAtRate(3 * 1000 / 20, 30));
    runSeconds(20);
    clients.forEach(Client::clearResults);
    runSeconds(10);

    assertThat(clients.stream().mapToInt(client -> client.latencyMillis.size()).sum())
        .isGreaterThan(9000);
    for (Client client : clients) {
      assertThat(Collections.max(client.latencyMillis)).isLessThan(1000);
      assertThat(client.refusals)
          .isNotEmpty()
          .allMatch(refusal -> refusal.getRetryAfterMillis() > 0);
    }
    assertThat(light.refusals).isEmpty();
    runSeconds(1);
    assertThat(fixture.jobs.getQueuedCount()).isZero();
    assertThat(cpuIdleNanos).isLessThanOrEqualTo(scheduler.nanoTime());
  }

  @Test
  void lastingOverloadOfManyLightJobsIsShedInAllTheirLanes() {
    List<Client> clients =
        IntStream.range(0, 3000).mapToObj(i -> new Client("team").useListings(1_000_000)).toList();
    for (int i = 0; i < 20 * 3000; i++) {
      Client client = clients.get(scheduler.getRandom().nextInt(clients.size()));
      scheduler.schedule(Duration.ofNanos(i * 333_333L), () -> client.startCall(() -> {}));
    }
    runSeconds(15);
    clients.forEach(Client::clearResults);
    runSeconds(5);

    assertThat(clients)
        .flatMap(client -> client.latencyMillis)
        .hasSizeGreaterThan(4500)
        .allMatch(millis -> millis < 1500);
    runSeconds(1);
    assertThat(fixture.jobs.getQueuedCount()).isZero();
  }

  @Test
  void retriesOfShedCallsAreRefusedWhileTheThreadsAreBusy() {
    var client = new Client("team").useListings(1_000_000);
    client.sendAtRate(3000, 15);
    runSeconds(20);
    client.request = client.request.toBuilder().setShedBefore(true).build();
    for (int i = 0; i < 20; i++) {
      scheduler.schedule(Duration.ofMillis(50L * i), () -> runOnCpu(49_000_000, () -> {}));
    }
    client.clearResults();
    client.sendAtRate(20, 1);
    runSeconds(2);
    assertThat(client.refusals).hasSizeGreaterThan(15);

    client.clearResults();
    client.sendAtRate(20, 1);
    runSeconds(2);
    assertThat(client.latencyMillis).hasSizeGreaterThan(15);
  }

  @Test
  void hedgeDoesNotOvertakeFirstAttemptsThatWaitLongerThanItMay() {
    IntStream.range(0, 1000).forEach(i -> new Client("team").keepInFlight(40));
    var hedging = new Client("team");
    hedging.request = hedging.request.toBuilder().setHedge(true).setQueueTimeoutMillis(200).build();
    runSeconds(2);
    hedging.sendAtRate(2, 3);
    runSeconds(4);

    assertThat(hedging.refusals).hasSize(6);
  }

  @Test
  void tokenLimitCoversAllItsJobsAndEndsWhenRemoved() {
    List<Client> limited = List.of(new Client("limited"), new Client("limited"));
    var other = new Client("other");
    fixture.jobs.setTokenRates(Map.of("limited", 200.0));
    limited.forEach(client -> client.keepInFlight(10));
    other.sendAtRate(1000, 5);
    runSeconds(5);

    assertThat(limited.stream().mapToInt(client -> client.latencyMillis.size()).sum())
        .isBetween(990, 1025);
    assertThat(limited).allMatch(client -> client.latencyMillis.size() > 400);
    assertThat(other.latencyMillis).hasSize(5000);
    assertThat(fixture.jobs.takeTokenDemand("limited")).isInfinite();

    fixture.jobs.setTokenRates(Map.of());
    runSeconds(1);
    assertThat(limited).allMatch(client -> client.latencyMillis.size() > 5000);
  }

  @Test
  void queuedRequestsOfAClosedConnectionNeverStart() {
    var client = new Client("team").useListings(10_000_000);
    new Client("team").sendAtRate(10, 2);
    IntStream.range(0, 500).forEach(i -> client.startCall(() -> {}));
    fixture.jobs.closeConnection(client.principal);
    runSeconds(1);

    assertThat(client.refusals).hasSizeGreaterThan(470);
    assertThat(fixture.jobs.getQueuedCount()).isZero();
  }

  @Test
  void hedgeLeavesALongListingOfTheStoreToItsFirstAttempt() {
    var client = new Client("team").useListings(0);
    Request first = client.request.toBuilder().setReplyTimeoutMillis(6000).build();
    Request hedge = first.toBuilder().setHedge(true).build();
    List<Caller> callers =
        Stream.of(first, hedge, hedge.toBuilder().setOverdue(true).build())
            .map(request -> fixture.jobs.openCaller(client.principal, request))
            .toList();

    callers.forEach(caller -> caller.chargeStoreRequest(3000));
    assertThat(callers).map(Caller::isActive).containsExactly(true, true, true);
    callers.forEach(caller -> caller.chargeStoreRequest(1000));
    assertThat(callers).map(Caller::isActive).containsExactly(true, false, true);
  }

  @Test
  void callerLeavesByTimeoutCancellationOrDisconnect() {
    var client = new Client("team").useListings(0);
    List<Caller> callers =
        IntStream.of(1, 2, 3)
            .mapToObj(
                id ->
                    fixture.jobs.openCaller(
                        client.principal,
                        client.request.toBuilder()
                            .setCallId(id)
                            .setReplyTimeoutMillis(2000 * id)
                            .build()))
            .toList();
    fixture.jobs.cancelCall(new Client("team").principal, 3);
    runSeconds(2);
    assertThat(callers).map(Caller::isActive).containsExactly(true, true, true);
    runSeconds(1);
    assertThat(callers).map(Caller::isActive).containsExactly(false, true, true);
    fixture.jobs.cancelCall(client.principal, 2);
    assertThat(callers).map(Caller::isActive).containsExactly(false, false, true);
    fixture.jobs.closeConnection(client.principal);
    assertThat(callers).map(Caller::isActive).containsExactly(false, false, false);
  }

  @Test
  void reportAddsJobsByTokenAndNamesThem() {
    var named = new Client("team");
    named.request = named.request.toBuilder().setJobName("etl\033[2J").build();
    var unnamed = new Client("team");
    unnamed.request = unnamed.request.toBuilder().clearJobId().build();
    named.sendAtRate(2000, 5);
    unnamed.sendAtRate(100, 5);
    runSeconds(5);
    fixture.jobs.updateReport();

    LoadReport report = fixture.jobs.getReport();
    assertThat(report.getJobsList())
        .map(LoadRow::getName)
        .containsExactly("etl?[2J", "unnamed, at 10.0.0.1");
    assertThat(report.getTokensList()).map(LoadRow::getCallsPerSecond).containsExactly(2100.0);
    assertThat(report.getDirectories(0).getName()).isEqualTo("/job-1");
    assertThat(report.getDirectories(0).getCallsPerSecond()).isCloseTo(2000, within(400.0));
    assertThat(LoadReports.mergeReports(List.of(report, report)).getJobs(0).getCallsPerSecond())
        .isEqualTo(4000);
  }

  @Test
  void uncontendedRequestAllocatesNothing() {
    Principal principal = new Client("team").principal;
    Request request = Request.newBuilder().setResolve(ResolveRequest.getDefaultInstance()).build();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBytes = 0;
    for (int round = 0; round < 2; round++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      for (int i = 0; i < 10_000; i++) {
        Lane lane = fixture.jobs.findLane(principal, request);
        if (lane.tryStart(request)) {
          lane.finish(request, null, 0);
        }
      }
      allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
    assertThat(allocatedBytes).isLessThan(10_000);
    assertThat(scheduler.getScheduledTaskCount()).isZero();
  }
}
