package io.listguard.server.index.common;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The callers of a shared read. It is active while any of them is, and the oldest of those pays.
 */
public final class SharedCaller implements Caller {
  /** Never empty. */
  private final Deque<Caller> callers = new ArrayDeque<>(2);

  private volatile long rank;

  public SharedCaller(Caller first) {
    callers.add(first);
    rank = first.getRank();
  }

  public synchronized void addCaller(Caller caller) {
    callers.add(caller);
    rank = Math.min(rank, caller.getRank());
  }

  private synchronized Caller findPayer() {
    while (callers.size() > 1 && !callers.element().isActive()) {
      callers.remove();
    }
    return callers.element();
  }

  @Override
  public boolean isActive() {
    return findPayer().isActive();
  }

  @Override
  public <T> CompletableFuture<T> runStoreRequest(Supplier<CompletableFuture<T>> request) {
    return findPayer().runStoreRequest(request);
  }

  @Override
  public void chargeCost(long costNanos) {
    findPayer().chargeCost(costNanos);
  }

  @Override
  public void chargeStoreRequest(int keyCount) {
    findPayer().chargeStoreRequest(keyCount);
  }

  @Override
  public long getRank() {
    return rank;
  }
}
