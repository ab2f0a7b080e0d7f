package io.listguard.protocol;

import java.util.BitSet;
import java.util.HexFormat;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a client appends to its lease's key prefix, in hexadecimal: 16 random digits, then the 8
 * digits of the name's hash if it knows the path, and then the id of the parent directory if it
 * knows that too. A key with all three is bound to a slot, where its commit is cheapest.
 */
public final class StagingKeySuffix {
  public static final String PATTERN = "[0-9a-f]{16}(?:[0-9a-f]{8,24})?";

  private static final int RANDOM_DIGIT_COUNT = 16;
  private static final int NAME_HASH_END = RANDOM_DIGIT_COUNT + 8;
  private static final int MAX_LENGTH = NAME_HASH_END + 16;

  /** A table, because a branch on whether a random digit is a letter is mispredicted. */
  private static final BitSet DIGITS =
      "0123456789abcdef".chars().collect(BitSet::new, BitSet::set, BitSet::or);

  /** The slots of one directory whose names have one hash, and which are so in one shard. */
  public record Binding(long directoryId, int nameHash) {}

  private StagingKeySuffix() {}

  /** Returns a suffix for {@code path}, or for any path if that is null. */
  public static String createSuffix(RandomGenerator random, @Nullable NamespacePath path) {
    return HexFormat.of().toHexDigits(random.nextLong())
        + (path == null ? "" : HexFormat.of().toHexDigits(NamespacePath.hashName(path.getName())));
  }

  /** Returns what follows the suffix for a path to bind it to the path's parent. */
  public static String formatDirectoryId(long directoryId) {
    return Long.toHexString(directoryId);
  }

  /** Returns whether the part of {@code key} after its last hyphen matches {@link #PATTERN}. */
  public static boolean hasValidSuffix(String key) {
    int start = key.lastIndexOf('-') + 1;
    int length = key.length() - start;
    return (length == RANDOM_DIGIT_COUNT || (length >= NAME_HASH_END && length <= MAX_LENGTH))
        && hasOnlyDigits(key, start, key.length());
  }

  /**
   * Returns whether {@code text} has only lower-case hexadecimal digits in {@code [start, end)}.
   */
  public static boolean hasOnlyDigits(String text, int start, int end) {
    for (int i = start; i < end; i++) {
      if (!DIGITS.get(text.charAt(i))) {
        return false;
      }
    }
    return true;
  }

  public static long parseRandomPart(String stagingKey) {
    return HexFormat.fromHexDigitsToLong(getSuffix(stagingKey), 0, RANDOM_DIGIT_COUNT);
  }

  public static boolean isForAnyPath(String stagingKey) {
    return getSuffix(stagingKey).length() == RANDOM_DIGIT_COUNT;
  }

  public static Optional<Binding> parseBinding(String stagingKey) {
    String suffix = getSuffix(stagingKey);
    return suffix.length() <= NAME_HASH_END
        ? Optional.empty()
        : Optional.of(
            new Binding(
                HexFormat.fromHexDigitsToLong(suffix, NAME_HASH_END, suffix.length()),
                HexFormat.fromHexDigits(suffix, RANDOM_DIGIT_COUNT, NAME_HASH_END)));
  }

  private static String getSuffix(String stagingKey) {
    return stagingKey.substring(stagingKey.lastIndexOf('-') + 1);
  }
}
