package io.listguard.server.bucket.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.listguard.server.index.coordinator.Transaction;

/** The partition and key of a row. */
public record RowAddress(int partition, ByteString key) {
  public void put(Transaction transaction, MessageLite value) {
    transaction.putRow(partition, key, value.toByteString());
  }

  public void putEmpty(Transaction transaction) {
    transaction.putRow(partition, key, ByteString.EMPTY);
  }

  public void delete(Transaction transaction) {
    transaction.deleteRow(partition, key);
  }

  public void requireAbsent(Transaction transaction) {
    transaction.requireRow(partition, key, null);
  }
}
