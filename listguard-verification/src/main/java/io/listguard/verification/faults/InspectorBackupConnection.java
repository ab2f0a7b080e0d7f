package io.listguard.verification.faults;

import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupResponse;
import io.listguard.server.backup.BackupConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a backup or a restore over an inspector's connections, and logs its progress. */
public record InspectorBackupConnection(
    ClusterInspector inspector, Executor threads, Consumer<String> progressLog)
    implements BackupConnection {
  @Override
  public BackupResponse sendRequest(BackupRequest.Builder request) throws IOException {
    return inspector.getClient().sendBackup(request.build(), Subtree.CALL_TIMEOUT);
  }

  @Override
  public <T> T callStore(Function<ObjectStore, CompletableFuture<T>> request) throws IOException {
    try {
      return request.apply(inspector.getStore()).join();
    } catch (CompletionException e) {
      throw new IOException(e.getCause());
    }
  }

  @Override
  public void sleep(Duration duration) {
    Uninterruptibles.sleepUninterruptibly(duration);
  }

  @Override
  public Executor getExecutor() {
    return threads;
  }

  @Override
  public void reportProgress(String message) {
    progressLog.accept(message);
  }
}
