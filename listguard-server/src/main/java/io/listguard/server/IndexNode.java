package io.listguard.server;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Sets;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.common.Setting;
import io.listguard.common.Settings;
import io.listguard.objectstore.RetryingObjectStore;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.AdaptiveTimeout;
import io.listguard.protocol.rpc.CertificateExpiry;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.NettyTransport;
import io.listguard.protocol.rpc.RpcLimits;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcServer;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.rpc.TlsSettings;
import io.listguard.protocol.rpc.WireVersions;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.server.admin.AccessControl;
import io.listguard.server.admin.AdminService;
import io.listguard.server.admin.AuditLog;
import io.listguard.server.admin.GatewayRegistry;
import io.listguard.server.admin.HttpEndpoint;
import io.listguard.server.admin.NodeLoadMeter;
import io.listguard.server.admin.NodeMonitor;
import io.listguard.server.admin.ProtectionRegistry;
import io.listguard.server.admin.RequestRecorder;
import io.listguard.server.admin.ResourceMeter;
import io.listguard.server.admin.StatusCollector;
import io.listguard.server.admin.StoreLagProbe;
import io.listguard.server.admin.TokenLimits;
import io.listguard.server.admin.TokenRegistry;
import io.listguard.server.admission.JobTable;
import io.listguard.server.admission.UnsentReplies;
import io.listguard.server.backup.BackupService;
import io.listguard.server.backup.NodeBackups;
import io.listguard.server.index.TransactionService;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.proto.PeerRequest;
import io.listguard.server.namespace.RetentionCosts;
import io.listguard.server.replication.ReplicaHost;
import io.listguard.server.replication.ReplicationConfig;
import io.listguard.server.replication.ReplicationSettings;
import io.listguard.server.replication.proto.RaftRequest;
import io.listguard.server.replication.proto.TermReport;
import io.listguard.server.rpc.AdmissionControl;
import io.listguard.server.rpc.BoundedRequestParser;
import io.listguard.server.rpc.EndpointAdvertiser;
import io.listguard.server.rpc.OutageExplainer;
import io.listguard.server.rpc.OwnershipCheck;
import io.listguard.server.rpc.PathWatcher;
import io.listguard.server.rpc.PeerChannels;
import io.listguard.server.rpc.PeerRequestCounter;
import io.listguard.server.rpc.RequestHandler;
import io.listguard.server.rpc.Rights;
import io.listguard.server.rpc.TokenSigner;
import io.listguard.server.storage.ReplicaRows;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The index node process: {@link IndexServices} on real sockets, threads, Raft and disks. */
public final class IndexNode {
  private static final Logger LOG = LoggerFactory.getLogger(IndexNode.class);
  private static final Duration REVOCATION_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration BACKUP_STORE_RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final int MIN_SECRET_LENGTH = 32;

  /** Closed in reverse order, so clients leave first. The peer port stays open to the end. */
  private final Closer resources = Closer.create();

  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Settings settings;

  private final TokenSigner signer;
  private final NodeThreads scheduler;
  private final PeerChannels peers;
  private final S3ObjectStore store;
  private final IndexServices services;
  private final JobTable jobs;
  private final StoreLagProbe lagProbe;
  private final AuditLog auditLog;
  private final ReplicaHost replicas;

  /** Runs a node until the JVM is told to exit or the node's disk fails. */
  public static void main(String[] arguments) throws IOException {

    // Sampling buffers for leaks takes 0.5% of a busy node's CPU.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    var node = new IndexNode(Settings.loadFromArguments(arguments, NodeSettings.ALL));
    node.start();
    Runtime.getRuntime().addShutdownHook(new Thread(node::stop, "shutdown"));
    LOG.error("Exiting after a storage failure", node.replicas.getFailure().join());
    Runtime.getRuntime().halt(1);
  }

