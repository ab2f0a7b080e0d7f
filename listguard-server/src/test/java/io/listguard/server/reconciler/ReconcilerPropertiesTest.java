package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.listguard.common.Units;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.index.format.Table;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReconcilerPropertiesTest extends RandomWorkloadTestBase {
  @ParameterizedTest
  @MethodSource("getSeeds")
  void bucketConvergesAndNothingReappears(int seed) {
    startCluster(seed);
    runWorkload(this::checkListingAndPruning);
    assertThat(fixture.awaitIdle("/")).isEmpty();
    assertThat(fixture.listKeys()).containsExactlyElementsOf(model.keySet());
    fixture.assertConvergesTo(Maps.filterKeys(model, key -> getSubtree(key).size() == 1));
    assertThat(fixture.getLagViolationCount()).isZero();
    assertThat(fixture.cluster.countRows(Table.ENTRY)).isLessThanOrEqualTo(model.size());
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void temporaryDirectoriesConverge(int seed) {
    names = List.of("_temporary", "_tmp.a", "a");
    bucketConvergesAndNothingReappears(seed);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void fsckDoesNotMistakeLagForDamage(int seed) {
    startCluster(seed);
    runWorkload(
        duration -> {
          fixture.world.runFor(duration);
          if (random.nextInt(3) == 0) {
            assertThat(fixture.runFsck(/* repair= */ true).findings()).isEmpty();
          }
        });
  }

  /** The root is imported first, because past the bound a merged directory may show anything. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void lagPastTheBoundLosesNoData(int seed) {
    startCluster(seed);
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
    assertThat(fixture.awaitIdle("/")).isEmpty();
    fixture.bucket.setBoundViolated(true);
    runWorkload(
        duration -> {
          fixture.world.runFor(duration);
          assertThat(fixture.listKeys()).containsExactlyElementsOf(model.keySet());
        });
    fixture.bucket.setBoundViolated(false);
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(30));
    checkFileContents();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void nothingReappearsInMergedDirectoriesAtThirtyLagBounds(int seed) {
    startCluster(seed);
    String lag = Units.formatDuration(ReconcilerFixture.LAG.multipliedBy(30));
    fixture
        .bucket
        .getControl()
        .configure(
            Map.of(
                SimulatorSettings.LIST_LAG.key(),
                lag,
                SimulatorSettings.DELETE_LAG.key(),
                lag,
                SimulatorSettings.OVERWRITE_LAG.key(),
                lag));
    Consumer<Duration> waitAndCheck =
        duration -> {
          fixture.world.runFor(duration);
          assertThat(fixture.listKeys()).containsExactlyElementsOf(model.keySet());
        };
    runWorkload(waitAndCheck);
    Collections.nCopies(20, ReconcilerFixture.LAG.multipliedBy(3)).forEach(waitAndCheck);
  }
}
