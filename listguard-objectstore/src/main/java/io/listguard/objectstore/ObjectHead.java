package io.listguard.objectstore;

import java.util.Map;

/**
 * An object as HEAD shows it, which is without its tags and its ACL.
 *
 * @param tagCount 0 also if the store does not tell
 * @param missingMetadataCount the number of user metadata entries that HTTP cannot represent
 * @param verbatimHeaders the headers of the content type and the user metadata that would be
 *     encoded differently if {@code metadata} were written again
 */
public record ObjectHead(
    ObjectSummary summary,
    ObjectMetadata metadata,
    int tagCount,
    int missingMetadataCount,
    Map<String, String> verbatimHeaders) {
  public ObjectHead(ObjectSummary summary, ObjectMetadata metadata) {
    this(summary, metadata, 0, 0, Map.of());
  }
}