  private IndexNode(Settings settings) throws IOException {
    checkSettings(settings);
    this.settings = settings;
    int configuredThreadCount = settings.get(NodeSettings.THREAD_COUNT);
    scheduler =
        new NodeThreads(
            configuredThreadCount > 0
                ? configuredThreadCount
                : Runtime.getRuntime().availableProcessors());
    signer = new TokenSigner(settings.get(NodeSettings.SECRET));
    Duration roundTimeout = ReplicationSettings.getRoundTimeout(settings);
    peers =
        new PeerChannels(
            scheduler,
            scheduler.clientLoops.getBalancer(),
            // Pings detect a failed node, and a busy one can be silent on these connections.
            createTransport(
                scheduler.bulkLoops, roundTimeout.multipliedBy(AdaptiveTimeout.MAX_FACTOR)),
            this::getPeerAddresses,
            this::reportSequencerTerm,
            this::findSequencerRelay,
            this::findRows,
            this::isNodeDown,
            this::getRoundTripNanos);
    store =
        new S3ObjectStore(
            S3Config.fromSettings(settings), scheduler.storeLoops, scheduler.changeLoops);
    services =
        new IndexServices(
            settings, scheduler, peers, () -> getPeerAddresses().keySet().asList(), store, metrics);
    jobs =
        new JobTable(
            scheduler,
            scheduler.listRequestThreads(),
            scheduler.listScanThreads(),
            getMaxInFlightBytes(),
            Rights::getPaths);
    services.setCallerFactory(jobs::openCaller);
    scheduler.setBackgroundGate(jobs.getBackgroundGate());
    lagProbe = new StoreLagProbe(scheduler, store, settings.get(NodeSettings.LAG_BOUND));
    services.getReconciler().setStoreChangeObserver(lagProbe::recordChange);
    replicas =
        ReplicaHost.open(
            createReplicationConfig(settings),
            createTransport(scheduler.controlLoop, roundTimeout),
            services.getTransactions());
    auditLog =
        new AuditLog(
            scheduler,
            settings.get(NodeSettings.AUDIT_DIRECTORY),
            settings.get(NodeSettings.AUDIT_LOG_SIZE));
  }

  private NettyTransport createTransport(EventLoops loops, Duration heartbeatTimeout)
      throws IOException {
    return new NettyTransport(
        loops,
        signer.createToken(TokenSigner.INDEX_NODE),
        TlsSettings.createClientContext(settings),
        Comparators.max(NettyTransport.DEFAULT_HEARTBEAT_TIMEOUT, heartbeatTimeout));
  }

  private Optional<TermReport> reportSequencerTerm() {
    return replicas.reportTerm(0);
  }

  private OptionalInt findSequencerRelay() {
    return replicas.findRelay(0);
  }

  private Optional<ReplicaRows> findRows(int groupId) {
    return replicas.findRows(groupId);
  }

  private long getRoundTripNanos(int nodeId) {
    return replicas.getRoundTripNanos(nodeId);
  }

  private boolean isNodeDown(int nodeId) {
    return replicas.isNodeDown(nodeId);
  }

  private ImmutableSortedMap<Integer, HostAndPort> getPeerAddresses() {
    return replicas.getPeerAddresses();
  }

  private static void checkSettings(Settings settings) {
    if (settings.get(NodeSettings.SECRET).length() < MIN_SECRET_LENGTH) {
      throw settings.createError(
          NodeSettings.SECRET, "expected at least " + MIN_SECRET_LENGTH + " characters");
    }
    var nodeIds = settings.get(NodeSettings.PEERS).keySet();
    if (!nodeIds.contains(settings.get(NodeSettings.NODE_ID))) {
      throw settings.createError(NodeSettings.NODE_ID, "expected one of the peers " + nodeIds);
    }
    if (settings.get(TlsSettings.CERTIFICATE).isPresent()
        != settings.get(TlsSettings.CA_CERTIFICATE).isPresent()) {
      throw settings.createError(
          TlsSettings.CA_CERTIFICATE, "expected if and only if tls.certificate is set");
    }
  }

  public static ReplicationConfig createReplicationConfig(Settings settings) {
    return new ReplicationConfig(
        String.valueOf(settings.get(NodeSettings.INCARNATION)),
        settings.get(NodeSettings.NODE_ID),
        settings.get(NodeSettings.PEERS),
        settings.get(NodeSettings.PARTITION_COUNT) + 1,
        settings.get(NodeSettings.REPLICA_COUNT),
        settings.get(NodeSettings.DATA_DIRECTORY),
        settings.with(
            ReplicationSettings.ADVERTISED_ADDRESS,
            NodeSettings.getAdvertisedAddress(settings).toString()));
  }

