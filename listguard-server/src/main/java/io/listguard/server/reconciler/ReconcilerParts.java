package io.listguard.server.reconciler;

import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.HiddenObjectFinder;
import io.listguard.server.bucket.read.HiddenObjectRegistry;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.history.HistorySweeper;
import io.listguard.server.importer.DirectChanges;
import io.listguard.server.importer.ImportScanner;
import io.listguard.server.importer.Importer;
import io.listguard.server.importer.ModeEditor;
import io.listguard.server.importer.SubtreeImporter;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.inspection.BacklogSampler;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.ownership.BucketOwnership;
import io.listguard.server.ownership.OwnershipObjects;
import io.listguard.server.upload.LeaseService;
import io.listguard.server.upload.UnownedObjectFinder;
import java.util.function.IntPredicate;

/** The objects that a node's {@link ReconcilerWorkers} and {@link OverlayService} share. */
final class ReconcilerParts {
  private static final int MAX_CONCURRENT_DIRECTORIES = 1024;

  final Scheduler scheduler;
  final ReconcilerConfig config;
  final ReconcilerListener listener;
  final NamespaceService namespace;
  final Index index;
  final ObjectStore store;
  final ReconcilerKeys rowKeys;
  final WorkRecorder recorder;
  final RowFinder rowFinder;
  final DirectoryViewReader views;
  final StoreProbe probe;
  final StoreClock clock;
  final ReconcilerMonitor monitor;
  final RetainedTombstones retainedTombstones;
  final StoreFilter filter;
  final HiddenObjectRegistry hiddenObjects;
  final DirectChanges directChanges;
  final ConcurrencyLimiter directoryLimiter;
  final IntPredicate isLeader;
  final LeaseService leases;
  final BucketOwnership ownership;
  final BacklogSampler sampler;
  final UnownedObjectFinder unownedObjects;
  final Importer importer;
  final ModeEditor modeEditor;
  final HistorySweeper historySweeper;

  ReconcilerParts(ReconcilerListener listener, NamespaceService namespace, IntPredicate isLeader) {
    this.namespace = namespace;
    this.listener = listener;
    recorder = listener.recorder;
    scheduler = recorder.scheduler();
    config = recorder.config();
    index = recorder.index();
    rowKeys = recorder.rowKeys();
    rowFinder = listener.rows;
    probe = listener.probe;
    store = probe.store();
    clock = listener.clock;
    monitor = listener.monitor;
    retainedTombstones = listener.retained;
    filter = listener.filter;
    views = new DirectoryViewReader(scheduler, namespace);
    hiddenObjects =
        new HiddenObjectRegistry(
            index,
            rowFinder,
            new HiddenObjectFinder(namespace, rowFinder, probe),
            probe.listedKeyBuffer(),
            monitor);
    directChanges =
        new DirectChanges(config, index, rowKeys, recorder, probe, clock, monitor, filter);
    directoryLimiter = new ConcurrencyLimiter(scheduler, MAX_CONCURRENT_DIRECTORIES);
    this.isLeader = isLeader;
    leases = listener.leases;
    unownedObjects =
        new UnownedObjectFinder(
            index, rowKeys, rowFinder, views, leases, new StagingKeys(config.incarnation()));
    sampler = new BacklogSampler(scheduler, namespace, index, rowKeys, rowFinder, views);
    ownership =
        new BucketOwnership(
            scheduler,
            config,
            index,
            rowFinder,
            monitor,
            new OwnershipObjects(scheduler, config, store, probe));
    var adoptionLimiter = new ConcurrencyLimiter(scheduler, config.maxImportEntries());
    var importScanner =
        new ImportScanner(
            scheduler,
            namespace,
            index,
            rowKeys,
            recorder,
            rowFinder,
            probe,
            clock,
            monitor,
            retainedTombstones,
            filter,
            hiddenObjects,
            adoptionLimiter);
    importer =
        new Importer(
            scheduler,
            config,
            namespace,
            index,
            store,
            rowFinder,
            views,
            retainedTombstones,
            importScanner,
            new SubtreeImporter(importScanner, config),
            directChanges,
            listener.modes);
    modeEditor = new ModeEditor(config, namespace, listener.modes, clock);
    historySweeper = new HistorySweeper(namespace, listener, rowFinder, clock);
  }
}
