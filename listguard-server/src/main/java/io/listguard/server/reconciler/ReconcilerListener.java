package io.listguard.server.reconciler;

import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.Rename;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.marker.MarkerFinder;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.ListedKeyBuffer;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.ReleaseRows;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.SlotOwnedKeys;
import io.listguard.server.importer.FirstUseImporter;
import io.listguard.server.importer.RenamedImports;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.DeleteDeadline;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.ModeCache;
import io.listguard.server.namespace.ModeTable;
import io.listguard.server.namespace.NamespaceChange;
import io.listguard.server.namespace.NamespaceListener;
import io.listguard.server.namespace.PathResolver;
import io.listguard.server.namespace.Position;
import io.listguard.server.namespace.StoreTime;
import io.listguard.server.namespace.StoreView;
import io.listguard.server.reconciler.copy.RenamedSourceCopier;
import io.listguard.server.reconciler.delete.EarlyDeleteBatcher;
import io.listguard.server.storage.Row;
import io.listguard.server.upload.LeaseService;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The part of the reconciler that runs inside the requests of clients. */
public final class ReconcilerListener implements NamespaceListener {
  final WorkRecorder recorder;
  final LeaseService leases;
  final RowFinder rows;
  final StoreProbe probe;
  final StoreClock clock;
  final ReconcilerMonitor monitor;
  final RetainedTombstones retained;
  final StoreFilter filter;
  final ModeCache modes;
  final WaitRecorder waits;

  /** Null until the reconciler has started. */
  volatile @Nullable EarlyDeleteBatcher deleter;

  volatile @Nullable RenamedSourceCopier copier;
  volatile @Nullable FirstUseImporter firstUseImporter;

  /** {@code store} should retry transient failures for a few seconds. */
  public ReconcilerListener(
      Scheduler scheduler,
      Index index,
      ObjectStore store,
      ReconcilerConfig config,
      MeterRegistry metrics) {
    var rowKeys = new ReconcilerKeys(index.getPartitionCount());
    var listedKeyBuffer = new ListedKeyBuffer();
    recorder = new WorkRecorder(scheduler, index, rowKeys, config);
    leases = new LeaseService(scheduler, index, config);
    rows = new RowFinder(scheduler, index, rowKeys);
    probe =
        new StoreProbe(
            scheduler,
            store,
            new ConcurrencyLimiter(scheduler, config.getInitialStoreRequests()),
            listedKeyBuffer);
    clock = new StoreClock(scheduler, store, config);
    monitor = new ReconcilerMonitor(scheduler, metrics);
    retained = new RetainedTombstones(index, rows);
    modes = new ModeCache(index);
    filter = new StoreFilter(scheduler, store, retained, monitor, listedKeyBuffer, modes);
    waits = new WaitRecorder(scheduler);
  }

  @Override
  public CompletableFuture<Void> checkUpload(
      Transaction transaction,
      Position position,
      FileEntry file,
      String principal,
      long timestamp) {
    return leases.checkUpload(transaction, position, file.getObjectKey(), principal, timestamp);
  }

  @Override
  public CompletableFuture<Optional<Long>> checkBoundUpload(
      Layout layout, String name, String objectKey, String principal, long timestamp) {
    return leases.checkBoundUpload(layout, name, objectKey, principal, timestamp);
  }

  @Override
  public void recordBoundUpload(Transaction transaction, SlotKey slot, String objectKey) {
    LeaseService.recordBoundUpload(transaction, slot, objectKey);
  }

  @Override
  public Entry detachEntry(Transaction transaction, SlotKey source, Entry entry) {
    return SlotOwnedKeys.detachEntry(transaction, source, entry);
  }

  @Override
  public boolean hasPreciseStoreTime() {
    return clock.isPrecise();
  }

  @Override
  public List<Row> mergeReleases(List<Row> releases) {
    return ReleaseRows.mergeSiblings(recorder.rowKeys(), releases);
  }

  @Override
  public void recordChange(Transaction transaction, NamespaceChange change) {
    recorder.recordChange(transaction, change);
  }

  @Override
  public CompletableFuture<Void> moveImports(
      Transaction transaction, Collection<NamespaceChange.Moved> moves, PathResolver paths) {
    return new RenamedImports(recorder, retained, paths, moves).moveImports(transaction);
  }

  @Override
  public StoreTime estimateStoreTime() {
    return clock.estimateTime();
  }

  @Override
  public CompletableFuture<ListPage> filterPage(
      ListPage page, long cutoffSecond, long since, long snapshotTimestamp) {
    ListedKeyBuffer.findHiddenKeyCandidates(page)
        .forEach(probe.listedKeyBuffer()::addHiddenKeyCandidate);
    return filter.withSnapshot(snapshotTimestamp).withModes().filterPage(page, cutoffSecond, since);
  }

  @Override
  public void recordListing(String prefix, boolean byMutation) {
    FirstUseImporter started = firstUseImporter;
    if (started != null) {
      Periodic.ignoreResult(
          modes
              .readTable()
              .thenAccept(
                  table ->
                      started.recordUse(
                          ReconcilerKeys.getParentPrefix(prefix), table, byMutation)));
    }
  }

  @Override
  public void recordTreeListing(NamespacePath path) {
    FirstUseImporter started = firstUseImporter;
    if (started != null) {
      Periodic.ignoreResult(
          modes.readTable().thenAccept(table -> started.recordTreeUse(path, table)));
    }
  }

  @Override
  public CompletableFuture<ModeTable> readModes() {
    return modes.readTable();
  }

  @Override
  public void recordWait(NamespacePath path, Duration duration) {
    waits.recordWait(path, duration);
  }

  @Override
  public CompletableFuture<Boolean> hasProtectedMarker(
      IndexedDirectory directory, Removal.Kind kind, long timestamp) {
    return Futures.recover(
        new MarkerFinder(
                rows, probe, filter.withSnapshot(timestamp).withPresentDirectory(directory.getId()))
            .findMarkers(directory, timestamp)
            .thenApply(
                markers ->
                    markers.stream().anyMatch(marker -> MarkerFinder.isProtected(marker, kind))),
        ObjectStoreException.class,
        failure -> CompletableFuture.failedFuture(StoreView.toRequestException(failure)));
  }

  @Override
  public CompletableFuture<Boolean> hasRemovedMarker(long directoryId, long timestamp) {
    return rows.findRows(List.of(directoryId), rows.rowKeys()::locateRemovedMarker)
        .thenApply(
            found ->
                found.values().stream()
                    .anyMatch(
                        row -> RetainedTombstones.parse(row).getCreatedTimestamp() > timestamp));
  }

  @Override
  public CompletableFuture<DeleteDeadline> finishDeletes(
      List<Delete> deletes, long cutoffSecond, Duration timeout) {
    EarlyDeleteBatcher started = deleter;
    return started == null
        ? CompletableFuture.completedFuture(DeleteDeadline.NONE)
        : started.deleteObjects(deletes, cutoffSecond, timeout);
  }

  @Override
  public CompletableFuture<Long> finishRenames(List<Rename> renames, Duration timeout) {
    RenamedSourceCopier started = copier;
    return started == null
        ? CompletableFuture.completedFuture(0L)
        : started.copySources(renames, timeout);
  }
}
