package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Setting;
import io.listguard.objectstore.ObjectStore;
import io.listguard.s3api.S3Operation;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that take effect long after their deadline, or that race with a direct writer. */
class LateRequestTest {
  private static final Duration SLOW_BODY_DELAY = Duration.ofMinutes(20);
  private static final String LARGE_CONTENT = "x".repeat(ObjectStore.MIN_PART_BYTES + 1);

  private final ReconcilerFixture fixture =
      new ReconcilerFixture(
          1, 200, Map.of("reconciler.max-single-copy-size", "5MiB"), bucket -> {});

  private void configure(Setting<?> setting, String value) {
    fixture.bucket.getControl().configure(Map.of(setting.key(), value));
  }

  private void runWithSlowBodies(Duration duration) {
    configure(SimulatorSettings.SLOW_BODY_DELAY, SLOW_BODY_DELAY.toSeconds() + "s");
    configure(SimulatorSettings.SLOW_BODY_RATE, "1");
    fixture.world.runFor(duration);
    configure(SimulatorSettings.SLOW_BODY_RATE, "0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"refuse", "ignore", "honor"})
  void slowDeleteDoesNotRemoveANewerFile(String conditions) {
    configure(SimulatorSettings.CONDITIONS, conditions);
    fixture.putFile("/file", "same");
    fixture.assertConvergesTo(Map.of("file", "same"));
    fixture.deletePath("/file");
    runWithSlowBodies(Duration.ofSeconds(15));

    fixture.putFile("/file", "same");
    fixture.world.runFor(SLOW_BODY_DELAY);

    fixture.assertConvergesTo(Map.of("file", "same"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"refuse", "ignore", "honor"})
  void slowCompletionDoesNotRestoreADeletedFile(String conditions) {
    configure(SimulatorSettings.CONDITIONS, conditions);
    fixture.putFile("/a", LARGE_CONTENT);
    fixture.putFile("/b", LARGE_CONTENT);
    runWithSlowBodies(Duration.ofSeconds(15));
    assertThat(fixture.bucket.getRequestCount(S3Operation.COMPLETE_UPLOAD)).isPositive();

    fixture.deletePath("/a");
    fixture.world.runFor(SLOW_BODY_DELAY);

    fixture.assertConvergesTo(Map.of("b", LARGE_CONTENT));
    assertThat(fixture.bucket.awaitRequest(store -> store.listUploads("", null)).uploads())
        .isEmpty();
  }

  @Test
  void claimIsResolvedOnlyASettleTimeAfterItsUploadWasAborted() {
    List<Long> createNanos = new ArrayList<>();
    List<Long> abortNanos = new ArrayList<>();
    List<Object> listedPrefixes = new ArrayList<>();
    fixture.bucket.setCallListener(
        (method, arguments) -> {
          switch (method.getName()) {
            case "createUpload" -> createNanos.add(fixture.world.nanoTime());
            case "abortUpload" -> abortNanos.add(fixture.world.nanoTime());
            case "listUploads" -> listedPrefixes.add(arguments[0]);
            default -> {}
          }
        });
    fixture.putFile("/file-1", LARGE_CONTENT);
    fixture.putFile("/file-2", LARGE_CONTENT);
    configure(SimulatorSettings.SLOW_BODY_DELAY, "100h");
    configure(SimulatorSettings.SLOW_BODY_RATE, "1");
    fixture.world.runFor(Duration.ofSeconds(15));
    configure(SimulatorSettings.SLOW_BODY_RATE, "0");
    fixture.assertConvergesTo(Map.of("file-1", LARGE_CONTENT, "file-2", LARGE_CONTENT));

    assertThat(listedPrefixes).contains("file-1", "file-2");
    assertThat(createNanos).hasSize(4);
    assertThat(Duration.ofNanos(createNanos.get(2) - abortNanos.get(0)))
        .isGreaterThan(ReconcilerFixture.LAG.plus(ReconcilerFixture.LONGEST_REQUEST));
  }

  /** The direct write is not listed yet when the reconciler checks the key. */
  private void putUnlistedObject(String key) {
    configure(SimulatorSettings.CONDITIONS, "honor");
    configure(SimulatorSettings.LAG_MODE, "worst-case");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(3).dividedBy(4));
    fixture.bucket.putObject(key, "direct");
    fixture.world.runFor(Duration.ofMinutes(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, ObjectStore.MIN_PART_BYTES + 1})
  void conditionalWriteKeepsADirectWritersObject(int length) {
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));
    fixture.putFile("/file", "x".repeat(length));

    putUnlistedObject("file");

    assertThat(fixture.bucket.getContents()).containsEntry("file", "direct");
    assertThat(fixture.readFile("/file")).hasSize(length);
  }

  @Test
  void conditionalDeleteKeepsADirectWritersObject() {
    fixture.putFile("/file", "content");
    fixture.assertConvergesTo(Map.of("file", "content"));
    fixture.deletePath("/file");

    putUnlistedObject("file");

    assertThat(fixture.bucket.getContents()).containsEntry("file", "direct");
    assertThat(fixture.getLagViolationCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"refuse", "ignore", "honor"})
  void convergesWhenRepliesAreLost(String conditions) {
    configure(SimulatorSettings.CONDITIONS, conditions);
    for (int i = 0; i < 20; i++) {
      fixture.putFile("/file-" + i, "content");
    }
    configure(SimulatorSettings.LOST_REPLY_RATE, "0.3");
    fixture.world.runFor(Duration.ofSeconds(30));
    for (int i = 1; i < 20; i++) {
      fixture.deletePath("/file-" + i);
    }
    fixture.world.runFor(Duration.ofSeconds(30));
    configure(SimulatorSettings.LOST_REPLY_RATE, "0");

    fixture.assertConvergesTo(Map.of("file-0", "content"));
  }

  @Test
  void refusedConditionIsNotSentWithEveryRequest() {
    configure(SimulatorSettings.CONDITIONS, "refuse");
    fixture.createDirectory("/directory");
    // A node needs the refusals of three requests that did not overlap.
    for (int i = 0; i < 3; i++) {
      fixture.putFile("/directory/first-" + i, "content");
      assertThat(fixture.awaitIdle("/")).isEmpty();
    }
    long copyCount = fixture.bucket.getRequestCount(S3Operation.COPY);

    fixture.putFile("/directory/second", "content");
    assertThat(fixture.awaitIdle("/")).isEmpty();

    assertThat(fixture.bucket.getRequestCount(S3Operation.COPY)).isEqualTo(copyCount + 1);
  }
}
