package io.listguard.server.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.bucket.read.StoreProbe;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One empty object for each revoked token, so that a revocation outlives the index. */
public record RevocationObjects(ObjectStore store, StoreProbe probe, BucketOwnership ownership) {
  private static final String PREFIX = NamespacePath.RESERVED_NAME + "/revocations/";

  /** Records a revocation that the index already has. */
  public CompletableFuture<Void> putRevocation(String secretFingerprint, String tokenId) {
    String key = getPrefix(secretFingerprint) + tokenId;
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

  public CompletableFuture<List<String>> listRevokedIds(String secretFingerprint) {
    String prefix = getPrefix(secretFingerprint);
    List<String> tokenIds = new ArrayList<>();
    return probe
        .listObjects(
            prefix,
            page -> {
              page.forEach(object -> tokenIds.add(object.key().substring(prefix.length())));
              return completedFuture(true);
            })
        .thenApply(unused -> tokenIds);
  }

  private static String getPrefix(String secretFingerprint) {
    return PREFIX + secretFingerprint + "/";
  }
}
