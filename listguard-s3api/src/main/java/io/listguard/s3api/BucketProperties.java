package io.listguard.s3api;

/**
 * What the protocol layer needs to know about a backend's bucket.
 *
 * @param owner the account id that {@code x-amz-expected-bucket-owner} must name; empty if unknown
 * @param hasSnapshotListings whether a continuation token names a snapshot, which NextMarker then
 *     carries too. Such a token has no slash, and no key has two slashes in a row.
 * @param hasLongKeys whether an existing key can be longer than a new one may be
 */
public record BucketProperties(
    String region, String owner, boolean hasSnapshotListings, boolean hasLongKeys) {
  static final BucketProperties DEFAULT = new BucketProperties("us-east-1", "", false, false);
}
