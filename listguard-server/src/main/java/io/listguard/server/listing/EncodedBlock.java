package io.listguard.server.listing;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingBlock;
import io.listguard.protocol.listing.ListingCursor;
import java.nio.ByteBuffer;
import java.util.List;

/** A block in the form in which it is cached and sent. */
final class EncodedBlock {

  /** The RPC layer copies smaller attachments, so they need no native memory. */
  private static final int MIN_DIRECT_BYTES = 2048;

  final ByteBuffer buffer;
  final ByteString digest;
  final byte[] lastKey;
  final int entryCount;

  EncodedBlock(List<BlockEntry> entries, boolean includeEtags) {
    byte[] bytes = ListingBlock.encode(entries, includeEtags);
    buffer =
        bytes.length < MIN_DIRECT_BYTES
            ? ByteBuffer.wrap(bytes)
            : ByteBuffer.allocateDirect(bytes.length).put(bytes).flip();
    digest =
        ByteString.copyFrom(
            Hashing.sha256().hashBytes(bytes).asBytes(), 0, ListingBlock.DIGEST_BYTES);
    entryCount = entries.size();
    lastKey = entries.get(entryCount - 1).key();
  }

  ListingCursor openCursor() {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(0, bytes);
    return new ListingCursor(List.of(ListingBlock.parse(bytes)));
  }
}
