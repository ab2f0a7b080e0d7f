package io.listguard.server.reconciler;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.protocol.wire.WorkSurvey;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.namespace.DirectoryMode;
import io.listguard.server.namespace.ModeTable;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.ownership.BucketTakeover;
import io.listguard.server.ownership.OwnershipObjects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/**
 * Makes the bucket converge to the namespace, and answers overlay requests. It keeps no state but
 * its rows in the index, so any node continues the work of any other.
 *
 * <p>Invariant: an object that an entry, marker, release or claim refers to has an ownership row,
 * and belongs to exactly one of them. It passes from one to the next in a single transaction.
 */
public final class Reconciler implements AutoCloseable {
  private final ReconcilerParts parts;
  private final OverlayService overlay;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  /**
   * Creates the reconciler of one node.
   *
   * @param listener the listener of {@code namespace}
   * @param isLeader whether this node leads a partition
   */
  public Reconciler(
      ReconcilerListener listener, NamespaceService namespace, IntPredicate isLeader) {
    parts = new ReconcilerParts(listener, namespace, isLeader);
    overlay = new OverlayService(parts);
  }

  public void start() {
    new ReconcilerWorkers(parts, closed).start();
  }

  /** {@code observer} gets some acknowledged changes: the key, and whether it now has an object. */
  public void setStoreChangeObserver(BiConsumer<String, Boolean> observer) {
    parts.monitor.setStoreChangeObserver(observer);
  }

  /** The result covers the whole cluster, and may take seconds. */
  public CompletableFuture<WorkSurvey> getSurvey() {
    return parts.sampler.getSurvey();
  }

  public BackupSupport getBackupSupport() {
    return new BackupSupport(
        parts.index,
        parts.rowKeys,
        parts.recorder,
        new BucketTakeover(
            parts.config,
            parts.index,
            parts.store,
            parts.ownership,
            new OwnershipObjects(parts.scheduler, parts.config, parts.store, parts.probe)),
        new BackupRows(
            parts.config,
            parts.index,
            parts.store,
            parts.rowKeys,
            parts.rowFinder,
            parts.probe,
            parts.clock,
            parts.retainedTombstones),
        parts.modeEditor);
  }

  /** Fails if another cluster may guard the bucket, or a restore is unfinished. */
  public CompletableFuture<Void> checkBucketOwnership() {
    return parts.ownership.requireNoConflict();
  }

  /**
   * Fails unless this node knows the store's time well enough to date a delete, rename or
   * overwrite.
   */
  public CompletableFuture<Void> checkStoreClock() {
    return parts.clock.requirePreciseEstimate();
  }

  /** Adds this node's share of the backlog, and its warnings. */
  public void fillStatus(NodeStatus.Builder status) {
    parts.monitor.fillStatus(status);
    // A node that no longer has callers there learns of an adoption for its next status.
    Periodic.ignoreResult(parts.listener.modes.readTable());
    ModeTable modes = parts.listener.modes.getLastTable();
    status
        .getReconcilerBuilder()
        .addAllCallerWaits(
            parts.listener.waits.listWaits(
                path ->
                    modes.getMode(path, parts.clock.estimateTime()) == DirectoryMode.EXCLUSIVE));
    parts.historySweeper.fillStatus(status.getReconcilerBuilder());
    parts.ownership.fillStatus(status);
  }

  /** Handles a request of a caller that is no gateway. */
  public CompletableFuture<OverlayResponse> handleRequest(
      OverlayRequest request, String principal) {
    return handleRequest(request, principal, /* fromGateway= */ false);
  }

  /** Every request is idempotent. The future fails with a {@link RequestException}. */
  public CompletableFuture<OverlayResponse> handleRequest(
      OverlayRequest request, String principal, boolean fromGateway) {
    return overlay.handleRequest(request, principal, fromGateway);
  }

  @Override
  public void close() {
    closed.complete(null);
  }
}
