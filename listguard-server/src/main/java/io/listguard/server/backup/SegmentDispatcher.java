package io.listguard.server.backup;

import com.google.common.collect.Iterables;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupSegment;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.BackupTask;
import io.listguard.protocol.wire.BackupTaskResult;
import io.listguard.protocol.wire.OwnedKeyBackup;
import io.listguard.protocol.wire.RowCursor;
import io.listguard.protocol.wire.RowPage;
import io.listguard.protocol.wire.SegmentOptions;
import io.listguard.protocol.wire.SubtreeBackup;
import io.listguard.protocol.wire.SubtreeIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Divides a backup's subtrees and ownership rows into tasks for the workers, and passes on a page
 * for each resulting segment.
 *
 * @param options without a base
 */
record SegmentDispatcher(
    WorkerPool workers,
    SegmentOptions options,
    SegmentCatalog catalog,
    BackupReader.PageVisitor output) {
  private static final int MAX_TOP_DIRECTORY_COUNT = 8192;

  /** Daily partitions would otherwise add a small segment to every later backup. */
  private static final int MAX_SMALL_SEGMENT_COUNT = 8;

  private static final int SMALL_SEGMENT_DIVISOR = 8;

  /**
   * The directory whose subtrees are divided.
   *
   * @param template has the timestamp, the prefix and the importing directories
   * @param refusalHandler returns the task that reads a subdirectory that no segment can have
   */
  record Parent(
      long directoryId,
      SubtreeBackup template,
      Function<BackupSlot, TaskRunner.Task> refusalHandler) {}

  /** Each of {@code subdirectories} ends in one segment, or is passed to the refusal handler. */
  List<TaskRunner.Task> createSubtreeTasks(Parent parent, List<BackupSlot> subdirectories) {
    Map<Long, BackupSlot> remaining = new LinkedHashMap<>();
    List<TaskRunner.Task> tasks = new ArrayList<>();
    for (BackupSlot slot : subdirectories) {
      long id = SubtreeSegmentWriter.getDirectoryId(slot);
      // A worker would read all the directories below it, only to find it too large again.
      if (catalog.countEntriesBelow(id) > options.getMaxEntryCount()) {
        tasks.add(parent.refusalHandler().apply(slot));
      } else {
        remaining.put(id, slot);
      }
    }
    List<BackupSegment> bases =
        remaining.keySet().stream().map(catalog::findSubtrees).filter(Objects::nonNull).toList();
    boolean mergesSmall = bases.stream().filter(this::isSmall).count() > MAX_SMALL_SEGMENT_COUNT;
    for (BackupSegment base : bases) {
      List<Long> topIds = base.getSubtrees().getTopDirectoryIdsList();
      if (!(mergesSmall && isSmall(base)) && remaining.keySet().containsAll(topIds)) {
        List<BackupSlot> tops = topIds.stream().map(remaining::remove).toList();
        tasks.add(() -> writeSubtrees(parent, tops, createOptions(base)));
      }
    }
    for (List<BackupSlot> tops : Iterables.partition(remaining.values(), MAX_TOP_DIRECTORY_COUNT)) {
      tasks.add(() -> writeSubtrees(parent, tops, createOptions(null)));
    }
    return tasks;
  }

  private boolean isSmall(BackupSegment segment) {
    SubtreeIndex index = segment.getSubtrees();
    return index.getEntryCount() + index.getTopDirectoryIdsCount()
            < options.getMaxEntryCount() / SMALL_SEGMENT_DIVISOR
        && index.getTopDirectoryIdsCount() < MAX_TOP_DIRECTORY_COUNT / SMALL_SEGMENT_DIVISOR;
  }

  private SegmentOptions createOptions(@Nullable BackupSegment base) {
    return base == null ? options : options.toBuilder().setBase(base).build();
  }

  private List<TaskRunner.Task> writeSubtrees(
      Parent parent, List<BackupSlot> tops, SegmentOptions taskOptions) throws IOException {
    SubtreeBackup.Builder work =
        parent.template().toBuilder().setOptions(taskOptions).addAllTopDirectories(tops);
    BackupTaskResult result = workers.runTask(BackupTask.newBuilder().setWriteSubtrees(work));
    if (result.hasSegment()) {
      output.visitPage(
          BackupPage.newBuilder()
              .setDirectoryId(parent.directoryId())
              .setSegment(result.getSegment())
              .build());
    }
    Set<Long> writtenIds = Set.copyOf(result.getSegment().getSubtrees().getTopDirectoryIdsList());
    Set<Long> refusedIds = Set.copyOf(result.getRefusedDirectoryIdsList());
    List<TaskRunner.Task> tasks = new ArrayList<>();
    List<BackupSlot> postponed = new ArrayList<>();
    long postponedEntryCount = 0;
    for (int i = 0; i < tops.size(); i++) {
      long id = SubtreeSegmentWriter.getDirectoryId(tops.get(i));
      if (refusedIds.contains(id)) {
        tasks.add(parent.refusalHandler().apply(tops.get(i)));
      } else if (!writtenIds.contains(id)) {
        postponedEntryCount += result.getEntryCounts(i);
        if (postponed.isEmpty() || postponedEntryCount > options.getMaxEntryCount()) {
          List<BackupSlot> run = new ArrayList<>();
          tasks.add(() -> writeSubtrees(parent, run, options));
          postponed = run;
          postponedEntryCount = result.getEntryCounts(i);
        }
        postponed.add(tops.get(i));
      }
    }
    return tasks;
  }

  /** Returns the task that writes a partition's ownership rows from {@code start} on. */
  TaskRunner.Task createOwnedKeyTask(RowCursor start) {
    return () -> {
      var work =
          OwnedKeyBackup.newBuilder()
              .setOptions(createOptions(catalog.findOwnedKeys(start)))
              .setStartCursor(start);
      BackupSegment segment =
          workers.runTask(BackupTask.newBuilder().setWriteOwnedKeys(work)).getSegment();
      output.visitPage(
          BackupPage.newBuilder()
              .setRows(RowPage.newBuilder().setOwnedKeySegment(segment))
              .build());
      return segment.hasNextCursor()
          ? List.of(createOwnedKeyTask(segment.getNextCursor()))
          : List.of();
    };
  }
}
