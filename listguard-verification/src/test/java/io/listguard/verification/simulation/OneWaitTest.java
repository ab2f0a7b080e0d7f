package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.client.Batch;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.gateway.GatewayBackends;
import io.listguard.objectstore.ListRequest;
import io.listguard.s3api.S3Backend;
import io.listguard.server.index.format.Table;
import io.listguard.server.testing.TestBucket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A removal in a shared directory waits once for the store's clock, and not less. */
class OneWaitTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(9);

  /** In simulated time. One wait is at least twice the clock margin, so two take this long. */
  private static final Duration TWO_WAITS = Duration.ofSeconds(4);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final Deployment deployment =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS);
  private final Deployment.Client process =
      deployment.startClient(0, /* singleNode= */ false, CLIENT_TIMEOUT);
  private final ListGuardClient client = process.api();
  private final S3Backend gateway =
      GatewayBackends.createBackend(
          client, deployment.connectStore(process.process()), process.process());

  private void writeObjects(List<String> keys) {
    keys.forEach(key -> bucket.putObject(key, "first job"));
    world.runFor(LAG.multipliedBy(4));
  }

  /** Asserts that {@code call} waits once, and covers no write of {@code key} after its return. */
  private void assertOneWait(String key, Supplier<CompletableFuture<?>> call) {
    long startNanos = world.nanoTime();
    world.await(call.get());
    assertThat(Duration.ofNanos(world.nanoTime() - startNanos)).isLessThan(TWO_WAITS);

    bucket.putObject(key, "second job");
    world.runFor(LAG.multipliedBy(30));
    assertThat(bucket.getContents()).containsEntry(key, "second job");
    assertThat(world.await(client.existsAsync("/" + key))).as("%s is listed", key).isTrue();
  }

  /** The wait ends within a millisecond of a second on the store's clock, whatever the phase. */
  @ParameterizedTest
  @ValueSource(ints = {0, 250, 500, 750})
  void recursiveDelete(int phaseMillis) {
    writeObjects(List.of("t/day/part", "t/kept"));

    world.runFor(Duration.ofMillis(phaseMillis));

    assertOneWait("t/day/later", () -> client.deleteAsync("/t/day", DeleteMode.RECURSIVE));
  }

  @Test
  void deleteObjectsWithItsEmptiedParents() {
    List<String> keys = IntStream.range(0, 100).mapToObj(day -> "t/a/" + day + "/part").toList();
    writeObjects(keys);

    assertOneWait(
        keys.get(0),
        () ->
            gateway.deleteObjects(
                keys.stream().map(key -> new S3Backend.DeleteTarget(key, null)).toList()));
    assertThat(bucket.getContents().keySet()).filteredOn(keys::contains).hasSize(1);
  }

  @Test
  void renameObjectWithItsEmptiedParents() {
    writeObjects(List.of("t/a/b/part"));

    assertOneWait(
        "t/a/b/part",
        () -> gateway.renameObject("t/a/b/part", "u/v/part", S3Backend.WriteCondition.NONE));
    assertThat(bucket.getContents()).containsEntry("u/v/part", "first job");
  }

  @Test
  void callsOfADeferringView() {
    writeObjects(List.of("t/a/part", "t/b/part", "t/kept"));
    ListGuardClient view = client.createDeferringView();

    assertOneWait(
        "t/b/later",
        () ->
            view.deleteAsync("/t/a", DeleteMode.RECURSIVE)
                .thenCompose(unused -> view.renameAsync("/t/b", "/t/a"))
                .thenCompose(unused -> view.awaitDeferredWaitsAsync()));
  }

  @Test
  void concurrentDeletesShareTheirClaimsAndEachPrecedesItsReply() {
    List<String> keys = IntStream.range(0, 60).mapToObj(i -> "t/" + i).toList();
    writeObjects(keys);
    ListGuardClient view = client.createDeferringView();
    List<CompletableFuture<Void>> calls = new ArrayList<>();

    for (String key : keys) {
      calls.add(
          view.deleteAsync("/" + key, DeleteMode.RECURSIVE)
              .thenRun(() -> assertThat(bucket.getContents()).doesNotContainKey(key)));
      world.runFor(Duration.ofMillis(10));
    }
    calls.forEach(world::await);

    // Without batches, each file has one claim for its fallback copy and one for its DELETE.
    assertThat(deployment.cluster.countRows(Table.CLAIM)).isBetween(2, keys.size() / 2);
  }

  /** Each delete takes the slow index over a second, so its client sends a hedge. */
  @Test
  void hedgedDeletesOfManyClientsReturnBeforeTheirTimeout() {
    int fileCount = 1000;
    writeObjects(IntStream.range(0, fileCount).mapToObj(index -> "t/" + index).toList());
    List<ListGuardClient> clients =
        IntStream.range(1, 31)
            .mapToObj(
                id -> deployment.startClient(id, /* singleNode= */ false, CLIENT_TIMEOUT).api())
            .toList();
    deployment.cluster.setMaxLatency(Duration.ofMillis(30));

    List<CompletableFuture<Duration>> calls = new ArrayList<>();
    for (int index = 0; index < fileCount; index++) {
      long startNanos = world.nanoTime();
      calls.add(
          clients
              .get(index % clients.size())
              .deleteAsync("/t/" + index, DeleteMode.FILE)
              .thenApply(unused -> Duration.ofNanos(world.nanoTime() - startNanos)));
      world.runFor(Duration.ofMillis(2));
    }

    assertThat(
            calls.stream()
                .map(world::await)
                .filter(duration -> duration.compareTo(CLIENT_TIMEOUT) >= 0)
                .count())
        .isZero();
    assertThat(bucket.getContents().keySet()).noneMatch(key -> key.matches("t/.+"));
  }

  @Test
  void recursiveDeleteOfSmallPartitionsRemovesEveryObjectBeforeItsReply() {
    writeObjects(
        IntStream.range(0, 200).mapToObj(index -> "t/" + index / 2 + "/" + index).toList());
    deployment.cluster.setMaxLatency(Duration.ofMillis(20));

    world.await(client.deleteAsync("/t", DeleteMode.RECURSIVE));

    assertThat(bucket.getContents().keySet()).noneMatch(key -> key.startsWith("t/"));
  }

  @Test
  void recursiveDeleteListsNoSmallPartitionByItself() {
    writeObjects(
        IntStream.range(0, 120)
            .mapToObj(index -> "t/%d/%d/part".formatted(index / 4, index % 4))
            .toList());
    List<String> delimitedPrefixes = new ArrayList<>();
    bucket.setCallListener(
        (method, arguments) -> {
          if (arguments != null
              && arguments[0] instanceof ListRequest request
              && !request.delimiter().isEmpty()) {
            delimitedPrefixes.add(request.prefix());
          }
        });

    world.await(client.createDeferringView().deleteAsync("/t", DeleteMode.RECURSIVE));

    assertThat(bucket.getContents().keySet()).noneMatch(key -> key.startsWith("t/"));
    assertThat(delimitedPrefixes).contains("t/").noneMatch(prefix -> prefix.matches("t/\\d+/.*"));
  }

  @Test
  void largeDeleteSendsDeletesBeforeItsReply() {
    writeObjects(IntStream.range(0, 5002).mapToObj(i -> "t/" + i % 2 + "/" + i).toList());
    var batch =
        new Batch().delete("/t/0", DeleteMode.RECURSIVE).delete("/t/1", DeleteMode.RECURSIVE);

    world.await(client.createDeferringView().applyAsync(batch));
    assertThat(bucket.getContents()).doesNotContainKeys("t/0/0", "t/1/1");

    world.runFor(LAG.multipliedBy(30));
    assertThat(bucket.getContents().keySet())
        .filteredOn(key -> key.startsWith("t/"))
        .containsExactly("t/");
  }
}
