package io.listguard.objectstore;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The headers stored with an object.
 *
 * @param contentType empty for the store's default
 * @param userMetadata lower-case names without {@code x-amz-meta-}, and their values
 * @param headers every other attribute, by the lower-case name of the PutObject header that sets
 *     it, such as {@code cache-control} or {@code x-amz-storage-class}
 */
public record ObjectMetadata(
    String contentType, Map<String, String> userMetadata, Map<String, String> headers) {
  public static final ObjectMetadata EMPTY = new ObjectMetadata("", Map.of());

  public static final String METADATA_PREFIX = "x-amz-meta-";

  /** The tags, as a URL query. */
  public static final String TAGGING = "x-amz-tagging";

  public static final String STORAGE_CLASS = "x-amz-storage-class";
  public static final String DEFERRED_CLASS_NAME = "listguard-class";

  public static final String ENCRYPTION = "x-amz-server-side-encryption";

  /** Amazon S3 never returns this attribute. */
  public static final String ENCRYPTION_CONTEXT = ENCRYPTION + "-context";

  public static final String LOCK_MODE = "x-amz-object-lock-mode";
  public static final String LOCK_EXPIRY = "x-amz-object-lock-retain-until-date";
  public static final String LEGAL_HOLD = "x-amz-object-lock-legal-hold";

  /** The names in {@link #headers} that HEAD can return. */
  public static final Set<String> HEAD_NAMES =
      ImmutableSet.of(
          "cache-control",
          "content-disposition",
          "content-encoding",
          "content-language",
          "expires",
          "x-amz-website-redirect-location",
          STORAGE_CLASS,
          ENCRYPTION,
          ENCRYPTION + "-aws-kms-key-id",
          ENCRYPTION + "-bucket-key-enabled",
          ENCRYPTION_CONTEXT,
          LOCK_MODE,
          LOCK_EXPIRY,
          LEGAL_HOLD);

  /** The names in {@link #headers} that hold the ACL. */
  public static final Set<String> GRANT_NAMES =
      ImmutableSet.of(
          "x-amz-grant-full-control",
          "x-amz-grant-read",
          "x-amz-grant-read-acp",
          "x-amz-grant-write",
          "x-amz-grant-write-acp");

  public ObjectMetadata {
    userMetadata = ImmutableSortedMap.copyOf(userMetadata);
    headers = ImmutableSortedMap.copyOf(headers);
  }

  public ObjectMetadata(String contentType, Map<String, String> userMetadata) {
    this(contentType, userMetadata, Map.of());
  }

  /**
   * Returns these attributes with {@code changes} to {@link #headers}. An empty value removes one.
   */
  public ObjectMetadata withHeaders(Map<String, String> changes) {
    Map<String, String> changed = new HashMap<>(headers);
    changed.putAll(changes);
    changed.values().removeIf(String::isEmpty);
    return new ObjectMetadata(contentType, userMetadata, changed);
  }

  /** Returns these attributes with {@code encryption}, unless they name one or it is empty. */
  public ObjectMetadata withDefaultEncryption(String encryption, String kmsKeyId) {
    return encryption.isEmpty() || headers.containsKey(ENCRYPTION)
        ? this
        : withHeaders(Map.of(ENCRYPTION, encryption, ENCRYPTION + "-aws-kms-key-id", kmsKeyId));
  }

  /**
   * Returns the attributes for a short-lived copy. A cold class is billed for months, so the copy
   * only records its source's class, in user metadata.
   */
  public ObjectMetadata deferStorageClass() {
    String storageClass = headers.getOrDefault(STORAGE_CLASS, "STANDARD");
    if (storageClass.equals("STANDARD")) {
      return this;
    }
    Map<String, String> extended = new HashMap<>(userMetadata);
    extended.put(DEFERRED_CLASS_NAME, storageClass);
    return new ObjectMetadata(contentType, extended, headers)
        .withHeaders(Map.of(STORAGE_CLASS, ""));
  }

  /** Undoes {@link #deferStorageClass}. */
  public ObjectMetadata restoreStorageClass() {
    Map<String, String> remaining = new HashMap<>(userMetadata);
    String storageClass = remaining.remove(DEFERRED_CLASS_NAME);
    return storageClass == null
        ? this
        : new ObjectMetadata(contentType, remaining, headers)
            .withHeaders(Map.of(STORAGE_CLASS, storageClass));
  }
}
