package io.listguard.server.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.server.transaction.proto.Prepare;
import io.listguard.server.transaction.proto.TransactionId;
import org.junit.jupiter.api.Test;

final class LockTableTest {
  @Test
  void transactionIsAbandonedAtItsDeadlineOrWhileItsCoordinatorIsDown() {
    var known = TransactionId.newBuilder().setRandom(1).build();
    var unknown = TransactionId.newBuilder().setRandom(2).build();
    var prepare = Prepare.newBuilder().setTimeoutMillis(1);
    var locks = new LockTable();
    locks.lock(prepare.setTransactionId(unknown).build(), 0);
    locks.lock(prepare.setTransactionId(known).setCoordinatorNodeId(0).build(), 0);

    assertThat(locks.findAbandoned(0, nodeId -> nodeId == 1)).isEmpty();
    assertThat(locks.findAbandoned(0, nodeId -> nodeId == 0)).containsExactly(known);
    assertThat(locks.findAbandoned(1_000_001, nodeId -> false)).containsExactly(unknown, known);
  }
}
