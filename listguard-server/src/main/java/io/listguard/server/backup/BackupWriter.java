package io.listguard.server.backup;

import com.google.common.io.FileBackedOutputStream;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupPageRequest;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.HistoryRules;
import io.listguard.protocol.wire.PendingImports;
import io.listguard.protocol.wire.RowCursor;
import io.listguard.protocol.wire.RowPage;
import io.listguard.protocol.wire.SegmentOptions;
import io.listguard.protocol.wire.SubtreeBackup;
import io.listguard.protocol.wire.TreeSnapshot;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.reconciler.BackupRows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the namespace at one timestamp as a gzip stream of length-delimited records: a header, the
 * pages of directories, and pages of the reconciler's rows. The nodes' workers write the settled
 * subtrees and the ownership rows as segments, to which pages refer.
 *
 * <p>Invariant: the backup names every file that is not at its natural key, because the reconciler
 * may move its object anywhere. A merged directory that has left its backing prefix has no entries
 * for such files yet, so its last pages have what its hold adopts.
 *
 * <p>A new directory may still hide earlier direct writes. The last pages name the objects that its
 * import has added.
 *
 * <p>Retained tombstones have no history, so they are also read before the timestamp is taken.
 */
public final class BackupWriter {
  private static final int ENTRIES_PER_PROGRESS_REPORT = 1_000_000;
  private static final int MAX_BUFFERED_BYTES = 16 << 20;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A hold that cannot run, as in a cluster that was replaced, must not prevent a backup. */
  private static final long MAX_POLL_COUNT = Duration.ofHours(1).dividedBy(POLL_INTERVAL);

  /**
   * A directory that is being read.
   *
   * @param backed as {@link RestoredDirectory#isBacked}
   * @param segmented whether its subtrees may be in segments
   * @param slotNames the names that have a slot at the timestamp, if adoptions will be added
   * @param subdirectories those of its pages so far, if it is segmented
   */
  private record Directory(
      String prefix,
      String backingPrefix,
      boolean backed,
      boolean segmented,
      Set<String> slotNames,
      List<BackupSlot> subdirectories) {
    Directory resolveChild(String name, DirectoryEntry child, boolean childSegmented) {
      String childPrefix = prefix + name + "/";
      return new Directory(
          childPrefix,
          child.getBackingPrefix(),
          backed && child.getBackingPrefix().equals(childPrefix) && !hasLeftPrefix(child),
          childSegmented,
          new HashSet<>(),
          new ArrayList<>());
    }
  }

  /**
   * How a backup gets its segments.
   *
   * @param base the segments of an earlier backup in the bucket
   */
  record Segments(SegmentOptions options, SegmentCatalog base) {}

  private final BackupConnection connection;
  private final OutputStream output;
  private final WorkerPool workers;
  private final SegmentDispatcher subtreeSegments;
  private final SegmentDispatcher ownedKeySegments;
  private final Queue<TaskRunner.Task> adoptionTasks = new ConcurrentLinkedQueue<>();
  private final Set<Long> importingIds = new HashSet<>();
  private final Map<Long, String> importingPrefixesById = new ConcurrentHashMap<>();
  private final AtomicLong pollCount = new AtomicLong();
  private final AtomicLong entryCount = new AtomicLong();
  private volatile HistoryRules historyRules = HistoryRules.getDefaultInstance();

  private BackupWriter(
      BackupConnection connection,
      OutputStream output,
      WorkerPool workers,
      Segments subtrees,
      Segments ownedKeys) {
    this.connection = connection;
    this.output = output;
    this.workers = workers;
    subtreeSegments =
        new SegmentDispatcher(workers, subtrees.options(), subtrees.base(), this::writePage);
    ownedKeySegments =
        new SegmentDispatcher(workers, ownedKeys.options(), ownedKeys.base(), this::writePage);
  }

  /** Writes a file that has its segments inside it, and returns the number of entries. */
  @CanIgnoreReturnValue
  public static long writeBackup(BackupConnection connection, Path file) throws IOException {
    try (OutputStream output = Files.newOutputStream(file)) {
      return writeBackup(connection, output, /* base= */ null);
    }
  }

