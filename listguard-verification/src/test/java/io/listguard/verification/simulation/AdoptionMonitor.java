package io.listguard.verification.simulation;

import io.listguard.common.SimulatedScheduler;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.transaction.Rows;
import io.listguard.server.transaction.Table;
import io.listguard.server.transaction.proto.Slot;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.Content;
import io.listguard.verification.history.Operation;
import io.listguard.verification.history.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Models an import's adoption of a foreign object as an exclusive put of its bytes at its key.
 *
 * <p>Invariant: an object is adopted at most once, and no sooner than a lag bound after a client
 * requested an import. Any other appearance has no operation, so it is not linearizable.
 */
final class AdoptionMonitor {
  private static final int CLIENT_ID = 2000;

  private final SimulatedScheduler world;
  private final SimulatedCluster<?> cluster;
  private final DirectProducer producer;
  private final Duration lag;
  private final Map<String, Call.Put> adoptablePutsByEtag = new HashMap<>();
  private final List<Operation> adoptions = new ArrayList<>();
  private long earliestScanNanos = Long.MAX_VALUE;

  AdoptionMonitor(Deployment deployment, DirectProducer producer, Duration lag) {
    world = deployment.world;
    cluster = deployment.cluster;
    this.producer = producer;
    this.lag = lag;
    cluster.getGroups().forEach(group -> group.addCommitListener(this::inspectBatch));
  }

  /** Writes a foreign object that no entry or tombstone of its own name hides from an import. */
  void writeAdoptableObject(String key) {
    Content content = producer.writeForeignObject(key);
    adoptablePutsByEtag.put(
        content.computeEtag(), new Call.Put("/" + key, content, /* overwrite= */ false));
  }

  void recordImportRequest() {
    earliestScanNanos = Math.min(earliestScanNanos, world.nanoTime() + lag.toNanos());
  }

  /** A running import could adopt an object whose direct delete the store does not show yet. */
  boolean mayStillAdopt() {
    return !adoptablePutsByEtag.isEmpty() && cluster.countRows(Table.IMPORT) > 0;
  }

  List<Operation> getAdoptions() {
    return adoptions;
  }

  private void inspectBatch(RowBatch batch) {
    if (world.nanoTime() <= earliestScanNanos) {
      return;
    }
    for (RowBatch.Write write : batch.getWrites()) {
      if (write instanceof RowBatch.Put row && Table.ENTRY.contains(row.key())) {
        String etag = Rows.parse(Slot.parser(), row.value()).getEntry().getFile().getEtag();
        Call.Put put = adoptablePutsByEtag.remove(etag);
        if (put != null) {
          adoptions.add(
              new Operation(
                  CLIENT_ID, earliestScanNanos, world.nanoTime(), put, new Result.Applied()));
          producer.markAdopted(put.path().substring(1));
        }
      }
    }
  }
}
