package io.listguard.protocol.listing;

import static io.listguard.protocol.listing.MalformedBlockException.checkFormat;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Bounds-checked reads of a block's headers. An 8-byte load is valid at every offset it returns.
 */
final class BlockInput {
  static final int PADDING_BYTES = Long.BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  final byte[] bytes;
  private int offset;

  BlockInput(byte[] bytes) {
    this.bytes = bytes;
  }

  static long getLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  /** Skips {@code length} bytes and returns the offset of the first. */
  int skipBytes(int length) {
    checkFormat(length <= getRemainingLength(), "it is truncated");
    offset += length;
    return offset - length;
  }

  int readUnsignedByte() {
    return bytes[skipBytes(1)] & 0xff;
  }

  int readUnsignedShort() {
    return (int) getLong(bytes, skipBytes(Short.BYTES)) & 0xffff;
  }

  long readLong() {
    return getLong(bytes, skipBytes(Long.BYTES));
  }

  int getRemainingLength() {
    return bytes.length - PADDING_BYTES - offset;
  }
}
