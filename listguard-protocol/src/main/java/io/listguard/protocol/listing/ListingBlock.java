package io.listguard.protocol.listing;

import static com.google.common.base.Preconditions.checkArgument;
import static io.listguard.protocol.listing.MalformedBlockException.checkFormat;

import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of a listing, immutable and stored by column. docs/internals/listing.md has
 * the format.
 *
 * <p>Invariant: {@link #parse} checks every offset, so reading a parsed block cannot fail.
 */
public final class ListingBlock {
  public static final int MAX_ENTRY_COUNT = 2048;
  public static final int MAX_TEXT_BYTES = 0xffff;

  /** A block is named by this many leading bytes of its SHA-256. */
  public static final int DIGEST_BYTES = 16;

  private static final int MAX_HEADER_BYTES = 7 + 4 * NumberColumn.HEADER_BYTES;
  private static final int MAX_ENTRY_OVERHEAD_BYTES = 2 * Long.BYTES + 4 * Short.BYTES;

  final int entryCount;
  final NumberColumn lengths;
  final NumberColumn modificationTimes;
  final TextColumn keys;
  final @Nullable TextColumn etags;
  private final int byteCount;

  private ListingBlock(BlockInput input) {
    byteCount = input.bytes.length;
    int flags = input.readUnsignedByte();
    checkFormat(flags <= 1, "unknown flags");
    entryCount = input.readUnsignedShort();
    checkFormat(entryCount >= 1 && entryCount <= MAX_ENTRY_COUNT, "invalid entry count");
    lengths = new NumberColumn(input, entryCount);
    modificationTimes = new NumberColumn(input, entryCount);
    keys = new TextColumn(input, entryCount);
    checkFormat(!keys.hasEmptyTemplate(), "a key is empty");
    etags = flags == 1 ? new TextColumn(input, entryCount) : null;
    checkFormat(input.getRemainingLength() == 0, "it has trailing bytes");
  }

  /** Wraps {@code bytes} without a copy, or throws a {@link MalformedBlockException}. */
  public static ListingBlock parse(byte[] bytes) {
    return new ListingBlock(new BlockInput(bytes));
  }

  /** Encodes 1 to {@link #MAX_ENTRY_COUNT} entries. Equal entries always give equal bytes. */
  public static byte[] encode(List<BlockEntry> entries, boolean includeEtags) {
    int count = entries.size();
    checkArgument(count >= 1 && count <= MAX_ENTRY_COUNT, "invalid entry count %s", count);
    long[] lengths = new long[count];
    long[] modificationTimes = new long[count];

    for (int i = 0; i < count; i++) {
      BlockEntry entry = entries.get(i);
      lengths[i] = entry.length();
      modificationTimes[i] = entry.modificationTimeMillis();
      int etagLength = includeEtags ? entry.etag().length : 0;
      checkArgument(
          Math.max(entry.key().length, etagLength) <= MAX_TEXT_BYTES,
          "key or etag is longer than %s bytes",
          MAX_TEXT_BYTES);
    }
    byte[] bytes = new byte[getMaxByteCount(entries, includeEtags)];
    ByteBuffer output = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    output.put((byte) (includeEtags ? 1 : 0)).putShort((short) count);
    NumberColumn.encode(lengths, output);
    NumberColumn.encode(modificationTimes, output);
    TextColumn.encode(Lists.transform(entries, BlockEntry::key), output);
    if (includeEtags) {
      TextColumn.encode(Lists.transform(entries, BlockEntry::etag), output);
    }
    return Arrays.copyOf(bytes, output.position() + BlockInput.PADDING_BYTES);
  }

  /** Returns an upper bound of the length of what {@link #encode} returns. */
  public static int getMaxByteCount(List<BlockEntry> entries, boolean includeEtags) {
    int byteCount = MAX_HEADER_BYTES + BlockInput.PADDING_BYTES;
    for (BlockEntry entry : entries) {
      int textLength = entry.key().length + (includeEtags ? entry.etag().length : 0);
      // The worst case is a template with two texts that differ in every byte.
      byteCount += MAX_ENTRY_OVERHEAD_BYTES + (textLength * 3 + 1) / 2;
    }
    return byteCount;
  }

  public int getEntryCount() {
    return entryCount;
  }

  public int getByteCount() {
    return byteCount;
  }
}
