package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.MutationGuard;
import io.listguard.server.testing.TestBucket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One attempt of a delete finds nothing, and another with its retry token arrives much later. */
class RepeatedDeleteTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final ListGuardClient client =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS)
          .startClient(0, /* singleNode= */ true, Duration.ofMinutes(1))
          .api();

  @Test
  void delayedAttemptDeletesNoLaterPut() {
    sendDelete();
    world.await(client.putAsync("/report", new byte[1], CreateOptions.EXCLUSIVE));

    assertThatThrownBy(this::sendDelete).hasMessageContaining("superseded");
    assertThat(listKeys()).containsExactly("report");
  }

  @Test
  void delayedAttemptHidesNoLaterDirectWrite() {
    bucket.getControl().configure(Map.of("simulator.lag-mode", "worst-case"));
    sendDelete();
    bucket.putObject("report", "later");

    sendDelete();

    world.runFor(LAG.multipliedBy(2));
    assertThat(listKeys()).containsExactly("report");
  }

  private void sendDelete() {
    MutationGuard guard =
        MutationGuard.newBuilder()
            .setRemovedPath("/report")
            .setRetryToken(1)
            .setUnchangedSince(world.await(client.getGatewayClient().takeTimestamp()).timestamp())
            .build();
    world.await(client.createGuardedView(() -> guard).deleteObjectAsync("/report"));
  }

  private List<String> listKeys() {
    return world.await(client.listAsync("/", ListOptions.RECURSIVE)).stream()
        .map(ListingEntry::toKey)
        .toList();
  }
}
