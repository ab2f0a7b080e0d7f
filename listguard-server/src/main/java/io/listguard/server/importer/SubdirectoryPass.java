package io.listguard.server.importer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.server.bucket.proto.FirstUseScope;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.namespace.FlatScanner;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.StoreRecords;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes an import or a prefix lock to the subdirectories of its directory, after the scan. Small
 * ones are imported at once, and the others get tasks.
 *
 * <p>Invariant: the task's {@code passed_name} moves past a subdirectory only after that.
 */
final class SubdirectoryPass {
  private static final int PAGE_SIZE = 16_384;

  private final Index index;
  private final SubtreeImporter subtrees;
  private final SubtreeImporter.@Nullable Parent parent;
  private final Function<NamedSlot, String> prefixGetter;
  private final Table table;
  private final ImportTask task;
  private StoredRow row;
  private long passedEntryCount;
  private @Nullable String resumeAfter;

  /**
   * @param parent is null if each subdirectory needs a task
   * @param prefixGetter returns the prefix of a subdirectory's task
   */
  SubdirectoryPass(
      Index index,
      SubtreeImporter subtrees,
      StoredRow row,
      SubtreeImporter.@Nullable Parent parent,
      Function<NamedSlot, String> prefixGetter) {
    this.index = index;
    this.subtrees = subtrees;
    this.row = row;
    this.parent = parent;
    this.prefixGetter = prefixGetter;
    table = Table.IMPORT.contains(row.address().key()) ? Table.IMPORT : Table.PREFIX_LOCK;
    task = row.parse(ImportTask.parser());
    resumeAfter = task.getPassedName();
  }

  /**
   * Returns the task's row if the pass is complete.
   *
   * @param pageVisitor gets each page of the directory's entries first
   */
  CompletableFuture<Optional<StoredRow>> run(
      Function<List<NamedSlot>, CompletableFuture<Void>> pageVisitor) {
    return Futures.repeatWhile(
            () ->
                readPage()
                    .thenComposeAsync(
                        page ->
                            pageVisitor.apply(page.slots()).thenCompose(unused -> passPage(page)),
                        index.getScheduler()))
        .thenApply(unused -> resumeAfter == null ? Optional.of(row) : Optional.empty());
  }

