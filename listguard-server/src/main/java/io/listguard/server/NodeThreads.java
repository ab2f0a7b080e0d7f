package io.listguard.server;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.listguard.common.Scheduler;
import io.listguard.common.SystemScheduler;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.PacedEventLoop;
import io.listguard.server.admission.BackgroundGate;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The threads of an index node. A request stays on the event loop that read it. Log batches have
 * threads of their own, so none of them queues behind the scans, encoding and reconciliation in the
 * worker pool. That of a single request starts on its event loop. A timestamp round starts on the
 * loop of its first caller, or on the control loop if that one is saturated.
 */
final class NodeThreads implements Scheduler {
  private static final Duration CLIENT_POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration STORE_POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration CHANGE_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration WORKER_GATHER_INTERVAL = Duration.ofMillis(2);
  private static final int MAX_STORE_LOOP_COUNT = 8;
  private static final int MAX_CHANGE_LOOP_COUNT = 4;

  // In 100 ms. Fewer callers may each wait for a reply before their next request.
  private static final int MIN_PACED_CONNECTION_COUNT = 100;
  private static final int MIN_PACED_STORE_REQUEST_COUNT = 200;
  private static final int MIN_PACED_CHANGE_COUNT = 100;

  final EventLoops clientLoops;

  /** Run the TLS handshakes of clients, each of which costs as much as ten requests. */
  final EventLoops handshakeLoops;

  /** Send the requests to the object store. */
  final EventLoops storeLoops;

  /** Send the reconciler's copies and deletes. */
  final EventLoops changeLoops;

  /** Serve the connections from other nodes. */
  final EventLoops peerLoops;

  /** Answers pings, votes and confirmations, which must not queue behind peer requests. */
  final EventLoops pingLoop = new EventLoops("ping", 1);

  /** Sends Raft messages, and the timestamp requests that no other loop sends. */
  final EventLoops controlLoop = new EventLoops("control", 1);

  /** Send the peer requests of the worker pool, and large ones. */
  final EventLoops bulkLoops;

  private volatile @Nullable BackgroundGate backgroundGate;
  private final SystemScheduler workers;
  private final PacedEventLoop firstClientLoop;
  private final TaskGatherer gatheredWorkers;
  private final List<Executor> batchThreads = new ArrayList<>();
  private final Executor timestampExecutor = controlLoop.listLoops().get(0);

  @SuppressWarnings("ThreadLocalUsage") // A process has one instance.
  private final ThreadLocal<Executor> callerExecutor = ThreadLocal.withInitial(() -> this);

  NodeThreads(int coreCount) {
    int half = Math.max(1, coreCount / 2);
    workers = new SystemScheduler("worker", Math.max(2, coreCount));
    clientLoops =
        EventLoops.createBalanced(
            "client", coreCount, CLIENT_POLL_INTERVAL, MIN_PACED_CONNECTION_COUNT);
    // While it polls, its timers need no wake-up.
    firstClientLoop = (PacedEventLoop) clientLoops.listLoops().get(0);
    gatheredWorkers = new TaskGatherer(workers, this::scheduleWorkerTick);
    handshakeLoops = new EventLoops("handshake", half);
    storeLoops =
        EventLoops.createBalanced(
            "store",
            Math.min(MAX_STORE_LOOP_COUNT, coreCount),
            STORE_POLL_INTERVAL,
            MIN_PACED_STORE_REQUEST_COUNT);
    changeLoops =
        EventLoops.createBalanced(
            "store-change",
            Math.min(MAX_CHANGE_LOOP_COUNT, half),
            CHANGE_POLL_INTERVAL,
            MIN_PACED_CHANGE_COUNT);
    peerLoops =
        EventLoops.createBalanced(
            "peer", half, Duration.ZERO, /* minPacedCallerCount= */ Integer.MAX_VALUE);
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

  /** Returns the worker pool, and the threads that parse the store's replies. */
  List<Executor> listScanThreads() {
    return ImmutableList.<Executor>builder().add(workers).addAll(storeLoops.listLoops()).build();
  }

  void setBackgroundGate(BackgroundGate backgroundGate) {
    this.backgroundGate = backgroundGate;
  }

  @Override
  public CompletableFuture<Void> yieldToCallers(Duration stepDuration) {
    BackgroundGate gate = backgroundGate;
    return gate == null
        ? Scheduler.super.yieldToCallers(stepDuration)
        : gate.yieldToCallers(stepDuration);
  }

  @Override
  public boolean areCallersDelayed() {
    BackgroundGate gate = backgroundGate;
    return gate != null && gate.areCallersDelayed();
  }

  @Override
  public boolean hasManyCallers() {
    return clientLoops.getBalancer().isPaced();
  }

  @Override
  public Executor getCallerExecutor() {
    return callerExecutor.get();
  }

  @Override
  public Executor getGroupExecutor(int groupId) {
    if (groupId != 0) {
      return batchThreads.get(groupId % batchThreads.size());
    }
    EventLoop loop = findUnsaturatedCallerLoop();
    return loop == null ? timestampExecutor : loop;
  }

  private @Nullable EventLoop findUnsaturatedCallerLoop() {
    return getCallerExecutor() instanceof PacedEventLoop loop && !loop.isSaturated() ? loop : null;
  }

  @Override
  public Executor getSingleRequestExecutor(int groupId) {
    return getCallerExecutor() instanceof EventLoop loop ? loop : getGroupExecutor(groupId);
  }

  @Override
  public void execute(Runnable task) {
    if (hasManyCallers() && !firstClientLoop.isSaturated()) {
      gatheredWorkers.execute(task);
    } else {
      workers.execute(task);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
  private void scheduleWorkerTick(Runnable tick) {
    firstClientLoop.schedule(tick, WORKER_GATHER_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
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

  @Override
  public Timer scheduleBatchSignal(Duration delay, Runnable task) {
    EventLoop loop = findUnsaturatedCallerLoop();
    if (loop == null) {
      return scheduleSignal(delay, task);
    }
    var scheduled = loop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> scheduled.cancel(false);
  }
}
