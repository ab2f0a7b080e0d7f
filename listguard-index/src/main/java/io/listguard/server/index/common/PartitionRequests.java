package io.listguard.server.index.common;

import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.index.proto.RowQueries;
import io.listguard.server.index.proto.RowUpdate;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardUpdate;
import io.listguard.server.index.proto.Update;

/** Estimates the cost of a request, to choose its thread, its connection and its batch. */
public final class PartitionRequests {
  /** The weight at which a batch of a partition is full. */
  public static final int MAX_BATCH_WEIGHT = 4096;

  private static final int MAX_REFERENCE_CHECK_COUNT = 8;

  private PartitionRequests() {}

  /** Returns the number of rows and slots in {@code update}, plus one. */
  public static int getWeight(Update update) {
    int weight = 1 + update.getRowsCount();
    for (ShardUpdate shard : update.getShardsList()) {
      weight += shard.getSlotsCount();
    }
    return weight;
  }

  /** Returns whether the write of {@code row} conflicts with no lock. */
  public static boolean isCommutative(RowUpdate row) {
    return row.hasValueIfAbsent() || row.hasLogRename();
  }

  /** Returns whether {@code update} locks its whole shard. */
  public static boolean isExclusive(ShardUpdate update) {
    return update.hasUnchangedSince()
        || update.getMarkImported()
        || update.getDrop()
        || update.getSplitInto() > 0;
  }

  public static boolean readsManyRows(PartitionRequest request) {
    if (request.hasReadRows()) {
      RowQueries queries = request.getReadRows();
      boolean isOnePointRead =
          queries.getQueriesCount() == 1 && queries.getQueries(0).getEndKey().isEmpty();
      return !isOnePointRead && !areFewReferenceChecks(queries);
    }
    return request.hasReadDirectories()
        || request.hasReadShards()
        || readsManyRows(request.getReadShard());
  }

  /** The reconciler sends such a check to every partition, and each query is one seek. */
  private static boolean areFewReferenceChecks(RowQueries queries) {
    return queries.getQueriesCount() <= MAX_REFERENCE_CHECK_COUNT
        && queries.getQueriesList().stream()
            .allMatch(
                query ->
                    query.getLimit() == 1
                        && query.getMinValue().isEmpty()
                        && !query.getStartKey().isEmpty()
                        && (Table.OWNED_OBJECT.contains(query.getStartKey())
                            || Table.PREFIX_LOCK.contains(query.getStartKey())));
  }

  public static boolean readsManyRows(ShardQuery query) {
    return query.hasScan() || query.getGet().getNamesCount() > 2;
  }
}
