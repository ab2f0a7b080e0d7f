package io.listguard.server.index.coordinator;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.RenameRows;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.Commit;
import io.listguard.server.index.proto.DirectWrite;
import io.listguard.server.index.proto.PathCheck;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.index.proto.RowUpdate;
import io.listguard.server.index.proto.ShardUpdate;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.proto.SlotUpdate;
import io.listguard.server.index.proto.Update;
import io.listguard.server.storage.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Conditions and writes that take effect at one timestamp, or not at all. A later write or
 * condition on the same row or slot replaces the earlier one. A transaction that stays within one
 * partition and moves no directory costs one log append; any other costs up to three. Not
 * thread-safe.
 */
public final class Transaction {
  private static final class ShardChanges {
    final ShardUpdate.Builder update = ShardUpdate.newBuilder();
    final Map<String, SlotUpdate.Builder> slots = new LinkedHashMap<>();
  }

  private static final class PartitionChanges {
    final Map<ByteString, RowUpdate.Builder> rows = new LinkedHashMap<>();
    final Map<Long, ShardChanges> shards = new LinkedHashMap<>();

    Update toUpdate() {
      var update = Update.newBuilder();
      rows.values().forEach(update::addRows);
      for (ShardChanges shard : shards.values()) {
        shard.slots.values().forEach(shard.update::addSlots);
        update.addShards(shard.update);
      }
      return update.build();
    }
  }

  private final Committer committer;
  private final LayoutCache layoutCache;
  private final boolean background;
  private final Map<Long, Layout> layouts = new HashMap<>();
  private final Map<Integer, PartitionChanges> partitions = new TreeMap<>();
  private final Commit.Builder commit = Commit.newBuilder();
  private long latestRemovalSecond;

  Transaction(Committer committer, LayoutCache layoutCache, boolean background) {
    this.committer = committer;
    this.layoutCache = layoutCache;
    this.background = background;
  }

  /** Returns the layout that this transaction assumes. It is verified in each shard touched. */
  public Layout getLayout(long directoryId) {
    return layouts.computeIfAbsent(directoryId, layoutCache::get);
  }

  /** Replaces this node's guess of the layout. Must precede every use of the directory. */
  public void assumeLayout(Layout layout) {
    layouts.put(layout.directoryId(), layout);
  }

  /** Returns the partition to which this transaction sends the updates of {@code slot}. */
  public int getPartition(SlotKey slot) {
    return getLayout(slot.directoryId()).getPartition(slot.name());
  }

  /** Requires a row to have {@code expectedValue}, or to be absent if that is null. */
  public void requireRow(int partition, ByteString key, @Nullable ByteString expectedValue) {
    if (expectedValue == null) {
      getRow(partition, key).setExpectAbsent(true);
    } else {
      getRow(partition, key).setExpectedValue(expectedValue);
    }
  }

  public void putRow(int partition, ByteString key, ByteString value) {
    getRow(partition, key).setValue(value);
  }

  /**
   * Writes the row unless it exists when the partition applies the transaction. Never conflicts.
   */
  public void putRowIfAbsent(int partition, ByteString key, ByteString value) {
    RowUpdate.Builder row = getRow(partition, key);
    if (!row.hasValue()) {
      row.setValueIfAbsent(value);
    }
  }

  /**
   * Writes the {@link RenameRows} row of {@code key} at the commit's timestamp. Never conflicts.
   */
  public void logRename(int partition, RenameRows.Role role, String key) {
    getRow(partition, RenameRows.getPendingKey(role, key)).setLogRename(true);
  }

  public void deleteRow(int partition, ByteString key) {
    getRow(partition, key).setDelete(true);
  }

  /** Requires the slot's version, which is 0 if it holds nothing. */
  public void requireVersion(SlotKey slot, long version) {
    getSlot(slot).setExpectedVersion(version);
  }

  /** This is the weakest condition, so it must not replace another one on {@code slot}. */
  public void requireNoEntry(SlotKey slot) {
    SlotUpdate.Builder update = getSlot(slot);
    checkState(
        !update.hasExpectedVersion() && !update.hasEmptySince(),
        "expect_no_entry would replace the condition %s of slot %s",
        update.getConditionCase(),
        slot);
    update.setExpectNoEntry(true);
  }

  /** The observation rule: requires that the slot has held nothing since {@code timestamp}. */
  public void requireEmptySince(SlotKey slot, long timestamp) {
    getSlot(slot).setEmptySince(timestamp);
  }

  /** Requires that the directory of {@code slot} is, or is not, merged with the store. */
  public void requireMerged(SlotKey slot, boolean merged) {
    getShard(slot).update.setExpectMerged(merged);
  }

  /** Verifies {@link #getLayout} in the shard of {@code slot}, without touching the slot. */
  public void requireLayout(SlotKey slot) {
    getShard(slot);
  }

  /** Verifies {@link #getLayout} in the directory's shard in {@code partition}. */
  public void requireLayout(int partition, long directoryId) {
    getShard(partition, directoryId);
  }

  public void putEntry(SlotKey slot, Entry entry) {
    getSlot(slot).setWrite(Slot.newBuilder().setEntry(entry));
  }

  /**
   * Replaces a file's entry by one that differs only in which object has the same bytes.
   *
   * <p>No listing shows that, so it is no change of the directory, and a read at an earlier
   * timestamp may return the new entry and version. A directory from the store still records it,
   * because its listings recognize an adoption by the object key that the history has.
   */
  public void relocateEntry(SlotKey slot, Entry entry) {
    putEntry(slot, entry);
    getSlot(slot).setUnrecorded(!DirectoryIds.isBacked(slot.directoryId()));
  }

