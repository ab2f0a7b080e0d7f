package io.listguard.server.index.slots;

import com.google.protobuf.ByteString;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.storage.RowBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Collects what one batch does to one shard, and turns it into rows: the header, a history record,
 * and with a write-back the changed blocks. The batch must be the only one in flight.
 */
public final class ShardWriter {
  /** Range deletes slow all reads until a flush, so small directories use none. */
  private static final int MAX_SINGLY_DELETED_BLOCK_COUNT = 16;

  private record SlotWrite(
      long timestamp, String name, Slot replaced, Slot slot, boolean recorded) {}

  private final SlotStore store;
  private final SlotStoreConfig config;
  private final long directoryId;
  private final ShardHeader appliedHeader;
  private final List<SlotWrite> slotWrites = new ArrayList<>();
  private final ShardHeader.Builder header;
  private List<PackedSlot> pendingSlots = List.of();
  private boolean updated;
  private boolean writeBackRequested;
  private boolean deletionRequested;

  public ShardWriter(SlotStore store, long directoryId) {
    this.store = store;
    this.config = store.getConfig();
    this.directoryId = directoryId;
    appliedHeader = ShardRows.readHeader(store.getRows(), directoryId);
    header = appliedHeader.toBuilder();
  }

  public long getDirectoryId() {
    return directoryId;
  }

  /** Returns the header from before the batch. */
  public ShardHeader getAppliedHeader() {
    return appliedHeader;
  }

  /** A change of the result is written only after {@link #markUpdated}. */
  public ShardHeader.Builder getHeader() {
    return header;
  }

  public void markUpdated() {
    updated = true;
  }

  public boolean isUpdated() {
    return updated;
  }

  /** Returns the slots from before the batch. */
  public List<Slot> readAppliedSlots(List<String> names) {
    return store.readSlots(directoryId, appliedHeader, names);
  }

  /** Reads at earlier timestamps undo the write only if it is {@code recorded}. */
  public void writeSlot(long timestamp, String name, Slot replaced, Slot slot, boolean recorded) {
    slotWrites.add(new SlotWrite(timestamp, name, replaced, slot, recorded));
    countSlot(replaced, -1);
    countSlot(slot, 1);
  }

  private void countSlot(Slot slot, int increment) {
    if (ShardRows.isOccupied(slot)) {
      header.setSlotCount(header.getSlotCount() + increment);
    }
    if (slot.hasTombstone()) {
      header.setTombstoneCount(header.getTombstoneCount() + increment);
    }
  }

  public void requestWriteBack() {
    writeBackRequested = true;
  }

  /** Removes the shard if it is dropped or empty, unless the batch also updates it. */
  public void requestDeletion() {
    deletionRequested = true;
  }

  /** Adds the shard's rows to {@code writes}. */
  public void finish(RowBatch writes) {
    boolean changed = updated || !slotWrites.isEmpty();
    if (deletionRequested && !changed && (header.getDropped() || header.getSlotCount() == 0)) {
      deleteShard(writes);
    } else if (changed || writeBackRequested) {
      if (!slotWrites.isEmpty() || writeBackRequested) {
        writeSlots(writes);
      }
      writes.put(ShardRows.getHeaderKey(directoryId), header.build().toByteString());
    }
  }

  /** Updates the cache, once the rows of {@link #finish} are applied. */
  public void publish() {
    if (!pendingSlots.isEmpty()) {
      store.addPendingSlots(directoryId, header.build(), pendingSlots);
    } else if (header.getBlockPosition() != appliedHeader.getBlockPosition()) {
      store.evictView(directoryId);
    }
  }

  private void writeSlots(RowBatch writes) {
    boolean writesBack = needsWriteBack();
    long position = ShardHistory.getLastPosition(appliedHeader) + 1;
    List<PackedSlot> slots = new ArrayList<>(slotWrites.size());
    List<ShardHistory.Write> record = new ArrayList<>(slotWrites.size());
    for (SlotWrite write : slotWrites) {
      position = Math.max(position, write.timestamp());
      PackedSlot slot = PackedSlot.pack(write.name(), write.slot());
      slots.add(slot);
      if (write.recorded() || !writesBack) {
        record.add(
            new ShardHistory.Write(
                write.timestamp(),
                write.recorded() ? PackedSlot.pack(write.name(), write.replaced()) : null,
                writesBack ? null : slot));
      }
    }
    if (!record.isEmpty()) {
      ShardHistory.putRecord(writes, directoryId, position, record);
    }
    header.setHistoryPosition(position > header.getLastChangeTimestamp() ? position : 0);
    if (writesBack) {
      writeBack(writes, position, slots);
    } else {
      addPendingSlots(writes, position, slots);
    }
  }

