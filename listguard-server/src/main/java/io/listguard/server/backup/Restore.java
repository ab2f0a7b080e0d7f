package io.listguard.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupSegment;
import io.listguard.protocol.wire.BackupTask;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.RestoredRows;
import io.listguard.protocol.wire.RetainedKey;
import io.listguard.protocol.wire.RowPage;
import io.listguard.protocol.wire.Takeover;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.reconciler.BackupSupport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Fills a new cluster's index from a backup and from what the bucket holds now. It can be repeated
 * after an interruption, and the cluster serves no client until it has finished.
 *
 * <p>Invariant: no pending delete, copy or claim of the old cluster is restored. An object that no
 * restored file refers to either gets an entry in lost+found or stays unowned at its key, and the
 * reconciler neither deletes nor overwrites an unowned object.
 *
 * <p>This process compares the directories of the file itself. The nodes' workers compare and write
 * its segments.
 */
public final class Restore {
  private static final int DIRECTORIES_PER_PROGRESS_REPORT = 1000;
  private static final int MAX_ORPHAN_NAME_CODE_POINTS = 200;

  /** The same for each attempt, although a later one may find a newer backup. */
  private static final String LATEST_BACKUP_ID = "latest";

  private interface Step {
    void run(DirectoryRestore directory) throws IOException;
  }

  private final RestoreAttempt connection;
  private final BackupHeader header;
  private final Consumer<Difference> report;
  private final BucketContents bucket;
  private final RestoredDirectory rootTarget;
  private final DirectoryRestore root;
  private final TaskRunner tasks;
  private final RetainedObjects retainedObjects;
  private final StagingCopier copier;
  private final String lostAndFoundName;
  private final HistoryRestore history;
  private final AtomicLong directoryCount = new AtomicLong();

  /** Follows the takeover, or has the stand-ins of a dry run. */
  private Restore(
      RestoreAttempt connection,
      Takeover takeover,
      BackupHeader header,
      RetainedObjects retainedObjects,
      Consumer<Difference> report) {
    this.connection = connection;
    this.retainedObjects = retainedObjects;
    this.header = header;
    bucket =
        new BucketContents(connection, header, retainedObjects::listTombstones, Long.MAX_VALUE);
    var movedObjects = new MovedObjectFinder(bucket);
    this.report = report.andThen(movedObjects::addDifference);
    lostAndFoundName =
        "lost+found-"
            + takeover.getOwnershipKey().substring(BackupSupport.OWNERSHIP_PREFIX.length());
    copier = new StagingCopier(connection, takeover, takeover.equals(DryRunConnection.TAKEOVER));
    rootTarget =
        RestoredDirectory.openRoot(
            page ->
                connection
                    .sendRequest(BackupRequest.newBuilder().setWritePage(page))
                    .getDirectoryId(),
            copier);
    root = DirectoryRestore.openRoot(rootTarget, bucket, this.report);
    history =
        new HistoryRestore(
            connection,
            bucket,
            rootTarget.openHistory(),
            "/" + lostAndFoundName,
            movedObjects,
            copier,
            report);
    tasks = new TaskRunner(connection.getExecutor());
  }

  /** Changes nothing if {@code file} is damaged. {@code report} must be thread-safe. */
  public static void restoreBackup(
      BackupConnection connection, Path file, Consumer<Difference> report) throws IOException {
    restoreBackup(connection, file, /* dryRun= */ false, report);
  }

  /** A dry run reports the differences from the bucket as it is, and changes nothing. */
  public static void restoreBackup(
      BackupConnection connection, Path file, boolean dryRun, Consumer<Difference> report)
      throws IOException {
    BackupHeader header = BackupReader.verifyFile(file);
    var attempt =
        new RestoreAttempt(dryRun ? DryRunConnection.open(connection, header) : connection);
    verifySegments(attempt, file);
    Takeover takeover = dryRun ? DryRunConnection.TAKEOVER : attempt.takeOverBucket(header);
    restoreVerifiedFile(attempt, takeover, header, file, report);
  }

  /**
   * Restores the newest backup in the bucket. A listing can omit it for a lag bound, and the old
   * cluster can finish one until it stops, so the choice is made again after the takeover's wait.
   */
  public static void restoreLatest(BackupConnection connection, Consumer<Difference> report)
      throws IOException {
    var backups = new BucketBackups(connection);
    var attempt = new RestoreAttempt(connection);
    Path file = Files.createTempFile("listguard-", ".backup");
    try {
      String listedName = backups.findLatestName();
      BackupHeader header = downloadAndVerify(attempt, listedName, file);
      Takeover takeover = attempt.takeOverBucket(LATEST_BACKUP_ID, header.getIncarnation());
      String latestName = backups.findLatestName();
      if (!latestName.equals(listedName)) {
        header = downloadAndVerify(attempt, latestName, file);
        DryRunConnection.checkBackupIncarnation(connection, header.getIncarnation());
      }
      restoreVerifiedFile(attempt, takeover, header, file, report);
    } finally {
      Files.delete(file);
    }
  }

