package io.listguard.server.index.coordinator;

import com.google.common.collect.Lists;
import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.listing.ListingBlock;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardResult;
import io.listguard.server.index.proto.Slot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Snapshot reads of a directory's slots across its shards.
 *
 * <p>A read fails with {@code SNAPSHOT_EXPIRED} if its timestamp is below the history horizon, or
 * if the changes after {@code changedSince} are unavailable: expired, too many, or spanning a
 * split. A directory that has not changed accepts a {@code changedSince} of any age.
 */
public final class DirectoryReader {
  private static final int MAX_SLOTS_PER_QUERY = ListingBlock.MAX_ENTRY_COUNT;
  private static final int MAX_LAYOUT_CORRECTIONS = 3;

  /** More slots than this are not sorted on the network thread that delivered the last of them. */
  private static final int MAX_INLINE_SLOTS = 256;

  private static final Comparator<NamedSlot> NAME_ORDER =
      (left, right) -> Rows.compareText(left.getName(), right.getName());

  private record ShardCall(int partition, ShardQuery.Builder query) {}

  private final PartitionClient partitions;
  private final LayoutCache layouts;

  DirectoryReader(PartitionClient partitions, LayoutCache layouts) {
    this.partitions = partitions;
    this.layouts = layouts;
  }

  public ShardBatchReader getShardBatches() {
    return new ShardBatchReader(partitions, layouts, this);
  }

  public SmallDirectoryReader getSmallDirectories() {
    return new SmallDirectoryReader(partitions, layouts, this);
  }

  /** Reads the slots of one or more names, empty ones included, and which of them changed. */
  public CompletableFuture<DirectoryRead> getSlots(
      long directoryId, Collection<String> names, long changedSince, long timestamp) {
    return read(
        directoryId,
        timestamp,
        0,
        layout -> {
          Map<Integer, List<String>> namesByPartition = new TreeMap<>();
          for (String name : names) {
            namesByPartition
                .computeIfAbsent(layout.getPartition(name), unused -> new ArrayList<>())
                .add(name);
          }
          List<ShardCall> calls = new ArrayList<>();
          namesByPartition.forEach(
              (partition, shardNames) -> {
                for (List<String> page : Lists.partition(shardNames, MAX_SLOTS_PER_QUERY)) {
                  var get = ShardQuery.Names.newBuilder().addAllNames(page);
                  calls.add(
                      new ShardCall(
                          partition,
                          ShardQuery.newBuilder().setChangedSince(changedSince).setGet(get)));
                }
              });
          if (calls.isEmpty()) {
            calls.add(new ShardCall(layout.getShardPartition(0), ShardQuery.newBuilder()));
          }
          return calls;
        });
  }

  /** Reads every change after {@code changedSince}. With no change it reads one row per shard. */
  public CompletableFuture<DirectoryRead> getChanges(
      long directoryId, long changedSince, long timestamp) {
    return readEveryShard(
        directoryId, timestamp, ShardQuery.newBuilder().setChangedSince(changedSince).build());
  }

  /** As {@link #getChanges}, but each shard may have only its share of {@code maxChangeCount}. */
  public CompletableFuture<DirectoryRead> getFewChanges(
      long directoryId, long changedSince, int maxChangeCount, long timestamp) {
    return read(
        directoryId,
        timestamp,
        0,
        layout ->
            planEveryShard(
                layout,
                ShardQuery.newBuilder()
                    .setChangedSince(changedSince)
                    .setMaxChangeCount(maxChangeCount / layout.shardCount() + 1)
                    .build()));
  }

  /**
   * Reads the changes of one name, or of all if {@code name} is null. Each has the slot that the
   * name's first write after {@code changedSince} left. A name that was first written after the
   * directory's import is omitted.
   */
  public CompletableFuture<DirectoryRead> getFirstWrites(
      long directoryId, @Nullable String name, long changedSince, long timestamp) {
    var query = ShardQuery.newBuilder().setChangedSince(changedSince).setFirstWrites(true);
    if (name == null) {
      return readEveryShard(directoryId, timestamp, query.build());
    }
    query.getGetBuilder().addNames(name);
    return read(
        directoryId,
        timestamp,
        0,
        layout -> List.of(new ShardCall(layout.getPartition(name), query)));
  }

