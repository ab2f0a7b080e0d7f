package io.listguard.protocol.rpc;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Writes one large reply per iteration of an event loop, so that the loop keeps reading requests
 * and pings while hundreds of readers get a listing. Used only on that loop.
 */
final class LargeReplyQueue {
  /** A listing of about 16,000 entries, which takes 0.1 ms to send. */
  static final int MIN_ATTACHMENT_COUNT = 32;

  private final EventLoop loop;
  private final Queue<Runnable> writes = new ArrayDeque<>();

  LargeReplyQueue(EventLoop loop) {
    this.loop = loop;
  }

  void addWrite(Runnable write) {
    writes.add(write);
    if (writes.size() == 1) {
      scheduleNextWrite();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
  private void scheduleNextWrite() {
    // Unlike execute, this runs only after the loop has polled its sockets.
    loop.schedule(this::runNextWrite, 0, TimeUnit.NANOSECONDS);
  }

  private void runNextWrite() {
    Runnable write = writes.remove();
    if (!writes.isEmpty()) {
      scheduleNextWrite();
    }
    write.run();
  }
}
