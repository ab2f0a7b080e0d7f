package io.listguard.server.index.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.testing.SimulatedGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 reads directories that it has never read, and node 2 leads every group. */
class ReplicaProgressTest {
  private static final int DIRECTORY_COUNT = 60;
  private static final String NAME = "file";

  private final SimulatedScheduler world = new SimulatedScheduler(1);
  private final SimulatedCluster<Index> cluster =
      new SimulatedCluster<>(world, 3, (scheduler, transactions) -> transactions.getIndex());
  private final Index reader = cluster.getNode(1).services();
  private final Index writer = cluster.getNode(0).services();
  private int shardRequestCount;
  private boolean dropsOutcomes;

  @BeforeEach
  void electLeaders() {
    var leader = cluster.getNode(2);
    cluster.getGroups().forEach(group -> group.elect(leader.process(), leader.transactions()));
    world.runFor(Duration.ofSeconds(2));
    cluster.setRequestFilter(
        request -> {
          shardRequestCount += request.getPartition().hasReadShard() ? 1 : 0;
          return dropsOutcomes && request.getPartition().hasResolve()
              ? request.toBuilder().setIncarnation(request.getIncarnation() + 1).build()
              : request;
        });
  }

  private static long getDirectoryId(int index) {
    return DirectoryIds.create(1 + index, false, 0);
  }

  private CompletableFuture<Long> writeFiles(IntStream directoryIndexes) {
    Transaction transaction = writer.beginTransaction();
    directoryIndexes.forEach(
        index ->
            transaction.putEntry(
                new SlotKey(getDirectoryId(index), NAME),
                Entry.newBuilder().setFile(FileEntry.getDefaultInstance()).build()));
    return transaction.commit();
  }

  private int countEntries(int directoryIndex) {
    return world
        .await(
            reader
                .takeTimestamp()
                .thenCompose(
                    timestamp ->
                        reader
                            .getDirectories()
                            .scanPage(
                                getDirectoryId(directoryIndex),
                                /* tombstones= */ false,
                                "",
                                100,
                                timestamp)))
        .slots()
        .size();
  }

  /** Reads that the leaders must answer make the reader ask each partition for its progress. */
  private void refreshProgress(int firstUnusedIndex) {
    long timestamp = world.await(reader.takeTimestamp());
    world.await(
        Futures.runAll(
            IntStream.range(firstUnusedIndex, firstUnusedIndex + DIRECTORY_COUNT).boxed().toList(),
            index ->
                reader
                    .getDirectories()
                    .getSlots(getDirectoryId(index), List.of(NAME), timestamp, timestamp)));
    world.runFor(Duration.ofMillis(100));
    cluster.getGroups().forEach(SimulatedGroup::catchUpFollowers);
  }

  @Test
  void firstReadsOfQuietDirectoriesSendNoShardRequest() {
    world.await(writeFiles(IntStream.range(0, DIRECTORY_COUNT)));
    world.runFor(Duration.ofSeconds(2));
    refreshProgress(1000);
    world.runFor(Duration.ofSeconds(2));
    shardRequestCount = 0;

    IntStream.range(0, DIRECTORY_COUNT)
        .forEach(index -> assertThat(countEntries(index)).isEqualTo(1));

    assertThat(shardRequestCount).isZero();
  }

  @Test
  void progressEndsBeforeACommittedTransactionThatIsNotResolved() {
    dropsOutcomes = true;
    world.await(writeFiles(IntStream.range(0, DIRECTORY_COUNT)));
    refreshProgress(1000);

    IntStream.range(0, DIRECTORY_COUNT)
        .forEach(index -> assertThat(countEntries(index)).isEqualTo(1));
  }

  @Test
  void progressWaitsForTheBatchInFlight() {
    cluster.getGroups().stream()
        .skip(1)
        .forEach(group -> group.setAppendDelay(Duration.ofMillis(500)));
    CompletableFuture<Long> written = writeFiles(IntStream.of(0));
    world.runFor(Duration.ofMillis(50));
    refreshProgress(1000);

    assertThat(written).isNotDone();
    assertThat(countEntries(0)).isEqualTo(1);
  }

  @Test
  void concurrentLookupsOfOneNameShareARequest() {
    world.await(writeFiles(IntStream.of(0)));
    long timestamp = world.await(reader.takeTimestamp());

    List<DirectoryRead> reads =
        world.await(
            Futures.mapAll(
                IntStream.range(0, 8).boxed().toList(),
                unused ->
                    reader
                        .getDirectories()
                        .getSlots(getDirectoryId(0), List.of(NAME), timestamp, timestamp)));

    assertThat(reads).allMatch(read -> read.slots().get(0).getSlot().hasEntry());
    assertThat(shardRequestCount).isEqualTo(1);
  }
}
