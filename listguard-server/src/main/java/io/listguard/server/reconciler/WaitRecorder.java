package io.listguard.server.reconciler;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.CallerWaits;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Sums the time that this node's callers wait for direct writers, by tree. Thread-safe. */
final class WaitRecorder {
  /** A table is usually this deep, as {@code /warehouse/sales} is. */
  private static final int TREE_DEPTH = 2;

  private static final int MAX_TREE_COUNT = 1000;
  private static final int REPORTED_COUNT = 20;

  /** Outlasts the interval between two nightly runs. */
  private static final Duration MAX_IDLE_TIME = Duration.ofHours(25);

  private final Cache<NamespacePath, CallerWaits> waitsByTree;

  WaitRecorder(Scheduler scheduler) {
    waitsByTree =
        Caffeine.newBuilder()
            .maximumSize(MAX_TREE_COUNT)
            .expireAfterWrite(MAX_IDLE_TIME)
            .ticker(scheduler::nanoTime)
            .executor(Runnable::run)
            .build();
  }

  void recordWait(NamespacePath removedPath, Duration duration) {
    NamespacePath tree =
        removedPath.getAncestor(Math.min(TREE_DEPTH, removedPath.getNames().size() - 1));
    waitsByTree
        .asMap()
        .compute(
            tree,
            (unused, known) -> {
              CallerWaits.Builder waits =
                  known == null
                      ? CallerWaits.newBuilder().setPath(tree.toString())
                      : known.toBuilder();
              return waits
                  .setCallCount(waits.getCallCount() + 1)
                  .setTotalMillis(waits.getTotalMillis() + duration.toMillis())
                  .build();
            });
  }

  /** Returns the longest totals first, and forgets the trees that have become exclusive. */
  List<CallerWaits> listWaits(Predicate<NamespacePath> isExclusive) {
    waitsByTree.asMap().keySet().removeIf(isExclusive);
    return waitsByTree.asMap().values().stream()
        .sorted(Comparator.comparingLong(CallerWaits::getTotalMillis).reversed())
        .limit(REPORTED_COUNT)
        .toList();
  }
}
