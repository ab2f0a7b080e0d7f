package io.listguard.protocol;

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
