package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.server.index.proto.ShardUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Directories that receive creates at a high rate, and stay below the split threshold. */
class BurstSplitTest {
  private static final int SPLIT_THRESHOLD = 512;
  private static final int BURST_CREATE_COUNT = SPLIT_THRESHOLD / 2;

  private final ReconcilerFixture fixture =
      new ReconcilerFixture(1, SPLIT_THRESHOLD, Map.of(), bucket -> {});
  private final List<ShardUpdate> splitUpdates = new ArrayList<>();

  @BeforeEach
  void createDirectory() {
    fixture.createDirectory("/d");
    fixture.cluster.setRequestFilter(
        request -> {
          request.getPartition().getPrepare().getUpdate().getShardsList().stream()
              .filter(shard -> shard.getSplitInto() > 0)
              .forEach(splitUpdates::add);
          return request;
        });
  }

  private void createFiles(int fileCount, Duration interval) {
    ConcurrentCreates.createFiles(fixture, "/d/f", fileCount, interval);
    assertThat(fixture.listKeys()).hasSize(1 + fileCount);
  }

  @Test
  void aBurstSplitsItsDirectoryBeforeTheLaterCreatesAreApplied() {
    createFiles(SPLIT_THRESHOLD, Duration.ofNanos(20_000));

    assertThat(splitUpdates).isNotEmpty();
    assertThat(splitUpdates.stream().mapToInt(ShardUpdate::getSlotsCount).sum())
        .isLessThan(BURST_CREATE_COUNT);
  }

  @Test
  void aSmallerBurstSplitsNothing() {
    createFiles(BURST_CREATE_COUNT - 1, Duration.ZERO);

    assertThat(splitUpdates).isEmpty();
  }

  @Test
  void aLowerRateSplitsNothing() {
    createFiles(SPLIT_THRESHOLD, Duration.ofMillis(1));

    assertThat(splitUpdates).isEmpty();
  }
}
