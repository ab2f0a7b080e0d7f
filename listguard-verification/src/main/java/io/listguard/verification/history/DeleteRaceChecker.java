package io.listguard.verification.history;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.listguard.s3api.S3Operation;
import io.listguard.simulator.LoggedRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Checks lost direct writes against the store's request log. Unless a condition prevents it,
 * ListGuard's DELETE of a deleted file can remove a newer object that it could not see: one written
 * within the lag bound and the longest request before the DELETE, or one that its last check of the
 * key may have missed before a fault delayed the DELETE. Any other loss is a violation, and so is
 * one by a second claim after the store had applied a DELETE.
 */
public final class DeleteRaceChecker {
  private final Map<String, List<LoggedRequest>> requestsByKey;

  /** The last write of each of {@code lostKeys} was a direct one. */
  public DeleteRaceChecker(Collection<String> lostKeys) {
    requestsByKey = Maps.toMap(lostKeys, key -> new ArrayList<>());
  }

  /** Takes the requests in any order. */
  public void addRequest(LoggedRequest request) {
    requestsByKey.forEach(
        (key, requests) -> {
          if (request.operation() == S3Operation.LIST
              ? key.startsWith(request.key()) && PruningChecker.coversKey(request, key)
              : key.equals(request.key())) {
            requests.add(request);
          }
        });
  }

  public List<Violation> findViolations(Duration lagBound, Duration longestRequest) {
    List<Violation> violations = new ArrayList<>();
    requestsByKey.forEach(
        (key, requests) -> {
          long putMillis = selectTimes(requests, S3Operation.PUT).max().orElse(0);
          long settledMillis = putMillis + lagBound.toMillis();
          long deleteMillis =
              selectTimes(requests, S3Operation.DELETE)
                  .filter(millis -> millis >= putMillis)
                  .min()
                  .orElse(Long.MAX_VALUE);
          OptionalLong checkMillis =
              selectTimes(requests, S3Operation.LIST, S3Operation.HEAD)
                  .filter(millis -> millis <= deleteMillis)
                  .max();
          long firstDeleteMillis =
              selectTimes(requests, S3Operation.DELETE).min().orElse(Long.MAX_VALUE);
          boolean repeatsDelete =
              firstDeleteMillis < putMillis
                  && deleteMillis - firstDeleteMillis
                      > getRequestWindow(lagBound).plus(longestRequest).toMillis();
          if (repeatsDelete
              || (deleteMillis > settledMillis + longestRequest.toMillis()
                  && checkMillis.orElse(Long.MAX_VALUE) > settledMillis)) {
            violations.add(
                new Violation(
                    Violation.Kind.OBJECT_LOST,
                    "%s was written again at %d ms after its delete, checked at %s and deleted at %d"
                        .formatted(key, putMillis, checkMillis, deleteMillis)));
          }
        });
    return violations;
  }

  /** Returns how long a claim's first DELETE is valid, with a margin for the store's clock. */
  private static Duration getRequestWindow(Duration lagBound) {
    return Comparators.max(Duration.ofSeconds(3), lagBound.dividedBy(6)).plusSeconds(2);
  }

  private static LongStream selectTimes(List<LoggedRequest> requests, S3Operation... operations) {
    return requests.stream()
        .filter(request -> List.of(operations).contains(request.operation()))
        .mapToLong(LoggedRequest::timeMillis);
  }
}
