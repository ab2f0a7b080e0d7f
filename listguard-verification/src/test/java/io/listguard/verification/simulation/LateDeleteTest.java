package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.wire.Request;
import io.listguard.server.testing.TestBucket;
import io.listguard.verification.simulation.MessageGates.Message;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A DELETE that should precede its call's reply reaches the store after the call has returned. */
class LateDeleteTest {
  /** Its request window, 15 s, outlasts the call. */
  private static final Duration LAG = Duration.ofSeconds(90);

  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final Deployment deployment =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS);
  private final MessageGates.Gate deleteGate =
      deployment.gates.delayAll(
          message -> message.kind().equals("deleteObject") && message.key().equals("staging/part"));

  @BeforeEach
  void writeFirstJob() {
    bucket.putObject("staging/part", "first");
    world.runFor(LAG.multipliedBy(2));
  }

  private ListGuardClient startClient(Duration timeout) {
    return deployment.startClient(0, /* singleNode= */ false, timeout).api();
  }

  private void assertRewriteSurvives() {
    assertThat(deleteGate.hasMessages()).isTrue();
    bucket.putObject("staging/part", "second job");
    deleteGate.releaseMessages();
    world.runFor(Duration.ofSeconds(2));

    assertThat(bucket.getContents()).containsEntry("staging/part", "second job");
  }

  @Test
  void deleteThatIsClaimedBeforeTheTimeoutSparesAWriteAfterTheReturn() {
    world.await(
        startClient(Duration.ofSeconds(9)).deleteAsync("/staging/part", DeleteMode.RECURSIVE));

    assertRewriteSurvives();
  }

  @Test
  void deleteOfALateHedgeSparesAWriteAfterTheReturn() {
    ListGuardClient client = startClient(Duration.ofSeconds(90));
    world.await(client.createDirectoriesAsync("/staging"));
    world.await(client.createDirectoriesAsync("/other"));
    // After a latency of 10 s the hedge starts at 40 s, and so times out at 73 s instead of 60 s.
    Message lookup = Message.ofKind(Request.BodyCase.LOOKUP);
    world.schedule(
        Duration.ofSeconds(10), deployment.gates.delayAll(lookup::equals)::releaseMessages);
    world.await(client.existsAsync("/staging"));
    deployment.gates.delayNext(Message.ofListing("staging/"));
    MessageGates.Gate hedgeGate = deployment.gates.delayNext(Message.ofListing("staging/"));
    world.schedule(Duration.ofSeconds(59), hedgeGate::releaseMessages);

    world.await(client.deleteAsync("/staging", DeleteMode.RECURSIVE));

    assertRewriteSurvives();
  }

  @Test
  void deleteOfAnotherAttemptSparesAWriteAfterTheReplyOfAFailedScan() {
    CompletableFuture<Void> call =
        startClient(Duration.ofMinutes(1)).deleteAsync("/staging", DeleteMode.RECURSIVE);
    world.runFor(Duration.ofMillis(500));
    bucket.getControl().configure(Map.of("simulator.error-rate", "1"));
    world.await(call);
    bucket.getControl().configure(Map.of("simulator.error-rate", "0"));

    assertRewriteSurvives();
  }
}
