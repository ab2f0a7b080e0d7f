package io.listguard.verification.history;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The memo of {@link LinearizabilityChecker}. A mutation with an unknown outcome never has to be
 * ordered, so a state is redundant if it was visited with a subset of those mutations ordered.
 */
final class VisitedStates {
  private record Visit(BitSet orderedUnknowns, @Nullable Visit previous) {}

  private final Map<Long, Visit> lastVisitByHash = new HashMap<>();
  private long visitCount;

  /** Returns false if the state is redundant. {@code orderedUnknowns} must not change later. */
  boolean addState(long hash, BitSet orderedUnknowns) {
    Visit last = lastVisitByHash.get(hash);
    for (Visit visit = last; visit != null; visit = visit.previous()) {
      if (isSubset(visit.orderedUnknowns(), orderedUnknowns)) {
        return false;
      }
    }
    lastVisitByHash.put(hash, new Visit(orderedUnknowns, last));
    visitCount++;
    return true;
  }

  long getVisitCount() {
    return visitCount;
  }

  private static boolean isSubset(BitSet subset, BitSet superset) {
    for (int i = subset.nextSetBit(0); i >= 0; i = subset.nextSetBit(i + 1)) {
      if (!superset.get(i)) {
        return false;
      }
    }
    return true;
  }
}