  private static BackupHeader downloadAndVerify(BackupConnection cluster, String name, Path file)
      throws IOException {
    new BucketBackups(cluster).downloadFile(name, file);
    BackupHeader header = BackupReader.verifyFile(file);
    verifySegments(cluster, file);
    return header;
  }

  private static void restoreVerifiedFile(
      RestoreAttempt attempt,
      Takeover takeover,
      BackupHeader header,
      Path file,
      Consumer<Difference> report)
      throws IOException {
    attempt.endEarlierWork(takeover, keys -> selectPendingKeys(file, keys));
    try (var retainedObjects = new RetainedObjects()) {
      new Restore(attempt, takeover, header, retainedObjects, report).restoreFile(file);
    }
  }

  /** The file's checksum covers the segments that are inside it. */
  private static void verifySegments(BackupConnection cluster, Path file) throws IOException {
    List<BackupSegment> segments = new ArrayList<>();
    BackupReader.readFile(
        file,
        page ->
            SegmentStore.findSegment(page)
                .filter(BackupSegment::hasObjectKey)
                .ifPresent(segment -> segments.add(segment.toBuilder().clearSubtrees().build())));
    if (segments.isEmpty()) {
      return;
    }
    var workers = WorkerPool.openForRestore(cluster);
    var verifications = TaskRunner.withWorkers(cluster.getExecutor(), workers);
    for (BackupSegment segment : segments) {
      verifications.startTask(
          () -> {
            workers.runTask(BackupTask.newBuilder().setVerifySegment(segment));
            return List.of();
          });
    }
    verifications.awaitTasks();
    cluster.reportProgress("Verified " + segments.size() + " segments");
  }

  private void restoreFile(Path file) throws IOException {
    var workers = WorkerPool.openForRestore(connection);
    var segments =
        new SegmentRestorer(connection, workers, header, bucket, retainedObjects, report);
    var segmentTasks = TaskRunner.withWorkers(connection.getExecutor(), workers);
    restoreRetainedTombstones(file);
    comparePages(file, segments, segmentTasks);
    finishDirectories();
    findShadowedObjects(bucket.getUncomparedPrefixes());
    restoreOwnedKeys(file, segments, segmentTasks);
    history.restoreSnapshots(file);
    finishRestore();
  }

  /** Leaves the root merged with the bucket, and gives staging and shadowed objects entries. */
  public static void recoverFromBucket(BackupConnection connection, Consumer<Difference> report)
      throws IOException {
    recoverFromBucket(connection, /* dryRun= */ false, report);
  }

  public static void recoverFromBucket(
      BackupConnection connection, boolean dryRun, Consumer<Difference> report) throws IOException {
    var header = BackupHeader.newBuilder().setCutoffEpochSecond(Long.MAX_VALUE).build();
    var attempt =
        new RestoreAttempt(dryRun ? DryRunConnection.open(connection, header) : connection);
    Takeover takeover = dryRun ? DryRunConnection.TAKEOVER : attempt.takeOverBucket(header);
    attempt.endEarlierWork(takeover, keys -> Set.of());
    try (var retainedObjects = new RetainedObjects()) {
      var restore = new Restore(attempt, takeover, header, retainedObjects, report);
      restore.finishDirectories();
      restore.findShadowedObjects(Set.of(""));
      restore.finishRestore();
    }
  }

  /** Returns those of {@code keys} that are the natural keys of files with another object. */
  private static Set<String> selectPendingKeys(Path file, Set<String> keys) throws IOException {
    Set<String> selected = new HashSet<>();
    PendingFiles.visitFiles(
        file,
        (key, unused) -> {
          if (keys.contains(key)) {
            selected.add(key);
          }
        });
    return selected;
  }

