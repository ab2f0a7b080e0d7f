package io.listguard.gateway;

import io.listguard.client.ListGuardClient;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.s3api.S3Exception;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One rename, which creates the destination's parents and removes the source's empty ones. */
final class ObjectRename {
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final ListGuardClient client;
  private final ObjectDeletion deletion;
  private final NamespacePath source;
  private final NamespacePath destination;
  private final boolean overwrite;
  private int attemptCount;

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
    deletion = new ObjectDeletion(client, executor);
  }

  CompletableFuture<Void> renameObject() {
    CompletableFuture<Void> result =
        Futures.repeatWhile(
            () -> client.lookupAsync(source.toString()).thenCompose(unused -> attemptRename()));
    return isNotFound(result)
        .thenCompose(
            sourceMissing -> {
              deletion.addParent(source);
              if (sourceMissing && attemptCount > 0) {
                deletion.addParent(destination);
              }
              return deletion.deleteAll();
            })
        .thenCompose(unused -> result);
  }

  /** Returns whether another request has removed the source or the destination's empty parent. */
  private CompletableFuture<Boolean> attemptRename() {
    if (++attemptCount > MAX_ATTEMPT_COUNT) {
      throw new S3Exception(
          S3Exception.Code.SLOW_DOWN,
          "Concurrent requests removed %s %d times"
              .formatted(destination.getParent(), MAX_ATTEMPT_COUNT));
    }
    return isNotFound(
        client
            .createDirectoriesAsync(destination.getParent().toString())
            .thenCompose(
                unused ->
                    client.renameAsync(source.toString(), destination.toString(), overwrite)));
  }

  private static CompletableFuture<Boolean> isNotFound(CompletableFuture<Void> call) {
    return GatewayErrors.ignore(call.thenApply(unused -> true), ErrorCode.NOT_FOUND)
        .thenApply(Optional::isEmpty);
  }
}
