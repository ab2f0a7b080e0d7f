package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.client.DeleteMode;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.server.testing.TestBucket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A DELETE that should precede its call's reply reaches the store after the call has returned. */
class LateDeleteTest {
  /** Its request window, 15 s, outlasts the call. */
  private static final Duration LAG = Duration.ofSeconds(90);

  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  @Test
  void deleteThatIsClaimedBeforeTheTimeoutSparesAWriteAfterTheReturn() {
    var world = new SimulatedScheduler(0);
    var bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
    var deployment = new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS);
    bucket.putObject("staging/part", "first");
    world.runFor(LAG.multipliedBy(2));
    MessageGates.Gate gate =
        deployment.gates.delayAll(message -> message.kind().equals("deleteObject"));

    world.await(
        deployment
            .startClient(0, /* singleNode= */ false, Duration.ofSeconds(9))
            .api()
            .deleteAsync("/staging/part", DeleteMode.RECURSIVE));
    assertThat(gate.hasMessages()).isTrue();
    bucket.putObject("staging/part", "second job");
    gate.releaseMessages();
    world.runFor(Duration.ofSeconds(2));

    assertThat(bucket.getContents()).containsEntry("staging/part", "second job");
  }
}
