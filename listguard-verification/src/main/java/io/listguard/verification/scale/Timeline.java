package io.listguard.verification.scale;

import io.listguard.common.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The states that one sequential writer gives to a part of the namespace.
 *
 * <p>Invariant: a read may see a state only if its change was requested before the read ended, and
 * the next change was not acknowledged before the read started.
 */
final class Timeline<S> {
  /** The times of a read's request and its reply, by {@link System#nanoTime}. */
  record Interval(long startNanos, long endNanos) {
    static Interval since(long startNanos) {
      return new Interval(startNanos, System.nanoTime());
    }
  }

  private final List<S> states = new ArrayList<>();

  /** The times of the change from the state with the same index to the next. */
  private final List<Long> requestNanos = new ArrayList<>();

  private final List<Long> replyNanos = new ArrayList<>();
  private CompletableFuture<Void> lastChange = CompletableFuture.completedFuture(null);

  Timeline(S initialState) {
    states.add(initialState);
  }

  /** Runs {@code change}, which leads to {@code nextState}, once the earlier changes have ended. */
  CompletableFuture<Void> applyChange(S nextState, Supplier<CompletableFuture<Void>> change) {
    var result = new CompletableFuture<Void>();
    Futures.forward(
        replaceLastChange(result)
            .thenRun(() -> recordRequest(nextState))
            .thenCompose(unused -> change.get())
            .thenRun(this::recordReply),
        result);
    return result;
  }

  private synchronized CompletableFuture<Void> replaceLastChange(CompletableFuture<Void> change) {
    CompletableFuture<Void> previous = lastChange;
    lastChange = change;
    return previous;
  }

  private synchronized void recordRequest(S nextState) {
    requestNanos.add(System.nanoTime());
    states.add(nextState);
  }

  private synchronized void recordReply() {
    replyNanos.add(System.nanoTime());
  }

  synchronized S getAcknowledgedState() {
    return states.get(replyNanos.size());
  }

  /** Returns whether {@code read} may have seen a state that passes {@code test}. */
  boolean allowsState(Interval read, Predicate<S> test) {
    return listStates(read).stream().anyMatch(test);
  }

  private synchronized List<S> listStates(Interval read) {
    List<S> allowed = new ArrayList<>(2);
    for (int index = 0; index < states.size(); index++) {
      if ((index == 0 || requestNanos.get(index - 1) - read.endNanos <= 0)
          && (index >= replyNanos.size() || replyNanos.get(index) - read.startNanos >= 0)) {
        allowed.add(states.get(index));
      }
    }
    return allowed;
  }
}
