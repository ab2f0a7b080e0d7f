package io.listguard.server.index.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.testing.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Reads directories while they are written and split, under node and message faults. What a replica
 * answers must be what the leaders later report for the same timestamp.
 */
class ReplicaReadPropertiesTest {
  private static final int DIRECTORY_COUNT = 6;
  private static final int NAME_COUNT = 6;

  private final List<Throwable> violations = new ArrayList<>();
  private SimulatedScheduler world;
  private int readCount;
  private int immediateReadCount;
  private int immediateScanCount;
  private int writeCount;

  static IntStream getSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void replicaReadsEqualLeaderReads(int seed) {
    world = new SimulatedScheduler(seed);
    var cluster =
        new SimulatedCluster<>(world, 3, (scheduler, transactions) -> transactions.getIndex());
    cluster.setMessageFaultRate(0.002);
    RandomGenerator random = world.getRandom();
    for (int step = 0; step < 1500; step++) {
      Index reader = cluster.getRandomNode().services();
      for (int i = 0; i < 5; i++) {
        recordViolation(
            reader.takeTimestamp().thenCompose(timestamp -> checkSlot(reader, timestamp)));
      }
      recordViolation(
          reader
              .takeTimestamp()
              .thenCompose(timestamp -> checkScan(reader.getDirectories(), timestamp)));
      if (random.nextInt(3) == 0) {
        Index writer = cluster.getRandomNode().services();
        recordViolation(
            writer.takeTimestamp().thenCompose(timestamp -> writeSlots(writer, timestamp)));
      }
      if (random.nextInt(100) == 0) {
        cluster.injectRandomFault(Duration.ofSeconds(1));
      }
      world.runFor(Duration.ofNanos(random.nextLong(step % 20 == 0 ? 1_000_000_000 : 3_000_000)));
    }
    world.runFor(Duration.ofSeconds(10));

    assertThat(violations).isEmpty();
    assertThat(writeCount).isGreaterThan(100);
    assertThat(immediateScanCount).isGreaterThan(100);
    assertThat(immediateReadCount).isGreaterThan(Math.max(1000, readCount / 2));
  }

  private void recordViolation(CompletableFuture<?> call) {
    Futures.addCallback(
        call,
        unused -> {},
        failure -> {
          if (!(failure instanceof RequestException || failure instanceof ConflictException)) {
            violations.add(failure);
          }
        });
  }

  private SlotKey chooseSlot() {
    RandomGenerator random = world.getRandom();
    return new SlotKey(
        DirectoryIds.create(1 + random.nextInt(DIRECTORY_COUNT), false, 0),
        "name-" + random.nextInt(NAME_COUNT));
  }

  private CompletableFuture<Void> writeSlots(Index index, long timestamp) {
    Transaction transaction = index.beginTransaction();
    for (int count = 1 + world.getRandom().nextInt(3); count > 0; count--) {
      if (world.getRandom().nextInt(3) == 0) {
        transaction.clearSlot(chooseSlot());
      } else {
        transaction.putEntry(
            chooseSlot(),
            Entry.newBuilder()
                .setModificationTimeMillis(timestamp)
                .setFile(FileEntry.getDefaultInstance())
                .build());
      }
    }
    return transaction.commit().thenRun(() -> writeCount++);
  }

  /** Some reads start late, when the replica has applied later writes. */
  private CompletableFuture<Void> checkSlot(Index index, long timestamp) {
    RandomGenerator random = world.getRandom();
    return world
        .sleep(Duration.ofMillis(random.nextInt(4) == 0 ? random.nextInt(20) : 0))
        .thenCompose(unused -> compareReads(index.getDirectories(), chooseSlot(), timestamp));
  }

  /** Only a leader answers a query of all names. */
  private CompletableFuture<Void> checkScan(DirectoryReader reader, long timestamp) {
    long directoryId = chooseSlot().directoryId();
    CompletableFuture<DirectoryRead> scan =
        reader.scanPage(directoryId, /* tombstones= */ false, "", /* limit= */ 1000, timestamp);
    immediateScanCount += scan.isDone() ? 1 : 0;
    List<String> names =
        IntStream.range(0, 3 * NAME_COUNT).mapToObj(index -> "name-" + index / 3).toList();
    return scan.thenAcceptBoth(
        reader.getSlots(directoryId, names, timestamp, timestamp),
        (actual, expected) ->
            assertThat(actual.slots())
                .isEqualTo(
                    expected.slots().stream()
                        .filter(named -> named.getSlot().hasEntry())
                        .toList()));
  }

  private CompletableFuture<Void> compareReads(
      DirectoryReader reader, SlotKey key, long timestamp) {
    long since = timestamp - world.getRandom().nextInt(2) * 20_000_000L;
    CompletableFuture<DirectoryRead> read =
        reader.getSlots(key.directoryId(), List.of(key.name()), since, timestamp);
    readCount++;
    immediateReadCount += read.isDone() ? 1 : 0;
    // Only a leader answers a query of three names.
    List<String> names = List.of(key.name(), key.name(), key.name());
    return read.thenAcceptBoth(
        world
            .sleep(Duration.ofMillis(100))
            .thenCompose(unused -> reader.getSlots(key.directoryId(), names, since, timestamp)),
        (actual, expected) -> {
          assertThat(actual.slots()).isEqualTo(expected.slots());
          assertThat(actual.changes()).isEqualTo(expected.changes());
        });
  }
}
