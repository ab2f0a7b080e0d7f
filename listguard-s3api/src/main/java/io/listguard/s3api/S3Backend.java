package io.listguard.s3api;

import io.listguard.common.Futures;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.UploadPage;
import io.listguard.objectstore.UploadedPart;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The bucket behind an {@link S3Server}. Methods are called on event loops and must not wait for
 * the network. They throw or fail with {@link S3Exception}. ETags have no quotes.
 */
public interface S3Backend {
  /** One version of an object. */
  interface ObjectReader {
    ObjectHead getHead();

    /** Returns the attributes with the tags, which the head may only count. */
    default CompletableFuture<ObjectMetadata> readMetadata() {
      return CompletableFuture.completedFuture(getHead().metadata());
    }

    /** Returns whether reads may overlap, and each returns its whole {@code maxLength}. */
    default boolean allowsReadAhead() {
      return false;
    }

    /** Returns 1 to {@code maxLength} bytes from {@code offset}, which is within the object. */
    CompletableFuture<ByteBuffer> read(long offset, int maxLength);
  }

  /** An object or part that has no effect until it is committed. Calls do not overlap. */
  interface ObjectWriter {
    /** Appends {@code bytes}, which the writer may keep. */
    CompletableFuture<Void> write(ByteBuffer bytes);

    /** Returns the ETag. */
    CompletableFuture<String> commit();

    /** Frees what was written. Has no effect once {@link #commit} has been called. */
    void abort();
  }

  /** The If-Match and If-None-Match headers of a write. */
  record WriteCondition(@Nullable String expectedEtag, boolean expectAbsent) {
    public static final WriteCondition NONE = new WriteCondition(null, false);
  }

  /** What a rename does with a destination that is a directory with children. */
  enum RenameMode {
    REFUSE,
    /** Deletes it, with everything under it. */
    REPLACE,
    /** Adds the source's files and directories to it. */
    MERGE;

    public static final String HEADER = "x-amz-listguard-rename-mode";
  }

  /** A key to delete, on the condition that its object has {@code expectedEtag}, or any for "*". */
  record DeleteTarget(String key, @Nullable String expectedEtag) {}

  /**
   * A mutation whose head has arrived.
   *
   * @param conditional whether it has If-Match or If-None-Match, or copies its key onto itself
   * @param retryId equal in all attempts of one call of the client, or empty if it sent no such id
   * @param age the time since the head arrived
   * @param end completes when the response has been sent or the client has disconnected
   */
  record MutationContext(
      S3Operation operation,
      String key,
      boolean conditional,
      String retryId,
      Duration age,
      CompletableFuture<Void> end) {}

  /** Returns the view of this backend that serves one mutation. */
  default S3Backend beginMutation(MutationContext context) {
    return this;
  }

  /** Changes the memory that one request's buffer takes, or throws if there is too little. */
  default void resizeBuffer(long oldBytes, long newBytes) {}

  /** Returns whether idle downloads must give up their buffers. */
  default boolean isMemoryLow() {
    return false;
  }

  /** Returns whether a long copy, completion or bulk delete gets its status before its result. */
  default boolean sendsEarlyStatus() {
    return false;
  }

  /** Returns the clock against which signatures expire. */
  Instant getTime();

  default BucketProperties getProperties() {
    return BucketProperties.DEFAULT;
  }

  /** Surrounds each authenticated request, once its body has arrived. */
  default <T> CompletableFuture<T> intercept(
      S3Operation operation, String key, boolean hasBody, Supplier<CompletableFuture<T>> request) {
    return request.get();
  }

  /** Surrounds a copy to an object, from the read of its source to the new object's ETag. */
  default CompletableFuture<String> runCopy(Supplier<CompletableFuture<String>> copy) {
    return copy.get();
  }

  /** Runs {@code conditions}, which throws if one on the source of a copy is false. */
  default void checkCopySource(@Nullable String expectedEtag, Runnable conditions) {
    conditions.run();
  }

  /** Returns when a rename last gave the object its key, or the epoch. It kept its date. */
  default CompletableFuture<Instant> findRenameTime(String key) {
    return CompletableFuture.completedFuture(Instant.EPOCH);
  }

  /** With {@code headOnly}, the caller does not read. */
  CompletableFuture<ObjectReader> openReader(String key, boolean headOnly);

  CompletableFuture<ObjectWriter> openWriter(
      String key, ObjectMetadata metadata, WriteCondition condition);

  CompletableFuture<ListPage> listObjects(ListRequest request);

  /** Succeeds for an absent key if the target has no condition. */
  CompletableFuture<Void> deleteObject(DeleteTarget target);

  /** A delete that has succeeded, but whose response must not end before {@code remainingWait}. */
  record AppliedDelete(CompletableFuture<Void> remainingWait) {}

  /** As {@link #deleteObject}, but completes before any wait that follows the delete. */
  default CompletableFuture<AppliedDelete> applyDelete(DeleteTarget target) {
    return deleteObject(target)
        .thenApply(unused -> new AppliedDelete(CompletableFuture.completedFuture(null)));
  }

  default CompletableFuture<Void> deleteObject(String key) {
    return deleteObject(new DeleteTarget(key, null));
  }

  /** Returns the result of each target, in order, or a failure of the whole request. */
  default CompletableFuture<List<CompletableFuture<Void>>> deleteObjects(
      List<DeleteTarget> targets) {
    return CompletableFuture.completedFuture(
        targets.stream().map(target -> Futures.call(() -> deleteObject(target))).toList());
  }

  default CompletableFuture<Void> renameObject(
      String sourceKey, String key, WriteCondition condition) {
    return renameObject(sourceKey, key, condition, RenameMode.REFUSE);
  }

  /** Only {@link RenameMode#REFUSE} allows a {@code condition}. */
  CompletableFuture<Void> renameObject(
      String sourceKey, String key, WriteCondition condition, RenameMode mode);

  CompletableFuture<MultipartUpload> createUpload(String key, ObjectMetadata metadata);

  CompletableFuture<ObjectWriter> openPartWriter(MultipartUpload upload, int partNumber);

  /** Returns the ETag. {@code parts} is ascending and not empty. */
  CompletableFuture<String> completeUpload(
      MultipartUpload upload, List<UploadedPart> parts, WriteCondition condition);

  /** Completes an upload on the further condition that the object has {@code expectedLength}. */
  default CompletableFuture<String> completeUpload(
      MultipartUpload upload,
      List<UploadedPart> parts,
      WriteCondition condition,
      long expectedLength) {
    throw new S3Exception(
        S3Exception.Code.NOT_IMPLEMENTED, "x-amz-mp-object-size is not supported");
  }

  CompletableFuture<Void> abortUpload(MultipartUpload upload);

  CompletableFuture<UploadPage> listUploads(String prefix, @Nullable MultipartUpload startAfter);
}
