package io.listguard.gateway;

import io.listguard.client.Batch;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.protocol.NamespacePath;
import io.listguard.s3api.S3Backend.WriteCondition;
import io.listguard.s3api.S3Exception;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One rename, which creates the destination's parents and removes the source's empty ones. */
final class ObjectRename {
  private final ListGuardClient client;
  private final Executor executor;
  private final String sourceKey;
  private final String destinationKey;
  private final NamespacePath source;
  private final NamespacePath destination;
  private final WriteCondition condition;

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
  }

  CompletableFuture<Void> renameObject(RequestGuard guard) {
    CompletableFuture<Void> result =
        guard.applyRename(
            source,
            destination,
            guarded ->
                client
                    .lookupAsync(source.toString())
                    .thenAccept(this::checkKind)
                    .thenCompose(unused -> applyRename(guarded)));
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

  private CompletableFuture<Void> applyRename(ListGuardClient guarded) {
    boolean overwrite = !condition.expectAbsent();
    String expectedEtag = condition.expectedEtag();
    return expectedEtag == null
        ? guarded.getGatewayClient().renameWithParents(source, destination, overwrite)
        : guarded.applyAsync(
            new Batch()
                .rename(source.toString(), destination.toString(), overwrite)
                .deleteIfMatch(destination.toString(), expectedEtag));
  }
}
