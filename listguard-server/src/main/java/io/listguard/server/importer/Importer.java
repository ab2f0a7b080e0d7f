package io.listguard.server.importer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.ModeRule;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.FirstUseScope;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.queue.WorkScanner;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.Removals;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.DirectoryMode;
import io.listguard.server.namespace.HistoryRows;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.ModeCache;
import io.listguard.server.namespace.ModeTable;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.StoreRecords;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Runs imports and prefix locks. Both import one directory and then pass to its subdirectories. A
 * prefix lock is the import of a renamed or deleted directory, and also keeps copies out of its
 * backing prefix.
 *
 * <p>Invariant: a merged directory that is deleted, or is not at its backing prefix, is covered by
 * a prefix lock. A scan starts a lag bound after its request, so it sees every earlier direct
 * write.
 */
public record Importer(
    Scheduler scheduler,
    ReconcilerConfig config,
    NamespaceService namespace,
    Index index,
    ObjectStore store,
    RowFinder rowFinder,
    DirectoryViewReader views,
    RetainedTombstones retainedTombstones,
    ImportScanner scanner,
    SubtreeImporter subtrees,
    DirectChanges directChanges,
    ModeCache modes) {
  /**
   * Starts an import of the tree at {@code path}. For {@code token}, see {@code
   * OverlayRequest.import_token}.
   */
  public CompletableFuture<Void> startImport(NamespacePath path, long token) {
    return queueImport(path, ImportTask.newBuilder(), scheduler.getRandom().nextLong(), token);
  }

  /**
   * Starts the import of an exclusive directory, or joins it. Its scan need not wait for the writes
   * after {@code cutoffSecond}, which stay hidden.
   */
  CompletableFuture<Void> startFirstUseImport(
      NamespacePath path, FirstUseScope scope, long cutoffSecond) {
    ImportTask.Builder task =
        ImportTask.newBuilder()
            .setShallow(true)
            .setFirstUseScope(scope)
            .setRequestEpochSecond(getRequestSecond(Instant.ofEpochSecond(cutoffSecond + 1)));
    return queueImport(path, task, /* discriminator= */ scope.getNumber(), /* token= */ 0);
  }

  private long getRequestSecond(Instant now) {
    return now.plus(config.clockMargin()).getEpochSecond() + 1;
  }

  private CompletableFuture<Void> queueImport(
      NamespacePath path, ImportTask.Builder template, long discriminator, long token) {
    var tokenRow =
        new RowAddress(
            ReconcilerKeys.GLOBAL_PARTITION, Table.IMPORT_TOKEN.newKey().add(token).build());
    return namespace
        .resolve(path)
        .thenCompose(
            handle -> {
              ImportTask task =
                  template
                      .setDirectoryId(handle.getDirectoryId())
                      .setPrefix(path.toPrefix())
                      .build();
              RowAddress address =
                  ReconcilerKeys.locateImport(Table.IMPORT, task.getPrefix(), discriminator);
              return isRequestObsolete(task, List.of(address, tokenRow))
                  .thenCompose(
                      obsolete -> {
                        if (obsolete) {
                          return completedFuture(null);
                        }
                        Transaction transaction = index.beginTransaction();
                        address.put(transaction, task);
                        if (!task.getShallow()) {
                          new RowAddress(
                                  ReconcilerKeys.GLOBAL_PARTITION,
                                  HistoryRows.getImportedTreeKey(task.getDirectoryId()))
                              .putEmpty(transaction);
                        }
                        if (token != 0) {
                          tokenRow.requireAbsent(transaction);
                          tokenRow.putEmpty(transaction);
                        }
                        return transaction.commit().thenRun(() -> {});
                      });
            });
  }

  /** Returns whether one of {@code rows} exists, or a used directory is already authoritative. */
  private CompletableFuture<Boolean> isRequestObsolete(ImportTask task, List<RowAddress> rows) {
    boolean onlyIfMerged = task.getShallow() && task.getFirstUseScope() == FirstUseScope.DIRECTORY;
    return (onlyIfMerged
            ? index.getDirectories().isMerged(task.getDirectoryId(), index.getLatestTimestamp())
            : completedFuture(true))
        .thenCompose(
            needed ->
                needed
                    ? rowFinder
                        .findRows(rows, Function.identity())
                        .thenApply(found -> !found.isEmpty())
                    : completedFuture(true));
  }

  /** Imports a direct overwrite of the file at {@code path}, if that file is at its natural key. */
  public CompletableFuture<Void> refreshFile(NamespacePath path) {
    return index
        .takeTimestamp()
        .thenCompose(timestamp -> namespace.getPaths().locate(path, timestamp))
        .thenCompose(
            location ->
                location instanceof Location.File file
                        && file.position().hasKey(file.slot().getEntry().getFile().getObjectKey())
                    ? directChanges.queueIfReplaced(file.position().toSlotKey(), file.slot())
                    : completedFuture(null));
  }

  /**
   * Returns a handler of imports or prefix locks. Each is assigned to the leader of its directory's
   * first shard. A handler has its own limiter, because thousands wait in it during a large import.
   */
  public WorkScanner.Handler createHandler(IntPredicate leadsPartition) {
    var limiter = new ConcurrencyLimiter(scheduler, config.maxImportScans());
    return WorkScanner.Handler.withAssignment(
        row -> {
          long directoryId = row.parse(ImportTask.parser()).getDirectoryId();
          return leadsPartition.test(index.getLayout(directoryId).getShardPartition(0));
        },
        rows -> runImports(rows, limiter));
  }

  private CompletableFuture<Void> runImports(List<StoredRow> rows, ConcurrencyLimiter limiter) {
    // A reading that is shared with earlier callers could precede a request.
    return store
        .readClock()
        .thenComposeAsync(
            now -> {
              var dated = new ChangeBatch(index);
              List<StoredRow> ready = new ArrayList<>();
              for (StoredRow row : rows) {
                ImportTask task = row.parse(ImportTask.parser());
                if (task.getRequestEpochSecond() == 0) {
                  dated.replaceRow(
                      row, task.toBuilder().setRequestEpochSecond(getRequestSecond(now)).build());
                } else if (!now.isBefore(getScanStart(task))) {
                  ready.add(row);
                }
              }
              return dated
                  .commit()
                  .thenCompose(
                      unused -> Futures.runAll(ready, row -> limiter.run(() -> runImport(row))));
            },
            scheduler);
  }

  /** Returns when the store shows every object that precedes the task's request and its cutoff. */
  private Instant getScanStart(ImportTask task) {
    Instant afterCutoff =
        Instant.ofEpochSecond(task.getCutoffEpochSecond() + 1).plus(config.clockMargin());
    return Comparators.max(Instant.ofEpochSecond(task.getRequestEpochSecond()), afterCutoff)
        .plus(config.lagBound());
  }

  private CompletableFuture<Void> runImport(StoredRow row) {
    ImportTask task = row.parse(ImportTask.parser());
    if (task.getOnlyEarlierWrites()) {
      return new EarlierWriteImporter(scanner, views, row)
          .importObjects()
          .thenCompose(unused -> deleteTask(row));
    }
    return views
        .readDirectory(task.getDirectoryId(), List.of())
        .thenCompose(
            view ->
                Table.PREFIX_LOCK.contains(row.address().key())
                    ? importLockedPrefix(row, task, view)
                    : runRequestedImport(row, task, view));
  }

  private CompletableFuture<Void> importLockedPrefix(
      StoredRow row, ImportTask task, Optional<DirectoryView> view) {
    boolean atBackingPrefix = view.isPresent() && view.get().prefix().equals(task.getPrefix());
    long cutoff =
        task.getCutoffEpochSecond() != StoreRecords.NO_CUTOFF || atBackingPrefix
            ? task.getCutoffEpochSecond()
            : task.getRequestEpochSecond();
    return index
        .takeTimestamp()
        .thenCompose(timestamp -> index.getDirectories().isMerged(task.getDirectoryId(), timestamp))
        .thenCompose(
            merged ->
                merged
                    ? scanner.continueScan(
                        row, task.getPrefix(), /* merged= */ true, cutoff, transaction -> {})
                    : completedFuture(Optional.of(row)))
        .thenCompose(
            scanned ->
                scanned
                    .map(
                        current ->
                            retainTombstones(task)
                                .thenCompose(
                                    retained ->
                                        retained
                                            ? unlockPrefix(current, task, cutoff)
                                            : completedFuture(null)))
                    .orElse(completedFuture(null)));
  }

  /**
   * Lets the tombstones of a directory that was deleted as empty outlive it, because its prefix
   * shows again if the store has other objects there. Returns false while a subdirectory is locked,
   * whose import they would hide.
   */
  private CompletableFuture<Boolean> retainTombstones(ImportTask task) {
    if (!task.getRetainsTombstones()) {
      return completedFuture(true);
    }
    return rowFinder
        .hasPrefixLockBelow(task.getPrefix())
        .thenCompose(
            locked ->
                locked
                    ? completedFuture(false)
                    : views.scanSlots(
                        task.getDirectoryId(),
                        /* tombstones= */ true,
                        page -> retainPage(task, page).thenApply(unused -> true)));
  }

  private CompletableFuture<Void> retainPage(ImportTask task, List<NamedSlot> tombstones) {
    Map<String, Long> objectSeconds = new LinkedHashMap<>();
    Map<String, Long> prefixSeconds = new LinkedHashMap<>();
    for (NamedSlot named : tombstones) {
      Removal removal = named.getSlot().getRemoval();
      String key = task.getPrefix() + named.getName();
      objectSeconds.put(
          key, Math.min(task.getCutoffEpochSecond(), Removals.getObjectSecond(removal)));
      if (removal.getKind() != Removal.Kind.FILE) {
        prefixSeconds.put(
            key + "/", Math.min(task.getCutoffEpochSecond(), Removals.getSubtreeSecond(removal)));
      }
    }
    return CompletableFuture.allOf(
        retainedTombstones.retainObjects(objectSeconds),
        retainedTombstones.retainPrefixes(prefixSeconds, Set.of()));
  }

  private CompletableFuture<Void> unlockPrefix(StoredRow row, ImportTask task, long cutoffSecond) {
    var parent =
        new SubtreeImporter.Parent(
            task.getDirectoryId(),
            task.getPrefix(),
            scanner.filter().withModes(),
            cutoffSecond,
            SubtreeImporter.Origin.PREFIX_LOCK,
            transaction -> {});
    return new SubdirectoryPass(
            index,
            subtrees,
            row,
            parent,
            named -> named.getSlot().getEntry().getDirectory().getBackingPrefix())
        .run(page -> completedFuture(null))
        .thenCompose(
            passed ->
                passed.isEmpty()
                    ? completedFuture(null)
                    // This read applies the prefix locks of subdirectories that were renamed before
                    // the scan.
                    : rowFinder
                        .readRange(
                            ReconcilerKeys.GLOBAL_PARTITION,
                            Table.PREFIX_LOCK.newKey().add(task.getPrefix()),
                            1)
                        .thenCompose(unused -> deleteTask(passed.get())));
  }

  private CompletableFuture<Void> runRequestedImport(
      StoredRow row, ImportTask task, Optional<DirectoryView> found) {
    if (found.isEmpty()) {
      return deleteTask(row);
    }
    DirectoryView view = found.get();
    if (task.getShallow()) {
      return runFirstUseImport(row, task, view);
    }
    if (task.getReplacedByFile()) {
      return runReplacement(row, view);
    }
    String prefix = view.getHiddenPrefix();
    return rowFinder
        .isPrefixLocked(prefix)
        .thenCompose(locked -> locked ? completedFuture(true) : checkTombstones(task, view))
        .thenCompose(
            blocked ->
                blocked
                    ? completedFuture(Optional.<StoredRow>empty())
                    : scanner.continueScan(
                        row,
                        prefix,
                        view.merged(),
                        view.merged() ? StoreRecords.NO_CUTOFF : StoreFilter.LATEST_CUTOFF,
                        view::requireUnmoved))
        .thenCompose(
            scanned ->
                scanned.map(current -> endImport(current, view)).orElse(completedFuture(null)));
  }

  /**
   * An import that cannot start now is dropped, and a later use requests it again. So is one whose
   * first batch keeps conflicting with clients, because each attempt locks their names.
   */
  private CompletableFuture<Void> runFirstUseImport(
      StoredRow row, ImportTask task, DirectoryView view) {
    Consumer<Transaction> precondition =
        transaction -> {
          view.requireUnmoved(transaction);
          ModeTable.requireUnchanged(transaction, view.timestamp());
        };
    CompletableFuture<Optional<StoredRow>> imported =
        canImportOnFirstUse(task, view)
            .thenCompose(
                ready ->
                    ready
                        ? importOnFirstUse(row, task, view, precondition)
                        : completedFuture(Optional.of(row)));
    // A scan that has advanced has replaced the row, which then stays.
    return Futures.recover(
            imported, ConflictException.class, conflict -> completedFuture(Optional.of(row)))
        .thenCompose(this::deleteFinishedTask);
  }

  private CompletableFuture<Optional<StoredRow>> importOnFirstUse(
      StoredRow row, ImportTask task, DirectoryView view, Consumer<Transaction> precondition) {
    var parent =
        new SubtreeImporter.Parent(
            task.getDirectoryId(),
            task.getPrefix(),
            scanner.filter().withModes(),
            StoreRecords.NO_CUTOFF,
            SubtreeImporter.Origin.FIRST_USE,
            precondition);
    return (view.merged()
            ? scanner.continueScan(
                row, task.getPrefix(), /* merged= */ true, StoreRecords.NO_CUTOFF, precondition)
            : completedFuture(Optional.of(row)))
        .thenCompose(
            scanned ->
                scanned.isEmpty() || task.getFirstUseScope() == FirstUseScope.DIRECTORY
                    ? completedFuture(scanned)
                    : passImport(scanned.get(), view, parent, page -> completedFuture(null)));
  }

  /** After a release and another adoption, the task's scan would start too early. */
  private CompletableFuture<Boolean> canImportOnFirstUse(ImportTask task, DirectoryView view) {
    boolean onlyDirectory = task.getFirstUseScope() == FirstUseScope.DIRECTORY;
    if ((onlyDirectory && !view.merged())
        || view.directory().getCutoffSecond() != StoreRecords.NO_CUTOFF
        || !view.getHiddenPrefix().equals(task.getPrefix())) {
      return completedFuture(false);
    }
    NamespacePath path = view.directory().path();
    return modes
        .readTable()
        .thenCompose(
            table ->
                table.getMode(path, scanner.clock().estimateTime()) == DirectoryMode.EXCLUSIVE
                        && getFirstUseCutoff(table, path, task.getFirstUseScope())
                            < task.getRequestEpochSecond()
                    ? rowFinder.isPrefixLocked(task.getPrefix())
                    : completedFuture(true))
        .thenCompose(
            blocked ->
                blocked || !view.merged()
                    ? completedFuture(blocked)
                    : new TombstoneCheck(views, scanner.probe(), scanner.filter())
                        .blocksImport(view, task.getRequestEpochSecond()))
        .thenApply(blocked -> !blocked);
  }

  /** Returns the latest date of a direct write that the import of {@code scope} must add. */
  static long getFirstUseCutoff(ModeTable table, NamespacePath path, FirstUseScope scope) {
    long ownSecond = table.getCutoffSecond(path.toPrefix());
    return scope == FirstUseScope.DIRECTORY
        ? ownSecond
        : table.listRules(path).stream()
            .mapToLong(ModeRule::getCutoffEpochSecond)
            .reduce(ownSecond, Math::max);
  }

  private CompletableFuture<Void> runReplacement(StoredRow row, DirectoryView view) {
    return rowFinder
        .isPrefixLocked(view.prefix())
        .thenCompose(
            locked ->
                locked
                    ? completedFuture(null)
                    : new DirectoryReplacer(scanner, views)
                        .replaceDirectory(row, view)
                        .thenCompose(
                            replaced -> replaced ? completedFuture(null) : deleteTask(row)));
  }

  /** Returns whether {@code task} must wait for a tombstone, as only a deferred import does. */
  private CompletableFuture<Boolean> checkTombstones(ImportTask task, DirectoryView view) {
    return new TombstoneCheck(views, scanner.probe(), scanner.filter())
        .blocksImport(view, task.getRequestEpochSecond())
        .thenCompose(
            blocked ->
                (blocked && !DeferredImports.isDeferred(task))
                    ? DeferredImports.queueImport(scanner.recorder(), task)
                        .thenApply(unused -> false)
                    : completedFuture(blocked));
  }

  /** See {@code ImportTask.remaining_share}. */
  public static float getRemainingShare(ImportTask task) {
    return task.hasRemainingShare() ? task.getRemainingShare() : 1;
  }

  /** Keeps the imports of different requests from replacing each other's rows. */
  static long getDiscriminator(ImportTask task) {
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(task.getDirectoryId())
        .putLong(task.getRequestEpochSecond())
        .hash()
        .asLong();
  }

  private CompletableFuture<Void> endImport(StoredRow row, DirectoryView view) {
    ImportTask task = row.parse(ImportTask.parser());
    if (task.getOnlyNewFiles()) {
      return deleteTask(row);
    }
    var parent =
        new SubtreeImporter.Parent(
            view.directory().getId(),
            view.prefix(),
            scanner.filter(),
            StoreRecords.NO_CUTOFF,
            SubtreeImporter.Origin.OPERATOR,
            view::requireUnmoved);
    return passImport(
            row,
            view,
            parent,
            page -> directChanges.queueSuspects(view, page, task.getScanStartTimestamp()))
        .thenCompose(this::deleteFinishedTask);
  }

  /** The subdirectories of a directory that has left its backing prefix have prefix locks. */
  private CompletableFuture<Optional<StoredRow>> passImport(
      StoredRow row,
      DirectoryView view,
      SubtreeImporter.Parent parent,
      Function<List<NamedSlot>, CompletableFuture<Void>> pageVisitor) {
    boolean atBackingPrefix =
        view.directory().getCutoffSecond() == StoreRecords.NO_CUTOFF
            && view.getHiddenPrefix().equals(view.prefix());
    return new SubdirectoryPass(
            index,
            subtrees,
            row,
            atBackingPrefix ? parent : null,
            named -> view.prefix() + named.getName() + "/")
        .run(pageVisitor);
  }

  private CompletableFuture<Void> deleteFinishedTask(Optional<StoredRow> row) {
    return row.map(this::deleteTask).orElse(completedFuture(null));
  }

  private CompletableFuture<Void> deleteTask(StoredRow row) {
    return ChangeBatch.finishTask(index, row, transaction -> {});
  }
}
