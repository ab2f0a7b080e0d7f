package io.listguard.server.reconciler.delete;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.protocol.wire.UnlistedDelete;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.namespace.DirectoryMode;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.ModeCache;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.ProtectedPaths;
import io.listguard.server.namespace.RetryTokens;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Completes a delete that is acknowledged even if its file is absent, as S3's is. The store's
 * listing may omit a new object that an earlier listing showed.
 */
public record UnlistedDeleter(
    NamespaceService namespace, RetainedTombstones retained, StoreClock clock, ModeCache modes) {
  /**
   * Returns true if the path has an entry to delete. Otherwise no earlier version will be shown.
   *
   * @param fromGateway whether the delete is subject to {@link ProtectedPaths#checkS3Delete}
   */
  public CompletableFuture<Boolean> deleteUnlisted(UnlistedDelete request, boolean fromGateway) {
    return getLatestSecond()
        .thenCompose(
            second ->
                new RetryTokens(namespace.getIndex())
                    .runUnlistedDelete(
                        request.getRetryToken(),
                        () ->
                            deleteUpTo(
                                request, Math.min(second, request.getEpochSecond()), fromGateway)));
  }

  /** Returns {@code response} with the return delay of {@code request}, which has found nothing. */
  public CompletableFuture<OverlayResponse.Builder> addReturnDelay(
      UnlistedDelete request, OverlayResponse.Builder response) {
    NamespacePath path = NamespacePath.parse(request.getPath());
    return request.getMarker()
        ? completedFuture(response)
        : modes
            .readTable()
            .thenCompose(
                table ->
                    table.getMode(path, clock.estimateTime()) == DirectoryMode.SHARED
                        ? isNearestDirectoryMerged(path, namespace.getIndex().getLatestTimestamp())
                        : completedFuture(false))
            .thenApply(
                merged -> {
                  StoreTime now = clock.estimateTime();
                  long delaySeconds =
                      now.getSecondsUntilAfter(
                          Math.min(request.getEpochSecond(), now.latestSecond()));
                  return merged && delaySeconds > 0
                      ? response
                          .setReturnDelaySeconds(delaySeconds)
                          .setReturnDelaySurplusMillis(now.elapsedMillis())
                      : response;
                });
  }

  private CompletableFuture<Boolean> isNearestDirectoryMerged(NamespacePath path, long timestamp) {
    return namespace
        .getPaths()
        .locate(path.getParent(), timestamp)
        .thenCompose(
            parent ->
                parent instanceof Location.Directory found
                    ? namespace
                        .getIndex()
                        .getDirectories()
                        .isMerged(found.directory().getId(), timestamp)
                    : isNearestDirectoryMerged(path.getParent(), timestamp));
  }

  public CompletableFuture<Long> getLatestSecond() {
    return clock.requirePreciseEstimate().thenApply(unused -> clock.estimateTime().latestSecond());
  }

  private CompletableFuture<Boolean> deleteUpTo(
      UnlistedDelete request, long second, boolean fromGateway) {
    NamespacePath path = NamespacePath.parse(request.getPath());
    return namespace
        .getIndex()
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                fromGateway
                    ? namespace
                        .getProtectedPaths()
                        .checkS3Delete(path, timestamp)
                        .thenCompose(
                            unused ->
                                adoptOrHide(
                                    path,
                                    request.getMarker(),
                                    second,
                                    timestamp,
                                    transaction ->
                                        ProtectedPaths.requireUnchanged(transaction, timestamp)))
                    : adoptOrHide(path, request.getMarker(), second, timestamp, transaction -> {}));
  }

  private CompletableFuture<Boolean> adoptOrHide(
      NamespacePath path,
      boolean marker,
      long second,
      long timestamp,
      Consumer<Transaction> precondition) {
    return namespace
        .getOverlay()
        .adoptUnlisted(path, marker, timestamp)
        .thenCompose(
            location -> {
              if (location instanceof Location.Directory && !marker) {
                // An object with the directory's name could show once the directory is removed.
                return hideEarlierVersions(path, location, second, precondition)
                    .thenApply(unused -> true);
              }
              if (location instanceof Location.Directory || location instanceof Location.File) {
                return completedFuture(true);
              }
              return marker
                  ? completedFuture(false)
                  : hideEarlierVersions(path, location, second, precondition)
                      .thenCompose(unused -> namespace.getOverlay().fenceAdoptions(path));
            });
  }

  /**
   * HEAD lags too, after a cached 404 or a direct delete, and a tombstone may be hiding a direct
   * write for now. An object that nothing has identified is never deleted.
   */
  private CompletableFuture<Void> hideEarlierVersions(
      NamespacePath path, Location location, long second, Consumer<Transaction> precondition) {
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    if (location instanceof Location.Unindexed unindexed) {
      long cutoffSecond = unindexed.boundary().parent().getCutoffSecond();
      writes.add(
          retained.retainObjects(
              Map.of(
                  unindexed.key(),
                  cutoffSecond == StoreRecords.NO_CUTOFF ? second : Math.min(second, cutoffSecond)),
              precondition));
    }
    if (!(location instanceof Location.Unindexed unindexed
        && unindexed.key().equals(path.toKey()))) {
      writes.add(retained.retainAtPath(Map.of(path.toKey(), second), precondition));
    }
    return Futures.runAll(writes, write -> write);
  }
}
