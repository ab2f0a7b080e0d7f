package io.listguard.server.testing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.objectstore.ListPage;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.NamespaceChange;
import io.listguard.server.namespace.NamespaceListener;
import io.listguard.server.namespace.Position;
import io.listguard.server.namespace.StoreTime;
import java.util.concurrent.CompletableFuture;

/** The listener of a namespace without a reconciler. */
public interface PassiveListener extends NamespaceListener {
  @Override
  default CompletableFuture<Void> checkUpload(
      Transaction transaction,
      Position position,
      FileEntry file,
      String principal,
      long timestamp) {
    return completedFuture(null);
  }

  @Override
  default void recordChange(Transaction transaction, NamespaceChange change) {}

  @Override
  default StoreTime estimateStoreTime() {
    return StoreTime.UNKNOWN;
  }

  @Override
  default CompletableFuture<ListPage> filterPage(
      ListPage page, long cutoffSecond, long since, long snapshotTimestamp) {
    return completedFuture(page);
  }

  @Override
  default CompletableFuture<Boolean> hasProtectedMarker(
      IndexedDirectory directory, Removal.Kind kind, long timestamp) {
    return completedFuture(false);
  }
}
