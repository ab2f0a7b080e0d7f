package io.listguard.client;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.s3.AttributeFormat;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The condition and attributes of a new file. The condition is checked when the file is committed.
 *
 * @param expectedEtag if not null, the path must be a file with this ETag
 * @param createParents whether missing parents are created first. They remain if the file fails.
 */
public record CreateOptions(
    boolean overwrite,
    @Nullable String expectedEtag,
    boolean createParents,
    ObjectMetadata metadata) {

  /** Fails with {@code ALREADY_EXISTS} if the path is a file. */
  public static final CreateOptions EXCLUSIVE =
      new CreateOptions(false, null, false, ObjectMetadata.EMPTY);

  /** Replaces a file, but never a directory. */
  public static final CreateOptions OVERWRITE =
      new CreateOptions(true, null, false, ObjectMetadata.EMPTY);

  /** Fails with {@code NOT_FOUND} or {@code PRECONDITION_FAILED} unless the file has this ETag. */
  public static CreateOptions ifMatch(String etag) {
    return new CreateOptions(true, etag, false, ObjectMetadata.EMPTY);
  }

  /** Returns whether the store would archive the object, which could then not be read or copied. */
  public boolean isArchived() {
    String storageClass = metadata.headers().getOrDefault(ObjectMetadata.STORAGE_CLASS, "");
    return storageClass.equals("GLACIER") || storageClass.equals("DEEP_ARCHIVE");
  }

  void checkMetadata() {
    if (metadata.headers().isEmpty()) {
      return;
    }
    Set<String> unknown =
        Sets.difference(metadata.headers().keySet(), AttributeFormat.toHeaders(metadata).keySet());
    if (!unknown.isEmpty()) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          unknown + " are not the lower-case names of object attributes");
    }
    if (isArchived()) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "An archive storage class is not supported; use a lifecycle rule of the store");
    }
  }

  public CreateOptions withParents() {
    return new CreateOptions(overwrite, expectedEtag, true, metadata);
  }

  public CreateOptions withContentType(String contentType) {
    return withMetadata(
        new ObjectMetadata(contentType, metadata.userMetadata(), removeHeaders("content-type")));
  }

  /** Sets user metadata, whose names are in lower case and have no {@code x-amz-meta-} prefix. */
  public CreateOptions withUserMetadata(Map<String, String> userMetadata) {
    return withMetadata(
        new ObjectMetadata(
            metadata.contentType(), userMetadata, removeHeaders(ObjectMetadata.METADATA_PREFIX)));
  }

  /** A verbatim header would override the new value. */
  private Map<String, String> removeHeaders(String prefix) {
    return Maps.filterKeys(metadata.headers(), name -> !name.startsWith(prefix));
  }

  public CreateOptions withMetadata(ObjectMetadata newMetadata) {
    return new CreateOptions(overwrite, expectedEtag, createParents, newMetadata);
  }
}
