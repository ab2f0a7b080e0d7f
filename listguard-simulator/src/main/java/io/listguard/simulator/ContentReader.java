package io.listguard.simulator;

import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.s3api.S3Backend;
import io.listguard.simulator.proto.Chunk;
import io.listguard.simulator.proto.ChunkAccess;
import io.listguard.simulator.proto.ShardRequest;
import io.listguard.simulator.proto.StoredObject;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** Reads one version of an object. */
record ContentReader(ShardRouter router, String key, StoredObject object)
    implements S3Backend.ObjectReader {
  static ObjectSummary summarize(String key, StoredObject object) {
    return new ObjectSummary(
        key,
        object.getSize(),
        object.getEtag(),
        Instant.ofEpochSecond(object.getLastModifiedSeconds()));
  }

  @Override
  public ObjectHead getHead() {
    return new ObjectHead(
        summarize(key, object),
        new ObjectMetadata(
            object.getContentType(), object.getUserMetadataMap(), object.getHeadersMap()));
  }

  @Override
  public CompletableFuture<ByteBuffer> read(long offset, int maxLength) {
    long remainingOffset = offset;
    for (Chunk chunk : object.getChunksList()) {
      if (remainingOffset < chunk.getLength()) {
        var access =
            ChunkAccess.newBuilder()
                .setId(chunk.getId())
                .setOffset((int) remainingOffset)
                .setLength((int) Math.min(maxLength, chunk.getLength() - remainingOffset));
        return router
            .accessChunk(chunk.getId(), ShardRequest.newBuilder().setReadChunk(access))
            .thenApply(response -> response.getContent().asReadOnlyByteBuffer());
      }
      remainingOffset -= chunk.getLength();
    }
    int end = (int) Math.min(object.getSize(), offset + maxLength);
    return CompletableFuture.completedFuture(
        object.getContent().substring((int) offset, end).asReadOnlyByteBuffer());
  }
}
