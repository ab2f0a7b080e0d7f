package io.listguard.server.bucket.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.math.LongMath;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.objectstore.CopySource;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.listguard.objectstore.UploadPage;
import io.listguard.objectstore.WriteMode;
import io.listguard.protocol.ClaimStamp;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.ReleasedVersions;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.namespace.StoreView;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the write or the delete of a claim into store requests.
 *
 * <p>Invariant: a claimed key changes only through a request without a body, which its deadline
 * bounds, or through a completion, which {@link UploadFence} bounds. Where the store honors
 * conditions, no request replaces an object or deletes one with another ETag.
 */
public final class ObjectWriter {
  /** The name of the user metadata that holds the id of the claim that wrote the object. */
  public static final String STAMP_NAME = ClaimStamp.NAME;

  private static final int MAX_CONCURRENT_PARTS = 16;

  private final Executor executor;
  private final ObjectStore store;
  private final Function<@Nullable Instant, Instant> deadlineLimiter;
  private final long maxSingleCopyBytes;
  private final CopyAttributes attributes;
  private final MultipartEtagDefect copyDefect = new MultipartEtagDefect();
  private final MultipartEtagDefect deleteDefect = new MultipartEtagDefect();
  private final OptionalCondition putCondition = new OptionalCondition();
  private final OptionalCondition copyCondition = new OptionalCondition();
  private final OptionalCondition completionCondition = new OptionalCondition();
  private final OptionalCondition deleteCondition = new OptionalCondition();

  /** {@code deadlineLimiter} is applied to each change, because a task can outlast a takeover. */
  public ObjectWriter(
      Executor executor,
      ObjectStore store,
      Function<@Nullable Instant, Instant> deadlineLimiter,
      long maxSingleCopyBytes,
      boolean assumesNoKmsContext,
      BooleanSupplier needsTagRead) {
    this.executor = executor;
    this.store = store;
    this.deadlineLimiter = deadlineLimiter;
    this.maxSingleCopyBytes = maxSingleCopyBytes;
    this.attributes =
        new CopyAttributes(store, maxSingleCopyBytes, assumesNoKmsContext, needsTagRead);
  }

  public static boolean hasStamp(ObjectHead head, Claim claim) {
    return Long.toHexString(claim.getId()).equals(head.metadata().userMetadata().get(STAMP_NAME));
  }

  /** A single copy of a multipart object on Swift has one ETag in listings and another in HEAD. */
  boolean isCopiedInParts(FileEntry file) {
    return file.getLength() > maxSingleCopyBytes
        || (file.getLength() > 0 && copyDefect.affects(StoreView.getObjectEtag(file)));
  }

  private static Instant getDeadline(ClaimAttempt attempt) {
    return Instant.ofEpochSecond(attempt.claim().getDeadlineEpochSecond());
  }

  /**
   * Returns the ETag of the new object. Succeeds only if the copy is known to have the source's
   * attributes, so an acknowledged claim needs no further check. A fallback copy is not checked,
   * because it is used only if its source is gone.
   */
  CompletableFuture<String> writeObject(ClaimAttempt attempt) {
    boolean isFallback = attempt.claim().getWrite().hasFallbackCopy();
    return (isFallback
            ? attributes.readForFallback(
                attempt.source(),
                attempt.claim().getWrite().getFallbackCopy(),
                getDeadline(attempt))
            : attributes.readExpected(attempt.source(), getDeadline(attempt)))
        .thenCompose(
            expected ->
                sendWrite(
                        attempt,
                        StagingKeys.isStagingKey(attempt.key())
                            ? listStagingAttributes(expected.deferStorageClass(), attempt.claim())
                            : List.of(addStamp(expected, attempt.claim())))
                    .thenCompose(
                        etag ->
                            isFallback
                                    || !CopyAttributes.isCheckRequired(attempt.source(), expected)
                                ? completedFuture(etag)
                                : findLostAttributes(attempt, expected)
                                    .handle(
                                        (lost, failure) -> {
                                          if (failure != null || !lost.isEmpty()) {
                                            // The store may lag, so the resolver decides.
                                            throw new ObjectStoreException(
                                                Kind.OUTCOME_UNKNOWN,
                                                "The attributes of '"
                                                    + attempt.key()
                                                    + "' are not verified",
                                                failure);
                                          }
                                          return etag;
                                        })));
  }

  /**
   * Copies the object of {@code file} to the unused staging {@code key}, and returns the ETag of
   * the copy. {@code claim} has the stamp, the deadline and the attempt count, and needs no row.
   */
  public CompletableFuture<String> copyToStagingKey(FileEntry file, String key, Claim claim) {
    Claim fenced = claim.toBuilder().setFenced(!isCopiedInParts(file)).build();
    var attempt = new ClaimAttempt(key, fenced, file, transaction -> {});
    return attributes
        .readForFallback(file, getDeadline(attempt))
        .thenCompose(expected -> sendWrite(attempt, listStagingAttributes(expected, claim)));
  }