  /**
   * Closes {@code destination}, and returns the number of entries. With a {@code base}, which may
   * be empty, the segments are objects in the bucket.
   */
  static long writeBackup(
      BackupConnection connection, OutputStream destination, @Nullable SegmentCatalog base)
      throws IOException {
    var earlierPages = new FileBackedOutputStream(MAX_BUFFERED_BYTES);
    try (var output = new ConcurrentGzipStream(destination)) {
      var workers = WorkerPool.openForBackup(connection);
      SegmentOptions options =
          SegmentOptions.newBuilder()
              .setInBucket(base != null)
              .setMaxEntryCount(connection.getMaxSegmentEntryCount())
              .build();
      var ownedKeys = new Segments(options, base == null ? new SegmentCatalog() : base);
      Segments subtrees =
          base == null
              ? ownedKeys
              : new Segments(
                  options.toBuilder().setBaseIsRecent(true).build(),
                  SegmentPrefill.writeSegments(connection, workers, options, base));

      BackupHeader earlierHeader = beginBackup(connection);
      long earlierTimestamp = earlierHeader.getTimestamp();
      try (var compressed = new ConcurrentGzipStream(earlierPages)) {
        new BackupWriter(connection, compressed, workers, subtrees, ownedKeys)
            .copyRows(
                BackupPageRequest.newBuilder()
                    .setTimestamp(earlierTimestamp)
                    .setCursor(BackupRows.RETAINED_CURSOR)
                    .build(),
                earlierHeader.getPartitionCount());
      }

      // The imports have no history either.
      var writer = new BackupWriter(connection, output, workers, subtrees, ownedKeys);
      writer.importingIds.addAll(writer.listPendingImports().getDirectoryIdsList());
      BackupHeader header = beginBackup(connection);
      writer.importingIds.addAll(writer.listPendingImports().getDirectoryIdsList());
      header.toBuilder()
          .setFormatVersion(BackupReader.FORMAT_VERSION)
          .build()
          .writeDelimitedTo(output);
      try (var input =
          new GZIPInputStream(
              earlierPages.asByteSource().openStream(), BackupReader.BUFFER_BYTES)) {
        input.transferTo(output);
      }
      writer.writePages(header, earlierTimestamp);
      writer.writeImportedObjects();
      var snapshots = new SnapshotBackup(connection, writer::writePage);
      for (TreeSnapshot snapshot : writer.historyRules.getSnapshotsList()) {
        snapshots.writeSnapshot(snapshot);
      }
      return writer.entryCount.get();
    } finally {
      earlierPages.reset();
    }
  }

  /** Stays true after a rename back, because the first rename's tombstone covers that prefix. */
  static boolean hasLeftPrefix(DirectoryEntry directory) {
    return directory.getCutoffEpochSecond() != StoreRecords.NO_CUTOFF;
  }

  static BackupHeader beginBackup(BackupConnection connection) throws IOException {
    return connection.sendRequest(BackupRequest.newBuilder().setBeginBackup(true)).getHeader();
  }

  private void writePages(BackupHeader header, long earlierScanTimestamp) throws IOException {
    var first = BackupPageRequest.newBuilder().setTimestamp(header.getTimestamp()).build();
    var tasks = TaskRunner.withWorkers(connection.getExecutor(), workers);
    var root =
        new Directory(
            "", "", /* backed= */ true, /* segmented= */ true, Set.of(), new ArrayList<>());
    tasks.startTask(
        () -> copySlots(first.toBuilder().setDirectoryId(DirectoryIds.ROOT).build(), root));
    tasks.startTask(() -> copyRetainedEntries(first));
    tasks.awaitTasks();
    // Until its hold has run, the objects of a deleted directory have no ownership rows either.
    readPage(first.toBuilder().setHoldEpochSecond(header.getCutoffEpochSecond()).build());
    for (TaskRunner.Task task : adoptionTasks) {
      tasks.startTask(task);
    }
    tasks.awaitTasks();
    copyRows(
        first.toBuilder()
            .setCursor(RowCursor.getDefaultInstance())
            .setEarlierScanTimestamp(earlierScanTimestamp)
            .build(),
        header.getPartitionCount());
  }

  /** Writes no page if nothing is retained. */
  private List<TaskRunner.Task> copyRetainedEntries(BackupPageRequest first) throws IOException {
    BackupPageRequest request = createRequest(first, DirectoryIds.HISTORY, "");
    return readPage(request).getSlotsCount() == 0
        ? List.of()
        : copySlots(
            request,
            new Directory(
                NamespacePath.HISTORY.toPrefix(),
                "",
                /* backed= */ false,
                /* segmented= */ false,
                Set.of(),
                new ArrayList<>()));
  }

