package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.listguard.client.ListGuardException;
import io.listguard.protocol.wire.Explanation;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.Content;
import io.listguard.verification.history.PruningChecker.Prune;
import io.listguard.verification.history.Violation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** Deletes files that are at their natural keys, and observes when their tombstones are pruned. */
final class PruningProbe {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The store's answers are not monotonic, so one LIST can miss a lingering object. */
  private static final int STORE_SAMPLE_COUNT = 5;

  private final List<Prune> prunes = new CopyOnWriteArrayList<>();
  private final ClusterInspector inspector;
  private final Findings findings;

  PruningProbe(ClusterInspector inspector, Findings findings) {
    this.inspector = inspector;
    this.findings = findings;
  }

  List<Prune> getPrunes() {
    return prunes;
  }

  void observePrune(Subtree subtree) {
    // A store-only subtree has this file already, so there the create is rejected.
    String path = subtree.path() + "/a.b";
    String key = path.substring(1);
    if (!subtree.executeCall(new Call.Put(path, new Content(0, 1), false)).isAnswer()) {
      return;
    }
    Runnable listDirectory =
        () -> subtree.executeCall(new Call.ListDirectory(subtree.path(), false));
    awaitState(path, state -> !state.getObjectKey().startsWith(".listguard/"), listDirectory);
    subtree.executeUntilAnswered(new Call.Delete(path, false));
    // Listings check for a reappearance. Without them, each LIST of the directory is the pruner's.
    awaitState(
        path,
        state -> state.getIndexState() != Explanation.IndexState.TOMBSTONE,
        ThreadLocalRandom.current().nextBoolean() ? listDirectory : () -> {});
    prunes.add(new Prune(key, Instant.now()));
    findings.incrementCount(Findings.OBSERVED_PRUNE_COUNT);
    for (int i = 0; i < STORE_SAMPLE_COUNT; i++) {
      if (!inspector.listObjects(key).isEmpty()) {
        findings.addViolation(
            new Violation(
                Violation.Kind.PRUNED_WITHOUT_VERIFICATION,
                "The store lists " + key + ", whose tombstone is pruned"));
        return;
      }
    }
  }

  private void awaitState(String path, Predicate<Explanation> condition, Runnable afterEachPoll) {
    var request = OverlayRequest.newBuilder().setExplain(path).setIndexOnly(true);
    Duration timeout = Subtree.ANSWER_TIMEOUT.multipliedBy(2);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (System.nanoTime() < deadlineNanos) {
      try {
        if (condition.test(inspector.sendOverlay(request).getExplanation())) {
          return;
        }
      } catch (ListGuardException e) {
        findings.incrementCount("failed_explain_count");
      }
      afterEachPoll.run();
      sleepUninterruptibly(POLL_INTERVAL);
    }
    throw new IllegalStateException(path + " was not copied or pruned within " + timeout);
  }
}