  private void restoreOwnedKeys(Path file, SegmentRestorer segments, TaskRunner segmentTasks)
      throws IOException {
    BackupReader.readFile(
        file,
        page -> {
          List<String> keys = page.getRows().getOwnedKeysList();
          keys.forEach(bucket::addOwnedKey);
          page.getRows().getOwnedSecondsByKeyMap().forEach(bucket::addOwnedSecond);
          if (!keys.isEmpty()) {
            startRowTask(page.getRows());
          }
          if (page.getRows().hasOwnedKeySegment()) {
            segmentTasks.startTask(
                () -> {
                  segments.restoreOwnedKeys(page.getRows().getOwnedKeySegment());
                  return List.of();
                });
          }
        });
    tasks.awaitTasks();
    segmentTasks.awaitTasks();
  }

  private void restoreRetainedTombstones(Path file) throws IOException {
    BackupReader.readFile(
        file,
        page -> {
          bucket.addRows(page);
          history.addPage(page);
          List<RetainedKey> keys = page.getRows().getRetainedKeysList();
          if (keys.isEmpty()) {
            return;
          }
          // The backup's second scan can repeat a row, whose later value must be written last.
          if (retainedObjects.addTombstones(keys)
              || keys.stream().anyMatch(RetainedKey::getPrefix)) {
            tasks.awaitTasks();
          }
          startRowTask(page.getRows());
        });
    tasks.awaitTasks();
    connection.advancePhase();
    BackupReader.readFile(
        file,
        page -> {
          // This pass follows all rows, and precedes every comparison.
          page.getSlotsList()
              .forEach(slot -> bucket.recordBackedUpFile(slot.getEntry().getFile().getObjectKey()));
          List<RetainedKey> keys =
              page.getRows().getRetainedKeysList().stream().filter(bucket::followsPrunes).toList();
          if (!keys.isEmpty()) {
            sendRows(
                RowPage.newBuilder().addAllRetainedKeys(keys).build(), /* followsPrunes= */ true);
          }
        });
    connection.advancePhase();
  }

  private void startRowTask(RowPage page) throws IOException {
    tasks.startTask(
        () -> {
          sendRows(page, /* followsPrunes= */ false);
          return List.of();
        });
  }

  private void sendRows(RowPage page, boolean followsPrunes) throws IOException {
    var rows =
        RestoredRows.newBuilder()
            .setPage(page)
            .setFollowsPrunes(followsPrunes)
            .setCutoffEpochSecond(header.getCutoffEpochSecond());
    connection.sendRequest(BackupRequest.newBuilder().setRestoreRows(rows));
  }

  private void comparePages(Path file, SegmentRestorer segments, TaskRunner segmentTasks)
      throws IOException {
    Map<Long, DirectoryRestore> incomplete = new HashMap<>(Map.of(DirectoryIds.ROOT, root));
    BackupReader.readFile(
        file,
        page -> {
          if (page.hasSegment()) {
            List<DirectoryRestore> tops = new ArrayList<>();
            for (long id : page.getSegment().getSubtrees().getTopDirectoryIdsList()) {
              tops.add(takeDirectory(incomplete, id, file));
            }
            segmentTasks.startTask(() -> restoreSubtrees(segments, page.getSegment(), tops));
          } else if (!page.hasRows() && !history.containsPage(page)) {
            DirectoryRestore directory = takeDirectory(incomplete, page.getDirectoryId(), file);
            directory.addPage(page, incomplete::put);
            if (page.hasNextRequest()) {
              incomplete.put(page.getDirectoryId(), directory);
            } else {
              tasks.startTask(createComparison(directory));
            }
          }
        });
    tasks.awaitTasks();
    segmentTasks.awaitTasks();
    // A worker that was given up may still run.
    connection.advancePhase();
    if (!incomplete.isEmpty()) {
      throw new IOException(file + " lacks pages of " + incomplete.size() + " directories");
    }
  }

  private static DirectoryRestore takeDirectory(
      Map<Long, DirectoryRestore> incomplete, long directoryId, Path file) throws IOException {
    DirectoryRestore directory = incomplete.remove(directoryId);
    if (directory == null) {
      throw new IOException(file + " has no entry for directory " + directoryId);
    }
    return directory;
  }

  /** The parent's own task reports its failure. */
  private List<TaskRunner.Task> restoreSubtrees(
      SegmentRestorer segments, BackupSegment segment, List<DirectoryRestore> tops)
      throws IOException {
    DirectoryRestore parent = tops.get(0).getParent();
    return parent.awaitComparison()
        ? segments.restoreSubtrees(segment, parent, tops, this::countDirectories).stream()
            .map(this::createComparison)
            .toList()
        : List.of();
  }

  private TaskRunner.Task createComparison(DirectoryRestore directory) {
    return () -> {
      List<DirectoryRestore> discovered = directory.compareWithBucket();
      countDirectories(1);
      return discovered.stream().map(this::createComparison).toList();
    };
  }

