package io.listguard.server.admission;

import com.google.common.primitives.Ints;
import io.listguard.common.Scheduler;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits the requests of one type, over all jobs. Its {@link ThroughputLimit} keeps each below the
 * timeouts of locks and peer calls (journal/014-cpu-starvation.md). Waiting lanes take turns by
 * start-time fair queueing: tokens get equal cost, and so do the jobs of one token.
 *
 * <p>Requests are also slow while they wait for the store or an election. So the limit is exceeded
 * for as long as the node's threads start new tasks promptly.
 */
final class RequestLimiter {
  private static final int MAX_EXTRA_COUNT = 4096;

  private record OverdueLane(Lane lane, long deadlineNanos) {}

  /**
   * Applies to the lanes that wait for this limiter. Their own policies would not agree: those that
   * shed leave their share to the others, which then keep long queues.
   */
  final ShedPolicy shedPolicy = new ShedPolicy();

  private final Scheduler scheduler;
  private final AtomicInteger runningCount = new AtomicInteger();
  private final ThroughputLimit limit;

  // Guarded by this.
  private final Set<Lane> backloggedLanes = new LinkedHashSet<>();

  /**
   * The backlogged lanes that wait for this limiter, and not for their window or token. All light
   * jobs have the same tag, so among them the oldest request, or a retry, goes first.
   */
  private final Queue<Lane> readyLanes =
      new PriorityQueue<>(
          Comparator.<Lane>comparingLong(lane -> lane.queue.startTag)
              .thenComparingLong(lane -> lane.queue.deadlineNanos));

  /**
   * Lanes whose first request has used a third of its timeout, as of the last {@link
   * #refuseLateRequests}. They get every second start, because the fair order alone puts all of a
   * short overload's delay on the few lanes that happen to be longest.
   */
  private final Queue<OverdueLane> overdueLanes =
      new PriorityQueue<>(Comparator.comparingLong(OverdueLane::deadlineNanos));

  /** The longest wait in a ready lane, as of the last {@link #refuseLateRequests}. */
  private long longestReadyDelayNanos;

  private boolean overdueTurn;
  private long virtualTime;
  private int extraCount;

  // Written under the lock.
  private volatile boolean hasReadyLanes;

  RequestLimiter(Scheduler scheduler) {
    this.scheduler = scheduler;
    limit = new ThroughputLimit(scheduler.nanoTime());
  }

  /** Concurrent callers may each exceed the limit by one. */
  boolean tryAcquire(TokenShare token, long nowNanos) {
    if (hasReadyLanes) {
      return false;
    }
    if ((runningCount.get() >= limit.getLimit() || limit.isOutdated(nowNanos))
        && runningCount.get() >= limit.updateLimit(nowNanos)) {
      return false;
    }
    if (token.isLimited() && !token.tryAcquire(nowNanos)) {
      return false;
    }
    runningCount.incrementAndGet();
    return true;
  }

  /** A start that this misses in a race happens at the next {@link #serveBacklog}. */
  void release(Lane lane) {
    runningCount.decrementAndGet();
    limit.recordCompletion();
    if (hasReadyLanes || lane.queue.getSize() > 0) {
      serveLane(lane);
    }
  }

  synchronized void enqueue(Lane lane, QueuedRequest request, long overflowDelayNanos) {
    // A hedge's lane is usually new, and would overtake the first attempts in the fair order.
    if (request.request().getHedge()
        && hasReadyLanes
        && longestReadyDelayNanos > request.timeoutNanos()) {
      lane.queue.refuseRequest(request, /* retryAfterMillis= */ 0);
      return;
    }
    lane.queue.add(request, overflowDelayNanos);
    if (backloggedLanes.add(lane)) {
      lane.job.token.backloggedLaneCount.incrementAndGet();
    }
    serveLane(lane);
  }

  private synchronized void serveLane(Lane lane) {
    markIfReady(lane);
    startRequests(0);
  }

  /**
   * Starts what fits, and returns the number of requests that still wait. Each consecutive call
   * with {@code threadsIdle} exceeds the limit by twice as many.
   */
  synchronized int serveBacklog(boolean threadsIdle) {
    backloggedLanes.forEach(this::markIfReady);
    startRequests(threadsIdle ? extraCount : 0);
    extraCount = threadsIdle && hasReadyLanes ? Math.min(2 * extraCount + 1, MAX_EXTRA_COUNT) : 0;
    int queuedCount = 0;
    for (var lanes = backloggedLanes.iterator(); lanes.hasNext(); ) {
      Lane lane = lanes.next();
      queuedCount += lane.queue.getSize();
      if (lane.queue.getSize() == 0) {
        lanes.remove();
        lane.job.token.backloggedLaneCount.decrementAndGet();
      }
    }
    return queuedCount;
  }

