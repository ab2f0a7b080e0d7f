package io.listguard.server.reconciler;

import io.listguard.common.Scheduler;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.namespace.NamespaceChange;
import io.listguard.server.namespace.Position;
import io.listguard.server.reconciler.proto.DirectoryTask;
import io.listguard.server.reconciler.proto.ImportTask;
import io.listguard.server.reconciler.proto.ReleasedObject;
import io.listguard.server.reconciler.proto.SlotTask;
import io.listguard.server.transaction.DirectoryIds;
import io.listguard.server.transaction.Index;
import io.listguard.server.transaction.SlotKey;
import io.listguard.server.transaction.Table;
import io.listguard.server.transaction.Transaction;
import java.time.Duration;
import java.util.List;

/** Adds the reconciler's work to the transaction that causes it, without reading anything. */
record WorkRecorder(Scheduler scheduler, Index index, Schema schema, ReconcilerConfig config) {
  private static final List<String> TEMPORARY_NAME_PREFIXES =
      List.of("_temporary", ".spark-staging", ".hive-staging", "_tmp.");

  void recordChange(Transaction transaction, NamespaceChange change) {
    if (change instanceof NamespaceChange.Created created) {
      Entry entry = created.entry();
      Duration delay = getCopyDelay(created.position());
      addSlotTask(transaction, created.position().toSlotKey(), delay);
      if (entry.hasDirectory()) {
        var markers = new SlotKey(entry.getDirectory().getDirectoryId(), Schema.MARKER_NAME);
        addSlotTask(transaction, markers, delay);
      }
    } else if (change instanceof NamespaceChange.Adopted adopted) {
      if (adopted.entry().hasFile()) {
        schema.locateOwned(adopted.entry().getFile().getObjectKey()).putEmpty(transaction);
      }
    } else if (change instanceof NamespaceChange.Removed removed) {
      recordRemoval(transaction, removed);
    } else if (change instanceof NamespaceChange.Moved moved) {
      recordMove(transaction, moved);
    }
  }

  private void recordRemoval(Transaction transaction, NamespaceChange.Removed removed) {
    Entry entry = removed.entry();
    SlotKey slot = removed.position().toSlotKey();
    if (entry.hasFile()) {
      releaseFile(transaction, slot, entry.getFile());
    } else {
      holdBackingPrefix(transaction, entry.getDirectory());
      addDirectoryTask(
          transaction,
          Table.DELETED_DIRECTORY,
          entry.getDirectory(),
          removed.position().toPath().toPrefix(),
          Duration.ZERO);
    }
    if (!removed.replaced()) {
      addSlotTask(transaction, slot, getPruneDelay(entry));
    }
  }

  private void recordMove(Transaction transaction, NamespaceChange.Moved moved) {
    Entry entry = moved.entry();
    Duration copyDelay = getCopyDelay(moved.destination());
    addSlotTask(transaction, moved.source().toSlotKey(), getPruneDelay(entry));
    addSlotTask(transaction, moved.destination().toSlotKey(), copyDelay);
    if (entry.hasDirectory()) {
      holdBackingPrefix(transaction, entry.getDirectory());
      addDirectoryTask(
          transaction,
          Table.MOVED_DIRECTORY,
          entry.getDirectory(),
          moved.destination().toPath().toPrefix(),
          copyDelay);
    }
  }

  private Duration getCopyDelay(Position position) {
    boolean temporary = isTemporaryName(position.name());
    for (String name : position.parent().path().getNames()) {
      temporary |= isTemporaryName(name);
    }
    return temporary ? config.temporaryCopyDelay() : config.copyDelay();
  }

  static boolean isTemporaryName(String name) {
    for (String prefix : TEMPORARY_NAME_PREFIXES) {
      if (name.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  /** Returns when a first attempt to prune is likely to succeed. Safety does not depend on it. */
  private Duration getPruneDelay(Entry removed) {
    return removed.hasDirectory() || StagingKeys.isNaturalKey(removed.getFile().getObjectKey())
        ? config.getDeleteTime()
        : config.lagBound();
  }

  SlotTask.Builder createSlotTask(Duration delay) {
    return SlotTask.newBuilder().setDueTimestamp(getDueTimestamp(delay)).setToken(createToken());
  }

  void addSlotTask(Transaction transaction, SlotKey slot, Duration delay) {
    Schema.locateSlotTask(transaction, slot).put(transaction, createSlotTask(delay).build());
  }

  void addDirectoryTask(
      Transaction transaction,
      Table table,
      DirectoryEntry directory,
      String prefix,
      Duration delay) {
    var task =
        DirectoryTask.newBuilder()
            .setDueTimestamp(getDueTimestamp(delay))
            .setToken(createToken())
            .setPrefix(prefix)
            .setBackingPrefix(directory.getBackingPrefix());
    Schema.locateById(table, directory.getDirectoryId()).put(transaction, task.build());
  }

  void holdBackingPrefix(Transaction transaction, DirectoryEntry directory) {
    if (DirectoryIds.isBacked(directory.getDirectoryId())) {
      var hold =
          ImportTask.newBuilder()
              .setDirectoryId(directory.getDirectoryId())
              .setPrefix(directory.getBackingPrefix());
      Schema.locateImport(Table.HOLD, hold.getPrefix(), createToken())
          .put(transaction, hold.build());
    }
  }

  void releaseFile(Transaction transaction, SlotKey slot, FileEntry file) {
    if (!file.getObjectKey().isEmpty()) {
      releaseObject(
          transaction, transaction.getPartition(slot), file.getObjectKey(), getObjectEtag(file));
    }
  }

  void releaseObject(Transaction transaction, int partition, String objectKey, String etag) {
    var released =
        ReleasedObject.newBuilder().setDueTimestamp(getDueTimestamp(config.deleteGrace()));
    if (StagingKeys.isNaturalKey(objectKey)) {
      released.setEtag(etag);
    }
    schema.locateRelease(partition, objectKey).put(transaction, released.build());
  }

  static String getObjectEtag(FileEntry file) {
    return file.getObjectEtag().isEmpty() ? file.getEtag() : file.getObjectEtag();
  }

  private long getDueTimestamp(Duration delay) {
    return index.getLatestTimestamp() + delay.toNanos();
  }

  long createToken() {
    return scheduler.getRandom().nextLong();
  }
}
