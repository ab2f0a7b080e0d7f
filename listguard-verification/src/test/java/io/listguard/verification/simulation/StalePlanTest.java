package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Futures;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.testing.TestBucket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A batch names one slot as a source and as a destination, on a node that still caches the
 * directory that another node has removed from that slot (journal/1105).
 */
class StalePlanTest {
  private static final Duration LAG = Duration.ofSeconds(2);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final Deployment deployment =
      new Deployment(
          world,
          new TestBucket(world, LAG, LONGEST_REQUEST, request -> {}),
          LAG,
          LONGEST_REQUEST,
          Settings.DEFAULTS);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void batchDoesNotRenameADeletedDirectory(int nodeId) {
    ListGuardClient client = startClient(nodeId);
    ListGuardClient otherClient = startClient((nodeId + 1) % 3);
    createAndCacheTree(client);
    world.await(otherClient.deleteAsync("/table/current", DeleteMode.RECURSIVE));

    assertSourceNotFound(
        client,
        new Batch()
            .rename("/table/current", "/staging/previous", false)
            .rename("/staging/next", "/table/current", false));

    assertThat(listKeys(client)).containsExactly("staging/", "staging/next/", "table/");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void batchDoesNotDeleteARenamedDirectory(int nodeId) {
    ListGuardClient client = startClient(nodeId);
    ListGuardClient otherClient = startClient((nodeId + 1) % 3);
    createAndCacheTree(client);
    world.await(otherClient.renameAsync("/table/current", "/table/kept"));

    assertSourceNotFound(
        client,
        new Batch()
            .delete("/table/current", DeleteMode.RECURSIVE)
            .rename("/staging/next", "/table/current", false));

    world.runFor(Duration.ofMinutes(3));
    assertThat(listKeys(client))
        .containsExactly("staging/", "staging/next/", "table/", "table/kept/", "table/kept/file");
  }

  private ListGuardClient startClient(int nodeId) {
    return deployment.startClient(nodeId, List.of(nodeId), Duration.ofMinutes(1)).api();
  }

  private void createAndCacheTree(ListGuardClient client) {
    world.await(client.createDirectoriesAsync("/staging/next"));
    world.await(client.createDirectoriesAsync("/table/current"));
    world.await(client.putAsync("/table/current/file", new byte[1], CreateOptions.EXCLUSIVE));
    // The client's handles of both parents are cached too, so the batch takes no new timestamp.
    world.await(client.renameAsync("/staging/next", "/table/next"));
    world.await(client.renameAsync("/table/next", "/staging/next"));
    world.await(client.listAsync("/table/current", ListOptions.RECURSIVE));
  }

  private void assertSourceNotFound(ListGuardClient client, Batch batch) {
    Throwable failure = world.await(client.applyAsync(batch).handle((unused, cause) -> cause));
    assertThat(failure)
        .as("failure of the batch; the namespace is %s", listKeys(client))
        .isNotNull();
    assertThat(Futures.unwrap(failure))
        .isInstanceOfSatisfying(
            NotAppliedException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.NOT_FOUND));
  }

  private List<String> listKeys(ListGuardClient client) {
    return world.await(client.listAsync("/", ListOptions.RECURSIVE)).stream()
        .map(ListingEntry::toKey)
        .toList();
  }
}
