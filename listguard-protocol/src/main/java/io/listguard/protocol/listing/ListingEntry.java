package io.listguard.protocol.listing;

/**
 * A file or directory in a listing.
 *
 * @param name the path relative to the listed directory, without a trailing slash
 * @param modificationTimeMillis for a directory, when a client created it, or 0 if it was found in
 *     the store
 * @param etag the public ETag; empty for a directory and unless the request asked for ETags
 */
public record ListingEntry(
    String name, boolean isDirectory, long length, long modificationTimeMillis, String etag) {

  /** Returns the text by whose UTF-8 bytes listings are sorted. */
  public String toKey() {
    return isDirectory ? name + "/" : name;
  }
}
