package io.listguard.verification.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.server.testing.TestBucket;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** When the claim of an upload's copy ends. The staging object is deleted a lag bound later. */
class FinalCopyTest {
  private static final Duration LAG = Duration.ofSeconds(90);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(30);

  /** The request window of 15 s ends at a whole second, and the clock margin is 1 s. */
  private static final Duration SETTLE_DELAY = LAG.plus(LONGEST_REQUEST).plusSeconds(15);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final Map<String, Long> firstCallNanos = new HashMap<>();
  private boolean losesFirstCopy;

  /** Returns when the first copy of the new file {@code path} has been sent. */
  private ListGuardClient copyFile(String path, Duration lag) {
    var bucket = new TestBucket(world, lag, LONGEST_REQUEST, request -> {});
    bucket.getControl().configure(Map.of("simulator.lag-mode", "worst-case"));
    var deployment = new Deployment(world, bucket, lag, LONGEST_REQUEST, Settings.DEFAULTS);
    world.runFor(lag.multipliedBy(2));
    ListGuardClient client =
        deployment.startClient(0, /* singleNode= */ false, Duration.ofSeconds(9)).api();
    world.await(client.createDirectoriesAsync("/directory"));
    world.await(client.putAsync(path, "content".getBytes(UTF_8), CreateOptions.EXCLUSIVE));
    bucket.setCallListener(
        (method, arguments) -> {
          if (firstCallNanos.putIfAbsent(method.getName(), world.nanoTime()) == null
              && losesFirstCopy
              && method.getName().equals("copyObject")) {
            throw new ObjectStoreException(ObjectStoreException.Kind.OUTCOME_UNKNOWN, "No reply");
          }
        });
    waitForCall("copyObject");
    return client;
  }

  /** Returns the time from the first copy to the first call of the store's {@code methodName}. */
  private Duration waitForCall(String methodName) {
    world.runUntil(() -> firstCallNanos.containsKey(methodName), Duration.ofMinutes(10));
    return Duration.ofNanos(firstCallNanos.get(methodName) - firstCallNanos.get("copyObject"));
  }

  @Test
  void entrySwitchesALagBoundAfterTheAcknowledgement() {
    copyFile("/directory/file", LAG);

    assertThat(waitForCall("deleteObjects").minus(LAG))
        .isBetween(LAG, SETTLE_DELAY.minusSeconds(10));
  }

  @Test
  void entryDoesNotSwitchWhileTheStoreCanApplyTheRequest() {
    Duration lag = Duration.ofSeconds(4);
    copyFile("/directory/file", lag);

    assertThat(waitForCall("deleteObjects").minus(lag))
        .isGreaterThan(LONGEST_REQUEST.plusSeconds(3));
  }

  @Test
  void repeatedRequestWaitsUntilItsClaimHasSettled() {
    losesFirstCopy = true;
    copyFile("/directory/file", LAG);

    assertThat(waitForCall("deleteObjects").minus(LAG)).isGreaterThan(SETTLE_DELAY);
  }

  @Test
  void copyIntoADirectoryOfTheStoreWaitsUntilItsClaimHasSettled() {
    copyFile("/file", LAG);

    assertThat(waitForCall("deleteObjects").minus(LAG)).isGreaterThan(SETTLE_DELAY);
  }

  @Test
  void copyOfADeletedFileIsDeletedOnlyAfterItsClaimHasSettled() {
    ListGuardClient client = copyFile("/directory/file", LAG);
    world.await(client.putAsync("/directory/other", new byte[0], CreateOptions.EXCLUSIVE));
    world.await(client.deleteAsync("/directory/file", DeleteMode.RECURSIVE));

    assertThat(waitForCall("deleteObject")).isGreaterThan(SETTLE_DELAY);
  }
}
