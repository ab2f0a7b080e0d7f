package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.math.IntMath;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.protocol.wire.WorkSurvey;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.StoreView;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Makes the bucket converge to the namespace, and answers overlay requests. It keeps no state but
 * its rows in the index, so any node continues the work of any other.
 *
 * <p>Invariant: an object that an entry, marker, release or claim refers to has an ownership row,
 * and belongs to exactly one of them. It passes from one to the next in a single transaction.
 */
public final class Reconciler implements AutoCloseable {
  private static final int MAX_CONCURRENT_DIRECTORIES = 64;
  private static final int MAX_CONCURRENT_SCANS = 16;
  private static final int MAX_ADOPTIONS_IN_FLIGHT = 8000;
  private static final int MAX_CACHED_PATHS = 50_000;
  private static final Duration MAX_DIRECTORY_SCAN_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MIN_SCAN_STAGGER = Duration.ofMillis(500);

  /**
   * The golden ratio of a second, which spreads the readings of the store's clock evenly over one.
   */
  private static final Duration CLOCK_PHASE_STEP = Duration.ofMillis(618);

  private final ReconcilerContext context;
  private final IntPredicate isLeader;
  private final LeaseService leases;
  private final BucketOwnership ownership;
  private final BacklogSampler sampler;
  private final Importer importer;
  private final ExclusivePrefixes exclusivePrefixes;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  /**
   * Creates the reconciler of one node.
   *
   * @param listener the listener of {@code namespace}
   * @param isLeader whether this node leads a partition
   */
  public Reconciler(
      ReconcilerListener listener, NamespaceService namespace, IntPredicate isLeader) {
    WorkRecorder recorder = listener.recorder;
    Scheduler scheduler = recorder.scheduler();
    var hidden =
        new HiddenObjectRegistry(
            recorder.index(),
            listener.rows,
            new HiddenObjectFinder(namespace, listener.rows, listener.probe),
            listener.probe.sightings(),
            listener.monitor);
    context =
        new ReconcilerContext(
            scheduler,
            recorder.config(),
            namespace,
            recorder.index(),
            listener.probe.store(),
            recorder.rowKeys(),
            recorder,
            listener.rows,
            listener.probe,
            listener.clock,
            listener.monitor,
            listener.retained,
            listener.filter,
            hidden,
            Caffeine.newBuilder().maximumSize(MAX_CACHED_PATHS).executor(Runnable::run).build(),
            new ConcurrencyLimiter(scheduler, MAX_CONCURRENT_DIRECTORIES),
            new ConcurrencyLimiter(scheduler, MAX_CONCURRENT_SCANS),
            new ConcurrencyLimiter(scheduler, MAX_ADOPTIONS_IN_FLIGHT));
    this.isLeader = isLeader;
    leases = listener.leases;
    sampler = new BacklogSampler(context);
    ownership = new BucketOwnership(context);
    importer = new Importer(context, new DirectChanges(context));
    exclusivePrefixes = new ExclusivePrefixes(context, importer);
  }

