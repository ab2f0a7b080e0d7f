package io.listguard.server.index.coordinator;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.PartitionRequests;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.common.TransactionConfig;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.proto.Commit;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardUpdate;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.proto.SlotUpdate;
import io.listguard.server.index.proto.TransactionId;
import io.listguard.server.index.proto.Update;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits a directory by name hash, in one transaction, while it is in use.
 *
 * <p>Invariant: the slots that are moved are the shard's final content. The split locks the shard,
 * which stops new writers, waits until the earlier lock holders are resolved, and only then takes
 * the timestamp at which it reads. Old versions stay in shard 0, which serves reads from before the
 * split.
 */
public final class DirectorySplitter {
  private static final Logger LOG = LoggerFactory.getLogger(DirectorySplitter.class);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(3);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);
  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  private final Scheduler scheduler;
  private final TransactionConfig config;
  private final TimestampSource timestamps;
  private final Committer committer;
  private final DirectoryReader reader;
  private final int shardCount;
  private final Map<Long, CompletableFuture<Void>> decisions = new ConcurrentHashMap<>();

  DirectorySplitter(
      Scheduler scheduler,
      TransactionConfig config,
      TimestampSource timestamps,
      Committer committer,
      DirectoryReader reader) {
    this.scheduler = scheduler;
    this.config = config;
    this.timestamps = timestamps;
    this.committer = committer;
    this.reader = reader;
    this.shardCount = Math.min(config.splitFanOut(), config.partitionCount());
  }

  public int getThreshold() {
    return config.splitThreshold();
  }

  /**
   * Starts the split of a directory with about {@code slotCount} slots, unless one is running.
   * After a failure, the next write above the threshold requests it again.
   */
  public void requestSplit(long directoryId, long slotCount) {
    Periodic.ignoreResult(runUnlessRunning(directoryId, () -> split(directoryId, slotCount)));
  }

  /** Completes when the split that this node runs, if any, has committed or failed. */
  public CompletableFuture<Void> awaitDecision(long directoryId) {
    return decisions.getOrDefault(directoryId, DONE);
  }

  CompletableFuture<Void> splitUnlessRunning(long directoryId) {
    return runUnlessRunning(
        directoryId,
        () -> countSlots(directoryId).thenCompose(slotCount -> split(directoryId, slotCount)));
  }

  private CompletableFuture<Void> runUnlessRunning(
      long directoryId, Supplier<CompletableFuture<Long>> split) {
    var decision = new CompletableFuture<Void>();
    if (shardCount == 1 || decisions.putIfAbsent(directoryId, decision) != null) {
      return DONE;
    }
    return Futures.call(split)
        .whenComplete(
            (timestamp, failure) -> {
              decisions.remove(directoryId);
              decision.complete(null);
            })
        .thenRun(() -> {});
  }

  private CompletableFuture<Long> countSlots(long directoryId) {
    return timestamps
        .takeTimestamp()
        .thenCompose(timestamp -> reader.getSlots(directoryId, List.of(), timestamp, timestamp))
        .thenApply(DirectoryRead::slotCount);
  }

  /** {@code slotCount} extends the timeout of the lock, which must outlast the scan. */
  private CompletableFuture<Long> split(long directoryId, long slotCount) {
    long startNanos = scheduler.nanoTime();
    var target = new Layout(directoryId, shardCount, 0, config.partitionCount());
    TwoPhaseCommit transaction =
        committer.beginTwoPhase(/* background= */ false, /* deferrable= */ false);
    Update lock = Update.newBuilder().addShards(newShardUpdate(directoryId)).build();
    long weight = 4 * Math.max(slotCount, config.splitThreshold());
    CompletableFuture<?> prepared =
        transaction
            .prepare(Map.of(target.getShardPartition(0), List.of(lock)), weight)
            .thenCompose(
                unused -> awaitSoleLock(directoryId, transaction.getId(), scheduler.nanoTime()))
            .thenCompose(unused -> timestamps.takeTimestamp())
            .thenCompose(timestamp -> planMoves(target, timestamp))
            .thenCompose(
                updates ->
                    transaction.prepare(
                        Committer.splitIntoChunks(updates),
                        weight
                            + updates.values().stream()
                                .mapToLong(PartitionRequests::getWeight)
                                .sum()));
    return transaction
        .commitAfter(prepared, Commit.newBuilder())
        .thenApply(
            epoch -> {
              LOG.debug(
                  "Split directory {} with about {} slots in {} ms",
                  directoryId,
                  slotCount,
                  Duration.ofNanos(scheduler.nanoTime() - startNanos).toMillis());
              return epoch;
            });
  }

  private CompletableFuture<DirectoryRead> awaitSoleLock(
      long directoryId, TransactionId id, long startNanos) {
    return Futures.recover(
        reader.readEveryShard(
            directoryId,
            timestamps.getLatestTimestamp(),
            ShardQuery.newBuilder().setSoleLockHolder(id).build()),
        ConflictException.class,
        conflict -> {
          if (scheduler.nanoTime() - startNanos > DRAIN_TIMEOUT.toNanos()) {
            throw conflict;
          }
          return scheduler
              .sleep(DRAIN_POLL_INTERVAL)
              .thenCompose(unused -> awaitSoleLock(directoryId, id, startNanos));
        });
  }

  private CompletableFuture<Map<Integer, Update>> planMoves(Layout target, long timestamp) {
    long directoryId = target.directoryId();
    int sourcePartition = target.getShardPartition(0);
    Map<Integer, ShardUpdate.Builder> shards = new TreeMap<>();
    Function<Integer, ShardUpdate.Builder> shardIn =
        partition -> shards.computeIfAbsent(partition, unused -> newShardUpdate(directoryId));
    Predicate<DirectoryRead> visitor =
        page -> {
          for (int partition : target.getPartitions()) {
            shardIn
                .apply(partition)
                .setMarkImported(DirectoryIds.isBacked(directoryId) && !page.merged());
          }
          for (NamedSlot slot : page.slots()) {
            int partition = target.getPartition(slot.getName());
            if (partition != sourcePartition) {
              var update = SlotUpdate.newBuilder().setName(slot.getName());
              shardIn.apply(partition).addSlots(update.setWrite(slot.getSlot()));
              shardIn.apply(sourcePartition).addSlots(update.setWrite(Slot.getDefaultInstance()));
            }
          }
          return true;
        };
    return reader
        .scan(directoryId, /* tombstones= */ false, Integer.MAX_VALUE, timestamp, visitor)
        .thenCompose(
            unused ->
                reader.scan(
                    directoryId, /* tombstones= */ true, Integer.MAX_VALUE, timestamp, visitor))
        .thenApply(
            unused -> {
              Map<Integer, Update> updates = new TreeMap<>();
              shards.forEach(
                  (partition, shard) ->
                      updates.put(partition, Update.newBuilder().addShards(shard).build()));
              return updates;
            });
  }

  private ShardUpdate.Builder newShardUpdate(long directoryId) {
    return ShardUpdate.newBuilder().setDirectoryId(directoryId).setSplitInto(shardCount);
  }
}
