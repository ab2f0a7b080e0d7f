package io.listguard.objectstore;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStoreException.Kind;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Retries transient failures with backoff until {@code retryTimeout} has passed. After an attempt
 * with an unknown outcome every failure is reported as {@code OUTCOME_UNKNOWN}, and even after a
 * success that attempt may still take effect. Per-key failures of a batch delete are not retried.
 */
public final class RetryingObjectStore implements ObjectStore {
  private static final Duration INITIAL_DELAY = Duration.ofMillis(20);
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);

  private final ObjectStore store;
  private final Scheduler scheduler;
  private final Duration retryTimeout;
  private final AtomicLong retryCount = new AtomicLong();
  private volatile boolean retriesStopped;

  public RetryingObjectStore(ObjectStore store, Scheduler scheduler, Duration retryTimeout) {
    this.store = store;
    this.scheduler = scheduler;
    this.retryTimeout = retryTimeout;
  }

  @Override
  public CompletableFuture<String> putObject(
      String key,
      ByteBuffer content,
      ObjectMetadata metadata,
      @Nullable Instant deadline,
      WriteMode mode) {
    return retryRequest(() -> store.putObject(key, content, metadata, deadline, mode));
  }

  @Override
  public CompletableFuture<Integer> readObject(
      String key,
      @Nullable String expectedEtag,
      long offset,
      ByteBuffer destination,
      BufferGuard guard) {
    return retryRequest(() -> store.readObject(key, expectedEtag, offset, destination, guard));
  }

  @Override
  public CompletableFuture<InputStream> openObject(
      String key, @Nullable String expectedEtag, long offset, long length) {
    return retryRequest(() -> store.openObject(key, expectedEtag, offset, length));
  }

  @Override
  public CompletableFuture<ObjectHead> headObject(String key) {
    return retryRequest(() -> store.headObject(key));
  }

  @Override
  public CompletableFuture<String> readTags(String key) {
    return retryRequest(() -> store.readTags(key));
  }

  @Override
  public CompletableFuture<Map<String, String>> readGrants(String key) {
    return retryRequest(() -> store.readGrants(key));
  }

  @Override
  public CompletableFuture<Void> checkLockAccess(String key) {
    return retryRequest(() -> store.checkLockAccess(key));
  }

  @Override
  public CompletableFuture<ListPage> listObjects(ListRequest request) {
    return retryRequest(() -> DotNameListing.listObjects(store, request));
  }

  @Override
  public CompletableFuture<String> copyObject(
      CopySource source,
      String key,
      ObjectMetadata metadata,
      @Nullable Instant deadline,
      WriteMode mode) {
    return retryRequest(() -> store.copyObject(source, key, metadata, deadline, mode));
  }

  @Override
  public CompletableFuture<Void> deleteObject(
      String key, @Nullable Instant deadline, @Nullable String expectedEtag) {
    return retryRequest(() -> store.deleteObject(key, deadline, expectedEtag));
  }

  @Override
  public CompletableFuture<Map<String, ObjectStoreException>> deleteObjects(
      List<String> keys, @Nullable Instant deadline) {
    return retryRequest(() -> store.deleteObjects(keys, deadline));
  }

  @Override
  public CompletableFuture<MultipartUpload> createUpload(
      String key, ObjectMetadata metadata, @Nullable Instant deadline) {
    return retryRequest(() -> store.createUpload(key, metadata, deadline));
  }

  @Override
  public CompletableFuture<UploadedPart> uploadPart(
      MultipartUpload upload, int partNumber, ByteBuffer content, @Nullable Instant deadline) {
    return retryRequest(() -> store.uploadPart(upload, partNumber, content, deadline));
  }

  @Override
  public CompletableFuture<UploadedPart> copyPart(
      MultipartUpload upload,
      int partNumber,
      CopySource source,
      long offset,
      long length,
      @Nullable Instant deadline) {
    return retryRequest(() -> store.copyPart(upload, partNumber, source, offset, length, deadline));
  }

  @Override
  public CompletableFuture<String> completeUpload(
      MultipartUpload upload,
      List<UploadedPart> parts,
      @Nullable Instant deadline,
      WriteMode mode) {
    return retryRequest(() -> store.completeUpload(upload, parts, deadline, mode));
  }

  @Override
  public CompletableFuture<Void> abortUpload(MultipartUpload upload, @Nullable Instant deadline) {
    return retryRequest(() -> store.abortUpload(upload, deadline));
  }

  @Override
  public CompletableFuture<UploadPage> listUploads(
      String prefix, @Nullable MultipartUpload startAfter) {
    return retryRequest(() -> store.listUploads(prefix, startAfter));
  }

  @Override
  public CompletableFuture<Instant> readClock() {
    return retryRequest(store::readClock);
  }

  @Override
  public ObjectMetadata addDefaultEncryption(ObjectMetadata metadata) {
    return store.addDefaultEncryption(metadata);
  }

  @Override
  public long getRetryCount() {
    return retryCount.get();
  }

  /** Makes the next failure of each request final, and leaves the underlying store open. */
  public void stopRetries() {
    retriesStopped = true;
  }

  @Override
  public void close() {
    stopRetries();
    store.close();
  }

  private <T> CompletableFuture<T> retryRequest(Supplier<CompletableFuture<T>> request) {
    return sendAttempt(request, scheduler.nanoTime(), 0, false);
  }

  private <T> CompletableFuture<T> sendAttempt(
      Supplier<CompletableFuture<T>> request,
      long startNanos,
      int attempt,
      boolean outcomeUnknown) {
    return Futures.recover(
        request.get(),
        ObjectStoreException.class,
        failure -> {
          if (failure.isTransient()
              && !retriesStopped
              && scheduler.nanoTime() - startNanos < retryTimeout.toNanos()) {
            retryCount.incrementAndGet();
            boolean unknown = outcomeUnknown || failure.getKind() == Kind.OUTCOME_UNKNOWN;
            return Futures.backOff(scheduler, attempt, INITIAL_DELAY, MAX_DELAY)
                .thenCompose(unused -> sendAttempt(request, startNanos, attempt + 1, unknown));
          }
          return CompletableFuture.failedFuture(
              outcomeUnknown && failure.getKind() != Kind.OUTCOME_UNKNOWN
                  ? new ObjectStoreException(
                      Kind.OUTCOME_UNKNOWN,
                      "An earlier attempt may have been applied: " + failure.getMessage(),
                      failure)
                  : failure);
        });
  }
}
