package io.listguard.server.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.bucket.read.StoreProbe;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One empty object for each revoked token, until {@link AccessRules} has recorded it. */
public record RevocationObjects(ObjectStore store, StoreProbe probe, BucketOwnership ownership) {
  static final String PREFIX = NamespacePath.RESERVED_NAME + "/revocations/";

  /** Records a revocation that the index already has. */
  public CompletableFuture<Void> putRevocation(String secretFingerprint, String tokenId) {
    String key = PREFIX + formatRevocation(secretFingerprint, tokenId);
    return ownership
        .requireNoConflict()
        .thenCompose(
            unused -> store.putObject(key, ByteBuffer.allocate(0), ObjectMetadata.EMPTY, null))
        .exceptionally(
            failure -> {
              throw new RequestException(
                  ErrorCode.OUTCOME_UNKNOWN,
                  "Token %s is revoked, but a restore would make it valid again. Repeat the command once the bucket can be written: %s"
                      .formatted(tokenId, Futures.unwrap(failure).getMessage()));
            })
        .thenRun(() -> {});
  }

  /** Returns the ids that have an object, or that an earlier owner has recorded in its terms. */
  public CompletableFuture<List<String>> listRevokedIds(String secretFingerprint) {
    String prefix = formatRevocation(secretFingerprint, "");
    // An object is deleted only after the terms have its revocation, so they are read last.
    return listRevocations(probe)
        .thenCompose(
            listed ->
                ownership
                    .readInheritedRevocations()
                    .thenApply(inherited -> OwnershipObjects.getUnion(listed, inherited)))
        .thenApply(
            revocations ->
                revocations.stream()
                    .filter(revocation -> revocation.startsWith(prefix))
                    .map(revocation -> revocation.substring(prefix.length()))
                    .toList());
  }

  /** As {@link #listRevokedIds}, but empty once the cluster has owned the bucket. */
  public CompletableFuture<List<String>> listUnimportedIds(String secretFingerprint) {
    return Futures.recover(
        ownership
            .hasBeenConfirmed()
            .thenCompose(
                confirmed ->
                    confirmed ? completedFuture(List.of()) : listRevokedIds(secretFingerprint)),
        ObjectStoreException.class,
        failure -> {
          throw new RequestException(
              ErrorCode.STORE_UNAVAILABLE,
              "Cannot read the bucket's revocations: " + failure.getMessage());
        });
  }

  /** Returns the keys without {@link #PREFIX}. */
  static CompletableFuture<List<String>> listRevocations(StoreProbe probe) {
    List<String> revocations = new ArrayList<>();
    return probe
        .listObjects(
            PREFIX,
            page -> {
              page.forEach(object -> revocations.add(object.key().substring(PREFIX.length())));
              return completedFuture(true);
            })
        .thenApply(unused -> revocations);
  }

  static String formatRevocation(String secretFingerprint, String tokenId) {
    return secretFingerprint + "/" + tokenId;
  }
}
