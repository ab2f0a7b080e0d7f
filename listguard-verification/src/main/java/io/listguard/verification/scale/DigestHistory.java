package io.listguard.verification.scale;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The listing digests of a directory that two sequential writers change.
 *
 * <p>Invariant: a digest is accepted only if, at one instant of the listing, it covered all
 * acknowledged changes and a subset of those in flight.
 */
final class DigestHistory {
  /** A pending delta is 0 while its writer is idle. */
  private record State(long acknowledgedDigest, long firstPendingDelta, long secondPendingDelta) {
    boolean allowsDigest(long digest) {
      long delta = digest - acknowledgedDigest;
      return delta == 0
          || delta == firstPendingDelta
          || delta == secondPendingDelta
          || delta == firstPendingDelta + secondPendingDelta;
    }
  }

  private final List<State> states = new ArrayList<>();
  private final long[] pendingDeltas = new long[2];

  DigestHistory(long initialDigest) {
    states.add(new State(initialDigest, 0, 0));
  }

  synchronized void recordRequest(int writerIndex, long digestDelta) {
    pendingDeltas[writerIndex] = digestDelta;
    addState(0);
  }

  synchronized void recordReply(int writerIndex) {
    long digestDelta = pendingDeltas[writerIndex];
    pendingDeltas[writerIndex] = 0;
    addState(digestDelta);
  }

  private void addState(long acknowledgedDelta) {
    long digest = states.get(states.size() - 1).acknowledgedDigest + acknowledgedDelta;
    states.add(new State(digest, pendingDeltas[0], pendingDeltas[1]));
  }

  /** Returns the test for the digest of a listing that starts now. */
  synchronized LongPredicate startListing() {
    int firstStateIndex = states.size() - 1;
    return digest -> isAllowedSince(firstStateIndex, digest);
  }

  private synchronized boolean isAllowedSince(int firstStateIndex, long digest) {
    return states.subList(firstStateIndex, states.size()).stream()
        .anyMatch(state -> state.allowsDigest(digest));
  }
}
