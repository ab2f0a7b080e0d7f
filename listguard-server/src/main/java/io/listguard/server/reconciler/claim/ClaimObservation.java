package io.listguard.server.reconciler.claim;

import io.listguard.objectstore.ObjectSummary;

/** A settled claim, and the {@code object} that a LIST showed at its key. */
record ClaimObservation(SettledClaim settled, ObjectState state, ObjectSummary object) {
  /** What the store shows at a claimed key. */
  enum ObjectState {
    NONE,
    EXPECTED,
    FOREIGN,
    /** HEAD shows the copy, which no LIST has shown in several attempts. */
    UNLISTED,
    /** HEAD does not show the listed version. If it was rejected, the claim has the problem. */
    UNREADABLE
  }

  long getEpochSecond() {
    return object.lastModified().getEpochSecond();
  }
}
