package io.listguard.protocol.listing;

import static io.listguard.protocol.listing.MalformedBlockException.checkFormat;

import java.nio.ByteBuffer;

/** Integers stored as their minimum and one bit-packed offset each. */
final class NumberColumn {
  static final int HEADER_BYTES = Long.BYTES + 1;

  /** A wider offset might not fit one 8-byte load after its shift, so it takes 64 bits. */
  private static final int MAX_PACKED_WIDTH = 56;

  private final byte[] bytes;
  private final long minimum;
  private final int bitWidth;
  private final long mask;
  private final int offset;

  NumberColumn(BlockInput input, int count) {
    bytes = input.bytes;
    minimum = input.readLong();
    bitWidth = input.readUnsignedByte();
    checkFormat(bitWidth <= MAX_PACKED_WIDTH || bitWidth == Long.SIZE, "invalid bit width");
    mask = bitWidth == Long.SIZE ? -1 : (1L << bitWidth) - 1;
    offset = input.skipBytes((count * bitWidth + 7) / 8);
  }

  long getValue(int index) {
    int bitIndex = index * bitWidth;
    long word = BlockInput.getLong(bytes, offset + (bitIndex >>> 3));
    return minimum + ((word >>> (bitIndex & 7)) & mask);
  }

  static void encode(long[] values, ByteBuffer output) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (long value : values) {
      minimum = Math.min(minimum, value);
      maximum = Math.max(maximum, value);
    }
    int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    if (bitWidth > MAX_PACKED_WIDTH) {
      bitWidth = Long.SIZE;
    }
    output.putLong(minimum).put((byte) bitWidth);
    long pendingBits = 0;
    int pendingCount = 0;
    for (long value : values) {
      pendingBits |= (value - minimum) << pendingCount;
      for (pendingCount += bitWidth; pendingCount >= Byte.SIZE; pendingCount -= Byte.SIZE) {
        output.put((byte) pendingBits);
        pendingBits >>>= Byte.SIZE;
      }
    }
    if (pendingCount > 0) {
      output.put((byte) pendingBits);
    }
  }
}
