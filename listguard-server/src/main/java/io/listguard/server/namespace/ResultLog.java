package io.listguard.server.namespace;

import com.google.protobuf.ByteString;
import io.listguard.protocol.wire.RequestId;
import io.listguard.protocol.wire.Response;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;

/** The rows that hold the results of mutations by request id. */
final class ResultLog {
  private ResultLog() {}

  static ByteString getKey(RequestId requestId) {
    return Table.REQUEST
        .newKey()
        .add(requestId.getTimestamp())
        .add(requestId.getRandomHigh())
        .add(requestId.getRandomLow())
        .build();
  }

  /** Logs {@code result} in the shard of {@code firstSlot}, on condition that it has none. */
  static void logResult(
      Transaction transaction, SlotKey firstSlot, RequestId requestId, Response result) {
    int partition = transaction.getPartition(firstSlot);
    ByteString resultKey = getKey(requestId);
    transaction.requireLayout(firstSlot);
    transaction.requireRow(partition, resultKey, null);
    transaction.putRow(partition, resultKey, result.toByteString());
  }
}
