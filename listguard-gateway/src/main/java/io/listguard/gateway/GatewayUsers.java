package io.listguard.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.objectstore.s3.SignatureV4;
import io.listguard.objectstore.s3.StoreCredentials;
import io.listguard.protocol.Grants;
import io.listguard.protocol.wire.Principal;
import io.listguard.s3api.S3Backend;
import io.listguard.s3api.S3Users;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Accepts the gateway's shared key pair, if it has one, and the key pair of each valid token. */
final class GatewayUsers implements S3Users {
  private final Map<String, KeyPairCache.Credential> sharedCredentials;
  private final KeyPairCache keyPairs;
  private final Function<Principal, S3Backend> bucketFactory;

  GatewayUsers(
      Optional<StoreCredentials> sharedKeyPair,
      KeyPairCache keyPairs,
      Function<Principal, S3Backend> bucketFactory) {
    this.sharedCredentials =
        sharedKeyPair
            .map(
                pair ->
                    Map.of(
                        pair.accessKey(),
                        new KeyPairCache.Credential(
                            Principal.getDefaultInstance(), new SignatureV4(pair.secretKey()))))
            .orElse(Map.of());
    this.keyPairs = keyPairs;
    this.bucketFactory = bucketFactory;
  }

  @Override
  public CompletableFuture<Optional<User>> findUser(String accessKey, String clientAddress) {
    return findCredential(accessKey)
        .thenApply(found -> found.map(credential -> createUser(credential, clientAddress)));
  }

  private CompletableFuture<Optional<KeyPairCache.Credential>> findCredential(String accessKey) {
    KeyPairCache.Credential sharedCredential = sharedCredentials.get(accessKey);
    if (sharedCredential != null) {
      return completedFuture(Optional.of(sharedCredential));
    }
    return accessKey.startsWith(Grants.ACCESS_KEY_PREFIX)
        ? GatewayErrors.translate(() -> keyPairs.findCredential(accessKey))
        : completedFuture(Optional.empty());
  }

  private User createUser(KeyPairCache.Credential credential, String clientAddress) {
    Principal caller = credential.principal().toBuilder().setClientAddress(clientAddress).build();
    return new User(credential.signer(), bucketFactory.apply(caller));
  }
}