  public void start() {
    ReconcilerConfig config = context.config();
    var writer =
        new ObjectWriter(
            context.scheduler(),
            context.store(),
            ownership::limitDeadline,
            config.maxSingleCopyBytes());
    var sender = new ClaimSender(context, writer);
    var claims = new ClaimResolver(context, sender, writer);
    var staging =
        new StagingCollector(context, leases, writer, new StagingKeys(config.incarnation()));
    var relocator = new Relocator(context, sender);
    var walker =
        new SubtreeWalker(
            context, relocator, new ConcurrencyLimiter(context.scheduler(), MAX_CONCURRENT_SCANS));
    var slots =
        new SlotTaskRunner(
            context,
            relocator,
            new Pruner(context),
            new DirectoryMarkerReconciler(context, sender),
            importer.directChanges());
    WorkScanner.Handler deleteReleased =
        rows -> {
          Predicate<StoredRow> isStaged =
              row -> StagingKeys.isStagingKey(ReconcilerKeys.getObjectKey(row));
          return CompletableFuture.allOf(
              staging.deleteReleased(rows.stream().filter(isStaged).toList()),
              claims.claimReleased(rows.stream().filter(isStaged.negate()).toList()));
        };
    Map<WorkQueue, WorkScanner.Handler> fileHandlers =
        Map.of(
            WorkQueue.SLOT_TASKS, slots::runTasks,
            WorkQueue.CLAIMS, claims::resolveClaims,
            WorkQueue.RELEASED_OBJECTS, deleteReleased,
            WorkQueue.UPLOAD_LEASES, staging::revokeLeases);
    var directoryScanner =
        new WorkScanner(
            context,
            context.rowKeys().getPartitions(),
            this::leadsPartition,
            requireOwnership(
                Map.of(
                    WorkQueue.PREFIX_LOCKS,
                        rows -> importer.runImports(rows, context.scanLimiter()),
                    WorkQueue.MOVED_DIRECTORIES, walker::walkMoved,
                    WorkQueue.DELETED_DIRECTORIES, walker::purgeDeleted)));
    Duration shortInterval = Comparators.min(config.getScanInterval(), MAX_DIRECTORY_SCAN_INTERVAL);
    runPeriodically(shortInterval, ownership::refreshState);
    runPeriodically(shortInterval, directoryScanner::startScans);
    runPeriodically(shortInterval, createImportScanner()::startScans);
    startStaggeredScans(requireOwnership(fileHandlers));
    startStoreChecks(shortInterval);
    int sweepingPartition = context.index().getPartitionCount() - 1;
    runPeriodically(
        config.leaseDuration().dividedBy(2),
        () ->
            leadsPartition(sweepingPartition) && ownership.isRecentlyVerified()
                ? staging.sweepAbandoned()
                : completedFuture(null));
  }

  /** Starts the work that reads the store and changes nothing in it. */
  private void startStoreChecks(Duration shortInterval) {
    ReconcilerConfig config = context.config();
    runPeriodically(
        config.lagBound().plus(CLOCK_PHASE_STEP),
        () -> context.clock().readTime().thenRun(() -> {}));
    runPeriodically(shortInterval, context.hiddenObjects()::recordSightings);
    runPeriodically(
        Comparators.max(shortInterval, config.lagBound().dividedBy(2)),
        () -> {
          if (leadsPartition(ReconcilerKeys.GLOBAL_PARTITION)) {
            return context.hiddenObjects().recheckRows();
          }
          context.monitor().setHiddenObjects(List.of());
          return completedFuture(null);
        });
    var sweeper =
        new RetainedTombstoneSweeper(
            context.retained(), context.probe(), context.filter(), config.tombstoneRetention());
    Duration interval = config.getSweepInterval();
    for (int partition : context.rowKeys().getPartitions()) {
      context
          .scheduler()
          .schedule(
              interval.multipliedBy(partition + 1).dividedBy(context.rowKeys().partitionCount()),
              () ->
                  runPeriodically(
                      interval,
                      () ->
                          leadsPartition(partition)
                              ? sweeper.sweepPartition(partition)
                              : completedFuture(null)));
    }
  }

  /** Only the handlers pause, so that the scans still measure the backlog during a store outage. */
  private Map<WorkQueue, WorkScanner.Handler> requireOwnership(
      Map<WorkQueue, WorkScanner.Handler> handlers) {
    return Maps.transformValues(
        handlers,
        handler ->
            WorkScanner.Handler.withAssignment(
                handler::isAssigned,
                rows ->
                    ownership.isRecentlyVerified()
                        ? handler.handleRows(rows)
                        : completedFuture(null)));
  }

  /**
   * Every node that leads a partition scans the one queue partition of imports, and runs its share.
   */
  private WorkScanner createImportScanner() {
    return new WorkScanner(
        context,
        List.of(ReconcilerKeys.GLOBAL_PARTITION),
        unused -> context.rowKeys().getPartitions().stream().anyMatch(this::leadsPartition),
        requireOwnership(Map.of(WorkQueue.IMPORTS, importer.createHandler(this::leadsPartition))));
  }

