package io.listguard.server.index.partition;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.format.BatchReader;
import io.listguard.server.index.format.BufferedRows;
import io.listguard.server.index.format.HistoryWriter;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.RenameRows;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.Conflict;
import io.listguard.server.index.proto.DirectWrite;
import io.listguard.server.index.proto.Outcome;
import io.listguard.server.index.proto.Prepare;
import io.listguard.server.index.proto.RowUpdate;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.ShardUpdate;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.proto.SlotUpdate;
import io.listguard.server.index.proto.TransactionId;
import io.listguard.server.index.proto.Update;
import io.listguard.server.index.sequencer.InvalidationLog;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Evaluates the commands of one partition log entry, in order, and collects their writes. */
final class PartitionBatch {

  private static final class SlotState {
    Slot slot;
    long writeTimestamp;

    SlotState(Slot slot) {
      this.slot = slot;
    }
  }

  private final RowReader appliedRows;
  private final BufferedRows rows;
  private final Map<SlotKey, SlotState> slots = new HashMap<>();
  private final List<Prepare> prepares = new ArrayList<>();
  private final LockTable locks;
  private final long horizon;
  private final long timestamp;
  private final Map<Long, ShardHeader.Builder> headers = new HashMap<>();
  private final Set<Long> updatedDirectoryIds = new LinkedHashSet<>();

  /** {@code timestamp} is the timestamp of the batch's direct writes. */
  PartitionBatch(RowReader appliedRows, LockTable locks, long horizon, long timestamp) {
    this.appliedRows = appliedRows;
    this.rows = new BufferedRows(appliedRows);
    this.locks = locks;
    this.horizon = horizon;
    this.timestamp = timestamp;
  }

  static ByteString getPreparedKey(TransactionId id, int chunkIndex) {
    return Table.PREPARED
        .newKey()
        .add(id.getStartTimestamp())
        .add(id.getRandom())
        .add(chunkIndex)
        .build();
  }

  void write(DirectWrite write, InvalidationLog moves) {
    if (!moves.passes(write.getPathChecksList())) {
      throw new ConflictException("A directory on the path may have moved");
    }
    check(write.getUpdate(), null);
    apply(write.getUpdate(), timestamp);
  }

  /** Returns the slot as the earlier commands of this batch left it. */
  Slot readSlot(long directoryId, String name) {
    return getSlot(directoryId, name).slot;
  }

  void prepare(Prepare prepare, Prepare packed, long nowNanos) {
    check(prepare.getUpdate(), prepare.getTransactionId());
    locks.lock(prepare, nowNanos);
    prepares.add(prepare);
    rows.put(
        getPreparedKey(prepare.getTransactionId(), prepare.getChunkIndex()), packed.toByteString());
  }

  /** Returns the accepted prepares, in order. */
  List<Prepare> getPrepares() {
    return prepares;
  }

  void resolve(TransactionId id, int chunkIndex, Outcome outcome) {
    Update update = locks.unlock(id, chunkIndex);
    if (update != null) {
      rows.delete(getPreparedKey(id, chunkIndex));
      if (outcome.hasCommitTimestamp()) {
        for (ShardUpdate shard : update.getShardsList()) {
          if (Iterables.any(shard.getSlotsList(), SlotUpdate::hasWrite)) {
            loadSlots(shard);
          }
        }
        apply(update, outcome.getCommitTimestamp());
      }
    }
  }

  /** Deletes the history, logged results and dropped shards below {@code newHorizon}. */
  void expireBefore(long newHorizon) {
    rows.put(ShardRows.HORIZON_KEY, Int64Value.of(newHorizon).toByteString());
    rows.deleteBelow(Table.HISTORY, ShardRows.getHistoryBucket(newHorizon));
    rows.deleteBelow(Table.REQUEST, newHorizon);
    RenameRows.deleteExpired(rows, newHorizon);
    rows.scan(
        Table.DROPPED_SHARD.newKey().build(),
        Table.DROPPED_SHARD.newKey().add(newHorizon).build(),
        row -> {
          rows.delete(row.key());
          deleteShard(Rows.getNumber(row.key(), 1));
          return true;
        });
  }

  private void deleteShard(long directoryId) {
    if (getHeader(directoryId).getDropped()) {
      for (boolean tombstone : List.of(false, true)) {
        KeyBuilder slotKeys = ShardRows.newSlotKey(tombstone, directoryId);
        rows.getWrites().deleteRange(slotKeys.build(), slotKeys.buildPrefixEnd());
      }
    }
    rows.delete(ShardRows.getHeaderKey(directoryId));
  }

