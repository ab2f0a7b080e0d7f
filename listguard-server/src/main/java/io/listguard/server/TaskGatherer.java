package io.listguard.server;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of a short interval one after another on one thread of a pool. Most take less time
 * than the wake-up of a thread with cold caches (journal/1211-random-knobs.md).
 *
 * <p>Invariant: a task starts, or is in the pool's own queue, by the third tick after its arrival.
 * So a long task delays no other for longer, and a burst gets all threads.
 */
final class TaskGatherer implements Executor {
  static final int MAX_GATHERED_COUNT = 32;
  private static final int MAX_RUNNER_COUNT = 2;

  private final Executor pool;
  private final Executor nextTick;

  // Guarded by this.
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int runnerCount;
  private boolean tickScheduled;

  /** {@code nextTick} runs its argument once, after the interval. */
  TaskGatherer(Executor pool, Executor nextTick) {
    this.pool = pool;
    this.nextTick = nextTick;
  }

  @Override
  public void execute(Runnable task) {
    List<Runnable> released = List.of();
    boolean needsTick;
    synchronized (this) {
      tasks.add(task);
      if (runnerCount == MAX_RUNNER_COUNT || tasks.size() > MAX_GATHERED_COUNT) {
        released = takeAllTasks();
      }
      needsTick = !tickScheduled && !tasks.isEmpty();
      tickScheduled |= needsTick;
    }
    released.forEach(pool::execute);
    if (needsTick) {
      nextTick.execute(this::handleTick);
    }
  }

  private void handleTick() {
    List<Runnable> released;
    boolean needsTick;
    synchronized (this) {
      if (tasks.isEmpty() || runnerCount == MAX_RUNNER_COUNT) {
        released = takeAllTasks();
      } else {
        runnerCount++;
        released = List.of(this::runTasks);
      }
      needsTick = !tasks.isEmpty();
      tickScheduled = needsTick;
    }
    released.forEach(pool::execute);
    if (needsTick) {
      nextTick.execute(this::handleTick);
    }
  }

  private List<Runnable> takeAllTasks() {
    List<Runnable> taken = new ArrayList<>(tasks);
    tasks.clear();
    return taken;
  }

  /** A task's exception goes to the pool, and the next tick starts the remaining tasks. */
  private void runTasks() {
    try {
      for (Runnable task; (task = pollTask()) != null; ) {
        task.run();
      }
    } finally {
      synchronized (this) {
        runnerCount--;
      }
    }
  }

  private synchronized @Nullable Runnable pollTask() {
    return tasks.poll();
  }
}
