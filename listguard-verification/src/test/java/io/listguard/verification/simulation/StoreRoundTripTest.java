package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.merge.CommitRules;
import io.listguard.client.merge.CommitRules.MergeMode;
import io.listguard.client.merge.Move;
import io.listguard.client.merge.TreeMerge;
import io.listguard.common.Futures;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ListRequest;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.UnlistedDelete;
import io.listguard.server.testing.TestBucket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sequential LIST requests of calls in the unused partitions of an adopted table. */
class StoreRoundTripTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  /** In simulated time. All other steps of a call take less than one LIST. */
  private static final Duration LIST_LATENCY = Duration.ofMillis(300);

  private static final List<Integer> PARTITIONS = IntStream.range(0, 100).boxed().toList();

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final Deployment deployment =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS);
  private final ListGuardClient client =
      deployment.startClient(0, /* singleNode= */ true, Duration.ofSeconds(9)).api();

  @BeforeEach
  void adoptTable() {
    PARTITIONS.forEach(partition -> bucket.putObject("t/" + partition + "/old", ""));
    world.runFor(LAG.multipliedBy(2));
    world.await(client.adoptAsync("/t"));
    world.await(client.createDirectoriesAsync("/t"));
  }

  private long countRoundTrips(Supplier<CompletableFuture<Void>> call) {
    bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().equals("listObjects")) {
            bucket.delayNextListing(((ListRequest) arguments[0]).prefix(), LIST_LATENCY);
          }
        });
    long startNanos = world.nanoTime();
    world.await(call.get());
    return Duration.ofNanos(world.nanoTime() - startNanos).dividedBy(LIST_LATENCY);
  }

  @Test
  void deleteOfAFileTakesOne() {
    assertThat(countRoundTrips(() -> client.deleteAsync("/t/0/old", DeleteMode.FILE))).isOne();
    assertThat(world.await(client.existsAsync("/t/0/old"))).isFalse();
  }

  @Test
  void renameOfAFileTakesOne() {
    assertThat(countRoundTrips(() -> client.renameAsync("/t/0/old", "/t/0/new"))).isOne();
    assertThat(world.await(client.existsAsync("/t/0/new"))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"ADD_FILES, 2, 200", "REPLACE_PARTITIONS, 1, 100"})
  void mergeIntoEveryPartition(MergeMode mode, long roundTripCount, long fileCount) {
    world.await(client.createDirectoriesAsync("/staging"));
    world.await(
        Futures.runAll(
            PARTITIONS,
            partition ->
                client
                    .createDirectoryAsync("/staging/" + partition)
                    .thenCompose(
                        unused ->
                            client.putAsync(
                                "/staging/" + partition + "/new",
                                new byte[0],
                                CreateOptions.EXCLUSIVE))));
    var merge = new TreeMerge(client, new CommitRules(Map.of(), mode));

    assertThat(
            countRoundTrips(
                () -> merge.planBatch(new Move("/staging", "/t")).thenCompose(client::applyAsync)))
        .isEqualTo(roundTripCount);
    assertThat(world.await(client.listAsync("/t", ListOptions.RECURSIVE)).getEntryCount())
        .isEqualTo(PARTITIONS.size() + fileCount);
  }

  @Test
  void lookupFromAResolveIsRepeatedAfterAWriteOfItsName() {
    List<String> prefixes = new ArrayList<>();
    bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().equals("listObjects")) {
            prefixes.add(((ListRequest) arguments[0]).prefix());
          }
        });
    assertThatThrownBy(() -> world.await(client.renameAsync("/absent/name", "/t/0/name")))
        .hasMessageContaining("/absent");
    assertThat(prefixes).containsOnlyOnce("t/0/name");
    var delete = UnlistedDelete.newBuilder().setPath("/t/0/name");
    world.await(
        client.sendOverlayAsync(
            OverlayRequest.newBuilder().setDeleteUnlisted(delete).build(), LAG));
    prefixes.clear();

    world.await(client.createDirectoryAsync("/t/0/name"));

    assertThat(prefixes).contains("t/0/name");
  }
}
