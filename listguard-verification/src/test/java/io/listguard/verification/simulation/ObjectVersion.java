package io.listguard.verification.simulation;

import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.verification.history.Content;
import java.util.Map;

/**
 * The bytes and attributes of one write. No two versions of a run have both in common, so every
 * copy identifies its version.
 *
 * @param key where it was written; it ends in a slash for a directory marker
 * @param direct whether it was written to the store, and not through ListGuard
 * @param writeNanos when the store applied the direct write, or when the call started
 * @param occupiedSinceNanos since when {@code key} has had direct versions without a gap
 * @param repeatsBytes whether an earlier version at {@code key} had the same bytes
 */
record ObjectVersion(
    int id,
    String key,
    Content content,
    ObjectMetadata metadata,
    boolean direct,
    long writeNanos,
    long occupiedSinceNanos,
    boolean repeatsBytes) {
  boolean isMarker() {
    return key.endsWith("/");
  }

  /** A copy may have more attributes, such as the stamp of its claim. */
  boolean isHeldBy(ObjectHead object) {
    ObjectMetadata actual = object.metadata();
    return object.summary().size() == content.length()
        && object.summary().etag().equals(content.computeEtag())
        && (metadata.contentType().isEmpty() || metadata.contentType().equals(actual.contentType()))
        && containsEntries(actual.userMetadata(), metadata.userMetadata())
        && containsEntries(actual.headers(), metadata.headers());
  }

  private static boolean containsEntries(Map<String, String> actual, Map<String, String> expected) {
    return actual.entrySet().containsAll(expected.entrySet());
  }

  @Override
  public String toString() {
    return "version %d (%d bytes, written %s to '%s' at %s)"
        .formatted(
            id,
            content.length(),
            direct ? "directly" : "by a client",
            key,
            RecordedCall.formatTime(writeNanos));
  }
}
