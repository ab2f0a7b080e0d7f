package io.listguard.server.listing;

import com.google.common.hash.Hashing;
import io.listguard.common.Futures;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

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

  /** A shorter listing gains nothing from other threads. */
  private static final int INLINE_BLOCK_COUNT = 8;

  private static final int MAX_RUNNING_ENCODING_COUNT = 32;

  /** {@code maxByteCount} is an upper bound of the block's size. */
  private record Encoding(CompletableFuture<EncodedBlock> block, long maxByteCount) {}

  private final @Nullable Executor encoder;
  private final Queue<Encoding> encodings = new ArrayDeque<>();
  private long maxEncodingByteCount;
  private final boolean includeEtags;
  private final List<EncodedBlock> blocks = new ArrayList<>();
  private List<BlockEntry> pendingEntries = new ArrayList<>();
  private int pendingKeyBytes;
  private long entryCount;
  private long byteCount;

  BlockWriter(boolean includeEtags) {
    this(includeEtags, null);
  }

  /**
   * With an {@code encoder}, the caller must use {@link #findEncodingToAwait} and {@link
   * #finishListing}.
   */
  BlockWriter(boolean includeEtags, @Nullable Executor encoder) {
    this.includeEtags = includeEtags;
    this.encoder = encoder;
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
    entryCount += block.entryCount;
    appendBlock(block);
  }

  private void endBlock() {
    if (isBetweenBlocks()) {
      return;
    }
    List<BlockEntry> entries = pendingEntries;
    pendingEntries = new ArrayList<>();
    pendingKeyBytes = 0;
    entryCount += entries.size();
    if (encoder == null || blocks.size() < INLINE_BLOCK_COUNT) {
      appendBlock(new EncodedBlock(entries, includeEtags));
      return;
    }
    var encoding =
        new Encoding(
            CompletableFuture.supplyAsync(() -> new EncodedBlock(entries, includeEtags), encoder),
            ListingBlock.getMaxByteCount(entries, includeEtags));
    encodings.add(encoding);
    maxEncodingByteCount += encoding.maxByteCount();
    appendEncodedBlocks();
  }

  private void appendEncodedBlocks() {
    while (!encodings.isEmpty() && encodings.element().block().isDone()) {
      Encoding encoding = encodings.remove();
      maxEncodingByteCount -= encoding.maxByteCount();
      appendBlock(encoding.block().join());
    }
  }

  private void appendBlock(EncodedBlock block) {
    blocks.add(block);
    byteCount += block.buffer.remaining();
  }

  /**
   * Returns what must complete before the next entry is added. Otherwise few blocks are being
   * encoded, and they cannot bring {@link #getByteCount} to {@code maxByteCount}.
   */
  @Nullable CompletableFuture<?> findEncodingToAwait(long maxByteCount) {
    while (encodings.size() >= MAX_RUNNING_ENCODING_COUNT
        || (!encodings.isEmpty() && byteCount + maxEncodingByteCount >= maxByteCount)) {
      CompletableFuture<EncodedBlock> oldest = encodings.element().block();
      if (!oldest.isDone()) {
        return oldest;
      }
      appendEncodedBlocks();
    }
    return null;
  }

  long getEntryCount() {
    return entryCount + pendingEntries.size();
  }

  /** Returns the size of the blocks that have been encoded. */
  long getByteCount() {
    return byteCount;
  }

  CompletableFuture<EncodedListing> finishListing() {
    endBlock();
    return Futures.runAll(List.copyOf(encodings), Encoding::block)
        .thenApply(
            unused -> {
              appendEncodedBlocks();
              return buildListing();
            });
  }

  EncodedListing buildListing() {
    endBlock();
    return new EncodedListing(blocks, includeEtags, entryCount, byteCount);
  }
}
