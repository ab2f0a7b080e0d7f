package io.listguard.server.inspection;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Backlog;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.marker.MarkerRows;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.DirectoryTask;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.proto.SlotTask;
import io.listguard.server.bucket.queue.BacklogBuilder;
import io.listguard.server.bucket.queue.WorkQueue;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.PruneTasks;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.importer.DeferredImports;
import io.listguard.server.importer.Importer;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.upload.UnownedObjectFinder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Counts the work that affects the keys at and under one path. */
public record BacklogCounter(
    Scheduler scheduler,
    ReconcilerConfig config,
    ReconcilerKeys rowKeys,
    RowFinder rowFinder,
    DirectoryViewReader views,
    StoreProbe probe,
    UnownedObjectFinder unownedObjects) {
  /** Rows are not read at one timestamp, so work that moves between tables can escape one count. */
  private static final int CONFIRMING_COUNTS = 2;

  /** Once work is known to be pending, a partition's table is read only for this many items. */
  private static final int MAX_EXAMINED_ITEMS = 4096;

  /** The progress of an import needs all of its tasks. One of 2 billion objects has 540,000. */
  private static final int MAX_EXAMINED_IMPORTS = 1 << 20;

  private static final int MAX_CONCURRENT_LOOKUPS = 64;
  private static final int MAX_CONCURRENT_SCANS = 16;

  /** One task, claim or released object. */
  private record Item(CompletableFuture<Boolean> affectsPath, String problem) {
    Item(boolean affectsPath) {
      this(completedFuture(affectsPath), "");
    }
  }

  /**
   * With {@code needsImportCount}, an import count of 0 is exact although other work is pending.
   */
  public CompletableFuture<Backlog> readBacklog(NamespacePath path, boolean needsImportCount) {
    CompletableFuture<Backlog> result = new BacklogCount(path, needsImportCount).run();
    for (int i = 0; i < CONFIRMING_COUNTS; i++) {
      result =
          result.thenCompose(
              counted ->
                  (needsImportCount ? counted.getImportCount() : counted.getPendingCount()) == 0
                      ? new BacklogCount(path, needsImportCount).run()
                      : completedFuture(counted));
    }
    return result;
  }

  /** One pass over the queues. */
  private final class BacklogCount {
    private final NamespacePath path;
    private final String prefix;
    private final boolean needsImportCount;
    private final BacklogBuilder backlog = new BacklogBuilder();
    private final ConcurrencyLimiter limiter;
    private final Map<Long, CompletableFuture<Optional<String>>> directoryPrefixes =
        new ConcurrentHashMap<>();

    private BacklogCount(NamespacePath path, boolean needsImportCount) {
      this.needsImportCount = needsImportCount;
      this.path = path;
      this.prefix = path.toPrefix();
      this.limiter = new ConcurrencyLimiter(scheduler, MAX_CONCURRENT_LOOKUPS);
    }

    private CompletableFuture<Backlog> run() {
      CompletableFuture<Void> counted = completedFuture(null);
      for (WorkQueue queue : WorkQueue.values()) {
        counted =
            counted.thenCompose(
                unused ->
                    Futures.runAll(
                        rowKeys.getPartitions(), partition -> countRows(queue, partition)));
      }
      return counted
          .thenCompose(
              unused -> {
                Backlog queued = backlog.build();
                if (!path.isRoot() || queued.getPendingCount() > 0) {
                  return completedFuture(null);
                }
                return queued.getConverged() ? countStagingObjects() : countUnownedStagingObjects();
              })
          .thenApply(unused -> backlog.build());
    }

    private CompletableFuture<Void> countRows(WorkQueue queue, int partition) {
      KeyBuilder table = queue.getTable().newKey();
      var itemCount = new AtomicInteger();
      Queue<ByteString> startKeys = new ArrayDeque<>(List.of(table.build()));
      Function<List<StoredRow>, CompletableFuture<Boolean>> countPage =
          page ->
              Futures.runAll(page, row -> countItems(queue, row, itemCount))
                  .thenApply(
                      unused -> {
                        if (itemCount.get() >= getItemLimit(queue) && canTruncate(queue)) {
                          backlog.markTruncated(queue);
                          return false;
                        }
                        if (!page.isEmpty()) {
                          findUnrelatedRangeEnd(queue, page.get(page.size() - 1))
                              .ifPresent(startKeys::add);
                        }
                        return startKeys.isEmpty();
                      });
      return Futures.repeatWhile(
          () ->
              rowFinder
                  .scanRows(
                      List.of(partition), startKeys.remove(), table.buildPrefixEnd(), countPage)
                  .thenApply(unused -> !startKeys.isEmpty()));
    }

    private int getItemLimit(WorkQueue queue) {
      return needsImportCount && queue == WorkQueue.IMPORTS
          ? MAX_EXAMINED_IMPORTS
          : MAX_EXAMINED_ITEMS;
    }

    /** The second checks of an import are slot tasks. */
    private boolean canTruncate(WorkQueue queue) {
      Backlog counted = backlog.build();
      return (needsImportCount && queue == WorkQueue.SLOT_TASKS)
          ? counted.getImportCount() > 0
          : counted.getPendingCount() > 0;
    }

    /** Returns the end of the largest subtree that holds {@code row} and cannot affect the path. */
    private Optional<ByteString> findUnrelatedRangeEnd(WorkQueue queue, StoredRow row) {
      if (queue != WorkQueue.CLAIMS && queue != WorkQueue.RELEASED_OBJECTS) {
        return Optional.empty();
      }
      String key = ReconcilerKeys.getObjectKey(row);
      if (queue == WorkQueue.CLAIMS && key.startsWith(NamespacePath.RESERVED_NAME)) {
        return Optional.empty();
      }
      for (int end = key.indexOf('/'); end >= 0; end = key.indexOf('/', end + 1)) {
        String subtree = key.substring(0, end + 1);
        if (!overlaps(subtree)) {
          return Optional.of(ReconcilerKeys.replaceObjectKey(row, subtree).buildPrefixEnd());
        }
      }
      return Optional.empty();
    }

    private CompletableFuture<Void> countItems(
        WorkQueue queue, StoredRow row, AtomicInteger itemCount) {
      List<Item> items = parseItems(queue, row);
      itemCount.addAndGet(items.size());
      return Futures.runAll(
          items,
          item ->
              item.affectsPath()
                  .thenAccept(
                      affects -> {
                        if (affects) {
                          addItem(queue, row, item.problem());
                        }
                      }));
    }

    private void addItem(WorkQueue queue, StoredRow row, String problem) {
      if (!problem.isEmpty()) {
        backlog.addProblems(1, problem);
      } else if (queue == WorkQueue.SLOT_TASKS
          && row.parse(SlotTask.parser()).getSuspectVersion() != 0) {
        backlog.addPending(WorkQueue.IMPORTS, 1);
      } else {
        backlog.addPending(queue, 1);
      }
      if (queue == WorkQueue.PREFIX_LOCKS || queue == WorkQueue.IMPORTS) {
        ImportTask task = row.parse(ImportTask.parser());
        backlog.addScannedKeys(task.getScannedKeyCount());
        if (queue == WorkQueue.IMPORTS && !task.getShallow() && !task.getOnlyEarlierWrites()) {
          backlog.addImportShare(Importer.getRemainingShare(task));
        }
      } else if (queue == WorkQueue.MOVED_DIRECTORIES) {
        backlog.addPending(
            WorkQueue.SLOT_TASKS, row.parse(DirectoryTask.parser()).getUnvisitedCount());
      }
    }

    private List<Item> parseItems(WorkQueue queue, StoredRow row) {
      return switch (queue) {
        case PREFIX_LOCKS, IMPORTS -> {
          ImportTask task = row.parse(ImportTask.parser());
          yield List.of(
              new Item(
                  completedFuture(
                      overlaps(task.getPrefix())
                          || (task.hasSource() && overlaps(task.getSource().getPrefix()))),
                  DeferredImports.describeProblem(task, rowFinder.index().getLatestTimestamp())));
        }
        case MOVED_DIRECTORIES, DELETED_DIRECTORIES ->
            List.of(new Item(overlaps(row.parse(DirectoryTask.parser()).getPrefix())));
        case SLOT_TASKS -> toItems(ReconcilerKeys.getSlotKey(row), row.parse(SlotTask.parser()));
        case CLAIMS ->
            ClaimRows.parseClaims(row).entrySet().stream()
                .map(claim -> toItem(claim.getKey(), claim.getValue()))
                .toList();
        case RELEASED_OBJECTS ->
            WorkRecorder.parseReleasedEtags(row).keySet().stream()
                .map(key -> new Item(containsKey(key)))
                .toList();
        case UPLOAD_LEASES -> List.of(new Item(path.isRoot()));
      };
    }

    private List<Item> toItems(SlotKey slot, SlotTask task) {
      List<String> names =
          PruneTasks.countNames(task) == 0 ? List.of(slot.name()) : PruneTasks.parseNames(task);
      return names.stream()
          .map(
              name ->
                  new Item(affectsPath(new SlotKey(slot.directoryId(), name)), task.getProblem()))
          .toList();
    }

    private Item toItem(String key, Claim claim) {
      return new Item(
          claim.hasWrite() && StagingKeys.isStagingKey(key)
              ? affectsPath(
                  new SlotKey(claim.getWrite().getDirectoryId(), claim.getWrite().getName()))
              : completedFuture(containsKey(key)),
          claim.getProblem());
    }

    private CompletableFuture<Boolean> affectsPath(SlotKey slot) {
      if (path.isRoot()) {
        return completedFuture(true);
      }
      return directoryPrefixes
          .computeIfAbsent(slot.directoryId(), this::findPrefix)
          .thenApply(
              parent ->
                  parent.isPresent()
                      && (slot.name().equals(ReconcilerKeys.MARKER_NAME)
                          ? containsKey(parent.get())
                          : overlaps(
                              slot.name().equals(ReconcilerKeys.SHARD_NAME)
                                  ? parent.get()
                                  : parent.get() + slot.name() + "/")));
    }

    /** A directory that is being renamed counts as if it were at the path. */
    private CompletableFuture<Optional<String>> findPrefix(long directoryId) {
      return Futures.recover(
          limiter
              .run(() -> views.readDirectory(directoryId, List.of()))
              .thenApply(view -> view.map(DirectoryView::prefix)),
          ConflictException.class,
          conflict -> completedFuture(Optional.of(prefix)));
    }

    private boolean overlaps(String otherPrefix) {
      return otherPrefix.startsWith(prefix) || prefix.startsWith(otherPrefix);
    }

    private boolean containsKey(String key) {
      return (key + "/").startsWith(prefix) || MarkerRows.getMarkerKeys(prefix).contains(key);
    }

    /**
     * A release ends with its DELETE, up to a lag bound before LIST omits the object. The staging
     * object of a file that has a problem stays, and is not pending.
     */
    private CompletableFuture<Void> countUnownedStagingObjects() {
      var scanLimiter = new ConcurrencyLimiter(scheduler, MAX_CONCURRENT_SCANS);
      return probe.listObjects(
          StagingKeys.PREFIX,
          objects ->
              unownedObjects
                  .countUnowned(Lists.transform(objects, ObjectSummary::key), scanLimiter)
                  .thenApply(
                      count -> {
                        backlog.addPending(WorkQueue.UPLOAD_LEASES, count);
                        return count == 0;
                      }));
    }

    private CompletableFuture<Void> countStagingObjects() {
      var stagingKeys = new StagingKeys(config.incarnation());
      return probe.listObjects(
          StagingKeys.PREFIX,
          objects -> {
            long count =
                objects.stream()
                    .filter(object -> stagingKeys.parseLeaseId(object.key()).isPresent())
                    .count();
            backlog.addPending(WorkQueue.UPLOAD_LEASES, count);
            return completedFuture(count == 0);
          });
    }
  }
}
