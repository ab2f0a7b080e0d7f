package io.listguard.server.testing;

import io.listguard.common.Scheduler;
import io.listguard.common.SimulatedScheduler;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** One run of a process in a simulation. Its tasks wait while it is paused and end when it dies. */
public final class SimulatedProcess implements Scheduler {
  private final SimulatedScheduler world;
  private final long clockOffsetNanos;
  private long pauseEndNanos;
  private boolean alive = true;

  public SimulatedProcess(SimulatedScheduler world) {
    this.world = world;
    this.clockOffsetNanos = world.getRandom().nextLong();
  }

  public void kill() {
    alive = false;
  }

  public void pause(Duration duration) {
    pauseEndNanos = Math.max(pauseEndNanos, world.nanoTime() + duration.toNanos());
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isRunning() {
    return alive && world.nanoTime() >= pauseEndNanos;
  }

  private void runTask(Runnable task) {
    if (isRunning()) {
      task.run();
    } else if (alive) {
      world.schedule(Duration.ofNanos(pauseEndNanos - world.nanoTime()), () -> execute(task));
    }
  }

  @Override
  public void execute(Runnable task) {
    world.execute(() -> runTask(task));
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return world.schedule(delay, () -> runTask(task));
  }

  @Override
  public long nanoTime() {
    return world.nanoTime() + clockOffsetNanos;
  }

  @Override
  public long currentTimeMillis() {
    return world.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return world.getRandom();
  }
}
