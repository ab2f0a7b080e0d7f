package io.listguard.verification.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Records every call on one subtree, which is absent when the history starts. Thread-safe.
 *
 * <p>Recorded times strictly increase, so they keep the order of events even if the clock does not
 * advance between them, as in a simulation.
 */
public final class History {
  private final LongSupplier nanoClock;
  private final List<Operation> operations = new ArrayList<>();
  private final Map<ListedEntry, ListedEntry> internedEntries = new HashMap<>();
  private long lastNanos = Long.MIN_VALUE;

  public History(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Records the start of {@code call} and returns the callback that records its result. */
  public synchronized Consumer<Result> startCall(int clientId, Call call) {
    int index = operations.size();
    operations.add(
        new Operation(clientId, readClock(), Operation.NOT_RETURNED, call, new Result.Unknown()));
    return result -> endCall(index, result);
  }

  /** Records initial state, such as an ancestor directory or an object that was in the bucket. */
  public void addExisting(Call.Mutation mutation) {
    startCall(Operation.NO_CLIENT, mutation).accept(new Result.Applied());
  }

  /** Returns the operations in order of their start. */
  public synchronized List<Operation> getOperations() {
    return List.copyOf(operations);
  }

  private synchronized void endCall(int index, Result result) {
    Operation started = operations.get(index);
    operations.set(
        index,
        new Operation(
            started.clientId(),
            started.startNanos(),
            readClock(),
            started.call(),
            result instanceof Result.Listed listed ? internEntries(listed) : result));
  }

  private Result internEntries(Result.Listed listed) {
    return new Result.Listed(
        listed.entries().stream()
            .map(entry -> internedEntries.computeIfAbsent(entry, key -> key))
            .toList());
  }

  private long readClock() {
    lastNanos = Math.max(lastNanos + 1, nanoClock.getAsLong());
    return lastNanos;
  }
}
