package io.listguard.s3api;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** CRC-64/NVME, the default checksum of the AWS CLI 2, computed eight bytes at a time. */
final class Crc64Nvme implements Checksum.Digest {
  private static final long REFLECTED_POLYNOMIAL = 0x9a6c9329ac4bc9b5L;

  /** At {@code 256 * n + b}, the remainder of the byte {@code b} followed by {@code n} zeros. */
  private static final long[] REMAINDERS = new long[256 * Long.BYTES];

  static {
    for (int index = 0; index < REMAINDERS.length; index++) {
      long remainder = index < 256 ? index : REMAINDERS[index - 256];
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        remainder = (remainder >>> 1) ^ (-(remainder & 1) & REFLECTED_POLYNOMIAL);
      }
      REMAINDERS[index] = remainder;
    }
  }

  private long state = -1;

  @Override
  public void update(byte[] bytes, int offset, int length) {
    ByteBuffer input = ByteBuffer.wrap(bytes, offset, length).order(ByteOrder.LITTLE_ENDIAN);
    while (input.remaining() >= Long.BYTES) {
      long word = state ^ input.getLong();
      long next = 0;
      for (int zeroCount = Long.BYTES - 1; zeroCount >= 0; zeroCount--, word >>>= Byte.SIZE) {
        next ^= REMAINDERS[256 * zeroCount + (int) (word & 0xff)];
      }
      state = next;
    }
    while (input.hasRemaining()) {
      state = (state >>> Byte.SIZE) ^ REMAINDERS[(int) ((state ^ input.get()) & 0xff)];
    }
  }

  @Override
  public byte[] finish() {
    return Longs.toByteArray(~state);
  }
}
