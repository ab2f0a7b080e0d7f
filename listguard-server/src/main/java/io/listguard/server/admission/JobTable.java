package io.listguard.server.admission;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.listguard.common.Scheduler;
import io.listguard.protocol.rpc.RpcServer;
import io.listguard.protocol.wire.LoadReport;
import io.listguard.protocol.wire.LoadRow;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.server.index.common.Caller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.stream.Stream;

/** The jobs and client connections of one node. It finds the {@link Lane} of each request. */
public final class JobTable {
  public static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  private static final int BYTES_PER_QUEUED_REQUEST = 1200;
  private static final int CACHE_SIZE = 1 << 17;

  /** Beyond this many jobs, a new job id counts as its connection. */
  private static final int MAX_JOB_COUNT = 100_000;

  private static final int MAX_JOB_NAME_LENGTH = 128;
  private static final int MAX_IDLE_REPORT_COUNT = 6;

  final Scheduler scheduler;
  final LoadController controller;
  final DirectoryUsage directories;
  final StoreQueue storeQueue;

  private final BackgroundGate backgroundGate;
  private final Map<Request.BodyCase, RequestLimiter> limitersByType;
  private final Map<Job.Key, Job> jobs = new ConcurrentHashMap<>();

  /** Finds a job without allocating its key. A collision evicts. */
  private final AtomicReferenceArray<Job> cachedJobs = new AtomicReferenceArray<>(CACHE_SIZE);

  private final Map<String, TokenShare> tokensById = new ConcurrentHashMap<>();
  private final Map<Long, Connection> connectionsById = new ConcurrentHashMap<>();
  private final Connection closedConnection = new Connection();
  private final AtomicLong lastConnectionId = new AtomicLong();
  private volatile Map<String, Double> ratesByTokenId = Map.of();
  private volatile LoadReport report = LoadReport.getDefaultInstance();
  private long reportNanos;

  /**
   * Creates an empty table.
   *
   * @param requestThreads the threads that a small request passes through
   * @param scanThreads run scans and background work
   * @param maxInFlightBytes see {@code RpcLimits}. Queues may take three quarters of it.
   * @param pathFinder returns the paths of a request
   */
  public JobTable(
      Scheduler scheduler,
      List<Executor> requestThreads,
      List<Executor> scanThreads,
      long maxInFlightBytes,
      Function<Request, Stream<String>> pathFinder) {
    this.scheduler = scheduler;
    limitersByType =
        Maps.toMap(List.of(Request.BodyCase.values()), type -> new RequestLimiter(scheduler));
    controller =
        new LoadController(
            scheduler,
            limitersByType,
            new ThreadDelays(scheduler, requestThreads, scanThreads),
            maxInFlightBytes / 4 * 3 / BYTES_PER_QUEUED_REQUEST);
    backgroundGate =
        new BackgroundGate(
            scheduler, controller, new ThreadDelays(scheduler, requestThreads, scanThreads));
    directories = new DirectoryUsage(scheduler, pathFinder);
    storeQueue = new StoreQueue(scheduler);
    reportNanos = scheduler.nanoTime();
    closedConnection.close();
    // The id of a principal that came through no socket.
    connectionsById.put(0L, new Connection());
  }

  /** Returns an authenticator that also tells this table of each connection. */
  public RpcServer.Authenticator trackConnections(RpcServer.Authenticator authenticator) {
    return new RpcServer.Authenticator() {
      @Override
      public Principal authenticate(String token) {
        return openConnection(authenticator.authenticate(token));
      }

      @Override
      public void handleDisconnect(Principal principal) {
        closeConnection(principal);
      }
    };
  }

  /** Returns {@code principal} with the id of a new connection. */
  Principal openConnection(Principal principal) {
    long id = lastConnectionId.incrementAndGet();
    connectionsById.put(id, new Connection());
    return principal.toBuilder().setConnectionId(id).build();
  }

  /** Ends the scans and the queued requests of the connection of {@code principal}. */
  void closeConnection(Principal principal) {
    getConnection(principal).close();
    connectionsById.remove(principal.getConnectionId());
  }

  public void cancelCall(Principal principal, int callId) {
    getConnection(principal).cancelCall(callId);
  }

  Connection getConnection(Principal principal) {
    return getConnection(principal.getConnectionId());
  }

  Connection getConnection(long connectionId) {
    return connectionsById.getOrDefault(connectionId, closedConnection);
  }

  /** A gateway's request belongs to the token and address of its S3 client, once authorized. */
  public Lane findLane(Principal principal, Request request) {
    Job job = findJob(principal, request);
    if (job.name.isEmpty() && job.key.named() && !request.getJobName().isEmpty()) {
      job.name =
          LoadReports.toPrintable(Ascii.truncate(request.getJobName(), MAX_JOB_NAME_LENGTH, "..."));
    }
    Request.BodyCase type = request.getBodyCase();
    @SuppressWarnings({
      "EnumOrdinal",
      "ProtocolBufferOrdinal"
    }) // It indexes only this process's arrays.
    int index = type.ordinal();
    Lane lane = job.lanesByType.get(index);
    if (lane == null) {
      job.lanesByType.compareAndSet(
          index,
          null,
          new Lane(
              this,
              job,
              Objects.requireNonNull(limitersByType.get(type)),
              RequestCosts.getInitialCost(type)));
      lane = job.lanesByType.get(index);
    }
    return lane;
  }

