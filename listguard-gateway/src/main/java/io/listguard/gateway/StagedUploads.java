package io.listguard.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.client.OutcomeUnknownException;
import io.listguard.client.StagedObject;
import io.listguard.common.Futures;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.StagingAttributes;
import io.listguard.objectstore.UploadedPart;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.s3api.S3Backend;
import io.listguard.s3api.S3Exception;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * A multipart upload is the store's own upload to a staging key, which the upload id names, so any
 * gateway can continue it. Its lease lasts 24 hours, and depends on no gateway.
 *
 * <p>Invariant: an upload is committed at most once, because the index refuses a second commit of
 * its staging key. A repeated completion succeeds only if the file has this completion's token.
 */
record StagedUploads(ListGuardClient client, ObjectStore store) {
  /** The lease is extended last, so that of a failed or repeated request expires soon. */
  CompletableFuture<MultipartUpload> createUpload(String key, ObjectMetadata metadata) {
    var renewalEnd = new CompletableFuture<Void>();
    return client
        .getGatewayClient()
        .allocateStagingKeyAsync(renewalEnd)
        .thenCompose(
            stagingKey ->
                StagingAttributes.deferColdClass(store, stagingKey, metadata)
                    .thenCompose(deferred -> store.createUpload(stagingKey, deferred, null)))
        .thenCompose(
            staged ->
                client
                    .getGatewayClient()
                    .extendStagingKey(staged.key())
                    .thenApply(unused -> UploadId.of(staged, metadata).format(key)))
        .whenComplete((upload, failure) -> renewalEnd.complete(null));
  }

  CompletableFuture<String> uploadPart(UploadId id, int partNumber, byte[] content) {
    return store
        .uploadPart(id.staged(), partNumber, ByteBuffer.wrap(content), null)
        .thenApply(UploadedPart::etag);
  }

  CompletableFuture<Void> abortUpload(MultipartUpload upload) {
    MultipartUpload staged = UploadId.parse(upload).staged();
    return endLease(staged.key()).thenCompose(unused -> store.abortUpload(staged, null));
  }

  /** Rules out a later commit. */
  private CompletableFuture<Void> endLease(String stagingKey) {
    return client.getGatewayClient().revokeStagingKey(stagingKey);
  }

  CompletableFuture<String> completeUpload(
      MultipartUpload upload,
      List<UploadedPart> parts,
      S3Backend.WriteCondition condition,
      OptionalLong expectedLength,
      RequestGuard guard) {
    UploadId id = UploadId.parse(upload);
    NamespacePath path = GatewayBucket.toPath(upload.key());
    var hasher = Hashing.sha256().newHasher().putString(id.staged().key(), UTF_8);
    parts.forEach(part -> hasher.putInt(part.partNumber()).putString(part.etag(), UTF_8));
    long token = hasher.hash().asLong();
    CompletableFuture<String> committed =
        guard.applyWrite(
            path,
            /* etag= */ "",
            guarded ->
                // An upload that has ended must not be assembled.
                client
                    .getGatewayClient()
                    .checkStagingKey(id.staged().key())
                    .thenCompose(unused -> assembleObject(id.staged(), parts))
                    .thenCompose(
                        head -> {
                          long length = head.summary().size();
                          if (expectedLength.orElse(length) != length) {
                            throw new S3Exception(
                                S3Exception.Code.INVALID_REQUEST,
                                "The parts have "
                                    + length
                                    + " bytes, and not x-amz-mp-object-size");
                          }
                          return GatewayBucket.commitFile(
                              guarded,
                              path,
                              new StagedObject(
                                  id.staged().key(), length, head.summary().etag(), token),
                              GatewayBucket.toOptions(
                                  condition,
                                  head.metadata()
                                      .restoreStorageClass()
                                      .withHeaders(head.verbatimHeaders())
                                      .withHeaders(id.hiddenHeaders())));
                        }));
    return Futures.recover(
            committed,
            Exception.class,
            failure -> {
              CompletableFuture<Optional<FileInfo>> lookup =
                  client.getGatewayClient().findCommittedAsync(path.toString(), token);
              // A failed lookup is a refusal, which must not replace an unknown outcome.
              return (failure instanceof OutcomeUnknownException
                      ? lookup.exceptionally(unused -> Optional.empty())
                      : lookup)
                  .thenCompose(
                      file ->
                          file.map(FileInfo::etag)
                              .map(CompletableFuture::completedFuture)
                              .orElseGet(() -> translateSecondCommit(committed)));
            })
        // The file is committed even if its lease is left to expire.
        .thenCompose(etag -> endLease(id.staged().key()).handle((unused, failure) -> etag));
  }

  /** Nothing else writes the staging key, so an object there is that of an earlier completion. */
  private CompletableFuture<ObjectHead> assembleObject(
      MultipartUpload staged, List<UploadedPart> parts) {
    return Futures.recover(
        store
            .completeUpload(staged, parts, null)
            .thenCompose(etag -> store.headObject(staged.key())),
        ObjectStoreException.class,
        failure ->
            switch (failure.getKind()) {
              case NO_SUCH_UPLOAD ->
                  Futures.recover(
                      store.headObject(staged.key()).thenApply(head -> checkParts(head, parts)),
                      ObjectStoreException.class,
                      headFailure -> {
                        throw headFailure.isTransient() ? headFailure : failure;
                      });
              case REJECTED ->
                  throw new S3Exception(
                      String.valueOf(failure.getMessage()).contains("EntityTooSmall")
                          ? S3Exception.Code.ENTITY_TOO_SMALL
                          : S3Exception.Code.INVALID_PART,
                      String.valueOf(failure.getMessage()));
              default -> throw failure;
            });
  }

  /** A multipart ETag is the MD5 of the parts' ETags, followed by their count. */
  @SuppressWarnings("deprecation")
  private static ObjectHead checkParts(ObjectHead assembled, List<UploadedPart> parts) {
    BaseEncoding hex = BaseEncoding.base16().ignoreCase();
    String etags = parts.stream().map(UploadedPart::etag).collect(Collectors.joining());
    if (!hex.canDecode(etags)
        || !assembled
            .summary()
            .etag()
            .equals(Hashing.md5().hashBytes(hex.decode(etags)) + "-" + parts.size())) {
      throw new S3Exception(
          S3Exception.Code.INVALID_PART,
          "An earlier completion has assembled other parts; start a new upload");
    }
    return assembled;
  }

  private static CompletableFuture<String> translateSecondCommit(CompletableFuture<String> commit) {
    return Futures.recover(
        commit,
        NotAppliedException.class,
        failure -> {
          if (failure.getCode() == ErrorCode.PERMISSION_DENIED
              && String.valueOf(failure.getMessage()).contains("already been committed")) {
            throw new S3Exception(S3Exception.Code.NO_SUCH_UPLOAD, "The upload has been completed");
          }
          return commit;
        });
  }
}
