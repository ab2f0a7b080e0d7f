package io.listguard.server.transaction;

import io.listguard.common.Scheduler;
import java.util.function.IntConsumer;

/** Spreads the completions of one batch over the scheduler's threads. */
final class Dispatch {
  private static final int COMPLETIONS_PER_TASK = 16;

  private Dispatch() {}

  static void forEachIndex(Scheduler scheduler, int count, IntConsumer action) {
    for (int start = 0; start < count; start += COMPLETIONS_PER_TASK) {
      int first = start;
      scheduler.execute(
          () -> {
            for (int i = first; i < Math.min(count, first + COMPLETIONS_PER_TASK); i++) {
              action.accept(i);
            }
          });
    }
  }
}
