package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.testing.SimulatedGroup;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files in a job's directory, which have no task of their own at first. */
class ShardTaskTest {
  private static final Duration COPY_DELAY = ReconcilerFixture.LAG.multipliedBy(10);

  private static ReconcilerFixture createJobDirectory(int seed) {
    var fixture = new ReconcilerFixture(seed, 8, Map.of(), store -> {});
    fixture.createDirectory("/_temporary");
    fixture.createDirectory("/_temporary/job");
    assertThat(fixture.awaitIdle("/")).isEmpty();
    return fixture;
  }

  @Test
  void eachFileKeepsItsOwnCopyDelay() {
    ReconcilerFixture fixture = createJobDirectory(1);
    fixture.putFile("/_temporary/job/early", "1");
    assertThat(fixture.getBacklog("/_temporary/job/early").getConverged()).isFalse();
    fixture.world.runFor(COPY_DELAY.dividedBy(2));
    fixture.putFile("/_temporary/job/late", "2");
    fixture.world.runFor(COPY_DELAY.multipliedBy(3).dividedBy(4));
    assertThat(fixture.bucket.getContents())
        .containsKey("_temporary/job/early")
        .doesNotContainKey("_temporary/job/late");

    fixture.world.runFor(COPY_DELAY.dividedBy(2));
    assertThat(fixture.bucket.getContents()).containsKey("_temporary/job/late");
    fixture.assertConvergesTo(Map.of("_temporary/job/early", "1", "_temporary/job/late", "2"));
  }

  /** The creates end as the walk deletes the shard task, so no later task hides a missed file. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void createsDuringTheStartOfAWalkAreCopied(int seed) {
    ReconcilerFixture fixture = createJobDirectory(seed);
    var taken = new AtomicBoolean();
    for (SimulatedGroup group : fixture.cluster.getGroups()) {
      group.addCommitListener(
          batch -> {
            if (batch.getWrites().stream().anyMatch(ShardTaskTest::deletesShardTask)) {
              taken.set(true);
            }
          });
    }
    Map<String, String> expected = new TreeMap<>(Map.of("_temporary/job/first", ""));
    fixture.putFile("/_temporary/job/first", "");
    fixture.world.runFor(COPY_DELAY.minusSeconds(1));
    for (int remainingCount = seed; remainingCount > 0; remainingCount -= taken.get() ? 1 : 0) {
      String key = "_temporary/job/" + expected.size();
      fixture.putFile("/" + key, "");
      expected.put(key, "");
    }

    fixture.assertConvergesTo(expected);
  }

  private static boolean deletesShardTask(RowBatch.Write write) {
    return write instanceof RowBatch.Delete delete
        && Table.SLOT_TASK.contains(delete.key())
        && Rows.getText(delete.key(), 2).equals(ReconcilerKeys.SHARD_NAME);
  }
}
