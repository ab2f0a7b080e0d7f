package io.listguard.gateway;

import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.client.OpenFile;
import io.listguard.client.StagedObject;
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
import io.listguard.s3api.S3Backend;
import io.listguard.s3api.S3Exception;
import io.listguard.s3api.S3Operation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The namespace as an S3 bucket. A key is a path without its leading slash, and a key that ends in
 * a slash is a directory. A multipart upload is the store's own upload to a staging key, which the
 * upload id names, so any gateway can continue it.
 */
final class GatewayBucket implements S3Backend {
  private static final Duration MAX_UPLOAD_TIME = Duration.ofHours(24);
  private static final String EMPTY_CONTENT_ETAG = "d41d8cd98f00b204e9800998ecf8427e";

  private record FileReader(ObjectHead head, @Nullable OpenFile file) implements ObjectReader {
    @Override
    public ObjectHead getHead() {
      return head;
    }

    @Override
    public CompletableFuture<ByteBuffer> read(long offset, int maxLength) {
      ByteBuffer buffer = ByteBuffer.allocate(maxLength);
      return GatewayErrors.translate(() -> Objects.requireNonNull(file).read(offset, buffer))
          .thenApply(unused -> buffer.flip());
    }
  }

  private final ListGuardClient client;
  private final ObjectStore store;
  private final Scheduler scheduler;
  private final BufferBudget budget;

  GatewayBucket(
      ListGuardClient client, ObjectStore store, Scheduler scheduler, BufferBudget budget) {
    this.client = client;
    this.store = store;
    this.scheduler = scheduler;
    this.budget = budget;
  }

