package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Backlog;
import io.listguard.server.reconciler.proto.Claim;
import io.listguard.server.reconciler.proto.DirectoryTask;
import io.listguard.server.reconciler.proto.ImportTask;
import io.listguard.server.reconciler.proto.SlotTask;
import io.listguard.server.transaction.ConflictException;
import io.listguard.server.transaction.SlotKey;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Counts the work that affects the keys at and under one path. */
final class BacklogCount {
  /** Rows are not read at one timestamp, so work that moves between tables can escape one count. */
  private static final int CONFIRMING_COUNTS = 2;

  /** Each table of each partition is counted up to the page that reaches this. */
  private static final int MAX_COUNTED_ROWS = 4096;

  private static final int MAX_CONCURRENT_LOOKUPS = 64;

  private final ReconcilerContext context;
  private final NamespacePath path;
  private final String prefix;
  private final BacklogBuilder backlog = new BacklogBuilder();
  private final ConcurrencyLimiter limiter;
  private final Map<Long, CompletableFuture<Optional<String>>> directoryPrefixes =
      new ConcurrentHashMap<>();

  private BacklogCount(ReconcilerContext context, NamespacePath path) {
    this.context = context;
    this.path = path;
    this.prefix = path.toPrefix();
    this.limiter = new ConcurrencyLimiter(context.scheduler(), MAX_CONCURRENT_LOOKUPS);
  }

  static CompletableFuture<Backlog> readBacklog(ReconcilerContext context, NamespacePath path) {
    CompletableFuture<Backlog> result = new BacklogCount(context, path).run();
    for (int i = 0; i < CONFIRMING_COUNTS; i++) {
      result =
          result.thenCompose(
              counted ->
                  counted.getConverged()
                      ? new BacklogCount(context, path).run()
                      : completedFuture(counted));
    }
    return result;
  }

  private CompletableFuture<Backlog> run() {
    CompletableFuture<Void> counted = completedFuture(null);
    for (WorkQueue queue : WorkQueue.values()) {
      counted =
          counted.thenCompose(
              unused ->
                  Futures.runAll(
                      context.schema().getPartitions(), partition -> countRows(queue, partition)));
    }
    return counted
        .thenCompose(
            unused ->
                path.isRoot() && backlog.build().getConverged()
                    ? countStagingObjects()
                    : completedFuture(null))
        .thenApply(unused -> backlog.build());
  }

  private CompletableFuture<Void> countRows(WorkQueue queue, int partition) {
    var matchCount = new AtomicInteger();
    Function<StoredRow, CompletableFuture<Void>> countRow =
        row ->
            affectsPath(queue, row)
                .thenAccept(
                    affects -> {
                      if (affects) {
                        matchCount.incrementAndGet();
                        addRow(queue, row);
                      }
                    });
    return context
        .rows()
        .scanRows(
            List.of(partition),
            queue.getTable().newKey(),
            page ->
                Futures.runAll(page, countRow)
                    .thenApply(unused -> matchCount.get() < MAX_COUNTED_ROWS))
        .thenRun(
            () -> {
              if (matchCount.get() >= MAX_COUNTED_ROWS) {
                backlog.markTruncated();
              }
            });
  }

  private void addRow(WorkQueue queue, StoredRow row) {
    String problem = queue.parseState(row).problem();
    if (!problem.isEmpty()) {
      backlog.addProblems(1, problem);
    } else if (queue == WorkQueue.NAMES && row.parse(SlotTask.parser()).getSuspectVersion() != 0) {
      backlog.addPending(WorkQueue.IMPORTS, 1);
    } else {
      backlog.addPending(queue, 1);
    }
    if (queue == WorkQueue.HOLDS || queue == WorkQueue.IMPORTS) {
      backlog.addScannedKeys(row.parse(ImportTask.parser()).getScannedKeyCount());
    }
  }

  private CompletableFuture<Boolean> affectsPath(WorkQueue queue, StoredRow row) {
    if (path.isRoot()) {
      return completedFuture(true);
    }
    return switch (queue) {
      case HOLDS, IMPORTS -> completedFuture(overlaps(row.parse(ImportTask.parser()).getPrefix()));
      case MOVED_DIRECTORIES, DELETED_DIRECTORIES ->
          completedFuture(overlaps(row.parse(DirectoryTask.parser()).getPrefix()));
      case NAMES -> affectsPath(Schema.getSlotKey(row));
      case CLAIMS -> {
        Claim claim = row.parse(Claim.parser());
        yield claim.hasWrite() && StagingKeys.isStagingKey(Schema.getObjectKey(row))
            ? affectsPath(
                new SlotKey(claim.getWrite().getDirectoryId(), claim.getWrite().getName()))
            : completedFuture(containsKey(Schema.getObjectKey(row)));
      }
      case RELEASED_OBJECTS -> completedFuture(containsKey(Schema.getObjectKey(row)));
      case UPLOAD_LEASES -> completedFuture(false);
    };
  }

  private CompletableFuture<Boolean> affectsPath(SlotKey slot) {
    return directoryPrefixes
        .computeIfAbsent(slot.directoryId(), this::findPrefix)
        .thenApply(
            parent ->
                parent.isPresent()
                    && (slot.name().equals(Schema.MARKER_NAME)
                        ? containsKey(parent.get())
                        : overlaps(parent.get() + slot.name() + "/")));
  }

  /** A directory that is being renamed counts as if it were at the path. */
  private CompletableFuture<Optional<String>> findPrefix(long directoryId) {
    return Futures.recover(
        limiter
            .run(() -> context.readDirectory(directoryId, List.of()))
            .thenApply(view -> view.map(DirectoryView::prefix)),
        ConflictException.class,
        conflict -> completedFuture(Optional.of(prefix)));
  }

  private boolean overlaps(String otherPrefix) {
    return otherPrefix.startsWith(prefix) || prefix.startsWith(otherPrefix);
  }

  private boolean containsKey(String key) {
    return (key + "/").startsWith(prefix) || MarkerKeeper.getMarkerKeys(prefix).contains(key);
  }

  private CompletableFuture<Void> countStagingObjects() {
    var stagingKeys = new StagingKeys(context.config().incarnation());
    return context
        .probe()
        .listObjects(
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
