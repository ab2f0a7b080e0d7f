package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.CopySource;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.listguard.objectstore.UploadPage;
import io.listguard.objectstore.WriteMode;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.reconciler.proto.Claim;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the write or the delete of a claim into store requests.
 *
 * <p>Invariant: a claimed key changes only through a request without a body, which its deadline
 * bounds, or through a completion, which {@link UploadFence} bounds. Where the store honors
 * conditions, no request replaces an object or deletes one with another ETag.
 */
final class ObjectWriter {
  /** The name of the user metadata that holds the id of the claim that wrote the object. */
  static final String STAMP_NAME = "listguard-claim";

  private static final int MAX_CONCURRENT_PARTS = 16;
  private static final int MAX_DELETE_RETRIES = 4;
  private static final Duration INITIAL_DELAY = Duration.ofMillis(200);
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);

  private final Scheduler scheduler;
  private final ObjectStore store;
  private final BooleanSupplier ownsBucket;
  private final long maxSingleCopyBytes;
  private final OptionalCondition putCondition = new OptionalCondition();
  private final OptionalCondition copyCondition = new OptionalCondition();
  private final OptionalCondition completionCondition = new OptionalCondition();
  private final OptionalCondition deleteCondition = new OptionalCondition();

  /** {@code ownsBucket} is checked before each change, because a task can outlast a takeover. */
  ObjectWriter(
      Scheduler scheduler, ObjectStore store, BooleanSupplier ownsBucket, long maxSingleCopyBytes) {
    this.scheduler = scheduler;
    this.store = store;
    this.ownsBucket = ownsBucket;
    this.maxSingleCopyBytes = maxSingleCopyBytes;
  }

  static boolean hasStamp(ObjectHead head, Claim claim) {
    return Long.toHexString(claim.getId()).equals(head.metadata().userMetadata().get(STAMP_NAME));
  }

  private ObjectStore getWritableStore() {
    if (!ownsBucket.getAsBoolean()) {
      throw new ObjectStoreException(Kind.UNAVAILABLE, "The bucket's ownership is not verified");
    }
    return store;
  }

  boolean isCopiedInParts(FileEntry file) {
    return file.getLength() > maxSingleCopyBytes;
  }

  private static Instant getDeadline(ClaimAttempt attempt) {
    return Instant.ofEpochSecond(attempt.claim().getDeadlineEpochSecond());
  }

  /** Returns the ETag of the new object. */
  CompletableFuture<String> writeObject(ClaimAttempt attempt) {
    FileEntry file = attempt.source();
    Instant deadline = getDeadline(attempt);
    var source = new CopySource(file.getObjectKey(), WorkRecorder.getObjectEtag(file));
    return readMetadata(file)
        .thenCompose(
            original -> {
              Map<String, String> stamped = new TreeMap<>(original.userMetadata());
              stamped.put(STAMP_NAME, Long.toHexString(attempt.claim().getId()));
              var metadata = new ObjectMetadata(original.contentType(), stamped);
              if (file.getObjectKey().isEmpty()) {
                return createObject(
                    attempt.key(),
                    putCondition,
                    mode ->
                        getWritableStore()
                            .putObject(
                                attempt.key(), ByteBuffer.allocate(0), metadata, deadline, mode));
              }
              if (!isCopiedInParts(file)) {
                return createObject(
                    attempt.key(),
                    copyCondition,
                    mode ->
                        getWritableStore()
                            .copyObject(source, attempt.key(), metadata, deadline, mode));
              }
              return getWritableStore()
                  .createUpload(attempt.key(), metadata, deadline)
                  .thenCompose(upload -> copyParts(upload, source, file.getLength(), deadline));
            });
  }

  /** A 412 may be due to the source of a copy or to an object at {@code key}, even our own. */
  private CompletableFuture<String> createObject(
      String key,
      OptionalCondition condition,
      Function<WriteMode, CompletableFuture<String>> request) {
    return ObjectStoreException.recover(
        condition.sendRequest(
            () -> request.apply(WriteMode.CREATE), () -> request.apply(WriteMode.REPLACE)),
        Kind.PRECONDITION_FAILED,
        failure ->
            findHead(key)
                .thenApply(
                    head -> {
                      throw head.isPresent() ? new OccupiedKeyException(key) : failure;
                    }));
  }

  private CompletableFuture<Optional<ObjectHead>> findHead(String key) {
    return ObjectStoreException.recover(
        store.headObject(key).thenApply(Optional::of),
        Kind.NOT_FOUND,
        absence -> completedFuture(Optional.empty()));
  }

  /** Deletes the object of a delete claim, or fails with {@link OccupiedKeyException}. */
  CompletableFuture<Void> deleteObject(ClaimAttempt attempt) {
    String etag = attempt.claim().getEtag();
    if (etag.isEmpty()) {
      // The claim took over from an unacknowledged write, whose object may not be shown yet.
      return deleteStamped(
          attempt,
          () -> getWritableStore().deleteObject(attempt.key(), getDeadline(attempt), null));
    }
    return ObjectStoreException.recover(
        deleteVersion(attempt, etag),
        Kind.PRECONDITION_FAILED,
        failure -> deleteStamped(attempt, () -> completedFuture(null)));
  }

  /** Each attempt of a write may have given its object another ETag, but the same stamp. */
  private CompletableFuture<Void> deleteStamped(
      ClaimAttempt attempt, Supplier<CompletableFuture<Void>> ifAbsent) {
    return findHead(attempt.key())
        .thenCompose(
            head -> {
              if (head.isEmpty()) {
                return ifAbsent.get();
              }
              boolean emptyMarker = attempt.key().endsWith("/") && head.get().summary().size() == 0;
              if (!emptyMarker && !hasStamp(head.get(), attempt.claim())) {
                throw new OccupiedKeyException(attempt.key());
              }
              return ObjectStoreException.recover(
                  deleteVersion(attempt, head.get().summary().etag()),
                  Kind.PRECONDITION_FAILED,
                  failure -> {
                    throw new OccupiedKeyException(attempt.key());
                  });
            });
  }

  private CompletableFuture<Void> deleteVersion(ClaimAttempt attempt, String etag) {
    return deleteCondition.sendRequest(
        () -> getWritableStore().deleteObject(attempt.key(), getDeadline(attempt), etag),
        () -> getWritableStore().deleteObject(attempt.key(), getDeadline(attempt), null));
  }

  /** An entry that was adopted from a listing lacks the metadata of its object. */
  private CompletableFuture<ObjectMetadata> readMetadata(FileEntry file) {
    boolean writtenByClient =
        !StagingKeys.isNaturalKey(file.getObjectKey()) && file.getObjectEtag().isEmpty();
    if (writtenByClient || !file.getContentType().isEmpty()) {
      return completedFuture(new ObjectMetadata(file.getContentType(), file.getUserMetadataMap()));
    }
    return store
        .headObject(file.getObjectKey())
        .thenApply(
            head -> {
              String expectedEtag = WorkRecorder.getObjectEtag(file);
              if (!head.summary().etag().equals(expectedEtag)) {
                throw new ObjectStoreException(
                    Kind.PRECONDITION_FAILED,
                    "The source has ETag " + head.summary().etag() + ", not " + expectedEtag);
              }
              return head.metadata();
            });
  }

  private CompletableFuture<String> copyParts(
      MultipartUpload upload, CopySource source, long length, Instant deadline) {
    long partBytes =
        Math.max(
            maxSingleCopyBytes,
            LongMath.divide(length, ObjectStore.MAX_PART_COUNT, RoundingMode.CEILING));
    int partCount = (int) LongMath.divide(length, partBytes, RoundingMode.CEILING);
    var limiter = new ConcurrencyLimiter(scheduler, MAX_CONCURRENT_PARTS);
    return Futures.mapAll(
            IntStream.range(0, partCount).boxed().toList(),
            part -> {
              long offset = part * partBytes;
              long byteCount = Math.min(partBytes, length - offset);
              return limiter.run(
                  () -> store.copyPart(upload, part + 1, source, offset, byteCount, deadline));
            })
        .thenCompose(
            parts ->
                createObject(
                    upload.key(),
                    completionCondition,
                    mode -> getWritableStore().completeUpload(upload, parts, deadline, mode)));
  }

  /** Aborts the unfinished uploads under {@code prefix} that {@code isAbandoned} selects. */
  CompletableFuture<Void> abortUploads(
      String prefix, Function<UploadPage.PendingUpload, CompletableFuture<Boolean>> isAbandoned) {
    var startAfter = new AtomicReference<@Nullable MultipartUpload>();
    Function<UploadPage.PendingUpload, CompletableFuture<Void>> abortIfAbandoned =
        pending ->
            isAbandoned
                .apply(pending)
                .thenCompose(
                    abandoned ->
                        abandoned
                            ? store.abortUpload(pending.upload(), null)
                            : completedFuture(null));
    return Futures.repeatWhile(
        () ->
            store
                .listUploads(prefix, startAfter.get())
                .thenCompose(
                    page -> {
                      startAfter.set(page.nextStartAfter());
                      return Futures.runAll(page.uploads(), abortIfAbandoned)
                          .thenApply(unused -> page.nextStartAfter() != null);
                    }));
  }

  /**
   * Deletes staging keys, which are never reused, and returns those that failed. Throttled keys are
   * sent again with backoff.
   */
  CompletableFuture<Map<String, ObjectStoreException>> deleteObjects(List<String> keys) {
    return deleteObjects(keys, new LinkedHashMap<>(), 0);
  }

  private CompletableFuture<Map<String, ObjectStoreException>> deleteObjects(
      List<String> keys, Map<String, ObjectStoreException> failures, int retryCount) {
    return Futures.call(() -> getWritableStore().deleteObjects(keys, null))
        .thenCompose(
            failed -> {
              keys.forEach(failures::remove);
              failures.putAll(failed);
              List<String> retried =
                  List.copyOf(
                      Maps.filterValues(failed, ObjectStoreException::isTransient).keySet());
              if (retried.isEmpty() || retryCount == MAX_DELETE_RETRIES) {
                return completedFuture(failures);
              }
              return Futures.backOff(scheduler, retryCount, INITIAL_DELAY, MAX_DELAY)
                  .thenCompose(unused -> deleteObjects(retried, failures, retryCount + 1));
            });
  }
}
