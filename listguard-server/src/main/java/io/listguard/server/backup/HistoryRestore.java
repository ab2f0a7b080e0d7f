package io.listguard.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.HistoryRules;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.protocol.wire.RestoredRows;
import io.listguard.protocol.wire.RowPage;
import io.listguard.protocol.wire.TreeSnapshot;
import io.listguard.server.namespace.Position;
import io.listguard.server.namespace.StoreView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Restores the retention rules, and makes each subtree of the bucket's retained objects a removal
 * again. The snapshots follow, since their files may be among those.
 *
 * <p>Invariant: a removal gets its former path only if the bucket has as many files and bytes as
 * the backup recorded for it. Any other is under lost+found, so that no undelete of a table
 * silently returns a part of it.
 */
final class HistoryRestore {
  private static final int ITEMS_PER_REQUEST = 1024;

  private final BackupConnection connection;
  private final BucketContents bucket;
  private final RestoredDirectory root;
  private final Consumer<Difference> report;
  private final String lostAndFoundPath;
  private final Map<String, RemovedItem> backedUpItems = new ConcurrentHashMap<>();
  private final Queue<RemovedItem> restoredItems = new ConcurrentLinkedQueue<>();
  private final BackedUpRemovals backedUpRemovals = new BackedUpRemovals();
  private final MovedObjectFinder movedObjects;
  private final StagingCopier copier;
  private final SnapshotRestore snapshots;
  private HistoryRules rules = HistoryRules.getDefaultInstance();

  HistoryRestore(
      BackupConnection connection,
      BucketContents bucket,
      RestoredDirectory root,
      String lostAndFoundPath,
      MovedObjectFinder movedObjects,
      StagingCopier copier,
      Consumer<Difference> report) {
    this.movedObjects = movedObjects;
    this.copier = copier;
    this.connection = connection;
    this.bucket = bucket;
    this.root = root;
    this.lostAndFoundPath = lostAndFoundPath;
    this.report = report;
    snapshots = new SnapshotRestore(connection);
  }

  /** Must get every page of the backup, in order, before any comparison with the bucket. */
  void addPage(BackupPage page) {
    backedUpRemovals.addPage(page, bucket::addSourceKey);
    addRows(page.getRows());
  }

  boolean containsPage(BackupPage page) {
    return backedUpRemovals.containsPage(page);
  }

  private void addRows(RowPage page) {
    page.getRemovedItemsList().forEach(item -> backedUpItems.put(item.getName(), item));
    if (page.hasCompleteSnapshot()) {
      snapshots.addSnapshot(page.getCompleteSnapshot());
    }
    if (page.hasHistoryRules()) {
      rules = page.getHistoryRules();
    }
  }

  /** Must follow every decision about the namespace's files, which may have retained objects. */
  void restoreEntries() throws IOException {
    BucketContents.Level level = bucket.listLevel(root.getPrefix());
    var tasks = new TaskRunner(connection.getExecutor());
    BackedUpRemovals.Directory backedUp = backedUpRemovals.getRoot();
    for (String name : listDirectoryNames(level, backedUp)) {
      tasks.startTask(
          () -> {
            restoreRemovedDirectory(name, backedUp.findSubdirectory(name));
            return List.of();
          });
    }
    tasks.awaitTasks();
    for (String name : listFileNames(level, backedUp)) {
      var item = RemovedItem.newBuilder().setName(name);
      restoreFile(root, name, level.objects().get(name), backedUp, item);
      if (item.getFileCount() > 0) {
        addItem(item);
      }
    }
    root.flushSlots();
  }

  private static Set<String> listDirectoryNames(
      BucketContents.Level level, BackedUpRemovals.@Nullable Directory backedUp) {
    return Sets.union(
        level.directoryNames(), backedUp == null ? Set.of() : backedUp.subdirectories.keySet());
  }

  private static Set<String> listFileNames(
      BucketContents.Level level, BackedUpRemovals.@Nullable Directory backedUp) {
    return Sets.union(
        level.objects().keySet(), backedUp == null ? Set.of() : backedUp.pendingFiles.keySet());
  }

