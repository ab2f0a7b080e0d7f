package io.listguard.verification.history;

import io.listguard.simulator.LoggedRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks prunes against the store's request log (G3). Before a prune, the object must have been
 * deleted, and a LIST within its directory, or one without a delimiter, must have covered its key a
 * lag bound later. The log does not name senders, so this is evidence of the pruner's LIST only if
 * no client listed the directory. Keys must be ASCII and never created again.
 */
public final class PruningChecker {
  /** The tombstone of an object at {@code key} was pruned no later than {@code observedTime}. */
  public record Prune(String key, Instant observedTime) {}

  private static final class Evidence {
    final long pruneMillis;
    final List<Long> listMillis = new ArrayList<>();
    long lastPutMillis;
    long lastDeleteMillis;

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
              if (listing.timeMillis() <= evidence.pruneMillis && coversKey(listing, key)) {
                evidence.listMillis.add(listing.timeMillis());
              }
            });
  }

  static boolean coversKey(LoggedRequest listing, String key) {
    return (listing.recursive() || key.indexOf('/', listing.key().length()) < 0)
        && key.compareTo(listing.startKey()) >= 0
        && (listing.endKey().isEmpty() || key.compareTo(listing.endKey()) < 0);
  }

  public List<Violation> findViolations(Duration lagBound) {
    return evidenceByKey.entrySet().stream()
        .filter(entry -> !isVerified(entry.getValue(), lagBound))
        .map(entry -> createViolation(entry.getKey(), entry.getValue()))
        .toList();
  }

  private boolean isVerified(Evidence evidence, Duration lagBound) {
    long settledMillis = evidence.lastDeleteMillis + lagBound.toMillis();
    return evidence.lastDeleteMillis > evidence.lastPutMillis
        && evidence.listMillis.stream().anyMatch(millis -> millis >= settledMillis);
  }

  private static Violation createViolation(String key, Evidence evidence) {
    return new Violation(
        Violation.Kind.PRUNED_WITHOUT_VERIFICATION,
        "%s was pruned by %d ms; last PUT at %d, DELETE at %d, LIST at %s"
            .formatted(
                key,
                evidence.pruneMillis,
                evidence.lastPutMillis,
                evidence.lastDeleteMillis,
                evidence.listMillis));
  }
}
