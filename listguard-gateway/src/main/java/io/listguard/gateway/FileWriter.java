package io.listguard.gateway;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.listguard.client.ClientBuilder;
import io.listguard.client.StagedObject;
import io.listguard.client.Upload;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.s3api.S3Backend;
import io.listguard.s3api.S3Exception;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Streams a file to a staging key, and changes nothing in the namespace before its commit. */
final class FileWriter implements S3Backend.ObjectWriter {
  /** A stream's four parts, and the previous buffer while its first part grows. */
  private static final long MAX_STREAM_BYTES = 9L * ClientBuilder.DEFAULT_PART_SIZE / 2;

  private final Upload upload;
  private final BufferBudget budget;
  private final Function<StagedObject, CompletableFuture<String>> publisher;

  @SuppressWarnings("deprecation") // An ETag is an MD5.
  private final Hasher md5 = Hashing.md5().newHasher();

  private long length;
  private long reservedBytes;
  private boolean ended;

  FileWriter(
      Upload upload,
      BufferBudget budget,
      Function<StagedObject, CompletableFuture<String>> publisher) {
    this.upload = upload;
    this.budget = budget;
    this.publisher = publisher;
  }

  private synchronized void reserveMemory(long byteCount) {
    budget.resize(reservedBytes, byteCount);
    reservedBytes = byteCount;
  }

  @Override
  public CompletableFuture<Void> write(ByteBuffer bytes) {
    length += bytes.remaining();
    reserveMemory(Math.min(2 * length, MAX_STREAM_BYTES));
    md5.putBytes(bytes.duplicate());
    return GatewayErrors.translate(() -> upload.write(bytes));
  }

  @Override
  public CompletableFuture<String> commit() {
    ended = true;
    CompletableFuture<String> committed =
        upload
            .stageAsync()
            .whenComplete((object, failure) -> reserveMemory(0))
            .thenApply(this::setPublicEtag)
            .thenCompose(publisher);
    return GatewayErrors.translate(
        () ->
            GatewayErrors.ignore(committed, ErrorCode.LEASE_EXPIRED)
                .thenApply(
                    etag ->
                        etag.orElseThrow(
                            () ->
                                new S3Exception(
                                    S3Exception.Code.SERVICE_UNAVAILABLE,
                                    "The upload lease has expired; repeat the request"))));
  }

  /** The client sent one part, so it must not get the ETag of a multipart upload. */
  private StagedObject setPublicEtag(StagedObject object) {
    return length > ClientBuilder.DEFAULT_PART_SIZE
        ? new StagedObject(
            object.key(), length, object.etag(), /* commitToken= */ 0, md5.hash().toString())
        : object;
  }

  @Override
  public void abort() {
    if (!ended) {
      ended = true;
      // The parts in flight keep their buffers until the abort completes.
      Futures.addCallback(upload.abort(), unused -> reserveMemory(0), failure -> reserveMemory(0));
    }
  }
}