  private boolean needsWriteBack() {
    int writeCount = slotWrites.size();
    return writeBackRequested
        || header.getSlotCount() <= (long) writeCount * config.getSmallShardSlotCount()
        || writeCount >= config.getBulkWriteCount()
        || header.getPendingWriteCount() + writeCount > config.getMaxPendingWriteCount()
        || wasLargeDeltaEvicted();
  }

  /** If the deltas outgrow the cache, every batch would otherwise rebuild one. */
  private boolean wasLargeDeltaEvicted() {
    return header.getPendingWriteCount() >= config.getBulkWriteCount()
        && store.openView(directoryId, appliedHeader).getRebuiltWriteCount()
            >= config.getBulkWriteCount();
  }

  private void addPendingSlots(RowBatch writes, long position, List<PackedSlot> slots) {
    if (header.getPendingWriteCount() == 0) {
      header.setFirstPendingPosition(position);
      DirtyShards.putRow(writes, position, directoryId);
      store.setDirtyFloor(Math.min(store.getDirtyFloor(), position));
    }
    if (header.getBlockPosition() == 0) {
      // Differs from the block position of any deleted shard with this id, whose view may be
      // cached.
      header.setBlockPosition(position - 1);
    }
    header.setPendingWriteCount(header.getPendingWriteCount() + slots.size());
    pendingSlots = slots;
  }

  private void writeBack(RowBatch writes, long position, List<PackedSlot> slots) {
    List<PackedSlot> changes = new ArrayList<>();
    if (header.getPendingWriteCount() > 0) {
      changes.addAll(store.openView(directoryId, appliedHeader).getDelta());
    }
    changes.addAll(slots);
    List<PackedSlot> lastChanges = selectLastOfEachName(changes);
    for (boolean tombstones : List.of(false, true)) {
      new BlockRewriter(
              store.getRows(), writes, directoryId, tombstones, config.maxBlockSlotCount())
          .mergeSlots(lastChanges, header);
    }
    clearPendingWrites(writes);
    header.setBlockPosition(position);
  }

  /** Sorts {@code slots}. The sort is stable, and linear if they consist of few sorted runs. */
  private static List<PackedSlot> selectLastOfEachName(List<PackedSlot> slots) {
    Comparator<PackedSlot> order = Comparator.comparing(PackedSlot::name, PackedSlot.NAME_ORDER);
    slots.sort(order);
    List<PackedSlot> selected = new ArrayList<>(slots.size());
    for (int index = 0; index < slots.size(); index++) {
      if (index + 1 == slots.size() || order.compare(slots.get(index), slots.get(index + 1)) != 0) {
        selected.add(slots.get(index));
      }
    }
    return selected;
  }

  private void clearPendingWrites(RowBatch writes) {
    if (header.getPendingWriteCount() > 0) {
      DirtyShards.deleteRow(writes, header.getFirstPendingPosition(), directoryId);
      header.clearPendingWriteCount().clearFirstPendingPosition();
    }
  }

  private void deleteShard(RowBatch writes) {
    clearPendingWrites(writes);
    deleteBlocks(writes, /* tombstones= */ false, header.getEntryBlockCount());
    deleteBlocks(writes, /* tombstones= */ true, header.getTombstoneBlockCount());
    writes.delete(ShardRows.getHeaderKey(directoryId));
    header.clear();
  }

  private void deleteBlocks(RowBatch writes, boolean tombstones, long blockCount) {
    KeyBuilder keys = SlotBlock.newKeyPrefix(tombstones, directoryId);
    ByteString lastKey = SlotBlock.getKey(tombstones, directoryId, SlotBlock.NO_UPPER_BOUND);
    if (blockCount > MAX_SINGLY_DELETED_BLOCK_COUNT) {
      writes.deleteRange(keys.build(), keys.buildPrefixEnd());
    } else if (blockCount == 1 && store.getRows().get(lastKey) != null) {
      writes.delete(lastKey);
    } else if (blockCount > 0) {
      store
          .getRows()
          .scan(
              keys.build(),
              keys.buildPrefixEnd(),
              row -> {
                writes.delete(row.key());
                return true;
              });
    }
  }
}
