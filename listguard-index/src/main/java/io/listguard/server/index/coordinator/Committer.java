package io.listguard.server.index.coordinator;

import com.google.common.collect.Lists;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.OperationPlanner;
import io.listguard.server.index.common.PartitionRequests;
import io.listguard.server.index.proto.Commit;
import io.listguard.server.index.proto.Conflict;
import io.listguard.server.index.proto.DirectWrite;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.index.proto.PeerResponse;
import io.listguard.server.index.proto.RowUpdate;
import io.listguard.server.index.proto.ShardUpdate;
import io.listguard.server.index.proto.SlotOperation;
import io.listguard.server.index.proto.SlotUpdate;
import io.listguard.server.index.proto.TransactionId;
import io.listguard.server.index.proto.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Commits updates: directly if they are one chunk of one partition, and otherwise in two phases.
 */
public final class Committer {
  private static final int MAX_CHUNK_WEIGHT = 1024;

  /** Limits what the prepares of one transaction add to the sequencer's log. */
  private static final int MAX_DEFERRABLE_BYTES = 4096;

  private static final int MAX_DEFERRABLE_GROUP_BYTES = 4 * MAX_DEFERRABLE_BYTES;

  /** With thousands in flight, all would outlive their locks' timeout and abort. */
  private static final int MAX_TWO_PHASE_COUNT = 256;

  private static final Duration TWO_PHASE_QUEUE_TIMEOUT = Duration.ofSeconds(3);

  /** Clients' transactions are grouped only while this many two-phase commits are in flight. */
  private static final int UNDELAYED_FOREGROUND_COUNT = 2;

  private static final Duration MAX_FOREGROUND_DELAY = Duration.ofMillis(10);
  private static final Duration MAX_BACKGROUND_DELAY = Duration.ofMillis(100);

  private final Scheduler scheduler;
  private final SequencerClient sequencer;
  private final PartitionClient partitions;
  private final TimestampSource timestamps;
  private final LayoutCache layouts;
  private final ConcurrencyLimiter twoPhaseLimiter;
  private final LockTimeout lockTimeout;
  private final GroupCommitter foregroundGroups;
  private final GroupCommitter backgroundGroups;
  private final Map<Integer, GroupCommitter> backgroundWriteGroups = new ConcurrentHashMap<>();
  private volatile OperationPlanner operationPlanner = OperationPlanner.ABSENT;

  public Committer(
      Scheduler scheduler,
      SequencerClient sequencer,
      PartitionClient partitions,
      TimestampSource timestamps,
      LayoutCache layouts) {
    this.scheduler = scheduler;
    this.sequencer = sequencer;
    this.partitions = partitions;
    this.timestamps = timestamps;
    this.layouts = layouts;
    this.twoPhaseLimiter = new ConcurrencyLimiter(scheduler, MAX_TWO_PHASE_COUNT);
    this.lockTimeout = new LockTimeout(scheduler);
    foregroundGroups =
        new GroupCommitter(
            scheduler, UNDELAYED_FOREGROUND_COUNT, MAX_FOREGROUND_DELAY, this::commitInForeground);
    backgroundGroups =
        new GroupCommitter(
            scheduler,
            /* undelayedCommitCount= */ 1,
            MAX_BACKGROUND_DELAY,
            (updates, commit, isGroup) ->
                commitInTwoPhases(updates, commit, /* background= */ true, isGroup));
  }

  TwoPhaseCommit beginTwoPhase(boolean background, boolean deferrable) {
    var id =
        TransactionId.newBuilder()
            .setStartTimestamp(timestamps.getLatestTimestamp())
            .setRandom(scheduler.getRandom().nextLong());
    return new TwoPhaseCommit(
        sequencer, partitions, lockTimeout, id.build(), background, deferrable);
  }

  void setOperationPlanner(OperationPlanner planner) {
    operationPlanner = planner;
  }

  /** Returns the planner for the partitions that this node leads. */
  public OperationPlanner getOperationPlanner() {
    return operationPlanner;
  }

  CompletableFuture<MutationResponse> applyOperation(int partition, SlotOperation operation) {
    return updateLayoutOnConflict(
        partitions
            .write(partition, PartitionRequest.newBuilder().setOperation(operation))
            .thenApply(PeerResponse::getMutation));
  }

  CompletableFuture<Long> commit(
      Map<Integer, Update> updates, Commit.Builder commit, boolean background) {
    return updateLayoutOnConflict(send(updates, commit, background));
  }

  private <T> CompletableFuture<T> updateLayoutOnConflict(CompletableFuture<T> write) {
    return Futures.recover(
        write,
        ConflictException.class,
        failure -> {
          Conflict conflict = failure.getConflict();
          if (conflict.hasHeader()) {
            layouts.update(conflict.getDirectoryId(), conflict.getHeader());
          }
          throw failure;
        });
  }

