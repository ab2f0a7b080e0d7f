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
  private Duration prepareDelay = Duration.ofSeconds(3);
  private int rowCount = 1;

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
    // Partition 0 waits for four chunks of partition 1, whose size adds only 0.8 s to the timeout.
    prepareDelay = Duration.ofMillis(900);
    rowCount = 3100;

    assertThatCode(this::putInTwoPartitions).doesNotThrowAnyException();
  }

  @Test
  void coordinatorThatIsSilentAgainIsAbortedAfterTheBaseTimeout() {
    assertThat(catchThrowable(this::putInTwoPartitions))
        .as("abort after the base timeout")
        .isNotNull()
        .hasMessageContaining("timed out");
  }

  @Test
  @KnownIssue(
      id = "silent-coordinator",
      failure = "commit of a coordinator that is silent in every attempt")
  void coordinatorThatIsSilentInEveryAttemptCommitsItsRetry() {
    assertThat(catchThrowable(this::putInTwoPartitions))
        .as("commit of a coordinator that is silent in every attempt")
        .isNull();
  }

  private PeerRequest pauseCoordinatorAtPrepare(PeerRequest request) {
    if (request.getPartition().hasPrepare() && request.getPartition().getPartition() == 1) {
      cluster.getNode(1).process().pause(prepareDelay);
    }
    return request;
  }

  private void putInTwoPartitions() {
    Transaction transaction = cluster.getNode(1).services().beginTransaction();
    ByteString key = Table.TOKENS.newKey().build();
    transaction.putRow(0, key, ByteString.EMPTY);
    for (int i = 0; i < rowCount; i++) {
      transaction.putRow(1, Table.TOKENS.newKey().add(i).build(), ByteString.EMPTY);
    }
    world.await(transaction.commit());
  }
}
