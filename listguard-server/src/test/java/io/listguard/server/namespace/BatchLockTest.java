package io.listguard.server.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.MutationBatch;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Target;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.LargeBatchTest.Services;
import io.listguard.server.testing.NamespaceFixture;
import io.listguard.server.testing.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The locks that other writers meet after a large batch. */
class BatchLockTest extends NamespaceFixture<Services> {
  private final SimulatedCluster<Services> cluster = LargeBatchTest.createPassiveCluster(world);
  private final Index index = cluster.getNode(0).services().namespace().getIndex();

  BatchLockTest() {
    super(1);
  }

  @Test
  void destinationIsSplitBeforeTheBatch() {
    createDirectory("/source");
    createDirectory("/destination");
    Target source = resolveTarget("/source/file");
    Target destination = resolveTarget("/destination/file");
    world.await(planFiles(source.getParent().getDirectoryId(), 3000).commit());
    var batch = MutationBatch.newBuilder();
    for (int i = 0; i < 3000; i++) {
      batch
          .addRenamesBuilder()
          .setSource(source.toBuilder().setPath("/source/" + i))
          .setDestination(destination.toBuilder().setPath("/destination/" + i));
    }

    applyMutation(MutationRequest.newBuilder().setBatch(batch));

    world.runFor(Duration.ofSeconds(5));
    long directoryId = destination.getParent().getDirectoryId();
    long timestamp = world.await(index.takeTimestamp());
    Slot moved =
        world
            .await(index.getDirectories().getSlots(directoryId, List.of("0"), timestamp, timestamp))
            .slots()
            .get(0)
            .getSlot();
    assertThat(index.getLayout(directoryId).epoch()).isPositive().isLessThan(moved.getVersion());
  }

  @Test
  void locksEndSoonAfterACommitRequestHasFailed() {
    createDirectory("/table");
    long directoryId = resolveTarget("/table/file").getParent().getDirectoryId();
    var leader = cluster.getNode(1);
    cluster.getGroups().forEach(group -> group.elect(leader.process(), leader.transactions()));
    world.runFor(Duration.ofSeconds(3));
    var commitCount = new AtomicInteger();
    cluster.setRequestFilter(
        request -> {
          if (!request.getSequencer().hasCommit()) {
            return request;
          }
          commitCount.incrementAndGet();
          return request.toBuilder().setIncarnation(2).build();
        });
    assertThatThrownBy(() -> world.await(planFiles(directoryId, 60_000).commit()))
        .hasCauseInstanceOf(RequestException.class);
    assertThat(commitCount).hasPositiveValue();

    world.runFor(Duration.ofSeconds(5));

    assertThat(cluster.countRows(Table.PREPARED)).isZero();
  }

  private Transaction planFiles(long directoryId, int fileCount) {
    Transaction transaction = index.beginTransaction();
    Entry file = Entry.newBuilder().setFile(FileEntry.getDefaultInstance()).build();
    for (int i = 0; i < fileCount; i++) {
      transaction.putEntry(new SlotKey(directoryId, String.valueOf(i)), file);
    }
    return transaction;
  }

  @Override
  protected SimulatedCluster<Services> getCluster() {
    return cluster;
  }
}
