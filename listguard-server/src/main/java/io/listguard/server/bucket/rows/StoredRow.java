package io.listguard.server.bucket.rows;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Rows;

/** A row and its value. It is deleted or replaced only on condition that it has that value. */
public record StoredRow(RowAddress address, ByteString value) {
  public <T> T parse(Parser<T> parser) {
    return Rows.parse(parser, value);
  }

  public void requireUnchanged(Transaction transaction) {
    transaction.requireRow(address.partition(), address.key(), value);
  }

  /** Writes this value, with no condition. */
  public void put(Transaction transaction) {
    transaction.putRow(address.partition(), address.key(), value);
  }

  public void delete(Transaction transaction) {
    requireUnchanged(transaction);
    address.delete(transaction);
  }

  /** Returns the row as it will be if {@code transaction} commits. */
  @CanIgnoreReturnValue
  public StoredRow replace(Transaction transaction, MessageLite newValue) {
    requireUnchanged(transaction);
    address.put(transaction, newValue);
    return new StoredRow(address, newValue.toByteString());
  }
}