  /** Returns what a slot held at {@code since} and after each write up to {@code timestamp}. */
  public CompletableFuture<List<Slot>> getSlotHistory(SlotKey slot, long since, long timestamp) {
    var query = ShardQuery.newBuilder().setChangedSince(since).setReplacedSlots(true);
    query.getGetBuilder().addNames(slot.name());
    CompletableFuture<List<Slot>> history =
        read(
                slot.directoryId(),
                timestamp,
                0,
                layout -> List.of(new ShardCall(layout.getPartition(slot.name()), query)))
            .thenApply(
                read ->
                    Stream.concat(read.changes().stream(), read.slots().stream())
                        .map(NamedSlot::getSlot)
                        .toList());
    return Futures.recover(
        history,
        RequestException.class,
        failure -> {
          long epoch = layouts.get(slot.directoryId()).rewindTo(timestamp).epoch();
          if (failure.getCode() != ErrorCode.SNAPSHOT_EXPIRED || epoch <= since) {
            return history;
          }
          // The history from before a split stays in the first shard.
          return getSlotHistory(slot, since, epoch - 1)
              .thenCombine(
                  getSlotHistory(slot, epoch, timestamp),
                  (before, after) -> Stream.concat(before.stream(), after.stream()).toList());
        });
  }

  /** Returns {@link DirectoryRead#merged}, without a read for a directory that never was. */
  public CompletableFuture<Boolean> isMerged(long directoryId, long timestamp) {
    return DirectoryIds.isBacked(directoryId)
        ? getSlots(directoryId, List.of(), timestamp, timestamp).thenApply(DirectoryRead::merged)
        : CompletableFuture.completedFuture(false);
  }

  /**
   * Reads about {@code limit} entries, or tombstones, after {@code startAfter} (empty at first).
   */
  public CompletableFuture<DirectoryRead> scanPage(
      long directoryId, boolean tombstones, String startAfter, int limit, long timestamp) {
    var scan = ShardQuery.Scan.newBuilder().setTombstones(tombstones).setStartAfter(startAfter);
    return scanEveryShard(directoryId, scan, limit, timestamp);
  }

  /**
   * As {@link #scanPage} for entries, but of most files it reads only what a listing shows. {@code
   * startAfter} must not be below {@code namePrefix}.
   */
  public CompletableFuture<DirectoryRead> scanListingPage(
      long directoryId,
      boolean includeEtags,
      String namePrefix,
      String startAfter,
      int limit,
      long timestamp) {
    var scan =
        ShardQuery.Scan.newBuilder()
            .setPackFiles(true)
            .setPackEtags(includeEtags)
            .setNamePrefix(namePrefix)
            .setStartAfter(startAfter);
    return scanEveryShard(directoryId, scan, limit, timestamp);
  }

  /** Returns whether one shard of a split directory has an entry. False proves nothing. */
  public CompletableFuture<Boolean> probeForEntry(long directoryId, long timestamp) {
    if (layouts.get(directoryId).shardCount() == 1) {
      return CompletableFuture.completedFuture(false);
    }
    var query = ShardQuery.newBuilder().setScan(ShardQuery.Scan.newBuilder().setLimit(1));
    return read(
            directoryId,
            timestamp,
            0,
            layout -> List.of(new ShardCall(layout.getShardPartition(0), query)))
        .thenApply(read -> !read.slots().isEmpty());
  }

  private CompletableFuture<DirectoryRead> scanEveryShard(
      long directoryId, ShardQuery.Scan.Builder scan, int limit, long timestamp) {
    return read(
        directoryId,
        timestamp,
        0,
        layout -> {
          scan.setLimit(Math.min(MAX_SLOTS_PER_QUERY, Math.max(1, limit / layout.shardCount())));
          return planEveryShard(layout, ShardQuery.newBuilder().setScan(scan).build());
        });
  }

