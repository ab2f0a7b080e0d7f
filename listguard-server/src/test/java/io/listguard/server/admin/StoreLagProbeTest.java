package io.listguard.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.SimulatedScheduler;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreLagProbeTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "45, 40", "115, 110"})
  void measuresTheLagOfADeleteToATenthOfTheBound(int lagSeconds, int expectedSeconds) {
    var world = new SimulatedScheduler(1);
    var bucket =
        new TestBucket(world, Duration.ofSeconds(lagSeconds), Duration.ofSeconds(1), request -> {});
    bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    var probe = new StoreLagProbe(world, bucket.connect(world), Duration.ofSeconds(100));
    bucket.putObject("key", "");
    bucket.putObject("key-2", "");
    world.runFor(Duration.ofMinutes(5));
    bucket.deleteObject("key");

    probe.recordChange("key", /* exists= */ false);
    assertThat(probe.getLongestLag()).isEmpty();
    world.runFor(Duration.ofMinutes(5));
    assertThat(probe.getLongestLag().orElseThrow().toSeconds()).isEqualTo(expectedSeconds);
  }
}
