package io.listguard.common;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Runs asynchronous actions of a bounded total weight at once, and starts the others in order. */
public final class ConcurrencyLimiter {
  private record Waiter(int weight, CompletableFuture<Void> admission) {}

  private final Executor executor;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private int permitCount;

  public ConcurrencyLimiter(Executor executor, int permitCount) {
    this.executor = executor;
    this.permitCount = permitCount;
  }

  public <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> action) {
    return run(1, action);
  }

  /** Starts {@code action} as soon as any permit is free, so one action may exceed the bound. */
  public <T> CompletableFuture<T> run(int weight, Supplier<CompletableFuture<T>> action) {
    return acquirePermits(weight)
        .thenCompose(unused -> action.get())
        .whenComplete((value, failure) -> releasePermits(weight));
  }

  /** Groups {@code items} by {@code classifier}, and runs {@code action} on each group. */
  public <K, T> CompletableFuture<Void> runGroups(
      Collection<T> items,
      Function<T, K> classifier,
      BiFunction<K, List<T>, CompletableFuture<Void>> action) {
    Map<K, List<T>> groups =
        items.stream()
            .collect(Collectors.groupingBy(classifier, LinkedHashMap::new, Collectors.toList()));
    return Futures.runAll(
        groups.entrySet(), group -> run(() -> action.apply(group.getKey(), group.getValue())));
  }

  /** Changes the bound by {@code count}, which may be negative. Running actions continue. */
  public void addPermits(int count) {
    releasePermits(count);
  }

  public synchronized boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  private synchronized CompletableFuture<Void> acquirePermits(int weight) {
    if (permitCount > 0) {
      permitCount -= weight;
      return CompletableFuture.completedFuture(null);
    }
    var waiter = new Waiter(weight, new CompletableFuture<>());
    waiters.add(waiter);
    return waiter.admission();
  }

  private synchronized void releasePermits(int weight) {
    permitCount += weight;
    while (permitCount > 0 && !waiters.isEmpty()) {
      Waiter waiter = waiters.remove();
      permitCount -= waiter.weight();
      executor.execute(() -> waiter.admission().complete(null));
    }
  }
}
