package io.listguard.server.index.coordinator;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.server.index.proto.PartitionProgress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the timestamp up to which each of this node's replicas has all writes of its partition.
 * The leaders are asked only while reads need a later one.
 */
final class ReplicaProgress {
  /** A shard is read from its leader for about this long after a write. */
  private static final Duration MIN_REQUEST_INTERVAL = Duration.ofMillis(200);

  private static final class Partition {
    final AtomicBoolean requesting = new AtomicBoolean();
    volatile long nextRequestNanos;
    volatile @Nullable PartitionProgress latest;

    /** A follower applies the log index of {@code latest} only after its next append. */
    volatile @Nullable PartitionProgress previous;

    Partition(long nowNanos) {
      nextRequestNanos = nowNanos;
    }
  }

  private final Scheduler scheduler;
  private final IntFunction<CompletableFuture<PartitionProgress>> requester;
  private final List<Partition> partitions;

  ReplicaProgress(
      Scheduler scheduler,
      int partitionCount,
      IntFunction<CompletableFuture<PartitionProgress>> requester) {
    this.scheduler = scheduler;
    this.requester = requester;
    partitions =
        Stream.generate(() -> new Partition(scheduler.nanoTime())).limit(partitionCount).toList();
  }

  /** Returns the latest known progress whose log index is at most {@code appliedIndex}. */
  @Nullable PartitionProgress findApplied(int partition, long appliedIndex) {
    Partition state = partitions.get(partition);
    PartitionProgress latest = state.latest;
    PartitionProgress candidate =
        latest != null && latest.getLogIndex() <= appliedIndex ? latest : state.previous;
    return candidate != null && candidate.getLogIndex() <= appliedIndex ? candidate : null;
  }

  /** Asks the leader for a later progress, unless a request is running or recent. */
  void refreshProgress(int partition) {
    Partition state = partitions.get(partition);
    long nowNanos = scheduler.nanoTime();
    if (nowNanos - state.nextRequestNanos >= 0 && state.requesting.compareAndSet(false, true)) {
      state.nextRequestNanos = nowNanos + MIN_REQUEST_INTERVAL.toNanos();
      Futures.addCallback(
          Futures.call(() -> requester.apply(partition)),
          progress -> {
            state.previous = state.latest;
            state.latest = progress;
            state.requesting.set(false);
          },
          failure -> state.requesting.set(false));
    }
  }
}
