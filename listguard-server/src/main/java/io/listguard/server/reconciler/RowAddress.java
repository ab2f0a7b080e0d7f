package io.listguard.server.reconciler;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.listguard.server.index.coordinator.Transaction;

/** The partition and key of a row. */
record RowAddress(int partition, ByteString key) {
  void put(Transaction transaction, MessageLite value) {
    transaction.putRow(partition, key, value.toByteString());
  }

  void putEmpty(Transaction transaction) {
    transaction.putRow(partition, key, ByteString.EMPTY);
  }

  void delete(Transaction transaction) {
    transaction.deleteRow(partition, key);
  }

  void requireAbsent(Transaction transaction) {
    transaction.requireRow(partition, key, null);
  }
}
