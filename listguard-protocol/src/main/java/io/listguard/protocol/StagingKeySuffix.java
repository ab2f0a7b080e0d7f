package io.listguard.protocol;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a client appends to its lease's key prefix: 16 random hexadecimal digits and, for a key that
 * is bound to one path, the 8 digits of that path's hash.
 */
public final class StagingKeySuffix {
  public static final String PATTERN = "[0-9a-f]{16}(?:[0-9a-f]{8})?";

  private static final int RANDOM_DIGIT_COUNT = 16;

  private StagingKeySuffix() {}

  /** Returns a suffix that is bound to {@code path}, or to no path if that is null. */
  public static String createSuffix(RandomGenerator random, @Nullable NamespacePath path) {
    return HexFormat.of().toHexDigits(random.nextLong()) + (path == null ? "" : hashPath(path));
  }

  public static long parseRandomPart(String stagingKey) {
    int start = findSuffixStart(stagingKey);
    return HexFormat.fromHexDigitsToLong(stagingKey, start, start + RANDOM_DIGIT_COUNT);
  }

  public static boolean isBound(String stagingKey) {
    return stagingKey.length() > findSuffixStart(stagingKey) + RANDOM_DIGIT_COUNT;
  }

  public static boolean isBoundTo(String stagingKey, NamespacePath path) {
    return isBound(stagingKey) && stagingKey.endsWith(hashPath(path));
  }

  private static int findSuffixStart(String stagingKey) {
    return stagingKey.lastIndexOf('-') + 1;
  }

  private static String hashPath(NamespacePath path) {
    var checksum = new CRC32C();
    checksum.update(path.toString().getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
