package io.listguard.client;

import io.listguard.objectstore.ObjectMetadata;
import java.util.Map;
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

  public CreateOptions withParents() {
    return new CreateOptions(overwrite, expectedEtag, true, metadata);
  }

  public CreateOptions withContentType(String contentType) {
    return withMetadata(new ObjectMetadata(contentType, metadata.userMetadata()));
  }

  /** Sets user metadata, whose names are in lower case and have no {@code x-amz-meta-} prefix. */
  public CreateOptions withUserMetadata(Map<String, String> userMetadata) {
    return withMetadata(new ObjectMetadata(metadata.contentType(), userMetadata));
  }

  public CreateOptions withMetadata(ObjectMetadata newMetadata) {
    return new CreateOptions(overwrite, expectedEtag, createParents, newMetadata);
  }
}
