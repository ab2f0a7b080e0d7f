package io.listguard.server.reconciler.delete;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStore;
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
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreTree;
import io.listguard.server.namespace.StoreView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
   * This many small subdirectories of one scan run beside those. Each takes a dozen round trips.
   */
  private static final int MAX_EXTRA_SUBDIRECTORIES = 128;

  private static final int MAX_SMALL_DIRECTORY_FILE_COUNT = 64;
  private static final int MAX_ROUNDS_PER_PAGE = 10;
  private static final int MAX_CONCURRENT_PAGES = 2;

  /** A fallback copy and a DELETE. */
  private static final int WRITES_PER_OBJECT = 2;

  private static final Duration ROUND_DELAY = Duration.ofMillis(20);

  /**
   * Sibling objects that the store shows.
   *
   * @param keys those of {@code attempts}, and those that the request has already claimed
   * @param precondition that of the claims
   */
  record Page(List<ClaimAttempt> attempts, Set<String> keys, Consumer<Transaction> precondition) {}

  /** A deleted directory that is at its backing prefix. */
  record Subtree(EarlyDeleteFence fence, Removal removal) {}

  /**
   * Finds the directory that was at {@code prefix}. It skips one that has ever been renamed, whose
   * cutoff is older.
   *
   * @param cutoffSecond the latest store date that the request covers
   */
  CompletableFuture<List<Subtree>> findSubtrees(String prefix, long cutoffSecond) {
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
        .thenApply(
            purges -> {
              List<Subtree> found = new ArrayList<>();
              purges.forEach(
                  (lock, row) -> {
                    DirectoryTask task = row.parse(DirectoryTask.parser());
                    if (task.getPrefix().equals(prefix)
                        && task.getRenameEpochSecondsCount() == 0
                        && task.getRemoval().getKind() == Removal.Kind.SUBTREE) {
                      found.add(
                          new Subtree(
                              new EarlyDeleteFence(rowFinder, lock.getDirectoryId(), prefix),
                              task.getRemoval()));
                    }
                  });
              return found;
            });
  }

  /**
   * Passes the objects of {@code subtree} to {@code visitor}, until {@code hasEnded} or its fence.
   * Of each directory it takes as many as {@code reconciler.max-directory-rate} permits to copy and
   * delete within {@code timeout}. Returns whether that were all.
   *
   * @param visitor returns whether it has sent every attempt of its page
   */
  CompletableFuture<Boolean> scanSubtree(
      Subtree subtree,
      Duration timeout,
      BooleanSupplier hasEnded,
      Function<Page, CompletableFuture<Boolean>> visitor) {
    long maxFileCount =
        recorder.config().maxDirectoryRate() * timeout.toMillis() / 1000 / WRITES_PER_OBJECT;
    var scan = new Scan(subtree, maxFileCount, hasEnded, visitor);
    return scan.scanDirectory(
            subtree.fence().directoryId(), subtree.fence().prefix(), /* tree= */ null, () -> {})
        .thenApply(unused -> !scan.truncated && !scan.hasEnded());
  }

  /** The scan of one deleted subtree. */
  private final class Scan {
    private final Index index = recorder.index();
    private final EarlyDeleteFence fence;
    private final Removal removal;
    private final StoreView view;
    private final long maxFileCount;
    private final BooleanSupplier hasCallEnded;
    private final Function<Page, CompletableFuture<Boolean>> visitor;
    private final Semaphore extraSubdirectories = new Semaphore(MAX_EXTRA_SUBDIRECTORIES);
    private volatile boolean truncated;
    private volatile boolean fenced;

    Scan(
        Subtree subtree,
        long maxFileCount,
        BooleanSupplier hasCallEnded,
        Function<Page, CompletableFuture<Boolean>> visitor) {
      fence = subtree.fence();
      removal = subtree.removal();
      view = namespace.getStoreView().withCutoff(removal.getLatestEpochSecond());
      this.maxFileCount = maxFileCount;
      this.hasCallEnded = hasCallEnded;
      this.visitor = visitor;
    }

    boolean hasEnded() {
      return fenced || hasCallEnded.getAsBoolean();
    }

    /**
     * Runs {@code smallListener} if the first page has only a few files.
     *
     * @param tree what a flat listing has shown at {@code prefix}, if one has covered it
     */
    CompletableFuture<Void> scanDirectory(
        long directoryId, String prefix, @Nullable StoreTree tree, Runnable smallListener) {
      if (hasEnded()) {
        return completedFuture(null);
      }
      return index
          .takeTimestamp()
          .thenCompose(timestamp -> index.getDirectories().isMerged(directoryId, timestamp))
          .thenCompose(
              merged ->
                  merged
                      ? scanPages(directoryId, prefix, tree, smallListener)
                      : completedFuture(null));
    }

    private CompletableFuture<Void> scanPages(
        long directoryId, String prefix, @Nullable StoreTree tree, Runnable smallListener) {
      List<CompletableFuture<Void>> pages = new ArrayList<>();
      var fileCount = new AtomicLong();
      long startNanos = recorder.scheduler().nanoTime();
      return listChildren(
              prefix,
              tree,
              children -> {
                if (fileCount.get() > maxFileCount) {
                  truncated = true;
                  return completedFuture(false);
                }
                if (pages.isEmpty()
                    && children.size() <= MAX_SMALL_DIRECTORY_FILE_COUNT
                    && children.values().stream().allMatch(Entry::hasFile)) {
                  smallListener.run();
                }
                pages.add(visitPage(directoryId, prefix, children, tree, /* round= */ 0));
                long count =
                    fileCount.addAndGet(Maps.filterValues(children, Entry::hasFile).size());
                long dueNanos =
                    startNanos
                        + Duration.ofSeconds(count)
                            .dividedBy(recorder.config().maxDirectoryRate())
                            .toNanos();
                return (pages.size() < MAX_CONCURRENT_PAGES
                        ? CompletableFuture.<Void>completedFuture(null)
                        : pages.get(pages.size() - MAX_CONCURRENT_PAGES))
                    .thenCompose(
                        unused ->
                            recorder
                                .scheduler()
                                .sleep(
                                    Duration.ofNanos(
                                        Math.max(0, dueNanos - recorder.scheduler().nanoTime()))))
                    .thenApply(unused -> !hasEnded());
              })
          .thenCompose(unused -> Futures.runAll(pages, page -> page));
    }

    /** Passes the children to {@code pageVisitor}, a page at a time, until it returns false. */
    private CompletableFuture<Void> listChildren(
        String prefix,
        @Nullable StoreTree tree,
        Function<Map<String, Entry>, CompletableFuture<Boolean>> pageVisitor) {
      return tree != null
              && tree.getFiles().size() + tree.getSubtrees().size()
                  <= ObjectStore.MAX_KEYS_PER_REQUEST
          ? pageVisitor.apply(tree.toChildren()).thenRun(() -> {})
          : view.listChildren(prefix, pageVisitor);
    }

    /**
     * Each round reads the slots, and adopts or deletes what is left. A split, or another attempt
     * of the request, can make either conflict.
     */
    private CompletableFuture<Void> visitPage(
        long directoryId,
        String prefix,
        Map<String, Entry> children,
        @Nullable StoreTree tree,
        int round) {
      if (round == MAX_ROUNDS_PER_PAGE) {
        truncated = true;
      }
      if (children.isEmpty() || round == MAX_ROUNDS_PER_PAGE || hasEnded()) {
        return completedFuture(null);
      }
      Function<Void, CompletableFuture<Void>> runNextRound =
          unused ->
              recorder
                  .scheduler()
                  .sleep(ROUND_DELAY.multipliedBy(Math.max(0, round - 1)))
                  .thenCompose(
                      elapsed -> visitPage(directoryId, prefix, children, tree, round + 1));
      return index
          .takeTimestamp()
          .thenCompose(
              timestamp -> {
                var condition = fence.readCondition(timestamp);
                return readSlots(directoryId, children.keySet(), timestamp)
                    .thenCombine(condition, (slots, unused) -> slots)
                    .thenComposeAsync(
                        slots -> {
                          if (condition.join().isEmpty()) {
                            fenced = true;
                          }
                          // After a stall, the directory may be purged and look merged again.
                          if (hasEnded()) {
                            return completedFuture(null);
                          }
                          Map<String, Entry> unindexed =
                              Maps.filterKeys(children, name -> !slots.containsKey(name));
                          if (!unindexed.isEmpty()) {
                            return adoptChildren(directoryId, unindexed, timestamp)
                                .thenCompose(runNextRound);
                          }
                          return visitor
                              .apply(
                                  createPage(
                                      directoryId, prefix, slots, condition.join().orElseThrow()))
                              .thenCompose(
                                  sent ->
                                      sent
                                          ? scanSubdirectories(prefix, slots, tree)
                                          : runNextRound.apply(null));
                        },
                        recorder.scheduler());
              });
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

    private Page createPage(
        long directoryId,
        String prefix,
        Map<String, Slot> slots,
        Consumer<Transaction> precondition) {
      var page = new Page(new ArrayList<>(), new LinkedHashSet<>(), precondition);
      slots.forEach(
          (name, slot) -> {
            if (slot.getRemoval().equals(removal)) {
              page.keys().add(prefix + name);
            } else if (slot.getEntry().getFile().getObjectKey().equals(prefix + name)) {
              page.keys().add(prefix + name);

              page.attempts().add(createAttempt(new SlotKey(directoryId, name), slot));
            }
          });
      return page;
    }

    /** A subdirectory with a cutoff of its own has been renamed. */
    private CompletableFuture<Void> scanSubdirectories(
        String prefix, Map<String, Slot> slots, @Nullable StoreTree tree) {
      var limiter = new ConcurrencyLimiter(recorder.scheduler(), MAX_CONCURRENT_SUBDIRECTORIES);
      var addedPermitCount = new AtomicInteger();
      Runnable addPermit =
          () -> {
            if (extraSubdirectories.tryAcquire()) {
              addedPermitCount.incrementAndGet();
              limiter.addPermits(1);
            }
          };
      NavigableMap<String, Long> idsByPrefix = new TreeMap<>(Rows::compareText);
      slots.forEach(
          (name, slot) -> {
            DirectoryEntry directory = slot.getEntry().getDirectory();
            if (directory.getBackingPrefix().equals(prefix + name + "/")
                && directory.getCutoffEpochSecond() == StoreRecords.NO_CUTOFF) {
              idsByPrefix.put(directory.getBackingPrefix(), directory.getDirectoryId());
            }
          });
      BiFunction<String, @Nullable StoreTree, CompletableFuture<Void>> scan =
          (child, subtree) ->
              limiter.run(
                  () ->
                      scanDirectory(
                          requireNonNull(idsByPrefix.get(child)), child, subtree, addPermit));
      List<String> children = List.copyOf(idsByPrefix.keySet());
      CompletableFuture<Void> scanned =
          tree == null
              ? new SiblingTrees(view, this::hasEnded, scan).visitPrefixes(children)
              : Futures.runAll(
                  children,
                  child ->
                      scan.apply(child, tree.getSubtrees().get(StoreView.getName(prefix, child))));
      return scanned.thenRun(() -> extraSubdirectories.release(addedPermitCount.get()));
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
          FileEntry.newBuilder().putAllHeaders(file.getFile().getHeadersMap()).build(),
          transaction -> {
            transaction.requireMerged(slotKey, true);
            transaction.requireVersion(slotKey, slot.getVersion());
            transaction.putTombstone(slotKey, removal);
          });
    }
  }
}