  private CompletableFuture<Long> send(
      Map<Integer, Update> updates, Commit.Builder commit, boolean background) {
    long weight = getWeight(updates);
    // A move must pass through the sequencer, which announces it to every node.
    if (updates.size() == 1
        && weight <= PartitionRequests.MAX_BATCH_WEIGHT
        && commit.getMovedDirectoryIdsCount() == 0) {
      Map.Entry<Integer, Update> only = updates.entrySet().iterator().next();
      return background && TransactionGroup.isSmall(updates)
          ? backgroundWriteGroups
              .computeIfAbsent(only.getKey(), this::createWriteGroups)
              .commit(updates, commit)
          : writeDirectly(only.getKey(), only.getValue(), commit, background);
    }
    if (TransactionGroup.isSmall(updates)) {
      return (background ? backgroundGroups : foregroundGroups).commit(updates, commit);
    }
    return background
        ? commitInTwoPhases(updates, commit, /* background= */ true, /* isGroup= */ false)
        : commitInForeground(updates, commit, /* isGroup= */ false);
  }

  private GroupCommitter createWriteGroups(int partition) {
    return new GroupCommitter(
        scheduler,
        /* undelayedCommitCount= */ 1,
        MAX_BACKGROUND_DELAY,
        (updates, commit, isGroup) ->
            writeDirectly(
                partition, updates.values().iterator().next(), commit, /* background= */ true));
  }

  private CompletableFuture<Long> writeDirectly(
      int partition, Update update, Commit.Builder commit, boolean background) {
    var write =
        DirectWrite.newBuilder().setUpdate(update).addAllPathChecks(commit.getPathChecksList());
    return partitions
        .write(partition, PartitionRequest.newBuilder().setBackground(background).setWrite(write))
        .thenApply(PeerResponse::getTimestamp);
  }

  private static long getWeight(Map<Integer, Update> updates) {
    return updates.values().stream().mapToLong(PartitionRequests::getWeight).sum();
  }

  private CompletableFuture<Long> commitInForeground(
      Map<Integer, Update> updates, Commit.Builder commit, boolean isGroup) {
    long queuedNanos = scheduler.nanoTime();
    return twoPhaseLimiter.run(
        () -> {
          if (scheduler.nanoTime() - queuedNanos > TWO_PHASE_QUEUE_TIMEOUT.toNanos()) {
            throw new RequestException(
                ErrorCode.OVERLOADED, "The node has too many two-phase commits; retry later");
          }
          return commitInTwoPhases(updates, commit, /* background= */ false, isGroup);
        });
  }

  private CompletableFuture<Long> commitInTwoPhases(
      Map<Integer, Update> updates, Commit.Builder commit, boolean background, boolean isGroup) {
    boolean deferrable =
        !background
            && updates.values().stream().mapToLong(Update::getSerializedSize).sum()
                <= (isGroup ? MAX_DEFERRABLE_GROUP_BYTES : MAX_DEFERRABLE_BYTES);
    TwoPhaseCommit transaction = beginTwoPhase(background, deferrable);
    CompletableFuture<Long> committed =
        transaction.commitAfter(
            transaction.prepare(splitIntoChunks(updates), getWeight(updates)), commit);
    return isGroup
        ? Futures.recover(
            committed,
            ConflictException.class,
            conflict -> transaction.awaitResolution().thenCompose(unused -> committed))
        : committed;
  }

  static Map<Integer, List<Update>> splitIntoChunks(Map<Integer, Update> updates) {
    Map<Integer, List<Update>> chunks = new TreeMap<>();
    updates.forEach((partition, update) -> chunks.put(partition, splitIntoChunks(update)));
    return chunks;
  }

  private static List<Update> splitIntoChunks(Update update) {
    if (PartitionRequests.getWeight(update) <= MAX_CHUNK_WEIGHT) {
      return List.of(update);
    }
    List<Update> pieces = new ArrayList<>();
    for (ShardUpdate shard : update.getShardsList()) {
      ShardUpdate withoutSlots = shard.toBuilder().clearSlots().build();
      if (shard.getSlotsCount() == 0) {
        pieces.add(Update.newBuilder().addShards(shard).build());
      }
      for (List<SlotUpdate> slots : Lists.partition(shard.getSlotsList(), MAX_CHUNK_WEIGHT)) {
        pieces.add(
            Update.newBuilder().addShards(withoutSlots.toBuilder().addAllSlots(slots)).build());
      }
    }
    for (List<RowUpdate> rows : Lists.partition(update.getRowsList(), MAX_CHUNK_WEIGHT)) {
      pieces.add(Update.newBuilder().addAllRows(rows).build());
    }
    List<Update.Builder> chunks = new ArrayList<>();
    int weight = MAX_CHUNK_WEIGHT;
    for (Update piece : pieces) {
      if (weight >= MAX_CHUNK_WEIGHT) {
        chunks.add(Update.newBuilder());
        weight = 0;
      }
      chunks.get(chunks.size() - 1).mergeFrom(piece);
      weight += PartitionRequests.getWeight(piece);
    }
    return chunks.stream().map(Update.Builder::build).toList();
  }
}
