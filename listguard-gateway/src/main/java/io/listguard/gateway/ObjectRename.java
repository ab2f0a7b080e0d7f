package io.listguard.gateway;

import io.listguard.client.Batch;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.s3api.S3Backend.WriteCondition;
import io.listguard.s3api.S3Exception;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One rename, which creates the destination's parents and removes the source's empty ones. */
final class ObjectRename {
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final ListGuardClient client;
  private final Executor executor;
  private final String sourceKey;
  private final String destinationKey;
  private final NamespacePath source;
  private final NamespacePath destination;
  private final WriteCondition condition;
  private final MissingParents parents;
  private int attemptCount;

  ObjectRename(
      ListGuardClient client,
      Executor executor,
      String sourceKey,
      String destinationKey,
      WriteCondition condition) {
    this.client = client;
    this.executor = executor;
    this.sourceKey = sourceKey;
    this.destinationKey = destinationKey;
    this.source = GatewayBucket.toPath(sourceKey);
    this.destination = GatewayBucket.toPath(destinationKey);
    this.condition = condition;
    this.parents = new MissingParents(client, destination);
  }

  CompletableFuture<Void> renameObject(RequestGuard guard) {
    CompletableFuture<Void> result =
        guard.applyRename(
            source,
            destination,
            guarded ->
                parents.runWrite(
                    guarded,
                    view ->
                        Futures.repeatWhile(
                            () ->
                                client
                                    .lookupAsync(source.toString())
                                    .thenAccept(this::checkKind)
                                    .thenCompose(unused -> attemptRename(view)))));
    // If the source is missing, an earlier attempt may have stopped before it removed the parents.
    return GatewayErrors.isNotFound(result)
        .thenCompose(
            unused -> {
              var deletion = new ObjectDeletion(client, executor, /* keptDepth= */ 0);
              deletion.addParent(source);
              return deletion.deleteAll();
            })
        .thenCompose(unused -> result);
  }

  /** The guard refuses the rename if the source is replaced after this check. */
  private void checkKind(FileInfo found) {
    if (!found.isDirectory() && sourceKey.endsWith("/")) {
      throw new S3Exception(S3Exception.Code.NO_SUCH_KEY, "No object at " + sourceKey);
    }
    if (!found.isDirectory() && destinationKey.endsWith("/")) {
      throw new S3Exception(
          S3Exception.Code.INVALID_REQUEST,
          "The key '" + destinationKey + "' names a directory, but '" + sourceKey + "' is a file");
    }
  }

  /** Returns whether another request has removed the source or the destination's empty parent. */
  private CompletableFuture<Boolean> attemptRename(ListGuardClient guarded) {
    if (++attemptCount > MAX_ATTEMPT_COUNT) {
      throw new S3Exception(
          S3Exception.Code.SLOW_DOWN,
          "Concurrent requests removed %s %d times"
              .formatted(destination.getParent(), MAX_ATTEMPT_COUNT));
    }
    Batch batch =
        new Batch().rename(source.toString(), destination.toString(), !condition.expectAbsent());
    String expectedEtag = condition.expectedEtag();
    if (expectedEtag != null) {
      return guarded
          .applyAsync(batch.deleteIfMatch(destination.toString(), expectedEtag))
          .thenApply(unused -> false);
    }
    CompletableFuture<Void> parentCreation =
        attemptCount == 1
            ? CompletableFuture.completedFuture(null)
            : guarded.createDirectoriesAsync(destination.getParent().toString());
    return GatewayErrors.isNotFound(
        parentCreation.thenCompose(unused -> guarded.applyAsync(batch)));
  }
}