  private static NamespacePath toPath(String key) {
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

  static boolean isPath(String key) {
    try {
      return key.startsWith(toPath(key).toKey());
    } catch (S3Exception e) {
      return false;
    }
  }

  @Override
  public Instant getTime() {
    return Instant.ofEpochMilli(scheduler.currentTimeMillis());
  }

  @Override
  public <T> CompletableFuture<T> intercept(
      S3Operation operation, String key, Supplier<CompletableFuture<T>> request) {
    return GatewayErrors.translate(request);
  }

  @Override
  public CompletableFuture<ObjectReader> openReader(String key, boolean headOnly) {
    Supplier<S3Exception> missing =
        () -> new S3Exception(S3Exception.Code.NO_SUCH_KEY, "No object at " + key);
    if (!isPath(key)) {
      throw missing.get();
    }
    CompletableFuture<ObjectReader> reader =
        headOnly || key.endsWith("/")
            ? client
                .lookupAsync("/" + key)
                .thenApply(
                    info -> {
                      if (info.isDirectory() != key.endsWith("/")) {
                        throw missing.get();
                      }
                      return new FileReader(toHead(key, info), null);
                    })
            : client
                .openAsync("/" + key)
                .thenApply(file -> new FileReader(toHead(key, file.getInfo()), file));
    return GatewayErrors.ignore(reader, ErrorCode.IS_A_DIRECTORY)
        .thenApply(found -> found.orElseThrow(missing));
  }

  private static ObjectHead toHead(String key, FileInfo info) {
    return new ObjectHead(
        new ObjectSummary(
            key,
            info.length(),
            info.isDirectory() ? EMPTY_CONTENT_ETAG : info.etag(),
            Instant.ofEpochSecond(info.modificationTimeMillis() / 1000)),
        new ObjectMetadata(info.contentType(), info.userMetadata()));
  }

  @Override
  public CompletableFuture<ObjectWriter> openWriter(
      String key, ObjectMetadata metadata, WriteCondition condition) {
    String path = toPath(key).toString();
    if (!key.endsWith("/")) {
      return CompletableFuture.completedFuture(
          new FileWriter(client, budget, path, toOptions(condition, metadata)));
    }
    return CompletableFuture.completedFuture(
        new BufferedWriter(
            budget,
            content -> {
              if (content.length > 0) {
                throw new S3Exception(
                    S3Exception.Code.INVALID_ARGUMENT,
                    "The key '" + key + "' names a directory, which has no content");
              }
              return client.createDirectoriesAsync(path).thenApply(unused -> EMPTY_CONTENT_ETAG);
            }));
  }

  private static CreateOptions toOptions(WriteCondition condition, ObjectMetadata metadata) {
    return new CreateOptions(
        !condition.expectAbsent(), condition.expectedEtag(), /* createParents= */ true, metadata);
  }

  @Override
  public CompletableFuture<ListPage> listObjects(ListRequest request) {
    return ObjectListings.listPage(client, request);
  }

  @Override
  public CompletableFuture<Void> deleteObject(DeleteTarget target) {
    return deleteObjects(List.of(target)).thenCompose(results -> results.get(0));
  }

  @Override
  public CompletableFuture<List<CompletableFuture<Void>>> deleteObjects(
      List<DeleteTarget> targets) {
    if (targets.stream().anyMatch(target -> target.expectedEtag() != null)) {
      throw new S3Exception(S3Exception.Code.NOT_IMPLEMENTED, "A delete supports no condition");
    }
    var deletion = new ObjectDeletion(client, scheduler, /* keptDepth= */ 0);
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (DeleteTarget target : targets) {
      String key = target.key();
      DeleteMode mode = key.endsWith("/") ? DeleteMode.EMPTY_DIRECTORY : DeleteMode.FILE;
      results.add(
          isPath(key)
              ? deletion.addTarget(toPath(key), mode)
              : CompletableFuture.completedFuture(null));
    }
    return deletion.deleteAll().thenApply(unused -> results);
  }

  @Override
  public CompletableFuture<Void> renameObject(
      String sourceKey, String key, WriteCondition condition) {
    if (condition.expectedEtag() != null) {
      throw new S3Exception(
          S3Exception.Code.NOT_IMPLEMENTED, "RenameObject does not support If-Match");
    }
    return new ObjectRename(
            client, scheduler, toPath(sourceKey), toPath(key), !condition.expectAbsent())
        .renameObject();
  }

  @Override
  public CompletableFuture<MultipartUpload> createUpload(String key, ObjectMetadata metadata) {
    toPath(key).checkCreatable();
    return client
        .allocateStagingKeyAsync(scheduler.sleep(MAX_UPLOAD_TIME))
        .thenCompose(stagingKey -> store.createUpload(stagingKey, metadata, null))
        .thenApply(
            staged ->
                new MultipartUpload(
                    key,
                    Base64.getUrlEncoder()
                        .withoutPadding()
                        .encodeToString(
                            String.join("\n", staged.key(), staged.uploadId(), key)
                                .getBytes(StandardCharsets.UTF_8))));
  }

  private static MultipartUpload toStagedUpload(MultipartUpload upload) {
    String[] fields =
        new String(Base64.getUrlDecoder().decode(upload.uploadId()), StandardCharsets.UTF_8)
            .split("\n", 3);
    if (fields.length != 3
        || !fields[2].equals(upload.key())
        || !fields[0].startsWith(NamespacePath.RESERVED_NAME + "/")) {
      throw new S3Exception(S3Exception.Code.NO_SUCH_UPLOAD, "No upload " + upload.uploadId());
    }
    return new MultipartUpload(fields[0], fields[1]);
  }

  @Override
  public CompletableFuture<ObjectWriter> openPartWriter(MultipartUpload upload, int partNumber) {
    MultipartUpload staged = toStagedUpload(upload);
    return CompletableFuture.completedFuture(
        new BufferedWriter(
            budget,
            content ->
                store
                    .uploadPart(staged, partNumber, ByteBuffer.wrap(content), null)
                    .thenApply(UploadedPart::etag)));
  }

  @Override
  public CompletableFuture<String> completeUpload(
      MultipartUpload upload, List<UploadedPart> parts, WriteCondition condition) {
    MultipartUpload staged = toStagedUpload(upload);
    String path = toPath(upload.key()).toString();
    return store
        .completeUpload(staged, parts, null)
        .thenCompose(etag -> store.headObject(staged.key()))
        .thenCompose(
            head ->
                client.commitStagedAsync(
                    path,
                    new StagedObject(staged.key(), head.summary().size(), head.summary().etag()),
                    toOptions(condition, head.metadata())))
        .thenApply(FileInfo::etag);
  }

  @Override
  public CompletableFuture<Void> abortUpload(MultipartUpload upload) {
    return store.abortUpload(toStagedUpload(upload), null);
  }

  @Override
  public CompletableFuture<UploadPage> listUploads(
      String prefix, @Nullable MultipartUpload startAfter) {
    throw new S3Exception(
        S3Exception.Code.NOT_IMPLEMENTED,
        "Uploads are not listed; abandoned ones are removed automatically");
  }
}
