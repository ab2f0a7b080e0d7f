package io.listguard.protocol.rpc;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * One timer for all channels of an event loop, in place of one for each call. Idle channels cost
 * nothing. Used only on that loop.
 */
final class TimeoutTicker {
  static final long TICK_MILLIS = 50;

  private final EventLoop loop;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean scheduled;

  TimeoutTicker(EventLoop loop) {
    this.loop = loop;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The tick is never cancelled.
  void runAtNextTick(Runnable task) {
    tasks.add(task);
    if (!scheduled) {
      scheduled = true;
      loop.schedule(this::runTasks, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void runTasks() {
    scheduled = false;
    for (int count = tasks.size(); count > 0; count--) {
      tasks.remove().run();
    }
  }
}
