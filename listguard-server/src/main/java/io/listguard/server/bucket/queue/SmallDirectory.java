package io.listguard.server.bucket.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.storage.Row;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * All entries of an unsplit directory with few slots, and its rows. The walk of an ancestor handles
 * such a directory without a task of its own.
 *
 * @param rows its slot tasks, its markers and its walk, read no earlier than {@code entries}
 */
public record SmallDirectory(DirectoryRead entries, List<StoredRow> rows) {
  public static final int MAX_SLOT_COUNT = 256;

  /** What a directory adds to a transaction, beside its slots and rows. */
  public static final int MIN_WEIGHT = 4;

  /** The queries of one request. A leader reads many single rows faster without a range. */
  private record Channel(int partition, boolean hasRanges) {}

  private record Query(long directoryId, RowQuery rows) {}

  /**
   * Returns the small ones of {@code directoryIds} by id, with a few requests to each partition. It
   * may omit some if they have more than {@code maxSlotCount} slots together.
   */
  public static CompletableFuture<Map<Long, SmallDirectory>> readAll(
      Index index, Collection<Long> directoryIds, int maxSlotCount, long timestamp) {
    return index
        .getDirectories()
        .getShardBatches()
        .scanFirstPages(
            directoryIds, /* tombstones= */ false, MAX_SLOT_COUNT, maxSlotCount, timestamp)
        .thenCompose(
            pages -> {
              Map<Long, SmallDirectory> directories = new TreeMap<>();
              pages.forEach(
                  (id, page) -> {
                    if (page.resumeAfter() == null && page.slotCount() <= MAX_SLOT_COUNT) {
                      directories.put(id, new SmallDirectory(page, new ArrayList<>()));
                    }
                  });
              return addRows(index, directories, timestamp);
            });
  }

  private static CompletableFuture<Map<Long, SmallDirectory>> addRows(
      Index index, Map<Long, SmallDirectory> directories, long timestamp) {
    Map<Channel, List<Query>> queries = new LinkedHashMap<>();
    directories.forEach(
        (id, directory) ->
            directory.planQueries(
                Layout.createUnsplit(id, index.getPartitionCount()),
                (partition, query) ->
                    queries
                        .computeIfAbsent(
                            new Channel(partition, !query.getEndKey().isEmpty()),
                            unused -> new ArrayList<>())
                        .add(new Query(id, query))));
    List<Map.Entry<Channel, List<Query>>> requests = List.copyOf(queries.entrySet());
    return Futures.mapAll(
            requests,
            request ->
                index.readRows(
                    request.getKey().partition(),
                    Lists.transform(request.getValue(), Query::rows),
                    timestamp))
        .thenApplyAsync(
            replies -> {
              for (int i = 0; i < requests.size(); i++) {
                int partition = requests.get(i).getKey().partition();
                Iterator<List<Row>> results = replies.get(i).iterator();
                for (Query query : requests.get(i).getValue()) {
                  List<StoredRow> rows = requireNonNull(directories.get(query.directoryId())).rows;
                  for (Row row : results.next()) {
                    rows.add(new StoredRow(new RowAddress(partition, row.key()), row.value()));
                  }
                }
              }
              directories.values().removeIf(directory -> directory.rows.size() >= MAX_SLOT_COUNT);
              return directories;
            },
            index.getScheduler());
  }

  private void planQueries(Layout layout, BiConsumer<Integer, RowQuery> collector) {
    long directoryId = layout.directoryId();
    int linkPartition = DirectoryIds.getLinkPartition(directoryId);
    RowAddress walk = WorkRecorder.locateWalk(layout);
    KeyBuilder taskKeys = ReconcilerKeys.newSlotTaskKey(layout);
    // The key of the marker task is the lowest, since its name is empty.
    ByteString markerTaskKey = taskKeys.build();
    collector.accept(walk.partition(), RowQuery.newBuilder().setStartKey(walk.key()).build());
    collector.accept(linkPartition, RowQuery.newBuilder().setStartKey(markerTaskKey).build());
    collector.accept(
        linkPartition,
        RowFinder.createRangeQuery(Table.MARKER.newKey().add(directoryId), MAX_SLOT_COUNT));
    // A directory that has never had a slot has no other task.
    if (entries.version() != 0) {
      collector.accept(
          layout.getShardPartition(0),
          RowFinder.createRangeQuery(
              RowFinder.getSuccessor(markerTaskKey), taskKeys.buildPrefixEnd(), MAX_SLOT_COUNT));
    }
  }

  public List<StoredRow> getRows(Table table) {
    return rows.stream().filter(row -> table.contains(row.address().key())).toList();
  }

  /** Returns about how many rows and slots a transaction on the whole directory has. */
  public int getWeight() {
    return MIN_WEIGHT + (int) entries.slotCount() + rows.size();
  }
}
