package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.client.ListGuardClient;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.server.testing.TestBucket;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A directory with a hidden direct write is renamed, and another takes its old path. */
class MovedReleaseTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final ListGuardClient client =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS)
          .startClient(0, /* singleNode= */ true, Duration.ofSeconds(9))
          .api();

  @BeforeEach
  void writeAfterTheAdoption() {
    List.of("t/a/old", "t/released/file", "t/adopted/file")
        .forEach(key -> bucket.putObject(key, ""));
    world.runFor(LAG.multipliedBy(2));
    world.await(client.adoptAsync("/t"));
    world.await(client.releaseAsync("/t/released"));
    bucket.putObject("t/a/late", "");
    world.runFor(LAG.multipliedBy(2));
  }

  private void assertHiddenAfterRenameOf(String source) {
    world.await(client.renameAsync("/t/a", "/t/b"));
    world.await(client.renameAsync(source, "/t/a"));

    assertThat(world.await(client.listAsync("/t/b")))
        .extracting(ListingEntry::name)
        .as("the renamed directory")
        .containsExactly("old");
  }

  @Test
  void writeStaysHiddenWhenAnAdoptedDirectoryTakesItsPath() {
    assertHiddenAfterRenameOf("/t/adopted");
  }

  @Test
  @KnownIssue(id = "moved-release-shows-write", failure = "the renamed directory")
  void writeStaysHiddenWhenAReleasedDirectoryTakesItsPath() {
    assertHiddenAfterRenameOf("/t/released");
  }
}
