package io.listguard.server.reconciler.delete;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.DirectoryTask;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.write.ClaimAttempt;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Finds the objects that the store shows in a merged directory that has just been deleted
 * recursively, and plans their delete claims.
 *
 * <p>Invariant: each claim commits with a tombstone in the deleted directory, and only while that
 * directory is merged. So its prefix lock does not import the object, and its purge, which follows
 * the import, does not release it again.
 */
public record DeletedSubtreeScanner(
    WorkRecorder recorder, NamespaceService namespace, RowFinder rowFinder) {
  private static final int MAX_LOCKS_PER_PREFIX = 64;
  private static final int MAX_CONCURRENT_SUBDIRECTORIES = 16;

  /**
   * Sibling objects that the store shows.
   *
   * @param files by object key, including those that another attempt of the request has claimed
   */
  record Page(Map<String, Entry> files, List<ClaimAttempt> attempts) {}

  /**
   * Passes the objects of the directory that was at {@code prefix} to {@code visitor}, until {@code
   * hasEnded}. It skips a directory that has ever been renamed, whose cutoff is older.
   *
   * @param cutoffSecond the latest store date that the request covers
   */
  CompletableFuture<Void> scanSubtree(
      String prefix,
      long cutoffSecond,
      BooleanSupplier hasEnded,
      Function<Page, CompletableFuture<Void>> visitor) {
    return rowFinder
        .readRange(
            ReconcilerKeys.GLOBAL_PARTITION,
            ReconcilerKeys.newImportKey(Table.PREFIX_LOCK, prefix),
            MAX_LOCKS_PER_PREFIX)
        .thenCompose(
            rows ->
                rowFinder.findRows(
                    rows.stream()
                        .map(row -> row.parse(ImportTask.parser()))
                        .filter(lock -> lock.getCutoffEpochSecond() + 1 >= cutoffSecond)
                        .toList(),
                    lock ->
                        ReconcilerKeys.locateById(Table.DELETED_DIRECTORY, lock.getDirectoryId())))
        .thenCompose(
            purges ->
                Futures.runAll(
                    purges.entrySet(),
                    purge -> {
                      ImportTask lock = purge.getKey();
                      DirectoryTask task = purge.getValue().parse(DirectoryTask.parser());
                      Removal removal = task.getRemoval();
                      return task.getPrefix().equals(prefix)
                              && task.getRenameEpochSecondsCount() == 0
                              && removal.getKind() == Removal.Kind.SUBTREE
                          ? new Scan(removal, hasEnded, visitor)
                              .scanDirectory(lock.getDirectoryId(), prefix)
                          : completedFuture(null);
                    }));
  }

  /** The scan of one deleted subtree. */
  private final class Scan {
    private final Index index = recorder.index();
    private final Removal removal;
    private final BooleanSupplier hasEnded;
    private final Function<Page, CompletableFuture<Void>> visitor;

    Scan(
        Removal removal,
        BooleanSupplier hasEnded,
        Function<Page, CompletableFuture<Void>> visitor) {
      this.removal = removal;
      this.hasEnded = hasEnded;
      this.visitor = visitor;
    }

    CompletableFuture<Void> scanDirectory(long directoryId, String prefix) {
      if (hasEnded.getAsBoolean()) {
        return completedFuture(null);
      }
      return index
          .takeTimestamp()
          .thenCompose(
              since ->
                  index
                      .getDirectories()
                      .isMerged(directoryId, since)
                      .thenCompose(
                          merged ->
                              merged
                                  ? scanPages(directoryId, prefix, since)
                                  : completedFuture(null)));
    }

    private CompletableFuture<Void> scanPages(long directoryId, String prefix, long since) {
      return namespace
          .getStoreView()
          .withCutoff(removal.getLatestEpochSecond())
          .listChildren(
              prefix,
              children ->
                  adoptChildren(directoryId, children, since)
                      .thenCompose(unused -> readSlots(directoryId, children))
                      .thenComposeAsync(
                          slots -> visitPage(directoryId, prefix, children, slots),
                          recorder.scheduler())
                      .thenApply(unused -> !hasEnded.getAsBoolean()));
    }

    private CompletableFuture<Map<String, Slot>> readSlots(
        long directoryId, Map<String, Entry> children) {
      if (children.isEmpty()) {
        return completedFuture(Map.of());
      }
      return index
          .takeTimestamp()
          .thenCompose(
              timestamp ->
                  index
                      .getDirectories()
                      .getSlots(directoryId, children.keySet(), timestamp, timestamp))
          .thenApply(
              read ->
                  Maps.transformValues(
                      Maps.uniqueIndex(read.slots(), NamedSlot::getName), NamedSlot::getSlot));
    }

    /**
     * A listing with an earlier snapshot needs the entry of each object that leaves the store.
     * After a conflict, another attempt of the request has usually adopted them.
     */
    private CompletableFuture<Void> adoptChildren(
        long directoryId, Map<String, Entry> children, long since) {
      Map<String, Entry> unindexed = new LinkedHashMap<>(children);
      return readSlots(directoryId, children)
          .thenCompose(
              slots -> {
                unindexed
                    .keySet()
                    .removeAll(Maps.filterValues(slots, slot -> slot.getVersion() != 0).keySet());
                if (unindexed.isEmpty()) {
                  return completedFuture(null);
                }
                Transaction transaction = index.beginBackgroundTransaction();
                return Futures.recover(
                    namespace
                        .getOverlay()
                        .adopt(transaction, directoryId, unindexed, since)
                        .thenCompose(unused -> transaction.commit())
                        .thenRun(() -> {}),
                    ConflictException.class,
                    conflict -> completedFuture(null));
              });
    }

    private CompletableFuture<Void> visitPage(
        long directoryId, String prefix, Map<String, Entry> children, Map<String, Slot> slots) {
      var page = new Page(new LinkedHashMap<>(), new ArrayList<>());
      List<DirectoryEntry> subdirectories = new ArrayList<>();
      children.forEach(
          (name, shown) -> {
            Slot slot = slots.getOrDefault(name, Slot.getDefaultInstance());
            DirectoryEntry directory = slot.getEntry().getDirectory();
            if (directory.getBackingPrefix().equals(prefix + name + "/")
                && directory.getCutoffEpochSecond() == StoreRecords.NO_CUTOFF) {
              subdirectories.add(directory);
            } else if (shown.hasFile() && slot.getRemoval().equals(removal)) {
              page.files().put(prefix + name, shown);
            } else if (slot.getEntry().getFile().getObjectKey().equals(prefix + name)) {
              page.files().put(prefix + name, slot.getEntry());
              page.attempts().add(createAttempt(new SlotKey(directoryId, name), slot));
            }
          });
      var limiter = new ConcurrencyLimiter(recorder.scheduler(), MAX_CONCURRENT_SUBDIRECTORIES);
      return CompletableFuture.allOf(
          page.files().isEmpty() ? completedFuture(null) : visitor.apply(page),
          Futures.runAll(
              subdirectories,
              directory ->
                  limiter.run(
                      () ->
                          scanDirectory(
                              directory.getDirectoryId(), directory.getBackingPrefix()))));
    }

    private ClaimAttempt createAttempt(SlotKey slotKey, Slot slot) {
      Entry file = slot.getEntry();
      Claim claim =
          Claim.newBuilder()
              .setId(recorder.createToken())
              .setEtag(StoreView.getObjectEtag(file.getFile()))
              .setVersions(
                  WorkRecorder.getVersionsBefore(file, removal.getLatestEpochSecond() + 1)
                      .setAdopted(file.getFile().getCopyEpochSecond() == 0)
                      .setNeedsHeadCheck(true))
              .build();
      return new ClaimAttempt(
          file.getFile().getObjectKey(),
          claim,
          FileEntry.getDefaultInstance(),
          transaction -> {
            transaction.requireMerged(slotKey, true);
            transaction.requireVersion(slotKey, slot.getVersion());
            transaction.putTombstone(slotKey, removal);
          });
    }
  }
}
