package io.listguard.server.index.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.listguard.protocol.NamespacePath;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which rows are stored in blocks, and the keys of those blocks. Both are part of the disk format.
 *
 * <p>A packed row's key is a tag and UTF-8 text with a NUL. Its <em>group</em> is the rows whose
 * keys are equal through the first NUL, which are siblings in the bucket. A block has rows of one
 * group, in their table. Its key is their exclusive upper bound, and ends in a byte that UTF-8
 * never has. So the first block at or after a row's key has that row, and the block's patch is the
 * next stored row.
 */
public final class PackedKeys {
  public static final List<Table> TABLES = List.of(Table.OWNED_OBJECT, Table.RETAINED_TOMBSTONE);

  /** A staging key's row is read and written alone, by the call that creates its file. */
  private static final KeyBuilder STAGING_KEYS =
      Table.OWNED_OBJECT.newKey().add(NamespacePath.RESERVED_NAME + "/");

  public static final ByteString STAGING_PREFIX = STAGING_KEYS.build();
  public static final ByteString STAGING_END = STAGING_KEYS.buildPrefixEnd();

  private static final byte BLOCK_SUFFIX = (byte) 0xfe;
  private static final byte PATCH_SUFFIX = (byte) 0xff;

  private PackedKeys() {}

  /** Returns whether {@code key}, which may be a bound of a range, is in a group. */
  public static boolean isPacked(ByteString key) {
    return isInPackedTable(key) && !isStagingOwnership(key) && getGroupLength(key) > 0;
  }

  public static boolean isStagingOwnership(ByteString key) {
    return key.startsWith(STAGING_PREFIX);
  }

  private static boolean isInPackedTable(ByteString key) {
    return !key.isEmpty()
        && (Table.OWNED_OBJECT.contains(key) || Table.RETAINED_TOMBSTONE.contains(key));
  }

  private static int getGroupLength(ByteString key) {
    for (int i = 1; i < key.size(); i++) {
      if (key.byteAt(i) == 0) {
        return i + 1;
      }
    }
    return 0;
  }

  public static boolean isBlockKey(ByteString storedKey) {
    return isInPackedTable(storedKey) && storedKey.byteAt(storedKey.size() - 1) == BLOCK_SUFFIX;
  }

  public static boolean isPatchKey(ByteString storedKey) {
    return isInPackedTable(storedKey) && storedKey.byteAt(storedKey.size() - 1) == PATCH_SUFFIX;
  }

  public static ByteString getPatchKey(ByteString blockKey) {
    return appendByte(blockKey.toByteArray(), blockKey.size() - 1, PATCH_SUFFIX);
  }

  /** Returns the lowest key above every row and block in the group of {@code key}. */
  public static ByteString getGroupEnd(ByteString key) {
    return appendByte(key.toByteArray(), getGroupLength(key) - 1, (byte) 1);
  }

  /** Returns the block key that is above every row in the group of {@code key}. */
  public static ByteString getLastBlockKey(ByteString key) {
    return appendByte(key.toByteArray(), getGroupLength(key), BLOCK_SUFFIX);
  }

  /**
   * Returns a block key between two ascending keys of one group. There is none if {@code lowerKey}
   * is a prefix of {@code upperKey}.
   */
  public static @Nullable ByteString findBlockKeyBetween(byte[] lowerKey, byte[] upperKey) {
    int commonLength = Arrays.mismatch(lowerKey, upperKey);
    return commonLength == lowerKey.length
        ? null
        : appendByte(lowerKey, commonLength + 1, BLOCK_SUFFIX);
  }

  private static ByteString appendByte(byte[] key, int prefixLength, byte lastByte) {
    byte[] result = Arrays.copyOf(key, prefixLength + 1);
    result[prefixLength] = lastByte;
    return UnsafeByteOperations.unsafeWrap(result);
  }
}
