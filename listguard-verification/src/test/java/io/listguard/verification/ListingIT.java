package io.listguard.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.common.Futures;
import io.listguard.launcher.LocalCluster;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListingIT {
  private static LocalCluster cluster;
  private static ListGuardClient client;

  /** One client for each index node, which knows no other. */
  private static List<ListGuardClient> nodeClients;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        LocalCluster.builder(directory)
            .setStoreNodeCount(1)
            .setGatewayCount(0)
            .setMaxLag(Duration.ofSeconds(1))
            .start();
    var builder =
        ListGuardClient.builder()
            .environment(cluster.getEnvironment())
            .timeout(Duration.ofSeconds(30));
    client = builder.build();
    nodeClients =
        Splitter.on(',')
            .splitToStream(cluster.getEnvironment().get("LISTGUARD_ENDPOINTS"))
            .map(endpoint -> builder.fixedEndpoints(endpoint).build())
            .toList();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
    client.close();
    nodeClients.forEach(ListGuardClient::close);
  }

  @Test
  void cachedListingsFollowChangesAndSplit() throws IOException {
    var expected = new TreeSet<String>();
    for (int round = 0; round < 4; round++) {
      expected.addAll(createFiles("/growing", round * 2000, (round + 1) * 2000));
      client.delete("/growing/" + expected.pollFirst(), DeleteMode.FILE);
      for (ListGuardClient reader : nodeClients) {
        for (int i = 0; i < 2; i++) {
          assertThat(getKeys(reader.list("/growing"))).isEqualTo(List.copyOf(expected));
        }
      }
    }

    client.rename("/growing", "/committed");

    for (ListGuardClient reader : nodeClients) {
      assertThatThrownBy(() -> reader.list("/growing"))
          .isInstanceOfSatisfying(
              NotAppliedException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.NOT_FOUND));
      assertThat(getKeys(reader.list("/committed"))).isEqualTo(List.copyOf(expected));
    }
  }

  @Test
  void tokenKeepsSnapshotAfterItsNodeIsKilledAndTreeIsDeleted() throws IOException {
    List<String> expected = new ArrayList<>();
    for (String directory : List.of("a b/", "a/", "é=1/")) {
      expected.add(directory);
      createFiles("/tree/" + directory, 0, 100).forEach(name -> expected.add(directory + name));
    }
    ListOptions options = ListOptions.RECURSIVE.withPageSize(40);
    Listing page = nodeClients.get(0).listPage("/tree", options);
    cluster.getProcess("index-0").kill();
    client.delete("/tree", DeleteMode.RECURSIVE);
    cluster.start();

    List<String> keys = new ArrayList<>(getKeys(page));
    for (int i = 1; page.getContinuationToken() != null; i++) {
      page =
          nodeClients
              .get(i % nodeClients.size())
              .listPage("/tree", options.withContinuationToken(page.getContinuationToken()));
      keys.addAll(getKeys(page));
    }

    assertThat(keys).isEqualTo(expected);
  }

  @Test
  void waitersOutlastTheFailureOfTheirNode() throws IOException {
    createFiles("/awaited/_temporary", 0, 1);
    List<CompletableFuture<Boolean>> waiters = new ArrayList<>();
    try (var closer = Closer.create()) {
      var builder = ListGuardClient.builder().environment(cluster.getEnvironment());
      // Each client chooses a random node.
      while (waiters.size() < 60) {
        ListGuardClient waiter = builder.build();
        closer.register(waiter::close);
        waiters.add(waiter.waitForPathAsync("/awaited/day=1/_SUCCESS", Duration.ofDays(1)));
      }
      assertThat(client.waitForPath("/awaited/day=1", Duration.ofMillis(500))).isFalse();

      cluster.getProcess("index-0").kill();
      client.put("/awaited/_temporary/_SUCCESS", new byte[0], CreateOptions.EXCLUSIVE);
      assertThat(waiters).noneMatch(CompletableFuture::isDone);
      client.rename("/awaited/_temporary", "/awaited/day=1");

      assertThat(Futures.mapAll(waiters, waiter -> waiter))
          .succeedsWithin(Duration.ofMinutes(1))
          .isEqualTo(Collections.nCopies(waiters.size(), true));
    } finally {
      cluster.start();
    }
  }

  @Test
  void waiterFindsDirectWriteAndFailsWhenItsClientCloses() throws IOException {
    CompletableFuture<Boolean> abandoned;
    try (var waiter = ListGuardClient.builder().environment(cluster.getEnvironment()).build();
        var store = new S3ObjectStore(S3Config.fromEnvironment(cluster.getEnvironment()))) {
      abandoned = waiter.waitForPathAsync("/direct/never", ChronoUnit.FOREVER.getDuration());
      CompletableFuture<Boolean> found =
          waiter.waitForPathAsync("/direct/file", Duration.ofDays(1));
      assertThat(waiter.waitForPath("/direct/file", Duration.ZERO)).isFalse();
      store.putObject("direct/file", ByteBuffer.allocate(1), ObjectMetadata.EMPTY, null).join();
      assertThat(found).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);
    }
    assertThat(abandoned)
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withCauseInstanceOf(NotAppliedException.class);
  }

  @Test
  void listsFileAsItsOnlyEntry() throws IOException {
    FileInfo file = client.put("/single", new byte[3], CreateOptions.EXCLUSIVE);
    Listing listing = client.list("/single", ListOptions.CHILDREN.withEtags());
    assertThat(listing.isFile()).isTrue();
    assertThat(listing)
        .containsExactly(
            new ListingEntry("single", false, 3, file.modificationTimeMillis(), file.etag()));
  }

  @Test
  void mergesExistingObjectsWithChanges() throws IOException {
    try (ObjectStore store =
        new S3ObjectStore(S3Config.fromEnvironment(cluster.getEnvironment()))) {
      for (String key : List.of("old/deleted", "old/kept", "old/source/file")) {
        store.putObject(key, ByteBuffer.allocate(1), ObjectMetadata.EMPTY, null).join();
      }
    }
    // Direct writes have only the store's consistency until its lag bound has passed.
    await()
        .pollDelay(Duration.ofSeconds(2))
        .untilAsserted(
            () ->
                assertThat(getKeys(client.list("/old")))
                    .containsExactly("deleted", "kept", "source/"));

    client.delete("/old/deleted", DeleteMode.FILE);
    client.rename("/old/source", "/old/destination");
    client.put("/old/new", new byte[1], CreateOptions.EXCLUSIVE);

    assertThat(getKeys(client.list("/old", ListOptions.RECURSIVE.withPageSize(2))))
        .containsExactly("destination/", "destination/file", "kept", "new");
    assertThat(getKeys(client.list("/"))).contains("old/").doesNotContain(".listguard/");
  }

  private static List<String> createFiles(String directory, int start, int end) throws IOException {
    client.createDirectories(directory);
    List<String> names = IntStream.range(start, end).mapToObj("part-%05d"::formatted).toList();
    for (List<String> batch : Lists.partition(names, 500)) {
      Futures.mapAll(
              batch,
              name -> client.putAsync(directory + "/" + name, new byte[0], CreateOptions.EXCLUSIVE))
          .join();
    }
    return names;
  }

  private static List<String> getKeys(Listing listing) {
    return listing.stream().map(ListingEntry::toKey).toList();
  }
}
