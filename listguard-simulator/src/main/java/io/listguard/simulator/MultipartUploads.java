package io.listguard.simulator;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.UploadPage;
import io.listguard.objectstore.UploadedPart;
import io.listguard.s3api.S3Backend;
import io.listguard.s3api.S3Exception;
import io.listguard.simulator.proto.KeyRange;
import io.listguard.simulator.proto.KeyWrite;
import io.listguard.simulator.proto.ListedKey;
import io.listguard.simulator.proto.StoredObject;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Unfinished uploads and their parts, kept without lag under internal keys. */
final class MultipartUploads {
  private static final ByteString UPLOAD_PREFIX = getInternalKey("upload/");

  private final ShardRouter router;
  private final Scheduler scheduler;

  MultipartUploads(ShardRouter router, Scheduler scheduler) {
    this.router = router;
    this.scheduler = scheduler;
  }

  private static ByteString getInternalKey(String name) {
    return Keys.INTERNAL_PREFIX.concat(ByteString.copyFromUtf8(name));
  }

  private static ByteString getUploadKey(MultipartUpload upload) {
    return UPLOAD_PREFIX.concat(ByteString.copyFromUtf8(upload.key() + '\0' + upload.uploadId()));
  }

  private static ByteString getPartKey(MultipartUpload upload, Object partNumber) {
    return getInternalKey("part/" + upload.uploadId() + "/" + partNumber);
  }

  static long getStartMillis(MultipartUpload upload) {
    return Long.parseLong(upload.uploadId().substring(0, upload.uploadId().indexOf('-')));
  }

  CompletableFuture<MultipartUpload> create(String key, StoredObject.Builder attributes) {
    var upload =
        new MultipartUpload(
            key,
            scheduler.currentTimeMillis()
                + "-"
                + Long.toHexString(scheduler.getRandom().nextLong()));
    return router
        .writeKey(KeyWrite.newBuilder().setKey(getUploadKey(upload)).setObject(attributes), true)
        .thenApply(unused -> upload);
  }

  private CompletableFuture<StoredObject> readAttributes(MultipartUpload upload) {
    return router
        .readKey(getUploadKey(upload), true)
        .thenApply(found -> found.orElseThrow(() -> createMissingError(upload)));
  }

  private static S3Exception createMissingError(MultipartUpload upload) {
    return new S3Exception(S3Exception.Code.NO_SUCH_UPLOAD, "No upload " + upload.uploadId());
  }

  CompletableFuture<S3Backend.ObjectWriter> openPartWriter(MultipartUpload upload, int partNumber) {
    return readAttributes(upload)
        .thenApply(
            unused ->
                new ContentWriter(
                    router,
                    scheduler,
                    0,
                    part ->
                        router.writeKey(
                            KeyWrite.newBuilder()
                                .setKey(getPartKey(upload, partNumber))
                                .setObject(part),
                            true)));
  }

  /** Ends the upload and returns the object that its parts form. */
  CompletableFuture<StoredObject.Builder> complete(
      MultipartUpload upload, List<UploadedPart> parts) {
    Set<ByteString> usedKeys =
        new LinkedHashSet<>(Lists.transform(parts, part -> getPartKey(upload, part.partNumber())));
    return readAttributes(upload)
        .thenCompose(
            attributes ->
                Futures.mapAll(usedKeys, key -> router.readKey(key, true))
                    .thenApply(stored -> joinParts(attributes.toBuilder(), parts, stored)))
        .thenCompose(object -> end(upload, usedKeys).thenApply(unused -> object));
  }

  private static StoredObject.Builder joinParts(
      StoredObject.Builder object,
      List<UploadedPart> parts,
      List<Optional<StoredObject>> storedParts) {
    Hasher md5 = ContentWriter.MD5.newHasher();
    for (int i = 0; i < parts.size(); i++) {
      UploadedPart expected = parts.get(i);
      StoredObject part =
          storedParts
              .get(i)
              .filter(stored -> stored.getEtag().equals(expected.etag()))
              .orElseThrow(
                  () ->
                      new S3Exception(
                          S3Exception.Code.INVALID_PART,
                          "No part " + expected.partNumber() + " with ETag " + expected.etag()));
      if (i < parts.size() - 1 && part.getSize() < ObjectStore.MIN_PART_BYTES) {
        throw new S3Exception(
            S3Exception.Code.ENTITY_TOO_SMALL,
            "Part " + expected.partNumber() + " is smaller than 5 MiB");
      }
      object.setSize(object.getSize() + part.getSize()).addAllChunks(part.getChunksList());
      md5.putBytes(HashCode.fromString(part.getEtag()).asBytes());
    }
    return object.setEtag(md5.hash() + "-" + parts.size());
  }

  /** Deletes the upload and its parts. Of concurrent calls, one succeeds. */
  CompletableFuture<Void> end(MultipartUpload upload, Set<ByteString> usedKeys) {
    KeyRange partKeys =
        KeyRange.newBuilder()
            .setPrefix(getPartKey(upload, ""))
            .setLimit(ObjectStore.MAX_KEYS_PER_REQUEST)
            .build();
    return router
        .writeKey(KeyWrite.newBuilder().setKey(getUploadKey(upload)), true)
        .thenCompose(
            replaced -> {
              if (!replaced.hasObject()) {
                throw createMissingError(upload);
              }
              return Futures.repeatWhile(
                  () ->
                      router
                          .listKeys(partKeys, true)
                          .thenCompose(
                              page ->
                                  Futures.mapAll(
                                          page.getListedList(),
                                          part ->
                                              router.writeKey(
                                                  KeyWrite.newBuilder()
                                                      .setKey(part.getKey())
                                                      .setKeepChunks(
                                                          usedKeys.contains(part.getKey())),
                                                  true))
                                      .thenApply(unused -> !page.getResumeKey().isEmpty())));
            });
  }

  CompletableFuture<UploadPage> listForKey(String key, @Nullable MultipartUpload startAfter) {
    return list(key + '\0', startAfter);
  }

  CompletableFuture<UploadPage> list(String prefix, @Nullable MultipartUpload startAfter) {
    var range =
        KeyRange.newBuilder()
            .setPrefix(UPLOAD_PREFIX.concat(ByteString.copyFromUtf8(prefix)))
            .setStartKey(
                startAfter == null ? ByteString.EMPTY : Keys.getSuccessor(getUploadKey(startAfter)))
            .setLimit(ObjectStore.MAX_KEYS_PER_REQUEST);
    return router
        .listKeys(range.build(), true)
        .thenApply(
            page -> {
              List<UploadPage.PendingUpload> uploads = new ArrayList<>();
              for (ListedKey listed : page.getListedList()) {
                String name = listed.getKey().substring(UPLOAD_PREFIX.size()).toStringUtf8();
                int separator = name.lastIndexOf('\0');
                var upload =
                    new MultipartUpload(
                        name.substring(0, separator), name.substring(separator + 1));
                uploads.add(
                    new UploadPage.PendingUpload(
                        upload,
                        Instant.ofEpochSecond(listed.getObject().getLastModifiedSeconds())));
              }
              return new UploadPage(
                  uploads,
                  page.getResumeKey().isEmpty() ? null : uploads.get(uploads.size() - 1).upload());
            });
  }
}
