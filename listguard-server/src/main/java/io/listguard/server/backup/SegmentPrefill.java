package io.listguard.server.backup;

import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupPageRequest;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.SegmentOptions;
import io.listguard.protocol.wire.SubtreeBackup;
import io.listguard.server.index.format.DirectoryIds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Brings the segments of subtrees up to date before a backup takes its timestamp. It reads the
 * latest state, which needs no history, so the nodes keep theirs only while the backup checks these
 * segments and writes the few that have changed again.
 */
final class SegmentPrefill {
  private static final int SEGMENTS_PER_PROGRESS_REPORT = 100;

  private final BackupConnection connection;
  private final AtomicLong segmentCount = new AtomicLong();
  private final SegmentCatalog written = new SegmentCatalog();
  private final SegmentDispatcher dispatcher;

  /** A directory that is renamed meanwhile can be found again. */
  private final Set<Long> visitedIds = ConcurrentHashMap.newKeySet();

  private SegmentPrefill(
      BackupConnection connection,
      WorkerPool workers,
      SegmentOptions options,
      SegmentCatalog base) {
    this.connection = connection;
    dispatcher = new SegmentDispatcher(workers, options, base, this::addSegment);
  }

  /** Returns segments of which the store shows, or will show, every object. */
  static SegmentCatalog writeSegments(
      BackupConnection connection, WorkerPool workers, SegmentOptions options, SegmentCatalog base)
      throws IOException {
    var prefill = new SegmentPrefill(connection, workers, options, base);
    var tasks = TaskRunner.withWorkers(connection.getExecutor(), workers);
    tasks.startTask(() -> prefill.readDirectory(DirectoryIds.ROOT, ""));
    tasks.awaitTasks();
    return prefill.written;
  }

  private void addSegment(BackupPage page) {
    written.addPage(page);
    long count = segmentCount.incrementAndGet();
    if (count % SEGMENTS_PER_PROGRESS_REPORT == 0) {
      connection.reportProgress("Brought " + count + " segments up to date");
    }
  }

  private List<TaskRunner.Task> readDirectory(long directoryId, String prefix) throws IOException {
    if (!visitedIds.add(directoryId)) {
      return List.of();
    }
    List<BackupSlot> subdirectories = new ArrayList<>();
    var request = BackupPageRequest.newBuilder().setDirectoryId(directoryId).build();
    BackupPage page;
    do {
      page = connection.sendRequest(BackupRequest.newBuilder().setReadPage(request)).getPage();
      page.getSlotsList().stream()
          .filter(slot -> slot.getEntry().hasDirectory())
          .forEach(subdirectories::add);
      request = page.getNextRequest();
    } while (page.hasNextRequest() && !request.getTombstones());
    return dispatcher.createSubtreeTasks(
        new SegmentDispatcher.Parent(
            directoryId,
            SubtreeBackup.newBuilder().setPrefix(prefix).build(),
            slot ->
                () ->
                    readDirectory(
                        SubtreeSegmentWriter.getDirectoryId(slot), prefix + slot.getName() + "/")),
        subdirectories);
  }
}
