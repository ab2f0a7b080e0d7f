package io.listguard.server.index.partition;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.OperationPlanner;
import io.listguard.server.index.common.PartitionRequests;
import io.listguard.server.index.format.BatchReader;
import io.listguard.server.index.format.BufferedRows;
import io.listguard.server.index.format.PinRows;
import io.listguard.server.index.format.RenameRows;
import io.listguard.server.index.format.ResultBlocks;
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
import io.listguard.server.index.slots.DirtyShards;
import io.listguard.server.index.slots.ShardHistory;
import io.listguard.server.index.slots.ShardWriter;
import io.listguard.server.index.slots.SlotStore;
import io.listguard.server.storage.Row;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Evaluates the commands of one partition log entry, in order, and collects their writes. */
final class PartitionBatch {

  /** The cost of a shard's write-back, beside that of its pending writes. */
  private static final int WRITE_BACK_SHARD_WEIGHT = 16;

  private static final class SlotState {
    Slot slot;
    long writeTimestamp;

    SlotState(Slot slot) {
      this.slot = slot;
    }
  }

  private final SlotStore store;
  private final BufferedRows rows;
  private final Map<SlotKey, SlotState> slots = new HashMap<>();

  private final Map<OperationPlanner, List<Row>> mergeableRows = new LinkedHashMap<>();
  private final LockTable locks;
  private final long horizon;
  private final long timestamp;
  private final Map<Long, ShardWriter> shards = new LinkedHashMap<>();
  private final Set<Long> droppedIds = new LinkedHashSet<>();
  private final List<Update> writesAndReleases = new ArrayList<>();
  private long lastDropTimestamp;
  private boolean expiresRows;

  /** {@code timestamp} is the timestamp of the batch's direct writes. */
  PartitionBatch(SlotStore store, LockTable locks, long horizon, long timestamp) {
    this(store, store.getRows(), locks, horizon, timestamp);
  }

  /** {@code appliedRows} are those of {@code store}. */
  PartitionBatch(
      SlotStore store, RowReader appliedRows, LockTable locks, long horizon, long timestamp) {
    this.store = store;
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
    if (!moves.passes(write.getPathChecksList(), timestamp)) {
      throw new ConflictException("A directory on the path may have moved");
    }
    check(write.getUpdate(), null);
    writesAndReleases.add(write.getUpdate());
    apply(write.getUpdate(), timestamp);
  }

  /** Makes {@link #finish} write what {@code planner} merges from these rows and its others. */
  void addMergeableRows(OperationPlanner planner, List<Row> added) {
    mergeableRows.computeIfAbsent(planner, unused -> new ArrayList<>()).addAll(added);
  }

  /** Returns whether a write under {@code epoch} conflicts with a running or finished split. */
  boolean isSplitAfter(long directoryId, long epoch) {
    return epoch == 0
        && (getHeader(directoryId).getSplitTimestamp() != 0 || locks.isSplitting(directoryId));
  }

  /** Returns the slot as the earlier commands of this batch left it. */
  Slot readSlot(long directoryId, String name) {
    return getSlot(directoryId, name).slot;
  }

  /** Prepares without a write. */
  void checkAndLock(Prepare prepare, long nowNanos) {
    check(prepare.getUpdate(), prepare.getTransactionId());
    locks.lock(prepare, nowNanos);
  }

  void prepare(Prepare prepare, Prepare packed, long nowNanos) {
    checkAndLock(prepare, nowNanos);
    rows.put(
        getPreparedKey(prepare.getTransactionId(), prepare.getChunkIndex()), packed.toByteString());
  }

