package io.listguard.server.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupTask;
import io.listguard.protocol.wire.BackupTaskResult;
import io.listguard.protocol.wire.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this node's share of the tasks of backups and restores, and forwards the others. It keeps
 * only running and just finished tasks, so the caller repeats one that a restart has lost.
 */
final class NodeWorkers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeWorkers.class);
  private static final Duration MAX_HOLD_DURATION = Duration.ofMillis(500);
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(10);

  /** Covers a lost reply. A result can have megabytes. */
  private static final Duration RESULT_RETENTION = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final NodeBackups.Peers peers;
  private final BackupWorker worker;
  private final int threadCount = BackupWorker.getLocalWorkerCount();
  private final ExecutorService executor =
      Executors.newFixedThreadPool(
          threadCount,
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("backup-worker-%d").build());
  private final Map<Long, CompletableFuture<BackupTaskResult>> resultsById =
      new ConcurrentHashMap<>();

  NodeWorkers(Scheduler scheduler, NodeBackups.Peers peers, BackupConnection connection) {
    this.scheduler = scheduler;
    this.peers = peers;
    worker = new BackupWorker(connection);
  }

  /** Assumes that all nodes are like this one. */
  int getClusterWorkerCount() {
    return threadCount * peers.nodeIds().get().size();
  }

  CompletableFuture<BackupTaskResult> handleTask(BackupRequest request) {
    BackupTask task = request.getRunTask();
    List<Integer> nodeIds = peers.nodeIds().get().stream().sorted().toList();
    int nodeId = nodeIds.get(Math.floorMod(task.getWorkerNumber(), nodeIds.size()));
    if (task.getForwarded() || nodeId == peers.ownNodeId()) {
      return awaitResult(request);
    }
    var forwarded = request.toBuilder().setRunTask(task.toBuilder().setForwarded(true));
    return peers
        .sender()
        .sendRequest(nodeId, Request.newBuilder().setBackup(forwarded).build(), FORWARD_TIMEOUT)
        .thenApply(response -> response.getBackup().getTaskResult())
        .exceptionally(
            failure -> toFailure("Node " + nodeId + ": " + Futures.unwrap(failure).getMessage()));
  }

  private CompletableFuture<BackupTaskResult> awaitResult(BackupRequest request) {
    BackupTask task = request.getRunTask();
    CompletableFuture<BackupTaskResult> result =
        task.getWorkCase() == BackupTask.WorkCase.WORK_NOT_SET
            ? resultsById.get(task.getId())
            : resultsById.computeIfAbsent(
                task.getId(),
                id -> CompletableFuture.supplyAsync(() -> runTask(request), executor));
    if (result == null) {
      return completedFuture(toFailure("Node " + peers.ownNodeId() + " has lost the task"));
    }
    return result.applyToEither(
        scheduler
            .sleep(MAX_HOLD_DURATION)
            .thenApply(
                unused ->
                    BackupTaskResult.newBuilder().setState(BackupTaskResult.State.RUNNING).build()),
        Function.identity());
  }

  private BackupTaskResult runTask(BackupRequest request) {
    long id = request.getRunTask().getId();
    try {
      return worker.runTask(request);
    } catch (IOException e) {
      return toFailure(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      LOG.warn("A {} task failed", request.getRunTask().getWorkCase(), e);
      return toFailure(e.toString());
    } finally {
      scheduler.schedule(RESULT_RETENTION, () -> resultsById.remove(id));
    }
  }

  private static BackupTaskResult toFailure(String message) {
    return BackupTaskResult.newBuilder()
        .setState(BackupTaskResult.State.FAILED)
        .setFailureMessage(message)
        .build();
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