  private void restoreRemovedDirectory(String name, BackedUpRemovals.@Nullable Directory backedUp)
      throws IOException {
    var item = RemovedItem.newBuilder().setName(name).setDirectory(true).setByteCount(0);
    RestoredDirectory directory = root.resolveChild(name, Entry.getDefaultInstance());
    List<RestoredDirectory> emptyDirectories = new ArrayList<>();
    restoreDirectory(directory, backedUp, item, emptyDirectories);
    if (backedUp != null) {
      // The row has no totals until a sweep has measured it.
      backedUpItems.computeIfPresent(
          name,
          (unused, row) ->
              row.toBuilder()
                  .setByteCount(backedUp.countBytes())
                  .setFileCount(backedUp.countFiles())
                  .build());
      // They may have had no marker yet. A removal that has lost a file may have expired.
      if (item.getFileCount() == backedUp.countFiles()) {
        for (RestoredDirectory empty : emptyDirectories) {
          empty.createIfAbsent();
        }
      }
    }
    if (directory.isCreated()) {
      addItem(item);
    }
  }

  /** Follows {@link #restoreEntries} and the ownership rows, and precedes lost+found. */
  void restoreSnapshots(Path file) throws IOException {
    if (snapshots.hasSnapshots()) {
      snapshots.addPendingFiles(file);
      List<Entry> missingFiles = snapshots.restoreSnapshots(file);
      if (!missingFiles.isEmpty() && retainCopies(movedObjects.findObjects(missingFiles))) {
        snapshots.restoreSnapshots(file);
      }
    }
    for (TreeSnapshot lost : snapshots.listSnapshots(/* lost= */ true)) {
      String path = NamespacePath.parse(lost.getPath()).resolveSnapshot(lost.getName()) + "/";
      report.accept(new Difference(Difference.Kind.REMOVED, path, ""));
    }
  }

  /**
   * Copies the objects of snapshots' files into one removal, and returns whether it has any. The
   * originals may have no entry, or one that no snapshot tracks.
   */
  private boolean retainCopies(Map<Entry, ObjectSummary> objectsByFile) throws IOException {
    String name = createName("");
    RestoredDirectory directory = root.resolveChild(name, Entry.getDefaultInstance());
    var item = RemovedItem.newBuilder().setName(name).setDirectory(true).setByteCount(0);
    var tasks = new TaskRunner(connection.getExecutor());
    for (Map.Entry<Entry, ObjectSummary> moved : objectsByFile.entrySet()) {
      tasks.startTask(
          () -> {
            Entry copy = copyObject(moved.getValue(), moved.getKey().getFile());
            if (copy != null) {
              FileEntry file = copy.getFile();
              addFile(directory, createName(file.getObjectKey()), copy, item);
            }
            return List.of();
          });
    }
    tasks.awaitTasks();
    directory.flushSlots();
    if (directory.isCreated()) {
      addItem(item);
    }
    return directory.isCreated();
  }

  /**
   * Returns a copy with the ETag of {@code file}. A failure loses its snapshots, not the restore.
   */
  private @Nullable Entry copyObject(ObjectSummary listed, FileEntry file) throws IOException {
    ObjectHead head = bucket.findHead(listed).orElse(null);
    if (head == null || !head.summary().etag().equals(listed.etag())) {
      return null;
    }
    Entry.Builder copy;
    try {
      copy = copier.duplicateFile(FileLocator.toOrphan(head)).toBuilder();
    } catch (IOException e) {
      connection.reportProgress(
          "Cannot copy '"
              + listed.key()
              + "' for a snapshot: "
              + Throwables.getRootCause(e).getMessage());
      return null;
    }
    copy.getFileBuilder()
        .setObjectEtag(StoreView.getObjectEtag(copy.getFile()))
        .setEtag(file.getEtag());
    return copy.build();
  }

  /** The name is the same in each attempt, and differs from those of other restores. */
  private String createName(String objectKey) {
    return Hashing.sha256()
        .hashString(lostAndFoundPath + "/" + objectKey, UTF_8)
        .toString()
        .substring(0, 32);
  }

