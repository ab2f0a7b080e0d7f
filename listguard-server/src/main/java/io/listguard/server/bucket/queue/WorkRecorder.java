package io.listguard.server.bucket.queue;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.DirectoryTask;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.proto.ReleasedVersions;
import io.listguard.server.bucket.proto.RetainedTombstone;
import io.listguard.server.bucket.proto.SlotTask;
import io.listguard.server.bucket.rows.PruneTasks;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.ReleaseRows;
import io.listguard.server.bucket.rows.Removals;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.SlotOwnedKeys;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.rows.SubtreeRows;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.KeyAbsence;
import io.listguard.server.namespace.NamespaceChange;
import io.listguard.server.namespace.Position;
import io.listguard.server.namespace.RenameDates;
import io.listguard.server.namespace.StoreView;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/** Adds the reconciler's work to the transaction that causes it, without reading anything. */
public record WorkRecorder(
    Scheduler scheduler, Index index, ReconcilerKeys rowKeys, ReconcilerConfig config) {
  private static final List<String> TEMPORARY_NAME_PREFIXES =
      List.of("_temporary", ".spark-staging", ".hive-staging", "_tmp.");

  public void recordChange(Transaction transaction, NamespaceChange change) {
    if (change instanceof NamespaceChange.Created created) {
      recordCreation(transaction, created);
    } else if (change instanceof NamespaceChange.Adopted adopted) {
      if (adopted.entry().hasFile()) {
        rowKeys.locateOwnershipRow(adopted.entry().getFile().getObjectKey()).putEmpty(transaction);
      }
    } else if (change instanceof NamespaceChange.Removed removed) {
      recordRemoval(transaction, removed);
    } else if (change instanceof NamespaceChange.Moved moved) {
      recordMove(transaction, moved);
    } else if (change instanceof NamespaceChange.PrefixHidden hidden) {
      addEarlierWriteImport(transaction, hidden);
    }
  }

  private void recordCreation(Transaction transaction, NamespaceChange.Created created) {
    Entry entry = created.entry();
    Position position = created.position();
    // A directory such as _temporary outlives its jobs, so its own marker does not wait for them.
    boolean needsMarkerTask = entry.hasDirectory() && !isInTemporaryDirectory(position);
    Duration delay = needsMarkerTask ? config.copyDelay() : getCopyDelay(position);
    if (usesShardTasks(position.parent())) {
      addShardTask(transaction, position.toSlotKey(), delay);
    } else {
      addSlotTask(transaction, position.toSlotKey(), delay);
    }
    if (needsMarkerTask) {
      addMarkerTask(transaction, entry.getDirectory().getDirectoryId(), delay);
    }
  }

  /**
   * Returns whether {@code entry} is a directory whose marker is left to the task of its slot. That
   * task is nearly always replaced before it is due, by a rename or a delete.
   */
  public static boolean defersMarkerTask(Position position, Entry entry) {
    return entry.hasDirectory() && isInTemporaryDirectory(position);
  }

  private void addEarlierWriteImport(Transaction transaction, NamespaceChange.PrefixHidden hidden) {
    NamespacePath path = hidden.position().toPath();
    if (!isInTemporaryDirectory(hidden.position())) {
      var task =
          ImportTask.newBuilder()
              .setDirectoryId(hidden.directoryId())
              .setPrefix(path.toPrefix())
              .setCutoffEpochSecond(hidden.epochSecond())
              .setOnlyEarlierWrites(true);
      ReconcilerKeys.locateImport(Table.IMPORT, task.getPrefix(), createToken())
          .put(transaction, task.build());
    }
  }

  /**
   * A subdirectory of a temporary directory is nearly always renamed or deleted before any of its
   * tasks is due.
   */
  private boolean usesShardTasks(IndexedDirectory directory) {
    List<String> names = directory.path().getNames();
    int nameIndex = Iterables.indexOf(names, WorkRecorder::isTemporaryName);
    return nameIndex >= 0
        && nameIndex < names.size() - 1
        && config.temporaryCopyDelay().compareTo(config.copyDelay()) > 0;
  }

  private void addShardTask(Transaction transaction, SlotKey slot, Duration delay) {
    transaction.putRowIfAbsent(
        transaction.getPartition(slot),
        ReconcilerKeys.getShardTaskKey(transaction.getLayout(slot.directoryId())),
        createSlotTask(delay).build().toByteString());
  }

  private void recordRemoval(Transaction transaction, NamespaceChange.Removed removed) {
    Entry entry = removed.entry();
    SlotKey slot = removed.position().toSlotKey();
    Removal removal = removed.removal();
    Position position = removed.position();
    boolean needsTask = !removed.replaced();
    if (entry.hasFile()) {
      ReleasedVersions.Builder versions =
          position.hasKey(entry.getFile().getObjectKey())
              ? getVersionsBefore(entry, removal.getEarliestEpochSecond())
                  .setHiddenEpochSecond(removal.getLatestEpochSecond())
              : getRenamedVersions(entry, position.parent().getRenameDates());
      if (needsTask
          && position.hasKey(entry.getFile().getObjectKey())
          && !DirectoryIds.isBacked(slot.directoryId())) {
        versions.setTombstoneDirectoryId(slot.directoryId());
        needsTask = false;
      }
      if (position.hasKey(entry.getFile().getObjectKey())
          && DirectoryIds.isBacked(slot.directoryId())) {
        versions.setBackedDirectoryId(slot.directoryId());
      }
      releaseFiles(transaction, Map.of(slot, new ReleasedFile(entry.getFile(), versions.build())));
    } else {
      DirectoryEntry directory = entry.getDirectory();
      lockBackingPrefix(
          transaction,
          directory,
          position.parent().getCutoffAfterRemoval(directory, removal.getLatestEpochSecond()),
          Removals.isNonRecursive(removal));
      addDeletedDirectory(
          transaction,
          directory,
          position.toPath().toPrefix(),
          removal,
          position.parent().getRenameDates());
      retainSubtree(transaction, position, entry, removal);
    }
    if (needsTask) {
      addSlotTask(transaction, slot, getPruneDelay(removed.position(), entry));
    }
  }

  private void recordMove(Transaction transaction, NamespaceChange.Moved moved) {
    Entry entry = moved.entry();
    Duration copyDelay = getCopyDelay(moved.destination());
    if (mayHaveNaturalKeys(moved.source(), entry)) {
      copyDelay = Comparators.max(copyDelay, config.getConcurrentWriteDelay());
    }
    addSlotTask(transaction, moved.source().toSlotKey(), getPruneDelay(moved.source(), entry));
    if (entry.hasDirectory()) {
      lockBackingPrefix(transaction, entry.getDirectory());
      retainSubtree(transaction, moved.source(), entry, moved.removal());
      // A task's commit leaves its work to the walk of the job's directory.
      if (isInTemporaryDirectory(moved.source()) && usesShardTasks(moved.destination().parent())) {
        addShardTask(transaction, moved.destination().toSlotKey(), copyDelay);
        return;
      }
      addMovedDirectory(
          transaction, entry.getDirectory(), moved.destination().toPath().toPrefix(), copyDelay);
    }
    addSlotTask(transaction, moved.destination().toSlotKey(), copyDelay);
  }

  /** Keeps what a directory's tombstone hides, since the next use of its name replaces the slot. */
  private void retainSubtree(
      Transaction transaction, Position position, Entry entry, Removal removal) {
    RowAddress address = rowKeys.locateRetainedAtPath(position.toPath().toPrefix());
    var tombstone =
        RetainedTombstone.newBuilder()
            .setCreatedTimestamp(index.getLatestTimestamp())
            // The row also hides the directory's marker, which an earlier snapshot still has.
            .setStartTimestamp(index.getLatestTimestamp())
            .setRemovedDirectoryId(entry.getDirectory().getDirectoryId())
            .setOnlyAtPath(true);
    boolean backedParent = DirectoryIds.isBacked(position.parent().getId());
    if (Removals.isNonRecursive(removal)) {
      if (backedParent) {
        // It hides only a common prefix without objects, so it must not replace a row with a date.
        transaction.putRowIfAbsent(
            address.partition(), address.key(), tombstone.build().toByteString());
      }
    } else if (backedParent || !isInTemporaryDirectory(position)) {
      address.put(transaction, tombstone.setEpochSecond(removal.getLatestEpochSecond()).build());
    }
  }

  public Duration getCopyDelay(Position position) {
    return isTemporaryName(position.name()) || isInTemporaryDirectory(position)
        ? config.temporaryCopyDelay()
        : config.copyDelay();
  }

  private static boolean isInTemporaryDirectory(Position position) {
    return Iterables.any(position.parent().path().getNames(), WorkRecorder::isTemporaryName);
  }

  public static boolean isTemporaryName(String name) {
    for (String prefix : TEMPORARY_NAME_PREFIXES) {
      if (name.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  /** Returns when a first attempt to prune is likely to succeed. Safety does not depend on it. */
  private Duration getPruneDelay(Position position, Entry removed) {
    return mayHaveNaturalKeys(position, removed)
        ? config.getDeleteDuration()
        : config.getConcurrentWriteDelay();
  }

  private static boolean mayHaveNaturalKeys(Position position, Entry entry) {
    return entry.hasDirectory()
        ? !isInTemporaryDirectory(position)
        : StagingKeys.isNaturalKey(entry.getFile().getObjectKey());
  }

  public SlotTask.Builder createSlotTask(Duration delay) {
    return SlotTask.newBuilder().setDueTimestamp(getDueTimestamp(delay)).setToken(createToken());
  }

  public void addSlotTask(Transaction transaction, SlotKey slot, Duration delay) {
    ReconcilerKeys.locateSlotTask(transaction, slot)
        .put(transaction, createSlotTask(delay).build());
  }

  public void addMarkerTask(Transaction transaction, long directoryId, Duration delay) {
    addSlotTask(transaction, new SlotKey(directoryId, ReconcilerKeys.MARKER_NAME), delay);
  }

  /**
   * A walk is stored in, and run by the leader of, the partition of the directory's first shard. So
   * the jobs of one parent are copied by all nodes.
   */
  public static RowAddress locateWalk(Layout layout) {
    return new RowAddress(
        layout.getShardPartition(0),
        Table.MOVED_DIRECTORY.newKey().add(layout.directoryId()).build());
  }

  /** Queues one task for the tombstones of {@code names}, under a key that no other task has. */
  public void addPruneTask(
      Transaction transaction, int partition, long directoryId, Collection<String> names) {
    SlotTask task = PruneTasks.createTask(createSlotTask(Duration.ZERO), names);
    ByteString key =
        ReconcilerKeys.newSlotTaskKey(index.getLayout(directoryId))
            .add(ReconcilerKeys.SHARD_NAME + Long.toHexString(task.getToken()))
            .build();
    new RowAddress(partition, key).put(transaction, task);
  }

  /**
   * Queues the walk that gives each name of a shard task its own task, unless a walk is pending.
   */
  public void addShardWalk(Transaction transaction, IndexedDirectory directory) {
    RowAddress walk = locateWalk(index.getLayout(directory.getId()));
    walk.requireAbsent(transaction);
    walk.put(
        transaction,
        createDirectoryTask(
                directory.entry().getDirectory(), directory.path().toPrefix(), Duration.ZERO)
            .setKeepsCopyDelays(true)
            .build());
  }

  public void addMovedDirectory(
      Transaction transaction, DirectoryEntry directory, String prefix, Duration delay) {
    locateWalk(index.getLayout(directory.getDirectoryId()))
        .put(transaction, createDirectoryTask(directory, prefix, delay).build());
  }

  public void addDeletedDirectory(
      Transaction transaction,
      DirectoryEntry directory,
      String prefix,
      Removal removal,
      RenameDates parentRenames) {
    ReconcilerKeys.locateById(Table.DELETED_DIRECTORY, directory.getDirectoryId())
        .put(transaction, createPurgeTask(directory, prefix, removal, parentRenames));
  }

  public DirectoryTask createPurgeTask(
      DirectoryEntry directory, String prefix, Removal removal, RenameDates parentRenames) {
    return createDirectoryTask(directory, prefix, Duration.ZERO)
        .setRemoval(removal)
        .setMarkerDeletedEpochSecond(directory.getMarkerDeletedEpochSecond())
        .addAllRenameEpochSeconds(parentRenames.descendTo(directory).seconds())
        .build();
  }

  private DirectoryTask.Builder createDirectoryTask(
      DirectoryEntry directory, String prefix, Duration delay) {
    return DirectoryTask.newBuilder()
        .setDueTimestamp(getDueTimestamp(delay))
        .setToken(createToken())
        .setPrefix(prefix)
        .setBackingPrefix(directory.getBackingPrefix());
  }

  /** Locks the backing prefix of a directory that has a cutoff of its own. */
  public void lockBackingPrefix(Transaction transaction, DirectoryEntry directory) {
    lockBackingPrefix(
        transaction, directory, directory.getCutoffEpochSecond(), /* retainsTombstones= */ false);
  }

  private void lockBackingPrefix(
      Transaction transaction,
      DirectoryEntry directory,
      long cutoffSecond,
      boolean retainsTombstones) {
    if (DirectoryIds.isBacked(directory.getDirectoryId())) {
      var prefixLock =
          ImportTask.newBuilder()
              .setDirectoryId(directory.getDirectoryId())
              .setPrefix(directory.getBackingPrefix())
              .setCutoffEpochSecond(cutoffSecond)
              .setRetainsTombstones(retainsTombstones);
      ReconcilerKeys.locateImport(Table.PREFIX_LOCK, prefixLock.getPrefix(), createToken())
          .put(transaction, prefixLock.build());
    }
  }

  /** A file whose object no entry refers to any more. */
  public record ReleasedFile(FileEntry file, ReleasedVersions versions) {}

  /** Returns the version of a deleted {@code file}, and any that is dated before {@code second}. */
  public static ReleasedVersions.Builder getVersionsBefore(Entry file, long second) {
    return ReleasedVersions.newBuilder()
        .setEpochSecond(StoreView.getObjectSecond(file))
        .setAnyBeforeEpochSecond(second);
  }

  /**
   * Returns the versions that a rename took from their key, for a {@code file} that is deleted
   * before its copy.
   */
  public static ReleasedVersions.Builder getRenamedVersions(Entry file, RenameDates renames) {
    if (!StagingKeys.isNaturalKey(file.getFile().getObjectKey())) {
      return ReleasedVersions.newBuilder();
    }
    long renameSecond = renames.findFirstRename(file);
    boolean concurrent =
        renameSecond != 0 && renameSecond == file.getFile().getConcurrentEpochSecond();
    return getVersionsBefore(file, concurrent ? renameSecond : renameSecond + 1);
  }

  /**
   * Returns the versions that the copy of {@code file} preserves. A copy from a natural key has the
   * attributes of its latest version, so an identical one from before the rename counts too, unless
   * it was written while the file was away, or only a rename after the copy's start covers it.
   *
   * @param copyStartSecond the store's clock before the copy's first request, or 0
   */
  public static ReleasedVersions getCopiedVersions(
      Entry file, Position position, long copyStartSecond) {
    long objectSecond = StoreView.getObjectSecond(file);
    if (!StagingKeys.isNaturalKey(file.getFile().getObjectKey())) {
      return ReleasedVersions.newBuilder().setEpochSecond(objectSecond).build();
    }
    long renameSecond = position.parent().getRenameSecond(file);
    var versions =
        ReleasedVersions.newBuilder().setEpochSecond(Math.max(objectSecond, renameSecond));
    KeyAbsence absence = KeyAbsence.find(position, file);
    // A copy starts only after the date of its rename has settled.
    boolean renamedAfterCopy = copyStartSecond != 0 && renameSecond >= copyStartSecond;
    long keptEndSecond = renamedAfterCopy ? renameSecond : absence.endSecond();
    if (keptEndSecond != 0) {
      versions
          .setKeptStartEpochSecond(Math.max(objectSecond, absence.startSecond()))
          .setKeptEndEpochSecond(keptEndSecond);
    }
    return versions.build();
  }

  /** Releases the objects of {@code files}, in one row for each partition and parent prefix. */
  public void releaseFiles(Transaction transaction, Map<SlotKey, ReleasedFile> files) {
    releaseFiles(transaction, files, transaction::getPartition);
  }

  /**
   * {@code partitioner} applies to natural keys. A staging key is released near its ownership row.
   */
  public void releaseFiles(
      Transaction transaction,
      Map<SlotKey, ReleasedFile> files,
      ToIntFunction<SlotKey> partitioner) {
    record Group(int partition, String parentPrefix) {}
    Map<Group, Map<String, String>> groups = new LinkedHashMap<>();
    Map<String, ReleasedVersions> versions = new HashMap<>();
    files.forEach(
        (slot, released) -> {
          String key = released.file().getObjectKey();
          if (!key.isEmpty()) {
            boolean natural = StagingKeys.isNaturalKey(key);
            int partition = natural ? partitioner.applyAsInt(slot) : transaction.getPartition(slot);
            groups
                .computeIfAbsent(
                    new Group(partition, ReconcilerKeys.getParentPrefix(key)),
                    unused -> new LinkedHashMap<>())
                .put(
                    key,
                    natural
                        ? StoreView.getObjectEtag(released.file())
                        : SlotOwnedKeys.prepareRelease(
                            transaction, slot, released.file(), index.getLatestTimestamp()));
            if (natural) {
              boolean adopted = released.file().getCopyEpochSecond() == 0;
              versions.put(
                  key,
                  released.versions().toBuilder()
                      .setAdopted(adopted)
                      .setNeedsHeadCheck(adopted || DirectoryIds.isBacked(slot.directoryId()))
                      .build());
            }
          }
        });
    groups.forEach(
        (group, etags) -> releaseObjects(transaction, group.partition(), etags, versions));
  }

  /** Releases staging objects, whose keys have only one version. */
  public void releaseObjects(Transaction transaction, int partition, Map<String, String> etags) {
    releaseObjects(transaction, partition, etags, Map.of());
  }

  /** Writes one row for the objects in {@code etags}, which maps keys to ETags. */
  public void releaseObjects(
      Transaction transaction,
      int partition,
      Map<String, String> etags,
      Map<String, ReleasedVersions> versions) {
    String firstKey = etags.keySet().iterator().next();
    long dueTimestamp =
        getDueTimestamp(
            versions.containsKey(firstKey) ? config.getNaturalDeleteDelay() : config.deleteGrace());
    rowKeys
        .locateRelease(partition, SubtreeRows.getRowName(firstKey, etags.keySet()))
        .put(transaction, ReleaseRows.createValue(dueTimestamp, etags, versions));
  }

  /** Returns the {@code etags} that {@link #releaseObjects} wrote in {@code row}. */
  public static Map<String, String> parseReleasedEtags(StoredRow row) {
    return Maps.transformValues(ReleaseRows.parseReleases(row), ReleaseRows.Release::etag);
  }

  /** Returns a new claim for each key that {@link #releaseObjects} wrote in {@code row}. */
  public Map<String, Claim> createDeleteClaims(StoredRow row) {
    return createDeleteClaims(row, createToken());
  }

  /**
   * The claims get consecutive ids from {@code firstId}, which take less space than random ones.
   */
  public static Map<String, Claim> createDeleteClaims(StoredRow row, long firstId) {
    Map<String, Claim> claims = new LinkedHashMap<>();
    ReleaseRows.parseReleases(row)
        .forEach(
            (key, release) ->
                claims.put(
                    key,
                    Claim.newBuilder()
                        .setId(firstId + claims.size())
                        .setEtag(release.etag())
                        .setVersions(release.versions())
                        .build()));
    return claims;
  }

  public long getDueTimestamp(Duration delay) {
    return index.getLatestTimestamp() + delay.toNanos();
  }

  public long createToken() {
    return scheduler.getRandom().nextLong();
  }
}
