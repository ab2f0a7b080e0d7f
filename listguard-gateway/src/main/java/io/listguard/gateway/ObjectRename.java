package io.listguard.gateway;

import io.listguard.client.Batch;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.client.merge.CommitRules;
import io.listguard.client.merge.Move;
import io.listguard.client.merge.TreeMerge;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.s3api.S3Backend.RenameMode;
import io.listguard.s3api.S3Backend.WriteCondition;
import io.listguard.s3api.S3Exception;
import java.util.List;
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
  private final RenameMode mode;
  private volatile List<String> mergedPaths = List.of();

  ObjectRename(
      ListGuardClient client,
      Executor executor,
      String sourceKey,
      String destinationKey,
      WriteCondition condition,
      RenameMode mode) {
    this.client = client;
    this.executor = executor;
    this.sourceKey = sourceKey;
    this.destinationKey = destinationKey;
    this.source = GatewayBucket.toPath(sourceKey);
    this.destination = GatewayBucket.toPath(destinationKey);
    this.condition = condition;
    this.mode = mode;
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
                    .thenCompose(
                        unused ->
                            switch (mode) {
                              case REFUSE -> applyRename(guarded);
                              case REPLACE ->
                                  guarded
                                      .getGatewayClient()
                                      .replaceWithParents(source, destination);
                              case MERGE -> applyMerge(guarded);
                            }));
    // If the source is missing, an earlier attempt may have stopped before it removed the parents.
    return GatewayErrors.isNotFound(result)
        .thenCompose(
            unused -> {
              var deletion = new ObjectDeletion(client, executor, /* keptDepth= */ 0);
              deletion.addParent(source);
              mergedPaths.forEach(path -> deletion.addParent(NamespacePath.parse(path)));
              return deletion.deleteAll();
            })
        .thenCompose(unused -> result);
  }

  /** The guard refuses the rename if the source is replaced after this check. */
  private void checkKind(FileInfo found) {
    if (!found.isDirectory() && mode == RenameMode.MERGE) {
      throw new S3Exception(
          S3Exception.Code.INVALID_REQUEST, "Cannot merge '" + sourceKey + "', which is a file");
    }
    if (!found.isDirectory() && sourceKey.endsWith("/")) {
      throw new S3Exception(S3Exception.Code.NO_SUCH_KEY, "No object at " + sourceKey);
    }
    if (!found.isDirectory() && destinationKey.endsWith("/")) {
      throw new S3Exception(
          S3Exception.Code.INVALID_REQUEST,
          "The key '" + destinationKey + "' names a directory, but '" + sourceKey + "' is a file");
    }
  }

  private CompletableFuture<Void> applyMerge(ListGuardClient guarded) {
    if (source.startsWith(destination) || destination.startsWith(source)) {
      throw new S3Exception(
          S3Exception.Code.INVALID_REQUEST,
          "Cannot merge '%s' into '%s': one contains the other"
              .formatted(sourceKey, destinationKey));
    }
    return GatewayErrors.ignore(
            guarded
                .getGatewayClient()
                .renameWithParents(source, destination, /* overwrite= */ true)
                .thenApply(unused -> true),
            ErrorCode.DIRECTORY_NOT_EMPTY)
        .thenCompose(
            renamed ->
                renamed.isPresent()
                    ? CompletableFuture.completedFuture(null)
                    : planMerge().thenCompose(batch -> applyMerge(guarded, batch)));
  }

  private CompletableFuture<Batch> planMerge() {
    return new TreeMerge(client, CommitRules.APPEND)
        .planBatch(new Move(source.toString(), destination.toString()));
  }

  /** A conflict is final if the next plan is the same. Otherwise another call has committed. */
  private CompletableFuture<Void> applyMerge(ListGuardClient guarded, Batch batch) {
    CompletableFuture<Void> applied =
        guarded.applyAsync(batch).thenRun(() -> mergedPaths = batch.getRenameSources());
    return Futures.recover(
        applied,
        NotAppliedException.class,
        refusal ->
            refusal.getCode() == ErrorCode.ALREADY_EXISTS
                    || refusal.getCode() == ErrorCode.NOT_FOUND
                ? planMerge()
                    .thenCompose(next -> next.equals(batch) ? applied : applyMerge(guarded, next))
                : applied);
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
