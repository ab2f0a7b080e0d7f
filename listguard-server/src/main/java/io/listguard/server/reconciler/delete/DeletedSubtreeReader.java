package io.listguard.server.reconciler.delete;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.server.bucket.proto.DirectoryTask;
import io.listguard.server.bucket.queue.SmallDirectory;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.Removals;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.proto.NamedSlot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads the small directories under some entries of a deleted directory, as many as one transaction
 * can purge.
 *
 * <p>Invariant: a directory is read only after no prefix lock covers its backing prefix, because it
 * has all its entries only then.
 */
public final class DeletedSubtreeReader {
  private static final int MAX_CONCURRENT_READS = 16;
  private static final int MAX_WEIGHT = 4096;
  private static final int MAX_DEPTH = 8;

  /** Everything that a small directory has. */
  record Contents(SmallDirectory directory, List<NamedSlot> tombstones) {}

  private final RowFinder rowFinder;
  private final Index index;
  private final ConcurrencyLimiter limiter;

  public DeletedSubtreeReader(WorkRecorder recorder, RowFinder rowFinder) {
    this.rowFinder = rowFinder;
    index = recorder.index();
    limiter = new ConcurrencyLimiter(recorder.scheduler(), MAX_CONCURRENT_READS);
  }

  /**
   * Runs {@code action} on the scheduler, with the descendants of {@code slots} by id. Those of a
   * directory that was deleted as empty return to the store, and are left to their own tasks.
   */
  <T> CompletableFuture<T> readAndRun(
      DirectoryTask task,
      List<NamedSlot> slots,
      Function<Map<Long, Contents>, CompletableFuture<T>> action) {
    if (Removals.isNonRecursive(task.getRemoval()) || selectDirectories(slots).isEmpty()) {
      return completedFuture(Map.<Long, Contents>of())
          .thenComposeAsync(action, index.getScheduler());
    }
    Map<Long, Contents> descendants = new HashMap<>();
    return limiter.run(
        () ->
            readLevel(slots, /* depth= */ 1, MAX_WEIGHT, descendants)
                .thenComposeAsync(unused -> action.apply(descendants), index.getScheduler()));
  }

  /** Returns nothing for a large directory. No prefix lock may cover its backing prefix. */
  CompletableFuture<Optional<Contents>> readDirectory(long directoryId) {
    return readDirectories(List.of(directoryId), MAX_WEIGHT)
        .thenApply(found -> Optional.ofNullable(found.get(directoryId)));
  }

  private CompletableFuture<Void> readLevel(
      List<NamedSlot> slots, int depth, int maxWeight, Map<Long, Contents> descendants) {
    List<DirectoryEntry> candidates =
        selectDirectories(slots).stream().limit(maxWeight / SmallDirectory.MIN_WEIGHT).toList();
    if (candidates.isEmpty() || depth > MAX_DEPTH) {
      return completedFuture(null);
    }
    return Futures.filterAll(
            candidates,
            directory ->
                rowFinder
                    .isPrefixLocked(directory.getBackingPrefix())
                    .thenApply(importing -> !importing))
        .thenCompose(
            unlocked ->
                readDirectories(
                    Lists.transform(unlocked, DirectoryEntry::getDirectoryId), maxWeight))
        .thenCompose(
            found -> {
              List<NamedSlot> nextSlots = new ArrayList<>();
              int remainingWeight = maxWeight;
              for (DirectoryEntry candidate : candidates) {
                Contents contents = found.get(candidate.getDirectoryId());
                if (contents != null && contents.directory().getWeight() <= remainingWeight) {
                  remainingWeight -= contents.directory().getWeight();
                  descendants.put(candidate.getDirectoryId(), contents);
                  nextSlots.addAll(contents.directory().entries().slots());
                }
              }
              return readLevel(nextSlots, depth + 1, remainingWeight, descendants);
            });
  }

  /** Returns the small ones of {@code directoryIds}. See {@link SmallDirectory#readAll}. */
  private CompletableFuture<Map<Long, Contents>> readDirectories(
      List<Long> directoryIds, int maxSlotCount) {
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                SmallDirectory.readAll(index, directoryIds, maxSlotCount, timestamp)
                    .thenCompose(
                        directories -> addTombstones(directories, maxSlotCount, timestamp)));
  }

  private CompletableFuture<Map<Long, Contents>> addTombstones(
      Map<Long, SmallDirectory> directories, int maxSlotCount, long timestamp) {
    return index
        .getDirectories()
        .getShardBatches()
        .scanFirstPages(
            Maps.filterValues(directories, DeletedSubtreeReader::hasTombstones).keySet(),
            /* tombstones= */ true,
            SmallDirectory.MAX_SLOT_COUNT,
            maxSlotCount,
            timestamp)
        .thenApply(
            pages -> {
              Map<Long, Contents> contents = new HashMap<>();
              directories.forEach(
                  (id, directory) -> {
                    DirectoryRead page = pages.get(id);
                    if (page != null || !hasTombstones(directory)) {
                      contents.put(
                          id, new Contents(directory, page == null ? List.of() : page.slots()));
                    }
                  });
              return contents;
            });
  }

  private static boolean hasTombstones(SmallDirectory directory) {
    return directory.entries().slotCount() != directory.entries().slots().size();
  }

  private static List<DirectoryEntry> selectDirectories(List<NamedSlot> slots) {
    return slots.stream()
        .filter(named -> named.getSlot().getEntry().hasDirectory())
        .map(named -> named.getSlot().getEntry().getDirectory())
        .toList();
  }
}