  /** A deferred class takes user metadata, for which the source may have no room. */
  private static List<ObjectMetadata> listStagingAttributes(ObjectMetadata deferred, Claim claim) {
    return Stream.of(deferred, deferred.restoreStorageClass())
        .distinct()
        .map(metadata -> addStamp(metadata, claim))
        .toList();
  }

  /** Sends {@code request} with each of {@code candidates} until the store does not refuse it. */
  private static <T> CompletableFuture<T> sendWithAttributes(
      List<ObjectMetadata> candidates, Function<ObjectMetadata, CompletableFuture<T>> request) {
    CompletableFuture<T> result = Futures.call(() -> request.apply(candidates.get(0)));
    return Futures.recover(
        result,
        ObjectStoreException.class,
        // A 400 in reply to a conditional request has the kind UNSUPPORTED.
        failure ->
            candidates.size() > 1
                    && (failure.getKind() == Kind.REJECTED || failure.getKind() == Kind.UNSUPPORTED)
                ? sendWithAttributes(candidates.subList(1, candidates.size()), request)
                : result);
  }

  private static ObjectMetadata addStamp(ObjectMetadata metadata, Claim claim) {
    Map<String, String> stamped = new TreeMap<>(metadata.userMetadata());
    stamped.put(STAMP_NAME, Long.toHexString(claim.getId()));
    return new ObjectMetadata(metadata.contentType(), stamped, metadata.headers())
        .withHeaders(Map.of(ObjectMetadata.METADATA_PREFIX + STAMP_NAME, ""));
  }

  /** Returns the names of the source's attributes that the copy of a settled claim lacks. */
  public CompletableFuture<Set<String>> findLostAttributes(ClaimAttempt attempt) {
    return attributes
        .readExpected(attempt.source(), getDeadline(attempt))
        .thenCompose(
            expected ->
                CopyAttributes.isCheckRequired(attempt.source(), expected)
                    ? findLostAttributes(attempt, expected)
                    : completedFuture(Set.of()));
  }

  private CompletableFuture<Set<String>> findLostAttributes(
      ClaimAttempt attempt, ObjectMetadata expected) {
    return findHead(attempt.key())
        .thenCompose(
            head -> {
              if (head.isEmpty() || !hasStamp(head.get(), attempt.claim())) {
                throw new ObjectStoreException(
                    Kind.UNAVAILABLE,
                    "The store does not show the copy at '" + attempt.key() + "'");
              }
              return attributes.findLost(attempt.source(), expected, head.get());
            });
  }

  private CompletableFuture<String> sendWrite(
      ClaimAttempt attempt, List<ObjectMetadata> candidates) {
    if (attempt.source().getObjectKey().isEmpty() || attempt.claim().getFenced()) {
      return sendWithAttributes(candidates, metadata -> sendSingleWrite(attempt, metadata));
    }
    return sendWithAttributes(
            candidates,
            metadata ->
                store.createUpload(
                    attempt.key(), metadata, deadlineLimiter.apply(getDeadline(attempt))))
        .thenCompose(upload -> copyParts(attempt, upload));
  }

  private CompletableFuture<String> sendSingleWrite(ClaimAttempt attempt, ObjectMetadata metadata) {
    String key = attempt.key();
    Instant deadline = getDeadline(attempt);
    if (attempt.source().getObjectKey().isEmpty()) {
      return createObject(
          key,
          putCondition,
          mode ->
              store.putObject(
                  key, ByteBuffer.allocate(0), metadata, deadlineLimiter.apply(deadline), mode));
    }
    return createObject(
        key,
        copyCondition,
        mode ->
            sendCopy(
                attempt,
                source ->
                    store.copyObject(
                        source, key, metadata, deadlineLimiter.apply(deadline), mode)));
  }

  /** Names the source's version by its ETag or, if the store cannot compare that, by its date. */
  private <T> CompletableFuture<T> sendCopy(
      ClaimAttempt attempt, Function<CopySource, CompletableFuture<T>> request) {
    String key = attempt.source().getObjectKey();
    String etag = StoreView.getObjectEtag(attempt.source());
    CompletableFuture<T> byEtag = request.apply(new CopySource(key, etag));

    return ObjectStoreException.recover(
        byEtag,
        Kind.PRECONDITION_FAILED,
        failure ->
            findHead(key)
                .thenCompose(
                    head -> {
                      if (!hasEtag(head, etag)
                          || !copyDefect.recordContradiction(attempt.claim(), etag)) {
                        return byEtag;
                      }
                      if (attempt.claim().getFenced()) {
                        throw new ObjectStoreException(
                            Kind.UNAVAILABLE, "The next attempt copies '" + key + "' in parts");
                      }
                      return request.apply(
                          new CopySource(key, null, head.orElseThrow().summary().lastModified()));
                    }));
  }

