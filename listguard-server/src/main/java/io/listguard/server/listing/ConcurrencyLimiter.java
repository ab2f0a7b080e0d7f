package io.listguard.server.listing;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs a bounded number of asynchronous actions at once, and starts the others in order. */
final class ConcurrencyLimiter {
  private final Executor executor;
  private final Queue<CompletableFuture<Void>> waiters = new ArrayDeque<>();
  private int permitCount;

  ConcurrencyLimiter(Executor executor, int permitCount) {
    this.executor = executor;
    this.permitCount = permitCount;
  }

  <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> action) {
    return acquirePermit()
        .thenCompose(unused -> action.get())
        .whenComplete((value, failure) -> releasePermit());
  }

  private synchronized CompletableFuture<Void> acquirePermit() {
    if (permitCount > 0) {
      permitCount--;
      return CompletableFuture.completedFuture(null);
    }
    var waiter = new CompletableFuture<Void>();
    waiters.add(waiter);
    return waiter;
  }

  private synchronized void releasePermit() {
    CompletableFuture<Void> waiter = waiters.poll();
    if (waiter == null) {
      permitCount++;
    } else {
      executor.execute(() -> waiter.complete(null));
    }
  }
}