  private void countDirectories(long addedCount) {
    long count = directoryCount.addAndGet(addedCount);
    if (count % DIRECTORIES_PER_PROGRESS_REPORT < addedCount) {
      connection.reportProgress("Compared " + count + " directories with the bucket");
    }
  }

  private void findShadowedObjects(Set<String> prefixes) throws IOException {
    for (String prefix : prefixes) {
      tasks.startTask(createScan(prefix));
    }
    tasks.awaitTasks();
  }

  private TaskRunner.Task createScan(String prefix) {
    return () -> {
      List<String> children = new ShadowedObjectScanner(bucket).scanLevel(prefix);
      countDirectories(1);
      return children.stream().map(this::createScan).toList();
    };
  }

  private void finishDirectories() throws IOException {
    List<ObjectSummary> staged = bucket.listObjects(BackupSupport.STAGING_PREFIX);
    Set<String> redundantKeys = copier.findRedundantCopies(staged);
    rootTarget.releaseObjects(redundantKeys);
    bucket.addStagingObjects(
        Iterables.filter(staged, object -> !redundantKeys.contains(object.key())));
    bucket.addRetainedSources();
    runBottomUp(List.of(root), DirectoryRestore::restoreDisplacedFiles);
    runBottomUp(List.of(root), DirectoryRestore::dropEmptyEntriesIfRemoved);
    runBottomUp(List.of(root), DirectoryRestore::finishDirectory);
    history.restoreEntries();
  }

  private void finishRestore() throws IOException {
    RestoredDirectory lostAndFound =
        rootTarget.resolveChild(lostAndFoundName, Entry.getDefaultInstance());
    copier.startOrphans();
    for (ObjectSummary object : bucket.getUnreferenced()) {
      tasks.startTask(
          () -> {
            keepUnreferenced(object, lostAndFound);
            return List.of();
          });
    }
    tasks.awaitTasks();
    lostAndFound.flushSlots();
    copier.awaitCopies();
    history.sendRows();
    if (header.getModeRules().getRulesCount() > 0) {
      connection.sendRequest(BackupRequest.newBuilder().setRestoreModeRules(header.getModeRules()));
    }
    if (header.getProtectedPaths().getPathsCount() > 0) {
      connection.sendRequest(
          BackupRequest.newBuilder().setRestoreProtectedPaths(header.getProtectedPaths()));
    }
    connection.advancePhase();
    connection.sendRequest(
        BackupRequest.newBuilder().setFinishRestore(true).setFinalTokens(header.getTokens()));
  }

  private void runBottomUp(List<DirectoryRestore> level, Step step) throws IOException {
    if (level.isEmpty()) {
      return;
    }
    runBottomUp(
        level.stream().flatMap(directory -> directory.getSubdirectories().stream()).toList(), step);
    for (DirectoryRestore directory : level) {
      tasks.startTask(
          () -> {
            step.run(directory);
            return List.of();
          });
    }
    tasks.awaitTasks();
  }

  private void keepUnreferenced(ObjectSummary object, RestoredDirectory lostAndFound)
      throws IOException {
    String key = object.key();
    ObjectHead head = bucket.findHead(object).orElse(null);
    if (head == null) {
      return;
    }
    if (!bucket.isMovable(head)) {
      report.accept(new Difference(Difference.Kind.HIDDEN, "/" + key, key));
      return;
    }
    boolean isMarker = key.endsWith("/") || key.endsWith(DirectoryMarkers.LEGACY_SUFFIX);
    String name = createOrphanName(key) + (key.endsWith(DirectoryMarkers.LEGACY_SUFFIX) ? "_" : "");
    if (isMarker) {
      lostAndFound.resolveChild(name, Entry.getDefaultInstance()).adoptMarker(head.summary());
    } else {
      lostAndFound.addFile(name, FileLocator.toOrphan(head));
    }
    String path = "/" + lostAndFound.getPrefix() + name + (isMarker ? "/" : "");
    report.accept(new Difference(Difference.Kind.ORPHANED, path, key));
  }

  /** Returns a hash of {@code key} and the end of {@code key}, so that every attempt agrees. */
  private static String createOrphanName(String key) {
    int keptCount = Math.min(key.codePointCount(0, key.length()), MAX_ORPHAN_NAME_CODE_POINTS);
    String suffix = key.substring(key.offsetByCodePoints(key.length(), -keptCount));
    return Hashing.sha256().hashString(key, UTF_8).toString().substring(0, 16)
        + "-"
        + suffix.replace('/', '_');
  }
}
