package io.listguard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.BufferGuard;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FallbackObject;
import io.listguard.protocol.wire.FallbackRequest;
import io.listguard.protocol.wire.FileEntry;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * One version of a file. It is thread-safe and holds no resources.
 *
 * <p>Invariant: every read is conditional on the ETag of an object that the index named for this
 * version, so it returns this version's bytes or fails. The object remains for a grace period after
 * the file was renamed, deleted or replaced; then reads fail with {@code NOT_FOUND} or {@code
 * PRECONDITION_FAILED}.
 */
public final class OpenFile {
  private static final Duration INITIAL_DELAY = Duration.ofMillis(20);
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);

  /** The services that all open files of a client share. */
  record Context(
      Scheduler scheduler,
      NamespaceClient namespace,
      Supplier<ObjectStore> store,
      Duration storeTimeout) {}

  private final Context context;
  private final NamespacePath path;
  private final FileInfo info;
  private volatile FileEntry location;

  /** Whether the index has reported that a direct overwrite replaced this version. */
  private volatile boolean superseded;

  OpenFile(Context context, NamespacePath path, Entry entry) {
    if (!entry.hasFile()) {
      throw new RequestException(ErrorCode.IS_A_DIRECTORY, path + " is a directory");
    }
    this.context = context;
    this.path = path;
    this.info = FileInfo.of(path, entry);
    this.location = entry.getFile();
  }

  public FileInfo getInfo() {
    return info;
  }

  /**
   * Returns every attribute, with the tags. The index has those of a file that a client wrote.
   * Those of any other file are read from its object, as its bytes are.
   */
  public CompletableFuture<ObjectMetadata> readMetadata() {
    return Calls.start(() -> readHead(/* includeTags= */ true).thenApply(ObjectHead::metadata));
  }

  /** Like {@link #readMetadata}, but saves a store request: the tags may only be counted. */
  public CompletableFuture<ObjectHead> readHead() {
    return readHead(/* includeTags= */ false);
  }

  private CompletableFuture<ObjectHead> readHead(boolean includeTags) {
    FileEntry file = location;
    var summary =
        new ObjectSummary(
            path.toKey(),
            info.length(),
            info.etag(),
            Instant.ofEpochSecond(info.modificationTimeMillis() / 1000));
    if (file.getHasAllAttributes() || file.getObjectKey().isEmpty()) {
      return completedFuture(
          new ObjectHead(
              summary,
              new ObjectMetadata(info.contentType(), info.userMetadata(), file.getHeadersMap())));
    }
    return Calls.start(
        () ->
            preferFallback(file)
                .thenCompose(
                    unused ->
                        accessObject(
                            (key, etag) ->
                                new AttributeReader(context.store().get(), key, etag)
                                    .readHead(summary, includeTags))));
  }

  /**
   * A direct writer may have written the same bytes, with other attributes, at a renamed file's old
   * key. Only the index knows whether a file at its own key was renamed away and back.
   */
  private CompletableFuture<Void> preferFallback(FileEntry file) {
    return isStaged(file)
        ? completedFuture(null)
        : findFallback(file, /* ofCopy= */ false, /* readsAttributes= */ true)
            .thenAccept(found -> found.ifPresent(copy -> location = copy));
  }

  /**
   * Reads from {@code offset} until {@code destination} is full or the file ends, and returns the
   * byte count.
   */
  public CompletableFuture<Integer> read(long offset, ByteBuffer destination) {
    return read(offset, destination, new BufferGuard());
  }

  /** Reads likewise, but discards the bytes that arrive after {@code guard} is closed. */
  public CompletableFuture<Integer> read(long offset, ByteBuffer destination, BufferGuard guard) {
    return Calls.start(
        () ->
            getRangeLength(offset, destination.remaining()) == 0
                ? completedFuture(0)
                : accessBytes(
                    (key, etag) ->
                        context.store().get().readObject(key, etag, offset, destination, guard)));
  }

  /** Opens one transfer of at most {@code length} bytes. The stream blocks and must be closed. */
  public CompletableFuture<InputStream> openRange(long offset, long length) {
    return Calls.start(
        () -> {
          long count = getRangeLength(offset, length);
          return count == 0
              ? completedFuture(InputStream.nullInputStream())
              : accessBytes(
                  (key, etag) -> context.store().get().openObject(key, etag, offset, count));
        });
  }

  private long getRangeLength(long offset, long length) {
    if (offset < 0 || length < 0) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "offset " + offset + " and length " + length + " must not be negative");
    }
    return Math.max(0, Math.min(length, info.length() - offset));
  }

  /**
   * A released file may have been copied to its path's key since its location was last read, or
   * have a fallback copy.
   */
  private <T> CompletableFuture<T> accessBytes(
      BiFunction<String, String, CompletableFuture<T>> request) {
    CompletableFuture<T> result = accessObject(request);
    return Futures.recover(
        result,
        RequestException.class,
        failure ->
            failure.getCode() == ErrorCode.NOT_FOUND
                    || failure.getCode() == ErrorCode.PRECONDITION_FAILED
                ? request
                    .apply(path.toKey(), getNaturalEtag(location))
                    .exceptionallyCompose(unused -> accessFallback(request))
                    .exceptionallyCompose(unused -> result)
                : result);
  }

  private <T> CompletableFuture<T> accessFallback(
      BiFunction<String, String, CompletableFuture<T>> request) {
    FileEntry last = location;
    boolean isAtOldKey = !isStaged(last) && !isAtPath(last);
    return (isAtOldKey
            ? findFallback(last, /* ofCopy= */ false)
            : completedFuture(Optional.<FileEntry>empty()))
        .thenCompose(
            found ->
                found.isPresent()
                    ? completedFuture(found)
                    : findFallback(last, /* ofCopy= */ !isAtPath(last)))
        .thenCompose(
            found -> {
              FileEntry fallback = found.orElseThrow();
              location = fallback;
              return request.apply(fallback.getObjectKey(), fallback.getObjectEtag());
            });
  }

  /**
   * Returns {@code file} at the staging key of its fallback copy, if it has one. With {@code
   * ofCopy}, looks for its copy at the path's key, whose ETag may differ, or that copy's fallback.
   */
  private CompletableFuture<Optional<FileEntry>> findFallback(FileEntry file, boolean ofCopy) {
    return findFallback(file, ofCopy, /* readsAttributes= */ false);
  }

  private CompletableFuture<Optional<FileEntry>> findFallback(
      FileEntry file, boolean ofCopy, boolean readsAttributes) {
    return context
        .namespace()
        .findFallback(
            FallbackRequest.newBuilder()
                .setPath(path.toString())
                .setReadsAttributes(readsAttributes)
                .setObjectKey(ofCopy ? path.toKey() : file.getObjectKey())
                .setObjectEtag(ofCopy ? file.getEtag() : getObjectEtag(file))
                .setFileEtag(ofCopy ? file.getEtag() : "")
                .build())
        .thenApply(
            response -> {
              if (response.getSuperseded()) {
                superseded = true;
              }
              FallbackObject copy = response.getFallbackObject();
              return superseded || !response.hasFallbackObject()
                  ? Optional.empty()
                  : Optional.of(
                      file.toBuilder()
                          .setObjectKey(copy.getObjectKey())
                          .setObjectEtag(copy.getObjectEtag())
                          .build());
            });
  }

  private static boolean isStaged(FileEntry file) {
    return file.getObjectKey().startsWith(NamespacePath.RESERVED_NAME + "/");
  }

  private boolean isAtPath(FileEntry file) {
    return file.getObjectKey().equals(path.toKey());
  }

  /** Returns the ETag at the path's key. The index knows if a later copy there has another. */
  private String getNaturalEtag(FileEntry file) {
    return isAtPath(file) ? getObjectEtag(file) : file.getEtag();
  }

  private static String getObjectEtag(FileEntry file) {
    return file.getObjectEtag().isEmpty() ? file.getEtag() : file.getObjectEtag();
  }

  private <T> CompletableFuture<T> accessObject(
      BiFunction<String, String, CompletableFuture<T>> request) {
    return accessObject(
        request, 0, context.scheduler().nanoTime() + context.storeTimeout().toNanos());
  }

  private <T> CompletableFuture<T> accessObject(
      BiFunction<String, String, CompletableFuture<T>> request, int attempt, long deadline) {
    FileEntry tried = location;
    return Futures.recover(
        request.apply(tried.getObjectKey(), getObjectEtag(tried)),
        ObjectStoreException.class,
        failure -> {
          boolean timedOut = context.scheduler().nanoTime() - deadline >= 0;
          if (timedOut && failure.getKind() == ObjectStoreException.Kind.NOT_FOUND) {
            throw new RequestException(
                ErrorCode.STORE_UNAVAILABLE,
                "The store did not show the object '%s' of %s within %s. Either the store lags, or the object was deleted directly, for example by a lifecycle rule"
                    .formatted(tried.getObjectKey(), path, context.storeTimeout()));
          }
          if (timedOut || !isMovedOrLagging(failure)) {
            throw failure;
          }
          return reportFailedRead(tried, failure)
              .thenCompose(
                  missing ->
                      context
                          .namespace()
                          .lookup(path)
                          .thenCompose(
                              entry -> {
                                if (missing && entry.getFile().equals(tried)) {
                                  throw new RequestException(
                                      ErrorCode.NOT_FOUND,
                                      "The object of %s was deleted directly from the bucket, for example by a lifecycle rule"
                                          .formatted(path));
                                }
                                return relocate(entry, tried, attempt);
                              }))
              .thenCompose(unused -> accessObject(request, attempt + 1, deadline));
        });
  }

  /** Lets the index follow a direct change, and returns whether that was a delete. */
  private CompletableFuture<Boolean> reportFailedRead(
      FileEntry tried, ObjectStoreException failure) {
    if (failure.getKind() == ObjectStoreException.Kind.NOT_FOUND) {
      return context.namespace().isObjectMissing(path);
    }
    return isAtPath(tried)
        ? context.namespace().refreshFile(path).thenApply(unused -> false)
        : completedFuture(false);
  }

  private static boolean isMovedOrLagging(ObjectStoreException failure) {
    return switch (failure.getKind()) {
      case NOT_FOUND, PRECONDITION_FAILED, INVALID_RANGE -> true;
      default -> false;
    };
  }

  /**
   * Adopts the location in {@code entry}, and waits for the store if that is the one that failed. A
   * direct writer may have reused the old key of a renamed file, which then has a fallback copy,
   * also if it was renamed back.
   */
  private CompletableFuture<Void> relocate(Entry entry, FileEntry tried, int attempt) {
    FileEntry current = entry.getFile();
    if (!current.getEtag().equals(info.etag()) || current.getLength() != info.length()) {
      throw new RequestException(
          ErrorCode.PRECONDITION_FAILED, path + " was replaced after it was opened");
    }
    location = current;
    if (!current.equals(tried)) {
      return completedFuture(null);
    }
    CompletableFuture<Void> delay =
        Futures.backOff(context.scheduler(), attempt, INITIAL_DELAY, MAX_DELAY);
    return isStaged(current)
        ? delay
        : findFallback(current, /* ofCopy= */ false)
            .thenAcceptBoth(delay, (fallback, unused) -> location = fallback.orElse(current));
  }
}