  /** The chunk has a row only if it is {@code logged}. */
  void resolve(TransactionId id, int chunkIndex, Outcome outcome, boolean logged) {
    Update update = locks.unlock(id, chunkIndex);
    if (update != null) {
      writesAndReleases.add(update);
      if (logged) {
        rows.delete(getPreparedKey(id, chunkIndex));
      }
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

  /**
   * Deletes the history, logged results and first dropped shards below {@code newHorizon}, and
   * returns the other shards.
   */
  @CanIgnoreReturnValue
  DroppedShards expireBefore(long newHorizon) {
    expiresRows = true;
    PinRows.Retention pinned = PinRows.expirePins(rows, newHorizon);
    DirtyShards.expireHistory(rows, ShardRows.readHorizon(rows), newHorizon, pinned);
    rows.put(ShardRows.HORIZON_KEY, Int64Value.of(newHorizon).toByteString());
    rows.deleteBelow(Table.REQUEST, newHorizon);
    ResultBlocks.deleteExpired(rows, newHorizon);
    RenameRows.deleteExpired(rows, newHorizon);
    var dropped = new DroppedShards(newHorizon, pinned.directoryIds());
    deleteShards(dropped);
    return dropped;
  }

  void deleteShards(DroppedShards dropped) {
    dropped.deleteNext(rows, directoryId -> getShard(directoryId).requestDeletion());
  }

  /** Merges into blocks the oldest shards with a pending write below {@code position}. */
  void writeBackBefore(long position) {
    var remainingWeight = new AtomicInteger(PartitionRequests.MAX_BATCH_WEIGHT);
    long nextPosition =
        DirtyShards.scanFrom(
            rows,
            store.getDirtyFloor(),
            position,
            directoryId -> {
              ShardWriter shard = getShard(directoryId);
              shard.requestWriteBack();
              int weight =
                  WRITE_BACK_SHARD_WEIGHT + shard.getAppliedHeader().getPendingWriteCount();
              return remainingWeight.addAndGet(-weight) > 0;
            });
    store.setDirtyFloor(nextPosition);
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

  static ConflictException createEpochConflict(long directoryId, ShardHeader header) {
    return new ConflictException(
        Conflict.newBuilder()
            .setReason("The directory's epoch has changed")
            .setDirectoryId(directoryId)
            .setHeader(header)
            .build());
  }

  private void checkShard(ShardUpdate shard) {
    long directoryId = shard.getDirectoryId();
    ShardHeader header = getHeader(directoryId).build();
    if (header.getSplitTimestamp() != shard.getEpoch()) {
      throw createEpochConflict(directoryId, header);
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
      ShardHistory.scanWrites(
          rows,
          directoryId,
          getShard(directoryId).getAppliedHeader(),
          observedSince,
          Long.MAX_VALUE,
          (unusedTimestamp, replaced) -> {
            if (observedNames.contains(replaced.getName())) {
              throw new ConflictException("A name was written after the observation");
            }
          });
    }
  }

  /**
   * Such an update accompanies a row, such as the logged refusal of a deleted directory's handle.
   */
  private static boolean checksOnlyLayout(ShardUpdate shard) {
    return shard.getSlotsCount() == 0
        && !shard.hasExpectMerged()
        && !PartitionRequests.isExclusive(shard);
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
    // A second write at the batch's timestamp would share the version of the first, and a
    // history scan does not see this batch.
    boolean repeated =
        state.writeTimestamp != 0 && (state.writeTimestamp == timestamp || update.hasEmptySince());
    if (!holds || repeated) {
      throw new ConflictException(
          "Another write changed '" + update.getName() + "' to version " + state.slot.getVersion());
    }
  }

  private void apply(Update update, long writeTimestamp) {
    for (RowUpdate row : update.getRowsList()) {
      if (PinRows.isLatePin(row.getKey(), horizon)) {
        continue;
      }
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
    ShardWriter writer = getShard(directoryId);
    ShardHeader.Builder header = writer.getHeader();
    boolean changed = shard.getMarkImported() || shard.getSplitInto() > 0;
    for (SlotUpdate slot : shard.getSlotsList()) {
      if (slot.hasWrite()) {
        writeSlot(writer, slot, writeTimestamp);
        changed |= !slot.getUnrecorded();
      }
    }
    if (shard.getMarkImported() && header.getImportTimestamp() == 0) {
      header.setImportTimestamp(writeTimestamp);
    }
    if (shard.getMarkRowsBeforeSplit() && !header.getHasRowsBeforeSplit()) {
      header.setHasRowsBeforeSplit(true);
      writer.markUpdated();
    }
    if (shard.getSplitInto() > 0) {
      header.setShardCount(shard.getSplitInto()).setSplitTimestamp(writeTimestamp);
    }
    if (shard.getDrop()) {
      if (header.getSlotCount() > 0) {
        header.setDropped(true);
        writer.markUpdated();
      }
      droppedIds.add(directoryId);
      lastDropTimestamp = Math.max(lastDropTimestamp, writeTimestamp);
    }
    if (changed) {
      header.setLastChangeTimestamp(Math.max(header.getLastChangeTimestamp(), writeTimestamp));
      writer.markUpdated();
    }
  }

  private void writeSlot(ShardWriter writer, SlotUpdate update, long writeTimestamp) {
    SlotState state = getSlot(writer.getDirectoryId(), update.getName());
    Slot slot = getWrittenSlot(update, writeTimestamp);
    writer.writeSlot(writeTimestamp, update.getName(), state.slot, slot, !update.getUnrecorded());
    state.slot = slot;
    state.writeTimestamp = writeTimestamp;
  }

  static Slot getWrittenSlot(SlotUpdate update, long writeTimestamp) {
    Slot slot = update.getWrite();
    return ShardRows.isOccupied(slot) && slot.getVersion() == 0
        ? slot.toBuilder().setVersion(writeTimestamp).build()
        : slot;
  }

  private void loadSlots(ShardUpdate shard) {
    if (shard.getSlotsCount() > 1) {
      long directoryId = shard.getDirectoryId();
      List<String> names = Lists.transform(shard.getSlotsList(), SlotUpdate::getName);
      Iterator<Slot> applied = getShard(directoryId).readAppliedSlots(names).iterator();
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
        unused -> new SlotState(getShard(directoryId).readAppliedSlots(List.of(name)).get(0)));
  }

  private ShardHeader.Builder getHeader(long directoryId) {
    return getShard(directoryId).getHeader();
  }

  private ShardWriter getShard(long directoryId) {
    return shards.computeIfAbsent(directoryId, id -> new ShardWriter(store, id));
  }

  /** Returns the slot counts of the updated directories that are large and unsplit, by id. */
  Map<Long, Long> findSplitCandidates(int splitThreshold) {
    return shards.values().stream()
        .filter(ShardWriter::isUpdated)
        .map(ShardWriter::getDirectoryId)
        .filter(id -> getHeader(id).getSplitTimestamp() == 0 && !getHeader(id).getDropped())
        .filter(id -> getHeader(id).getSlotCount() > splitThreshold)
        .collect(toImmutableMap(id -> id, id -> getHeader(id).getSlotCount()));
  }

  RowBatch finish() {
    mergeableRows.forEach(
        (planner, unmerged) ->
            planner.mergeRows(unmerged).forEach(row -> rows.put(row.key(), row.value())));
    DroppedShards.putRows(rows, lastDropTimestamp, droppedIds);
    shards.values().forEach(shard -> shard.finish(rows.getWrites()));
    return rows.getWrites();
  }

  /**
   * Returns whether the check of {@code update} could depend on this finished batch being applied,
   * or {@code update} needs a lock that the batch releases.
   */
  boolean overlaps(Update update) {
    Set<ByteString> keys = new HashSet<>();
    for (RowUpdate row : update.getRowsList()) {
      if (!PartitionRequests.isCommutative(row)) {
        keys.add(row.getKey());
      }
    }
    return expiresRows
        || Iterables.any(keys, rows::isKnown)
        || Iterables.any(
            writesAndReleases,
            other ->
                Iterables.any(other.getRowsList(), row -> keys.contains(row.getKey()))
                    || haveOverlappingShards(update, other));
  }

  private static boolean haveOverlappingShards(Update update, Update other) {
    for (ShardUpdate shard : update.getShardsList()) {
      for (ShardUpdate otherShard : other.getShardsList()) {
        if (shard.getDirectoryId() == otherShard.getDirectoryId()
            && (PartitionRequests.isExclusive(shard)
                || PartitionRequests.isExclusive(otherShard)
                || !Collections.disjoint(
                    new HashSet<>(Lists.transform(shard.getSlotsList(), SlotUpdate::getName)),
                    Lists.transform(otherShard.getSlotsList(), SlotUpdate::getName)))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Updates the store's cache, once the result of {@link #finish} is applied. */
  void publish() {
    shards.values().forEach(ShardWriter::publish);
  }
}
