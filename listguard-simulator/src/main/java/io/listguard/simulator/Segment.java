package io.listguard.simulator;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.math.IntMath;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;

/**
 * One memory-mapped file of records. It starts with one flag byte for each slot of 64 bytes, which
 * is 1 if a live record starts there. A record is a checksum, a sequence number, the lengths of its
 * key and its value, and both.
 *
 * <p>Invariant: a flag is set only after its record is complete, so a crash of the process leaves
 * no partial live record.
 */
final class Segment {
  static final int SLOT_BYTES = 64;

  private static final int SEQUENCE_OFFSET = 4;
  private static final int KEY_LENGTH_OFFSET = 12;
  private static final int VALUE_LENGTH_OFFSET = 16;
  private static final int HEADER_BYTES = 20;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  final int id;
  final int slotCount;

  /** Includes the slots that a writer has reserved and not yet filled. */
  final AtomicInteger liveSlotCount = new AtomicInteger();

  private final Path file;
  private final MappedByteBuffer bytes;

  /** Maps the file {@code id} in {@code directory}, after it has grown to {@code minSlotCount}. */
  Segment(Path directory, int id, int minSlotCount) throws IOException {
    this.id = id;
    file = directory.resolve(Integer.toString(id));
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      // On a full disk, a write through the mapping to a hole would raise SIGBUS.
      ByteBuffer zeros = ByteBuffer.allocate(256 << 10);
      while (channel.size() < minSlotCount * (SLOT_BYTES + 1L)) {
        channel.write(zeros.clear(), channel.size());
      }
      bytes = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size());
    }
    slotCount = bytes.capacity() / (SLOT_BYTES + 1);
  }

  static int countSlots(int keyLength, int valueLength) {
    return IntMath.divide(HEADER_BYTES + keyLength + valueLength, SLOT_BYTES, RoundingMode.UP);
  }

  int countRecordSlots(int slot) {
    int offset = getOffset(slot);
    return countSlots(
        bytes.getInt(offset + KEY_LENGTH_OFFSET), bytes.getInt(offset + VALUE_LENGTH_OFFSET));
  }

  private int getOffset(int slot) {
    return slotCount + slot * SLOT_BYTES;
  }

  void writeRecord(int slot, long sequence, byte[] key, byte[] value) {
    int offset = getOffset(slot);
    bytes
        .putLong(offset + SEQUENCE_OFFSET, sequence)
        .putInt(offset + KEY_LENGTH_OFFSET, key.length)
        .putInt(offset + VALUE_LENGTH_OFFSET, value.length)
        .put(offset + HEADER_BYTES, key)
        .put(offset + HEADER_BYTES + key.length, value)
        .putInt(offset, computeChecksum(offset, key.length + value.length));
    setLive(slot, true);
  }

  private int computeChecksum(int offset, int payloadLength) {
    var checksum = new CRC32C();
    checksum.update(
        bytes.slice(offset + SEQUENCE_OFFSET, HEADER_BYTES - SEQUENCE_OFFSET + payloadLength));
    return (int) checksum.getValue();
  }

  /** Only a power loss, which drops any pages, leaves a live record that is not intact. */
  boolean isIntact(int slot) {
    int offset = getOffset(slot);
    long payloadLength =
        Integer.toUnsignedLong(bytes.getInt(offset + KEY_LENGTH_OFFSET))
            + Integer.toUnsignedLong(bytes.getInt(offset + VALUE_LENGTH_OFFSET));
    return payloadLength <= bytes.capacity() - offset - HEADER_BYTES
        && bytes.getInt(offset) == computeChecksum(offset, (int) payloadLength);
  }

  boolean isLive(int slot) {
    return bytes.get(slot) != 0;
  }

  void setLive(int slot, boolean live) {
    VarHandle.storeStoreFence();
    bytes.put(slot, (byte) (live ? 1 : 0));
  }

  long readSequence(int slot) {
    return bytes.getLong(getOffset(slot) + SEQUENCE_OFFSET);
  }

  byte[] readKey(int slot) {
    int offset = getOffset(slot);
    byte[] key = new byte[bytes.getInt(offset + KEY_LENGTH_OFFSET)];
    bytes.get(offset + HEADER_BYTES, key);
    return key;
  }

  byte[] readValue(int slot) {
    int offset = getOffset(slot);
    byte[] value = new byte[bytes.getInt(offset + VALUE_LENGTH_OFFSET)];
    bytes.get(offset + HEADER_BYTES + bytes.getInt(offset + KEY_LENGTH_OFFSET), value);
    return value;
  }

  /** Compares the record's key with {@code key}, as unsigned bytes. */
  int compareKey(int slot, byte[] key) {
    int keyOffset = getOffset(slot) + HEADER_BYTES;
    int keyLength = bytes.getInt(getOffset(slot) + KEY_LENGTH_OFFSET);
    int commonLength = Math.min(keyLength, key.length);
    int index = 0;
    while (index + Long.BYTES <= commonLength
        && bytes.getLong(keyOffset + index) == (long) WORDS.get(key, index)) {
      index += Long.BYTES;
    }
    while (index < commonLength && bytes.get(keyOffset + index) == key[index]) {
      index++;
    }
    return index < commonLength
        ? Byte.compareUnsigned(bytes.get(keyOffset + index), key[index])
        : keyLength - key.length;
  }

  void sync() {
    bytes.force();
  }

  /** Any later access would crash the JVM. Without the unmapping, the disk space stays in use. */
  @SuppressWarnings("deprecation") // Java 17 has no public way to unmap.
  void delete() throws IOException {
    PlatformDependent.freeDirectBuffer(bytes);
    Files.delete(file);
  }
}
