package io.listguard.server.replication;

import io.listguard.server.replication.topology.Members;
import io.listguard.server.storage.RowBatch;
import java.util.concurrent.CompletableFuture;

/**
 * On a group's leader, changes the Raft configuration to the topology's target.
 *
 * <p>Invariant: an epoch is settled only once its target is the committed configuration and a later
 * entry is committed under it. Every later leader has that entry, so it knows the epoch and never
 * acts on an earlier one.
 */
final class MoveDriver {
  private final RaftNode node;
  private CompletableFuture<?> change = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> emptyEntry = CompletableFuture.completedFuture(null);
  private volatile long settledEpoch;

  MoveDriver(RaftNode node) {
    this.node = node;
  }

  long getSettledEpoch() {
    return settledEpoch;
  }

  /** Starts or retries the change. One thread calls it at a time. */
  void runTick(Leadership leadership, Members members) {
    if (settledEpoch == members.epoch()) {
      return;
    }
    if (change.isDone()) {
      change =
          node.changeMembers(members.targetIds())
              .thenCompose(ignored -> leadership.append(new RowBatch()))
              .thenRun(() -> settledEpoch = members.epoch());
    } else if (emptyEntry.isDone()) {
      // In an idle group, SOFAJRaft 1.4.1 can miss that the new member has caught up.
      emptyEntry = leadership.append(new RowBatch());
    }
  }
}
