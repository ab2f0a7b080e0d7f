package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.DepartedEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Lineage;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.protocol.wire.RequestId;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.proto.Removal;
import java.util.Collection;
import java.util.Collections;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Adds retained history to one attempt of a mutation. An entry that must be kept is not removed,
 * but renamed into {@link NamespacePath#HISTORY}, to which no directory leads.
 *
 * <p>Invariant: an entry of a snapshot is still in its slot with an earlier {@code
 * placed_generation}, or that slot has a {@link DepartedEntry} for it. Either way it exists once in
 * the index, under a tracked path or in a {@link RemovedItem} that names the snapshot. The mutation
 * commits only if the table that it was planned with is unchanged.
 */
final class HistoryPlanner {
  private final HistoryTable initialTable;
  private final Transaction transaction;
  private final RequestId requestId;
  private final Scheduler scheduler;
  private final long timestamp;

  /** Was taken after the request arrived, so it follows every acknowledged removal. */
  private final long removalTimestamp;

  private HistoryTable table;
  private int replacementCount;
  private boolean hasRetainedDelete;

  HistoryPlanner(
      HistoryTable table,
      Transaction transaction,
      RequestId requestId,
      Scheduler scheduler,
      long timestamp,
      long removalTimestamp) {
    this.removalTimestamp = removalTimestamp;
    this.initialTable = table;
    this.table = table;
    this.transaction = transaction;
    this.requestId = requestId;
    this.scheduler = scheduler;
    this.timestamp = timestamp;
    HistoryTable.requireUnchanged(transaction, timestamp);
  }

  HistoryTable getTable() {
    return table;
  }

  /** Returns what a client's creation of {@code entry} writes. */
  Entry planCreation(Position position, Entry entry) {
    if (table.isEmpty()) {
      return entry;
    }
    table.checkWritable(position.toPath());
    return isTracked(position) ? Lineages.markNew(entry, getGeneration()) : entry;
  }

  private long getGeneration() {
    return table.getRules().getGeneration();
  }

  /** An undelete may put an entry into a removed directory that any snapshot has. */
  private boolean isTracked(Position position) {
    return position.parent().path().startsWith(NamespacePath.HISTORY)
        ? table.getRules().getSnapshotsCount() > 0
        : !table.findTrackers(position.toPath()).isEmpty();
  }

  /** Returns the snapshots that may have {@code entry}, which a client names, or one under it. */
  NavigableSet<Long> findHolders(Position position, Entry entry) {
    return table.isEmpty()
        ? Collections.emptyNavigableSet()
        : selectHolders(table.findTrackers(position.toPath()), position, entry);
  }

  /** A new directory may have received older entries. */
  static NavigableSet<Long> selectHolders(
      NavigableSet<Long> trackers, Position position, Entry entry) {
    return entry.hasDirectory()
        ? trackers
        : trackers.tailSet(Lineages.getFirstGeneration(position.parent(), entry), false);
  }

  /**
   * Returns the position to which the removal of a file or subtree must move it instead, if any,
   * and writes its {@link RemovedItem}.
   */
  Optional<Position> planRetention(NamespaceChange.Removed removed) {
    if (table.isEmpty()) {
      return Optional.empty();
    }
    Position position = removed.position();
    Entry entry = removed.entry();
    NavigableSet<Long> holders = findHolders(position, entry);
    Removal.Kind kind = removed.removal().getKind();
    if (kind != Removal.Kind.FILE && kind != Removal.Kind.SUBTREE) {
      // A move would also take the objects that the store does not show in it yet.
      recordDeparture(position, entry, holders);
      return Optional.empty();
    }
    NamespacePath path = position.toPath();
    if (holders.isEmpty() && table.getKeepSeconds(path, entry.hasDirectory()) == 0) {
      return Optional.empty();
    }

    hasRetainedDelete |= !removed.replaced();
    RemovedItem.Builder item =
        RemovedItem.newBuilder()
            .setPath(path.toString())
            .setName(
                HistoryRows.getItemName(
                    requestId, path, removed.replaced() ? ++replacementCount : 0))
            .setDirectory(entry.hasDirectory())
            .setCreationTimeMillis(entry.getModificationTimeMillis())
            .setPlacementTimeMillis(getPlacementTimeMillis(position.parent(), entry))
            .setRemovalTimeMillis(scheduler.currentTimeMillis())
            .setRemovalEpochSecond(removed.removal().getLatestEpochSecond())
            .setTimestamp(removalTimestamp)
            .addAllSnapshotGenerations(holders);
    if (entry.hasFile()) {
      item.setByteCount(entry.getFile().getLength()).setFileCount(1);
    }
    RemovedItem built = item.build();
    transaction.putRow(
        transaction.getPartition(position.toSlotKey()),
        HistoryRows.getItemKey(built),
        built.toByteString());
    Position destination = HistoryRows.getPosition(built);
    transaction.requireNoEntry(destination.toSlotKey());
    return Optional.of(destination);
  }

  /**
   * Returns the latest store date of the objects that a move takes along. A removal of a file takes
   * no direct write that may be later, and an overwrite does not wait for the store's clock.
   */
  static long getCoveredSecond(Position destination, Entry entry, Removal removal) {
    return entry.hasFile() && destination.parent().getId() == DirectoryIds.HISTORY
        ? Math.min(
            removal.getLatestEpochSecond(),
            Math.max(removal.getEarliestEpochSecond() - 1, StoreView.getObjectSecond(entry)))
        : removal.getLatestEpochSecond();
  }

  /** Returns {@code entry} as one whose move takes no other object of its own object's second. */
  static Entry excludeConcurrentWrites(Position destination, Entry entry, Removal removal) {
    long objectSecond = StoreView.getObjectSecond(entry);
    return destination.parent().getId() == DirectoryIds.HISTORY
            && entry.hasFile()
            && objectSecond >= removal.getEarliestEpochSecond()
        ? entry.toBuilder()
            .setFile(entry.getFile().toBuilder().setConcurrentEpochSecond(objectSecond))
            .build()
        : entry;
  }

  /** Returns when {@code entry}, a child of {@code parent}, got its path. */
  static long getPlacementTimeMillis(IndexedDirectory parent, Entry entry) {
    return Longs.max(
        entry.getModificationTimeMillis(), entry.getRenameTimeMillis(), parent.renameTimeMillis());
  }

  /**
   * Returns what the move of {@code entry} writes at {@code destination}.
   *
   * @param holders the snapshots that may have {@code entry}, or one under it
   */
  Entry planMove(Position source, Position destination, Entry entry, NavigableSet<Long> holders) {
    if (table.isEmpty()) {
      return entry;
    }
    table.checkWritable(destination.toPath());
    if (holders.isEmpty()) {
      return isTracked(destination) ? Lineages.markNew(entry, getGeneration()) : entry;
    }

    Lineage.Builder lineage =
        Lineages.getLineage(entry).toBuilder()
            .setFirstGeneration(Lineages.getFirstGeneration(source.parent(), entry));
    if (entry.hasFile()) {
      if (lineage.getFileId() == 0) {
        lineage.setFileId(
            HistoryRows.createFileId(
                scheduler.getRandom().nextLong(), transaction.getPartition(source.toSlotKey())));
      }
      HistoryRows.putLocation(
          transaction, lineage.getFileId(), destination.toSlotKey(), holders, timestamp);
    }
    recordDeparture(source, Lineages.withLineage(entry, lineage), holders);
    if (!destination.parent().path().startsWith(NamespacePath.HISTORY)) {
      trackPath(holders, destination.toPath());
    }
    return Lineages.withLineage(entry, lineage.setPlacedGeneration(getGeneration()));
  }

  /** Makes the snapshots of {@code holders} follow the changes at and under {@code path}. */
  void trackPath(Set<Long> holders, NamespacePath path) {
    table = table.addTrackedPath(holders, path);
  }

  private void recordDeparture(Position source, Entry entry, NavigableSet<Long> holders) {
    long placedGeneration =
        Math.max(
            Lineages.getLineage(entry).getPlacedGeneration(),
            Lineages.getFirstGeneration(source.parent(), entry));
    if (holders.higher(placedGeneration) != null
        && source.parent().getId() != DirectoryIds.HISTORY) {
      HistoryRows.putDeparture(
          transaction,
          DepartedEntry.newBuilder()
              .setDirectoryId(source.parent().getId())
              .setName(source.name())
              .setGeneration(getGeneration())
              .setEntry(entry)
              .addAllSnapshotGenerations(holders.tailSet(placedGeneration, false))
              .build());
    }
  }

  /** Completes the plan, whose moves of directories are {@code directoryMoves}. */
  CompletableFuture<MutationResponse> finishPlan(
      MutationResponse response,
      Collection<NamespaceChange.Moved> directoryMoves,
      PathResolver paths) {
    if (table.isEmpty()) {
      return completedFuture(response);
    }
    if (table != initialTable) {
      table.writeTo(transaction);
    }
    return Futures.runAll(directoryMoves, move -> checkSnapshotDirectories(move, paths))
        .thenApply(unused -> response.toBuilder().setRetainedDelete(hasRetainedDelete).build());
  }

  /** Refuses a move that would put an entry where a path's snapshots are read. */
  private CompletableFuture<Void> checkSnapshotDirectories(
      NamespaceChange.Moved move, PathResolver paths) {
    NamespacePath destination = move.destination().toPath();
    return Futures.runAll(
        table.listSnapshotPaths(destination),
        path ->
            paths
                .locate(
                    path.replaceAncestor(destination, move.source().toPath())
                        .resolve(NamespacePath.SNAPSHOT_DIRECTORY_NAME),
                    timestamp)
                .thenAccept(
                    location -> {
                      if (location instanceof Location.Directory
                          || location instanceof Location.File) {
                        throw new RequestException(
                            ErrorCode.PERMISSION_DENIED,
                            "The snapshots of %s would hide an entry named %s; rename that first"
                                .formatted(path, NamespacePath.SNAPSHOT_DIRECTORY_NAME));
                      }
                    }));
  }
}
