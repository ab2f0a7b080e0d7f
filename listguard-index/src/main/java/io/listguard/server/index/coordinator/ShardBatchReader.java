package io.listguard.server.index.coordinator;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import io.listguard.common.Futures;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.index.proto.ShardQueries;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Snapshot reads of the whole slots of many unsplit directories, with one request to each
 * partition. Futures complete on the scheduler, and fail as those of {@link DirectoryReader} do.
 */
public final class ShardBatchReader {
  /** Keeps one request within a few milliseconds of its leader's time. */
  private static final int MAX_QUERIES_PER_REQUEST = 512;

  private final PartitionClient partitions;
  private final LayoutCache layouts;
  private final DirectoryReader directories;

  ShardBatchReader(PartitionClient partitions, LayoutCache layouts, DirectoryReader directories) {
    this.partitions = partitions;
    this.layouts = layouts;
    this.directories = directories;
  }

  /**
   * Returns the first page of each directory's entries, or tombstones, by directory id. It omits
   * the split directories, and those that follow {@code maxSlotCount} slots in their reply.
   */
  public CompletableFuture<Map<Long, DirectoryRead>> scanFirstPages(
      Collection<Long> directoryIds,
      boolean tombstones,
      int pageSize,
      int maxSlotCount,
      long timestamp) {
    var scan = ShardQuery.Scan.newBuilder().setTombstones(tombstones).setLimit(pageSize).build();
    return readShards(
        directoryIds.stream()
            .map(id -> ShardQuery.newBuilder().setDirectoryId(id).setScan(scan).build())
            .toList(),
        maxSlotCount,
        timestamp);
  }

  /** As {@link DirectoryReader#getSlots}, for directories of any size. */
  public CompletableFuture<Map<Long, DirectoryRead>> getSlots(
      Map<Long, ? extends Collection<String>> namesByDirectory, long timestamp) {
    List<ShardQuery> queries = new ArrayList<>();
    namesByDirectory.forEach(
        (id, names) ->
            queries.add(
                ShardQuery.newBuilder()
                    .setDirectoryId(id)
                    .setGet(ShardQuery.Names.newBuilder().addAllNames(names))
                    .build()));
    return readShards(queries, Integer.MAX_VALUE, timestamp)
        .thenCompose(
            reads ->
                Futures.runAll(
                        List.copyOf(
                            Maps.filterKeys(namesByDirectory, id -> !reads.containsKey(id))
                                .entrySet()),
                        split ->
                            directories
                                .getSlots(split.getKey(), split.getValue(), timestamp, timestamp)
                                .thenAcceptAsync(
                                    read -> reads.put(split.getKey(), read),
                                    partitions.getScheduler()))
                    .thenApply(unused -> reads));
  }

  private CompletableFuture<Map<Long, DirectoryRead>> readShards(
      List<ShardQuery> queries, int maxSlotCount, long timestamp) {
    ListMultimap<Integer, ShardQuery> queriesByPartition =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (ShardQuery query : queries) {
      Layout layout = layouts.get(query.getDirectoryId());
      if (layout.epoch() == 0) {
        queriesByPartition.put(layout.getShardPartition(0), query);
      }
    }
    Map<Long, DirectoryRead> reads = new ConcurrentHashMap<>();
    List<CompletableFuture<Void>> replies = new ArrayList<>();
    for (int partition : queriesByPartition.keySet()) {
      for (List<ShardQuery> part :
          Lists.partition(queriesByPartition.get(partition), MAX_QUERIES_PER_REQUEST)) {
        var request = ShardQueries.newBuilder().addAllQueries(part).setMaxSlotCount(maxSlotCount);
        replies.add(
            partitions
                .read(partition, timestamp, PartitionRequest.newBuilder().setReadShards(request))
                .thenAcceptAsync(
                    response ->
                        addReads(part, response.getShards().getResultsList(), timestamp, reads),
                    partitions.getScheduler()));
      }
    }
    return Futures.runAll(replies, reply -> reply).thenApply(unused -> reads);
  }

  private void addReads(
      List<ShardQuery> queries,
      List<ShardResult> results,
      long timestamp,
      Map<Long, DirectoryRead> reads) {
    for (int i = 0; i < results.size(); i++) {
      long directoryId = queries.get(i).getDirectoryId();
      ShardResult result = results.get(i);
      if (result.getHeader().getSplitTimestamp() == 0) {
        reads.put(directoryId, DirectoryReader.combine(directoryId, timestamp, List.of(result)));
      } else {
        layouts.update(directoryId, result.getHeader());
      }
    }
  }
}
