package io.listguard.server.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.testing.SimulatedGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small two-phase commits, whose locks stay until their partition has another reason to append. */
class UnresolvedCommitTest {
  private static final SlotKey SLOT =
      new SlotKey(DirectoryIds.create(1000, /* backed= */ false, /* linkPartition= */ 0), "a");
  private static final Duration ROUND_TRIPS = Duration.ofMillis(40);

  private final SimulatedScheduler world = new SimulatedScheduler(1);
  private final SimulatedCluster<Index> cluster =
      new SimulatedCluster<>(world, 100, (scheduler, transactions) -> transactions.getIndex());
  private final SimulatedCluster.Node<Index> node = cluster.getNode(0);
  private final Index index = node.services();
  private final int partition = index.getLayout(SLOT.directoryId()).getPartition(SLOT.name());
  private final SimulatedGroup group = cluster.getGroups().get(partition + 1);
  private final List<RowBatch> appends = new ArrayList<>();

  @BeforeEach
  void electLeaders() {
    cluster.getGroups().forEach(each -> each.elect(node.process(), node.transactions()));
    world.runFor(Duration.ofMillis(600));
    group.addCommitListener(appends::add);
  }

  @Test
  void lookupReadsTheCommittedWriteWithoutAnAppend() {
    long timestamp = world.await(commitInTwoPhases(/* timeMillis= */ 1));
    world.runFor(ROUND_TRIPS);

    Slot slot = readSlot(world.await(index.takeTimestamp()));

    assertThat(slot.getEntry()).isEqualTo(createEntry(1));
    assertThat(slot.getVersion()).isEqualTo(timestamp);
    assertThat(appends).isEmpty();
  }

  @Test
  void earlierSnapshotDoesNotSeeTheCommittedWrite() {
    long before = world.await(index.takeTimestamp());
    world.await(commitInTwoPhases(/* timeMillis= */ 1));
    world.runFor(ROUND_TRIPS);

    assertThat(readSlot(before).hasEntry()).isFalse();
  }

  /**
   * The batch has its timestamp, or is about to, and releases the lock only when it is evaluated.
   */
  @Test
  void lookupSeesALaterWriteInTheResolvingBatch() {
    world.await(commitInTwoPhases(/* timeMillis= */ 1));
    world.runFor(ROUND_TRIPS);
    group.setAppendDelay(ROUND_TRIPS);
    Transaction transaction = index.beginTransaction();
    transaction.putEntry(SLOT, createEntry(2));
    List<CompletableFuture<Long>> timestamps = new ArrayList<>();
    List<CompletableFuture<DirectoryRead>> reads = new ArrayList<>();

    // Some lookups share the batch's timestamp, and continue before the batch does.
    CompletableFuture<Long> written =
        world.sleep(Duration.ofMillis(2)).thenCompose(unused -> transaction.commit());
    while (!written.isDone()) {
      timestamps.add(index.takeTimestamp());
      reads.add(Iterables.getLast(timestamps).thenCompose(this::startLookup));
      world.runFor(Duration.ofNanos(50_000));
    }

    assertThat(Lists.transform(timestamps, world::await)).contains(written.join());
    for (int i = 0; i < reads.size(); i++) {
      assertThat(world.await(reads.get(i)).slots().get(0).getSlot().getEntry())
          .isEqualTo(createEntry(timestamps.get(i).join() < written.join() ? 1 : 2));
    }
  }

  /** The lookup waits for the second batch, which has a write and the split's prepare. */
  @Test
  void lookupSeesTheCommittedWriteIfASplitLocksItsShard() {
    group.setAppendDelay(ROUND_TRIPS.multipliedBy(2));
    List<CompletableFuture<Long>> writes = new ArrayList<>();
    for (String name : List.of("b", "c")) {
      Transaction other = index.beginTransaction();
      other.putEntry(new SlotKey(SLOT.directoryId(), name), createEntry(1));
      writes.add(other.commit());
      world.runFor(Duration.ofMillis(10));
    }
    index.getSplitter().requestSplit(SLOT.directoryId(), /* slotCount= */ 0);
    world.runFor(Duration.ofMillis(10));
    world.await(commitInTwoPhases(/* timeMillis= */ 1));
    long timestamp = world.await(index.takeTimestamp());
    // The second batch then waits for its timestamp, so it has not locked the shard yet.
    cluster.getGroups().get(0).setAppendDelay(ROUND_TRIPS);
    group.setAppendDelay(Duration.ZERO);
    world.await(writes.get(0));
    world.runFor(Duration.ofMillis(10));

    assertThat(readSlot(timestamp).getEntry()).isEqualTo(createEntry(1));
  }

