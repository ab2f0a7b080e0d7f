package io.listguard.gateway;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.hash.HashCode;
import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.client.OpenFile;
import io.listguard.client.StagedObject;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.UploadPage;
import io.listguard.objectstore.UploadedPart;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Right;
import io.listguard.s3api.BucketProperties;
import io.listguard.s3api.S3Backend;
import io.listguard.s3api.S3Exception;
import io.listguard.s3api.S3Operation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The namespace as an S3 bucket. A key is a path without its leading slash, and a key that ends in
 * a slash is a directory.
 */
final class GatewayBucket implements S3Backend {
  static final String EMPTY_CONTENT_ETAG = "d41d8cd98f00b204e9800998ecf8427e";

  private record FileReader(ObjectHead head, @Nullable OpenFile file) implements ObjectReader {
    @Override
    public ObjectHead getHead() {
      return head;
    }

    @Override
    public CompletableFuture<ObjectMetadata> readMetadata() {
      return file == null
          ? CompletableFuture.completedFuture(head.metadata())
          : file.readMetadata().thenApply(MetadataEncoding::toResponse);
    }

    @Override
    public boolean allowsReadAhead() {
      return true;
    }

    @Override
    public CompletableFuture<ByteBuffer> read(long offset, int maxLength) {
      ByteBuffer buffer = ByteBuffer.allocate(maxLength);
      return GatewayErrors.translate(() -> Objects.requireNonNull(file).read(offset, buffer))
          .thenApply(unused -> buffer.flip());
    }
  }

  private final ListGuardClient client;
  private final StagedUploads uploads;
  private final BucketProperties properties;
  private final Scheduler scheduler;
  private final BufferBudget budget;
  private final UserAccess access;
  private final ListingPrefetcher prefetcher;
  private final Cache<HashCode, Long> completeEnds;
  private final StallMonitor stalls;
  private final @Nullable RequestGuard requestGuard;

  GatewayBucket(
      ListGuardClient client,
      ObjectStore store,
      Scheduler scheduler,
      BufferBudget budget,
      String region,
      String owner) {
    this.client = client;
    this.uploads = new StagedUploads(client, store);
    this.properties =
        new BucketProperties(
            region, owner, /* hasSnapshotListings= */ true, /* hasLongKeys= */ true);
    this.scheduler = scheduler;
    this.budget = budget;
    this.prefetcher = new ListingPrefetcher(Ticker.systemTicker());
    this.completeEnds = UserListings.createCache();
    this.access = UserAccess.SHARED;
    this.stalls = new StallMonitor(scheduler, client.getGatewayClient());
    this.requestGuard = null;
  }

  /** Creates the view of {@code origin} for one user. */
  GatewayBucket(GatewayBucket origin, UserAccess access) {
    this(origin, access, origin.client.createViewFor(access.user()), null);
  }

  private GatewayBucket(
      GatewayBucket origin,
      UserAccess access,
      ListGuardClient client,
      @Nullable RequestGuard requestGuard) {
    this.access = access;
    this.client = client;
    this.requestGuard = requestGuard;
    stalls = origin.stalls;
    uploads = new StagedUploads(client, origin.uploads.store());
    properties = origin.properties;
    scheduler = origin.scheduler;
    budget = origin.budget;
    prefetcher = origin.prefetcher;
    completeEnds = origin.completeEnds;
  }

  void startStallMonitor() {
    stalls.startTimers();
  }

  @Override
  public S3Backend beginMutation(MutationContext context) {
    return switch (context.operation()) {
      case PUT, COPY, COMPLETE_UPLOAD -> {
        RequestGuard guard = createGuard(context);
        if (isPath(context.key())) {
          guard.scheduleRenewal(toPath(context.key()));
        }
        yield new GatewayBucket(this, access, client, guard);
      }
      case RENAME, DELETE, DELETE_OBJECTS ->
          new GatewayBucket(this, access, client, createGuard(context));
      default -> this;
    };
  }

  @Override
  public void resizeBuffer(long oldBytes, long newBytes) {
    budget.resize(oldBytes, newBytes);
  }

  @Override
  public boolean isMemoryLow() {
    return budget.isOverHalfFull();
  }

  @Override
  public boolean sendsEarlyStatus() {
    return true;
  }

  private RequestGuard createGuard(MutationContext context) {
    return new RequestGuard(client, scheduler, stalls, context, access.user().getTokenId());
  }

  /** A call without {@link #beginMutation} is a request that arrives now. */
  private RequestGuard getGuard(S3Operation operation, String key, WriteCondition condition) {
    return requestGuard != null
        ? requestGuard
        : createGuard(
            new MutationContext(
                operation,
                key,
                !condition.equals(WriteCondition.NONE),
                /* retryId= */ "",
                Duration.ZERO,
                new CompletableFuture<>()));
  }

