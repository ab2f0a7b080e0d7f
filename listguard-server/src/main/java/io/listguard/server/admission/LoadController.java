package io.listguard.server.admission;

import com.google.common.primitives.Longs;
import io.listguard.common.Scheduler;
import io.listguard.protocol.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Sets the windows of the lanes that have filled theirs. While several jobs are active and tasks
 * wait for the node's threads, the windows of the heaviest jobs shrink, and the others grow. A lone
 * job has no window. The controller runs only while a lane is watched or has queued requests.
 */
final class LoadController {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(10);
  private static final int TICKS_PER_TIMEOUT_CHECK = 5;

  private static final long OTHER_JOB_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long UNWATCH_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A job with less than this part of the node's recent cost is not the cause of a delay. */
  private static final int MIN_HEAVY_SHARE_DIVISOR = 16;

  /**
   * The watched lanes together keep this weight, about a quarter of a core. A delay that remains
   * has another cause, such as a busy machine, and starving the jobs would not end it.
   */
  private static final long GUARANTEED_WEIGHT_NANOS = Duration.ofMillis(40).toNanos();

  /** Recent cost loses this part at each tick, so it covers about 160 ms. */
  private static final int DECAY_DIVISOR = 16;

  private static final long MAX_STALL_NANOS = Duration.ofMillis(500).toNanos();

  /** For each tick. It halves a count in 2.3 s. */
  private static final double STALL_DECAY = 0.997;

  private static final class Watch {
    final Lane lane;
    long lastTotalCostNanos;
    long recentCostNanos;
    long lastBusyNanos;
    long lastProgressNanos;

    /**
     * The long requests that are left out of the window, so that they block no others of the job.
     */
    double stalledCount;

    Watch(Lane lane, long nowNanos) {
      this.lane = lane;
      lastTotalCostNanos = lane.totalCostNanos.get();
      lastBusyNanos = nowNanos;
      lastProgressNanos = nowNanos;
    }

    void updateStalledCount(long nowNanos) {
      int runningCount = lane.runningCount.get();
      stalledCount = Math.min(stalledCount * STALL_DECAY, runningCount);
      if (lane.queue.getSize() == 0
          || nowNanos - lane.lastDequeueNanos < 2 * TICK_INTERVAL.toNanos()) {
        lastProgressNanos = nowNanos;
      } else if (nowNanos - lastProgressNanos >= MAX_STALL_NANOS) {
        stalledCount = runningCount;
        lastProgressNanos = nowNanos;
      }
    }

    long getWeight() {
      return recentCostNanos + lane.runningCount.get() * lane.getMeanCostNanos();
    }
  }

  final LongAdder totalCostNanos = new LongAdder();

  private final Scheduler scheduler;
  private final List<RequestLimiter> limiters;
  private final ReadWriteBalancer balancer;
  private final ThreadDelays threads;
  private final long maxQueuedCount;
  private final AtomicBoolean ticking = new AtomicBoolean();
  private volatile boolean backlogGrew;

  private volatile int queuedCount;
  private volatile long longestDelayNanos;
  private volatile @Nullable Job sampledJob;
  private volatile long sampleNanos;

  /** When a job other than the sampled one last sent a request, give or take an interval. */
  private volatile long otherJobNanos;

  // Guarded by this.
  private final List<Watch> watches = new ArrayList<>();

  private long lastTotalCostNanos;
  private long recentCostNanos;
  private long tickCount;

  /** With more than {@code maxQueuedCount} waiting requests, the slowest lanes take no more. */
  LoadController(
      Scheduler scheduler,
      Map<Request.BodyCase, RequestLimiter> limitersByType,
      ThreadDelays threads,
      long maxQueuedCount) {
    this.scheduler = scheduler;
    limiters = List.copyOf(limitersByType.values());
    balancer = new ReadWriteBalancer(limitersByType);
    this.threads = threads;
    this.maxQueuedCount = maxQueuedCount;
    sampleNanos = scheduler.nanoTime() - OTHER_JOB_MEMORY_NANOS;
    otherJobNanos = sampleNanos;
  }

