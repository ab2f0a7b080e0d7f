package io.listguard.server;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.listguard.common.Scheduler;
import io.listguard.common.SystemScheduler;
import io.listguard.protocol.rpc.EventLoops;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;

/**
 * The threads of an index node. A request stays on the event loop that read it. Timestamp rounds
 * and log batches have threads of their own, so none of them queues behind the scans, encoding and
 * reconciliation in the worker pool. Those of a single request start on its event loop.
 */
final class NodeThreads implements Scheduler {
  final EventLoops clientLoops;

  /** Serve the connections from other nodes. */
  final EventLoops peerLoops;

  /** Answers pings, votes and confirmations, which must not queue behind peer requests. */
  final EventLoops pingLoop = new EventLoops("ping", 1);

  /** Sends the timestamp requests and Raft messages. */
  final EventLoops controlLoop = new EventLoops("control", 1);

  /** Send the peer requests of the worker pool, and large ones. */
  final EventLoops bulkLoops;

  private final SystemScheduler workers;
  private final List<Executor> batchThreads = new ArrayList<>();
  private final Executor timestampExecutor = controlLoop.listLoops().get(0);

  @SuppressWarnings("ThreadLocalUsage") // A process has one instance.
  private final ThreadLocal<Executor> callerExecutor = ThreadLocal.withInitial(() -> this);

  NodeThreads(int coreCount) {
    int half = Math.max(1, coreCount / 2);
    workers = new SystemScheduler("worker", Math.max(2, coreCount));
    clientLoops = new EventLoops("client", coreCount);
    peerLoops = new EventLoops("peer", half);
    bulkLoops = new EventLoops("bulk", Math.max(1, coreCount / 4));
    var factory = new ThreadFactoryBuilder().setDaemon(true).setNameFormat("batch-%d").build();
    for (int i = 0; i < half; i++) {
      batchThreads.add(Executors.newSingleThreadExecutor(factory));
    }
    for (Executor thread : listRequestThreads()) {
      thread.execute(() -> callerExecutor.set(thread));
    }
  }

  /** Returns the threads that a small request passes through. */
  List<Executor> listRequestThreads() {
    return ImmutableList.copyOf(
        Iterables.<Executor>concat(
            clientLoops.listLoops(), peerLoops.listLoops(), controlLoop.listLoops(), batchThreads));
  }

  @Override
  public Executor getCallerExecutor() {
    return callerExecutor.get();
  }

  @Override
  public Executor getGroupExecutor(int groupId) {
    return groupId == 0 ? timestampExecutor : batchThreads.get(groupId % batchThreads.size());
  }

  @Override
  public Executor getSingleRequestExecutor(int groupId) {
    return getCallerExecutor() instanceof EventLoop loop ? loop : getGroupExecutor(groupId);
  }

  @Override
  public void execute(Runnable task) {
    workers.execute(task);
  }

  @Override
  public long nanoTime() {
    return workers.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return workers.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return workers.getRandom();
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return workers.schedule(delay, task);
  }

  @Override
  public Timer scheduleSignal(Duration delay, Runnable task) {
    return workers.scheduleSignal(delay, task);
  }
}
