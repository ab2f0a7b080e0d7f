package io.listguard.server.reconciler;

import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.protocol.wire.WorkSurvey;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.SubtreeWalker;
import io.listguard.server.bucket.queue.WorkQueue;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.queue.WorkScanner;
import io.listguard.server.bucket.read.HiddenObjectFinder;
import io.listguard.server.bucket.read.HiddenObjectRegistry;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.CopyOrigin;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.FallbackCopies;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.rows.SubtreeViewReader;
import io.listguard.server.bucket.write.ClaimSender;
import io.listguard.server.bucket.write.ObjectWriter;
import io.listguard.server.bucket.write.TagCountProbe;
import io.listguard.server.history.HistoryService;
import io.listguard.server.history.HistorySweeper;
import io.listguard.server.importer.DirectChanges;
import io.listguard.server.importer.FallbackFinder;
import io.listguard.server.importer.FirstUseImporter;
import io.listguard.server.importer.ImportScanner;
import io.listguard.server.importer.Importer;
import io.listguard.server.importer.MissingObjectChecker;
import io.listguard.server.importer.ModeEditor;
import io.listguard.server.importer.SubtreeImporter;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.SnapshotPinner;
import io.listguard.server.inspection.BacklogCounter;
import io.listguard.server.inspection.BacklogSampler;
import io.listguard.server.inspection.DisplacedObjectFinder;
import io.listguard.server.inspection.Explainer;
import io.listguard.server.inspection.PageChecker;
import io.listguard.server.namespace.DirectoryMode;
import io.listguard.server.namespace.ModeTable;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.StoreView;
import io.listguard.server.ownership.BucketOwnership;
import io.listguard.server.ownership.BucketTakeover;
import io.listguard.server.ownership.OwnershipObjects;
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
import io.listguard.server.reconciler.delete.UnlistedDeleter;
import io.listguard.server.reconciler.prune.Pruner;
import io.listguard.server.reconciler.prune.RetainedTombstoneSweeper;
import io.listguard.server.upload.LeaseService;
import io.listguard.server.upload.StagingCollector;
import io.listguard.server.upload.StagingDeleter;
import io.listguard.server.upload.UnownedObjectFinder;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Makes the bucket converge to the namespace, and answers overlay requests. It keeps no state but
 * its rows in the index, so any node continues the work of any other.
 *
 * <p>Invariant: an object that an entry, marker, release or claim refers to has an ownership row,
 * and belongs to exactly one of them. It passes from one to the next in a single transaction.
 */
public final class Reconciler implements AutoCloseable {
  private static final int MAX_CONCURRENT_DIRECTORIES = 1024;
  private static final int MAX_CONCURRENT_SCANS = 16;

  private final Scheduler scheduler;
  private final ReconcilerConfig config;
  private final ReconcilerListener listener;
  private final NamespaceService namespace;
  private final Index index;
  private final ObjectStore store;
  private final ReconcilerKeys rowKeys;
  private final WorkRecorder recorder;
  private final RowFinder rowFinder;
  private final DirectoryViewReader views;
  private final StoreProbe probe;
  private final StoreClock clock;
  private final ReconcilerMonitor monitor;
  private final RetainedTombstones retainedTombstones;
  private final StoreFilter filter;
  private final HiddenObjectRegistry hiddenObjects;
  private final DirectChanges directChanges;
  private final MissingObjectChecker missingObjects;
  private final ConcurrencyLimiter directoryLimiter;
  private final IntPredicate isLeader;
  private final LeaseService leases;
  private final BucketOwnership ownership;
  private final BacklogSampler sampler;
  private final Explainer explainer;
  private final PageChecker pageChecker;
  private final UnownedObjectFinder unownedObjects;
  private final BacklogCounter backlogCounter;
  private final Importer importer;
  private final ModeEditor modeEditor;
  private final HistorySweeper historySweeper;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  /**
   * Creates the reconciler of one node.
   *
   * @param listener the listener of {@code namespace}
   * @param isLeader whether this node leads a partition
   */
  public Reconciler(
      ReconcilerListener listener, NamespaceService namespace, IntPredicate isLeader) {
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
            probe.sightings(),
            monitor);
    directChanges =
        new DirectChanges(config, index, rowKeys, recorder, probe, clock, monitor, filter);
    missingObjects = new MissingObjectChecker(directChanges, namespace.getPaths());
    directoryLimiter = new ConcurrencyLimiter(scheduler, MAX_CONCURRENT_DIRECTORIES);
    explainer = new Explainer(scheduler, config, index, rowFinder, probe);
    pageChecker =
        new PageChecker(
            scheduler,
            config,
            namespace,
            index,
            rowKeys,
            recorder,
            rowFinder,
            views,
            probe,
            filter,
            hiddenObjects,
            directChanges,
            directoryLimiter,
            new SnapshotPinner(index));
    this.isLeader = isLeader;
    leases = listener.leases;
    unownedObjects =
        new UnownedObjectFinder(
            index, rowKeys, rowFinder, views, leases, new StagingKeys(config.incarnation()));
    backlogCounter =
        new BacklogCounter(scheduler, config, rowKeys, rowFinder, views, probe, unownedObjects);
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

