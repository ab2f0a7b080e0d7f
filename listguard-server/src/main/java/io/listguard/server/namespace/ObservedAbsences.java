package io.listguard.server.namespace;

import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.format.SlotKey;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The exclusive names that one attempt of a mutation has not found in the store. If that attempt
 * ends by adopting another name, such as the source of a rename, the next one does not ask again.
 *
 * <p>Invariant: an attempt that uses an earlier answer applies the observation rule from the
 * timestamp before that answer.
 */
final class ObservedAbsences {
  /** The timestamp before the store's answer, by slot. */
  private final Map<SlotKey, Long> inherited;

  private final Map<SlotKey, Long> observed = new ConcurrentHashMap<>();
  private volatile boolean kept;

  ObservedAbsences() {
    this(Map.of());
  }

  private ObservedAbsences(Map<SlotKey, Long> inherited) {
    this.inherited = inherited;
  }

  void keepForNextAttempt() {
    kept = true;
  }

  /** Any other conflict may be a write to one of these names, so it discards them. */
  ObservedAbsences createForNextAttempt() {
    return new ObservedAbsences(kept ? Map.copyOf(observed) : Map.of());
  }

  /** Returns since when {@code slot} must have been empty, in an attempt at {@code timestamp}. */
  long getObservationStart(SlotKey slot, long timestamp) {
    return inherited.getOrDefault(slot, timestamp);
  }

  /** Returns the minimum of {@link #getObservationStart} over all slots. */
  long getEarliestStart(long timestamp) {
    return inherited.values().stream().reduce(timestamp, Math::min);
  }

  CompletableFuture<Optional<Entry>> lookUpUnlessAbsent(
      SlotKey slot, long timestamp, Supplier<CompletableFuture<Optional<Entry>>> lookUp) {
    CompletableFuture<Optional<Entry>> answer =
        inherited.containsKey(slot)
            ? CompletableFuture.completedFuture(Optional.empty())
            : lookUp.get();
    return answer.thenApply(
        entry -> {
          if (entry.isEmpty()) {
            observed.put(slot, getObservationStart(slot, timestamp));
          }
          return entry;
        });
  }
}
