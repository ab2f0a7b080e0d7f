package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.testing.TestBucket;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A direct writer writes under the old path of a renamed directory, which is then renamed back. */
class MovedTombstoneTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

  /** Exceeds {@link #LAG}. Two intervals end before the tombstone of the old path is pruned. */
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(10);

  private static final String DIRECT_KEY = "table/day/direct";

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final ListGuardClient client =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS)
          .startClient(0, /* singleNode= */ true, CALL_TIMEOUT)
          .api();

  @BeforeEach
  void writeUnderTheOldPath() {
    bucket.getControl().configure(Map.of("simulator.lag-mode", "worst-case"));
    world.await(client.createDirectoriesAsync("/table/day"));
    world.await(client.putAsync("/table/file", new byte[1], CreateOptions.EXCLUSIVE));
    world.runFor(LAG.multipliedBy(10));
    world.await(client.renameAsync("/table", "/archive"));
    world.runFor(STEP_INTERVAL);
    bucket.putObject(DIRECT_KEY, "direct write");
  }

  @Test
  void importListsAWriteThatPrecededARenameBack() {
    assertWriteIsListedAfterRenameBackAndImport();
  }

  @Test
  @KnownIssue(id = "moved-tombstone-hides-write", failure = "the listing after the import")
  void importListsAWriteAtTheKeyOfAMovedTombstone() {
    world.await(client.renameAsync("/archive/day", "/output"));

    assertWriteIsListedAfterRenameBackAndImport();
  }

  private void assertWriteIsListedAfterRenameBackAndImport() {
    world.runFor(STEP_INTERVAL);
    world.await(client.renameAsync("/archive", "/table"));
    world.runFor(LAG.multipliedBy(30));
    var importRequest = OverlayRequest.newBuilder().setStartImport("/").build();
    world.await(client.sendOverlayAsync(importRequest, CALL_TIMEOUT));
    world.runFor(LAG.multipliedBy(30));

    assertThat(bucket.getContents()).as("the bucket").containsEntry(DIRECT_KEY, "direct write");
    assertThat(world.await(client.listAsync("/", ListOptions.RECURSIVE)))
        .map(ListingEntry::toKey)
        .as("the listing after the import")
        .contains(DIRECT_KEY);
  }
}
