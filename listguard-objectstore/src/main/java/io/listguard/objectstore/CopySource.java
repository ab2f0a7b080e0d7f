package io.listguard.objectstore;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The object to copy. A version with another ETag or another date than expected fails the copy. */
public record CopySource(
    String key, @Nullable String expectedEtag, @Nullable Instant expectedLastModified) {
  public CopySource(String key, @Nullable String expectedEtag) {
    this(key, expectedEtag, null);
  }
}
