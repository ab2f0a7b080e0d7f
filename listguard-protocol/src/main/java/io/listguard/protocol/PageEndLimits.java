package io.listguard.protocol;

import java.time.Duration;

/** What gateways and index nodes agree on for the records of where S3 pages ended. */
public final class PageEndLimits {
  /** For this long, a gateway does not record a complete page again that ends at the same key. */
  public static final Duration REUSE_INTERVAL = Duration.ofHours(1);

  public static final int MAX_ENDS_PER_UPDATE = 64;

  private PageEndLimits() {}
}
