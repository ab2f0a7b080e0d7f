package io.listguard.simulator;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.listguard.common.Scheduler;
import io.listguard.s3api.S3Backend;
import io.listguard.simulator.proto.Chunk;
import io.listguard.simulator.proto.ChunkAccess;
import io.listguard.simulator.proto.ShardRequest;
import io.listguard.simulator.proto.ShardResponse;
import io.listguard.simulator.proto.StoredObject;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Keeps a small object's bytes in its record, and writes a large one as chunks. */
final class ContentWriter implements S3Backend.ObjectWriter {
  @SuppressWarnings("deprecation") // S3 prescribes MD5.
  static final HashFunction MD5 = Hashing.md5();

  private final ShardRouter router;
  private final Scheduler scheduler;
  private final int maxInlineBytes;
  private final Function<StoredObject.Builder, CompletableFuture<ShardResponse>> publisher;
  private final StoredObject.Builder object = StoredObject.newBuilder();
  private final Hasher md5 = MD5.newHasher();
  private boolean committed;

  ContentWriter(
      ShardRouter router,
      Scheduler scheduler,
      int maxInlineBytes,
      Function<StoredObject.Builder, CompletableFuture<ShardResponse>> publisher) {
    this.router = router;
    this.scheduler = scheduler;
    this.maxInlineBytes = maxInlineBytes;
    this.publisher = publisher;
  }

  @Override
  public CompletableFuture<Void> write(ByteBuffer bytes) {
    ByteString content = object.getContent().concat(UnsafeByteOperations.unsafeWrap(bytes));
    object.setSize(object.getSize() + bytes.remaining());
    md5.putBytes(bytes.duplicate());
    if (object.getSize() <= maxInlineBytes || content.isEmpty()) {
      object.setContent(content);
      return CompletableFuture.completedFuture(null);
    }
    long id = scheduler.getRandom().nextLong();
    object.clearContent().addChunks(Chunk.newBuilder().setId(id).setLength(content.size()));
    return router
        .accessChunk(
            id,
            ShardRequest.newBuilder()
                .setWriteChunk(ChunkAccess.newBuilder().setId(id).setContent(content)))
        .thenRun(() -> {});
  }

  @Override
  public CompletableFuture<String> commit() {
    committed = true;
    String etag = md5.hash().toString();
    return publisher.apply(object.setEtag(etag)).thenApply(unused -> etag);
  }

  @Override
  public void abort() {
    if (!committed) {
      router.deleteChunks(object.getChunksList());
    }
  }
}
