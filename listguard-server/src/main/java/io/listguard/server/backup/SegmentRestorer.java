package io.listguard.server.backup;

import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupSegment;
import io.listguard.protocol.wire.BackupTask;
import io.listguard.protocol.wire.OwnedKeyRestore;
import io.listguard.protocol.wire.RestoreOutcome;
import io.listguard.protocol.wire.SubtreeRestore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The command's side of the restore of segments: it sends them to workers, and merges the results.
 */
final class SegmentRestorer {
  /** Keeps a task far below {@code limits.request-size}. */
  private static final int MAX_RETAINED_KEY_BYTES = 16 << 20;

  private final BackupConnection connection;
  private final WorkerPool workers;
  private final BackupHeader dates;
  private final NavigableMap<String, Long> cutoffsByKey;
  private final BucketContents bucket;
  private final RetainedObjects retainedObjects;
  private final Consumer<Difference> report;

  SegmentRestorer(
      BackupConnection connection,
      WorkerPool workers,
      BackupHeader header,
      BucketContents bucket,
      RetainedObjects retainedObjects,
      Consumer<Difference> report) {
    this.connection = connection;
    this.workers = workers;
    this.bucket = bucket;
    this.retainedObjects = retainedObjects;
    this.report = report;
    cutoffsByKey = new TreeMap<>(header.getCutoffsByKeyMap());
    dates =
        BackupHeader.newBuilder()
            .setFormatVersion(header.getFormatVersion())
            .setStartEpochSecond(header.getStartEpochSecond())
            .setCutoffEpochSecond(header.getCutoffEpochSecond())
            .build();
  }

  /**
   * Returns the directories that the caller must compare, because the worker has not.
   *
   * @param tops subdirectories of {@code parent}, which has been compared
   * @param progress gets the number of directories that the worker has compared
   */
  Collection<DirectoryRestore> restoreSubtrees(
      BackupSegment segment,
      DirectoryRestore parent,
      List<DirectoryRestore> tops,
      LongConsumer progress)
      throws IOException {
    SubtreeRestore.Builder task =
        SubtreeRestore.newBuilder()
            .setSegment(segment.toBuilder().clearSubtrees())
            .setHeader(dates)
            .addAllAncestors(parent.getPathSlots());
    if (addTopDirectories(task, tops)) {
      RestoreOutcome outcome =
          BackupWorker.parseOutcome(
              workers.runTask(BackupTask.newBuilder().setRestoreSubtrees(task)));
      if (!outcome.getDeclined()) {
        applyOutcome(outcome, parent, tops);
        progress.accept(outcome.getDirectoryCount());
        return List.of();
      }
    }
    return SubtreeSegmentRestore.readDirectories(connection, segment, tops);
  }

  /** Returns false if the subtrees have too many retained tombstones for a task. */
  private boolean addTopDirectories(SubtreeRestore.Builder task, List<DirectoryRestore> tops) {
    var remainingBytes = new AtomicLong(MAX_RETAINED_KEY_BYTES);
    for (DirectoryRestore top : tops) {
      String prefix = top.getTarget().getPrefix();
      task.addTopDirectories(top.getSlot());
      top.getMarkers()
          .forEach(
              marker ->
                  task.putLegacyMarkersByName(
                      top.getSlot().getName(), BucketContents.toMessage(marker)));
      task.getHeaderBuilder()
          .putAllCutoffsByKey(cutoffsByKey.subMap(prefix, RetainedObjects.getPrefixEnd(prefix)));
      retainedObjects.visitTombstones(
          prefix,
          tombstone -> {
            if (tombstone.getVerified()) {
              task.addRetainedKeys(tombstone);
              remainingBytes.addAndGet(-tombstone.getSerializedSize());
            }
            return remainingBytes.get() > 0;
          });
    }
    return remainingBytes.get() > 0;
  }

  private void applyOutcome(
      RestoreOutcome outcome, DirectoryRestore parent, List<DirectoryRestore> tops)
      throws IOException {
    for (RestoreOutcome.ReportedDifference difference : outcome.getDifferencesList()) {
      report.accept(
          new Difference(
              Difference.Kind.valueOf(difference.getKind()),
              difference.getPath(),
              difference.getObjectKey()));
    }
    outcome.getUnreferencedObjectsList().stream()
        .map(BucketContents::toSummary)
        .forEach(bucket::addUnreferenced);
    if (outcome.getHasLostFile()) {
      parent.getTarget().recordRemoval();
    }
    Set<String> createdNames = Set.copyOf(outcome.getCreatedNamesList());
    for (DirectoryRestore top : tops) {
      parent.recordWorkerRestore(top, createdNames.contains(top.getSlot().getName()));
    }
  }

  /** Must follow every page of a directory. */
  void restoreOwnedKeys(BackupSegment segment) throws IOException {
    var task =
        OwnedKeyRestore.newBuilder()
            .setSegment(segment)
            .setCutoffEpochSecond(dates.getCutoffEpochSecond());
    BackupWorker.parseOutcome(workers.runTask(BackupTask.newBuilder().setRestoreOwnedKeys(task)))
        .getUnreferencedKeysList()
        .forEach(bucket::addOwnedKey);
  }
}
