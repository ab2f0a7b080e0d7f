package io.listguard.server.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.listguard.server.index.format.Rows;
import java.util.Arrays;

/** The keys that start with {@code namePrefix} and are not below {@code firstKey}. */
final class KeyRange {
  static final KeyRange ALL = new KeyRange("", "");

  final String namePrefix;
  final String firstKey;
  private final byte[] prefixBytes;
  private final byte[] firstKeyBytes;

  KeyRange(String namePrefix, String firstKey) {
    this.namePrefix = namePrefix;
    this.firstKey = selectGreater(namePrefix, firstKey);
    prefixBytes = namePrefix.getBytes(UTF_8);
    firstKeyBytes = this.firstKey.getBytes(UTF_8);
  }

  static KeyRange startAfter(String namePrefix, String key) {
    return new KeyRange(namePrefix, key.isEmpty() ? "" : key + '\0');
  }

  static String selectGreater(String left, String right) {
    return Rows.compareText(left, right) >= 0 ? left : right;
  }

  boolean startsAbove(byte[] key) {
    return Arrays.compareUnsigned(firstKeyBytes, key) > 0;
  }

  boolean endsBelow(byte[] key) {
    int length = prefixBytes.length;
    return Arrays.compareUnsigned(prefixBytes, 0, length, key, 0, Math.min(length, key.length)) < 0;
  }

  boolean contains(byte[] key) {
    return !startsAbove(key) && !endsBelow(key);
  }
}
