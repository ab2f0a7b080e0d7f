package io.listguard.server.index.partition;

import static io.listguard.server.index.common.PartitionRequests.isCommutative;
import static io.listguard.server.index.common.PartitionRequests.isExclusive;

import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.proto.Outcome;
import io.listguard.server.index.proto.Prepare;
import io.listguard.server.index.proto.RenewLocks;
import io.listguard.server.index.proto.RowQueries;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.index.proto.RowUpdate;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardUpdate;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.proto.SlotUpdate;
import io.listguard.server.index.proto.TransactionId;
import io.listguard.server.index.proto.Update;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The prepared updates of one partition and their locks. Locks are exclusive, and no lock holder
 * waits for one.
 */
final class LockTable {
  private static final class PreparedTransaction {
    final Map<Integer, Update> chunks = new TreeMap<>();
    long deadlineNanos;
    boolean deferrable;
    @Nullable Outcome outcome;
    @Nullable Integer coordinatorId;

    boolean isAbandoned(long nowNanos, IntPredicate isNodeDown) {
      return nowNanos - deadlineNanos > 0
          || (coordinatorId != null && isNodeDown.test(coordinatorId));
    }
  }

  private static final class ShardLocks {
    /** The number of prepared updates of this shard, by transaction. */
    final Map<TransactionId, Integer> holders = new LinkedHashMap<>();

    final Map<String, TransactionId> names = new HashMap<>();
    @Nullable TransactionId exclusiveHolder;

    /** Set while {@code exclusiveHolder} is a split. */
    volatile @Nullable CompletableFuture<Void> splitEnd;

    void completeSplitEnd() {
      if (splitEnd != null) {
        splitEnd.complete(null);
        splitEnd = null;
      }
    }
  }

  private final Map<TransactionId, PreparedTransaction> transactions = new LinkedHashMap<>();
  private final Map<Long, ShardLocks> shards = new ConcurrentHashMap<>();
  private final NavigableMap<byte[], TransactionId> rows = new TreeMap<>(Arrays::compareUnsigned);

  private boolean hasLeadershipEnded;

  /** A commutative write locks a key of its own, just after the row's. Only range reads meet it. */
  private static byte[] getLockKey(RowUpdate row, TransactionId id) {
    return (isCommutative(row) ? row.getKey().concat(id.toByteString()) : row.getKey())
        .toByteArray();
  }

  /** Throws a {@link ConflictException} if {@code update} needs another transaction's lock. */
  synchronized void checkAvailable(Update update, @Nullable TransactionId id) {
    if (transactions.isEmpty()) {
      return;
    }
    for (RowUpdate row : update.getRowsList()) {
      if (!isCommutative(row) && rows.containsKey(row.getKey().toByteArray())) {
        throw new ConflictException("A row is locked");
      }
    }
    for (ShardUpdate shard : update.getShardsList()) {
      ShardLocks locks = shards.get(shard.getDirectoryId());
      if (locks == null) {
        continue;
      }
      boolean needsSoleLock = isExclusive(shard) && shard.getSplitInto() == 0;
      if ((locks.exclusiveHolder != null && !Objects.equals(locks.exclusiveHolder, id))
          || (needsSoleLock
              && locks.holders.keySet().stream().anyMatch(holder -> !Objects.equals(holder, id)))) {
        throw new ConflictException("A directory is locked");
      }
      for (SlotUpdate slot : shard.getSlotsList()) {
        if (locks.names.containsKey(slot.getName())) {
          throw new ConflictException("Another transaction has locked '" + slot.getName() + "'");
        }
      }
    }
  }

  boolean isAvailable(Prepare prepare) {
    try {
      checkAvailable(prepare.getUpdate(), prepare.getTransactionId());
      return true;
    } catch (ConflictException e) {
      return false;
    }
  }

