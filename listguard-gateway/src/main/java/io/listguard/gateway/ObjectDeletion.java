package io.listguard.gateway;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.s3api.S3Exception;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The deletes of one request, and those of the parents that they leave empty, because S3 clients
 * expect a prefix to disappear with its last object.
 *
 * <p>Invariant: a directory is tried once, after all deletes under it have ended. A request
 * succeeds only if it leaves no empty parent that it may delete. A parent is deleted only if the
 * index has recently removed the path from it, perhaps for an earlier attempt of the request that
 * stopped between two levels. Any other parent may be a directory marker, or have been created
 * again. A parent also stays if an S3 client or a direct writer wrote its marker.
 */
final class ObjectDeletion {
  private static final int MAX_CONCURRENT_WEIGHT = 512;

  /** A directory's delete is a two-phase commit. A file's delete has the weight 1. */
  private static final int DIRECTORY_WEIGHT = 2;

  private record Target(NamespacePath path, DeleteMode mode) {}

  private final ListGuardClient client;
  private final ConcurrencyLimiter limiter;
  private final NavigableMap<Integer, Map<Target, CompletableFuture<Void>>> resultsByDepth =
      new ConcurrentSkipListMap<>();
  private final Map<Target, RequestGuard> namedTargets = new ConcurrentHashMap<>();
  private final Multimap<Target, String> missingChildNames =
      Multimaps.synchronizedMultimap(LinkedHashMultimap.create());
  private final int keptDepth;
  private boolean requiresRemovedChild = true;
  private volatile @Nullable S3Exception parentFailure;

  /** A path with at most {@code keptDepth} components is never deleted. */
  ObjectDeletion(ListGuardClient client, Executor executor, int keptDepth) {
    this.keptDepth = keptDepth;
    this.client = client;
    limiter = new ConcurrencyLimiter(executor, MAX_CONCURRENT_WEIGHT);
  }

  /** Returns the result that {@link #deleteAll} completes. A missing target is no failure. */
  CompletableFuture<Void> addTarget(NamespacePath path, DeleteMode mode, RequestGuard guard) {
    var target = new Target(path, mode);
    namedTargets.put(target, guard);
    return getOrCreateResult(target);
  }

  private CompletableFuture<Void> getOrCreateResult(Target target) {
    int depth = target.path().getNames().size();
    return depth <= keptDepth
        ? CompletableFuture.completedFuture(null)
        : resultsByDepth
            .computeIfAbsent(depth, unused -> new ConcurrentHashMap<>())
            .computeIfAbsent(target, unused -> new CompletableFuture<>());
  }

  /** Deletes the parent of {@code removedPath} if it is empty, and so on towards the root. */
  void addParent(NamespacePath removedPath) {
    missingChildNames.put(
        new Target(removedPath.getParent(), DeleteMode.EMPTY_DIRECTORY), removedPath.getName());
    addDirectory(removedPath.getParent());
  }

  /**
   * Deletes the empty parents that were created for {@code path}, of which the deepest may be
   * missing.
   */
  void addUnusedParents(NamespacePath path) {
    requiresRemovedChild = false;
    addDirectory(path.getParent());
  }

  private void addDirectory(NamespacePath parent) {
    var target = new Target(parent, DeleteMode.EMPTY_DIRECTORY);
    Futures.addCallback(
        getOrCreateResult(target),
        unused -> {},
        failure -> {
          if (!(failure instanceof S3Exception e
              && e.getCode() == S3Exception.Code.ACCESS_DENIED)) {
            parentFailure =
                new S3Exception(
                    S3Exception.Code.INTERNAL_ERROR,
                    "Cannot remove the parent directory %s; repeat the request: %s"
                        .formatted(parent, failure.getMessage()));
          }
        });
  }

  /**
   * Completes once every target has its result. A parent's failure fails the whole request, because
   * S3 clients retry an HTTP 500, but not the error of one key.
   */
  CompletableFuture<Void> deleteAll() {
    return Futures.repeatWhile(
            () -> {
              var deepest = resultsByDepth.pollLastEntry();
              return deepest == null
                  ? CompletableFuture.completedFuture(false)
                  : Futures.runAll(deepest.getValue().entrySet(), this::startDelete)
                      .thenApply(unused -> true);
            })
        .thenRun(
            () -> {
              S3Exception failure = parentFailure;
              if (failure != null) {
                throw failure;
              }
            });
  }

  /** Completes normally, after the callbacks of the target's result have run. */
  private CompletableFuture<Boolean> startDelete(Map.Entry<Target, CompletableFuture<Void>> entry) {
    Target target = entry.getKey();
    int weight = target.mode() == DeleteMode.FILE ? 1 : DIRECTORY_WEIGHT;
    return GatewayErrors.translate(() -> limiter.run(weight, () -> deleteTarget(target)))
        .handle(
            (unused, failure) ->
                failure == null
                    ? entry.getValue().complete(null)
                    : entry.getValue().completeExceptionally(failure));
  }

  /**
   * A concurrent request may have deleted the last child, and left the directory for its marker,
   * after this request found that child. So the attempt that deletes the marker tries the directory
   * once more.
   */
  private CompletableFuture<Boolean> deleteMarker(NamespacePath path, RequestGuard guard) {
    String key = path.toKey() + "/";
    return guard.applyDelete(
        key,
        /* conditional= */ false,
        guarded ->
            deleteKey(key, guarded)
                .thenCompose(
                    deleted ->
                        deleted
                            ? GatewayErrors.ignore(
                                    guard
                                        .createFollowUpView(path)
                                        .deleteEmptiedDirectoryAsync(path.toString(), List.of())
                                        .thenApply(unused -> true),
                                    ErrorCode.NOT_FOUND,
                                    ErrorCode.CONCURRENT_CHANGE)
                                .thenApply(unused -> true)
                            : CompletableFuture.completedFuture(false)));
  }

  /** Returns whether {@code key} existed. Only the delete of a file is sure to change an entry. */
  private CompletableFuture<Boolean> deleteKey(String key, ListGuardClient guarded) {
    return guarded
        .deleteObjectAsync("/" + key)
        .thenCompose(
            deleted ->
                deleted && !key.endsWith("/")
                    ? CompletableFuture.completedFuture(true)
                    : client
                        .getGatewayClient()
                        .recordChange("/" + key, /* removed= */ true)
                        .exceptionally(GatewayErrors::throwAfterEffect)
                        .thenApply(unused -> deleted));
  }

  private CompletableFuture<Void> deleteTarget(Target target) {
    NamespacePath path = target.path();
    RequestGuard guard = namedTargets.get(target);
    CompletableFuture<Boolean> isMissing =
        guard != null
            ? (target.mode() == DeleteMode.FILE
                    ? guard.applyDelete(
                        path.toKey(),
                        /* conditional= */ false,
                        guarded -> deleteKey(path.toKey(), guarded))
                    : deleteMarker(path, guard))
                .thenApply(deleted -> !deleted)
            : GatewayErrors.isNotFound(
                client.deleteEmptiedDirectoryAsync(
                    path.toString(),
                    requiresRemovedChild ? missingChildNames.removeAll(target) : List.of()));
    return GatewayErrors.ignore(
            isMissing,
            ErrorCode.NOT_A_DIRECTORY,
            ErrorCode.IS_A_DIRECTORY,
            ErrorCode.DIRECTORY_NOT_EMPTY,
            ErrorCode.PRECONDITION_FAILED)
        .thenAccept(absent -> absent.ifPresent(unused -> addParent(path)));
  }
}