  private PendingImports listPendingImports() throws IOException {
    return readPage(BackupPageRequest.newBuilder().setListImports(true).build())
        .getPendingImports();
  }

  private void writeImportedObjects() throws IOException {
    if (importingPrefixesById.isEmpty()) {
      return;
    }
    PendingImports imports = listPendingImports();
    while (imports.getDirectoryIdsList().stream().anyMatch(importingPrefixesById::containsKey)
        && pollCount.get() < MAX_POLL_COUNT) {
      waitForImports();
      imports = listPendingImports();
    }

    var first = BackupPageRequest.newBuilder().setTimestamp(imports.getTimestamp()).build();
    var tasks = new TaskRunner(connection.getExecutor());
    for (Map.Entry<Long, String> directory : importingPrefixesById.entrySet()) {
      tasks.startTask(
          () ->
              copyImportedObjects(
                  createRequest(first, directory.getKey(), ""), directory.getValue()));
    }
    tasks.awaitTasks();
  }

  /** {@code prefix} is that of the directory at the backup's timestamp. */
  private List<TaskRunner.Task> copyImportedObjects(BackupPageRequest request, String prefix)
      throws IOException {
    BackupPage page = readPage(request);
    var objects = RowPage.newBuilder();
    List<TaskRunner.Task> next = new ArrayList<>();
    for (BackupSlot slot : page.getSlotsList()) {
      String key = prefix + slot.getName();
      FileEntry file = slot.getEntry().getFile();
      if (slot.getEntry().hasDirectory()) {
        long childId = slot.getEntry().getDirectory().getDirectoryId();
        next.add(() -> copyImportedObjects(createRequest(request, childId, ""), key + "/"));
      } else if (file.getObjectKey().equals(key)) {
        objects.putImportedEtagsByKey(key, file.getEtag());
      }
    }
    if (objects.getImportedEtagsByKeyCount() > 0) {
      writePage(BackupPage.newBuilder().setRows(objects).build());
    }
    if (page.hasNextRequest()) {
      next.add(() -> copyImportedObjects(page.getNextRequest(), prefix));
    }
    return next;
  }

  private BackupPage readPage(BackupPageRequest request) throws IOException {
    while (true) {
      var attempt = request.toBuilder().setIgnoreHolds(pollCount.get() >= MAX_POLL_COUNT);
      BackupPage page =
          connection.sendRequest(BackupRequest.newBuilder().setReadPage(attempt)).getPage();
      if (!page.getHeld()) {
        return page;
      }
      waitForImports();
    }
  }

  private void waitForImports() throws IOException {
    long count = pollCount.incrementAndGet();
    if (count == 1) {
      connection.reportProgress("Waiting for the import of new, renamed or deleted directories");
    } else if (count == MAX_POLL_COUNT) {
      connection.reportProgress(
          "That import has not ended, so a restore may hide files of those directories, or put them in lost+found. Check `listguard status`, and repeat the backup");
    }
    connection.sleep(POLL_INTERVAL);
  }

  /** Reads one table at a time, in the nodes' order, from all partitions concurrently. */
  private void copyRows(BackupPageRequest first, int partitionCount) throws IOException {
    var tasks = TaskRunner.withWorkers(connection.getExecutor(), workers);
    var nextTable = new AtomicReference<@Nullable BackupPageRequest>(first);
    for (BackupPageRequest table; (table = nextTable.getAndSet(null)) != null; ) {
      int tableIndex = table.getCursor().getTableIndex();
      for (int partition = 0; partition < partitionCount; partition++) {
        RowCursor start = table.getCursor().toBuilder().setPartition(partition).build();
        if (tableIndex == BackupRows.OWNED_TABLE_INDEX) {
          tasks.startTask(ownedKeySegments.createOwnedKeyTask(start));
          nextTable.set(
              table.toBuilder()
                  .setCursor(RowCursor.newBuilder().setTableIndex(tableIndex + 1))
                  .build());
          continue;
        }
        BackupPageRequest request = table.toBuilder().setCursor(start).build();
        boolean isLast = partition + 1 >= partitionCount;
        tasks.startTask(
            () -> {
              BackupPageRequest next = copyPartitionRows(request, isLast);
              if (isLast) {
                nextTable.set(next);
              }
              return List.of();
            });
      }
      tasks.awaitTasks();
    }
  }

