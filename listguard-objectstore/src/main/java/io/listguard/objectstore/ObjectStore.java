package io.listguard.objectstore;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One bucket of an eventually consistent object store. Implementations are thread-safe.
 *
 * <p>A call sends one request and does not retry; {@link RetryingObjectStore} adds retries. A
 * future fails with {@link ObjectStoreException}, and may complete on a network thread, so its
 * callbacks must not block. Within the lag bound every read, including the source of a copy, may
 * see any recent state of a key. ETags have no quotes.
 *
 * <p>A non-null {@code deadline} is a time on the store's clock, at most {@link
 * #MAX_DEADLINE_DISTANCE} ahead, and is rounded down to a second. The store rejects a request that
 * arrives later, however long the sender was paused, because the signature's expiry depends on
 * {@code deadline} and not on the sender's clock. A request that arrived in time may take effect
 * later. Stores check the deadline when the headers arrive, so it does not bound a request with a
 * body: a PUT with content, a part, a batch delete or a completion.
 *
 * <p>A store may honor, ignore or refuse the condition of a write or a delete. A false condition
 * fails with {@code PRECONDITION_FAILED}, and a refused one with {@code UNSUPPORTED}.
 */
public interface ObjectStore extends AutoCloseable {
  int MAX_KEY_BYTES = 1024;

  /** The most entries in a listing page, and the most keys in {@link #deleteObjects}. */
  int MAX_KEYS_PER_REQUEST = 1000;

  int MAX_PART_COUNT = 10_000;

  /** The minimum size of every part but the last. */
  int MIN_PART_BYTES = 5 << 20;

  /** The maximum size of one PUT, copy or part. */
  long MAX_REQUEST_BYTES = 5L << 30;

  Duration MAX_DEADLINE_DISTANCE = Duration.ofHours(1);

  /**
   * Atomically creates or replaces an object and returns its ETag. The position of {@code content}
   * is not changed, and its bytes must not change until the future completes.
   */
  CompletableFuture<String> putObject(
      String key,
      ByteBuffer content,
      ObjectMetadata metadata,
      @Nullable Instant deadline,
      WriteMode mode);

  default CompletableFuture<String> putObject(
      String key, ByteBuffer content, ObjectMetadata metadata, @Nullable Instant deadline) {
    return putObject(key, content, metadata, deadline, WriteMode.REPLACE);
  }

  /**
   * Reads one version of an object from {@code offset} until {@code destination} is full or the
   * object ends, advances {@code destination} and returns the byte count. A failure leaves the
   * position of {@code destination} unchanged, but may have written beyond it. Bytes that arrive
   * after {@code guard} is closed are discarded.
   */
  CompletableFuture<Integer> readObject(
      String key,
      @Nullable String expectedEtag,
      long offset,
      ByteBuffer destination,
      BufferGuard guard);

  default CompletableFuture<Integer> readObject(
      String key, @Nullable String expectedEtag, long offset, ByteBuffer destination) {
    return readObject(key, expectedEtag, offset, destination, new BufferGuard());
  }

  /**
   * Opens a blocking stream over at most {@code length} bytes, {@code length > 0}, of one version
   * of an object. The stream buffers a bounded amount, throws {@code IOException} if the transfer
   * breaks, and must be closed.
   */
  CompletableFuture<InputStream> openObject(
      String key, @Nullable String expectedEtag, long offset, long length);

  /** Fails with {@code NOT_FOUND} for an absent key, and the store may cache that answer. */
  CompletableFuture<ObjectHead> headObject(String key);

  /** Returns the tags as the value of {@link ObjectMetadata#TAGGING}, which is empty for none. */
  CompletableFuture<String> readTags(String key);

  /** Returns the ACL by {@link ObjectMetadata#GRANT_NAMES}, or nothing if it is the default one. */
  CompletableFuture<Map<String, String>> readGrants(String key);

  /**
   * Fails with {@code REJECTED} if an earlier {@link #headObject} may have omitted the object's
   * retention or legal hold, as it does for a caller that may not read them.
   */
  CompletableFuture<Void> checkLockAccess(String key);