  /**
   * Spreads the queue partitions over the scan interval, so that their work does not start in one
   * burst.
   */
  private void startStaggeredScans(Map<WorkQueue, WorkScanner.Handler> handlers) {
    Duration interval = context.config().getScanInterval();
    List<Integer> partitions = context.rowKeys().getPartitions();
    int phaseCount = (int) Math.max(1, interval.dividedBy(MIN_SCAN_STAGGER));
    for (List<Integer> ownerPartitions :
        Lists.partition(
            partitions, IntMath.divide(partitions.size(), phaseCount, RoundingMode.CEILING))) {
      var scanner = new WorkScanner(context, ownerPartitions, this::leadsPartition, handlers);
      context
          .scheduler()
          .schedule(
              interval.multipliedBy(ownerPartitions.get(0)).dividedBy(partitions.size()),
              () -> runPeriodically(interval, scanner::startScans));
    }
  }

  private void runPeriodically(Duration interval, Supplier<CompletableFuture<Void>> task) {
    Periodic.start(
        context.scheduler(),
        interval,
        closed,
        () -> task.get().exceptionally(context.monitor()::reportFailure));
  }

  private boolean leadsPartition(int partition) {
    return ownership.isConfirmed() && !closed.isDone() && isLeader.test(partition);
  }

  /** {@code observer} gets some acknowledged changes: the key, and whether it now has an object. */
  public void setStoreChangeObserver(BiConsumer<String, Boolean> observer) {
    context.monitor().setStoreChangeObserver(observer);
  }

  /** The result covers the whole cluster, and may take seconds. */
  public CompletableFuture<WorkSurvey> getSurvey() {
    return sampler.getSurvey();
  }

  public BackupSupport getBackupSupport() {
    return new BackupSupport(context, ownership);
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
    return context.clock().requirePreciseEstimate();
  }

  /** Counts a successful listing of {@code path} toward its import, if the path is exclusive. */
  public void recordListing(String path) {
    exclusivePrefixes.recordListing(path);
  }

  /** Adds this node's share of the backlog, and its warnings. */
  public void fillStatus(NodeStatus.Builder status) {
    context.monitor().fillStatus(status);
    ownership.fillStatus(status);
  }

  /** Every request is idempotent. The future fails with a {@link RequestException}. */
  public CompletableFuture<OverlayResponse> handleRequest(
      OverlayRequest request, String principal) {
    return Futures.call(() -> dispatchRequest(request, principal))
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
      OverlayRequest request, String principal) {
    var response = OverlayResponse.newBuilder();
    return switch (request.getBodyCase()) {
      case UPLOAD_LEASE ->
          checkBucketOwnership()
              .thenCompose(
                  unused -> leases.grantLease(request.getUploadLease().getLeaseId(), principal))
              .thenApply(response::setUploadLease);
      case GET_BACKLOG -> readBacklog(request.getGetBacklog()).thenApply(response::setBacklog);
      case EXPLAIN ->
          new Explainer(context)
              .explainPath(NamespacePath.parse(request.getExplain()), request.getIndexOnly())
              .thenApply(response::setExplanation);
      case START_IMPORT ->
          importer
              .startImport(NamespacePath.parse(request.getStartImport()), /* shallow= */ false)
              .thenCompose(unused -> readBacklog(request.getStartImport()))
              .thenApply(response::setBacklog);
      case GET_HIDDEN_OBJECTS ->
          context
              .hiddenObjects()
              .reportHidden(NamespacePath.parse(request.getGetHiddenObjects()))
              .thenApply(response::setHiddenObjects);
      case DELETE_UNLISTED ->
          createUnlistedDeleter()
              .deleteUnlisted(request.getDeleteUnlisted())
              .thenApply(response::setFoundUnlisted);
      case GET_STORE_TIME ->
          createUnlistedDeleter().getLatestSecond().thenApply(response::setStoreEpochSecond);
      case CHECK -> PageCheck.checkPage(context, request.getCheck()).thenApply(response::setCheck);
      case BODY_NOT_SET ->
          throw new RequestException(ErrorCode.INVALID_ARGUMENT, "OverlayRequest has no body");
    };
  }

  private UnlistedDeleter createUnlistedDeleter() {
    return new UnlistedDeleter(context.namespace(), context.retained(), context.clock());
  }

  private CompletableFuture<Backlog> readBacklog(String path) {
    return checkBucketOwnership()
        .thenCompose(unused -> BacklogCount.readBacklog(context, NamespacePath.parse(path)));
  }

  @Override
  public void close() {
    closed.complete(null);
  }
}
