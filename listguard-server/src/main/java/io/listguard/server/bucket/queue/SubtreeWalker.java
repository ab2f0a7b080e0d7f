package io.listguard.server.bucket.queue;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.DirectoryTask;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.proto.NamedSlot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Visits renamed and deleted subtrees one directory at a time. A directory's task queues a task for
 * each subdirectory before it ends, so any node can continue the walk. It waits until no prefix
 * lock covers the backing prefix, because the directory has all its entries only then.
 *
 * @param limiter bounds the directories that are being visited
 */
public record SubtreeWalker(
    Scheduler scheduler,
    ReconcilerConfig config,
    Index index,
    RowFinder rowFinder,
    DirectoryViewReader views,
    ConcurrencyLimiter limiter) {
  /** A smaller page is nearly always the last of its directory. */
  private static final int MIN_PACED_PAGE_SIZE = 2048;

  public CompletableFuture<Void> runTasks(
      List<StoredRow> rows, BiFunction<StoredRow, DirectoryTask, CompletableFuture<Void>> action) {
    return Futures.runAll(
        rows,
        row ->
            limiter.run(
                () -> {
                  DirectoryTask task = row.parse(DirectoryTask.parser());
                  return rowFinder
                      .isPrefixLocked(task.getBackingPrefix())
                      .thenCompose(
                          locked -> locked ? completedFuture(null) : action.apply(row, task));
                }));
  }

  /** Applies {@code change} to the slots of each partition, and returns whether all committed. */
  public CompletableFuture<Boolean> changeSlots(
      long directoryId, List<NamedSlot> page, BiConsumer<Transaction, List<NamedSlot>> change) {
    Layout layout = index.getLayout(directoryId);
    var changes = new ChangeBatch(index);
    Multimaps.asMap(Multimaps.index(page, named -> layout.getPartition(named.getName())))
        .forEach(
            (partition, slots) -> {
              for (List<NamedSlot> chunk :
                  Lists.partition(slots, ChangeBatch.MAX_ITEMS_PER_TRANSACTION)) {
                changes.add(
                    partition,
                    chunk.size(),
                    transaction -> change.accept(transaction, chunk),
                    () -> {});
              }
            });
    return changes.commitAndCheck();
  }

  /** Fails with a {@link ConflictException} unless {@code visitor} returns true for every page. */
  public CompletableFuture<Void> visitSlots(
      long directoryId,
      boolean tombstones,
      Function<List<NamedSlot>, CompletableFuture<Boolean>> visitor) {
    return views
        .scanSlots(directoryId, tombstones, tombstones ? visitor : limitRate(visitor))
        .thenAccept(
            complete -> {
              if (!complete) {
                throw new ConflictException("A slot of directory " + directoryId + " has changed");
              }
            });
  }

  /** At full speed, one large directory delays clients (journal/111-directory-rate.md). */
  private Function<List<NamedSlot>, CompletableFuture<Boolean>> limitRate(
      Function<List<NamedSlot>, CompletableFuture<Boolean>> visitor) {
    return page -> {
      if (page.size() < MIN_PACED_PAGE_SIZE) {
        return visitor.apply(page);
      }
      CompletableFuture<Void> interval =
          scheduler.sleep(Duration.ofSeconds(page.size()).dividedBy(config.maxDirectoryRate()));
      return visitor.apply(page).thenCombine(interval, (more, unused) -> more);
    };
  }
}
