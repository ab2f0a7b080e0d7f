package io.listguard.server.index.slots;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.storage.RowReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The slots of a shard from one write-back to the next: its blocks, under a delta of the pending
 * writes. Thread-safe.
 *
 * <p>Invariant: the delta has a prefix of the applied pending writes, and only grows. Blocks are
 * read after the header, so they are from the view's write-back or a later one. A name that is not
 * in the delta was not written between that write-back and the header, so its block is not older
 * than the header either.
 */
final class ShardView {
  private static final int MAX_CACHED_BLOCK_COUNT = 64;
  private static final int OVERHEAD_BYTES = 400;
  private static final int BLOCK_OVERHEAD_BYTES = 300;

  /** {@code block} was the only one for the names from {@code lowerBound} to its upper bound. */
  @SuppressWarnings("ArrayRecordComponent") // The array never changes, and nothing calls equals.
  private record CachedBlock(byte[] lowerBound, SlotBlock block) {}

  /** The blocks of one table. */
  private final class BlockCache {
    final boolean tombstones;
    final long storedCount;
    final NavigableMap<byte[], CachedBlock> blocks =
        new ConcurrentSkipListMap<>(PackedSlot.NAME_ORDER);
    final AtomicInteger blockCount = new AtomicInteger();
    final AtomicInteger heapBytes = new AtomicInteger();

    BlockCache(boolean tombstones, long storedCount) {
      this.storedCount = storedCount;
      this.tombstones = tombstones;
    }

    SlotBlock getBlock(byte[] name) {
      Map.Entry<byte[], CachedBlock> cached = blocks.ceilingEntry(name);
      if (cached != null
          && PackedSlot.NAME_ORDER.compare(cached.getValue().lowerBound(), name) <= 0) {
        return cached.getValue().block();
      }
      boolean usesHints = !tombstones && storedCount > 1;
      byte[] likelyUpperBound =
          usesHints
              ? hints.findUpperBound(directoryId, name)
              : SlotBlock.guessUpperBound(storedCount);
      SlotBlock block = SlotBlock.readBlock(rows, tombstones, directoryId, likelyUpperBound, name);
      SlotCursor first = block.openCursor();
      byte[] lowerBound =
          first.advance() && first.compareName(name) < 0 ? first.getPackedSlot().name() : name;
      if (usesHints && block.isStored() && !Arrays.equals(likelyUpperBound, block.upperBound())) {
        hints.addRange(directoryId, lowerBound, block.upperBound());
      }
      if (blockCount.incrementAndGet() > MAX_CACHED_BLOCK_COUNT) {
        blocks.clear();
        blockCount.set(1);
        heapBytes.set(0);
      }
      blocks.put(block.upperBound(), new CachedBlock(lowerBound, block));
      heapBytes.addAndGet(BLOCK_OVERHEAD_BYTES + block.encodedSlots().length);
      return block;
    }

    /** Fills the null elements of {@code slots} whose names the table has. */
    void findSlots(byte[][] names, List<Integer> sortedIndexes, @Nullable PackedSlot[] slots) {
      SlotBlock block = null;
      SlotCursor cursor = null;
      for (int index : sortedIndexes) {
        if (slots[index] == null) {
          if (block == null || cursor == null || block.endsBefore(names[index])) {
            block = getBlock(names[index]);
            cursor = block.openCursor();
          }
          if (cursor.seekName(names[index])) {
            slots[index] = cursor.getPackedSlot();
          }
        }
      }
    }
  }

  private final RowReader rows;
  private final BlockHints hints;
  private final long directoryId;
  private final long blockPosition;

  /** Null if the table has no block of the shard. */
  private final @Nullable BlockCache entryBlocks;

  private final @Nullable BlockCache tombstoneBlocks;
  private final NavigableMap<byte[], PackedSlot> delta =
      new ConcurrentSkipListMap<>(PackedSlot.NAME_ORDER);
  private final AtomicInteger deltaBytes = new AtomicInteger();
  private long deltaPosition;
  private volatile int deltaWriteCount;
  private volatile int rebuiltWriteCount;

  /** The delta is empty until {@link #catchUp}. */
  ShardView(RowReader rows, BlockHints hints, long directoryId, ShardHeader header) {
    this.rows = rows;
    this.hints = hints;
    this.directoryId = directoryId;
    blockPosition = header.getBlockPosition();
    entryBlocks =
        header.getEntryBlockCount() == 0
            ? null
            : new BlockCache(/* tombstones= */ false, header.getEntryBlockCount());
    tombstoneBlocks =
        header.getTombstoneBlockCount() == 0
            ? null
            : new BlockCache(/* tombstones= */ true, header.getTombstoneBlockCount());
  }

  boolean hasBlocksOf(ShardHeader header) {
    return blockPosition == header.getBlockPosition();
  }

  /** Returns how many writes were read from the history to start the delta. */
  int getRebuiltWriteCount() {
    return rebuiltWriteCount;
  }

  int estimateHeapBytes() {
    return OVERHEAD_BYTES
        + deltaBytes.get()
        + (entryBlocks == null ? 0 : entryBlocks.heapBytes.get())
        + (tombstoneBlocks == null ? 0 : tombstoneBlocks.heapBytes.get());
  }