  @Test
  void prepareWaitsForAnOverlappingBatch() {
    group.setAppendDelay(ROUND_TRIPS.multipliedBy(2));
    Transaction first = index.beginTransaction();
    first.putEntry(SLOT, createEntry(1));
    CompletableFuture<Long> written = first.commit();
    world.runFor(ROUND_TRIPS);

    CompletableFuture<Long> second = commitInTwoPhases(/* timeMillis= */ 2);
    world.runFor(ROUND_TRIPS.multipliedBy(4));

    assertThat(written).isCompleted();
    assertThat(second).isCompletedExceptionally();
  }

  @Test
  void commitOvertakesAnUnrelatedBatchAndWritesNoPrepare() {
    group.setAppendDelay(ROUND_TRIPS.multipliedBy(2));
    Transaction other = index.beginTransaction();
    other.putEntry(new SlotKey(SLOT.directoryId(), "b"), createEntry(1));
    CompletableFuture<Long> written = other.commit();
    world.runFor(ROUND_TRIPS);

    world.await(commitInTwoPhases(/* timeMillis= */ 1));
    assertThat(written).isNotDone();
    world.runFor(Duration.ofSeconds(1));

    assertThat(readSlot(world.await(index.takeTimestamp())).hasEntry()).isTrue();
    assertThat(appends)
        .flatMap(RowBatch::getWrites)
        .noneMatch(
            write ->
                (write instanceof RowBatch.Put put && Table.PREPARED.contains(put.key()))
                    || (write instanceof RowBatch.Delete delete
                        && Table.PREPARED.contains(delete.key())));
  }

  @Test
  void commitsBesideALostAppendSurviveItsLeader() {
    List<String> names =
        IntStream.range(0, 2 * Table.DEFERRED_PREPARE_CAPACITY)
            .mapToObj(Integer::toString)
            .toList();
    group.setAppendDelay(Duration.ofSeconds(10));
    List<String> committedNames = new ArrayList<>();

    // The resolutions of the first commits start an append, which does not end in this term.
    for (String name : names) {
      CompletableFuture<Long> committed =
          commitInTwoPhases(
              new SlotKey(SLOT.directoryId(), name), /* timeMillis= */ committedNames.size() + 1);
      world.runFor(Duration.ofMillis(10));
      if (committed.isDone()) {
        assertThat(committed).isCompleted();
        committedNames.add(name);
      }
    }
    group.setAppendDelay(Duration.ZERO);
    electLeaders();

    long timestamp = world.await(index.takeTimestamp());
    assertThat(committedNames).hasSizeGreaterThanOrEqualTo(Table.DEFERRED_PREPARE_CAPACITY);
    assertThat(
            world
                .await(
                    index
                        .getDirectories()
                        .getSlots(SLOT.directoryId(), committedNames, timestamp, timestamp))
                .slots())
        .allMatch(named -> named.getSlot().hasEntry());
  }

  private CompletableFuture<Long> commitInTwoPhases(long timeMillis) {
    return commitInTwoPhases(SLOT, timeMillis);
  }

  /** Creates {@code slot}, which must be empty. */
  private CompletableFuture<Long> commitInTwoPhases(SlotKey slot, long timeMillis) {
    Transaction transaction = index.beginTransaction();
    transaction.requireNoEntry(slot);
    transaction.putEntry(slot, createEntry(timeMillis));
    transaction.putRow(
        (partition + 1) % index.getPartitionCount(),
        Table.PARENT_LINK.newKey().add(timeMillis).build(),
        ByteString.EMPTY);
    return transaction.commit();
  }

  private static Entry createEntry(long timeMillis) {
    var entry = Entry.newBuilder().setModificationTimeMillis(timeMillis);
    entry.getDirectoryBuilder().setDirectoryId(timeMillis);
    return entry.build();
  }

  private CompletableFuture<DirectoryRead> startLookup(long timestamp) {
    return index
        .getDirectories()
        .getSlots(SLOT.directoryId(), List.of(SLOT.name()), timestamp, timestamp);
  }

  private Slot readSlot(long timestamp) {
    return world.await(startLookup(timestamp)).slots().get(0).getSlot();
  }
}
