package io.listguard.objectstore;

import io.listguard.objectstore.s3.AttributeFormat;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The attributes of an upload's staging object, which lives for minutes. */
public final class StagingAttributes {
  /** Amazon S3 bills an object of these classes for at least 30 or 90 days. */
  private static final Set<String> COLD_CLASSES = Set.of("STANDARD_IA", "ONEZONE_IA", "GLACIER_IR");

  /** Amazon S3 allows 2 KiB of user metadata. */
  private static final int MAX_UNCHECKED_HEADER_BYTES = 1900;

  private StagingAttributes() {}

  /** Returns whether only the store can tell if {@code metadata} has room for one more entry. */
  public static boolean isNearSizeLimit(ObjectMetadata metadata) {
    return AttributeFormat.toHeaders(metadata).entrySet().stream()
            .mapToInt(header -> header.getKey().length() + header.getValue().length())
            .sum()
        > MAX_UNCHECKED_HEADER_BYTES;
  }

  /**
   * Returns {@code metadata} with a cold class {@linkplain ObjectMetadata#deferStorageClass
   * deferred}. The store must accept that class before the file is acknowledged, so an empty
   * multipart upload to the staging {@code key} tries it, which stores nothing.
   */
  public static CompletableFuture<ObjectMetadata> deferColdClass(
      ObjectStore store, String key, ObjectMetadata metadata) {
    if (!COLD_CLASSES.contains(metadata.headers().getOrDefault(ObjectMetadata.STORAGE_CLASS, ""))
        || isNearSizeLimit(metadata)) {
      return CompletableFuture.completedFuture(metadata);
    }
    return store
        .createUpload(key, metadata, /* deadline= */ null)
        // The sweep of abandoned uploads ends one whose abort has failed.
        .thenCompose(
            probe -> store.abortUpload(probe, /* deadline= */ null).exceptionally(failure -> null))
        .thenApply(unused -> metadata.deferStorageClass());
  }
}
