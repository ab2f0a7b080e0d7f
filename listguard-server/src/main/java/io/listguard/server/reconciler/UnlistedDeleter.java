package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.UnlistedDelete;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.StoreRecords;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Completes a delete that is acknowledged even if its file is absent, as S3's is. The store's
 * listing may omit a new object that an earlier listing showed.
 */
record UnlistedDeleter(NamespaceService namespace, RetainedTombstones retained, StoreClock clock) {
  /**
   * Returns true if the path has an entry to delete. Otherwise no earlier version will be shown.
   */
  CompletableFuture<Boolean> deleteUnlisted(UnlistedDelete request) {
    NamespacePath path = NamespacePath.parse(request.getPath());
    long second = clock.estimateTime().latestSecond();
    return namespace
        .getIndex()
        .takeTimestamp()
        .thenCompose(
            timestamp -> namespace.getOverlay().adoptUnlisted(path, request.getMarker(), timestamp))
        .thenCompose(
            location -> {
              if (!(location instanceof Location.Unindexed unindexed)) {
                return completedFuture(!(location instanceof Location.Absent));
              }
              // HEAD lags too, after a cached 404 or a direct delete. An object that it did not
              // identify is never deleted.
              long cutoffSecond = unindexed.boundary().parent().cutoffSecond();
              return request.getMarker()
                  ? completedFuture(false)
                  : retained
                      .retainObjects(
                          Map.of(
                              unindexed.key(),
                              cutoffSecond == StoreRecords.NO_CUTOFF
                                  ? second
                                  : Math.min(second, cutoffSecond)))
                      .thenApply(unused -> false);
            });
  }
}
