package io.listguard.server.rpc;

import io.listguard.common.Scheduler;
import io.listguard.server.index.common.Pacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Collects the requests of all event loops to one node, so that they share a packet. */
final class SendBatcher {
  private final Scheduler scheduler;
  private final Executor sendLoop;
  private List<Runnable> sends = new ArrayList<>();
  private long batchNumber;
  private long lastFlushNanos;
  private long dueNanos;

  SendBatcher(Scheduler scheduler, Executor sendLoop) {
    this.scheduler = scheduler;
    this.sendLoop = sendLoop;
    this.lastFlushNanos = scheduler.nanoTime();
  }

  /**
   * Runs {@code send} on the send loop, at the latest {@code intervalNanos} after the previous
   * batch. So it is not delayed after an idle interval.
   */
  synchronized void addSend(long intervalNanos, Runnable send) {
    long sendDueNanos = lastFlushNanos + intervalNanos;
    sends.add(send);
    if (sends.size() == 1 || sendDueNanos - dueNanos < 0) {
      dueNanos = sendDueNanos;
      long scheduledBatchNumber = batchNumber;
      scheduler.scheduleBatchSignal(
          Duration.ofNanos(Math.max(0, dueNanos - scheduler.nanoTime())),
          () -> sendLoop.execute(() -> takeBatch(scheduledBatchNumber).forEach(Runnable::run)));
    }
  }

  /**
   * Runs {@code send} on the send loop, at the latest when {@code pacer} starts its next batches.
   */
  synchronized void addPacedSend(Pacer pacer, Runnable send) {
    sends.add(send);
    if (sends.size() == 1) {
      long scheduledBatchNumber = batchNumber;
      pacer.scheduleBatch(sendLoop, () -> takeBatch(scheduledBatchNumber).forEach(Runnable::run));
    }
  }

  /** Returns nothing if an earlier timer has taken that batch. */
  private synchronized List<Runnable> takeBatch(long scheduledBatchNumber) {
    if (scheduledBatchNumber != batchNumber) {
      return List.of();
    }
    List<Runnable> batch = sends;
    sends = new ArrayList<>();
    batchNumber++;
    lastFlushNanos = scheduler.nanoTime();
    return batch;
  }
}