  private Job findJob(Principal principal, Request request) {
    Principal s3Client = request.getS3Client();
    Principal owner = s3Client.getTokenId().isEmpty() ? principal : s3Client;
    String address =
        request.hasS3Client() ? s3Client.getClientAddress() : principal.getClientAddress();
    // The ids of connections are positive.
    long connectionId =
        request.hasS3Client() ? address.hashCode() | Long.MIN_VALUE : principal.getConnectionId();
    boolean named = request.getJobId() != 0;
    long id = named ? request.getJobId() : connectionId;
    String tokenId = owner.getTokenId();
    int index = (Long.hashCode(id) + tokenId.hashCode()) & (CACHE_SIZE - 1);
    Job job = cachedJobs.get(index);
    if (job != null
        && job.key.id() == id
        && job.key.named() == named
        && job.key.tokenId().equals(tokenId)) {
      return job;
    }
    var key = new Job.Key(tokenId, id, named);
    if (named && jobs.size() >= MAX_JOB_COUNT && !jobs.containsKey(key)) {
      key = new Job.Key(tokenId, connectionId, /* named= */ false);
    }
    return cacheJob(index, key, owner, address);
  }

  private Job cacheJob(int index, Job.Key key, Principal owner, String address) {
    Job job = jobs.computeIfAbsent(key, unused -> new Job(key, findToken(owner), address));
    job.cacheIndex = index;
    cachedJobs.set(index, job);
    return job;
  }

  private TokenShare findToken(Principal owner) {
    return tokensById.computeIfAbsent(
        owner.getTokenId(),
        id -> {
          var token = new TokenShare(id, owner.getName(), scheduler.nanoTime());
          token.setRate(ratesByTokenId.getOrDefault(id, 0.0), scheduler.nanoTime());
          return token;
        });
  }

  /**
   * Returns the caller of a request that has started. Only that of a listing or batch can leave.
   */
  public Caller openCaller(Principal principal, Request request) {
    Lane lane = findLane(principal, request);
    return request.hasList() || request.getMutation().hasBatch()
        ? new ScanCaller(this, lane, principal.getConnectionId(), request)
        : lane;
  }

  /** Sets the requests per second that this node starts for each token. Others have no limit. */
  public void setTokenRates(Map<String, Double> rates) {
    ratesByTokenId = rates;
    tokensById.forEach(
        (id, token) -> token.setRate(rates.getOrDefault(id, 0.0), scheduler.nanoTime()));
  }

  /** See {@link TokenShare#takeDemand}. */
  public double takeTokenDemand(String tokenId) {
    TokenShare token = tokensById.get(tokenId);
    return token == null ? 0 : token.takeDemand();
  }

  public BackgroundGate getBackgroundGate() {
    return backgroundGate;
  }

  public int getQueuedCount() {
    return controller.getQueuedCount();
  }

  /** Returns the load between the last two calls of {@link #updateReport}. */
  public LoadReport getReport() {
    return report;
  }

  /** Starts the next interval of the report, and forgets the jobs that have long been idle. */
  public synchronized void updateReport() {
    long intervalNanos = Math.max(1, scheduler.nanoTime() - reportNanos);
    reportNanos += intervalNanos;
    List<LoadRow> tokens = new ArrayList<>();
    List<LoadRow> jobRows = new ArrayList<>();
    List<LoadRow> addresses = new ArrayList<>();
    for (Job job : jobs.values()) {
      if (job.usage.isEmpty() && !job.hasRequests()) {
        forgetIfIdle(job);
        continue;
      }
      job.idleReportCount = 0;
      LoadRow.Builder row = job.usage.takeRow(intervalNanos).setQueuedCount(job.getQueuedCount());
      addresses.add(row.setName(job.address).build());
      row.setTokenId(job.token.id).setTokenName(job.token.name);
      tokens.add(row.setName(job.token.name).build());
      jobRows.add(
          row.setName(job.name.isEmpty() ? "unnamed, at " + job.address : job.name).build());
    }
    report =
        LoadReport.newBuilder()
            .addAllTokens(LoadReports.selectBusiest(tokens.stream()))
            .addAllJobs(LoadReports.selectBusiest(jobRows.stream()))
            .addAllAddresses(LoadReports.selectBusiest(addresses.stream()))
            .addAllDirectories(
                LoadReports.selectBusiest(directories.takeRows(intervalNanos).stream()))
            .build();
  }

  /** A request that has just found the job still runs, but is missing from the report. */
  private void forgetIfIdle(Job job) {
    if (++job.idleReportCount > MAX_IDLE_REPORT_COUNT) {
      jobs.remove(job.key);
      cachedJobs.compareAndSet(job.cacheIndex, job, null);
    }
  }
}