  /**
   * Returns the request that follows the rows of {@code first}'s partition, or with {@code
   * toTableEnd} those of its table.
   */
  private @Nullable BackupPageRequest copyPartitionRows(BackupPageRequest first, boolean toTableEnd)
      throws IOException {
    for (BackupPageRequest request = first; ; ) {
      BackupPage page = readPage(request);
      writePage(page);
      if (page.getRows().hasHistoryRules()) {
        historyRules = page.getRows().getHistoryRules();
      }
      if (!page.hasNextRequest()) {
        return null;
      }
      request = page.getNextRequest();
      RowCursor cursor = request.getCursor();
      if (cursor.getTableIndex() != first.getCursor().getTableIndex()
          || (!toTableEnd && cursor.getPartition() != first.getCursor().getPartition())) {
        return request;
      }
    }
  }

  private List<TaskRunner.Task> copySlots(BackupPageRequest request, Directory directory)
      throws IOException {
    BackupPage page = readPage(request);
    if (importingIds.contains(request.getDirectoryId())) {
      importingPrefixesById.put(request.getDirectoryId(), directory.prefix());
    }
    BackupPage.Builder written = page.toBuilder();
    boolean adopted = !request.getAdoptedPrefix().isEmpty();
    if (adopted) {
      written.clearSlots();
      page.getSlotsList().stream()
          .filter(slot -> !directory.slotNames().contains(slot.getName()))
          .forEach(written::addSlots);
    } else if (page.getMerged() && !directory.backed()) {
      page.getSlotsList().forEach(slot -> directory.slotNames().add(slot.getName()));
      if (!page.hasNextRequest()) {
        BackupPageRequest adoptions =
            createRequest(request, request.getDirectoryId(), directory.backingPrefix());
        written.setNextRequest(adoptions);
        adoptionTasks.add(() -> copySlots(adoptions, directory));
      }
    }
    writePage(written.build());

    // A restore compares a segment's parent first, so no page of that may follow the segment.
    boolean allowsSegments =
        directory.segmented() && !adopted && !importingIds.contains(request.getDirectoryId());
    boolean delegates = allowsSegments && (!page.getMerged() || directory.backed());
    Function<BackupSlot, TaskRunner.Task> descend =
        slot -> {
          DirectoryEntry child = slot.getEntry().getDirectory();
          BackupPageRequest first =
              createRequest(
                  request, child.getDirectoryId(), adopted ? child.getBackingPrefix() : "");
          return () ->
              copySlots(first, directory.resolveChild(slot.getName(), child, allowsSegments));
        };
    List<TaskRunner.Task> next = new ArrayList<>();
    for (BackupSlot slot : written.getSlotsList()) {
      if (slot.getEntry().hasDirectory() && delegates) {
        directory.subdirectories().add(slot);
      } else if (slot.getEntry().hasDirectory()) {
        next.add(descend.apply(slot));
      }
    }
    if (delegates && !page.hasNextRequest()) {
      SubtreeBackup template =
          SubtreeBackup.newBuilder()
              .setTimestamp(request.getTimestamp())
              .setPrefix(directory.prefix())
              .addAllImportingDirectoryIds(importingIds)
              .build();
      next.addAll(
          subtreeSegments.createSubtreeTasks(
              new SegmentDispatcher.Parent(request.getDirectoryId(), template, descend),
              directory.subdirectories()));
    }
    // The last task runs first, so a reader has few incomplete directories in memory.
    if (page.hasNextRequest()) {
      next.add(() -> copySlots(page.getNextRequest(), directory));
    }
    return next;
  }

  private static BackupPageRequest createRequest(
      BackupPageRequest previous, long directoryId, String adoptedPrefix) {
    return BackupPageRequest.newBuilder()
        .setTimestamp(previous.getTimestamp())
        .setDirectoryId(directoryId)
        .setAdoptedPrefix(adoptedPrefix)
        .build();
  }

  /** Calls {@code output} once, because other threads write their pages meanwhile. */
  private void writePage(BackupPage page) throws IOException {
    var record = new ByteArrayOutputStream(page.getSerializedSize() + Long.BYTES);
    page.writeDelimitedTo(record);
    record.writeTo(output);
    long addedCount =
        page.getSegment().getSubtrees().getEntryCount()
            + page.getSlotsList().stream().filter(BackupSlot::hasEntry).count();
    long count = entryCount.addAndGet(addedCount);
    if (count % ENTRIES_PER_PROGRESS_REPORT < addedCount) {
      connection.reportProgress("Read " + count + " entries");
    }
  }
}
