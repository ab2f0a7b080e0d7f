package io.listguard.server.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.server.index.common.OperationPlanner;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.DirectWrite;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.proto.SlotOperation;
import io.listguard.server.testing.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the batches of partition 0, on a node that the operations of partition 1 keep busy. */
class SequentialWritersTest {
  private static final Duration MEASURED_TIME = Duration.ofSeconds(10);
  private static final int PACED_BATCH_COUNT = (int) MEASURED_TIME.dividedBy(Duration.ofMillis(64));
  private static final ByteString KEY = Table.PARENT_LINK.newKey().add(1).build();

  private final SimulatedScheduler world = new SimulatedScheduler(1);
  private final SimulatedCluster<Index> cluster =
      new SimulatedCluster<>(world, 100_000, (scheduler, transactions) -> transactions.getIndex());
  private final SimulatedCluster.Node<Index> node = cluster.getNode(0);
  private final Index index = node.services();

  @BeforeEach
  void startBusyNode() {
    index.setOperationPlanner(
        new OperationPlanner() {
          @Override
          public Plan planOperation(SlotOperation operation, Slot slot) {
            var write = DirectWrite.newBuilder();
            write.getUpdateBuilder().addRowsBuilder().setKey(KEY).setValue(ByteString.EMPTY);
            return new Plan(write.build(), List.of(), MutationResponse.getDefaultInstance());
          }

          @Override
          public ByteString getResultKey(SlotOperation operation) {
            return KEY;
          }
        });
    cluster.getGroups().forEach(group -> group.elect(node.process(), node.transactions()));
    world.runFor(Duration.ofMillis(600));
    startArrivals(/* partition= */ 1, () -> Duration.ofNanos(200_000));
  }

  @Test
  void writerThatWaitsForEachReplyIsNotPaced() {
    // The mean of a delete, which follows at once, and of a create, which follows its upload.
    Periodic.ignoreResult(
        Futures.repeatWhile(
            () ->
                sendOperation(/* partition= */ 0)
                    .thenCompose(unused -> world.sleep(Duration.ofMillis(12)))
                    .thenApply(unused -> true)));

    assertThat(countBatches()).isBetween(3 * PACED_BATCH_COUNT, 5 * PACED_BATCH_COUNT);
  }

  @Test
  void independentArrivalsStayPaced() {
    startArrivals(
        /* partition= */ 0,
        () -> Duration.ofNanos((long) (world.getRandom().nextExponential() * 50_000_000)));

    assertThat(countBatches()).isLessThanOrEqualTo(PACED_BATCH_COUNT);
  }

  @Test
  void manyWritersStayPaced() {
    startArrivals(/* partition= */ 0, () -> Duration.ofMillis(5));

    assertThat(countBatches()).isLessThanOrEqualTo(PACED_BATCH_COUNT + 10);
  }

  private int countBatches() {
    world.runFor(Duration.ofSeconds(3));
    var batchCount = new AtomicInteger();
    cluster.getGroups().get(1).addCommitListener(batch -> batchCount.incrementAndGet());
    world.runFor(MEASURED_TIME);
    return batchCount.get();
  }

  private void startArrivals(int partition, Supplier<Duration> intervals) {
    Periodic.ignoreResult(sendOperation(partition));
    world.schedule(intervals.get(), () -> startArrivals(partition, intervals));
  }

  private CompletableFuture<MutationResponse> sendOperation(int partition) {
    return index.applyOperation(
        partition, SlotOperation.newBuilder().setDirectoryId(1 << 20).setName("file").build());
  }
}
