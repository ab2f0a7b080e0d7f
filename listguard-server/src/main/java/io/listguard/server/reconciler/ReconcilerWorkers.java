package io.listguard.server.reconciler;

import io.listguard.common.ConcurrencyLimiter;
import io.listguard.server.bucket.queue.SubtreeWalker;
import io.listguard.server.bucket.queue.WorkQueue;
import io.listguard.server.bucket.queue.WorkScanner;
import io.listguard.server.bucket.rows.CopyOrigin;
import io.listguard.server.bucket.rows.FallbackCopies;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.rows.SubtreeViewReader;
import io.listguard.server.bucket.write.ClaimSender;
import io.listguard.server.bucket.write.ObjectWriter;
import io.listguard.server.bucket.write.TagCountProbe;
import io.listguard.server.importer.FirstUseImporter;
import io.listguard.server.reconciler.claim.ClaimDecider;
import io.listguard.server.reconciler.claim.ClaimFinisher;
import io.listguard.server.reconciler.claim.ClaimResolver;
import io.listguard.server.reconciler.claim.CopyChecker;
import io.listguard.server.reconciler.claim.FallbackRetention;
import io.listguard.server.reconciler.claim.ObjectClassifier;
import io.listguard.server.reconciler.claim.SubtreeClaimFinisher;
import io.listguard.server.reconciler.claim.UploadFence;
import io.listguard.server.reconciler.copy.DirectoryMarkerReconciler;
import io.listguard.server.reconciler.copy.FallbackCopier;
import io.listguard.server.reconciler.copy.MovedDirectoryWalker;
import io.listguard.server.reconciler.copy.PageRelocator;
import io.listguard.server.reconciler.copy.Relocator;
import io.listguard.server.reconciler.copy.RenamedSourceCopier;
import io.listguard.server.reconciler.delete.AdoptedObjectDeleter;
import io.listguard.server.reconciler.delete.DeletedFileCopier;
import io.listguard.server.reconciler.delete.DeletedSubtreeReader;
import io.listguard.server.reconciler.delete.DeletedSubtreeScanner;
import io.listguard.server.reconciler.delete.DirectoryPurger;
import io.listguard.server.reconciler.delete.EarlyDeleteBatcher;
import io.listguard.server.reconciler.prune.Pruner;
import io.listguard.server.reconciler.prune.RetainedTombstoneSweeper;
import io.listguard.server.upload.StagingCollector;
import io.listguard.server.upload.StagingDeleter;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Creates the handler of each work queue, and runs them until {@code closed} completes. */
record ReconcilerWorkers(ReconcilerParts parts, CompletableFuture<Void> closed) {
  private static final int MAX_CONCURRENT_SCANS = 16;

