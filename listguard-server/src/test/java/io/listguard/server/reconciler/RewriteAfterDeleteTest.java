package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.wire.ModeChange;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A direct writer writes an identical object 1 s after the DELETE that follows the delete grace.
 */
class RewriteAfterDeleteTest {
  @Test
  void identicalObjectSurvivesAndIsListed() {

    var fixture = new ReconcilerFixture(1, 200, Map.of(), store -> {});
    TestBucket bucket = fixture.bucket;
    bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    bucket.putObject("out/_SUCCESS", "");
    bucket.putObject("out/part", "out/part");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));
    fixture.adoptPath("/out");
    fixture.deletePath("/out/_SUCCESS");
    fixture.changeMode(ModeChange.newBuilder().setPath("/out"));
    while (bucket.getContents().containsKey("out/_SUCCESS")) {
      fixture.world.runFor(Duration.ofMillis(100));
    }
    fixture.world.runFor(Duration.ofSeconds(1));
    bucket.putObject("out/_SUCCESS", "");

    fixture.assertConvergesTo(Map.of("out/_SUCCESS", "", "out/part", "out/part"));
    assertThat(fixture.listKeys()).contains("out/_SUCCESS");
    assertThat(fixture.getLagViolationCount()).isZero();
  }
}