  private void restoreDirectory(
      RestoredDirectory directory,
      BackedUpRemovals.@Nullable Directory backedUp,
      RemovedItem.Builder item,
      List<RestoredDirectory> emptyDirectories)
      throws IOException {
    BucketContents.Level level = bucket.listLevel(directory.getPrefix());
    for (String name : listFileNames(level, backedUp)) {
      restoreFile(directory, name, level.objects().get(name), backedUp, item);
    }
    if (backedUp != null && backedUp.isEmpty()) {
      emptyDirectories.add(directory);
    }
    directory.flushSlots();
    if (level.marker().isPresent()) {
      directory.adoptMarker(level.marker().get());
    }
    for (String name : listDirectoryNames(level, backedUp)) {
      RestoredDirectory child = directory.resolveChild(name, Entry.getDefaultInstance());
      restoreDirectory(
          child, backedUp == null ? null : backedUp.findSubdirectory(name), item, emptyDirectories);
      ObjectSummary legacyMarker = level.legacyMarkers().get(name);
      if (legacyMarker != null) {
        child.adoptMarker(legacyMarker);
      }
    }
  }

  /** The object of an undeleted file belongs to that file until it has been copied back. */
  private void restoreFile(
      RestoredDirectory directory,
      String name,
      @Nullable ObjectSummary object,
      BackedUpRemovals.@Nullable Directory backedUp,
      RemovedItem.Builder item)
      throws IOException {
    Entry file =
        object == null || bucket.isSourceKey(object.key()) ? null : FileLocator.toFile(object);
    if (object == null && backedUp != null) {
      file =
          new FileLocator(bucket)
              .locateDisplaced(
                  requireNonNull(backedUp.pendingFiles.get(name)),
                  /* object= */ null,
                  new Position(backedUp.backedUp, name));
    }
    if (file != null) {
      bucket.markReferenced(file.getFile().getObjectKey());
      addFile(directory, name, file, item);
    }
  }

  private void addFile(
      RestoredDirectory directory, String name, Entry file, RemovedItem.Builder item)
      throws IOException {
    directory.addFile(name, file);
    snapshots.addRetainedFile(directory.getPrefix() + name, file.getFile());
    synchronized (item) {
      item.setRemovalTimeMillis(file.getModificationTimeMillis());
      item.setByteCount(item.getByteCount() + file.getFile().getLength())
          .setFileCount(item.getFileCount() + 1);
    }
  }

  private void addItem(RemovedItem.Builder found) {
    RemovedItem known = backedUpItems.get(found.getName());
    if (known != null
        && known.hasByteCount()
        && known.getByteCount() == found.getByteCount()
        && known.getFileCount() == found.getFileCount()) {
      restoredItems.add(known.toBuilder().clearSnapshotGenerations().build());
      return;
    }
    if (known != null) {
      found.setRemovalTimeMillis(known.getRemovalTimeMillis()).setTimestamp(known.getTimestamp());
    }
    found.setPath(lostAndFoundPath + (known == null ? "/" + found.getName() : known.getPath()));
    restoredItems.add(found.build());
    String suffix = found.getDirectory() ? "/" : "";
    report.accept(
        new Difference(
            Difference.Kind.RETAINED,
            found.getPath() + suffix,
            root.getPrefix() + found.getName() + suffix));
  }

  /** Is the last step. */
  void sendRows() throws IOException {
    if (restoredItems.isEmpty()
        && rules.getRetentionRulesCount() == 0
        && !snapshots.hasSnapshots()) {
      return;
    }
    // Ranks keep the order of the removals, and precede every timestamp of the new cluster.
    long[] timestamps =
        restoredItems.stream().mapToLong(RemovedItem::getTimestamp).distinct().sorted().toArray();
    for (List<RemovedItem> items : Iterables.partition(restoredItems, ITEMS_PER_REQUEST)) {
      var page = RowPage.newBuilder();
      for (RemovedItem item : items) {
        page.addRemovedItems(
            item.toBuilder()
                .addAllSnapshotGenerations(snapshots.getGenerations(item.getName()))
                .setTimestamp(1 + Arrays.binarySearch(timestamps, item.getTimestamp())));
      }
      sendPage(page);
    }
    sendPage(
        RowPage.newBuilder()
            .setHistoryRules(
                HistoryRules.newBuilder()
                    .setGeneration(rules.getGeneration())
                    .addAllRetentionRules(rules.getRetentionRulesList())
                    .addAllSnapshots(snapshots.listSnapshots(/* lost= */ false))));
  }

  private void sendPage(RowPage.Builder page) throws IOException {
    connection.sendRequest(
        BackupRequest.newBuilder().setRestoreRows(RestoredRows.newBuilder().setPage(page)));
  }
}
