package io.listguard.simulator;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.s3api.S3Exception;
import io.listguard.simulator.proto.Chunk;
import io.listguard.simulator.proto.KeyRange;
import io.listguard.simulator.proto.KeyWrite;
import io.listguard.simulator.proto.ListedKey;
import io.listguard.simulator.proto.ShardRequest;
import io.listguard.simulator.proto.ShardResponse;
import io.listguard.simulator.proto.StoredObject;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Spreads keys and chunks over the shards by hash. */
record ShardRouter(
    int shardCount, BiFunction<Integer, ShardRequest, CompletableFuture<ShardResponse>> transport) {
  int getShard(ByteString key) {
    return shardCount == 1 ? 0 : getShard(key.toByteArray());
  }

  int getShard(byte[] key) {
    return Math.floorMod(Hashing.murmur3_32_fixed().hashBytes(key).asInt(), shardCount);
  }

  /**
   * Returns the most objects in one shard's part of a page of {@code limit} entries. Each shard has
   * its share of the objects, but may have every common prefix.
   */
  int getObjectLimit(int limit) {
    return limit / shardCount + 64;
  }

  CompletableFuture<Optional<StoredObject>> readKey(ByteString key, boolean consistent) {
    return send(getShard(key), ShardRequest.newBuilder().setConsistent(consistent).setReadKey(key))
        .thenApply(
            response ->
                response.hasObject() ? Optional.of(response.getObject()) : Optional.empty());
  }

  CompletableFuture<ShardResponse> writeKey(KeyWrite.Builder write, boolean consistent) {
    return send(
        getShard(write.getKey()),
        ShardRequest.newBuilder().setConsistent(consistent).setWrite(write));
  }

  CompletableFuture<ShardResponse> accessChunk(long chunkId, ShardRequest.Builder request) {
    return send(Math.floorMod(chunkId, shardCount), request);
  }

  void deleteChunks(List<Chunk> chunks) {
    for (Chunk chunk : chunks) {
      Futures.addCallback(
          accessChunk(chunk.getId(), ShardRequest.newBuilder().setDeleteChunk(chunk.getId())),
          unused -> {},
          unused -> {});
    }
  }

  /** Merges one page from every shard. */
  CompletableFuture<ShardResponse> listKeys(KeyRange range, boolean consistent) {
    var request = ShardRequest.newBuilder().setConsistent(consistent).setList(range);
    if (shardCount == 1) {
      return send(0, request);
    }
    return Futures.mapAll(
            IntStream.range(0, shardCount).boxed().toList(), shard -> send(shard, request))
        .thenApply(
            responses -> {
              NavigableMap<byte[], ListedKey> merged = new TreeMap<>(Arrays::compareUnsigned);
              responses.forEach(
                  response ->
                      response
                          .getListedList()
                          .forEach(listed -> merged.put(listed.getKey().toByteArray(), listed)));
              var page = ShardResponse.newBuilder();
              responses.stream()
                  .map(ShardResponse::getResumeKey)
                  .filter(key -> !key.isEmpty())
                  .min(Keys.ORDER)
                  .ifPresent(
                      key -> {
                        page.setResumeKey(key);
                        merged.tailMap(key.toByteArray()).clear();
                      });
              for (ListedKey listed : merged.values()) {
                if (page.getListedCount() == range.getLimit()) {
                  return page.setResumeKey(listed.getKey()).build();
                }
                page.addListed(listed);
              }
              return page.build();
            });
  }

  private CompletableFuture<ShardResponse> send(int shard, ShardRequest.Builder request) {
    return Futures.call(() -> transport.apply(shard, request.build()))
        .exceptionally(
            failure -> {
              throw new S3Exception(
                  S3Exception.Code.INTERNAL_ERROR,
                  "Shard " + shard + " failed: " + Futures.unwrap(failure));
            });
  }
}
