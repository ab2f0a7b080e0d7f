package io.listguard.server.admission;

import com.google.common.primitives.Doubles;
import io.listguard.protocol.wire.Request.BodyCase;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps reads from starving writes on a saturated node. Both share the threads, but a write passes
 * through about five times as many queues. Its {@link ThroughputLimit} alone would fall to the
 * minimum because of a latency that the reads cause (journal/1240-starved-writes.md).
 *
 * <p>Writes may use the part of the reads' limits that the reads leave free, and twice their own
 * once they are delayed. While writes still wait longer than reads, the reads' limits shrink.
 */
final class ReadWriteBalancer {
  /**
   * Writes keep a latency below this multiple of the target, and reads may always have its inverse.
   */
  private static final int MAX_LATENCY_FACTOR = 4;

  /**
   * Applies to writes that have waited for the target latency. Larger batches cost less, and the
   * latency stays below the timeout of locks.
   */
  private static final int DELAYED_LATENCY_FACTOR = 2;

  private final List<RequestLimiter> readLimiters;
  private final List<RequestLimiter> writeLimiters;

  ReadWriteBalancer(Map<BodyCase, RequestLimiter> limitersByType) {
    readLimiters =
        Stream.of(BodyCase.LOOKUP, BodyCase.RESOLVE, BodyCase.LIST)
            .map(limitersByType::get)
            .toList();
    writeLimiters =
        Stream.of(BodyCase.MUTATION, BodyCase.OVERLAY).map(limitersByType::get).toList();
  }

  /** Is called at each tick of the {@link LoadController}, after it has served the backlogs. */
  void balanceLimits(long nowNanos) {
    int freeCount = 0;
    for (RequestLimiter reads : readLimiters) {
      freeCount += reads.countUnusedPermits(nowNanos);
    }
    long writeDelayNanos = 0;
    for (RequestLimiter writes : writeLimiters) {
      boolean delayed = writes.getNextDelayNanos(nowNanos) > ThroughputLimit.TARGET_LATENCY_NANOS;
      writes.exceedLimit(
          freeCount, delayed ? DELAYED_LATENCY_FACTOR : 1, MAX_LATENCY_FACTOR, nowNanos);
      writeDelayNanos = Math.max(writeDelayNanos, writes.getNextDelayNanos(nowNanos));
    }
    for (RequestLimiter reads : readLimiters) {
      double toleratedNanos =
          ThroughputLimit.TARGET_LATENCY_NANOS + (double) reads.getNextDelayNanos(nowNanos);
      reads.scaleLimit(
          Doubles.constrainToRange(toleratedNanos / writeDelayNanos, 1.0 / MAX_LATENCY_FACTOR, 1));
    }
  }
}
