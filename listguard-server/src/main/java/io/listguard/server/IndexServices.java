package io.listguard.server;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.common.Settings;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.RetryingObjectStore;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.ResolveRequest;
import io.listguard.protocol.wire.Response;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.history.SnapshotService;
import io.listguard.server.index.TransactionService;
import io.listguard.server.index.common.Caller;
import io.listguard.server.index.common.MemoryBudget;
import io.listguard.server.index.common.PeerTransport;
import io.listguard.server.index.common.TransactionConfig;
import io.listguard.server.index.slots.SlotStoreConfig;
import io.listguard.server.listing.ListingConfig;
import io.listguard.server.listing.ListingService;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.ProtectedPaths;
import io.listguard.server.reconciler.Reconciler;
import io.listguard.server.reconciler.ReconcilerListener;
import io.listguard.server.rpc.AdmissionControl;
import io.listguard.server.rpc.BucketValidator;
import io.listguard.server.rpc.EnvelopeHandler;
import io.listguard.server.rpc.GatewayService;
import io.listguard.server.rpc.RequestHandler;
import io.listguard.server.rpc.SharedRemovalHandler;
import io.listguard.server.rpc.TokenSigner;
import io.listguard.server.upload.LeaseService;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The protocol code of one node, with no socket, thread or disk of its own. {@link IndexNode} and
 * the seeded simulation both run it.
 */
public final class IndexServices implements AutoCloseable {
  private static final Duration STORE_RETRY_TIMEOUT = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final long incarnation;
  private final Map<String, String> storeSettings;
  private final ObjectStore store;
  private final MemoryBudget memoryBudget;
  private final TransactionService transactions;
  private final NamespaceService namespace;
  private final ListingService listings;
  private final SnapshotService snapshots;
  private final Reconciler reconciler;
  private final GatewayService gateways;
  private BiFunction<Principal, Request, Caller> callerFactory =
      (principal, request) -> Caller.NONE;

  /**
   * Creates the services.
   *
   * @param settings of which only the node id and incarnation are required
   * @param store makes one attempt for each call
   */
  public IndexServices(
      Settings settings,
      Scheduler scheduler,
      PeerTransport peers,
      Supplier<List<Integer>> nodeIds,
      ObjectStore store,
      MeterRegistry metrics) {
    incarnation = settings.get(NodeSettings.INCARNATION);
    this.scheduler = scheduler;
    this.store = store;
    memoryBudget =
        new MemoryBudget(
            scheduler,
            Runtime.getRuntime().maxMemory(),
            Runtime.getRuntime().availableProcessors());
    metrics.gauge(
        "listguard.memory.budget.used.bytes",
        memoryBudget,
        budget -> (double) budget.getUsedBytes());
    metrics.gauge("listguard.memory.budget.waiting", memoryBudget, MemoryBudget::getWaiterCount);
    storeSettings = settings.getTexts(List.of(S3Config.BUCKET, S3Config.ENDPOINT));
    TransactionConfig transactionConfig = createTransactionConfig(settings, nodeIds);
    transactions = new TransactionService(scheduler, transactionConfig, peers);
    for (int partition = 0; partition < transactions.getIndex().getPartitionCount(); partition++) {
      registerPartitionMetrics(metrics, partition);
    }
    ObjectStore retryingStore = new RetryingObjectStore(store, scheduler, STORE_RETRY_TIMEOUT);
    ReconcilerConfig reconcilerConfig =
        ReconcilerConfig.from(
            settings,
            incarnation,
            settings.get(NodeSettings.LAG_BOUND),
            settings.get(NodeSettings.LONGEST_REQUEST),
            settings.getTexts(List.of(NodeSettings.SECRET)).isEmpty()
                ? ""
                : new TokenSigner(settings.get(NodeSettings.SECRET)).getFingerprint());
    var listener =
        new ReconcilerListener(
            scheduler, transactions.getIndex(), retryingStore, reconcilerConfig, metrics);
    namespace = new NamespaceService(scheduler, transactions.getIndex(), retryingStore, listener);
    snapshots = new SnapshotService(namespace, incarnation);
    reconciler = new Reconciler(listener, namespace, transactions::isLeader);
    gateways =
        new GatewayService(
            transactions.getIndex(),
            new LeaseService(scheduler, transactions.getIndex(), reconcilerConfig));
    listings =
        new ListingService(
            scheduler, namespace, ListingConfig.from(settings, transactionConfig), memoryBudget);
  }

  private static TransactionConfig createTransactionConfig(
      Settings settings, Supplier<List<Integer>> nodeIds) {
    return new TransactionConfig(
        settings.get(NodeSettings.NODE_ID),
        nodeIds,
        settings.get(NodeSettings.INCARNATION),
        settings.get(NodeSettings.PARTITION_COUNT),
        settings.get(NodeSettings.HISTORY_RETENTION),
        settings.get(NodeSettings.SPLIT_THRESHOLD),
        settings.get(NodeSettings.SPLIT_FAN_OUT),
        new SlotStoreConfig(
            settings.get(NodeSettings.BLOCK_SLOT_COUNT),
            settings.get(NodeSettings.WRITE_BACK_DELAY),
            SlotStoreConfig.getDefaultCacheBytes(settings.get(NodeSettings.PARTITION_COUNT))));
  }

