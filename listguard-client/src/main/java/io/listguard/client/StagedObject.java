package io.listguard.client;

/**
 * A complete object at a staging key, with the ETag that the store returned for it.
 *
 * @param commitToken a unique number for {@link ListGuardClient#findCommittedAsync}, or 0
 */
public record StagedObject(String key, long length, String etag, long commitToken) {
  public StagedObject(String key, long length, String etag) {
    this(key, length, etag, 0);
  }
}
