package io.listguard.server.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import io.listguard.server.index.format.BufferedRows;
import io.listguard.server.index.format.Table;
import io.listguard.server.testing.MemoryRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class DroppedShardsTest {
  private final MemoryRows rows = new MemoryRows();

  private void runBatch(Consumer<BufferedRows> action) {
    var buffered = new BufferedRows(rows);
    action.accept(buffered);
    rows.apply(buffered.getWrites());
  }

  private void dropShards(long timestamp, Set<Long> directoryIds) {
    runBatch(buffered -> DroppedShards.putRows(buffered, timestamp, directoryIds));
  }

  /** Returns the shards that each batch has deleted. */
  private List<List<Long>> deleteShards(long horizon, Set<Long> pinnedIds) {
    List<List<Long>> batches = new ArrayList<>();
    var dropped = new DroppedShards(horizon, pinnedIds);
    while (!dropped.isFinished()) {
      List<Long> ids = new ArrayList<>();
      runBatch(buffered -> dropped.deleteNext(buffered, ids::add));
      batches.add(ids);
    }
    return batches;
  }

  @Test
  void theShardsBelowTheHorizonAreDeletedInSmallBatches() {
    Set<Long> ids = ContiguousSet.closed(1L, 2000L);
    dropShards(10, ids);
    dropShards(20, Set.of(3000L));
    assertThat(rows.countRows(Table.DROPPED_SHARD)).isEqualTo(9);

    List<List<Long>> batches = deleteShards(20, Set.of());

    assertThat(batches).allMatch(batch -> batch.size() <= 256);
    assertThat(Iterables.concat(batches)).containsExactlyElementsOf(ids);
    assertThat(rows.countRows(Table.DROPPED_SHARD)).isOne();
  }

  @Test
  void aPinnedShardIsDeletedByALaterPass() {
    dropShards(10, ContiguousSet.closed(1L, 3L));

    assertThat(Iterables.concat(deleteShards(20, Set.of(2L)))).containsExactly(1L, 3L);
    assertThat(Iterables.concat(deleteShards(30, Set.of()))).contains(2L);
    assertThat(rows.countRows(Table.DROPPED_SHARD)).isZero();
  }

  @Test
  void twoChunksThatStartWithOneDirectoryKeepAllTheirShards() {
    dropShards(10, new TreeSet<>(List.of(1L, 2L)));
    dropShards(10, new TreeSet<>(List.of(1L, 3L)));

    assertThat(Iterables.concat(deleteShards(20, Set.of()))).containsExactly(1L, 2L, 3L);
  }
}