  synchronized void lock(Prepare prepare, long nowNanos) {
    TransactionId id = prepare.getTransactionId();
    PreparedTransaction transaction =
        transactions.computeIfAbsent(id, unused -> new PreparedTransaction());
    transaction.chunks.put(prepare.getChunkIndex(), prepare.getUpdate());
    transaction.deferrable = prepare.getDeferrable();
    transaction.coordinatorId =
        prepare.hasCoordinatorNodeId() ? prepare.getCoordinatorNodeId() : null;
    transaction.deadlineNanos =
        nowNanos + TimeUnit.MILLISECONDS.toNanos(prepare.getTimeoutMillis());
    prepare.getUpdate().getRowsList().forEach(row -> rows.put(getLockKey(row, id), id));
    for (ShardUpdate shard : prepare.getUpdate().getShardsList()) {
      ShardLocks locks = shards.computeIfAbsent(shard.getDirectoryId(), unused -> new ShardLocks());
      locks.holders.merge(id, 1, Integer::sum);
      shard.getSlotsList().forEach(slot -> locks.names.put(slot.getName(), id));
      if (isExclusive(shard)) {
        locks.exclusiveHolder = id;
      }
      if (shard.getSplitInto() > 0 && locks.splitEnd == null && !hasLeadershipEnded) {
        locks.splitEnd = new CompletableFuture<>();
      }
    }
  }

  synchronized void renewLocks(RenewLocks renewal, long nowNanos) {
    PreparedTransaction transaction = transactions.get(renewal.getTransactionId());
    long deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(renewal.getTimeoutMillis());
    if (transaction != null && deadlineNanos - transaction.deadlineNanos > 0) {
      transaction.deadlineNanos = deadlineNanos;
    }
  }

  /** Releases one chunk and returns it, or null if it is not prepared. */
  synchronized @Nullable Update unlock(TransactionId id, int chunkIndex) {
    PreparedTransaction transaction = transactions.get(id);
    Update update = transaction == null ? null : transaction.chunks.remove(chunkIndex);
    if (transaction == null || update == null) {
      return null;
    }
    if (transaction.chunks.isEmpty()) {
      transactions.remove(id);
    }
    update.getRowsList().forEach(row -> rows.remove(getLockKey(row, id)));
    for (ShardUpdate shard : update.getShardsList()) {
      ShardLocks locks = Objects.requireNonNull(shards.get(shard.getDirectoryId()));
      shard.getSlotsList().forEach(slot -> locks.names.remove(slot.getName()));
      locks.holders.computeIfPresent(id, (unused, count) -> count == 1 ? null : count - 1);
      if (Objects.equals(id, locks.exclusiveHolder) && !locks.holders.containsKey(id)) {
        locks.exclusiveHolder = null;
        locks.completeSplitEnd();
      }
      if (locks.holders.isEmpty()) {
        shards.remove(shard.getDirectoryId());
      }
    }
    return update;
  }

  /** Returns whether {@code filter} accepts the directory id and name of any locked slot. */
  synchronized boolean hasLockedName(BiPredicate<Long, String> filter) {
    return shards.entrySet().stream()
        .anyMatch(
            shard ->
                shard.getValue().names.keySet().stream()
                    .anyMatch(name -> filter.test(shard.getKey(), name)));
  }

