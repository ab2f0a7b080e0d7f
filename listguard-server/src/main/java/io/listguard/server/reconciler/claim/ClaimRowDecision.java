package io.listguard.server.reconciler.claim;

import io.listguard.server.bucket.write.ClaimAttempt;
import io.listguard.server.index.coordinator.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What follows the claims of one row. Each is in exactly one of the lists. */
final class ClaimRowDecision {
  final List<ClaimObservation> verifiedWrites = new ArrayList<>();
  final List<SettledClaim> verifiedDeletes = new ArrayList<>();

  /** The claims whose object a direct writer has replaced. */
  final List<ClaimObservation> replacedObjects = new ArrayList<>();

  final List<ClaimAttempt> attempts = new ArrayList<>();
  final List<SettledClaim> postponed = new ArrayList<>();

  /** Committed together with the row's replacement. */
  final List<Consumer<Transaction>> taskChanges = new ArrayList<>();

  int getClaimCount() {
    return verifiedWrites.size()
        + verifiedDeletes.size()
        + replacedObjects.size()
        + attempts.size()
        + postponed.size();
  }

  boolean isOneBatchOfAttempts() {
    return taskChanges.isEmpty()
        && attempts.size() == getClaimCount()
        && attempts.stream().map(attempt -> attempt.claim().hasWrite()).distinct().count() == 1;
  }
}
