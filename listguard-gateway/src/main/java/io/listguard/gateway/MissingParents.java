package io.listguard.gateway;

import io.listguard.client.CreateOptions;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.client.StagedObject;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** The parents that one request creates for a path, and removes again if it fails. */
final class MissingParents {
  private final ListGuardClient client;
  private final Executor executor;
  private final NamespacePath path;

  /** The parents up to this depth were not created by this request. */
  private int minExistingDepth = Integer.MAX_VALUE;

  /** {@code client} must have no guard, because the removal may follow a disconnect. */
  MissingParents(ListGuardClient client, Executor executor, NamespacePath path) {
    this.client = client;
    this.executor = executor;
    this.path = path;
  }

  /** Calls {@code write}, whose argument says whether it must create the parents. */
  <T> CompletableFuture<T> runWrite(Function<Boolean, CompletableFuture<T>> write) {
    CompletableFuture<T> firstAttempt = write.apply(false);
    return removeAfterFailure(
        GatewayErrors.isNotFound(firstAttempt)
            .thenCompose(
                missing ->
                    missing
                        ? findMissing().thenCompose(unused -> write.apply(true))
                        : firstAttempt));
  }

  /** Commits {@code object} through {@code guarded}, and returns the file's ETag. */
  CompletableFuture<String> commitFile(
      ListGuardClient guarded, StagedObject object, CreateOptions options) {
    // A file with an expected ETag has its parents.
    return runWrite(
            createParents ->
                guarded.commitStagedAsync(
                    path.toString(),
                    object,
                    createParents && options.expectedEtag() == null
                        ? options.withParents()
                        : options))
        .thenApply(FileInfo::etag);
  }

  /** Returns whether a parent is missing. The caller may then create it. */
  CompletableFuture<Boolean> findMissing() {
    return findExistingDepth(path.getParent())
        .thenApply(
            depth -> {
              minExistingDepth = Math.min(minExistingDepth, depth);
              return depth < path.getParent().getNames().size();
            });
  }

  <T> CompletableFuture<T> removeAfterFailure(CompletableFuture<T> request) {
    return request.exceptionallyCompose(
        failure -> {
          var deletion = new ObjectDeletion(client, executor, minExistingDepth);
          deletion.addUnusedParents(path);
          return deletion.deleteAll().thenCompose(unused -> request);
        });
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
}