  private void check(Update update, @Nullable TransactionId id) {
    locks.checkAvailable(update, id);
    loadCheckedRows(update);
    update.getRowsList().forEach(this::checkRow);
    update.getShardsList().forEach(this::checkShard);
  }

  /** Refuses the key of a logged result that {@code horizon} may have removed. */
  static void checkUnexpired(ByteString key, long horizon) {
    if (Table.REQUEST.contains(key) && Rows.getNumber(key, 0) < horizon) {
      throw new RequestException(
          ErrorCode.REQUEST_EXPIRED,
          "The request id is older than the retention of logged results");
    }
  }

  private void checkRow(RowUpdate row) {
    checkUnexpired(row.getKey(), horizon);
    if ((row.hasExpectedValue() && !row.getExpectedValue().equals(rows.get(row.getKey())))
        || (row.hasExpectAbsent() && rows.get(row.getKey()) != null)) {
      throw new ConflictException("A row has changed");
    }
  }

  private void checkShard(ShardUpdate shard) {
    long directoryId = shard.getDirectoryId();
    ShardHeader header = getHeader(directoryId).build();
    if (header.getSplitTimestamp() != shard.getEpoch()) {
      throw new ConflictException(
          Conflict.newBuilder()
              .setReason("The directory's epoch has changed")
              .setDirectoryId(directoryId)
              .setHeader(header)
              .build());
    }
    if ((shard.hasUnchangedSince() && header.getLastChangeTimestamp() > shard.getUnchangedSince())
        || (shard.hasExpectMerged()
            && shard.getExpectMerged() != ShardRows.isMerged(directoryId, header, Long.MAX_VALUE))
        || (header.getDropped() && !checksOnlyLayout(shard))) {
      throw new ConflictException("The directory has changed");
    }
    loadSlots(shard);
    Set<String> observedNames = new HashSet<>();
    long observedSince = Long.MAX_VALUE;
    for (SlotUpdate update : shard.getSlotsList()) {
      checkSlot(directoryId, update);
      if (update.hasEmptySince()) {
        observedNames.add(update.getName());
        observedSince = Math.min(observedSince, update.getEmptySince());
      }
    }
    // The header of a dropped directory expires, and the directory then looks unchanged.
    if (header.getLastChangeTimestamp() == 0 && observedSince < horizon) {
      throw new ConflictException("The observation is older than the shard's header");
    }
    if (observedSince < header.getLastChangeTimestamp()) {
      if (observedSince < Math.max(horizon, header.getSplitTimestamp())) {
        throw new ConflictException("The observation is older than the shard's history");
      }
      ShardRows.scanHistory(
          rows,
          directoryId,
          observedSince,
          header.getLastChangeTimestamp(),
          (unusedTimestamp, name, unusedSlot) -> {
            if (observedNames.contains(name)) {
              throw new ConflictException("A name was written after the observation");
            }
          });
    }
  }

  /**
   * Such an update accompanies a row, such as the logged refusal of a deleted directory's handle.
   */
  private static boolean checksOnlyLayout(ShardUpdate shard) {
    return shard.getSlotsCount() == 0 && !shard.hasExpectMerged() && !LockTable.isExclusive(shard);
  }

  private void checkSlot(long directoryId, SlotUpdate update) {
    SlotState state = getSlot(directoryId, update.getName());
    boolean holds =
        switch (update.getConditionCase()) {
          case EXPECTED_VERSION -> state.slot.getVersion() == update.getExpectedVersion();
          case EXPECT_NO_ENTRY -> !state.slot.hasEntry();
          case EMPTY_SINCE -> !ShardRows.isOccupied(state.slot);
          case CONDITION_NOT_SET -> true;
        };
    // A second write at the batch's timestamp would share the version and the history key of the
    // first, and a history scan does not see this batch.
    boolean repeated =
        state.writeTimestamp != 0 && (state.writeTimestamp == timestamp || update.hasEmptySince());
    if (!holds || repeated) {
      throw new ConflictException(
          "Another write changed '" + update.getName() + "' to version " + state.slot.getVersion());
    }
  }

  private void apply(Update update, long writeTimestamp) {
    for (RowUpdate row : update.getRowsList()) {
      if (row.hasValue()) {
        rows.put(row.getKey(), row.getValue());
      } else if (row.hasDelete()) {
        rows.delete(row.getKey());
      } else if (row.hasValueIfAbsent()) {
        rows.putIfAbsent(row.getKey(), row.getValueIfAbsent());
      } else if (row.hasLogRename()) {
        RenameRows.writeRow(rows, row.getKey(), writeTimestamp);
      }
    }
    update.getShardsList().forEach(shard -> applyShard(shard, writeTimestamp));
  }