  /** Passes successive pages to {@code visitor} until it returns false or the scan ends. */
  public CompletableFuture<Void> scan(
      long directoryId,
      boolean tombstones,
      int pageSize,
      long timestamp,
      Predicate<DirectoryRead> visitor) {
    var startAfter = new StringBuilder();
    return Futures.repeatWhile(
        () ->
            scanPage(directoryId, tombstones, startAfter.toString(), pageSize, timestamp)
                .thenApply(
                    page -> {
                      String resumeAfter = page.resumeAfter();
                      if (!visitor.test(page) || resumeAfter == null) {
                        return false;
                      }
                      startAfter.replace(0, startAfter.length(), resumeAfter);
                      return true;
                    }));
  }

  CompletableFuture<DirectoryRead> readEveryShard(
      long directoryId, long timestamp, ShardQuery query) {
    return read(directoryId, timestamp, 0, layout -> planEveryShard(layout, query));
  }

  private static List<ShardCall> planEveryShard(Layout layout, ShardQuery query) {
    return Lists.transform(
        layout.getPartitions(), partition -> new ShardCall(partition, query.toBuilder()));
  }

  private CompletableFuture<DirectoryRead> read(
      long directoryId,
      long timestamp,
      int correctionCount,
      Function<Layout, List<ShardCall>> planner) {
    Layout layout = layouts.get(directoryId).rewindTo(timestamp);
    return Futures.mapAll(
            planner.apply(layout),
            call -> {
              var query = call.query().setDirectoryId(directoryId).setEpoch(layout.epoch());
              return partitions.readShard(call.partition(), query.build(), timestamp);
            })
        .thenCompose(
            results -> {
              for (ShardResult result : results) {
                ShardHeader header = result.getHeader();
                if (ShardRows.getEpoch(header, timestamp) != layout.epoch()) {
                  // Shards disagree for longer only while the headers of a dropped directory
                  // expire.
                  if (correctionCount == MAX_LAYOUT_CORRECTIONS) {
                    throw new RequestException(
                        ErrorCode.UNAVAILABLE,
                        "The shards of directory " + directoryId + " disagree on its epoch");
                  }
                  layouts.update(directoryId, header);
                  return read(directoryId, timestamp, correctionCount + 1, planner);
                }
              }

              return results.stream().mapToInt(ShardResult::getSlotsCount).sum() <= MAX_INLINE_SLOTS
                  ? CompletableFuture.completedFuture(combine(directoryId, timestamp, results))
                  : CompletableFuture.supplyAsync(
                      () -> combine(directoryId, timestamp, results), partitions.getScheduler());
            });
  }

  static DirectoryRead combine(long directoryId, long timestamp, List<ShardResult> results) {
    long lastChange = 0;
    long slotCount = 0;
    String resumeAfter = null;
    List<NamedSlot> slots = new ArrayList<>();
    List<ListingBlock> fileBlocks = new ArrayList<>();
    List<NamedSlot> changes = new ArrayList<>();
    for (ShardResult result : results) {
      lastChange = Math.max(lastChange, result.getHeader().getLastChangeTimestamp());
      slotCount += result.getHeader().getSlotCount();
      slots.addAll(result.getSlotsList());
      if (!result.getFileBlock().isEmpty()) {
        fileBlocks.add(ListingBlock.parse(result.getFileBlock().toByteArray()));
      }
      changes.addAll(result.getChangesList());
      String shardEnd = result.getResumeAfter();
      if (!shardEnd.isEmpty()
          && (resumeAfter == null || Rows.compareText(shardEnd, resumeAfter) < 0)) {
        resumeAfter = shardEnd;
      }
    }
    slots.sort(NAME_ORDER);
    while (resumeAfter != null
        && !slots.isEmpty()
        && Rows.compareText(slots.get(slots.size() - 1).getName(), resumeAfter) > 0) {
      slots.remove(slots.size() - 1);
    }
    boolean merged = ShardRows.isMerged(directoryId, results.get(0).getHeader(), timestamp);
    return new DirectoryRead(
        merged,
        results.get(0).getHeader().getImportTimestamp(),
        Math.min(lastChange, timestamp),
        slotCount,
        slots,
        fileBlocks,
        changes,
        resumeAfter);
  }
}