  private NamespacePath toWritablePath(String key) {
    NamespacePath path = toPath(key);
    access.checkRight(Right.RIGHT_WRITE, path);
    return path;
  }

  /** Returns the backend's form of an upload that the user may continue. */
  private MultipartUpload authorizeUpload(MultipartUpload upload) {
    // No upload was created for any other key, so its id will be refused.
    if (isPath(upload.key())) {
      access.checkRight(Right.RIGHT_WRITE, toPath(upload.key()));
    }
    return access.verifyUpload(upload);
  }

  static NamespacePath toPath(String key) {
    try {
      if (("/" + key).contains("//")) {
        throw new S3Exception(
            S3Exception.Code.INVALID_ARGUMENT, "The key '" + key + "' has an empty component");
      }
      return NamespacePath.parse("/" + key);
    } catch (RequestException e) {
      throw new S3Exception(S3Exception.Code.INVALID_ARGUMENT, e.getFailure().getMessage());
    }
  }

  /** Throws for a key that is too long, because a listing may have shown it. */
  static boolean isPath(String key) {
    if (key.length() >= NamespacePath.MAX_PATH_CHARS) {
      throw new S3Exception(
          S3Exception.Code.KEY_TOO_LONG_ERROR,
          "The key's path exceeds "
              + NamespacePath.MAX_PATH_CHARS
              + " characters; rename an ancestor");
    }
    try {
      return key.startsWith(toPath(key).toKey());
    } catch (S3Exception e) {
      return false;
    }
  }

  @Override
  public BucketProperties getProperties() {
    return properties;
  }

  @Override
  public Instant getTime() {
    return Instant.ofEpochMilli(scheduler.currentTimeMillis());
  }

  @Override
  public <T> CompletableFuture<T> intercept(
      S3Operation operation, String key, boolean hasBody, Supplier<CompletableFuture<T>> request) {
    // A copy may read the key that it writes.
    return GatewayErrors.translate(
        operation == S3Operation.COPY && requestGuard != null
            ? () ->
                Objects.requireNonNull(requestGuard)
                    .awaitTimestamp()
                    .thenCompose(unused -> request.get())
            : request);
  }

  @Override
  public CompletableFuture<String> runCopy(Supplier<CompletableFuture<String>> copy) {
    return requestGuard == null ? copy.get() : requestGuard.recoverAppliedCopy(Futures.call(copy));
  }

  @Override
  public CompletableFuture<ObjectReader> openReader(String key, boolean headOnly) {
    Supplier<S3Exception> missing =
        () -> new S3Exception(S3Exception.Code.NO_SUCH_KEY, "No object at " + key);
    if (!isPath(key)) {
      throw missing.get();
    }
    if (!key.endsWith("/")) {
      // The index also allows the lookup of a file that is an ancestor of a granted path.
      access.checkRight(Right.RIGHT_READ, toPath(key));
    }
    CompletableFuture<ObjectReader> reader =
        key.endsWith("/")
            ? client
                .lookupAsync("/" + key)
                .thenApply(
                    info -> {
                      if (!info.isDirectory()) {
                        throw missing.get();
                      }
                      return new FileReader(toDirectoryHead(key, info), null);
                    })
            : client.readCurrentVersion(
                "/" + key,
                file -> file.readHead().thenApply(head -> new FileReader(encodeHead(head), file)));
    return GatewayErrors.ignore(reader, ErrorCode.IS_A_DIRECTORY)
        .thenApply(found -> found.orElseThrow(missing));
  }

  @Override
  public CompletableFuture<Instant> findRenameTime(String key) {
    return client.getGatewayClient().findRenameTime(toPath(key));
  }

  private static ObjectHead toDirectoryHead(String key, FileInfo info) {
    Instant modified = Instant.ofEpochSecond(info.modificationTimeMillis() / 1000);
    return new ObjectHead(
        new ObjectSummary(key, 0, EMPTY_CONTENT_ETAG, modified), ObjectMetadata.EMPTY);
  }

  private static ObjectHead encodeHead(ObjectHead head) {
    return new ObjectHead(
        head.summary(),
        MetadataEncoding.toResponse(head.metadata()),
        head.tagCount(),
        head.missingMetadataCount(),
        Map.of());
  }

