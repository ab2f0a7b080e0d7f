package io.listguard.verification.scale;

import io.listguard.client.ListGuardException;
import io.listguard.common.Futures;
import io.listguard.common.GcPauses;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** 30 clients that make 200 listings of 100 files and 100 creates a second, in 18 directories. */
final class LightClients {
  private static final int DIRECTORY_COUNT = 18;
  private static final int LISTED_FILE_COUNT = 100;
  private static final int MAX_CREATED_COUNT = 100_000;
  private static final int MAX_IN_FLIGHT_COUNT = 5000;

  /** {@code gcMillis} is the time for which this JVM was paused, which counts as latency. */
  record Latency(
      OpenLoop.Result listings, OpenLoop.Result creates, int failureCount, long gcMillis) {
    void putFigures(ScenarioContext context, String prefix) {
      for (int percentile : List.of(50, 90)) {
        context.putFigure(
            prefix + "_listing_p" + percentile + "_ms",
            listings.latencyMicros().getValueAtPercentile(percentile) / 1e3);
      }
      context.putFigure(prefix + "_listing_p99_ms", listings.getP99Millis());
      context.putFigure(prefix + "_create_p99_ms", creates.getP99Millis());
      context.putFigure(prefix + "_generator_gc_ms", gcMillis);
      context.putFigure(prefix + "_failure_count", failureCount);
    }
  }

  private final ScenarioContext context;
  private final ClientPool clients;
  private final List<CheckedDirectory> listed = new ArrayList<>();
  private final List<CheckedDirectory> written = new ArrayList<>();
  private final AtomicInteger createCount = new AtomicInteger();

  LightClients(ScenarioContext context) throws ListGuardException {
    this.context = context;
    clients = context.createClients(30, index -> true, ClientPool.CallPolicy.CLIENT_DEFAULTS);
    for (int i = 0; i < DIRECTORY_COUNT; i++) {
      listed.add(createDirectory("/light/listed-" + i, LISTED_FILE_COUNT));
      listed.get(i).toggleFiles(clients, LISTED_FILE_COUNT);
      written.add(createDirectory("/light/written-" + i, MAX_CREATED_COUNT));
    }
  }

  private CheckedDirectory createDirectory(String path, int fileCount) throws ListGuardException {
    return CheckedDirectory.createAuthoritative(
        context, new DirectoryModel(path, fileCount, /* emptyFiles= */ true));
  }

  /** Makes its calls while {@code disturbance} runs. A wrong answer ends the scenario. */
  Latency measureLatency(Runnable disturbance) {
    long startGcMillis = GcPauses.readTotalMillis();
    var failureCount = new AtomicInteger();
    var listings =
        new OpenLoop(
            context,
            200,
            MAX_IN_FLIGHT_COUNT,
            number ->
                countFailure(
                    listed.get(number % DIRECTORY_COUNT).checkListing(clients), failureCount));
    var creates =
        new OpenLoop(
            context, 100, MAX_IN_FLIGHT_COUNT, unused -> countFailure(createFile(), failureCount));
    disturbance.run();
    creates.stopArrivals();
    return new Latency(
        listings.stop(),
        creates.stop(),
        failureCount.get(),
        GcPauses.readTotalMillis() - startGcMillis);
  }

  private CompletableFuture<Void> createFile() {
    int number = createCount.getAndIncrement();
    return written.get(number % DIRECTORY_COUNT).toggleFile(clients, number / DIRECTORY_COUNT);
  }

  /** Turns a failed call of a client into a count. Any other failure, as of a check, remains. */
  static CompletableFuture<Void> countFailure(
      CompletableFuture<Void> call, AtomicInteger failureCount) {
    return Futures.recover(
        call,
        ListGuardException.class,
        failure -> {
          failureCount.incrementAndGet();
          return CompletableFuture.completedFuture(null);
        });
  }

  void checkCreatedFiles() {
    context.runCalls(DIRECTORY_COUNT, 1, i -> written.get(i).checkListing(clients));
  }
}
