package io.listguard.common;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.netty.util.HashedWheelTimer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Scheduler} on daemon threads and the system clocks. */
public final class SystemScheduler implements Scheduler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SystemScheduler.class);

  // Request ids must differ between processes that start together, so the seed is not the clock.
  private static final ThreadLocal<RandomGenerator> RANDOM =
      ThreadLocal.withInitial(() -> new SplittableRandom(new SecureRandom().nextLong()));

  // Takes no lock, unlike the timer queue, on which thousands of callers would form a convoy.
  private static final HashedWheelTimer TIMEOUTS =
      new HashedWheelTimer(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("listguard-timeout").build(),
          50,
          TimeUnit.MILLISECONDS);

  private final ForkJoinPool workers;
  private final ScheduledThreadPoolExecutor timers;

  public SystemScheduler(String name, int threadCount) {
    workers =
        new ForkJoinPool(
            threadCount,
            pool -> {
              var thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
              thread.setName(name + "-" + thread.getId());
              thread.setContextClassLoader(SystemScheduler.class.getClassLoader());
              return thread;
            },
            (thread, failure) -> LOG.error("Task failed on {}", thread.getName(), failure),
            /* asyncMode= */ true);
    timers =
        new ScheduledThreadPoolExecutor(
            1,
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat(name + "-timer").build(),
            new ThreadPoolExecutor.DiscardPolicy());
    timers.setRemoveOnCancelPolicy(true);
  }

  @Override
  public void execute(Runnable task) {
    workers.execute(task);
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return RANDOM.get();
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return scheduleSignal(delay, () -> execute(task));
  }

  @Override
  public Timer scheduleSignal(Duration delay, Runnable task) {
    var scheduled = timers.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> scheduled.cancel(false);
  }

  @Override
  public Timer scheduleTimeout(Duration delay, Runnable task) {
    return TIMEOUTS.newTimeout(
            expired -> schedule(Duration.ZERO, task), delay.toNanos(), TimeUnit.NANOSECONDS)
        ::cancel;
  }

  @Override
  public void close() {
    timers.shutdownNow();
    workers.shutdown();
  }
}