  @Override
  public CompletableFuture<ObjectWriter> openWriter(
      String key, ObjectMetadata metadata, WriteCondition condition) {
    NamespacePath path = toWritablePath(key);
    checkStorageClass(metadata);
    checkDirectoryCondition(key, condition.expectedEtag());
    RequestGuard guard = getGuard(S3Operation.PUT, key, condition);
    if (!key.endsWith("/")) {
      CreateOptions options = toOptions(condition, MetadataEncoding.fromRequest(metadata));
      return client
          .getGatewayClient()
          .createUnboundAsync(path.toString(), options)
          .thenApply(
              upload ->
                  new FileWriter(
                      upload,
                      budget,
                      object ->
                          guard.applyWrite(
                              path,
                              object.publicEtag(),
                              guarded -> commitFile(guarded, path, object, options))));
    }
    return CompletableFuture.completedFuture(
        new BufferedWriter(
            budget,
            content -> {
              if (content.length > 0) {
                throw createContentError(key);
              }
              return guard.applyWrite(
                  path, EMPTY_CONTENT_ETAG, guarded -> createDirectory(guarded, path, condition));
            }));
  }

  /** Commits {@code object} with its missing parents, and returns the file's ETag. */
  static CompletableFuture<String> commitFile(
      ListGuardClient guarded, NamespacePath path, StagedObject object, CreateOptions options) {
    // A file with an expected ETag has its parents.
    return guarded
        .getGatewayClient()
        .commitStagedAsync(
            path.toString(),
            object,
            options.expectedEtag() == null ? options.withParents() : options)
        .thenApply(FileInfo::etag);
  }

  private CompletableFuture<String> createDirectory(
      ListGuardClient guarded, NamespacePath path, WriteCondition condition) {
    return guarded
        .createMarkerAsync(path.toString(), condition.expectAbsent())
        // The directory may have existed.
        .thenCompose(
            unused ->
                client
                    .getGatewayClient()
                    .recordChange(path.toString(), /* removed= */ false)
                    .exceptionally(GatewayErrors::throwAfterEffect))
        .thenApply(unused -> EMPTY_CONTENT_ETAG);
  }

  private static void checkDirectoryCondition(String key, @Nullable String expectedEtag) {
    if (key.endsWith("/") && expectedEtag != null) {
      throw new S3Exception(
          S3Exception.Code.NOT_IMPLEMENTED, "A directory does not support If-Match");
    }
  }

  static CreateOptions toOptions(WriteCondition condition, ObjectMetadata metadata) {
    return new CreateOptions(
        !condition.expectAbsent(), condition.expectedEtag(), /* createParents= */ false, metadata);
  }

  private static void checkStorageClass(ObjectMetadata metadata) {
    if (CreateOptions.OVERWRITE.withMetadata(metadata).isArchived()) {
      throw new S3Exception(
          S3Exception.Code.INVALID_STORAGE_CLASS,
          "An archived object could not be moved to its key; use a lifecycle rule of the store");
    }
  }

  @Override
  public CompletableFuture<ListPage> listObjects(ListRequest request) {
    return prefetcher.listPage(
        access.user().getTokenId(), request, new UserListings(client, access.user(), completeEnds));
  }

  @Override
  public CompletableFuture<Void> deleteObject(DeleteTarget target) {
    return deleteObjects(List.of(target)).thenCompose(results -> results.get(0));
  }

  @Override
  public CompletableFuture<List<CompletableFuture<Void>>> deleteObjects(
      List<DeleteTarget> targets) {
    RequestGuard guard = getGuard(S3Operation.DELETE_OBJECTS, "", WriteCondition.NONE);
    return guard.awaitWaits(applyDeletes(targets, guard));
  }

  @Override
  public CompletableFuture<AppliedDelete> applyDelete(DeleteTarget target) {
    RequestGuard guard = getGuard(S3Operation.DELETE_OBJECTS, "", WriteCondition.NONE);
    CompletableFuture<Void> result =
        applyDeletes(List.of(target), guard).thenCompose(results -> results.get(0));
    return result
        .exceptionallyCompose(failure -> guard.awaitWaits(result))
        .thenApply(unused -> new AppliedDelete(guard.getClient().awaitDeferredWaitsAsync()));
  }

  private CompletableFuture<List<CompletableFuture<Void>>> applyDeletes(
      List<DeleteTarget> targets, RequestGuard guard) {
    var deletion = new ObjectDeletion(guard.getClient(), scheduler, /* keptDepth= */ 0);
    List<CompletableFuture<Void>> results = new ArrayList<>();
    List<CompletableFuture<Void>> conditional = new ArrayList<>();
    for (DeleteTarget target : targets) {
      String key = target.key();
      String expectedEtag = target.expectedEtag();
      if (expectedEtag != null) {
        results.add(
            GatewayErrors.translate(() -> deleteIfMatch(key, expectedEtag, guard, deletion)));
        conditional.add(results.get(results.size() - 1));
        continue;
      }
      DeleteMode mode = key.endsWith("/") ? DeleteMode.EMPTY_DIRECTORY : DeleteMode.FILE;
      results.add(
          Futures.call(
              () ->
                  isPath(key)
                      ? deletion.addTarget(toPath(key), mode, guard)
                      : CompletableFuture.completedFuture(null)));
    }
    // The conditional deletes add their parents first.
    return CompletableFuture.allOf(conditional.toArray(CompletableFuture[]::new))
        .exceptionally(reportedPerKey -> null)
        .thenCompose(unused -> deletion.deleteAll())
        .thenApply(unused -> results);
  }

