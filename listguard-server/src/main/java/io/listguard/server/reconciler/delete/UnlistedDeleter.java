package io.listguard.server.reconciler.delete;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.UnlistedDelete;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.StoreRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Completes a delete that is acknowledged even if its file is absent, as S3's is. The store's
 * listing may omit a new object that an earlier listing showed.
 */
public record UnlistedDeleter(
    NamespaceService namespace, RetainedTombstones retained, StoreClock clock) {
  /**
   * Returns true if the path has an entry to delete. Otherwise no earlier version will be shown.
   */
  public CompletableFuture<Boolean> deleteUnlisted(UnlistedDelete request) {
    return getLatestSecond()
        .thenCompose(second -> deleteUpTo(request, Math.min(second, request.getEpochSecond())));
  }

  public CompletableFuture<Long> getLatestSecond() {
    return clock.requirePreciseEstimate().thenApply(unused -> clock.estimateTime().latestSecond());
  }

  private CompletableFuture<Boolean> deleteUpTo(UnlistedDelete request, long second) {
    NamespacePath path = NamespacePath.parse(request.getPath());
    return namespace
        .getIndex()
        .takeTimestamp()
        .thenCompose(
            timestamp -> namespace.getOverlay().adoptUnlisted(path, request.getMarker(), timestamp))
        .thenCompose(
            location -> {
              if (location instanceof Location.Directory || location instanceof Location.File) {
                return completedFuture(true);
              }
              return request.getMarker()
                  ? completedFuture(false)
                  : hideEarlierVersions(path, location, second)
                      .thenCompose(unused -> namespace.getOverlay().fenceAdoptions(path));
            });
  }

  /**
   * HEAD lags too, after a cached 404 or a direct delete, and a tombstone may be hiding a direct
   * write for now. An object that nothing has identified is never deleted.
   */
  private CompletableFuture<Void> hideEarlierVersions(
      NamespacePath path, Location location, long second) {
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    if (location instanceof Location.Unindexed unindexed) {
      long cutoffSecond = unindexed.boundary().parent().getCutoffSecond();
      writes.add(
          retained.retainObjects(
              Map.of(
                  unindexed.key(),
                  cutoffSecond == StoreRecords.NO_CUTOFF
                      ? second
                      : Math.min(second, cutoffSecond))));
    }
    if (!(location instanceof Location.Unindexed unindexed
        && unindexed.key().equals(path.toKey()))) {
      writes.add(retained.retainAtPath(Map.of(path.toKey(), second)));
    }
    return Futures.runAll(writes, write -> write);
  }
}