  public void start() {
    var scanLimiter = new ConcurrencyLimiter(scheduler, MAX_CONCURRENT_SCANS);
    var tagCounts =
        new TagCountProbe(
            store,
            () ->
                new StagingKeys(config.incarnation())
                    .createUnleasedKey(new CopyOrigin(0), scheduler.getRandom()),
            () -> ownership.limitDeadline(null));
    var writer =
        new ObjectWriter(
            scheduler,
            store,
            ownership::limitDeadline,
            config.maxSingleCopyBytes(),
            config.assumesNoKmsContext(),
            tagCounts::needsTagRead);
    var sender = createClaimSender(writer);
    // Its sender has its own permits, so that no client waits behind the backlog.
    var fallbackCopier =
        new FallbackCopier(
            scheduler,
            config,
            new FallbackCopies(rowFinder),
            probe,
            clock,
            monitor,
            createClaimSender(writer));
    listener.firstUseImporter = new FirstUseImporter(scheduler, config, importer);
    listener.copier =
        new RenamedSourceCopier(recorder, namespace, views, ownership, monitor, fallbackCopier);
    var earlyDeleter =
        new AdoptedObjectDeleter(
            recorder,
            rowFinder,
            ownership,
            monitor,
            clock,
            new DeletedSubtreeScanner(recorder, namespace, rowFinder),
            new DeletedFileCopier(fallbackCopier),
            createClaimSender(writer));
    listener.deleter = new EarlyDeleteBatcher(scheduler, earlyDeleter);
    ClaimResolver claims = createClaimResolver(sender, writer, directoryLimiter);
    var staging =
        new StagingCollector(
            scheduler,
            config,
            index,
            recorder,
            rowFinder,
            unownedObjects,
            probe,
            monitor,
            scanLimiter,
            leases,
            writer,
            new StagingDeleter(scheduler, store, ownership::limitDeadline),
            new StagingKeys(config.incarnation()));
    var relocator =
        new Relocator(
            scheduler,
            config,
            index,
            recorder,
            rowFinder,
            views,
            probe,
            clock,
            directChanges,
            sender);
    var markers =
        new DirectoryMarkerReconciler(
            scheduler, config, namespace, index, recorder, rowFinder, probe, sender);
    var moves =
        new SubtreeWalker(
            scheduler,
            config,
            rowFinder,
            monitor,
            new MovedDirectoryWalker(
                scheduler,
                config,
                index,
                recorder,
                rowFinder,
                views,
                new PageRelocator(relocator, markers)));
    var purges =
        new SubtreeWalker(
            scheduler,
            config,
            rowFinder,
            monitor,
            new DirectoryPurger(
                index,
                rowKeys,
                recorder,
                rowFinder,
                retainedTombstones,
                views,
                new DeletedSubtreeReader(recorder, rowFinder)));
    var slots =
        new SlotTaskRunner(
            scheduler,
            index,
            recorder,
            views,
            directoryLimiter,
            relocator,
            new Pruner(recorder, rowFinder, probe, clock, monitor, retainedTombstones, filter),
            markers,
            directChanges);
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
            scheduler,
            config,
            index,
            rowKeys,
            rowFinder,
            clock,
            monitor,
            hiddenObjects,
            ownership,
            isLeader,
            closed);
    Map<WorkQueue, WorkScanner.Handler> handlers = new EnumMap<>(WorkQueue.class);
    handlers.put(WorkQueue.PREFIX_LOCKS, importer.createHandler(periodic::leadsPartition));
    handlers.put(WorkQueue.IMPORTS, importer.createHandler(periodic::leadsPartition));
    handlers.put(WorkQueue.MOVED_DIRECTORIES, moves::startTasks);
    handlers.put(WorkQueue.DELETED_DIRECTORIES, purges::startTasks);
    handlers.put(WorkQueue.SLOT_TASKS, slots::runTasks);
    handlers.put(WorkQueue.CLAIMS, claims::resolveClaims);
    handlers.put(WorkQueue.RELEASED_OBJECTS, deleteReleased);
    handlers.put(WorkQueue.UPLOAD_LEASES, staging::revokeLeases);
    periodic.startHistorySweeps(historySweeper);
    periodic.start(
        handlers,
        staging,
        new RetainedTombstoneSweeper(
            retainedTombstones, probe, filter, config.tombstoneRetention()));
  }

  private ClaimSender createClaimSender(ObjectWriter writer) {
    return new ClaimSender(
        scheduler,
        config,
        index,
        rowKeys,
        recorder,
        clock,
        monitor,
        writer,
        listener.modes,
        store::getRetryCount);
  }

  private ClaimResolver createClaimResolver(
      ClaimSender sender, ObjectWriter writer, ConcurrencyLimiter directoryLimiter) {
    var classifier = new ObjectClassifier(config, probe);
    var decider =
        new ClaimDecider(
            scheduler,
            config,
            index,
            recorder,
            rowFinder,
            views,
            clock,
            monitor,
            directChanges,
            sender,
            new CopyChecker(scheduler, config, recorder, probe, writer),
            new FallbackRetention(config, namespace, rowFinder, views, clock),
            classifier,
            new ClaimFinisher(rowKeys, recorder, retainedTombstones, classifier));
    return new ClaimResolver(
        scheduler,
        config,
        recorder,
        probe,
        clock,
        directoryLimiter,
        new UploadFence(
            scheduler,
            config,
            index,
            store,
            rowKeys,
            recorder,
            probe,
            monitor,
            directoryLimiter,
            writer),
        classifier,
        decider,
        new SubtreeClaimFinisher(new SubtreeViewReader(namespace), decider));
  }

  /** {@code observer} gets some acknowledged changes: the key, and whether it now has an object. */
  public void setStoreChangeObserver(BiConsumer<String, Boolean> observer) {
    monitor.setStoreChangeObserver(observer);
  }

  /** The result covers the whole cluster, and may take seconds. */
  public CompletableFuture<WorkSurvey> getSurvey() {
    return sampler.getSurvey();
  }

  public BackupSupport getBackupSupport() {
    return new BackupSupport(
        index,
        rowKeys,
        recorder,
        new BucketTakeover(
            config, index, store, ownership, new OwnershipObjects(scheduler, config, store, probe)),
        new BackupRows(config, index, store, rowKeys, rowFinder, probe, clock, retainedTombstones),
        modeEditor);
  }

  /** Fails if another cluster may guard the bucket, or a restore is unfinished. */
  public CompletableFuture<Void> checkBucketOwnership() {
    return ownership.requireNoConflict();
  }

  /**
   * Fails unless this node knows the store's time well enough to date a delete, rename or
   * overwrite.
   */
  public CompletableFuture<Void> checkStoreClock() {
    return clock.requirePreciseEstimate();
  }

  /** Adds this node's share of the backlog, and its warnings. */
  public void fillStatus(NodeStatus.Builder status) {
    monitor.fillStatus(status);
    // A node that no longer has callers there learns of an adoption for its next status.
    Periodic.ignoreResult(listener.modes.readTable());
    ModeTable modes = listener.modes.getLastTable();
    status
        .getReconcilerBuilder()
        .addAllCallerWaits(
            listener.waits.listWaits(
                path -> modes.getMode(path, clock.estimateTime()) == DirectoryMode.EXCLUSIVE));
    historySweeper.fillStatus(status.getReconcilerBuilder());
    ownership.fillStatus(status);
  }

  /** Handles a request of a caller that is no gateway. */
  public CompletableFuture<OverlayResponse> handleRequest(
      OverlayRequest request, String principal) {
    return handleRequest(request, principal, /* fromGateway= */ false);
  }

  /** Every request is idempotent. The future fails with a {@link RequestException}. */
  public CompletableFuture<OverlayResponse> handleRequest(
      OverlayRequest request, String principal, boolean fromGateway) {
    return Futures.call(() -> dispatchRequest(request, principal, fromGateway))
        .handle(
            (response, failure) -> {
              if (failure == null) {
                return response.build();
              }
              Throwable cause = Futures.unwrap(failure);
              if (cause instanceof ConflictException) {
                throw new RequestException(
                    ErrorCode.OVERLOADED, cause.getMessage() + "; retry later");
              }
              throw cause instanceof ObjectStoreException
                  ? StoreView.toRequestException(cause)
                  : new CompletionException(cause);
            });
  }

  private CompletableFuture<OverlayResponse.Builder> dispatchRequest(
      OverlayRequest request, String principal, boolean fromGateway) {
    var response = OverlayResponse.newBuilder();
    return switch (request.getBodyCase()) {
      case UPLOAD_LEASE ->
          checkBucketOwnership()
              .thenCompose(
                  unused -> leases.grantLease(request.getUploadLease().getLeaseId(), principal))
              .thenApply(response::setUploadLease);
      case GET_BACKLOG ->
          readBacklog(request.getGetBacklog(), request).thenApply(response::setBacklog);
      case EXPLAIN ->
          explainer
              .explainPath(NamespacePath.parse(request.getExplain()), request.getIndexOnly())
              .thenApply(response::setExplanation);
      case START_IMPORT ->
          importer
              .startImport(NamespacePath.parse(request.getStartImport()), request.getImportToken())
              .thenCompose(unused -> readBacklog(request.getStartImport(), request))
              .thenApply(response::setBacklog);
      case REFRESH_FILE ->
          checkBucketOwnership()
              .thenCompose(
                  unused -> importer.refreshFile(NamespacePath.parse(request.getRefreshFile())))
              .thenApply(unused -> response);
      case CHECK_MISSING_OBJECT ->
          checkBucketOwnership()
              .thenCompose(
                  unused ->
                      missingObjects.checkFile(
                          NamespacePath.parse(request.getCheckMissingObject())))
              .thenApply(response::setObjectMissing);
      case FIND_FALLBACK ->
          new FallbackFinder(rowFinder, probe, namespace.getPaths())
              .findFallbackObject(request.getFindFallback());
      case GET_HIDDEN_OBJECTS ->
          hiddenObjects
              .reportHidden(NamespacePath.parse(request.getGetHiddenObjects()))
              .thenApply(response::setHiddenObjects);
      case DELETE_UNLISTED ->
          createUnlistedDeleter()
              .deleteUnlisted(request.getDeleteUnlisted(), fromGateway)
              .thenApply(response::setFoundUnlisted)
              .thenCompose(
                  result ->
                      result.getFoundUnlisted()
                          ? CompletableFuture.completedFuture(result)
                          : createUnlistedDeleter()
                              .addReturnDelay(request.getDeleteUnlisted(), result));
      case GET_STORE_TIME ->
          createUnlistedDeleter().getLatestSecond().thenApply(response::setStoreEpochSecond);
      case CHANGE_MODE ->
          modeEditor.changeMode(request.getChangeMode()).thenApply(response::setReturnDelaySeconds);
      case LIST_MODE_RULES ->
          modeEditor
              .listRules(NamespacePath.parse(request.getListModeRules()))
              .thenApply(response::setModeRules);
      case HISTORY ->
          new HistoryService(namespace, rowFinder, clock)
              .handleRequest(request.getHistory())
              .thenApply(response::setHistory);
      case CHECK -> pageChecker.checkPage(request.getCheck()).thenApply(response::setCheck);
      case BODY_NOT_SET ->
          throw new RequestException(ErrorCode.INVALID_ARGUMENT, "OverlayRequest has no body");
    };
  }

  private UnlistedDeleter createUnlistedDeleter() {
    return new UnlistedDeleter(namespace, retainedTombstones, clock, listener.modes);
  }

  private CompletableFuture<Backlog> readBacklog(String pathText, OverlayRequest request) {
    NamespacePath path = NamespacePath.parse(pathText);
    return checkBucketOwnership()
        .thenCompose(unused -> backlogCounter.readBacklog(path, request.getNeedsImportCount()))
        .thenCompose(
            backlog ->
                request.hasSearchKey()
                    ? new DisplacedObjectFinder(
                            namespace.getPaths(),
                            rowFinder,
                            views,
                            DisplacedObjectFinder.MAX_KEYS_PER_SEARCH)
                        .completeBacklog(backlog, path, request.getSearchKey())
                    : CompletableFuture.completedFuture(backlog));
  }

  @Override
  public void close() {
    closed.complete(null);
  }
}
