package io.listguard.gateway;

import io.listguard.client.CreateOptions;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.client.StagedObject;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.ErrorCode;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/** The parents that one request creates for a path, and removes again if it fails. */
final class MissingParents {
  private final ListGuardClient client;
  private final NamespacePath path;
  private final NavigableMap<Integer, Long> createdIdsByDepth = new ConcurrentSkipListMap<>();

  /** {@code client} must have no guard, because the removal may follow a disconnect. */
  MissingParents(ListGuardClient client, NamespacePath path) {
    this.client = client;
    this.path = path;
  }

  /** Passes {@code write} a view of {@code guarded}, through which it may create the parents. */
  <T> CompletableFuture<T> runWrite(
      ListGuardClient guarded, Function<ListGuardClient, CompletableFuture<T>> write) {
    CompletableFuture<T> result =
        write.apply(
            guarded.createObservedView(
                (directory, id) -> createdIdsByDepth.put(directory.getNames().size(), id)));
    return result.exceptionallyCompose(
        failure ->
            Futures.repeatWhile(this::removeDeepest)
                .exceptionally(GatewayErrors::throwAfterEffect)
                .thenCompose(unused -> result));
  }

  /** Commits {@code object} through {@code guarded}, and returns the file's ETag. */
  CompletableFuture<String> commitFile(
      ListGuardClient guarded, StagedObject object, CreateOptions options) {
    // A file with an expected ETag has its parents.
    return runWrite(
            guarded,
            view ->
                view.commitStagedAsync(
                    path.toString(),
                    object,
                    options.expectedEtag() == null ? options.withParents() : options))
        .thenApply(FileInfo::etag);
  }

  /** Returns false if no created directory is left. One that another call has used stays. */
  private CompletableFuture<Boolean> removeDeepest() {
    Map.Entry<Integer, Long> deepest = createdIdsByDepth.pollLastEntry();
    if (deepest == null) {
      return CompletableFuture.completedFuture(false);
    }
    return GatewayErrors.ignore(
            client
                .getGatewayClient()
                .deleteUnusedDirectory(path.getAncestor(deepest.getKey()), deepest.getValue())
                .thenApply(unused -> true),
            ErrorCode.NOT_FOUND,
            ErrorCode.NOT_A_DIRECTORY,
            ErrorCode.DIRECTORY_NOT_EMPTY,
            ErrorCode.PRECONDITION_FAILED,
            ErrorCode.PERMISSION_DENIED)
        .thenApply(unused -> true);
  }
}
