package io.listguard.server.index.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.listguard.common.SimulatedScheduler;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.PeerRequest;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LockTimeoutTest {
  private static final Duration PREPARE_DELAY = Duration.ofSeconds(3);

  private final SimulatedScheduler world = new SimulatedScheduler(1);
  private final SimulatedCluster<Index> cluster =
      new SimulatedCluster<>(world, 100, (scheduler, transactions) -> transactions.getIndex());

  @BeforeEach
  void timeOutOneTransaction() {
    var leader = cluster.getNode(0);
    cluster.getGroups().forEach(group -> group.elect(leader.process(), leader.transactions()));
    world.runFor(Duration.ofSeconds(1));
    cluster.setRequestFilter(this::pauseCoordinatorAtPrepare);

    assertThatThrownBy(this::putInTwoPartitions).hasMessageContaining("timed out");
  }

  @Test
  void coordinatorThatIsAlwaysSlowerThanTheBaseTimeoutCommitsItsRetry() {
    assertThatCode(this::putInTwoPartitions).doesNotThrowAnyException();
  }

  @Test
  @KnownIssue(id = "P52", failure = "abort after the base timeout")
  void coordinatorThatIsSilentAgainIsAbortedAfterTheBaseTimeout() {
    assertThat(catchThrowable(this::putInTwoPartitions))
        .as("abort after the base timeout")
        .isNotNull()
        .hasMessageContaining("timed out");
  }

  private PeerRequest pauseCoordinatorAtPrepare(PeerRequest request) {
    if (request.getPartition().hasPrepare() && request.getPartition().getPartition() == 1) {
      cluster.getNode(1).process().pause(PREPARE_DELAY);
    }
    return request;
  }

  private void putInTwoPartitions() {
    Transaction transaction = cluster.getNode(1).services().beginTransaction();
    ByteString key = Table.TOKENS.newKey().build();
    transaction.putRow(0, key, ByteString.EMPTY);
    transaction.putRow(1, key, ByteString.EMPTY);
    world.await(transaction.commit());
  }
}
