package io.listguard.server.testing;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.StagingKeySuffix;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.slots.DirtyShards;
import io.listguard.server.index.slots.PackedSlot;
import io.listguard.server.index.slots.ShardHistory;
import io.listguard.server.index.slots.SlotBlock;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Keeps one plain slot for each name of a partition, and compares that model with the expanded
 * blocks and pending writes after every committed batch. A slot may differ from the model only by a
 * write in the batch's history record, which must have replaced the model's slot, or by a file's
 * move to another object. So a write-back, an expiry or a block's split can change nothing.
 */
public final class SlotOracle {
  /** A slot that a batch changed, with the shard's headers before and after the batch. */
  public record Change(
      long directoryId,
      String name,
      Slot oldSlot,
      Slot newSlot,
      ShardHeader oldHeader,
      ShardHeader newHeader) {}

  private record Shard(ShardHeader header, Map<String, Slot> slots) {}

  private static final Slot EMPTY = Slot.getDefaultInstance();
  private static final Shard NO_SHARD = new Shard(ShardHeader.getDefaultInstance(), Map.of());

  private final MemoryRows rows;
  private final Consumer<Change> changeListener;
  private final Consumer<String> failureListener;
  private final Map<Long, Shard> model = new HashMap<>();

  private SlotOracle(
      MemoryRows rows, Consumer<Change> changeListener, Consumer<String> failureListener) {
    this.rows = rows;
    this.changeListener = changeListener;
    this.failureListener = failureListener;
    listDirectoryIds(rows).forEach(directoryId -> model.put(directoryId, readShard(directoryId)));
  }

  /** Checks the batches that {@code group} commits from now on. */
  public static void attach(
      SimulatedGroup group, Consumer<Change> changeListener, Consumer<String> failureListener) {
    group.addCommitListener(
        new SlotOracle(group.getCommittedRows().copy(), changeListener, failureListener)
            ::checkBatch);
  }

  /** Returns the ids of the directories with a header, a block or a pending write. */
  public static Set<Long> listDirectoryIds(RowReader rows) {
    Set<Long> ids = new TreeSet<>();
    for (Table table : List.of(Table.SHARD_HEADER, Table.ENTRY, Table.TOMBSTONE)) {
      rows.scan(
          table.newKey().build(),
          table.newKey().buildPrefixEnd(),
          row -> {
            ids.add(Rows.getNumber(row.key(), 0));
            return true;
          });
    }
    ids.addAll(listDirtyShards(rows));
    return ids;
  }

  private static List<Long> listDirtyShards(RowReader rows) {
    List<Long> ids = new ArrayList<>();
    DirtyShards.scanFrom(rows, /* floor= */ 0, Long.MAX_VALUE, ids::add);
    return ids;
  }

  /** Returns a shard's occupied slots without a cache, and checks the format's invariants. */
  public static Map<String, Slot> expandShard(RowReader rows, long directoryId) {
    ShardHeader header = ShardRows.readHeader(rows, directoryId);
    Map<String, Slot> slots = new TreeMap<>(Rows::compareText);
    checkState(
        expandBlocks(rows, Table.ENTRY, directoryId, slots) == header.getEntryBlockCount()
            && expandBlocks(rows, Table.TOMBSTONE, directoryId, slots)
                == header.getTombstoneBlockCount(),
        "The header has a wrong block count");
    if (header.getPendingWriteCount() > 0) {
      List<PackedSlot> pending =
          ShardHistory.readPendingSlots(
              rows,
              directoryId,
              header.getFirstPendingPosition() - 1,
              ShardHistory.getLastPosition(header));
      checkState(pending.size() == header.getPendingWriteCount(), "A pending write is lost");
      pending.forEach(slot -> slots.put(slot.getName(), slot.toSlot()));
      slots.values().removeIf(EMPTY::equals);
    }
    checkState(
        slots.size() == header.getSlotCount()
            && slots.values().stream().filter(Slot::hasTombstone).count()
                == header.getTombstoneCount(),
        "The header has a wrong slot count");
    return slots;
  }

