package io.listguard.server.listing;

import com.google.protobuf.ByteString;
import io.listguard.protocol.listing.ListingBlock;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.ListResponse;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An immutable sequence of blocks, with everything that a reply needs computed in advance. */
final class EncodedListing {
  private static final int OVERHEAD_BYTES_PER_BLOCK = 320;

  final List<EncodedBlock> blocks;
  final boolean includeEtags;
  final long entryCount;
  final long byteCount;
  private final List<ByteBuffer> buffers;
  private final ByteString digests;

  EncodedListing(List<EncodedBlock> blocks, boolean includeEtags, long entryCount, long byteCount) {
    this.blocks = List.copyOf(blocks);
    this.includeEtags = includeEtags;
    this.entryCount = entryCount;
    this.byteCount = byteCount;
    buffers = blocks.stream().map(block -> block.buffer).toList();
    ByteBuffer concatenation = ByteBuffer.allocate(blocks.size() * ListingBlock.DIGEST_BYTES);
    blocks.forEach(block -> block.digest.copyTo(concatenation));
    digests = ByteString.copyFrom(concatenation.flip());
  }

  /** Estimates the memory that the listing takes in a cache. */
  long estimateBytes() {
    return byteCount + (blocks.size() + 1L) * OVERHEAD_BYTES_PER_BLOCK;
  }

  /** Completes {@code response} and attaches the blocks that are not in {@code cachedDigests}. */
  RpcMessage<ListResponse> toReply(ListResponse.Builder response, ByteString cachedDigests) {
    if (cachedDigests.isEmpty()) {
      return new RpcMessage<>(response.setBlockDigests(digests).build(), buffers);
    }
    // ByteBuffer compares many bytes at a time, and ByteString one.
    if (cachedDigests.asReadOnlyByteBuffer().equals(digests.asReadOnlyByteBuffer())) {
      return RpcMessage.of(response.setNotModified(true).build());
    }
    // The keys are this listing's digests, so that a request cannot choose the map's size or keys.
    Map<ByteString, Integer> sources = new HashMap<>();
    blocks.forEach(block -> sources.put(block.digest, -1));
    for (int i = 0; i < cachedDigests.size() / ListingBlock.DIGEST_BYTES; i++) {
      int offset = i * ListingBlock.DIGEST_BYTES;
      sources.replace(cachedDigests.substring(offset, offset + ListingBlock.DIGEST_BYTES), i);
    }
    List<ByteBuffer> attachments = new ArrayList<>();
    for (EncodedBlock block : blocks) {
      int source = sources.getOrDefault(block.digest, -1);
      response.addBlockSources(source);
      if (source < 0) {
        attachments.add(block.buffer);
      }
    }
    return new RpcMessage<>(response.setBlockDigests(digests).build(), attachments);
  }
}
