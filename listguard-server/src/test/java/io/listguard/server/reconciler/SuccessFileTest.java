package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** {@code _SUCCESS} reaches its key after the earlier files in and under its directory. */
class SuccessFileTest {
  private static final Duration LAG = ReconcilerFixture.LAG;

  private final ReconcilerFixture fixture = new ReconcilerFixture(1, 200, Map.of(), bucket -> {});

  @Test
  void waitsForTheFilesOfARenamedMergedDirectory() {
    fixture.bucket.putObject("staging/a/b/c/d/e/part", "rows");
    fixture.bucket.putObject("staging/_SUCCESS", "");
    fixture.world.runFor(LAG.multipliedBy(3));
    fixture.renamePath("/staging", "/report");
    fixture.world.runUntil(
        () -> !fixture.bucket.getControl().listTruth("report/_SUCCESS").isEmpty(),
        Duration.ofMinutes(5));
    assertThat(fixture.bucket.getContents())
        .containsKeys("report/_SUCCESS", "report/a/b/c/d/e/part");
  }

  /** The store's clock dates an adopted file, and a node's clock dates a client's. */
  @Test
  void waitsForAnEarlierFileWithALaterModificationTime() {
    fixture.bucket.getControl().configure(Map.of(SimulatorSettings.CLOCK_SKEW.key(), "1m"));
    fixture.world.runFor(LAG.multipliedBy(3));
    fixture.createDirectory("/out");
    fixture.bucket.putObject("part", "rows");
    fixture.bucket.putObject("out/part", "blocks the copy");
    fixture.world.runFor(LAG);
    fixture.renamePath("/part", "/out/part");
    fixture.putFile("/out/_SUCCESS", "");
    fixture.world.runFor(LAG.multipliedBy(20));
    assertThat(fixture.bucket.getContents()).doesNotContainKey("out/_SUCCESS");
    fixture.bucket.deleteObject("out/part");
    fixture.world.runFor(LAG.multipliedBy(3));
    fixture.assertConvergesTo(Map.of("out/_SUCCESS", "", "out/part", "rows"));
  }

  @Test
  void doesNotWaitForALaterUpload() {
    fixture.createDirectory("/_temporary");
    fixture.bucket.putObject("_temporary/later", "blocks the copy");
    fixture.putFile("/_temporary/_SUCCESS", "");
    fixture.world.runFor(LAG.multipliedBy(3));
    fixture.putFile("/_temporary/later", "rows");
    fixture.awaitIdle("/_temporary");
    assertThat(fixture.bucket.getContents()).containsKey("_temporary/_SUCCESS");
  }

  @Test
  void waitsForAnEarlierUploadThatIsRenamedLater() {
    fixture.createDirectory("/_temporary");
    fixture.putFile("/_temporary/part", "rows");
    fixture.putFile("/_temporary/_SUCCESS", "");
    fixture.world.runFor(LAG.multipliedBy(3));
    fixture.renamePath("/_temporary/part", "/_temporary/renamed");
    fixture.world.runUntil(
        () -> !fixture.bucket.getControl().listTruth("_temporary/_SUCCESS").isEmpty(),
        Duration.ofMinutes(5));
    assertThat(fixture.bucket.getContents())
        .containsKeys("_temporary/_SUCCESS", "_temporary/renamed");
  }
}