  private void start() throws IOException {
    var connections = ConnectionLimits.forProcess(settings.get(NodeSettings.MAX_CONNECTIONS));
    Index index = services.getTransactions().getIndex();
    var tokens =
        new TokenRegistry(
            index, signer, services.getReconciler().getBackupSupport().getRevocations());
    var gateways = new GatewayRegistry(scheduler);
    var limits =
        new TokenLimits(
            jobs, peers, () -> getPeerAddresses().keySet(), settings.get(NodeSettings.NODE_ID));
    var monitor =
        new NodeMonitor(
            NodeSettings.getAdvertisedAddress(settings),
            replicas,
            services.getTransactions(),
            services.getReconciler(),
            jobs,
            gateways,
            lagProbe,
            CertificateExpiry.readEarliest(settings),
            metrics);
    var status =
        new StatusCollector(
            index,
            this::getPeerAddresses,
            peers,
            services.getReconciler(),
            settings.get(NodeSettings.LAG_BOUND));
    var admin =
        new AdminService(
            settings.get(NodeSettings.NODE_ID),
            peers,
            replicas,
            monitor,
            new ResourceMeter(settings.get(NodeSettings.DATA_DIRECTORY)),
            status,
            tokens,
            limits,
            gateways,
            new ProtectionRegistry(
                services.getProtectedPaths(),
                services.getReconciler().getBackupSupport().getProtectionObjects()));

    var watcher =
        new PathWatcher(
            scheduler,
            services.getNamespace()::lookUp,
            peers::sendRequest,
            () ->
                Sets.difference(
                    getPeerAddresses().keySet(), Set.of(settings.get(NodeSettings.NODE_ID))));

    NodeBackups backups = createBackups(tokens);
    startPeerServer(
        services.createHandler(
            next -> admin.createHandler(backups.createHandler(watcher.createPeerHandler(next)))),
        connections.peerCount());
    resources.register(auditLog::close);
    resources.register(services::close);
    resources.register(replicas::close);
    replicas.start();
    peers.monitorFailures();
    services.start();
    Periodic.start(
        scheduler,
        REVOCATION_POLL_INTERVAL,
        replicas.getFailure(),
        () -> tokens.readTokens().thenAccept(limits::updateRates));
    Periodic.start(
        scheduler,
        JobTable.REPORT_INTERVAL,
        replicas.getFailure(),
        () -> CompletableFuture.runAsync(jobs::updateReport, scheduler));

    // The leader of partition 0 runs the schedule.
    backups.startSchedule(settings, metrics, () -> services.getTransactions().isLeader(0));
    resources.register(backups::close);
    RequestHandler handler =
        services.createHandler(
            next ->
                new AccessControl(
                    tokens,
                    new OwnershipCheck(
                        services.getReconciler()::checkBucketOwnership,
                        admin.createHandler(
                            backups.createHandler(
                                watcher.createClientHandler(
                                    new AdmissionControl(scheduler, jobs, next)))))));
    RpcServer clientServer =
        startClientServer(
            scheduler.clientLoops,
            connections.clientCount(),
            new EndpointAdvertiser(
                replicas::getClientEndpoints,
                new RequestRecorder(
                    metrics, auditLog, new OutageExplainer(replicas::describeOutage, handler))));
    resources.register(clientServer::close);
    replicas.setAvoidanceListener(clientServer::setAvoided);
    monitor.registerMetrics(clientServer, settings.get(NodeSettings.DATA_DIRECTORY));
    var loadMeter =
        new NodeLoadMeter(
            metrics, Runtime.getRuntime().availableProcessors(), connections.clientCount());
    Periodic.start(
        scheduler,
        NodeLoadMeter.INTERVAL,
        replicas.getFailure(),
        () ->
            CompletableFuture.runAsync(
                () -> replicas.setLoad(loadMeter.measureLoad()), scheduler.controlLoop.getGroup()));

    HostAndPort httpAddress = settings.get(NodeSettings.HTTP_ADDRESS);
    new EventLoops("http", 1)
        .openListener(
            httpAddress,
            TlsSettings.createServerContext(settings, httpAddress),
            connections.httpCount(),
            new HttpEndpoint(signer, tokens, status, metrics)::initializeSocket);
    LOG.info("Listening for clients on {} and HTTP on {}", clientServer.getAddress(), httpAddress);
  }

