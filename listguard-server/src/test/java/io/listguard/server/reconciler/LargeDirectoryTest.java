package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.format.Table;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.testing.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A directory of two pages, whose second page is visited about 40 s after the first. */
class LargeDirectoryTest {
  private static final int FILE_COUNT = 4300;

  private final ReconcilerFixture fixture =
      new ReconcilerFixture(
          1,
          2048,
          Map.of(
              "reconciler.max-directory-rate",
              "100",
              "reconciler.temporary-copy-delay-percent",
              "100000"),
          store -> {});

  @BeforeEach
  void createLargeDirectory() {
    fixture.createDirectory("/_temporary");
    fixture.createDirectory("/_temporary/large");
    for (int i = 0; i < FILE_COUNT; i++) {
      fixture.putFile("/_temporary/large/part-" + i, "");
    }
  }

  @Test
  void renameDoesNotDelayAnotherDirectory() {
    fixture.createDirectory("/_temporary/small");
    fixture.putFile("/_temporary/small/file", "rows");
    renameLargeDirectory();
    fixture.renamePath("/_temporary/small", "/small");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));

    assertThat(fixture.bucket.getContents().get("small/file")).isEqualTo("rows");
    assertThat(fixture.bucket.getContents().size()).isBetween(FILE_COUNT / 2, FILE_COUNT - 1);
    assertThat(fixture.getBacklog("/large").getNameCount()).isBetween(100L, FILE_COUNT / 2L);
  }

  @Test
  void deleteDoesNotDelayAnotherDirectory() {
    fixture.createDirectory("/_temporary/small");
    fixture.deletePath("/_temporary/large");
    fixture.world.runFor(ReconcilerFixture.LAG);
    fixture.deletePath("/_temporary/small");
    fixture.world.runFor(ReconcilerFixture.LAG);

    assertThat(fixture.getBacklog("/_temporary/small").getDirectoryCount()).isZero();
    assertThat(fixture.getBacklog("/_temporary/large").getDirectoryCount()).isOne();
  }

  @Test
  void newSequencerDoesNotTurnAWalkIntoSlotTasks() {
    renameLargeDirectory();
    // A new sequencer knows only the last 32 moves.
    for (int i = 0; i < 40; i++) {
      fixture.createDirectory("/other");
      fixture.deletePath("/other");
    }
    var node = fixture.cluster.getRandomNode();
    fixture.cluster.getGroups().get(0).elect(node.process(), node.transactions());
    List<RowBatch.Write> writes = new ArrayList<>();
    fixture
        .cluster
        .getGroups()
        .forEach(group -> group.addCommitListener(batch -> writes.addAll(batch.getWrites())));

    assertThat(fixture.awaitIdle("/large")).isEmpty();
    assertThat(fixture.bucket.getContents().size()).isGreaterThan(FILE_COUNT);
    assertThat(
            writes.stream()
                .filter(
                    write ->
                        write instanceof RowBatch.Put put && Table.SLOT_TASK.contains(put.key()))
                .count())
        .isLessThan(20);
  }

  @Test
  void droppedSlotsServeSnapshotsUntilTheHorizonRemovesThem() {
    long directoryId =
        fixture.resolveTarget("/_temporary/large/part-0").getParent().getDirectoryId();
    long timestamp = fixture.awaitCall(node -> node.namespace().getIndex().takeTimestamp());
    fixture.deletePath("/_temporary/large");
    fixture.world.runFor(Duration.ofSeconds(55));

    assertThat(fixture.getBacklog("/").getDirectoryCount()).isZero();
    DirectoryRead snapshot =
        fixture.awaitCall(
            node ->
                node.namespace()
                    .getIndex()
                    .getDirectories()
                    .scanPage(directoryId, /* tombstones= */ false, "", 2 * FILE_COUNT, timestamp));
    assertThat(snapshot.slots().size()).isEqualTo(FILE_COUNT);

    fixture.world.runFor(SimulatedCluster.HISTORY_RETENTION.multipliedBy(2));
    assertThat(fixture.cluster.countRows(Table.DROPPED_SHARD)).isZero();
    assertThat(fixture.cluster.countRows(Table.ENTRY)).isOne();
  }

  private void renameLargeDirectory() {
    fixture.renamePath("/_temporary/large", "/large");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));
  }
}