  private static boolean hasEtag(Optional<ObjectHead> head, String etag) {
    return head.isPresent() && head.get().summary().etag().equals(etag);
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

  /**
   * Fails with {@link OccupiedKeyException} if HEAD shows an object that the attempt must not
   * remove.
   */
  CompletableFuture<Void> requireUnchangedKey(ClaimAttempt attempt) {
    ReleasedVersions versions = attempt.claim().getVersions();
    // A store may round a date up in HEAD, and down in LIST.
    long latestSecond = Math.max(versions.getEpochSecond() + 1, versions.getAnyBeforeEpochSecond());
    return findHead(attempt.key())
        .thenAccept(
            head -> {
              if (head.isPresent()
                  && (attempt.claim().hasWrite()
                      || head.get().summary().lastModified().getEpochSecond() > latestSecond
                      || isConcurrentOverwrite(attempt.claim(), head.get()))) {
                throw new OccupiedKeyException(attempt.key());
              }
            });
  }

  /** If only the rounding of a date causes this result, the next attempt has the listed ETag. */
  private static boolean isConcurrentOverwrite(Claim claim, ObjectHead head) {
    return claim.getVersions().getAdopted()
        && !head.summary().etag().equals(claim.getEtag())
        && head.summary().lastModified().getEpochSecond()
            >= claim.getVersions().getAnyBeforeEpochSecond();
  }

  /** Deletes the object of a delete claim, or fails with {@link OccupiedKeyException}. */
  CompletableFuture<Void> deleteObject(ClaimAttempt attempt) {
    String etag = attempt.claim().getEtag();
    if (!etag.isEmpty()) {
      return deleteVersion(attempt, etag, /* followsStamp= */ true);
    }
    // The claim took over from an unacknowledged write. A blind DELETE could hit only a direct
    // write.
    return findHead(attempt.key())
        .thenCompose(
            head -> head.isEmpty() ? completedFuture(null) : deleteStamped(attempt, head.get()));
  }

  private CompletableFuture<Void> deleteVersion(
      ClaimAttempt attempt, String etag, boolean followsStamp) {
    return ObjectStoreException.recover(
        deleteCondition.sendRequest(
            () -> sendDelete(attempt, etag), () -> sendDelete(attempt, null)),
        Kind.PRECONDITION_FAILED,
        failure ->
            findHead(attempt.key())
                .thenCompose(
                    head -> {
                      if (head.isEmpty()) {
                        return completedFuture(null);
                      }
                      if (!hasEtag(head, etag) && followsStamp) {
                        return deleteStamped(attempt, head.get());
                      }
                      if (hasEtag(head, etag)
                          && deleteDefect.recordContradiction(attempt.claim(), etag)) {
                        return sendDelete(attempt, null);
                      }
                      throw new OccupiedKeyException(attempt.key());
                    }));
  }

  /** Each attempt of a write may have given its object another ETag, but the same stamp. */
  private CompletableFuture<Void> deleteStamped(ClaimAttempt attempt, ObjectHead head) {
    boolean emptyMarker = attempt.key().endsWith("/") && head.summary().size() == 0;
    if (!emptyMarker && !hasStamp(head, attempt.claim())) {
      throw new OccupiedKeyException(attempt.key());
    }
    return deleteVersion(attempt, head.summary().etag(), /* followsStamp= */ false);
  }

  private CompletableFuture<Void> sendDelete(ClaimAttempt attempt, @Nullable String expectedEtag) {
    return store.deleteObject(
        attempt.key(), deadlineLimiter.apply(getDeadline(attempt)), expectedEtag);
  }

  private CompletableFuture<String> copyParts(ClaimAttempt attempt, MultipartUpload upload) {
    long length = attempt.source().getLength();
    Instant deadline = getDeadline(attempt);
    long partBytes =
        Math.max(
            maxSingleCopyBytes,
            LongMath.divide(length, ObjectStore.MAX_PART_COUNT, RoundingMode.CEILING));
    int partCount = (int) LongMath.divide(length, partBytes, RoundingMode.CEILING);
    var limiter = new ConcurrencyLimiter(executor, MAX_CONCURRENT_PARTS);
    return Futures.mapAll(
            IntStream.range(0, partCount).boxed().toList(),
            part -> {
              long offset = part * partBytes;
              long byteCount = Math.min(partBytes, length - offset);
              return limiter.run(
                  () ->
                      sendCopy(
                          attempt,
                          source ->
                              store.copyPart(
                                  upload, part + 1, source, offset, byteCount, deadline)));
            })
        .thenCompose(
            parts ->
                createObject(
                    upload.key(),
                    completionCondition,
                    mode ->
                        store.completeUpload(
                            upload, parts, deadlineLimiter.apply(deadline), mode)));
  }

  /** Aborts the unfinished uploads under {@code prefix} that {@code isAbandoned} selects. */
  public CompletableFuture<Void> abortUploads(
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
}
