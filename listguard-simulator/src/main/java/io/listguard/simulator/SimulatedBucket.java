package io.listguard.simulator;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.UploadPage;
import io.listguard.objectstore.UploadedPart;
import io.listguard.s3api.S3Backend;
import io.listguard.s3api.S3Backend.WriteCondition;
import io.listguard.s3api.S3Exception;
import io.listguard.s3api.S3Operation;
import io.listguard.simulator.proto.KeyRange;
import io.listguard.simulator.proto.KeyWrite;
import io.listguard.simulator.proto.ListedKey;
import io.listguard.simulator.proto.ShardResponse;
import io.listguard.simulator.proto.StoredObject;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The whole bucket, as any one process serves it. */
final class SimulatedBucket implements S3Backend {
  private static final int MAX_INLINE_BYTES = 32 << 10;
  private static final Pattern DOT_COMPONENT = Pattern.compile("(^|/)\\s*\\.\\.?\\s*(/|$)");

  private final ShardRouter router;
  private final Scheduler scheduler;
  private final FaultInjector faults;
  private final Consumer<LoggedRequest> log;
  private final MultipartUploads uploads;

  SimulatedBucket(
      ShardRouter router, Scheduler scheduler, FaultInjector faults, Consumer<LoggedRequest> log) {
    this.router = router;
    this.scheduler = scheduler;
    this.faults = faults;
    this.log = log;
    this.uploads = new MultipartUploads(router, scheduler);
  }

  @Override
  public Instant getTime() {
    return Instant.ofEpochMilli(scheduler.currentTimeMillis())
        .plus(faults.getBehavior().clockSkew());
  }

  @Override
  public <T> CompletableFuture<T> intercept(
      S3Operation operation, String key, boolean hasBody, Supplier<CompletableFuture<T>> request) {
    if (operation == S3Operation.DELETE_OBJECTS) {
      // A thousand writes would hold up the other connections of the network thread.
      return CompletableFuture.completedFuture(request)
          .thenComposeAsync(deletes -> faults.run(operation, key, hasBody, deletes), scheduler);
    }
    return faults.run(operation, key, hasBody, request);
  }

  private boolean hasQuirk(Quirk quirk) {
    return faults.getBehavior().quirks().contains(quirk);
  }

  private ByteString toStoredKey(String key) {
    return ByteString.copyFromUtf8(
        hasQuirk(Quirk.BACKSLASH_AS_SLASH) ? key.replace('\\', '/') : key);
  }

  @Override
  public void checkCopySource(@Nullable String expectedEtag, Runnable conditions) {
    if (expectedEtag != null
        && expectedEtag.contains("-")
        && hasQuirk(Quirk.MULTIPART_ETAG_MISMATCH)) {
      throw new S3Exception(
          S3Exception.Code.PRECONDITION_FAILED, "The ETag is not " + expectedEtag);
    }
    if (!hasQuirk(Quirk.IGNORED_COPY_CONDITIONS)) {
      conditions.run();
    }
  }

  private void logAccess(S3Operation operation, String key, int resultCount) {
    log.accept(
        new LoggedRequest(
            scheduler.currentTimeMillis(),
            operation,
            key,
            resultCount,
            "",
            "",
            /* recursive= */ false));
  }

  @Override
  public CompletableFuture<ObjectReader> openReader(String key, boolean headOnly) {
    return router
        .readKey(toStoredKey(key), false)
        .thenApply(
            object -> {
              logAccess(
                  headOnly ? S3Operation.HEAD : S3Operation.GET, key, object.isPresent() ? 1 : 0);
              StoredObject found =
                  object.orElseThrow(
                      () -> new S3Exception(S3Exception.Code.NO_SUCH_KEY, "No object at " + key));
              String storageClass =
                  found.getHeadersOrDefault(ObjectMetadata.STORAGE_CLASS, "STANDARD");
              if (!headOnly && faults.getBehavior().archiveClasses().contains(storageClass)) {
                throw new S3Exception(
                    S3Exception.Code.INVALID_OBJECT_STATE,
                    "The object " + key + " is archived in " + storageClass);
              }
              return new ContentReader(router, key, found);
            });
  }