  /** Writes shared memory only a few times a second. A lost update is repaired by the next. */
  void recordArrival(Job job, long nowNanos) {
    boolean switched = job != sampledJob;
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS
        || (switched && nowNanos - otherJobNanos >= 2 * SAMPLE_INTERVAL_NANOS)) {
      if (switched) {
        otherJobNanos = sampleNanos;
      }
      sampledJob = job;
      sampleNanos = nowNanos;
    }
  }

  /** Is called after {@code lane} has queued a request. */
  void recordBacklog(Lane lane) {
    if (lane.watchedWindow == 0 && lane.isWindowFull()) {
      watchLane(lane);
    }
    if (!backlogGrew) {
      backlogGrew = true;
    }
    startTicking();
  }

  boolean hasRecentCallers(long nowNanos) {
    return nowNanos - sampleNanos < OTHER_JOB_MEMORY_NANOS;
  }

  /** Returns the delay above which a lane has no room for another request. */
  long getOverflowDelayNanos() {
    return queuedCount > maxQueuedCount ? longestDelayNanos / 4 : Long.MAX_VALUE;
  }

  int getQueuedCount() {
    return queuedCount;
  }

  private void startTicking() {
    if (!ticking.get() && ticking.compareAndSet(false, true)) {
      scheduler.scheduleSignal(TICK_INTERVAL, this::runTick);
    }
  }

  private synchronized void watchLane(Lane lane) {
    if (watches.isEmpty()) {
      lastTotalCostNanos = totalCostNanos.sum();
      recentCostNanos = 0;
    }
    if (lane.watchedWindow == 0) {
      lane.watchedWindow = lane.getMinWindow();

      watches.add(new Watch(lane, scheduler.nanoTime()));
    }
  }

  private void runTick() {
    backlogGrew = false;
    long nowNanos = scheduler.nanoTime();
    ThreadDelays.Level level = threads.measureDelays(nowNanos);
    boolean watching = adjustWindows(level != ThreadDelays.Level.PROMPT, nowNanos);
    if (++tickCount % TICKS_PER_TIMEOUT_CHECK == 0) {
      refuseLateRequests(nowNanos);
    }
    int count = 0;
    for (int i = 0; i < limiters.size(); i++) {
      // The first one gets what a token's limit has allowed since the last tick.
      RequestLimiter limiter = limiters.get(Math.floorMod(tickCount + i, limiters.size()));
      count += limiter.serveBacklog(level != ThreadDelays.Level.SATURATED);
    }
    balancer.balanceLimits(nowNanos);
    queuedCount = count;
    ticking.set(false);
    if (watching || count > 0 || backlogGrew) {
      startTicking();
    }
  }

  private void refuseLateRequests(long nowNanos) {
    long longestNanos = 0;
    for (RequestLimiter limiter : limiters) {
      limiter.refuseLateRequests(nowNanos);
      longestNanos = Math.max(longestNanos, limiter.getLongestDelayNanos(nowNanos));
    }
    longestDelayNanos = longestNanos;
  }

  /** Returns whether any lane is still watched. */
  private synchronized boolean adjustWindows(boolean congested, long nowNanos) {
    long total = totalCostNanos.sum();
    recentCostNanos += total - lastTotalCostNanos - recentCostNanos / DECAY_DIVISOR;
    lastTotalCostNanos = total;
    long heaviestWeight = 0;
    boolean alone = nowNanos - otherJobNanos >= OTHER_JOB_MEMORY_NANOS;
    for (Watch watch : watches) {
      long laneTotal = watch.lane.totalCostNanos.get();
      watch.recentCostNanos +=
          laneTotal - watch.lastTotalCostNanos - watch.recentCostNanos / DECAY_DIVISOR;
      watch.lastTotalCostNanos = laneTotal;
      heaviestWeight = Math.max(heaviestWeight, watch.getWeight());
      alone &= watch.lane.job == sampledJob;
    }

    long minHeavyWeight =
        Longs.max(
            heaviestWeight * 3 / 4,
            recentCostNanos / MIN_HEAVY_SHARE_DIVISOR,
            GUARANTEED_WEIGHT_NANOS / Math.max(1, watches.size()));
    for (Watch watch : watches) {
      watch.updateStalledCount(nowNanos);
      watch.lane.watchedWindow =
          alone
              ? Integer.MAX_VALUE
              : getNextWindow(watch, congested && watch.getWeight() >= minHeavyWeight);
    }
    watches.removeIf(watch -> unwatchIfQuiet(watch, nowNanos));
    return !watches.isEmpty();
  }

  /**
   * Grows slowly enough that the work of requests which first wait for the store shows in time. An
   * unused window is capped, so that a job cannot save it up for costlier requests.
   */
  private static int getNextWindow(Watch watch, boolean shrinking) {
    Lane lane = watch.lane;
    int minWindow = lane.getMinWindow() + (int) Math.round(watch.stalledCount);
    int window = Math.min(lane.watchedWindow, 2 * lane.runningCount.get() + minWindow);
    if (shrinking) {
      // The last decrease must take effect first, so that one stall causes only one.
      int runningCount = lane.runningCount.get();
      window = runningCount > window ? window : runningCount * 3 / 4;
    } else if (lane.queue.getSize() > 0) {
      window += Math.max(1, window / 8);
    }
    return Math.max(minWindow, window);
  }

  private static boolean unwatchIfQuiet(Watch watch, long nowNanos) {
    Lane lane = watch.lane;
    if (lane.getRequestCount() >= lane.getMinWindow()) {
      watch.lastBusyNanos = nowNanos;
    }
    if (nowNanos - watch.lastBusyNanos < UNWATCH_DELAY_NANOS) {
      return false;
    }
    lane.watchedWindow = 0;

    return true;
  }
}
