package io.listguard.server.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a batch in RocksDB's WriteBatch format, so that a replica applies a log entry with one
 * native call and no parsing in Java. The format is that of RocksDB's own log files.
 */
public final class RowBatchCodec {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** A smaller batch is that of a quiet partition, whose caller should not wait for compression. */
  private static final int MIN_COMPRESSED_BYTES = 1024;

  /** Without entropy coding, which would gain only 3% (journal/1111-cost-of-a-log-entry.md). */
  private static final int COMPRESSION_LEVEL = -1;

  private static final byte DELETE_TAG = 0x0;
  private static final byte PUT_TAG = 0x1;
  private static final byte DELETE_RANGE_TAG = 0xF;

  private record Operation(byte tag, ByteString key, @Nullable ByteString operand) {
    int computeSize() {
      return 1
          + CodedOutputStream.computeBytesSizeNoTag(key)
          + (operand == null ? 0 : CodedOutputStream.computeBytesSizeNoTag(operand));
    }
  }

  private RowBatchCodec() {}

  /** Returns the input of {@link RowStore#apply}, which is never empty. */
  public static byte[] encode(RowBatch batch) {
    List<Operation> operations = listOperations(batch);
    var bytes = new byte[HEADER_BYTES + operations.stream().mapToInt(Operation::computeSize).sum()];
    var output = CodedOutputStream.newInstance(bytes);
    try {
      output.writeFixed64NoTag(0); // RocksDB assigns the sequence number.
      output.writeFixed32NoTag(operations.size());
      for (Operation operation : operations) {
        output.writeRawByte(operation.tag);
        output.writeBytesNoTag(operation.key);
        if (operation.operand != null) {
          output.writeBytesNoTag(operation.operand);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  /** Returns an equivalent input of {@link RowStore#apply} that is no larger than {@code batch}. */
  public static byte[] compressBatch(byte[] batch) {
    if (batch.length < MIN_COMPRESSED_BYTES) {
      return batch;
    }
    byte[] frame = ZstdFrames.compressBytes(batch, COMPRESSION_LEVEL);
    return frame.length < batch.length ? frame : batch;
  }

  /** A batch starts with a sequence number of 0, and a zstd frame with a magic number. */
  static byte[] decompressEntry(byte[] entry) {
    return entry[0] == 0 ? entry : ZstdFrames.decompressFrame(entry);
  }

  private static List<Operation> listOperations(RowBatch batch) {
    List<Operation> operations = new ArrayList<>(batch.getWrites().size());
    for (RowBatch.Write write : batch.getWrites()) {
      if (write instanceof RowBatch.Put put) {
        checkArgument(!put.key().isEmpty(), "The empty key is reserved for the applied index");
        operations.add(new Operation(PUT_TAG, put.key(), put.value()));
      } else if (write instanceof RowBatch.Delete delete) {
        operations.add(new Operation(DELETE_TAG, delete.key(), null));
      } else if (write instanceof RowBatch.DeleteRange range
          // RocksDB rejects a reversed range, which would stop every replica at this entry.
          && !isEmptyRange(range.startKey(), range.endKey())) {
        operations.add(new Operation(DELETE_RANGE_TAG, range.startKey(), range.endKey()));
      }
    }
    return operations;
  }

  static boolean isEmptyRange(ByteString startKey, ByteString endKey) {
    return ByteString.unsignedLexicographicalComparator().compare(startKey, endKey) >= 0;
  }
}
