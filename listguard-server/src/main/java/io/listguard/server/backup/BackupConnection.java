package io.listguard.server.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupResponse;
import io.listguard.server.namespace.StoreView;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** The cluster and the bucket, as the caller of a backup or restore reaches them. Calls block. */
public interface BackupConnection {
  /** Retries until the result is definite. */
  @CanIgnoreReturnValue
  BackupResponse sendRequest(BackupRequest.Builder request) throws IOException;

  /** Retries transient failures. */
  @CanIgnoreReturnValue
  <T> T callStore(Function<ObjectStore, CompletableFuture<T>> request) throws IOException;

  /** Waits for a call of {@link #callStore}, and throws its failure with a message for users. */
  static <T> T awaitStoreCall(CompletableFuture<T> call) throws IOException {
    try {
      return call.join();
    } catch (CompletionException e) {
      throw new IOException(StoreView.toRequestException(e).getMessage(), e);
    }
  }

  /** Returns the most entries that a backup over this connection puts in one segment. */
  default int getMaxSegmentEntryCount() {
    return BackupWorker.MAX_SEGMENT_ENTRY_COUNT;
  }

  void sleep(Duration duration);

  /** Returns the threads that make concurrent calls. */
  Executor getExecutor();

  void reportProgress(String message);
}
