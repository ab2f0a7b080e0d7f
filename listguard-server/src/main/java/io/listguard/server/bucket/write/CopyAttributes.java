package io.listguard.server.bucket.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.proto.FallbackCopy;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.namespace.StoreView;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Decides which attributes a file's copy gets, and compares the copy with them.
 *
 * <p>The entry is the authority for a client's upload. For any other object the store is, because
 * the entry may know only part of them, and they may have changed since.
 *
 * @param needsTagRead see {@link TagCountProbe#needsTagRead}
 */
public record CopyAttributes(
    ObjectStore store,
    long maxSingleCopyBytes,
    boolean assumesNoKmsContext,
    BooleanSupplier needsTagRead) {
  /** What stores report for an object without a content type. */
  private static final Set<String> DEFAULT_CONTENT_TYPES =
      Set.of("", "binary/octet-stream", "application/octet-stream");

  public static boolean isClientUpload(FileEntry file) {
    return !StagingKeys.isNaturalKey(file.getObjectKey()) && file.getObjectEtag().isEmpty();
  }

  /** Returns the attributes for a copy that is written by {@code deadline}. */
  public CompletableFuture<ObjectMetadata> readExpected(FileEntry file, Instant deadline) {
    return readAttributes(file, deadline, /* isFallback= */ false);
  }

  /**
   * As {@link #readExpected}, but accepts an unknown encryption context or lock, because a fallback
   * copy removes no source.
   */
  CompletableFuture<ObjectMetadata> readForFallback(FileEntry file, Instant deadline) {
    return readAttributes(file, deadline, /* isFallback= */ true)
        .thenApply(ObjectMetadata::deferStorageClass);
  }

  /** The small copy of a deleted file takes the attributes that its caller has just read. */
  CompletableFuture<ObjectMetadata> readForFallback(
      FileEntry file, FallbackCopy copy, Instant deadline) {
    return copy.getCutoffEpochSecond() == 0
            && file.getHasAllAttributes()
            && file.getLength() <= maxSingleCopyBytes
        ? completedFuture(removeExpiredLock(getEntryAttributes(file), deadline).deferStorageClass())
        : readForFallback(file, deadline);
  }

  private static ObjectMetadata getEntryAttributes(FileEntry file) {
    return new ObjectMetadata(
        file.getContentType(), file.getUserMetadataMap(), file.getHeadersMap());
  }

  private CompletableFuture<ObjectMetadata> readAttributes(
      FileEntry file, Instant deadline, boolean isFallback) {
    CompletableFuture<ObjectMetadata> current =
        isClientUpload(file)
            ? completedFuture(getEntryAttributes(file))
            : readSource(file, isFallback)
                .thenCompose(
                    source ->
                        isFallback
                            ? completedFuture(source)
                            : checkLockAccess(file).thenApply(unused -> source));
    return current.thenApply(metadata -> removeExpiredLock(metadata, deadline));
  }

  private CompletableFuture<Void> checkLockAccess(FileEntry file) {
    return explainRefusal(
        store.checkLockAccess(file.getObjectKey()),
        "Reading the object lock in a versioned bucket requires s3:GetObjectRetention and s3:GetObjectLegalHold");
  }

  private CompletableFuture<ObjectMetadata> readSource(FileEntry file, boolean isFallback) {
    return explainRefusal(
            store.headObject(file.getObjectKey()),
            "The source's attributes cannot be read, as happens if it is encrypted with a customer's key")
        .thenCompose(
            head -> {
              checkSource(file, head);
              ObjectMetadata metadata = head.metadata().withHeaders(head.verbatimHeaders());
              if (StagingKeys.isStagingKey(file.getObjectKey())) {
                metadata = metadata.restoreStorageClass();
              }
              String context = file.getHeadersOrDefault(ObjectMetadata.ENCRYPTION_CONTEXT, "");
              if (!context.isEmpty() && usesKms(metadata)) {
                metadata = metadata.withHeaders(Map.of(ObjectMetadata.ENCRYPTION_CONTEXT, context));
              }
              // A direct writer may have stored the same bytes again, with other attributes.
              boolean described =
                  file.getHasAllAttributes()
                      && (isClientUpload(file)
                          || metadata.userMetadata().containsKey(ObjectWriter.STAMP_NAME));
              // No direct writer writes a staging key, and a streamed upload has no stamp.
              if (!described && !isFallback && StagingKeys.isNaturalKey(file.getObjectKey())) {
                checkKmsContextKnown(metadata);
              }
              // A single copy keeps even the tags that the store does not count.
              boolean readsTags =
                  head.tagCount() > 0
                      || file.getLength() > maxSingleCopyBytes
                      || (!described && needsTagRead.getAsBoolean());
              // HEAD does not show that an ACL was set directly.
              boolean readsGrants =
                  !described || !isClientUpload(file) || hasGrants(file.getHeadersMap());
              return addSubresources(file.getObjectKey(), metadata, readsTags, readsGrants);
            });
  }

  private static boolean usesKms(ObjectMetadata metadata) {
    return metadata.headers().getOrDefault(ObjectMetadata.ENCRYPTION, "").startsWith("aws:kms");
  }

  /** Amazon S3 neither returns nor copies a context, so an object with one looks like any other. */
  private void checkKmsContextKnown(ObjectMetadata metadata) {
    if (usesKms(metadata)
        && !metadata.headers().containsKey(ObjectMetadata.ENCRYPTION_CONTEXT)
        && !assumesNoKmsContext) {
      throw new ObjectStoreException(
          Kind.REJECTED,
          "The source is encrypted with a KMS key, and a copy would lose any encryption context that its direct writer sent. If no direct writer sends one, set reconciler.assume-no-kms-context");
    }
  }

  private static void checkSource(FileEntry file, ObjectHead head) {
    String expectedEtag = StoreView.getObjectEtag(file);
    if (!head.summary().etag().equals(expectedEtag)) {
      throw new ObjectStoreException(
          Kind.PRECONDITION_FAILED,
          "The source has ETag " + head.summary().etag() + ", not " + expectedEtag);
    }
    // A store may round a date up in HEAD, and down in LIST.
    if (file.getRenameEpochSecond() != 0
        && StagingKeys.isNaturalKey(file.getObjectKey())
        && head.summary().lastModified().getEpochSecond() > file.getRenameEpochSecond() + 1) {
      throw new ObjectStoreException(
          Kind.PRECONDITION_FAILED, "The source was written again after its rename");
    }
    if (head.missingMetadataCount() > 0) {
      throw new ObjectStoreException(
          Kind.REJECTED,
          "The store cannot return "
              + head.missingMetadataCount()
              + " of the source's user metadata entries. Replace its metadata with an S3 client");
    }
  }

  private static boolean hasGrants(Map<String, String> headers) {
    return !Collections.disjoint(headers.keySet(), ObjectMetadata.GRANT_NAMES);
  }

  private CompletableFuture<ObjectMetadata> addSubresources(
      String key, ObjectMetadata metadata, boolean readsTags, boolean readsGrants) {
    CompletableFuture<String> tags =
        readsTags
            ? explainRefusal(store.readTags(key), "Reading the tags requires s3:GetObjectTagging")
            : completedFuture("");
    CompletableFuture<Map<String, String>> grants =
        readsGrants
            ? explainRefusal(store.readGrants(key), "Reading the ACL requires s3:GetObjectAcl")
            : completedFuture(Map.of());
    return tags.thenCombine(
        grants,
        (query, acl) ->
            metadata.withHeaders(Map.of(ObjectMetadata.TAGGING, query)).withHeaders(acl));
  }

  private static <T> CompletableFuture<T> explainRefusal(
      CompletableFuture<T> request, String explanation) {
    return ObjectStoreException.recover(
        request,
        Kind.REJECTED,
        refusal -> {
          throw new ObjectStoreException(
              Kind.REJECTED, explanation + ". " + refusal.getMessage(), refusal);
        });
  }

  /** A store refuses a retention date in the past. */
  private static ObjectMetadata removeExpiredLock(ObjectMetadata metadata, Instant deadline) {
    String expiry = metadata.headers().get(ObjectMetadata.LOCK_EXPIRY);
    try {
      return expiry == null || OffsetDateTime.parse(expiry).toInstant().isAfter(deadline)
          ? metadata
          : metadata.withHeaders(
              Map.of(ObjectMetadata.LOCK_MODE, "", ObjectMetadata.LOCK_EXPIRY, ""));
    } catch (DateTimeParseException e) {
      throw new ObjectStoreException(
          Kind.REJECTED, ObjectMetadata.LOCK_EXPIRY + " is not an ISO 8601 time: " + expiry, e);
    }
  }

  /**
   * Returns whether a copy with {@code expected} has anything that {@link #findLost} could miss in
   * it.
   */
  static boolean isCheckRequired(FileEntry file, ObjectMetadata expected) {
    return !file.getObjectKey().isEmpty() && !flatten(expected).isEmpty();
  }

  /**
   * Returns the names of the {@code expected} attributes that the source has and the copy lacks.
   */
  CompletableFuture<Set<String>> findLost(
      FileEntry file, ObjectMetadata expected, ObjectHead copy) {
    return addSubresources(
            copy.summary().key(),
            copy.metadata().withHeaders(copy.verbatimHeaders()),
            expected.headers().containsKey(ObjectMetadata.TAGGING),
            hasGrants(expected.headers()))
        .thenCompose(
            actual -> {
              Set<String> lost =
                  StagingKeys.isStagingKey(copy.summary().key())
                      ? findDifferences(
                          expected.restoreStorageClass(), actual.restoreStorageClass())
                      : findDifferences(expected, actual);
              // The store may have normalized or dropped a client's value in the upload already.
              return lost.isEmpty() || !isClientUpload(file)
                  ? completedFuture(lost)
                  : readSource(file, /* isFallback= */ false)
                      .thenApply(
                          source -> Sets.intersection(lost, findDifferences(source, actual)));
            });
  }

  private static Set<String> findDifferences(ObjectMetadata expected, ObjectMetadata actual) {
    Map<String, String> actualValues = flatten(actual);
    return Maps.filterEntries(
            flatten(expected),
            attribute -> !attribute.getValue().equals(actualValues.get(attribute.getKey())))
        .keySet();
  }

  /** Returns the attributes that a store shows and that are not its default, by header name. */
  private static SortedMap<String, String> flatten(ObjectMetadata metadata) {
    SortedMap<String, String> values = new TreeMap<>();
    if (!DEFAULT_CONTENT_TYPES.contains(metadata.contentType())) {
      values.put("content-type", metadata.contentType());
    }
    metadata
        .userMetadata()
        .forEach((name, value) -> values.put(ObjectMetadata.METADATA_PREFIX + name, value));
    values.putAll(metadata.headers());
    values.remove(ObjectMetadata.METADATA_PREFIX + ObjectWriter.STAMP_NAME);
    values.remove(ObjectMetadata.ENCRYPTION_CONTEXT);
    return values;
  }
}
