package io.listguard.server.backup;

import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupResponse;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A connection whose requests name their phase, and the attempt of the received takeover. */
final class RestoreAttempt implements BackupConnection {
  private final BackupConnection connection;
  private final long attemptId = new SecureRandom().nextLong();
  private volatile long attemptTimestamp;
  private final AtomicInteger phase = new AtomicInteger();

  RestoreAttempt(BackupConnection connection) {
    this.connection = connection;
  }

  /** From the next request on, the cluster refuses late copies of the earlier ones. */
  void advancePhase() {
    phase.incrementAndGet();
  }

  @Override
  public BackupResponse sendRequest(BackupRequest.Builder request) throws IOException {
    BackupResponse response =
        connection.sendRequest(
            request
                .setAttemptId(attemptId)
                .setAttemptTimestamp(attemptTimestamp)
                .setPhase(phase.get()));
    if (response.hasTakeover()) {
      attemptTimestamp = response.getTakeover().getAttemptTimestamp();
    }
    return response;
  }

  @Override
  public <T> T callStore(Function<ObjectStore, CompletableFuture<T>> request) throws IOException {
    return connection.callStore(request);
  }

  @Override
  public void sleep(Duration duration) {
    connection.sleep(duration);
  }

  @Override
  public Executor getExecutor() {
    return connection.getExecutor();
  }

  @Override
  public void reportProgress(String message) {
    connection.reportProgress(message);
  }
}
