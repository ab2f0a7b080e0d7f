package io.listguard.server.bucket.rows;

import com.google.common.hash.Hashing;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.StagingKeySuffix;
import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * The format of one cluster's staging keys: {@code .listguard/staging/HASH-CLUSTER-LEASE-SUFFIX},
 * all in hexadecimal. The hash spreads leases over the store's key ranges.
 */
public record StagingKeys(long incarnation) {
  public static final String PREFIX = NamespacePath.RESERVED_NAME + "/staging/";

  /** The lease id in the keys that the reconciler writes. No lease has it. */
  private static final long NO_LEASE = 0;

  private static final int MAX_LEASE_DIGIT_COUNT = 15;
  private static final Pattern FORMAT =
      Pattern.compile("[^-]++-[^-]++-[0-9a-f]{1,15}+-" + StagingKeySuffix.PATTERN);

  private static final String UNLEASED_INFIX = "-" + NO_LEASE + "-";
  private static final Pattern UNLEASED_FORMAT =
      Pattern.compile(".{1,64}" + UNLEASED_INFIX + StagingKeySuffix.PATTERN);

  public static boolean isStagingKey(String key) {
    return key.startsWith(PREFIX);
  }

  static boolean isWellFormed(String key) {
    return isStagingKey(key) && FORMAT.matcher(key).matches();
  }

  public static boolean isNaturalKey(String key) {
    return !key.isEmpty() && !isStagingKey(key);
  }

  public String getLeasePrefix(long leaseId) {
    short hash = (short) Hashing.murmur3_32_fixed().hashLong(leaseId).asInt();
    return PREFIX
        + HexFormat.of().toHexDigits(hash)
        + "-"
        + Long.toHexString(incarnation)
        + "-"
        + Long.toHexString(leaseId)
        + "-";
  }

  public String createUnleasedKey(CopyOrigin origin, RandomGenerator random) {
    return getLeasePrefix(NO_LEASE)
        + HexFormat.of().toHexDigits(origin.hash())
        + HexFormat.of().toHexDigits(random.nextInt());
  }

  /** Returns the hash of the origin in an unleased key of any cluster. */
  static Optional<Long> parseUnleasedKey(String key) {
    return isStagingKey(key)
            && key.contains(UNLEASED_INFIX)
            && UNLEASED_FORMAT.matcher(key).matches()
        ? Optional.of(StagingKeySuffix.parseRandomPart(key))
        : Optional.empty();
  }

  /** Returns the lease id in {@code key}, or nothing if it is no staging key of this cluster. */
  public OptionalLong parseLeaseId(String key) {
    // It runs several times for each file, and a regular expression took 2 microseconds.
    int idEnd = key.lastIndexOf('-');
    int idStart = key.lastIndexOf('-', idEnd - 1) + 1;
    if (idEnd <= idStart
        || idEnd - idStart > MAX_LEASE_DIGIT_COUNT
        || !StagingKeySuffix.hasOnlyDigits(key, idStart, idEnd)
        || !StagingKeySuffix.hasValidSuffix(key)) {
      return OptionalLong.empty();
    }
    long leaseId = HexFormat.fromHexDigitsToLong(key, idStart, idEnd);
    String prefix = getLeasePrefix(leaseId);
    return prefix.length() == idEnd + 1 && key.startsWith(prefix)
        ? OptionalLong.of(leaseId)
        : OptionalLong.empty();
  }
}
