package io.listguard.verification.history;

import io.listguard.simulator.LoggedRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks prunes against the store's request log (G3). Before a prune, the object must have been
 * deleted, and a LIST must have covered its key a lag bound after the key's last write. Keys must
 * be ASCII and never created again.
 */
public final class PruningChecker {
  /** The tombstone of an object at {@code key} was pruned no later than {@code observedTime}. */
  public record Prune(String key, Instant observedTime) {}

  private static final class Evidence {
    final long pruneMillis;
    long lastPutMillis;
    long lastDeleteMillis;
    long lastListMillis;

    Evidence(long pruneMillis) {
      this.pruneMillis = pruneMillis;
    }
  }

  private final NavigableMap<String, Evidence> evidenceByKey = new TreeMap<>();

  public PruningChecker(List<Prune> prunes) {
    for (Prune prune : prunes) {
      evidenceByKey.put(prune.key(), new Evidence(prune.observedTime().toEpochMilli()));
    }
  }

  /** Takes the requests in any order. */
  public void addRequest(LoggedRequest request) {
    long millis = request.timeMillis();
    Evidence evidence = evidenceByKey.getOrDefault(request.key(), new Evidence(0));
    switch (request.operation()) {
      case PUT -> evidence.lastPutMillis = Math.max(evidence.lastPutMillis, millis);
      case DELETE -> evidence.lastDeleteMillis = Math.max(evidence.lastDeleteMillis, millis);
      case LIST -> addListing(request);
      default -> {}
    }
  }

  private void addListing(LoggedRequest listing) {
    evidenceByKey
        .subMap(listing.key(), listing.key() + Character.MAX_VALUE)
        .forEach(
            (key, evidence) -> {
              if (listing.timeMillis() <= evidence.pruneMillis
                  && key.compareTo(listing.startKey()) >= 0
                  && (listing.endKey().isEmpty() || key.compareTo(listing.endKey()) < 0)) {
                evidence.lastListMillis = Math.max(evidence.lastListMillis, listing.timeMillis());
              }
            });
  }

  public List<Violation> findViolations(Duration lagBound) {
    return evidenceByKey.entrySet().stream()
        .filter(entry -> !isVerified(entry.getValue(), lagBound))
        .map(entry -> createViolation(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static boolean isVerified(Evidence evidence, Duration lagBound) {
    return evidence.lastDeleteMillis > evidence.lastPutMillis
        && evidence.lastListMillis >= evidence.lastDeleteMillis + lagBound.toMillis();
  }

  private static Violation createViolation(String key, Evidence evidence) {
    return new Violation(
        Violation.Kind.PRUNED_WITHOUT_VERIFICATION,
        "%s was pruned by %d ms; last PUT at %d, DELETE at %d, LIST at %d"
            .formatted(
                key,
                evidence.pruneMillis,
                evidence.lastPutMillis,
                evidence.lastDeleteMillis,
                evidence.lastListMillis));
  }
}
