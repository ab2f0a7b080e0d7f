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
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private static final int MAX_ROUNDS_PER_PAGE = 10;
  private static final Duration ROUND_DELAY = Duration.ofMillis(20);

  /**
   * Sibling objects that the store shows.
   *
   * @param files those of {@code attempts}
   * @param keys those of {@code attempts}, and those that the request has already claimed
   */
  record Page(List<Entry> files, List<ClaimAttempt> attempts, Set<String> keys) {}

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
          .thenCompose(timestamp -> index.getDirectories().isMerged(directoryId, timestamp))
          .thenCompose(merged -> merged ? scanPages(directoryId, prefix) : completedFuture(null));
    }

    private CompletableFuture<Void> scanPages(long directoryId, String prefix) {
      return namespace
          .getStoreView()
          .withCutoff(removal.getLatestEpochSecond())
          .listChildren(
              prefix,
              children ->
                  visitPage(directoryId, prefix, children, /* round= */ 0)
                      .thenApply(unused -> !hasEnded.getAsBoolean()));
    }

    /**
     * Each round reads the slots, and adopts or deletes what is left. A split, or another attempt
     * of the request, can make either conflict.
     */
    private CompletableFuture<Void> visitPage(
        long directoryId, String prefix, Map<String, Entry> children, int round) {
      if (children.isEmpty() || round == MAX_ROUNDS_PER_PAGE || hasEnded.getAsBoolean()) {
        return completedFuture(null);
      }
      Function<Void, CompletableFuture<Void>> runNextRound =
          unused ->
              recorder
                  .scheduler()
                  .sleep(ROUND_DELAY.multipliedBy(Math.max(0, round - 1)))
                  .thenCompose(elapsed -> visitPage(directoryId, prefix, children, round + 1));
      return index
          .takeTimestamp()
          .thenCompose(
              timestamp ->
                  readSlots(directoryId, children.keySet(), timestamp)
                      .thenComposeAsync(
                          slots -> {
                            // After a stall, the directory may be purged and look merged again.
                            if (hasEnded.getAsBoolean()) {
                              return completedFuture(null);
                            }
                            Map<String, Entry> unindexed =
                                Maps.filterKeys(children, name -> !slots.containsKey(name));
                            if (!unindexed.isEmpty()) {
                              return adoptChildren(directoryId, unindexed, timestamp)
                                  .thenCompose(runNextRound);
                            }
                            Page page = createPage(directoryId, prefix, slots);
                            return page.attempts().isEmpty()
                                ? CompletableFuture.allOf(
                                    visitor.apply(page), scanSubdirectories(prefix, slots))
                                : visitor.apply(page).thenCompose(runNextRound);
                          },
                          recorder.scheduler()));
    }

    /** Returns the slots that hold an entry or a tombstone. */
    private CompletableFuture<Map<String, Slot>> readSlots(
        long directoryId, Set<String> names, long timestamp) {
      return index
          .getDirectories()
          .getSlots(directoryId, names, timestamp, timestamp)
          .thenApply(
              read ->
                  Maps.filterValues(
                      Maps.transformValues(
                          Maps.uniqueIndex(read.slots(), NamedSlot::getName), NamedSlot::getSlot),
                      slot -> slot.getVersion() != 0));
    }

    /**
     * A listing with an earlier snapshot needs the entry of each object that leaves the store. No
     * tombstone is pruned under a locked prefix, so {@code timestamp} may follow the store's
     * answer.
     */
    private CompletableFuture<Void> adoptChildren(
        long directoryId, Map<String, Entry> children, long timestamp) {
      Transaction transaction = index.beginBackgroundTransaction();
      return Futures.recover(
          namespace
              .getOverlay()
              .adopt(transaction, directoryId, children, timestamp)
              .thenCompose(unused -> transaction.commit())
              .thenRun(() -> {}),
          ConflictException.class,
          conflict -> completedFuture(null));
    }

    private Page createPage(long directoryId, String prefix, Map<String, Slot> slots) {
      var page = new Page(new ArrayList<>(), new ArrayList<>(), new LinkedHashSet<>());
      slots.forEach(
          (name, slot) -> {
            if (slot.getRemoval().equals(removal)) {
              page.keys().add(prefix + name);
            } else if (slot.getEntry().getFile().getObjectKey().equals(prefix + name)) {
              page.keys().add(prefix + name);
              page.files().add(slot.getEntry());
              page.attempts().add(createAttempt(new SlotKey(directoryId, name), slot));
            }
          });
      return page;
    }

    /** A subdirectory with a cutoff of its own has been renamed. */
    private CompletableFuture<Void> scanSubdirectories(String prefix, Map<String, Slot> slots) {
      var limiter = new ConcurrencyLimiter(recorder.scheduler(), MAX_CONCURRENT_SUBDIRECTORIES);
      return Futures.runAll(
          slots.entrySet(),
          named -> {
            DirectoryEntry directory = named.getValue().getEntry().getDirectory();
            return directory.getBackingPrefix().equals(prefix + named.getKey() + "/")
                    && directory.getCutoffEpochSecond() == StoreRecords.NO_CUTOFF
                ? limiter.run(
                    () -> scanDirectory(directory.getDirectoryId(), directory.getBackingPrefix()))
                : completedFuture(null);
          });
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
