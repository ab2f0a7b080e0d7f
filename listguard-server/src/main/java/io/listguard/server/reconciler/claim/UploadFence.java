package io.listguard.server.reconciler.claim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.write.ObjectWriter;
import io.listguard.server.index.coordinator.Index;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Ends the multipart uploads of unacknowledged copies. A completion has a body, so its deadline
 * does not bound it, but it fails once its upload has ended.
 *
 * <p>Invariant: such a claim is resolved only a visibility delay after its key was found to have no
 * upload. That also covers a completion that took effect just before. An acknowledged completion
 * has ended its upload, and the uploads of earlier attempts were fenced before it was sent.
 */
public record UploadFence(
    Scheduler scheduler,
    ReconcilerConfig config,
    Index index,
    ObjectStore store,
    ReconcilerKeys rowKeys,
    WorkRecorder recorder,
    StoreProbe probe,
    ReconcilerMonitor monitor,
    ConcurrencyLimiter directoryLimiter,
    ObjectWriter writer) {
  static boolean isRequired(Claim claim) {
    return claim.hasWrite() && !claim.getAcknowledged() && !claim.getFenced();
  }

  /** Aborts the uploads of the settled claim {@code rows}, and then moves their deadlines. */
  CompletableFuture<Void> fenceClaims(List<StoredRow> rows) {
    return Futures.runAll(
        rows,
        row -> directoryLimiter.run(() -> fenceRow(row)).exceptionally(monitor::reportFailure));
  }

  private CompletableFuture<Void> fenceRow(StoredRow row) {
    Map<String, Claim> claims = ClaimRows.parseClaims(row);
    return Futures.runAll(
            Maps.filterValues(claims, UploadFence::isRequired).keySet(), this::abortUploads)
        // StoreClock could return a reading from before the abort.
        .thenCompose(unused -> store.readClock())
        .thenComposeAsync(
            now -> {
              StoredRow fenced =
                  ClaimRows.createRow(
                      rowKeys, Maps.transformValues(claims, claim -> markFenced(claim, now)));
              var changes = new ChangeBatch(index);
              changes.add(
                  row,
                  transaction -> {
                    row.requireUnchanged(transaction);
                    fenced.put(transaction);
                  });
              return changes.commit();
            },
            scheduler);
  }

  /** Each key has its own listing, because MinIO lists uploads only for an exact key. */
  private CompletableFuture<Void> abortUploads(String key) {
    return probe
        .limiter()
        .run(
            () ->
                writer.abortUploads(
                    key, pending -> completedFuture(pending.upload().key().equals(key))));
  }

  private Claim markFenced(Claim claim, Instant now) {
    return claim.toBuilder()
        .setFenced(true)
        // The reading is rounded down.
        .setDeadlineEpochSecond(now.getEpochSecond() + 1)
        .setDueTimestamp(recorder.getDueTimestamp(config.getVisibilityDelay()))
        .build();
  }
}