  /** Returns one page in UTF-8 byte order. A page is not a snapshot: each key lags separately. */
  CompletableFuture<ListPage> listObjects(ListRequest request);

  /**
   * Atomically creates or replaces {@code key} with one version of {@code source}, of at most
   * {@link #MAX_REQUEST_BYTES}, and with {@code metadata}. Of the source's attributes only the tags
   * are kept, if {@code metadata} has none. Returns the ETag of the copy.
   */
  CompletableFuture<String> copyObject(
      CopySource source,
      String key,
      ObjectMetadata metadata,
      @Nullable Instant deadline,
      WriteMode mode);

  default CompletableFuture<String> copyObject(
      CopySource source, String key, ObjectMetadata metadata, @Nullable Instant deadline) {
    return copyObject(source, key, metadata, deadline, WriteMode.REPLACE);
  }

  /**
   * Deletes an object, on the condition that it has {@code expectedEtag} if that is not null. An
   * absent key is a success, but some stores treat it as a false condition.
   */
  CompletableFuture<Void> deleteObject(
      String key, @Nullable Instant deadline, @Nullable String expectedEtag);

  /** Deletes an object. Succeeds for an absent key. */
  default CompletableFuture<Void> deleteObject(String key, @Nullable Instant deadline) {
    return deleteObject(key, deadline, null);
  }

  /**
   * Deletes each key separately and returns the keys that failed, in request order. If the future
   * fails with {@code OUTCOME_UNKNOWN}, any subset may have been deleted.
   */
  CompletableFuture<Map<String, ObjectStoreException>> deleteObjects(
      List<String> keys, @Nullable Instant deadline);

  /** Starts an upload. A failure may leave one that only {@link #listUploads} can find. */
  CompletableFuture<MultipartUpload> createUpload(
      String key, ObjectMetadata metadata, @Nullable Instant deadline);

  /** Stores or replaces a part, numbered from 1. Treats {@code content} as {@link #putObject}. */
  CompletableFuture<UploadedPart> uploadPart(
      MultipartUpload upload, int partNumber, ByteBuffer content, @Nullable Instant deadline);

  /** Stores or replaces a part with a range of one version of {@code source}. */
  CompletableFuture<UploadedPart> copyPart(
      MultipartUpload upload,
      int partNumber,
      CopySource source,
      long offset,
      long length,
      @Nullable Instant deadline);

  /**
   * Atomically creates or replaces the object from {@code parts}, in ascending order, and returns
   * its ETag. A PUT or DELETE made after {@link #createUpload} may win over it. Repeating a
   * completion that took effect may fail with {@code NO_SUCH_UPLOAD}.
   */
  CompletableFuture<String> completeUpload(
      MultipartUpload upload, List<UploadedPart> parts, @Nullable Instant deadline, WriteMode mode);

  default CompletableFuture<String> completeUpload(
      MultipartUpload upload, List<UploadedPart> parts, @Nullable Instant deadline) {
    return completeUpload(upload, parts, deadline, WriteMode.REPLACE);
  }

  /** Discards an upload and its parts. Succeeds if it has ended already; deletes no object. */
  CompletableFuture<Void> abortUpload(MultipartUpload upload, @Nullable Instant deadline);

  /** Returns one page of the unfinished uploads under {@code prefix}, ordered by key. */
  CompletableFuture<UploadPage> listUploads(String prefix, @Nullable MultipartUpload startAfter);

  /**
   * Returns the store's clock at some instant during the call, rounded down to a second, so the
   * result is never ahead of that clock.
   */
  CompletableFuture<Instant> readClock();

  /** Returns the attributes that a write with {@code metadata} sends. */
  default ObjectMetadata addDefaultEncryption(ObjectMetadata metadata) {
    return metadata;
  }

  /** Returns how many attempts this store has repeated after a transient failure. */
  default long getRetryCount() {
    return 0;
  }

  @Override
  void close();
}
