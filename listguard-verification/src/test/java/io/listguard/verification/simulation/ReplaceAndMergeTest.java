package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.gateway.GatewayBackends;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.s3api.S3Backend;
import io.listguard.s3api.S3Backend.RenameMode;
import io.listguard.s3api.S3Backend.WriteCondition;
import io.listguard.server.testing.TestBucket;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Renames onto a directory that has children. */
class ReplaceAndMergeTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final Deployment deployment =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS);
  private final ListGuardClient client = startClient(0).api();

  @ParameterizedTest
  @CsvSource({
    "/new, /old, file old/a",
    "/new, /absent, absent/a file old/day/b",
    "/old/day, /old, file new/a old/b",
    "/new/a, /file, file old/day/b"
  })
  void replacesWhatIsAtTheDestination(String source, String destination, String expected) {
    createFiles("/new/a", "/old/day/b", "/file");
    world.await(client.replaceAsync(source, destination));

    assertThat(listFiles("/")).containsExactly(expected.split(" "));
  }

  @ParameterizedTest
  @CsvSource({"/missing, /old", "/file, /old", "/old, /file", "/old, /old/day", "/old, /"})
  void refusedReplaceDeletesNothing(String source, String destination) {
    createFiles("/old/day/b", "/file");

    assertThatThrownBy(() -> world.await(client.replaceAsync(source, destination)))
        .hasCauseInstanceOf(NotAppliedException.class);
    assertThat(listFiles("/")).containsExactly("file", "old/day/b");
  }

  @Test
  void replaceOfItselfDeletesNothing() {
    createFiles("/old/a");
    world.await(client.replaceAsync("/old", "/old").handle((unused, failure) -> true));

    assertThat(listFiles("/")).containsExactly("old/a");
  }

  @Test
  void replacesADirectoryOfTheStore() {
    bucket.putObject("table/day/old", "old");
    world.runFor(LAG.multipliedBy(3));
    createFiles("/new/a");
    world.await(client.replaceAsync("/new", "/table"));

    assertThat(listFiles("/")).containsExactly("table/a");
    world.runFor(LAG.multipliedBy(40));
    assertThat(bucket.getContents()).containsKey("table/a").doesNotContainKey("table/day/old");
  }

  /** Each round deletes the destination one millisecond later. */
  @Test
  void replaceSucceedsBesideADeleteOfItsDestination() {
    Set<List<String>> results = new HashSet<>();
    for (int round = 0; round < 60; round++) {
      String root = "/t" + round;
      createFiles(root + "/new/a", root + "/old/b");
      CompletableFuture<Void> replace = client.replaceAsync(root + "/new", root + "/old");
      world.runFor(Duration.ofMillis(round));
      world.await(client.deleteAsync(root + "/old", DeleteMode.RECURSIVE));
      world.await(replace);
      results.add(listFiles(root));
    }

    assertThat(results).containsExactlyInAnyOrder(List.of(), List.of("old/a"));
  }

  /** Each round kills a new gateway one millisecond later, until its request ends before that. */
  @ParameterizedTest
  @CsvSource({"REPLACE, old/day/b old/other/c", "MERGE, old/day/a old/day/b old/other/c"})
  void killedGatewayAppliesAllOrNothing(RenameMode mode, String expected) {
    Set<List<String>> results = new HashSet<>();
    boolean answered = false;
    for (int round = 1; !answered; round++) {
      assertThat(round).isLessThan(2000);
      String root = "t" + round;
      createFiles(
          "/" + root + "/old/day/a", "/" + root + "/new/day/b", "/" + root + "/new/other/c");
      Deployment.Client process = startClient(round);
      CompletableFuture<Void> request =
          createGateway(process)
              .renameObject(root + "/new", root + "/old", WriteCondition.NONE, mode);
      world.runFor(Duration.ofMillis(round));
      answered = request.isDone();
      process.process().kill();
      world.runFor(Duration.ofMillis(200));
      results.add(listFiles("/" + root));
    }

    assertThat(results)
        .containsExactlyInAnyOrder(
            List.of("new/day/b", "new/other/c", "old/day/a"), List.of(expected.split(" ")));
  }

  private Deployment.Client startClient(int id) {
    return deployment.startClient(id, /* singleNode= */ false, Duration.ofMinutes(1));
  }

  private S3Backend createGateway(Deployment.Client gateway) {
    world.await(gateway.api().getGatewayClient().takeTimestamp());
    return GatewayBackends.createBackend(
        gateway.api(), deployment.connectStore(gateway.process()), gateway.process());
  }

  private void createFiles(String... paths) {
    for (String path : paths) {
      world.await(client.putAsync(path, new byte[1], CreateOptions.EXCLUSIVE.withParents()));
    }
  }

  private List<String> listFiles(String path) {
    return world.await(client.listAsync(path, ListOptions.RECURSIVE)).stream()
        .filter(entry -> !entry.isDirectory())
        .map(ListingEntry::toKey)
        .toList();
  }
}
