package io.listguard.protocol.rpc;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that sleeps between polls of its sockets. Neither a packet nor a task wakes it
 * meanwhile, so one wake-up serves a batch (journal/231-generator-cost.md).
 */
final class PacedEventLoop extends SingleThreadIoEventLoop {
  private final long pollIntervalNanos;
  private long nextPollNanos = System.nanoTime();

  PacedEventLoop(
      IoEventLoopGroup parent,
      Executor executor,
      IoHandlerFactory handlers,
      Duration pollInterval) {
    super(parent, executor, handlers);
    pollIntervalNanos = pollInterval.toNanos();
  }

  @Override
  protected int runIo() {
    if (!hasTasks()) {
      LockSupport.parkNanos(nextPollNanos - System.nanoTime());
    }
    nextPollNanos = System.nanoTime() + pollIntervalNanos;
    return super.runIo();
  }
}