  private void applyShard(ShardUpdate shard, long writeTimestamp) {
    long directoryId = shard.getDirectoryId();
    ShardHeader.Builder header = getHeader(directoryId);
    boolean changed = shard.getMarkImported() || shard.getSplitInto() > 0;
    var history = new HistoryWriter(rows.getWrites(), directoryId, writeTimestamp);
    for (SlotUpdate slot : shard.getSlotsList()) {
      if (slot.hasWrite()) {
        header.setSlotCount(
            header.getSlotCount() + writeSlot(directoryId, slot, writeTimestamp, history));
        changed |= !slot.getUnrecorded();
      }
    }
    history.flushInsertions();
    if (shard.getMarkImported() && header.getImportTimestamp() == 0) {
      header.setImportTimestamp(writeTimestamp);
    }
    if (shard.getSplitInto() > 0) {
      header.setShardCount(shard.getSplitInto()).setSplitTimestamp(writeTimestamp);
    }
    if (shard.getDrop()) {
      if (header.getSlotCount() > 0) {
        header.setDropped(true);
        updatedDirectoryIds.add(directoryId);
      }
      rows.put(
          Table.DROPPED_SHARD.newKey().add(writeTimestamp).add(directoryId).build(),
          ByteString.EMPTY);
    }
    if (changed) {
      header.setLastChangeTimestamp(Math.max(header.getLastChangeTimestamp(), writeTimestamp));
      updatedDirectoryIds.add(directoryId);
    }
  }

  /** Returns the change in the shard's slot count. */
  private int writeSlot(
      long directoryId, SlotUpdate update, long writeTimestamp, HistoryWriter history) {
    String name = update.getName();
    SlotState state = getSlot(directoryId, name);
    Slot replaced = state.slot;
    Slot slot = update.getWrite();
    boolean wasOccupied = ShardRows.isOccupied(replaced);
    boolean occupied = ShardRows.isOccupied(slot);
    RowBatch writes = rows.getWrites();
    if (!update.getUnrecorded()) {
      history.recordWrite(name, replaced);
    }
    if (wasOccupied && replaced.getStateCase() != slot.getStateCase()) {
      writes.delete(ShardRows.newSlotKey(replaced.hasTombstone(), directoryId).add(name).build());
    }
    if (occupied) {
      slot = slot.getVersion() == 0 ? slot.toBuilder().setVersion(writeTimestamp).build() : slot;
      writes.put(
          ShardRows.newSlotKey(slot.hasTombstone(), directoryId).add(name).build(),
          slot.toByteString());
    }
    state.slot = slot;
    state.writeTimestamp = writeTimestamp;
    return Boolean.compare(occupied, wasOccupied);
  }

  private void loadSlots(ShardUpdate shard) {
    if (shard.getSlotsCount() >= BatchReader.MIN_SCANNED_KEY_COUNT) {
      long directoryId = shard.getDirectoryId();
      List<String> names = Lists.transform(shard.getSlotsList(), SlotUpdate::getName);
      Iterator<Slot> applied = ShardRows.readSlots(appliedRows, directoryId, names).iterator();
      names.forEach(
          name -> slots.putIfAbsent(new SlotKey(directoryId, name), new SlotState(applied.next())));
    }
  }

  private void loadCheckedRows(Update update) {
    if (update.getRowsCount() >= BatchReader.MIN_SCANNED_KEY_COUNT) {
      rows.loadRows(
          update.getRowsList().stream()
              .filter(row -> row.hasExpectedValue() || row.hasExpectAbsent())
              .map(RowUpdate::getKey)
              .toList());
    }
  }

  private SlotState getSlot(long directoryId, String name) {
    return slots.computeIfAbsent(
        new SlotKey(directoryId, name),
        unused -> new SlotState(ShardRows.readSlot(appliedRows, directoryId, name)));
  }

  private ShardHeader.Builder getHeader(long directoryId) {
    return headers.computeIfAbsent(
        directoryId, id -> ShardRows.readHeader(appliedRows, id).toBuilder());
  }

  /** Returns the updated directories that are large and unsplit. */
  List<Long> findSplitCandidates(int splitThreshold) {
    return updatedDirectoryIds.stream()
        .filter(id -> getHeader(id).getSplitTimestamp() == 0 && !getHeader(id).getDropped())
        .filter(id -> getHeader(id).getSlotCount() > splitThreshold)
        .toList();
  }

  RowBatch finish() {
    for (long directoryId : updatedDirectoryIds) {
      rows.put(ShardRows.getHeaderKey(directoryId), getHeader(directoryId).build().toByteString());
    }
    return rows.getWrites();
  }
}
