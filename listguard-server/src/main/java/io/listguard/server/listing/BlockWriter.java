package io.listguard.server.listing;

import com.google.common.hash.Hashing;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingBlock;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts sorted entries into blocks.
 *
 * <p>Invariant: where a block ends depends only on the keys from its first entry on. So every node
 * encodes equal listings as equal blocks, and a change rarely moves the end of another block.
 */
final class BlockWriter {
  private static final int MIN_ENTRY_COUNT = 256;
  private static final int BOUNDARY_HASH_MASK = 255;
  private static final int MAX_KEY_BYTES_PER_BLOCK = 512 << 10;

  private final boolean includeEtags;
  private final List<EncodedBlock> blocks = new ArrayList<>();
  private final List<BlockEntry> pendingEntries = new ArrayList<>();
  private int pendingKeyBytes;
  private long entryCount;
  private long byteCount;

  BlockWriter(boolean includeEtags) {
    this.includeEtags = includeEtags;
  }

  void addEntry(BlockEntry entry) {
    pendingEntries.add(entry);
    pendingKeyBytes += entry.key().length;
    if (pendingEntries.size() == ListingBlock.MAX_ENTRY_COUNT
        || pendingKeyBytes >= MAX_KEY_BYTES_PER_BLOCK
        || (pendingEntries.size() >= MIN_ENTRY_COUNT && isBoundary(entry.key()))) {
      endBlock();
    }
  }

  private static boolean isBoundary(byte[] key) {
    return (Hashing.farmHashFingerprint64().hashBytes(key).asLong() & BOUNDARY_HASH_MASK) == 0;
  }

  boolean isBetweenBlocks() {
    return pendingEntries.isEmpty();
  }

  /** Appends a whole block. The invariant holds only if {@link #isBetweenBlocks}. */
  void addBlock(EncodedBlock block) {
    endBlock();
    appendBlock(block);
  }

  private void endBlock() {
    if (!isBetweenBlocks()) {
      appendBlock(new EncodedBlock(pendingEntries, includeEtags));
      pendingEntries.clear();
      pendingKeyBytes = 0;
    }
  }

  private void appendBlock(EncodedBlock block) {
    blocks.add(block);
    entryCount += block.entryCount;
    byteCount += block.buffer.remaining();
  }

  long getEntryCount() {
    return entryCount + pendingEntries.size();
  }

  /** Returns the size of the blocks that have ended. */
  long getByteCount() {
    return byteCount;
  }

  EncodedListing buildListing() {
    endBlock();
    return new EncodedListing(blocks, includeEtags, entryCount, byteCount);
  }
}
