package io.listguard.server.backup;

import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** A connection whose requests name the attempt of the takeover that it has received. */
final class RestoreAttempt implements BackupConnection {
  private final BackupConnection connection;
  private volatile long attemptTimestamp;

  RestoreAttempt(BackupConnection connection) {
    this.connection = connection;
  }

  @Override
  public BackupResponse sendRequest(BackupRequest.Builder request) throws IOException {
    BackupResponse response = connection.sendRequest(request.setAttemptTimestamp(attemptTimestamp));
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
