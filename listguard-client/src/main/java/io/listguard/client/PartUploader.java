package io.listguard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.StagingAttributes;
import io.listguard.objectstore.UploadedPart;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** One multipart upload to a staging key, with a bounded number of parts in flight. */
final class PartUploader {
  private static final int MAX_BUFFER_COUNT = 4;

  private final ObjectStore store;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final CompletableFuture<MultipartUpload> upload;
  private final List<CompletableFuture<UploadedPart>> parts = new ArrayList<>();
  private final Queue<CompletableFuture<ByteBuffer>> busyBuffers = new ArrayDeque<>();
  private long length;

  PartUploader(
      ObjectStore store, UploadLeases leases, NamespacePath path, ObjectMetadata metadata) {
    this.store = store;
    upload =
        leases
            .allocateKey(path, ended)
            .thenCompose(
                key ->
                    StagingAttributes.deferColdClass(store, key, metadata)
                        .thenCompose(deferred -> store.createUpload(key, deferred, null)));
  }

  /** Takes {@code content} and returns an empty buffer of the same capacity once one is free. */
  CompletableFuture<ByteBuffer> addPart(ByteBuffer content) {
    startPart(content);
    return busyBuffers.size() < MAX_BUFFER_COUNT
        ? completedFuture(ByteBuffer.allocate(content.capacity()))
        : busyBuffers.remove();
  }

  private void startPart(ByteBuffer content) {
    int partNumber = parts.size() + 1;
    if (partNumber > ObjectStore.MAX_PART_COUNT) {
      throw new RequestException(
          ErrorCode.LIMIT_EXCEEDED,
          "A file of more than " + length + " bytes needs a larger part size");
    }
    length += content.remaining();
    CompletableFuture<UploadedPart> part =
        upload.thenCompose(started -> store.uploadPart(started, partNumber, content, null));
    parts.add(part);
    busyBuffers.add(part.thenApply(unused -> content.clear()));
  }

  CompletableFuture<StagedObject> complete(ByteBuffer lastPart) {
    startPart(lastPart);
    return Futures.mapAll(parts, part -> part)
        .thenCompose(uploaded -> completeUpload(upload.join(), uploaded))
        .thenApply(
            etag -> {
              ended.complete(null);
              return new StagedObject(upload.join().key(), length, etag);
            });
  }

  private CompletableFuture<String> completeUpload(
      MultipartUpload started, List<UploadedPart> uploaded) {
    CompletableFuture<String> completion = store.completeUpload(started, uploaded, null);
    // Nothing else writes the key, so an object there proves that an unanswered attempt succeeded.
    return Futures.recover(
        completion,
        ObjectStoreException.class,
        unused ->
            store
                .headObject(started.key())
                .thenApply(head -> head.summary().etag())
                .exceptionallyCompose(headFailure -> completion));
  }

  /** Never fails, because the index collects whatever an expired lease leaves behind. */
  CompletableFuture<Void> abort() {
    ended.complete(null);
    return Futures.mapAll(parts, part -> part)
        .exceptionally(unused -> List.of())
        .thenCompose(unused -> upload)
        .thenCompose(started -> store.abortUpload(started, null))
        .exceptionallyCompose(unused -> ended);
  }
}