  @Override
  public CompletableFuture<ObjectWriter> openWriter(
      String key, ObjectMetadata metadata, WriteCondition condition) {
    KeyWrite.Builder write = createWrite(key, condition);
    return CompletableFuture.completedFuture(
        new ContentWriter(
            router,
            scheduler,
            MAX_INLINE_BYTES,
            object -> publishObject(write, addMetadata(object, metadata))));
  }

  private KeyWrite.Builder createWrite(String key, WriteCondition condition) {
    var write = KeyWrite.newBuilder().setKey(toStoredKey(key));
    ConditionMode mode = faults.getBehavior().conditions();
    if (condition.equals(WriteCondition.NONE) || mode == ConditionMode.IGNORE) {
      return write;
    }
    if (mode == ConditionMode.REFUSE) {
      throw new S3Exception(
          S3Exception.Code.NOT_IMPLEMENTED,
          "The simulated store refuses conditional writes and deletes; see simulator.conditions");
    }
    if (condition.expectedEtag() != null) {
      write.setExpectedEtag(condition.expectedEtag());
    }
    return write.setExpectAbsent(condition.expectAbsent());
  }

  private StoredObject.Builder addMetadata(StoredObject.Builder object, ObjectMetadata metadata) {
    return object
        .setContentType(metadata.contentType())
        .putAllUserMetadata(metadata.userMetadata())
        .putAllHeaders(
            Maps.filterKeys(
                metadata.headers(), name -> !faults.getBehavior().droppedHeaders().contains(name)));
  }

  private CompletableFuture<ShardResponse> publishObject(
      KeyWrite.Builder write, StoredObject.Builder object) {
    long ageMillis =
        write.hasStartMillis() && hasQuirk(Quirk.UPLOAD_START_DATE)
            ? scheduler.currentTimeMillis() - write.getStartMillis()
            : 0;
    return applyWrite(
        write.setObject(
            object.setLastModifiedSeconds(getTime().minusMillis(ageMillis).getEpochSecond())));
  }

  private CompletableFuture<ShardResponse> applyWrite(KeyWrite.Builder write) {
    String key = write.getKey().toStringUtf8();
    return router
        .writeKey(write, false)
        .thenApply(
            response -> {
              if (response.getConditionFailed()) {
                throw new S3Exception(
                    S3Exception.Code.PRECONDITION_FAILED, "The condition on " + key + " is false");
              }
              logAccess(write.hasObject() ? S3Operation.PUT : S3Operation.DELETE, key, 0);
              return response;
            });
  }

  @Override
  public CompletableFuture<ListPage> listObjects(ListRequest request) {
    if (hasQuirk(Quirk.REJECTED_DOT_COMPONENTS)
        && Stream.of(request.prefix(), request.startAfter())
            .anyMatch(DOT_COMPONENT.asPredicate())) {
      throw new S3Exception(
          S3Exception.Code.INVALID_ARGUMENT, "prefix or start-after has the component '.' or '..'");
    }
    CompletableFuture<ListPage> page = readPage(request);
    return hasQuirk(Quirk.OBJECT_HIDES_PREFIX)
        ? page.thenCompose(this::removeKeysUnderObjects)
        : page;
  }

  private CompletableFuture<ListPage> removeKeysUnderObjects(ListPage page) {
    return Futures.filterAll(page.objects(), object -> hasNoAncestorObject(object.key()))
        .thenCombine(
            Futures.filterAll(page.commonPrefixes(), this::hasNoAncestorObject),
            (objects, prefixes) -> new ListPage(objects, prefixes, page.nextContinuationToken()));
  }

  private CompletableFuture<Boolean> hasNoAncestorObject(String key) {
    return Futures.mapAll(
            IntStream.range(1, key.length()).filter(end -> key.charAt(end) == '/').boxed().toList(),
            end -> router.readKey(toStoredKey(key.substring(0, end)), /* consistent= */ true))
        .thenApply(ancestors -> ancestors.stream().allMatch(Optional::isEmpty));
  }