  private CompletableFuture<Void> deleteIfMatch(
      String key, String expectedEtag, RequestGuard guard, ObjectDeletion deletion) {
    checkDirectoryCondition(key, expectedEtag);
    Supplier<S3Exception> missing =
        () -> new S3Exception(S3Exception.Code.NO_SUCH_KEY, "No object at " + key);
    if (!isPath(key)) {
      throw missing.get();
    }
    Batch delete =
        expectedEtag.equals("*")
            ? new Batch().delete("/" + key, DeleteMode.FILE)
            : new Batch().deleteIfMatch("/" + key, expectedEtag);
    return GatewayErrors.ignore(
            guard.applyDelete(
                key,
                /* conditional= */ true,
                guarded -> guarded.applyAsync(delete).thenApply(unused -> true)),
            ErrorCode.NOT_FOUND,
            ErrorCode.IS_A_DIRECTORY,
            ErrorCode.NOT_A_DIRECTORY)
        .thenAccept(
            deleted -> {
              deletion.addParent(toPath(key));
              if (deleted.isEmpty()) {
                throw missing.get();
              }
            });
  }

  @Override
  public CompletableFuture<Void> renameObject(
      String sourceKey, String key, WriteCondition condition, RenameMode mode) {
    checkDirectoryCondition(key, condition.expectedEtag());
    RequestGuard guard = getGuard(S3Operation.RENAME, key, condition);
    return guard.awaitWaits(
        new ObjectRename(guard.getClient(), scheduler, sourceKey, key, condition, mode)
            .renameObject(guard));
  }

  @Override
  public CompletableFuture<MultipartUpload> createUpload(String key, ObjectMetadata metadata) {
    toWritablePath(key).checkCreatable();
    checkStorageClass(metadata);
    // The completion would take that entry for the file's storage class.
    if (metadata.userMetadata().containsKey(ObjectMetadata.DEFERRED_CLASS_NAME)) {
      throw new S3Exception(
          S3Exception.Code.INVALID_ARGUMENT,
          "The user metadata name '" + ObjectMetadata.DEFERRED_CLASS_NAME + "' is reserved");
    }
    if (key.endsWith("/")) {
      throw createContentError(key);
    }
    return uploads
        .createUpload(key, MetadataEncoding.fromRequest(metadata))
        .thenApply(access::signUpload);
  }

  private static S3Exception createContentError(String key) {
    return new S3Exception(
        S3Exception.Code.INVALID_ARGUMENT,
        "The key '" + key + "' names a directory, which has no content");
  }

  @Override
  public CompletableFuture<ObjectWriter> openPartWriter(MultipartUpload upload, int partNumber) {
    UploadId id = UploadId.parse(authorizeUpload(upload));
    return CompletableFuture.completedFuture(
        new BufferedWriter(budget, content -> uploads.uploadPart(id, partNumber, content)));
  }

  @Override
  public CompletableFuture<String> completeUpload(
      MultipartUpload upload, List<UploadedPart> parts, WriteCondition condition) {
    return uploads.completeUpload(
        authorizeUpload(upload),
        parts,
        condition,
        OptionalLong.empty(),
        getGuard(S3Operation.COMPLETE_UPLOAD, upload.key(), condition));
  }

  @Override
  public CompletableFuture<String> completeUpload(
      MultipartUpload upload,
      List<UploadedPart> parts,
      WriteCondition condition,
      long expectedLength) {
    return uploads.completeUpload(
        authorizeUpload(upload),
        parts,
        condition,
        OptionalLong.of(expectedLength),
        getGuard(S3Operation.COMPLETE_UPLOAD, upload.key(), condition));
  }

  @Override
  public CompletableFuture<Void> abortUpload(MultipartUpload upload) {
    return uploads.abortUpload(authorizeUpload(upload));
  }

  @Override
  public CompletableFuture<UploadPage> listUploads(
      String prefix, @Nullable MultipartUpload startAfter) {
    throw new S3Exception(
        S3Exception.Code.NOT_IMPLEMENTED,
        "Uploads are not listed; abandoned ones are removed automatically");
  }
}