  /** The future completes, under this monitor, when a split releases a shard of {@code update}. */
  synchronized Optional<CompletableFuture<Void>> findSplitEnd(Update update) {
    return update.getShardsList().stream()
        .map(shard -> shards.get(shard.getDirectoryId()))
        .filter(Objects::nonNull)
        .map(locks -> locks.splitEnd)
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** Resumes the writes that wait for a split, which the next leader resolves. */
  synchronized void completeSplitEnds() {
    hasLeadershipEnded = true;
    shards.values().forEach(ShardLocks::completeSplitEnd);
  }

  boolean isSplitting(long directoryId) {
    ShardLocks locks = shards.get(directoryId);
    return locks != null && locks.splitEnd != null;
  }

  boolean hasLocks(long directoryId) {
    return shards.containsKey(directoryId);
  }

  /** Keeps the final {@code outcome} of a transaction until its last chunk is released. */
  synchronized void recordOutcome(TransactionId id, Outcome outcome) {
    PreparedTransaction transaction = transactions.get(id);
    if (transaction != null) {
      transaction.outcome = outcome;
    }
  }

  synchronized Optional<Outcome> findOutcome(TransactionId id) {
    return Optional.ofNullable(transactions.get(id)).map(transaction -> transaction.outcome);
  }

  /**
   * Returns what the holder of a slot's lock writes to it, if that is known to have committed by
   * {@code timestamp} and no transaction locks the whole shard.
   */
  Optional<Slot> findCommittedWrite(long directoryId, String name, long timestamp) {
    ShardLocks locks = shards.get(directoryId);
    return locks == null
        ? Optional.empty()
        : findCommittedWrite(locks, directoryId, name, timestamp);
  }

  private synchronized Optional<Slot> findCommittedWrite(
      ShardLocks locks, long directoryId, String name, long timestamp) {
    PreparedTransaction holder =
        locks.exclusiveHolder != null ? null : transactions.get(locks.names.get(name));
    Outcome outcome = holder == null ? null : holder.outcome;
    if (holder == null || outcome == null || !isCommittedBy(outcome, timestamp)) {
      return Optional.empty();
    }
    return holder.chunks.values().stream()
        .flatMap(update -> update.getShardsList().stream())
        .filter(shard -> shard.getDirectoryId() == directoryId)
        .flatMap(shard -> shard.getSlotsList().stream())
        .filter(slot -> slot.hasWrite() && slot.getName().equals(name))
        .findFirst()
        .map(slot -> PartitionBatch.getWrittenSlot(slot, outcome.getCommitTimestamp()));
  }

  static boolean isCommittedBy(Outcome outcome, long timestamp) {
    return outcome.hasCommitTimestamp() && outcome.getCommitTimestamp() <= timestamp;
  }

  synchronized boolean isDeferrable(TransactionId id) {
    PreparedTransaction transaction = transactions.get(id);
    return transaction != null && transaction.deferrable;
  }

  synchronized Map<Integer, Update> getChunks(TransactionId id) {
    PreparedTransaction transaction = transactions.get(id);
    return transaction == null ? Map.of() : new TreeMap<>(transaction.chunks);
  }

  /** Returns the transactions whose outcome may affect {@code query}. */
  List<TransactionId> findHolders(ShardQuery query) {
    ShardLocks locks = shards.get(query.getDirectoryId());
    if (locks == null) {
      return List.of();
    }
    synchronized (this) {
      if (!query.hasGet()) {
        return List.copyOf(locks.holders.keySet());
      }
      // Each holder costs the reader a request to the sequencer, and a shard can have hundreds.
      Set<TransactionId> holders = new LinkedHashSet<>();
      if (locks.exclusiveHolder != null) {
        holders.add(locks.exclusiveHolder);
      }
      for (String name : query.getGet().getNamesList()) {
        TransactionId holder = locks.names.get(name);
        if (holder != null) {
          holders.add(holder);
        }
      }
      return List.copyOf(holders);
    }
  }

  synchronized List<TransactionId> findHolders(RowQueries queries) {
    Set<TransactionId> holders = new LinkedHashSet<>();
    for (RowQuery query : queries.getQueriesList()) {
      boolean single = query.getEndKey().isEmpty();
      holders.addAll(
          rows.subMap(
                  query.getStartKey().toByteArray(),
                  true,
                  (single ? query.getStartKey() : query.getEndKey()).toByteArray(),
                  single)
              .values());
    }
    return List.copyOf(holders);
  }

  synchronized List<TransactionId> findAbandoned(long nowNanos, IntPredicate isNodeDown) {
    return transactions.entrySet().stream()
        .filter(entry -> entry.getValue().isAbandoned(nowNanos, isNodeDown))
        .map(Map.Entry::getKey)
        .toList();
  }

  synchronized long getOldestStartTimestamp() {
    return transactions.keySet().stream()
        .mapToLong(TransactionId::getStartTimestamp)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
