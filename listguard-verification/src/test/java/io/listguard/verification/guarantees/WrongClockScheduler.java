package io.listguard.verification.guarantees;

import io.listguard.common.Scheduler;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Its wall clock is a day ahead, and its monotonic clock has stopped, as on a suspended host. */
record WrongClockScheduler(Scheduler delegate) implements Scheduler {
  @Override
  public long currentTimeMillis() {
    return delegate.currentTimeMillis() + Duration.ofDays(1).toMillis();
  }

  @Override
  public long nanoTime() {
    return 0;
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return delegate.schedule(delay, task);
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(task);
  }
}
