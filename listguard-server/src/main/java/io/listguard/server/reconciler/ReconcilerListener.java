package io.listguard.server.reconciler;

import io.listguard.common.Scheduler;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.namespace.NamespaceChange;
import io.listguard.server.namespace.NamespaceListener;
import io.listguard.server.namespace.Position;
import io.listguard.server.transaction.Index;
import io.listguard.server.transaction.Transaction;
import java.util.concurrent.CompletableFuture;

/** The part of the reconciler that runs inside the transactions of clients. */
public final class ReconcilerListener implements NamespaceListener {
  private final WorkRecorder recorder;
  private final LeaseService leases;

  public ReconcilerListener(Scheduler scheduler, Index index, ReconcilerConfig config) {
    recorder = new WorkRecorder(scheduler, index, new Schema(index.getPartitionCount()), config);
    leases = new LeaseService(scheduler, index, config);
  }

  @Override
  public CompletableFuture<Void> checkUpload(
      Transaction transaction,
      Position position,
      FileEntry file,
      String principal,
      long timestamp) {
    return leases.checkUpload(transaction, position, file.getObjectKey(), principal, timestamp);
  }

  @Override
  public void recordChange(Transaction transaction, NamespaceChange change) {
    recorder.recordChange(transaction, change);
  }

  WorkRecorder getRecorder() {
    return recorder;
  }

  LeaseService getLeases() {
    return leases;
  }
}