  /** Returns the latest store date that a removal in this transaction covers, or 0. */
  public long getLatestRemovalSecond() {
    return latestRemovalSecond;
  }

  public void recordRemovalSecond(long epochSecond) {
    latestRemovalSecond = Math.max(latestRemovalSecond, epochSecond);
  }

  public void putTombstone(SlotKey slot, Removal removal) {
    recordRemovalSecond(removal.getLatestEpochSecond());
    getSlot(slot).setWrite(Slot.newBuilder().setTombstone(true).setRemoval(removal));
  }

  /** Removes the entry or tombstone. */
  public void clearSlot(SlotKey slot) {
    getSlot(slot).setWrite(Slot.getDefaultInstance());
  }

  /** Requires that no slot of the directory has changed after {@code timestamp}. */
  public void requireUnchanged(long directoryId, long timestamp) {
    updateEveryShard(directoryId, shard -> shard.setUnchangedSince(timestamp));
  }

  /** Makes a directory with a backing prefix authoritative, for good. */
  public void markImported(long directoryId) {
    updateEveryShard(directoryId, shard -> shard.setMarkImported(true));
  }

  /**
   * Sets {@code has_rows_before_split} in the shard of {@code slot}, unless that has been split.
   */
  public void markRowsBeforeSplit(SlotKey slot) {
    if (getLayout(slot.directoryId()).epoch() == 0) {
      getShard(slot).update.setMarkRowsBeforeSplit(true);
    }
  }

  /** Frees the shards of a deleted directory, with their slots, once no snapshot can read them. */
  public void dropDirectory(long directoryId) {
    updateEveryShard(directoryId, shard -> shard.setDrop(true));
  }

  /**
   * The path check: requires that no id was passed to {@link #recordInvalidation} after {@code
   * since}.
   */
  public void requireUnmoved(List<Long> directoryIds, long since) {
    commit.addPathChecks(
        PathCheck.newBuilder().addAllDirectoryIds(directoryIds).setResolvedTimestamp(since));
  }

  /** Requires that the commit's timestamp is not above {@code deadlineTimestamp}. */
  public void requireDeadline(long deadlineTimestamp) {
    commit.addPathChecks(PathCheck.newBuilder().setDeadlineTimestamp(deadlineTimestamp));
  }

  /** Announces to every node that the directory is renamed or deleted. */
  public void recordInvalidation(long directoryId) {
    commit.addMovedDirectoryIds(directoryId);
  }

  /** Exempts the slots that have been added so far from {@code reservation} and younger ones. */
  public void useReservation(Reservation reservation) {
    for (PartitionChanges changes : partitions.values()) {
      changes.shards.values().forEach(shard -> shard.update.setReservationId(reservation.getId()));
    }
  }

  /**
   * Commits, once, and returns the timestamp. Fails with a {@link ConflictException} or a {@link
   * RequestException}. Nothing was applied unless the code is {@code OUTCOME_UNKNOWN}.
   */
  public CompletableFuture<Long> commit() {
    Map<Integer, Update> updates = new TreeMap<>();
    partitions.forEach((partition, changes) -> updates.put(partition, changes.toUpdate()));
    return committer.commit(updates, commit, background);
  }

  /** Removes and returns the puts of {@code table}. Their keys still conflict with locks. */
  public List<Row> takePuts(Table table) {
    List<Row> puts = new ArrayList<>();
    for (PartitionChanges changes : partitions.values()) {
      for (RowUpdate.Builder row : changes.rows.values()) {
        if (row.hasValue() && table.contains(row.getKey())) {
          puts.add(new Row(row.getKey(), row.getValue()));
          row.clearValue();
        }
      }
    }
    return puts;
  }

  /** Returns this transaction as one write, or throws if it needs two phases. */
  public DirectWrite toDirectWrite() {
    if (partitions.size() != 1 || commit.getMovedDirectoryIdsCount() > 0) {
      throw new ConflictException(
          "The transaction in partitions " + partitions.keySet() + " needs two phases");
    }
    return DirectWrite.newBuilder()
        .setUpdate(partitions.values().iterator().next().toUpdate())
        .addAllPathChecks(commit.getPathChecksList())
        .build();
  }

  private void updateEveryShard(long directoryId, Consumer<ShardUpdate.Builder> action) {
    for (int partition : getLayout(directoryId).getPartitions()) {
      action.accept(getShard(partition, directoryId).update);
    }
  }

  private RowUpdate.Builder getRow(int partition, ByteString key) {
    return getChanges(partition)
        .rows
        .computeIfAbsent(key, unused -> RowUpdate.newBuilder().setKey(key));
  }

  private SlotUpdate.Builder getSlot(SlotKey slot) {
    return getShard(slot)
        .slots
        .computeIfAbsent(slot.name(), name -> SlotUpdate.newBuilder().setName(name));
  }

  @CanIgnoreReturnValue
  private ShardChanges getShard(SlotKey slot) {
    return getShard(getPartition(slot), slot.directoryId());
  }

  private ShardChanges getShard(int partition, long directoryId) {
    return getChanges(partition)
        .shards
        .computeIfAbsent(
            directoryId,
            unused -> {
              var shard = new ShardChanges();
              shard.update.setDirectoryId(directoryId).setEpoch(getLayout(directoryId).epoch());
              return shard;
            });
  }

  private PartitionChanges getChanges(int partition) {
    return partitions.computeIfAbsent(partition, unused -> new PartitionChanges());
  }
}
