package io.listguard.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.HistoryRules;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.protocol.wire.RestoredRows;
import io.listguard.protocol.wire.RowPage;
import io.listguard.protocol.wire.TreeSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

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
  private final Map<String, RemovedItem> backedUpItems = new HashMap<>();
  private final Queue<RemovedItem> restoredItems = new ConcurrentLinkedQueue<>();
  private final SnapshotRestore snapshots;
  private HistoryRules rules = HistoryRules.getDefaultInstance();

  HistoryRestore(
      BackupConnection connection,
      BucketContents bucket,
      RestoredDirectory root,
      String lostAndFoundPath,
      Consumer<Difference> report) {
    this.connection = connection;
    this.bucket = bucket;
    this.root = root;
    this.lostAndFoundPath = lostAndFoundPath;
    this.report = report;
    snapshots = new SnapshotRestore(connection);
  }

  void addRows(RowPage page) {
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
    for (String name : level.directoryNames()) {
      tasks.startTask(
          () -> {
            var item = RemovedItem.newBuilder().setName(name).setDirectory(true).setByteCount(0);
            RestoredDirectory directory = root.resolveChild(name, Entry.getDefaultInstance());
            restoreDirectory(directory, item);
            if (directory.isCreated()) {
              addItem(item);
            }
            return List.of();
          });
    }
    tasks.awaitTasks();
    for (Map.Entry<String, ObjectSummary> object : level.objects().entrySet()) {
      var item = RemovedItem.newBuilder().setName(object.getKey());
      restoreFile(root, object.getKey(), object.getValue(), item);
      if (item.getFileCount() > 0) {
        addItem(item);
      }
    }
    root.flushSlots();
  }

  /** Follows {@link #restoreEntries} and the ownership rows, and precedes lost+found. */
  void restoreSnapshots(Path file) throws IOException {
    if (snapshots.hasSnapshots()) {
      snapshots.addPendingFiles(file);
      restorePendingRemovals(file);
      BackupReader.readFile(file, page -> snapshots.restorePage(page.getRows().getSnapshotPage()));
    }
    for (TreeSnapshot lost : snapshots.listSnapshots(/* lost= */ true)) {
      String path = NamespacePath.parse(lost.getPath()).resolveSnapshot(lost.getName()) + "/";
      report.accept(new Difference(Difference.Kind.REMOVED, path, ""));
    }
  }

  /**
   * A backup has no retained entries, so none refers to the object of a removed file whose copy was
   * pending. If a snapshot has that file, this makes its object a removal again.
   */
  private void restorePendingRemovals(Path file) throws IOException {
    Set<ObjectSummary> objects = new LinkedHashSet<>();
    BackupReader.readFile(
        file,
        page ->
            objects.addAll(
                snapshots.findUnreferencedObjects(page.getRows().getSnapshotPage(), bucket)));
    var tasks = new TaskRunner(connection.getExecutor());
    for (ObjectSummary object : objects) {
      tasks.startTask(
          () -> {
            retainObject(object);
            return List.of();
          });
    }
    tasks.awaitTasks();
    root.flushSlots();
  }

  private void retainObject(ObjectSummary listed) throws IOException {
    ObjectHead head = bucket.findHead(listed).orElse(null);
    if (head == null || !head.summary().etag().equals(listed.etag()) || !bucket.isMovable(head)) {
      return;
    }
    // The name is the same in each attempt, and differs from those of other restores.
    String name =
        Hashing.sha256()
            .hashString(lostAndFoundPath + "/" + listed.key(), UTF_8)
            .toString()
            .substring(0, 32);
    root.addFile(name, FileLocator.toOrphan(head));
    bucket.markReferenced(listed.key());
    snapshots.addRetainedObject(root.getPrefix() + name, listed);
    String path = lostAndFoundPath + "/" + name;
    restoredItems.add(
        RemovedItem.newBuilder()
            .setName(name)
            .setPath(path)
            .setRemovalTimeMillis(listed.lastModified().toEpochMilli())
            .setByteCount(listed.size())
            .setFileCount(1)
            .build());
    report.accept(new Difference(Difference.Kind.RETAINED, path, listed.key()));
  }

  private void restoreDirectory(RestoredDirectory directory, RemovedItem.Builder item)
      throws IOException {
    BucketContents.Level level = bucket.listLevel(directory.getPrefix());
    for (Map.Entry<String, ObjectSummary> object : level.objects().entrySet()) {
      restoreFile(directory, object.getKey(), object.getValue(), item);
    }
    directory.flushSlots();
    if (level.marker().isPresent()) {
      directory.adoptMarker(level.marker().get());
    }
    for (String name : level.directoryNames()) {
      RestoredDirectory child = directory.resolveChild(name, Entry.getDefaultInstance());
      restoreDirectory(child, item);
      ObjectSummary legacyMarker = level.legacyMarkers().get(name);
      if (legacyMarker != null) {
        child.adoptMarker(legacyMarker);
      }
    }
  }

  /** The object of an undeleted file belongs to that file until it has been copied back. */
  private void restoreFile(
      RestoredDirectory directory, String name, ObjectSummary object, RemovedItem.Builder item)
      throws IOException {
    if (!bucket.isSourceKey(object.key())) {
      directory.addFile(name, FileLocator.toFile(object));
      snapshots.addRetainedObject(object.key(), object);
      item.setRemovalTimeMillis(object.lastModified().toEpochMilli());
      item.setByteCount(item.getByteCount() + object.size()).setFileCount(item.getFileCount() + 1);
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
