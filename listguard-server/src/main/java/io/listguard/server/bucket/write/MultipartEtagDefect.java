package io.listguard.server.bucket.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.listguard.server.bucket.proto.Claim;

/**
 * Detects a store that answers 412 to one type of request although its multipart ETag is right, as
 * Swift does.
 *
 * <p>One 412 beside a HEAD that shows the ETag proves nothing, because the HEAD may lag behind an
 * overwrite. The same in two attempts of one claim does, since they are more than a lag bound
 * apart.
 */
public final class MultipartEtagDefect {
  private static final int MAX_SUSPECTED_CLAIMS = 10_000;

  private final Cache<Long, Integer> firstAttemptsByClaim =
      Caffeine.newBuilder().maximumSize(MAX_SUSPECTED_CLAIMS).executor(Runnable::run).build();
  private volatile boolean detected;

  boolean affects(String etag) {
    return detected && isMultipart(etag);
  }

  private static boolean isMultipart(String etag) {
    return etag.contains("-");
  }

  /**
   * Records a 412 for {@code etag}, which HEAD then showed, and returns whether the 412 is wrong.
   */
  public boolean recordContradiction(Claim claim, String etag) {
    if (!isMultipart(etag)) {
      return false;
    }
    if (!detected
        && firstAttemptsByClaim.get(claim.getId(), unused -> claim.getAttemptCount())
            < claim.getAttemptCount()) {
      detected = true;
    }
    return detected;
  }
}
