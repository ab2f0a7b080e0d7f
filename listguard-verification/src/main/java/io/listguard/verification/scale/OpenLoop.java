package io.listguard.verification.scale;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Starts calls at Poisson arrival times, and measures each latency from the scheduled start. */
final class OpenLoop {
  /**
   * {@code droppedCount} arrivals found every caller busy. They count as infinitely slow. The calls
   * that the {@link RateSchedule} exempts are only in {@code burstLatencyMicros}.
   */
  record Result(
      Histogram latencyMicros,
      Histogram burstLatencyMicros,
      long droppedCount,
      double callsPerSecond) {
    long getCompletedCount() {
      return latencyMicros.getTotalCount() + burstLatencyMicros.getTotalCount();
    }

    double getP99Millis() {
      long completedCount = latencyMicros.getTotalCount();
      double percentile = 99.0 * (completedCount + droppedCount) / completedCount;
      return percentile <= 100
          ? latencyMicros.getValueAtPercentile(percentile) / 1e3
          : Double.POSITIVE_INFINITY;
    }
  }

  /** A call that needs its scheduled start. */
  interface Call {
    CompletableFuture<Void> start(int number, long scheduledNanos);
  }

  /** A wake-up costs more than a call. The late start counts toward the call's latency. */
  private static final long OWN_THREAD_MIN_DELAY_NANOS = 1_000_000;

  private static final long MAX_DELAY_NANOS = 50_000_000;

  private final ScenarioContext context;
  private final int callerCount;
  private final Semaphore idleCallers;
  private final Histogram latencyMicros = new ConcurrentHistogram(3);
  private final Histogram burstLatencyMicros = new ConcurrentHistogram(3);
  private final RateSchedule schedule;
  private final long startNanos = System.nanoTime();
  private final long minDelayNanos;
  private final Call call;
  private final AtomicInteger callCount = new AtomicInteger();
  private final LongAdder droppedCount = new LongAdder();
  private final List<Arrivals> streams = new ArrayList<>();
  private volatile boolean stopped;

  /** Starts the load on a thread of its own. {@code call} receives consecutive numbers from 0. */
  OpenLoop(
      ScenarioContext context,
      double callsPerSecond,
      int callerCount,
      IntFunction<CompletableFuture<Void>> call) {
    this(
        context,
        List.of(createThread()),
        OWN_THREAD_MIN_DELAY_NANOS,
        RateSchedule.STEADY,
        callsPerSecond,
        callerCount,
        (number, scheduledNanos) -> call.apply(number));
  }

  /** Each thread starts an equal share of the calls. A sum of Poisson processes is one itself. */
  OpenLoop(
      ScenarioContext context,
      List<? extends ScheduledExecutorService> threads,
      RateSchedule schedule,
      double callsPerSecond,
      int callerCount,
      Call call) {
    this(context, threads, /* minDelayNanos= */ 0, schedule, callsPerSecond, callerCount, call);
  }

  private OpenLoop(
      ScenarioContext context,
      List<? extends ScheduledExecutorService> threads,
      long minDelayNanos,
      RateSchedule schedule,
      double callsPerSecond,
      int callerCount,
      Call call) {
    this.context = context;
    this.schedule = schedule;
    this.minDelayNanos = minDelayNanos;
    this.callerCount = callerCount;
    this.call = call;
    idleCallers = new Semaphore(callerCount);
    for (ScheduledExecutorService thread : threads) {
      var stream = new Arrivals(thread, callsPerSecond / threads.size());
      if (!streams.isEmpty()) {
        stream.drawNextArrival(); // One call starts at once.
      }
      streams.add(stream);
      thread.execute(stream);
    }
  }

  /** The thread ends when it is idle. */
  private static ScheduledExecutorService createThread() {
    var executor = new ScheduledThreadPoolExecutor(1, task -> new Thread(task, "open-loop"));
    executor.setKeepAliveTime(1, TimeUnit.SECONDS);
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  /** The arrivals of one thread. */
  private final class Arrivals implements Runnable {
    final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final ScheduledExecutorService thread;
    private final double callsPerSecond;
    private long nextNanos = startNanos;

    Arrivals(ScheduledExecutorService thread, double callsPerSecond) {
      this.thread = thread;
      this.callsPerSecond = callsPerSecond;
    }

    void drawNextArrival() {
      nextNanos +=
          (long)
              (ThreadLocalRandom.current().nextExponential()
                  * 1e9
                  / (callsPerSecond * schedule.getFactor(nextNanos - startNanos)));
    }

    /** Starts the calls that were due on entry, so that the thread's other work goes on. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
    public void run() {
      long nowNanos = System.nanoTime();
      for (; nextNanos - nowNanos <= 0 && isRunning(); drawNextArrival()) {
        startCall(nextNanos);
      }
      if (isRunning()) {
        long delayNanos = Math.max(minDelayNanos, Math.min(nextNanos - nowNanos, MAX_DELAY_NANOS));
        thread.schedule(this, nowNanos + delayNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      } else {
        ended.complete(null);
      }
    }
  }

  private boolean isRunning() {
    return !stopped && context.isRunning();
  }

  private void startCall(long scheduledNanos) {
    if (!idleCallers.tryAcquire()) {
      droppedCount.increment();
      return;
    }
    Histogram histogram =
        schedule.isExempt(scheduledNanos - startNanos) ? burstLatencyMicros : latencyMicros;
    context.startCall(
        number ->
            call.start(number, scheduledNanos)
                .thenRun(() -> histogram.recordValue((System.nanoTime() - scheduledNanos) / 1000)),
        callCount.getAndIncrement(),
        idleCallers);
  }

  long getCompletedCount() {
    return latencyMicros.getTotalCount() + burstLatencyMicros.getTotalCount();
  }

  void stopArrivals() {
    stopped = true;
  }

  /** Waits for the calls in flight, and throws the scenario's first failure. */
  @CanIgnoreReturnValue
  Result stop() {
    stopped = true;
    streams.forEach(stream -> stream.ended.join());
    context.acquirePermits(idleCallers, callerCount);
    return new Result(
        latencyMicros,
        burstLatencyMicros,
        droppedCount.sum(),
        getCompletedCount() * 1e9 / (System.nanoTime() - startNanos));
  }
}
