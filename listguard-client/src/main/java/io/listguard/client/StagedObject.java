package io.listguard.client;

/**
 * A complete object at a staging key, with the ETag that the store returned for it.
 *
 * @param commitToken a unique number for {@link GatewayClient#findCommittedAsync}, or 0
 * @param publicEtag the ETag that the file gets
 */
public record StagedObject(
    String key, long length, String etag, long commitToken, String publicEtag) {
  public StagedObject(String key, long length, String etag, long commitToken) {
    this(key, length, etag, commitToken, etag);
  }

  public StagedObject(String key, long length, String etag) {
    this(key, length, etag, 0);
  }
}