  /** Returns how many more requests could run within the target latency. */
  int countUnusedPermits(long nowNanos) {
    return Math.max(0, limit.countRecentCompletions(nowNanos) - runningCount.get());
  }

  /**
   * Starts requests until {@code excessCount} more than the limit run, but from {@code minFactor}
   * to {@code maxFactor} times the limit.
   */
  synchronized void exceedLimit(int excessCount, int minFactor, int maxFactor, long nowNanos) {
    int ownLimit = limit.updateLimit(nowNanos);
    int raisedLimit =
        Ints.constrainToRange(ownLimit + excessCount, ownLimit * minFactor, ownLimit * maxFactor);
    startRequests(Math.max(0, raisedLimit - Math.max(ownLimit, runningCount.get())));
  }

  void scaleLimit(double factor) {
    limit.setFactor(factor);
  }

  /** Returns how long the request that starts next has waited, or 0 if none waits for the limit. */
  synchronized long getNextDelayNanos(long nowNanos) {
    return readyLanes.isEmpty() ? 0 : readyLanes.element().queue.getDelayNanos(nowNanos);
  }

  synchronized long getLongestDelayNanos(long nowNanos) {
    return backloggedLanes.stream()
        .mapToLong(lane -> lane.queue.getDelayNanos(nowNanos))
        .max()
        .orElse(0);
  }

  synchronized void refuseLateRequests(long nowNanos) {
    overdueLanes.clear();
    longestReadyDelayNanos = 0;
    for (Lane lane : backloggedLanes) {
      lane.queue.refuseLateRequests(nowNanos);
      markIfOverdue(lane, nowNanos);
      if (lane.queue.ready) {
        longestReadyDelayNanos =
            Math.max(longestReadyDelayNanos, lane.queue.getDelayNanos(nowNanos));
      }
    }
  }

  private void markIfOverdue(Lane lane, long nowNanos) {
    if (lane.queue.isOverdue(nowNanos)) {
      overdueLanes.add(new OverdueLane(lane, lane.queue.getFirstDeadlineNanos()));
    }
  }

  private void markIfReady(Lane lane) {
    LaneQueue queue = lane.queue;
    if (!queue.ready && queue.getSize() > 0 && !lane.isWindowFull()) {
      queue.ready = true;
      queue.startTag = Math.max(queue.startTag, virtualTime);
      queue.deadlineNanos = queue.getFirstDeadlineNanos();
      readyLanes.add(lane);
    }
  }

  private void startRequests(int countAboveLimit) {
    long nowNanos = scheduler.nanoTime();
    int freeCount = Math.max(0, limit.updateLimit(nowNanos) - runningCount.get()) + countAboveLimit;
    while (freeCount > 0 && !readyLanes.isEmpty()) {
      boolean overdue = overdueTurn && !overdueLanes.isEmpty();
      if (overdue ? tryStartOverdue(nowNanos) : tryStartNext(nowNanos)) {
        freeCount--;
        overdueTurn = !overdueTurn;
      }
    }
    hasReadyLanes = !readyLanes.isEmpty();
  }

  private boolean tryStartNext(long nowNanos) {
    Lane lane = readyLanes.remove();
    LaneQueue queue = lane.queue;
    queue.ready = false;
    if (queue.getSize() == 0 || !tryStartFirst(lane, nowNanos)) {
      return false;
    }
    virtualTime = Math.max(virtualTime, queue.startTag);
    queue.startTag += lane.getMeanCostNanos() * lane.job.token.backloggedLaneCount.get();
    markIfReady(lane);
    return true;
  }

  private boolean tryStartOverdue(long nowNanos) {
    Lane lane = overdueLanes.remove().lane();
    if (!lane.queue.isOverdue(nowNanos) || !tryStartFirst(lane, nowNanos)) {
      return false;
    }
    markIfOverdue(lane, nowNanos);
    return true;
  }

  private boolean tryStartFirst(Lane lane, long nowNanos) {
    TokenShare token = lane.job.token;
    if (lane.isWindowFull() || (token.isLimited() && !token.tryAcquire(nowNanos))) {
      return false;
    }
    runningCount.incrementAndGet();
    lane.runningCount.incrementAndGet();
    lane.lastDequeueNanos = nowNanos;
    shedPolicy.recordStart();
    lane.queue.remove().start(nowNanos);
    return true;
  }

  boolean isHalfEmpty() {
    return !hasReadyLanes && runningCount.get() < limit.getLimit() / 2;
  }
}