  private CompletableFuture<DirectoryRead> readPage() {
    String startAfter = requireNonNull(resumeAfter);
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                index
                    .getDirectories()
                    .scanPage(
                        task.getDirectoryId(),
                        /* tombstones= */ false,
                        startAfter,
                        PAGE_SIZE,
                        timestamp));
  }

  /** Returns whether to continue with another page. */
  private CompletableFuture<Boolean> passPage(DirectoryRead page) {
    // A prefix lock does not pass to a subdirectory that is backed elsewhere, which has its own.
    List<NamedSlot> subdirectories =
        page.slots().stream()
            .filter(
                named ->
                    getDirectoryId(named) != 0
                        && (table == Table.IMPORT
                            || prefixGetter.apply(named).startsWith(task.getPrefix())))
            .toList();
    return (parent == null
            ? completedFuture(Map.<Long, Integer>of())
            : subtrees.importSubtrees(parent, subdirectories))
        .thenCompose(
            keyCounts ->
                selectUnfinished(omitDirectories(subdirectories, keyCounts.keySet()))
                    .thenCompose(
                        unfinished ->
                            addTasks(unfinished, getTaskShare(page, keyCounts, unfinished.size()))))
        .thenCompose(
            added -> {
              if (!added) {
                return completedFuture(false);
              }
              resumeAfter = page.resumeAfter();
              passedEntryCount += page.slots().size();
              return resumeAfter == null || subdirectories.isEmpty()
                  ? completedFuture(resumeAfter != null)
                  : recordPosition(resumeAfter, getEntryShare(page) * (float) passedEntryCount);
            });
  }

  /** A first use leaves an authoritative subdirectory as it is, with everything under it. */
  private CompletableFuture<List<NamedSlot>> selectUnfinished(List<NamedSlot> subdirectories) {
    if (table == Table.PREFIX_LOCK || subdirectories.isEmpty()) {
      return completedFuture(subdirectories);
    }
    if (!task.getShallow()) {
      return parent == null
          ? completedFuture(subdirectories)
          : subtrees
              .findUnchanged(parent, subdirectories)
              .thenApply(unchangedIds -> omitDirectories(subdirectories, unchangedIds));
    }
    if (task.getFirstUseScope() != FirstUseScope.TREE) {
      return completedFuture(List.of());
    }
    List<Long> ids = Lists.transform(subdirectories, SubdirectoryPass::getDirectoryId);
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp -> index.getDirectories().getSmallDirectories().readSummaries(ids, timestamp))
        .thenApply(
            summaries ->
                IntStream.range(0, ids.size())
                    .filter(i -> summaries.get(i).merged())
                    .mapToObj(subdirectories::get)
                    .toList());
  }

  private CompletableFuture<Boolean> addTasks(List<NamedSlot> subdirectories, float share) {
    var changes = new ChangeBatch(index, row::requireUnchanged);
    for (NamedSlot named : subdirectories) {
      DirectoryEntry directory = named.getSlot().getEntry().getDirectory();
      ImportTask child =
          ImportTask.newBuilder()
              .setDirectoryId(directory.getDirectoryId())
              .setPrefix(prefixGetter.apply(named))
              .setRequestEpochSecond(task.getRequestEpochSecond())
              .setRemainingShare(share)
              .setShallow(task.getShallow())
              .setFirstUseScope(task.getFirstUseScope())
              .setCutoffEpochSecond(
                  table == Table.PREFIX_LOCK
                      ? IndexedDirectory.inheritCutoff(task.getCutoffEpochSecond(), directory)
                      : StoreRecords.NO_CUTOFF)
              .build();
      long discriminator =
          table == Table.PREFIX_LOCK
              ? directory.getDirectoryId()
              : task.getShallow()
                  ? task.getFirstUseScope().getNumber()
                  : Importer.getDiscriminator(child);
      changes.add(
          row,
          transaction ->
              ReconcilerKeys.locateImport(table, child.getPrefix(), discriminator)
                  .put(transaction, child));
    }
    return changes.commitAndCheck();
  }

  private CompletableFuture<Boolean> recordPosition(String name, float passedShare) {
    Transaction transaction = index.beginBackgroundTransaction();
    StoredRow advanced =
        row.replace(
            transaction,
            task.toBuilder()
                .setPassedName(name)
                .setRemainingShare(Math.max(0, Importer.getRemainingShare(task) - passedShare))
                .build());
    return transaction
        .commit()
        .thenApply(
            unused -> {
              row = advanced;
              return true;
            });
  }

  private static List<NamedSlot> omitDirectories(List<NamedSlot> directories, Set<Long> ids) {
    return directories.stream().filter(named -> !ids.contains(getDirectoryId(named))).toList();
  }

  private float getEntryShare(DirectoryRead page) {
    return Importer.getRemainingShare(task) / (float) Math.max(1, page.slotCount());
  }

  /**
   * Divides the page's share by keys. A subdirectory that needs a task is usually too large for a
   * flat scan, so it counts with that limit.
   */
  private float getTaskShare(
      DirectoryRead page, Map<Long, Integer> importedKeyCounts, int taskCount) {
    long keyCount =
        page.slots().size()
            + importedKeyCounts.values().stream().mapToLong(Integer::longValue).sum()
            + (long) taskCount * (FlatScanner.MAX_KEY_COUNT - 1);
    return getEntryShare(page)
        * (float) page.slots().size()
        * FlatScanner.MAX_KEY_COUNT
        / (float) Math.max(1, keyCount);
  }

  private static long getDirectoryId(NamedSlot named) {
    return named.getSlot().getEntry().getDirectory().getDirectoryId();
  }
}
