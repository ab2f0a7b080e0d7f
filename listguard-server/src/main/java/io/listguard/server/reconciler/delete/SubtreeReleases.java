package io.listguard.server.reconciler.delete;

import io.listguard.server.bucket.proto.ReleasedVersions;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Rows;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects the objects that one transaction of a purge releases, so that those of many small
 * directories share a row, and later their claims and LIST requests. It takes only what ListGuard
 * has written in directories of its own, because the early deletes look the others up by key.
 */
final class SubtreeReleases {
  private final Map<String, Map<String, String>> etagsByDirectory =
      new TreeMap<>(Rows::compareText);
  private final Map<String, ReleasedVersions> versions = new HashMap<>();

  void addObject(String naturalKey, String etag, ReleasedVersions releasedVersions) {
    etagsByDirectory
        .computeIfAbsent(
            ReconcilerKeys.getParentPrefix(naturalKey), unused -> new LinkedHashMap<>())
        .put(naturalKey, etag);
    versions.put(naturalKey, releasedVersions);
  }

  void writeRows(Transaction transaction, WorkRecorder recorder, int partition) {
    // The DELETEs of a row share a deadline, so more directories join only while they run at once.
    int maxObjectCount =
        Math.min(
            ChangeBatch.MAX_ITEMS_PER_TRANSACTION, recorder.config().getInitialStoreRequests());
    for (List<Map<String, String>> directories :
        ChangeBatch.partitionByWeight(
            List.copyOf(etagsByDirectory.values()), Map::size, maxObjectCount)) {
      Map<String, String> etags = new LinkedHashMap<>();
      directories.forEach(etags::putAll);
      recorder.releaseObjects(transaction, partition, etags, versions);
    }
  }
}
