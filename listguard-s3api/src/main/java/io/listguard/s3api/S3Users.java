package io.listguard.s3api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.objectstore.s3.SignatureV4;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The key pairs that an {@link S3Server} accepts. */
public interface S3Users {
  /** The signer of a user's secret key, and the bucket as that user sees it. */
  record User(SignatureV4 signer, S3Backend backend) {}

  /**
   * Returns the user with {@code accessKey}, if there is one. The request's signature has not been
   * verified yet. Called on an event loop.
   */
  CompletableFuture<Optional<User>> findUser(String accessKey, String clientAddress);

  static S3Users ofKeyPair(String accessKey, String secretKey, S3Backend backend) {
    Optional<User> user = Optional.of(new User(new SignatureV4(secretKey), backend));
    return (requestedKey, clientAddress) ->
        completedFuture(requestedKey.equals(accessKey) ? user : Optional.empty());
  }
}