  private CompletableFuture<ListPage> readPage(ListRequest request) {
    String token = request.continuationToken();
    ByteString startKey =
        token != null
            ? ByteString.copyFrom(Base64.getUrlDecoder().decode(token))
            : Keys.getSuccessor(ByteString.copyFromUtf8(request.startAfter()));
    var range =
        KeyRange.newBuilder()
            .setPrefix(ByteString.copyFromUtf8(request.prefix()))
            .setDelimiter(request.delimiter())
            .setStartKey(startKey)
            .setLimit(Math.min(request.maxKeys(), ObjectStore.MAX_KEYS_PER_REQUEST));
    return router
        .listKeys(range.build(), false)
        .thenApply(
            page -> {
              List<ObjectSummary> objects = new ArrayList<>();
              List<String> commonPrefixes = new ArrayList<>();
              ByteString resumeKey = page.getResumeKey();
              for (ListedKey listed : page.getListedList()) {
                if (listed.hasObject()) {
                  objects.add(
                      ContentReader.summarize(listed.getKey().toStringUtf8(), listed.getObject()));
                } else {
                  commonPrefixes.add(listed.getKey().toStringUtf8());
                  // One shard may have stopped inside a prefix that another has reported.
                  resumeKey =
                      resumeKey.startsWith(listed.getKey())
                          ? Keys.getPrefixEnd(listed.getKey())
                          : resumeKey;
                }
              }
              log.accept(
                  new LoggedRequest(
                      scheduler.currentTimeMillis(),
                      S3Operation.LIST,
                      request.prefix(),
                      page.getListedCount(),
                      startKey.toStringUtf8(),
                      resumeKey.toStringUtf8(),
                      request.delimiter().isEmpty()));
              if (hasQuirk(Quirk.DIRECTORY_ORDER)) {
                objects.sort(
                    Comparator.comparing(
                        object -> ByteString.copyFromUtf8(object.key().replace('/', '\0')),
                        Keys.ORDER));
              }
              return new ListPage(
                  objects,
                  commonPrefixes,
                  resumeKey.isEmpty()
                      ? null
                      : Base64.getUrlEncoder().encodeToString(resumeKey.toByteArray()));
            });
  }

  @Override
  public CompletableFuture<Void> deleteObject(DeleteTarget target) {
    KeyWrite.Builder write =
        createWrite(target.key(), new WriteCondition(target.expectedEtag(), false));
    faults.failAtRate(faults.getBehavior().deleteFailureRate());
    return applyWrite(write).thenRun(() -> {});
  }

  @Override
  public CompletableFuture<Void> renameObject(
      String sourceKey, String key, WriteCondition condition, RenameMode mode) {
    throw new S3Exception(S3Exception.Code.NOT_IMPLEMENTED, "The simulated store has no rename");
  }

  @Override
  public CompletableFuture<MultipartUpload> createUpload(String key, ObjectMetadata metadata) {
    return uploads.create(
        key,
        addMetadata(StoredObject.newBuilder(), metadata)
            .setLastModifiedSeconds(getTime().getEpochSecond()));
  }

  @Override
  public CompletableFuture<ObjectWriter> openPartWriter(MultipartUpload upload, int partNumber) {
    return uploads.openPartWriter(upload, partNumber);
  }

  @Override
  public CompletableFuture<String> completeUpload(
      MultipartUpload upload, List<UploadedPart> parts, WriteCondition condition) {
    KeyWrite.Builder write =
        createWrite(upload.key(), condition)
            .setStartMillis(MultipartUploads.getStartMillis(upload));
    return uploads
        .complete(upload, parts)
        .thenCompose(object -> publishObject(write, object).thenApply(unused -> object.getEtag()));
  }

  @Override
  public CompletableFuture<Void> abortUpload(MultipartUpload upload) {
    return uploads.end(upload, Set.of());
  }

  @Override
  public CompletableFuture<UploadPage> listUploads(
      String prefix, @Nullable MultipartUpload startAfter) {
    return !prefix.isEmpty() && hasQuirk(Quirk.EXACT_UPLOAD_PREFIX)
        ? uploads.listForKey(prefix, startAfter)
        : uploads.list(prefix, startAfter);
  }
}