  void start() {
    var scanLimiter = new ConcurrencyLimiter(parts.scheduler, MAX_CONCURRENT_SCANS);
    var tagCounts =
        new TagCountProbe(
            parts.store,
            () ->
                new StagingKeys(parts.config.incarnation())
                    .createUnleasedKey(new CopyOrigin(0), parts.scheduler.getRandom()),
            () -> parts.ownership.limitDeadline(null));
    var writer =
        new ObjectWriter(
            parts.scheduler,
            parts.store,
            parts.ownership::limitDeadline,
            parts.config.maxSingleCopyBytes(),
            parts.config.assumesNoKmsContext(),
            tagCounts::needsTagRead);
    var sender = createClaimSender(writer);
    // Its sender has its own permits, so that no client waits behind the backlog.
    var fallbackCopier =
        new FallbackCopier(
            parts.scheduler,
            parts.config,
            new FallbackCopies(parts.rowFinder),
            parts.probe,
            parts.clock,
            parts.monitor,
            createClaimSender(writer));
    parts.listener.firstUseImporter =
        new FirstUseImporter(parts.scheduler, parts.config, parts.importer);
    parts.listener.copier =
        new RenamedSourceCopier(
            parts.recorder,
            parts.namespace,
            parts.views,
            parts.ownership,
            parts.monitor,
            fallbackCopier);
    var earlyDeleter =
        new AdoptedObjectDeleter(
            parts.recorder,
            parts.rowFinder,
            parts.ownership,
            parts.monitor,
            parts.clock,
            new DeletedSubtreeScanner(parts.recorder, parts.namespace, parts.rowFinder),
            new DeletedFileCopier(fallbackCopier),
            createClaimSender(writer));
    parts.listener.deleter = new EarlyDeleteBatcher(parts.scheduler, earlyDeleter);
    ClaimResolver claims = createClaimResolver(sender, writer);
    var staging =
        new StagingCollector(
            parts.scheduler,
            parts.config,
            parts.index,
            parts.recorder,
            parts.rowFinder,
            parts.unownedObjects,
            parts.probe,
            parts.monitor,
            scanLimiter,
            parts.leases,
            writer,
            new StagingDeleter(parts.scheduler, parts.store, parts.ownership::limitDeadline),
            new StagingKeys(parts.config.incarnation()));
    var relocator =
        new Relocator(
            parts.scheduler,
            parts.config,
            parts.index,
            parts.recorder,
            parts.rowFinder,
            parts.views,
            parts.probe,
            parts.clock,
            parts.directChanges,
            sender);
    var markers =
        new DirectoryMarkerReconciler(
            parts.scheduler,
            parts.config,
            parts.namespace,
            parts.index,
            parts.recorder,
            parts.rowFinder,
            parts.probe,
            sender);
    var moves =
        new SubtreeWalker(
            parts.scheduler,
            parts.config,
            parts.rowFinder,
            parts.monitor,
            new MovedDirectoryWalker(
                parts.scheduler,
                parts.config,
                parts.index,
                parts.recorder,
                parts.rowFinder,
                parts.views,
                new PageRelocator(relocator, markers)));
    var purges =
        new SubtreeWalker(
            parts.scheduler,
            parts.config,
            parts.rowFinder,
            parts.monitor,
            new DirectoryPurger(
                parts.index,
                parts.rowKeys,
                parts.recorder,
                parts.rowFinder,
                parts.retainedTombstones,
                parts.views,
                new DeletedSubtreeReader(parts.recorder, parts.rowFinder)));
    var slots =
        new SlotTaskRunner(
            parts.scheduler,
            parts.index,
            parts.recorder,
            parts.views,
            parts.directoryLimiter,
            relocator,
            new Pruner(
                parts.recorder,
                parts.rowFinder,
                parts.probe,
                parts.clock,
                parts.monitor,
                parts.retainedTombstones,
                parts.filter),
            markers,
            parts.directChanges);
    WorkScanner.Handler deleteReleased =
        rows -> {
          Predicate<StoredRow> isStaged =
              row -> StagingKeys.isStagingKey(ReconcilerKeys.getObjectKey(row));
          return CompletableFuture.allOf(
              staging.deleteReleased(rows.stream().filter(isStaged).toList()),
              claims.claimReleased(rows.stream().filter(isStaged.negate()).toList()));
        };
    var periodic =
        new ReconcilerScheduler(
            parts.scheduler,
            parts.config,
            parts.index,
            parts.rowKeys,
            parts.rowFinder,
            parts.clock,
            parts.monitor,
            parts.hiddenObjects,
            parts.ownership,
            parts.isLeader,
            closed);
    Map<WorkQueue, WorkScanner.Handler> handlers = new EnumMap<>(WorkQueue.class);
    handlers.put(WorkQueue.PREFIX_LOCKS, parts.importer.createHandler(periodic::leadsPartition));
    handlers.put(WorkQueue.IMPORTS, parts.importer.createHandler(periodic::leadsPartition));
    handlers.put(WorkQueue.MOVED_DIRECTORIES, moves::startTasks);
    handlers.put(WorkQueue.DELETED_DIRECTORIES, purges::startTasks);
    handlers.put(WorkQueue.SLOT_TASKS, slots::runTasks);
    handlers.put(WorkQueue.CLAIMS, claims::resolveClaims);
    handlers.put(WorkQueue.RELEASED_OBJECTS, deleteReleased);
    handlers.put(WorkQueue.UPLOAD_LEASES, staging::revokeLeases);
    periodic.startHistorySweeps(parts.historySweeper);
    periodic.start(
        handlers,
        staging,
        new RetainedTombstoneSweeper(
            parts.retainedTombstones,
            parts.probe,
            parts.filter,
            parts.config.tombstoneRetention()));
  }

  private ClaimSender createClaimSender(ObjectWriter writer) {
    return new ClaimSender(
        parts.scheduler,
        parts.config,
        parts.index,
        parts.rowKeys,
        parts.recorder,
        parts.clock,
        parts.monitor,
        writer,
        parts.listener.modes,
        parts.store::getRetryCount);
  }

  private ClaimResolver createClaimResolver(ClaimSender sender, ObjectWriter writer) {
    var classifier = new ObjectClassifier(parts.config, parts.probe);
    var decider =
        new ClaimDecider(
            parts.scheduler,
            parts.config,
            parts.index,
            parts.recorder,
            parts.rowFinder,
            parts.views,
            parts.clock,
            parts.monitor,
            parts.directChanges,
            sender,
            new CopyChecker(parts.scheduler, parts.config, parts.recorder, parts.probe, writer),
            new FallbackRetention(
                parts.config, parts.namespace, parts.rowFinder, parts.views, parts.clock),
            classifier,
            new ClaimFinisher(parts.rowKeys, parts.recorder, parts.retainedTombstones, classifier));
    return new ClaimResolver(
        parts.scheduler,
        parts.config,
        parts.recorder,
        parts.probe,
        parts.clock,
        parts.directoryLimiter,
        new UploadFence(
            parts.scheduler,
            parts.config,
            parts.index,
            parts.store,
            parts.rowKeys,
            parts.recorder,
            parts.probe,
            parts.monitor,
            parts.directoryLimiter,
            writer),
        classifier,
        decider,
        new SubtreeClaimFinisher(new SubtreeViewReader(parts.namespace), decider));
  }
}
