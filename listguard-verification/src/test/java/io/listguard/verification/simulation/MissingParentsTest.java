package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Futures;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.gateway.GatewayBackends;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.s3api.S3Backend;
import io.listguard.s3api.S3Backend.WriteCondition;
import io.listguard.server.testing.TestBucket;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway creates a key and its missing parents together or not at all. */
class MissingParentsTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final Deployment deployment =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS);
  private final ListGuardClient client = startClient(0).api();

  /** Each round kills a new gateway one millisecond later, until its request ends before that. */
  @ParameterizedTest
  @CsvSource({"put, file", "put, marker/", "rename, file"})
  void killedGatewayLeavesNoParentWithoutItsKey(String call, String name) {
    Set<List<String>> results = new HashSet<>();
    boolean answered = false;
    for (int round = 1; !answered; round++) {
      assertThat(round).isLessThan(2000);
      String root = "t" + round;
      world.await(
          client.putAsync(
              "/" + root + "/source", new byte[0], CreateOptions.EXCLUSIVE.withParents()));
      Deployment.Client process = startClient(round);
      S3Backend gateway = createGateway(process);
      String key = root + "/day/hour/" + name;
      CompletableFuture<?> request =
          call.equals("put")
              ? putObject(gateway, key)
              : gateway.renameObject(root + "/source", key, WriteCondition.NONE);
      world.runFor(Duration.ofMillis(round));
      answered = request.isDone();
      process.process().kill();
      world.runFor(Duration.ofMillis(200));
      results.add(listKeys("/" + root).stream().filter(found -> found.startsWith("day")).toList());
    }

    assertThat(results)
        .containsExactlyInAnyOrder(List.of(), List.of("day/", "day/hour/", "day/hour/" + name));
  }

  @Test
  @KnownIssue(
      id = "killed-gateway-leaves-marker",
      failure = "the keys that a killed gateway leaves")
  void killedGatewayLeavesNoEmptiedParent() {
    Set<List<String>> results = new HashSet<>();
    boolean answered = false;
    for (int round = 1; !answered; round++) {
      assertThat(round).isLessThan(2000);
      String root = "t" + round;
      Deployment.Client process = startClient(round);
      S3Backend gateway = createGateway(process);
      world.await(putObject(gateway, root + "/other"));
      world.await(putObject(gateway, root + "/day/file"));
      CompletableFuture<?> request = gateway.deleteObject(root + "/day/file");
      world.runFor(Duration.ofMillis(round));
      answered = request.isDone();
      process.process().kill();
      world.runFor(LAG);
      results.add(listKeys("/" + root));
    }

    assertThat(results)
        .as("the keys that a killed gateway leaves")
        .isSubsetOf(List.of(List.of("day/", "day/file", "other"), List.of("other")));
  }

  @Test
  void concurrentPutsShareTheirParents() {
    S3Backend gateway = createGateway(startClient(1));
    List<String> keys = IntStream.range(0, 40).mapToObj(i -> "t/" + i % 3 + "/" + i).toList();
    world.await(Futures.mapAll(keys, key -> putObject(gateway, key)));

    assertThat(listKeys("/")).containsAll(keys).hasSize(keys.size() + 4);
    world.runFor(LAG.multipliedBy(40));
    assertThat(bucket.getContents().keySet())
        .filteredOn(key -> key.startsWith("t/"))
        .containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void refusedRenameCreatesNoParent() {
    S3Backend gateway = createGateway(startClient(1));
    world.await(putObject(gateway, "t/file"));

    assertThatThrownBy(() -> world.await(gateway.renameObject("t/", "t/a/b/", WriteCondition.NONE)))
        .hasMessageContaining("under a directory that is being renamed");
    assertThatThrownBy(() -> world.await(putObject(gateway, "t/file/a/b")))
        .hasMessageContaining("/t/file");
    assertThatThrownBy(() -> world.await(putObject(gateway, "t/a_$folder$/b")))
        .hasMessageContaining("reserved");
    assertThat(listKeys("/")).containsExactly("t/", "t/file");
  }

  @Test
  void fileThatIsRenamedUnderNewParentsSurvivesAnOverwriteOfItsOldKey() {
    bucket.putObject("staging/part", "first");
    world.runFor(LAG.multipliedBy(3));
    bucket.getControl().configure(Map.of("simulator.overwrite-lag", "0s"));
    world.await(
        createGateway(startClient(1))
            .renameObject("staging/part", "t/day/part", WriteCondition.NONE));
    bucket.putObject("staging/part", "second");

    world.runFor(LAG.multipliedBy(40));
    assertThat(bucket.getContents()).containsEntry("t/day/part", "first");
  }

  private Deployment.Client startClient(int id) {
    return deployment.startClient(id, /* singleNode= */ false, Duration.ofMinutes(1));
  }

  private S3Backend createGateway(Deployment.Client gateway) {
    world.await(gateway.api().getGatewayClient().takeTimestamp());
    return GatewayBackends.createBackend(
        gateway.api(), deployment.connectStore(gateway.process()), gateway.process());
  }

  private static CompletableFuture<String> putObject(S3Backend gateway, String key) {
    return gateway
        .openWriter(key, ObjectMetadata.EMPTY, WriteCondition.NONE)
        .thenCompose(S3Backend.ObjectWriter::commit);
  }

  private List<String> listKeys(String path) {
    return world.await(client.listAsync(path, ListOptions.RECURSIVE)).stream()
        .map(ListingEntry::toKey)
        .toList();
  }
}
