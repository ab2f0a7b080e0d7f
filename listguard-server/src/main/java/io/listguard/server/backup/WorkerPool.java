package io.listguard.server.backup;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupTask;
import io.listguard.protocol.wire.BackupTaskResult;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;

/** Sends tasks to the workers of all nodes, one to each at a time. Thread-safe. */
final class WorkerPool {
  /** Each attempt is on the next node. */
  private static final int MAX_ATTEMPT_COUNT = 6;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final BackupConnection connection;
  private final int workerCount;
  private final BlockingQueue<Integer> idleWorkerNumbers = new LinkedBlockingQueue<>();
  private final SecureRandom random = new SecureRandom();

  private WorkerPool(BackupConnection connection, int workerCount) {
    this.connection = connection;
    this.workerCount = workerCount;
    IntStream.range(0, workerCount).forEach(idleWorkerNumbers::add);
  }

  /** Uses every worker, since the cluster has no clients. */
  static WorkerPool openForRestore(BackupConnection connection) throws IOException {
    return new WorkerPool(connection, readWorkerCount(connection));
  }

  /** Uses half of the workers, which leaves cores to clients. */
  static WorkerPool openForBackup(BackupConnection connection) throws IOException {
    return new WorkerPool(connection, (readWorkerCount(connection) + 1) / 2);
  }

  private static int readWorkerCount(BackupConnection connection) throws IOException {
    return connection
        .sendRequest(BackupRequest.newBuilder().setCountWorkers(true))
        .getWorkerCount();
  }

  int getWorkerCount() {
    return workerCount;
  }

  /** Waits for an idle worker, and then for the task's end. */
  @CanIgnoreReturnValue
  BackupTaskResult runTask(BackupTask.Builder task) throws IOException {
    int workerNumber = Uninterruptibles.takeUninterruptibly(idleWorkerNumbers);
    try {
      for (int attempt = 1; ; attempt++) {
        BackupTaskResult result =
            awaitTask(
                task.setId(random.nextLong()).setWorkerNumber(workerNumber + attempt).build());
        if (result.getState() == BackupTaskResult.State.FINISHED) {
          return result;
        }
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new IOException(result.getFailureMessage());
        }
        // The first retry is the usual one while a node is down.
        connection.sleep(RETRY_DELAY.multipliedBy(attempt - 1));
      }
    } finally {
      idleWorkerNumbers.add(workerNumber);
    }
  }

  /** A node holds each request for a moment, so the polls need no delay. */
  private BackupTaskResult awaitTask(BackupTask task) throws IOException {
    BackupTask poll = task.toBuilder().clearWork().build();
    BackupTaskResult result = sendTask(task);
    while (result.getState() == BackupTaskResult.State.RUNNING) {
      result = sendTask(poll);
    }
    return result;
  }

  private BackupTaskResult sendTask(BackupTask task) throws IOException {
    return connection.sendRequest(BackupRequest.newBuilder().setRunTask(task)).getTaskResult();
  }
}