  private void registerPartitionMetrics(MeterRegistry metrics, int partition) {
    Tags tags = Tags.of("partition", String.valueOf(partition));
    metrics.gauge(
        "listguard.partition.leader", tags, transactions, node -> node.isLeader(partition) ? 1 : 0);
    metrics
        .more()
        .counter(
            "listguard.partition.writes",
            tags,
            transactions,
            node -> (double) node.getWriteCount(partition));
  }

  /** Sets the source of the deadlines and charges of scans, before the first request. */
  void setCallerFactory(BiFunction<Principal, Request, Caller> callerFactory) {
    this.callerFactory = callerFactory;
  }

  /** Starts the background work. */
  public void start() {
    transactions.start();
    reconciler.start();
  }

  public ProtectedPaths getProtectedPaths() {
    return namespace.getProtectedPaths();
  }

  MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  public NamespaceService getNamespace() {
    return namespace;
  }

  public Reconciler getReconciler() {
    return reconciler;
  }

  /** Returns the receiver of this node's leaderships and of its peers' requests. */
  public TransactionService getTransactions() {
    return transactions;
  }

  /**
   * Returns the handler of client requests, whose futures never fail.
   *
   * @param filters adds stages, such as access control, in front of the services
   */
  public RequestHandler createHandler(UnaryOperator<RequestHandler> filters) {
    return new EnvelopeHandler(
        incarnation,
        transactions.getIndex()::getLatestTimestamp,
        new BucketValidator(
            storeSettings.getOrDefault(S3Config.BUCKET.key(), ""),
            storeSettings.getOrDefault(S3Config.ENDPOINT.key(), ""),
            store,
            new SharedRemovalHandler(scheduler, namespace, filters.apply(this::dispatchRequest))));
  }

  private CompletableFuture<RpcMessage<Response>> dispatchRequest(
      Principal principal, RpcMessage<Request> message) {
    return Futures.callAfter(
        reconciler.checkBucketOwnership(), () -> callService(principal, message.message()));
  }

  private CompletableFuture<RpcMessage<Response>> callService(
      Principal principal, Request request) {
    return switch (request.getBodyCase()) {
      case LOOKUP -> toReply(lookUp(principal, request), Response.Builder::setLookup);
      case RESOLVE ->
          snapshots.resolve(
              request.getResolve().getPath(), () -> resolveDirectory(request.getResolve()));
      case MUTATION ->
          toReply(
              Futures.callAfter(
                  reconciler.checkStoreClock(),
                  () ->
                      namespace.commitMutation(
                          request.getMutation(),
                          principal.getTokenId(),
                          request.hasS3Client(),
                          AdmissionControl.getWaitTimeout(request),
                          request.getMutation().hasBatch()
                              ? callerFactory.apply(principal, request)
                              : Caller.NONE)),
              Response.Builder::setMutation);
      case LIST ->
          snapshots
              .list(
                  request.getList(),
                  () -> listings.list(request.getList(), callerFactory.apply(principal, request)))
              .thenApply(
                  reply ->
                      new RpcMessage<>(
                          Response.newBuilder().setList(reply.message()).build(),
                          reply.attachments()));
      case OVERLAY ->
          toReply(
              reconciler.handleRequest(
                  request.getOverlay(), principal.getTokenId(), request.hasS3Client()),
              Response.Builder::setOverlay);
      case GATEWAY ->
          toReply(
              gateways.handleRequest(
                  request.getGateway(), principal.getTokenId(), request.getS3Client().getTokenId()),
              Response.Builder::setGateway);
      default ->
          throw new RequestException(
              ErrorCode.INVALID_ARGUMENT, "Unsupported request type " + request.getBodyCase());
    };
  }

  private CompletableFuture<Entry> lookUp(Principal principal, Request request) {
    NamespacePath path = NamespacePath.parse(request.getLookup().getPath());
    return snapshots.lookUp(
        path, () -> namespace.lookUp(path, callerFactory.apply(principal, request)));
  }

  private CompletableFuture<RpcMessage<Response>> resolveDirectory(ResolveRequest request) {
    NamespacePath path = NamespacePath.parse(request.getPath());
    return request.getChildName().isEmpty()
        ? toReply(
            namespace.resolve(path, request.getUpcomingNamesList()), Response.Builder::setResolve)
        : namespace
            .resolveWithChild(path.resolve(request.getChildName()))
            .thenApply(RpcMessage::of);
  }

  private static <T> CompletableFuture<RpcMessage<Response>> toReply(
      CompletableFuture<T> body, BiFunction<Response.Builder, T, Response.Builder> setter) {
    return body.thenApply(
        value -> RpcMessage.of(setter.apply(Response.newBuilder(), value).build()));
  }

  @Override
  public void close() {
    reconciler.close();
    transactions.close();
  }
}
