package io.listguard.protocol.rpc;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Measures a group of event loops, and applies a {@link LoopPolicy} to it once it has started. */
public final class LoopBalancer {
  private final List<PacedEventLoop> loops;
  private final long[] busyNanosByLoop;
  private final LongAdder callerCount = new LongAdder();
  private long intervalStartNanos;
  private volatile int intervalNumber;
  private volatile int activeCount;
  private volatile boolean paced;

  LoopBalancer(List<PacedEventLoop> loops) {
    this.loops = loops;
    busyNanosByLoop = new long[loops.size()];
    activeCount = loops.size();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with its executor.
  void start(ScheduledExecutorService timer, Duration pollInterval, int minPacedCallerCount) {
    var policy = new LoopPolicy(loops.size(), minPacedCallerCount);
    setActiveCount(policy.getActiveCount());
    intervalStartNanos = System.nanoTime();
    long intervalNanos = LoopPolicy.INTERVAL.toNanos();
    timer.scheduleWithFixedDelay(
        () -> endInterval(policy, pollInterval),
        intervalNanos,
        intervalNanos,
        TimeUnit.NANOSECONDS);
  }

  /** Returns the number of loops, from index 0, that should get work. */
  public int getActiveCount() {
    return activeCount;
  }

  /** Returns whether the loops have so many callers that they poll at an interval. */
  public boolean isPaced() {
    return paced;
  }

  void setActiveCount(int activeCount) {
    this.activeCount = activeCount;
  }

  /** Spreads consecutive values of {@code number} evenly over the active loops. */
  public EventLoop selectLoop(int number) {
    return loops.get(Math.floorMod(number, activeCount));
  }

  /** Counts a caller in the current interval. The loops are paced only for many callers. */
  public void recordCaller() {
    callerCount.increment();
  }

  int getIntervalNumber() {
    return intervalNumber;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the timer writes intervalNumber.
  private void endInterval(LoopPolicy policy, Duration pollInterval) {
    long nowNanos = System.nanoTime();
    double totalLoad = 0;
    double maxLoad = 0;
    for (int index = 0; index < loops.size(); index++) {
      PacedEventLoop loop = loops.get(index);
      long busyNanos = loop.getBusyNanos(nowNanos);
      double load =
          Math.min(
              1, (double) (busyNanos - busyNanosByLoop[index]) / (nowNanos - intervalStartNanos));
      busyNanosByLoop[index] = busyNanos;
      loop.setSaturated(load >= LoopPolicy.SATURATED_LOAD);
      totalLoad += load;
      maxLoad = Math.max(maxLoad, load);
    }
    intervalStartNanos = nowNanos;
    intervalNumber++;
    policy.recordInterval(totalLoad, maxLoad, callerCount.sumThenReset());
    setActiveCount(policy.getActiveCount());
    paced = policy.isPaced();
    loops.forEach(loop -> loop.setPollInterval(paced ? pollInterval : Duration.ZERO));
  }
}
