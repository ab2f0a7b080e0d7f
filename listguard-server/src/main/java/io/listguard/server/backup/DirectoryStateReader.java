package io.listguard.server.backup;

import com.google.common.collect.Iterables;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.DirectoryStates;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.SmallDirectoryReader;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.slots.ShardHistory;
import io.listguard.server.storage.Row;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Reads from the headers of many directories whether they have changed, and their sizes. */
record DirectoryStateReader(Index index) {
  private record Shard(int directoryIndex, int partition) {}

  /**
   * The summaries come first, because only they wait for the transactions that committed before
   * {@code timestamp}. The header rows add the writes that are no change of a listing.
   */
  CompletableFuture<DirectoryStates> readStates(List<Long> directoryIds, long timestamp) {
    var states = DirectoryStates.newBuilder().setTimestamp(timestamp);
    return index
        .getDirectories()
        .getSmallDirectories()
        .readSummaries(directoryIds, timestamp)
        .thenCompose(
            summaries -> {
              List<Shard> firstShards = new ArrayList<>();
              for (SmallDirectoryReader.Summary summary : summaries) {
                Layout layout = index.getLayout(directoryIds.get(firstShards.size()));
                firstShards.add(new Shard(firstShards.size(), layout.getShardPartition(0)));
                states.addMerged(summary.merged()).addWritePositions(summary.version());
                states.addEntryCounts(0);
              }
              return addHeaders(directoryIds, firstShards, states);
            })
        .thenCompose(
            firstHeaders ->
                addHeaders(directoryIds, listOtherShards(directoryIds, firstHeaders), states))
        .thenApply(unused -> states.build());
  }

  private List<Shard> listOtherShards(List<Long> directoryIds, Map<Shard, ShardHeader> headers) {
    List<Shard> shards = new ArrayList<>();
    headers.forEach(
        (first, header) -> {
          Layout layout = index.getLayout(directoryIds.get(first.directoryIndex()));
          for (int shard = 1; shard < header.getShardCount(); shard++) {
            shards.add(new Shard(first.directoryIndex(), layout.getShardPartition(shard)));
          }
        });
    return shards;
  }

  /** Adds the positions and counts of {@code shards} to {@code states}. Returns their headers. */
  private CompletableFuture<Map<Shard, ShardHeader>> addHeaders(
      List<Long> directoryIds, List<Shard> shards, DirectoryStates.Builder states) {
    Map<Integer, List<Shard>> shardsByPartition =
        shards.stream()
            .collect(Collectors.groupingBy(Shard::partition, TreeMap::new, Collectors.toList()));
    return Futures.mapAll(
            shardsByPartition.entrySet(),
            group ->
                index.readRows(
                    group.getKey(),
                    group.getValue().stream()
                        .map(shard -> createHeaderQuery(directoryIds.get(shard.directoryIndex())))
                        .toList(),
                    states.getTimestamp()))
        .thenApplyAsync(
            results -> {
              Map<Shard, ShardHeader> headers = new LinkedHashMap<>();
              Iterator<List<Row>> found = Iterables.concat(results).iterator();
              for (Shard shard : Iterables.concat(shardsByPartition.values())) {
                for (Row row : found.next()) {
                  ShardHeader header = Rows.parse(ShardHeader.parser(), row.value());
                  addHeader(states, shard.directoryIndex(), header);
                  headers.put(shard, header);
                }
              }
              return headers;
            },
            index.getScheduler());
  }

  private static RowQuery createHeaderQuery(long directoryId) {
    return RowQuery.newBuilder().setStartKey(ShardRows.getHeaderKey(directoryId)).build();
  }

  private static void addHeader(DirectoryStates.Builder states, int at, ShardHeader header) {
    long position = ShardHistory.getLastPosition(header);
    long entryCount = header.getSlotCount() - header.getTombstoneCount();
    states.setWritePositions(at, Math.max(states.getWritePositions(at), position));
    states.setEntryCounts(at, states.getEntryCounts(at) + entryCount);
  }
}
