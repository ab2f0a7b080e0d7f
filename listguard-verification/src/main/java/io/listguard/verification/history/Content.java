package io.listguard.verification.history;

import com.google.common.hash.Hashing;
import java.util.SplittableRandom;

/**
 * Pseudorandom file bytes. Listings identify a file version only by {@code length}, so a workload
 * should give the versions that can reach one path different lengths.
 */
public record Content(long seed, int length) {
  public byte[] toBytes() {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  public String computeEtag() {
    return computeEtag(toBytes());
  }

  @SuppressWarnings("deprecation") // S3 defines the ETag of a single-part object as its MD5.
  public static String computeEtag(byte[] bytes) {
    return Hashing.md5().hashBytes(bytes).toString();
  }
}
