package io.listguard.server.index.partition;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.UnsafeByteOperations;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingBlock;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.proto.DirectoryQueries;
import io.listguard.server.index.proto.DirectoryResults;
import io.listguard.server.index.proto.DirectoryResults.Status;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.slots.AdjacentShards;
import io.listguard.server.index.slots.PackedSlot;
import io.listguard.server.index.slots.SlotStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Answers {@link DirectoryQueries}. The files of all directories share the reply's blocks. */
final class DirectoryBatchReader {
  private static final int MAX_ENTRIES_PER_DIRECTORY = ListingBlock.MAX_ENTRY_COUNT;

  private final SlotStore store;
  private final LongSupplier horizon;
  private final DirectoryQueries queries;
  private final long timestamp;
  private final DirectoryResults.Builder results = DirectoryResults.newBuilder();
  private final List<BlockEntry> files = new ArrayList<>();
  private final ShardQuery.Scan scan;
  private final Map<Long, AdjacentShards.Shard> adjacentShards;
  private long remainingEntryCount;

  private DirectoryBatchReader(
      SlotStore store, LongSupplier horizon, DirectoryQueries queries, long timestamp) {
    this.store = store;
    this.horizon = horizon;
    this.queries = queries;
    this.timestamp = timestamp;
    adjacentShards =
        queries.getOnlyHeaders()
            ? Map.of()
            : AdjacentShards.readShards(store.getRows(), queries.getDirectoryIdsList());
    remainingEntryCount = queries.getMaxEntryCount();
    scan =
        ShardQuery.Scan.newBuilder()
            .setPackFiles(true)
            .setPackEtags(queries.getPackEtags())
            .setLimit(MAX_ENTRIES_PER_DIRECTORY + 1)
            .build();
  }

  static DirectoryResults read(
      SlotStore store, LongSupplier horizon, DirectoryQueries queries, long timestamp) {
    return new DirectoryBatchReader(store, horizon, queries, timestamp).buildResults();
  }

  private DirectoryResults buildResults() {
    for (int i = 0; i < queries.getDirectoryIdsCount(); i++) {
      int previousFileCount = files.size();
      int previousSlotCount = results.getSlotsCount();
      results
          .addStatuses(readDirectory(queries.getDirectoryIds(i)))
          .addFileCounts(files.size() - previousFileCount)
          .addSlotCounts(results.getSlotsCount() - previousSlotCount);
    }
    for (int i = 0; i < queries.getDirectoryIdsCount(); i++) {
      ShardReader.checkRetained(store.getRows(), horizon, queries.getDirectoryIds(i), timestamp);
    }
    for (List<BlockEntry> block : Lists.partition(files, ListingBlock.MAX_ENTRY_COUNT)) {
      results.addFileBlocks(
          UnsafeByteOperations.unsafeWrap(ListingBlock.encode(block, queries.getPackEtags())));
    }
    return results.build();
  }

  private Status readDirectory(long directoryId) {
    AdjacentShards.Shard adjacent = adjacentShards.get(DirectoryIds.toHashKey(directoryId));
    ShardHeader header =
        adjacent == null ? ShardRows.readHeader(store.getRows(), directoryId) : adjacent.header();
    boolean merged = ShardRows.isMerged(directoryId, header, timestamp);
    long entryCount = header.getSlotCount() - (merged ? 0 : header.getTombstoneCount());
    if (queries.getOnlyHeaders()) {
      results.addVersions(Math.min(header.getLastChangeTimestamp(), timestamp));
    }
    if (header.getSplitTimestamp() != 0) {
      results.addEntryCounts(0);
      return Status.LARGE;
    }
    results.addEntryCounts(Ints.saturatedCast(entryCount));
    if (merged && !queries.getListsMerged()) {
      return Status.MERGED;
    }
    if (queries.getOnlyHeaders()) {
      return Status.POSTPONED;
    }
    if (entryCount > MAX_ENTRIES_PER_DIRECTORY) {
      return Status.LARGE;
    }
    if (entryCount > remainingEntryCount) {
      return Status.POSTPONED;
    }
    remainingEntryCount -= entryCount;
    if (adjacent != null && header.getLastChangeTimestamp() <= timestamp) {
      adjacent.block().decodeSlots().forEach(this::addEntry);
    } else if (!listSlots(directoryId, header, scan)) {
      return Status.LARGE;
    }
    if (!merged) {
      return Status.LISTED;
    }
    return listSlots(directoryId, header, scan.toBuilder().setTombstones(true).build())
        ? Status.MERGED_LISTED
        : Status.LARGE;
  }

  private void addEntry(PackedSlot slot) {
    if (slot.isFile()) {
      files.add(slot.toBlockEntry(queries.getPackEtags()));
    } else {
      results.addSlots(NamedSlot.newBuilder().setName(slot.getName()).setSlot(slot.toSlot()));
    }
  }

  private boolean listSlots(long directoryId, ShardHeader header, ShardQuery.Scan selection) {
    var query = ShardQuery.newBuilder().setDirectoryId(directoryId).setScan(selection).build();
    return ShardReader.listWhole(
        store, horizon, query, timestamp, header, files, results::addSlots);
  }
}