  /** Returns the number of blocks. */
  private static int expandBlocks(
      RowReader rows, Table table, long directoryId, Map<String, Slot> slots) {
    KeyBuilder prefix = table.newKey().add(directoryId);
    List<ByteString> orderedKeys = new ArrayList<>();
    rows.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        row -> {
          List<PackedSlot> block = SlotBlock.parseRow(row).decodeSlots();
          checkState(!block.isEmpty(), "A block is empty");
          ByteString previous =
              orderedKeys.isEmpty() ? ByteString.EMPTY : orderedKeys.get(orderedKeys.size() - 1);
          for (PackedSlot packed : block) {
            ByteString key = table.newKey().add(directoryId).add(packed.getName()).build();
            Slot slot = packed.toSlot();
            checkState(
                compareKeys(previous, key) < 0
                    && compareKeys(key, row.key()) <= 0
                    && (table == Table.ENTRY ? slot.hasEntry() : slot.hasTombstone())
                    && slots.put(packed.getName(), slot) == null,
                "'%s' is in a wrong block",
                packed.getName());
            previous = key;
          }
          return orderedKeys.add(row.key());
        });
    return orderedKeys.size();
  }

  private static int compareKeys(ByteString left, ByteString right) {
    return ByteString.unsignedLexicographicalComparator().compare(left, right);
  }

  private Shard readShard(long directoryId) {
    return new Shard(ShardRows.readHeader(rows, directoryId), expandShard(rows, directoryId));
  }

  private void checkBatch(RowBatch batch) {
    rows.apply(batch);
    for (long directoryId : findAffectedShards(batch)) {
      try {
        checkShard(directoryId);
      } catch (IllegalStateException e) {
        failureListener.accept("Directory " + directoryId + ": " + e.getMessage());
      }
    }
  }

  private Set<Long> findAffectedShards(RowBatch batch) {
    Set<Long> ids = new TreeSet<>();
    for (RowBatch.Write write : batch.getWrites()) {
      ByteString key =
          write instanceof RowBatch.Put put
              ? put.key()
              : write instanceof RowBatch.Delete delete
                  ? delete.key()
                  : ((RowBatch.DeleteRange) write).startKey();
      if (Table.HISTORY.contains(key) && write instanceof RowBatch.DeleteRange) {
        ids.addAll(listDirtyShards(rows));
      } else if (Table.HISTORY.contains(key) || Table.DIRTY_SHARD.contains(key)) {
        ids.add(Rows.getNumber(key, 1));
      } else if (Table.SHARD_HEADER.contains(key)
          || Table.ENTRY.contains(key)
          || Table.TOMBSTONE.contains(key)) {
        ids.add(Rows.getNumber(key, 0));
      }
    }
    return ids;
  }

  private void checkShard(long directoryId) {
    Shard before = model.getOrDefault(directoryId, NO_SHARD);
    Shard after = readShard(directoryId);
    model.put(directoryId, after);
    checkState(
        listDirtyShards(rows).stream().filter(id -> id == directoryId).count()
            == Math.min(1, after.header().getPendingWriteCount()),
        "The DIRTY_SHARD rows do not match the header");
    if (after.equals(NO_SHARD) && (before.header().getDropped() || before.slots().isEmpty())) {
      return;
    }
    Map<String, Slot> replacedSlots = readReplacedSlots(directoryId, before, after);
    for (String name : Sets.union(before.slots().keySet(), after.slots().keySet())) {
      Slot oldSlot = before.slots().getOrDefault(name, EMPTY);
      Slot newSlot = after.slots().getOrDefault(name, EMPTY);
      Slot expectedOldSlot = replacedSlots.getOrDefault(name, newSlot);
      checkState(
          expectedOldSlot.equals(oldSlot) || isRelocation(directoryId, oldSlot, expectedOldSlot),
          "'%s' changed without a write from %s to %s",
          name,
          oldSlot,
          expectedOldSlot);
      if (!oldSlot.equals(newSlot)) {
        checkOwnership(directoryId, name, newSlot.getEntry().getFile());
        changeListener.accept(
            new Change(directoryId, name, oldSlot, newSlot, before.header(), after.header()));
      }
    }
  }

  /** The sweep of abandoned uploads looks for a key without an ownership row only in its slot. */
  private static void checkOwnership(long directoryId, String name, FileEntry file) {
    String key = file.getObjectKey();
    if (key.startsWith(NamespacePath.RESERVED_NAME + "/staging/")
        && StagingKeySuffix.isSlotOwned(key)
        && !file.getHasOwnershipRow()) {
      checkState(
          StagingKeySuffix.parseBinding(key).orElseThrow().directoryId() == directoryId
              && StagingKeySuffix.hasDigestOf(key, name),
          "'%s' has the key %s of another slot, and no ownership row",
          name,
          key);
    }
  }

  /** Returns, for each name in the batch's record, the slot that its first write replaced. */
  private Map<String, Slot> readReplacedSlots(long directoryId, Shard before, Shard after) {
    Map<String, Slot> replacedSlots = new HashMap<>();
    long position = ShardHistory.getLastPosition(after.header());
    long previousPosition = ShardHistory.getLastPosition(before.header());
    ShardHistory.scanRecords(
        rows,
        directoryId,
        Math.max(previousPosition, position - SimulatedCluster.HISTORY_RETENTION.toNanos() * 10),
        position,
        (timestamp, replaced) -> replacedSlots.putIfAbsent(replaced.getName(), replaced.getSlot()),
        pending -> {});
    return replacedSlots;
  }

  private static boolean isRelocation(long directoryId, Slot oldSlot, Slot newSlot) {
    FileEntry oldFile = oldSlot.getEntry().getFile();
    FileEntry newFile = newSlot.getEntry().getFile();
    return !DirectoryIds.isBacked(directoryId)
        && oldSlot.getEntry().hasFile()
        && newSlot.getEntry().hasFile()
        && newSlot.getVersion() > oldSlot.getVersion()
        && newFile.getLength() == oldFile.getLength()
        && newFile.getEtag().equals(oldFile.getEtag());
  }
}