  private NodeBackups createBackups(TokenRegistry tokens) {
    return new NodeBackups(
        scheduler,
        new BackupService(
            services.getTransactions().getIndex(),
            settings.get(NodeSettings.INCARNATION),
            services.getReconciler().getBackupSupport(),
            tokens,
            services.getProtectedPaths()),
        services.getReconciler()::checkBucketOwnership,
        new RetryingObjectStore(store, scheduler, BACKUP_STORE_RETRY_TIMEOUT),
        new NodeBackups.Peers(
            settings.get(NodeSettings.NODE_ID),
            () -> getPeerAddresses().keySet(),
            peers::sendRequest));
  }

  private void startPeerServer(RequestHandler adminHandler, int maxConnections) throws IOException {
    TransactionService transactions = services.getTransactions();
    startServer(
        NodeSettings.PEER_ADDRESS,
        RpcServer.builder(scheduler.peerLoops, this::authenticatePeer)
            .setLimits(RpcLimits.DEFAULTS.withMaxConnections(maxConnections))
            .setControlLoops(scheduler.pingLoop)
            .addService(
                RpcService.RAFT,
                RaftRequest.parser(),
                PeerRequestCounter.countRequests(metrics, "raft", RaftRequest::getType, replicas))
            .addService(RpcService.CLIENT, Request.parser(), adminHandler)
            .addService(
                RpcService.PEER,
                PeerRequest.parser(),
                PeerRequestCounter.countIndexRequests(
                    metrics,
                    (principal, request) ->
                        transactions.handle(request.message()).thenApply(RpcMessage::of))));
  }

  private Principal authenticatePeer(String token) {
    Principal principal = signer.verifyToken(token);
    if (!principal.getIndexNode()) {
      throw new RequestException(ErrorCode.PERMISSION_DENIED, "This port is for index nodes only");
    }
    return principal;
  }

  private long getMaxInFlightBytes() {
    return Runtime.getRuntime().maxMemory()
        / 100
        * settings.get(NodeSettings.MAX_IN_FLIGHT_HEAP_PERCENT);
  }

  private RpcServer startClientServer(EventLoops loops, int maxConnections, RequestHandler handler)
      throws IOException {
    long maxInFlightBytes = getMaxInFlightBytes();
    var limits =
        new RpcLimits(
            maxConnections,
            Math.min(settings.get(NodeSettings.MAX_REQUEST_SIZE), maxInFlightBytes / 2),
            maxInFlightBytes,
            settings.get(NodeSettings.MAX_CALLS_PER_CONNECTION));
    return startServer(
        NodeSettings.CLIENT_ADDRESS,
        RpcServer.builder(loops, jobs.trackConnections(signer::verifyToken))
            .setHandshakeLoops(scheduler.handshakeLoops)
            .setLimits(limits)
            .setReplyBudget(new UnsentReplies(scheduler, services.getMemoryBudget()))
            .setWireVersions(WireVersions.ACCEPTED_FROM_CLIENTS)
            .addService(
                RpcService.CLIENT,
                new BoundedRequestParser(
                    scheduler,
                    services.getMemoryBudget(),
                    request ->
                        RetentionCosts.estimateHeapBytes(
                            request.getMutation(), services.getNamespace().getHistory())),
                handler));
  }

  @CanIgnoreReturnValue
  private RpcServer startServer(Setting<HostAndPort> addressSetting, RpcServer.Builder builder)
      throws IOException {
    HostAndPort address = settings.get(addressSetting);
    return builder.setTls(TlsSettings.createServerContext(settings, address)).start(address);
  }

  private void stop() {
    try {
      resources.close();
      LOG.info("Stopped");
    } catch (IOException e) {
      LOG.error("Cannot stop cleanly", e);
    }
  }
}
