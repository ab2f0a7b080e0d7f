package io.listguard.gateway;

import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.ErrorCode;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;

/**
 * The deletes of one request, and those of the parents that they leave empty, because S3 clients
 * expect a prefix to disappear with its last object.
 *
 * <p>Invariant: a directory is tried once, after all deletes under it have ended.
 */
final class ObjectDeletion {
  private static final int MAX_CONCURRENT_WEIGHT = 512;

  /** A directory's delete is a two-phase commit. A file's delete has the weight 1. */
  private static final int DIRECTORY_WEIGHT = 8;

  private record Target(NamespacePath path, DeleteMode mode) {}

  private final ListGuardClient client;
  private final ConcurrencyLimiter limiter;
  private final NavigableMap<Integer, Map<Target, CompletableFuture<Void>>> resultsByDepth =
      new ConcurrentSkipListMap<>();

  ObjectDeletion(ListGuardClient client, Executor executor) {
    this.client = client;
    limiter = new ConcurrencyLimiter(executor, MAX_CONCURRENT_WEIGHT);
  }

  /** Returns the result that {@link #deleteAll} completes. A missing target is no failure. */
  CompletableFuture<Void> addTarget(NamespacePath path, DeleteMode mode) {
    return path.isRoot()
        ? CompletableFuture.completedFuture(null)
        : resultsByDepth
            .computeIfAbsent(path.getNames().size(), unused -> new ConcurrentHashMap<>())
            .computeIfAbsent(new Target(path, mode), unused -> new CompletableFuture<>());
  }

  /** The request has already taken effect, so the parent's failure does not fail it. */
  void addParent(NamespacePath removedPath) {
    var unused = addTarget(removedPath.getParent(), DeleteMode.EMPTY_DIRECTORY);
  }

  /** Completes normally once every target has its result. */
  CompletableFuture<Void> deleteAll() {
    return Futures.repeatWhile(
        () -> {
          var deepest = resultsByDepth.pollLastEntry();
          return deepest == null
              ? CompletableFuture.completedFuture(false)
              : Futures.runAll(deepest.getValue().entrySet(), this::startDelete)
                  .handle((unused, failure) -> true);
        });
  }

  private CompletableFuture<Void> startDelete(Map.Entry<Target, CompletableFuture<Void>> entry) {
    Target target = entry.getKey();
    int weight = target.mode() == DeleteMode.FILE ? 1 : DIRECTORY_WEIGHT;
    Futures.forward(
        GatewayErrors.translate(() -> limiter.run(weight, () -> deleteTarget(target))),
        entry.getValue());
    return entry.getValue();
  }

  private CompletableFuture<Void> deleteTarget(Target target) {
    return GatewayErrors.ignore(
            client
                .deleteAsync(target.path().toString(), target.mode())
                .thenApply(unused -> target.path()),
            ErrorCode.NOT_FOUND,
            ErrorCode.NOT_A_DIRECTORY,
            ErrorCode.IS_A_DIRECTORY,
            ErrorCode.DIRECTORY_NOT_EMPTY)
        .thenAccept(deleted -> deleted.ifPresent(this::addParent));
  }
}
