package io.listguard.server.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Failure;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Limits the store requests of one node's listings. A saturated store leaves the node's threads
 * idle, so the lanes admit everything, and a request that has been sent cannot be cancelled. Its
 * queue must therefore form here (journal/1143-overload.md).
 *
 * <p>A listing can be refused only before its first request, so no work is thrown away.
 */
final class StoreQueue {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  private static final long HEDGE_TURN = Long.MAX_VALUE;

  /** An older request no longer counts, so that requests which hang block no others. */
  private static final long MAX_COUNTED_NANOS = Duration.ofSeconds(2).toNanos();

  private static final class Ticket {
    final ScanCaller caller;
    final boolean first;
    final long arrivalNanos;
    final CompletableFuture<Void> admission = new CompletableFuture<>();
    long turn;
    long startNanos;

    Ticket(ScanCaller caller, long arrivalNanos) {
      this.caller = caller;
      this.first = !caller.hasUsedStore;
      this.arrivalNanos = arrivalNanos;
    }
  }

  private final Scheduler scheduler;
  private final ThroughputLimit limit;

  // Guarded by this.
  private final ShedPolicy shedPolicy = new ShedPolicy();
  private final Set<Ticket> running = new LinkedHashSet<>();
  private final Queue<Ticket> waiting =
      new PriorityQueue<>(
          Comparator.<Ticket>comparingLong(ticket -> ticket.turn)
              .thenComparingLong(ticket -> ticket.caller.startNanos));
  private final Multiset<Lane> waitingLanes = HashMultiset.create();
  private long currentTurn;
  private boolean checkScheduled;

  StoreQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
    limit = new ThroughputLimit(scheduler.nanoTime());
  }

  <T> CompletableFuture<T> runRequest(ScanCaller caller, Supplier<CompletableFuture<T>> request) {
    var ticket = new Ticket(caller, scheduler.nanoTime());
    addTicket(ticket);
    return ticket.admission.thenCompose(
        unused -> Futures.call(request).whenComplete((value, failure) -> finishTicket(ticket)));
  }

  private synchronized void addTicket(Ticket ticket) {
    long nowNanos = ticket.arrivalNanos;
    int freeCount = countFreePermits(nowNanos);
    if (ticket.first
        && ticket.caller.request.getShedBefore()
        && shedPolicy.expectsRetries(nowNanos)
        && (shedPolicy.hasJustShed(nowNanos) || freeCount < running.size())) {
      refuseTicket(ticket, ShedPolicy.RETRY_AFTER_MILLIS);
    } else if (freeCount > 0 && waiting.isEmpty()) {
      markRunning(ticket, nowNanos);
      ticket.admission.complete(null);
    } else {
      int earlierCount = waitingLanes.add(ticket.caller.lane, 1);
      ticket.turn = getTurn(ticket, earlierCount);
      waiting.add(ticket);
      scheduleCheck();
    }
  }

  /** Jobs take turns. Listings that have begun go before all others, and hedges after them. */
  private long getTurn(Ticket ticket, int earlierCount) {
    if (!ticket.first) {
      return currentTurn;
    }
    return ticket.caller.request.getHedge() ? HEDGE_TURN : currentTurn + 1 + earlierCount;
  }

  private synchronized void finishTicket(Ticket ticket) {
    running.remove(ticket);
    limit.recordCompletion();
    startTickets(scheduler.nanoTime());
  }

  private int countFreePermits(long nowNanos) {
    var oldestFirst = running.iterator();
    while (oldestFirst.hasNext() && nowNanos - oldestFirst.next().startNanos > MAX_COUNTED_NANOS) {
      oldestFirst.remove();
    }
    return limit.updateLimit(nowNanos) - running.size();
  }

  private void startTickets(long nowNanos) {
    for (int count = countFreePermits(nowNanos); count > 0 && !waiting.isEmpty(); count--) {
      Ticket ticket = waiting.remove();
      waitingLanes.remove(ticket.caller.lane);
      if (ticket.turn != HEDGE_TURN) {
        currentTurn = Math.max(currentTurn, ticket.turn);
      }
      markRunning(ticket, nowNanos);
      scheduler.execute(() -> ticket.admission.complete(null));
    }
  }

  private void markRunning(Ticket ticket, long nowNanos) {
    if (ticket.first) {
      shedPolicy.recordStart();
    }
    ticket.caller.hasUsedStore = true;
    ticket.startNanos = nowNanos;
    running.add(ticket);
  }

  private void scheduleCheck() {
    if (!checkScheduled && !waiting.isEmpty()) {
      checkScheduled = true;
      scheduler.scheduleSignal(CHECK_INTERVAL, this::runCheck);
    }
  }

  private synchronized void runCheck() {
    long nowNanos = scheduler.nanoTime();
    waiting.removeIf(ticket -> !ticket.caller.hasUsedStore && refuseIfLate(ticket, nowNanos));
    startTickets(nowNanos);
    checkScheduled = false;
    scheduleCheck();
  }

  private boolean refuseIfLate(Ticket ticket, long nowNanos) {
    long waitNanos = nowNanos - ticket.arrivalNanos;
    if (waitNanos >= RequestTimeouts.getQueueTimeoutNanos(ticket.caller.request)) {
      shedPolicy.recordTimeout(waitNanos, nowNanos);
      refuseTicket(ticket, 0);
    } else if (shedPolicy.tryShed(waitNanos, nowNanos)) {
      refuseTicket(ticket, ShedPolicy.RETRY_AFTER_MILLIS);
    } else if (!ticket.caller.isActive()) {
      refuseTicket(ticket, 0);
    } else {
      return false;
    }
    waitingLanes.remove(ticket.caller.lane);
    return true;
  }

  private void refuseTicket(Ticket ticket, int retryAfterMillis) {
    ticket.caller.lane.job.usage.refusalCount.incrementAndGet();
    var refusal =
        new RequestException(
            Failure.newBuilder()
                .setCode(ErrorCode.OVERLOADED)
                .setRetryAfterMillis(retryAfterMillis)
                .setMessage(
                    "The object store answers fewer listings than are requested; retry later")
                .build());
    scheduler.execute(() -> ticket.admission.completeExceptionally(refusal));
  }
}
