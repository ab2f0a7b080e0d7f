package io.listguard.server.transaction;

import io.listguard.server.transaction.proto.PartitionRequest;
import io.listguard.server.transaction.proto.RowQueries;

/** Estimates the cost of a request, to choose its thread and its connection. */
public final class PartitionRequests {
  private PartitionRequests() {}

  public static boolean readsManyRows(PartitionRequest request) {
    if (request.hasReadRows()) {
      RowQueries queries = request.getReadRows();
      return queries.getQueriesCount() != 1 || !queries.getQueries(0).getEndKey().isEmpty();
    }
    return request.getReadShard().hasScan() || request.getReadShard().getGet().getNamesCount() > 2;
  }
}
