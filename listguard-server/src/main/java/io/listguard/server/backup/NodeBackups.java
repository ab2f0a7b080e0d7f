package io.listguard.server.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.common.Settings;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.WireVersions;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupResponse;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.rpc.OwnershipCheck;
import io.listguard.server.rpc.RequestHandler;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in backups and restores: its requests, its workers and the schedule. */
public final class NodeBackups implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeBackups.class);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMinutes(1);
  private static final Duration INITIAL_RETRY_DELAY = Duration.ofMillis(25);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_ATTEMPT_COUNT = 80;

  private static final ImmutableSet<ErrorCode> FINAL_ERROR_CODES =
      ImmutableSet.of(
          ErrorCode.INVALID_ARGUMENT, ErrorCode.PRECONDITION_FAILED, ErrorCode.SNAPSHOT_EXPIRED);

  public interface PeerSender {
    CompletableFuture<Response> sendRequest(int nodeId, Request request, Duration timeout);
  }

  /**
   * The cluster's nodes.
   *
   * @param nodeIds includes {@code ownNodeId}, unless this node is joining or leaving
   */
  public record Peers(int ownNodeId, Supplier<Set<Integer>> nodeIds, PeerSender sender) {}

  private final Scheduler scheduler;
  private final BackupService service;
  private final Supplier<CompletableFuture<Void>> ownershipCheck;
  private final ObjectStore store;
  private final NodeWorkers workers;

  /** Its threads mostly wait for workers, and {@link TaskRunner} limits their number. */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("backup-%d").build());

  /**
   * Starts no thread.
   *
   * @param ownershipCheck fails unless the cluster owns the bucket
   * @param store retries transient failures
   */
  public NodeBackups(
      Scheduler scheduler,
      BackupService service,
      Supplier<CompletableFuture<Void>> ownershipCheck,
      ObjectStore store,
      Peers peers) {
    this.scheduler = scheduler;
    this.service = service;
    this.ownershipCheck = ownershipCheck;
    this.store = store;
    workers = new NodeWorkers(scheduler, peers, new LocalConnection(() -> true));
  }

  /** Returns a handler that passes all other requests to {@code next}. */
  public RequestHandler createHandler(RequestHandler next) {
    return (principal, request) ->
        request.message().hasBackup()
            ? handleRequest(request.message().getBackup(), principal.getWireVersion())
                .thenApply(result -> RpcMessage.of(Response.newBuilder().setBackup(result).build()))
            : next.handle(principal, request);
  }

  private CompletableFuture<BackupResponse> handleRequest(BackupRequest request, int wireVersion) {
    var response = BackupResponse.newBuilder();
    return switch (request.getOperationCase()) {
      case COUNT_WORKERS ->
          completedFuture(response.setWorkerCount(workers.getClusterWorkerCount()).build());
      case RUN_TASK ->
          workers.handleTask(request).thenApply(result -> response.setTaskResult(result).build());
      default -> service.handleRequest(request, wireVersion);
    };
  }

  /** {@code isResponsible} is true on one node of the cluster, apart from short overlaps. */
  public void startSchedule(
      Settings settings, MeterRegistry metrics, BooleanSupplier isResponsible) {
    var schedule = new BackupSchedule(new LocalConnection(isResponsible), settings);
    Gauge.builder(
            "listguard.backup.age.seconds",
            () -> isResponsible.getAsBoolean() ? computeAgeSeconds(schedule) : Double.NaN)
        .register(metrics);
    Duration pollInterval =
        Comparators.min(MAX_POLL_INTERVAL, settings.get(BackupSchedule.INTERVAL).dividedBy(2));
    executor.execute(() -> runPolls(schedule, pollInterval, isResponsible));
  }

  private static double computeAgeSeconds(BackupSchedule schedule) {
    Instant date = schedule.getNewestDate();
    if (date == null) {
      return Double.NaN;
    }
    return date.equals(Instant.MIN)
        ? Double.POSITIVE_INFINITY
        : (double) Duration.between(date, Instant.now()).toSeconds();
  }

  private void runPolls(BackupSchedule schedule, Duration interval, BooleanSupplier isResponsible) {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(interval);
      if (executor.isShutdown()) {
        return;
      }
      try {
        if (isResponsible.getAsBoolean()) {
          schedule.pollBucket();
        }
      } catch (IOException | RuntimeException e) {
        LOG.warn("The scheduled backup failed: {}", e.toString());
      }
    }
  }

  /** Running backups and tasks fail at their next request. */
  @Override
  public void close() {
    executor.shutdown();
    workers.close();
  }

  private final class LocalConnection implements BackupConnection {
    private final BooleanSupplier isResponsible;

    LocalConnection(BooleanSupplier isResponsible) {
      this.isResponsible = isResponsible;
    }

    @Override
    public BackupResponse sendRequest(BackupRequest.Builder request) throws IOException {
      for (int attempt = 1; ; attempt++) {
        if (executor.isShutdown() || !isResponsible.getAsBoolean()) {
          throw new IOException("This node is stopping, or no longer runs the backup schedule");
        }
        try {
          BackupRequest built = request.build();
          return Futures.call(
                  OwnershipCheck.readsIndex(built) ? ownershipCheck : () -> completedFuture(null))
              .thenCompose(unused -> handleRequest(built, WireVersions.CURRENT.max()))
              .join();
        } catch (CompletionException e) {
          Throwable cause = Futures.unwrap(e);
          if (attempt == MAX_ATTEMPT_COUNT
              || (cause instanceof RequestException refusal
                  && FINAL_ERROR_CODES.contains(refusal.getCode()))) {
            throw new IOException(cause.getMessage(), e);
          }
          Futures.backOff(scheduler, attempt, INITIAL_RETRY_DELAY, MAX_RETRY_DELAY).join();
        }
      }
    }

    @Override
    public <T> T callStore(Function<ObjectStore, CompletableFuture<T>> request) throws IOException {
      return BackupConnection.awaitStoreCall(request.apply(store));
    }

    @Override
    public void sleep(Duration duration) {
      Uninterruptibles.sleepUninterruptibly(duration);
    }

    @Override
    public Executor getExecutor() {
      return executor;
    }

    @Override
    public void reportProgress(String message) {
      LOG.info("Scheduled backup: {}", message);
    }
  }
}
