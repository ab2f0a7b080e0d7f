package io.listguard.objectstore.s3;

/**
 * The credentials that sign one request.
 *
 * @param sessionToken empty unless the credentials are temporary
 */
public record StoreCredentials(String accessKey, String secretKey, String sessionToken) {
  @Override
  public String toString() {
    return accessKey;
  }
}
