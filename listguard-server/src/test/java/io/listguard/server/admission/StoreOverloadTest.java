package io.listguard.server.admission;

import static io.listguard.server.admission.AdmissionFixture.createLookup;
import static io.listguard.server.admission.AdmissionFixture.createPrincipal;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.server.index.common.Caller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A node with idle threads, whose store answers 1,000 LISTs a second in order of arrival. */
class StoreOverloadTest {
  private static final int STORE_CAPACITY = 1000;
  private static final long CLIENT_TIMEOUT_MILLIS = 9000;

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final AdmissionFixture fixture = new AdmissionFixture(scheduler, scheduler);
  private final Principal principal = fixture.jobs.openConnection(createPrincipal("team", 0));
  private long storeIdleNanos;

  private CompletableFuture<Void> listStore() {
    storeIdleNanos =
        Math.max(storeIdleNanos, scheduler.nanoTime()) + 1_000_000_000 / STORE_CAPACITY;
    return scheduler.sleep(Duration.ofNanos(storeIdleNanos - scheduler.nanoTime()).plusMillis(20));
  }

  /** Returns the latencies of the calls that have succeeded in time, each with two LISTs. */
  private List<Long> sendListings(
      int jobCount, int callsPerSecond, int seconds, Supplier<CompletableFuture<Void>> store) {
    List<Long> latencyMillis = new ArrayList<>();
    long firstJobId = scheduler.getRandom().nextLong();
    for (long i = 0; i < (long) callsPerSecond * seconds; i++) {
      Request request =
          createLookup(firstJobId + i % jobCount, Duration.ofSeconds(6)).toBuilder()
              .setList(ListRequest.newBuilder().setPath("/table"))
              .setReplyTimeoutMillis(6000)
              .build();
      scheduler.schedule(
          Duration.ofNanos(i * 1_000_000_000 / callsPerSecond),
          () -> startAttempt(request, store, scheduler.nanoTime(), latencyMillis));
    }
    return latencyMillis;
  }

  private void startAttempt(
      Request request,
      Supplier<CompletableFuture<Void>> store,
      long startNanos,
      List<Long> latencyMillis) {
    Futures.addCallback(
        fixture.runRequest(
            principal,
            request,
            () -> {
              Caller caller = fixture.jobs.openCaller(principal, request);
              return caller
                  .runStoreRequest(store)
                  .thenCompose(unused -> caller.runStoreRequest(store));
            }),
        unused -> {
          long millis = (scheduler.nanoTime() - startNanos) / 1_000_000;
          if (millis < CLIENT_TIMEOUT_MILLIS) {
            latencyMillis.add(millis);
          }
        },
        failure -> {
          if (((RequestException) failure).getFailure().getRetryAfterMillis() > 0
              && !request.getShedBefore()) {
            Request retry = request.toBuilder().setShedBefore(true).build();
            scheduler.schedule(
                Duration.ofMillis(scheduler.getRandom().nextLong(4000, 8000)),
                () -> startAttempt(retry, store, startNanos, latencyMillis));
          }
        });
  }

  @Test
  void threeTimesTheCapacityKeepsTheGoodputAndRetriesDelayNoLaterCall() {
    int capacity = STORE_CAPACITY / 2;
    List<Long> overload = sendListings(20, 3 * capacity, 40, this::listStore);
    scheduler.runFor(Duration.ofSeconds(40));
    assertThat(overload.size()).isGreaterThan(40 * capacity * 9 / 10);

    var unused = sendListings(20, capacity / 2, 2, this::listStore);
    scheduler.runFor(Duration.ofSeconds(2));
    List<Long> later = sendListings(20, capacity / 2, 10, this::listStore);
    scheduler.runFor(Duration.ofSeconds(11));
    assertThat(later).hasSize(10 * capacity / 2).allMatch(millis -> millis < 1000);
  }

  @Test
  void lightJobOvertakesTheQueueOfAHeavyOne() {
    var unused = sendListings(1, 3 * STORE_CAPACITY, 20, this::listStore);
    List<Long> light = sendListings(1, 10, 20, this::listStore);
    scheduler.runFor(Duration.ofSeconds(22));

    assertThat(light).hasSize(200).allMatch(millis -> millis < 2000);
  }

  @Test
  void requestsThatHangBlockOthersOnlyBriefly() {
    var unused = sendListings(1, 100, 1, CompletableFuture::new);
    scheduler.runFor(Duration.ofSeconds(1));
    List<Long> others = sendListings(1, 100, 5, this::listStore);
    scheduler.runFor(Duration.ofSeconds(6));

    assertThat(others).hasSize(500).allMatch(millis -> millis < 2000);
  }
}