  /** Adds the pending writes of {@code header}. Returns false if the history lacks any of them. */
  boolean catchUp(ShardHeader header) {
    if (deltaWriteCount >= header.getPendingWriteCount()) {
      return true;
    }
    synchronized (this) {
      int missingCount = header.getPendingWriteCount() - deltaWriteCount;
      if (missingCount <= 0) {
        return true;
      }
      List<PackedSlot> slots =
          ShardHistory.readPendingSlots(
              rows,
              directoryId,
              Math.max(deltaPosition, header.getFirstPendingPosition() - 1),
              ShardHistory.getLastPosition(header));
      if (slots.size() != missingCount) {
        return false;
      }
      if (deltaWriteCount == 0) {
        rebuiltWriteCount = missingCount;
      }
      appendSlots(header, slots);
      return true;
    }
  }

  /** Adds the last pending writes of {@code header}, if they are all that the delta lacks. */
  synchronized void appendSlots(ShardHeader header, List<PackedSlot> slots) {
    if (deltaWriteCount + slots.size() == header.getPendingWriteCount()) {
      for (PackedSlot slot : slots) {
        delta.put(slot.name(), slot);
        deltaBytes.addAndGet(slot.estimateHeapBytes());
      }
      deltaPosition = ShardHistory.getLastPosition(header);
      deltaWriteCount = header.getPendingWriteCount();
    }
  }

  /** Returns the last pending slot of each name, in name order. */
  Collection<PackedSlot> getDelta() {
    return delta.values();
  }

  List<Slot> readSlots(byte[][] names) {
    @Nullable PackedSlot[] slots = new PackedSlot[names.length];
    List<Integer> unreadIndexes = new ArrayList<>();
    for (int index = 0; index < names.length; index++) {
      slots[index] = delta.get(names[index]);
      if (slots[index] == null) {
        unreadIndexes.add(index);
      }
    }
    if (unreadIndexes.size() > 1) {
      unreadIndexes.sort(Comparator.comparing(index -> names[index], PackedSlot.NAME_ORDER));
    }
    if (entryBlocks != null) {
      entryBlocks.findSlots(names, unreadIndexes, slots);
    }
    if (tombstoneBlocks != null) {
      tombstoneBlocks.findSlots(names, unreadIndexes, slots);
    }
    List<Slot> unpacked = new ArrayList<>(slots.length);
    for (PackedSlot slot : slots) {
      unpacked.add(slot == null ? Slot.getDefaultInstance() : slot.toSlot());
    }
    return unpacked;
  }

  void scanSlots(boolean tombstones, byte[] startAfter, Predicate<PackedSlot> visitor) {
    var merge = new ScanMerge(tombstones, startAfter, visitor);
    BlockCache blocks = tombstones ? tombstoneBlocks : entryBlocks;
    SlotBlock onlyBlock =
        blocks != null && blocks.storedCount == 1 ? findOnlyBlock(tombstones) : null;
    if (onlyBlock != null) {
      merge.visitBlock(onlyBlock);
    } else if (blocks != null) {
      byte[] firstName = Arrays.copyOf(startAfter, startAfter.length + 1);
      SlotBlock.scanBlocks(rows, tombstones, directoryId, firstName, merge::visitBlock);
    }
    merge.visitPendingBefore(SlotBlock.NO_UPPER_BOUND);
  }

  /**
   * Two point reads cost less than a seek. Returns null if a write-back may have split the block.
   */
  private @Nullable SlotBlock findOnlyBlock(boolean tombstones) {
    ByteString value =
        rows.get(SlotBlock.getKey(tombstones, directoryId, SlotBlock.NO_UPPER_BOUND));
    return value != null && hasBlocksOf(ShardRows.readHeader(rows, directoryId))
        ? new SlotBlock(SlotBlock.NO_UPPER_BOUND, value.toByteArray())
        : null;
  }

  /** Interleaves the delta with the blocks that a scan passes to it. */
  private final class ScanMerge {
    final boolean tombstones;
    final byte[] startAfter;
    final Predicate<PackedSlot> visitor;
    final Iterator<PackedSlot> pending;
    @Nullable PackedSlot nextPending;
    boolean continues = true;

    ScanMerge(boolean tombstones, byte[] startAfter, Predicate<PackedSlot> visitor) {
      this.tombstones = tombstones;
      this.startAfter = startAfter;
      this.visitor = visitor;
      pending = delta.tailMap(startAfter, false).values().iterator();
      nextPending = Iterators.getNext(pending, null);
    }

    boolean visitBlock(SlotBlock block) {
      for (SlotCursor cursor = block.openCursor(); continues && cursor.advance(); ) {
        if (cursor.compareName(startAfter) > 0) {
          PackedSlot stored = cursor.getPackedSlot();
          visitPendingBefore(stored.name());
          if (nextPending == null || !Arrays.equals(nextPending.name(), stored.name())) {
            visitSlot(stored);
          }
        }
      }
      return continues;
    }

    void visitPendingBefore(byte[] name) {
      while (continues
          && nextPending != null
          && PackedSlot.NAME_ORDER.compare(nextPending.name(), name) < 0) {
        visitSlot(nextPending);
        nextPending = Iterators.getNext(pending, null);
      }
    }

    void visitSlot(PackedSlot slot) {
      continues = continues && (!slot.belongsTo(tombstones) || visitor.test(slot));
    }
  }
}
