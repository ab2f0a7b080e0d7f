package io.listguard.gateway;

import io.listguard.client.Batch;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.s3api.S3Exception;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One rename, which creates the destination's parents and removes the source's empty ones. */
final class ObjectRename {
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final ListGuardClient client;
  private final Executor executor;
  private final NamespacePath source;
  private final NamespacePath destination;
  private final boolean overwrite;
  private int attemptCount;

  /** The destination's parents up to this depth were not created by this rename. */
  private int minExistingDepth = Integer.MAX_VALUE;

  ObjectRename(
      ListGuardClient client,
      Executor executor,
      NamespacePath source,
      NamespacePath destination,
      boolean overwrite) {
    this.client = client;
    this.source = source;
    this.destination = destination;
    this.overwrite = overwrite;
    this.executor = executor;
  }

  CompletableFuture<Void> renameObject() {
    CompletableFuture<Void> result =
        Futures.repeatWhile(
            () -> client.lookupAsync(source.toString()).thenCompose(unused -> attemptRename()));
    return GatewayErrors.isNotFound(result)
        .thenCompose(
            sourceMissing ->
                (sourceMissing
                        ? removeParents(destination, /* missing= */ false, minExistingDepth)
                        : result)
                    .thenCompose(
                        unused -> removeParents(source, sourceMissing, /* keptDepth= */ 0)))
        .thenCompose(unused -> result);
  }

  /** Replaces the destination, in one batch, if it is a file with {@code expectedEtag}. */
  CompletableFuture<Void> replaceIfMatch(String expectedEtag) {
    Batch batch =
        new Batch()
            .deleteIfMatch(destination.toString(), expectedEtag)
            .rename(source.toString(), destination.toString(), overwrite);
    return client
        .applyAsync(batch)
        .thenCompose(unused -> removeParents(source, /* missing= */ false, /* keptDepth= */ 0));
  }

  /** Returns whether another request has removed the source or the destination's empty parent. */
  private CompletableFuture<Boolean> attemptRename() {
    if (++attemptCount > MAX_ATTEMPT_COUNT) {
      throw new S3Exception(
          S3Exception.Code.SLOW_DOWN,
          "Concurrent requests removed %s %d times"
              .formatted(destination.getParent(), MAX_ATTEMPT_COUNT));
    }
    return findExistingDepth(destination.getParent())
        .thenCompose(
            depth ->
                GatewayErrors.isNotFound(
                    createParents(depth)
                        .thenCompose(
                            unused ->
                                client.renameAsync(
                                    source.toString(), destination.toString(), overwrite))));
  }

  private CompletableFuture<Integer> findExistingDepth(NamespacePath path) {
    if (path.isRoot()) {
      return CompletableFuture.completedFuture(0);
    }
    // An ancestor that the gateway may not read is one that it cannot create or delete either.
    return GatewayErrors.ignore(
            GatewayErrors.isNotFound(client.lookupAsync(path.toString())),
            ErrorCode.PERMISSION_DENIED)
        .thenCompose(
            missing ->
                missing.orElse(false)
                    ? findExistingDepth(path.getParent())
                    : CompletableFuture.completedFuture(path.getNames().size()));
  }

  private CompletableFuture<Void> createParents(int existingDepth) {
    minExistingDepth = Math.min(minExistingDepth, existingDepth);
    NamespacePath parent = destination.getParent();
    return existingDepth == parent.getNames().size()
        ? CompletableFuture.completedFuture(null)
        : client.createDirectoriesAsync(parent.toString());
  }

  private CompletableFuture<Void> removeParents(
      NamespacePath path, boolean missing, int keptDepth) {
    var deletion = new ObjectDeletion(client, executor, keptDepth);
    deletion.addParent(path, missing);
    return deletion.deleteAll();
  }
}
