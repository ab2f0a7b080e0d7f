package io.listguard.server.namespace;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.Rename;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.storage.Row;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Adds the reconciler's records to the transaction that causes them. For a file, an implementation
 * should use only {@link Transaction#getPartition} of its slot, or the write becomes two-phase.
 */
public interface NamespaceListener extends StoreRecords {
  /** Returns the present by the store's clock, without a request. */
  StoreTime estimateStoreTime();

  /** Returns whether {@link #estimateStoreTime} is precise enough to date a removal. */
  default boolean hasPreciseStoreTime() {
    return true;
  }

  /** See {@link ModeCache#readTable}. */
  default CompletableFuture<ModeTable> readModes() {
    return CompletableFuture.completedFuture(ModeTable.EMPTY);
  }

  /** Records that a removal of {@code path} has waited for direct writers. */
  default void recordWait(NamespacePath path, Duration duration) {}

  /**
   * Makes {@code transaction} conditional on {@code principal} being allowed to commit the staging
   * object of {@code file}. Fails with {@code LEASE_EXPIRED} or {@code PERMISSION_DENIED}.
   *
   * @param timestamp a timestamp at which the implementation may read
   */
  CompletableFuture<Void> checkUpload(
      Transaction transaction, Position position, FileEntry file, String principal, long timestamp);

  /**
   * Makes the reads of {@link #checkUpload} for a staging key that is bound to the slot {@code
   * name}, and fails as it does. Returns the id of the key's lease, which the commit must require
   * to be unmoved since {@code timestamp}, or nothing for any other key.
   */
  default CompletableFuture<Optional<Long>> checkBoundUpload(
      Layout layout, String name, String objectKey, String principal, long timestamp) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Makes the writes of {@link #checkUpload} for a key that passed {@link #checkBoundUpload}. */
  default void recordBoundUpload(Transaction transaction, SlotKey slot, String objectKey) {}

  /**
   * Returns what a rename from {@code source} puts at its destination in place of {@code entry}.
   */
  default Entry detachEntry(Transaction transaction, SlotKey source, Entry entry) {
    return entry;
  }

  void recordChange(Transaction transaction, NamespaceChange change);

  /** Returns rows of one partition that release the same objects as the new {@code releases}. */
  default List<Row> mergeReleases(List<Row> releases) {
    return releases;
  }

  /**
   * Makes the pending import of each {@link NamespaceChange.PrefixHidden} follow the renames at,
   * above and below its directory.
   *
   * @param moves one for each directory, from its path before {@code transaction} to that after it
   */
  default CompletableFuture<Void> moveImports(
      Transaction transaction, Collection<NamespaceChange.Moved> moves, PathResolver paths) {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns whether a direct writer's marker has left a directory after {@code timestamp}. */
  default CompletableFuture<Boolean> hasRemovedMarker(long directoryId, long timestamp) {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Completes when the reply to a mutation that has applied {@code deletes} may be sent, or after
   * {@code timeout}. It never fails. The call may return after the resulting deadline.
   *
   * @param cutoffSecond the {@code cutoff_epoch_second} of the reply, or 0 to leave directories to
   *     the reconciler
   */
  default CompletableFuture<DeleteDeadline> finishDeletes(
      List<Delete> deletes, long cutoffSecond, Duration timeout) {
    return CompletableFuture.completedFuture(DeleteDeadline.NONE);
  }

  /**
   * As {@link #finishDeletes}, for {@code renames}. Returns the latest store date that they cover
   * at a key that a direct writer may write, or 0.
   */
  default CompletableFuture<Long> finishRenames(List<Rename> renames, Duration timeout) {
    return CompletableFuture.completedFuture(0L);
  }
}
