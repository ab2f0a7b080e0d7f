package io.listguard.server.reconciler.claim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.queue.Problems;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.write.ClaimAttempt;
import io.listguard.server.bucket.write.ObjectWriter;
import io.listguard.server.index.coordinator.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks the copies that the store shows but that their sender did not verify.
 *
 * <p>Invariant: an entry does not switch to a copy that lacks an attribute of its source. Such a
 * copy is deleted only after its write claim has ended, since a store past its lag bound could show
 * it afterwards and cause a switch.
 */
public record CopyChecker(
    Scheduler scheduler,
    ReconcilerConfig config,
    WorkRecorder recorder,
    StoreProbe probe,
    ObjectWriter writer) {
  /** The next copy will probably lose the same attribute, so it is not tried soon. */
  private static final int RETRY_DELAY_LAG_BOUNDS = 40;

  /**
   * Why an entry cannot switch to its copy.
   *
   * @param problem empty if the cause is transient
   * @param incomplete whether the copy lacks an attribute, rather than that the check failed
   */
  record Rejection(String problem, boolean incomplete) {}

  /** Returns the rejections by key. */
  CompletableFuture<Map<String, Rejection>> checkCopies(List<ClaimAttempt> copies) {
    List<ClaimAttempt> unverified =
        copies.stream()
            .filter(
                copy -> !copy.claim().getAcknowledged() && !copy.source().getObjectKey().isEmpty())
            .toList();
    if (unverified.isEmpty()) {
      return completedFuture(Map.of());
    }
    Map<String, Rejection> rejections = new ConcurrentHashMap<>();
    return Futures.runAll(
            unverified,
            copy ->
                checkCopy(copy)
                    .thenAccept(
                        found ->
                            found.ifPresent(rejection -> rejections.put(copy.key(), rejection))))
        .thenApplyAsync(unused -> rejections, scheduler);
  }

  private CompletableFuture<Optional<Rejection>> checkCopy(ClaimAttempt copy) {
    return Futures.recover(
        probe
            .limiter()
            .run(() -> writer.findLostAttributes(copy))
            .thenCompose(
                lost ->
                    lost.isEmpty()
                        ? completedFuture(Optional.<Rejection>empty())
                        : wasSourceRewritten(copy)
                            .thenApply(
                                rewritten ->
                                    Optional.of(describeLoss(copy, lost))
                                        .filter(loss -> !rewritten))),
        ObjectStoreException.class,
        failure ->
            failure.isTransient()
                ? findReplacement(copy)
                : completedFuture(describeFailure(copy.key(), failure)));
  }

  /** A direct write of the same bytes has the copy's ETag, and would fail every later check. */
  private CompletableFuture<Optional<Rejection>> findReplacement(ClaimAttempt copy) {
    return probe
        .findHead(copy.key())
        .thenApply(head -> head.isPresent() && !ObjectWriter.hasStamp(head.get(), copy.claim()))
        .exceptionally(failure -> false)
        .thenApply(
            replaced ->
                Optional.of(
                    new Rejection(
                        replaced ? Problems.describeForeignObject(copy.key()) : "",
                        /* incomplete= */ false)));
  }

  /**
   * A copy starts a lag bound after the last version that its rename covers. A newer source has
   * replaced that version with the same bytes, so its attributes are not the ones to compare.
   */
  private CompletableFuture<Boolean> wasSourceRewritten(ClaimAttempt copy) {
    String sourceKey = copy.source().getObjectKey();
    if (!StagingKeys.isNaturalKey(sourceKey)) {
      return completedFuture(false);
    }
    return probe
        .findHead(sourceKey)
        .thenCombine(
            probe.findHead(copy.key()),
            (source, written) ->
                source.isPresent()
                    && written.isPresent()
                    && source
                        .get()
                        .summary()
                        .lastModified()
                        .plus(config.lagBound())
                        .isAfter(written.get().summary().lastModified()));
  }

  private static Rejection describeLoss(ClaimAttempt copy, Set<String> lostNames) {
    return new Rejection(
        "The store drops %s when it copies '%s' to '%s', so the source stays. The file is readable through ListGuard; rename it back or upload it again"
            .formatted(lostNames, copy.source().getObjectKey(), copy.key()),
        /* incomplete= */ true);
  }

  /** A source that is gone or replaced has no attributes left to lose. */
  private static Optional<Rejection> describeFailure(String key, ObjectStoreException failure) {
    if (failure.getKind() == Kind.NOT_FOUND || failure.getKind() == Kind.PRECONDITION_FAILED) {
      return Optional.empty();
    }
    return Optional.of(
        new Rejection(
            "Cannot check the copy at '" + key + "': " + failure.getMessage(),
            /* incomplete= */ false));
  }

  /**
   * Queues the next copy of the slot {@code name}, whose task reports {@code problem} meanwhile.
   */
  void queueRetry(Transaction transaction, DirectoryView view, String name, String problem) {
    if (!name.equals(ReconcilerKeys.MARKER_NAME)) {
      view.requireUnchanged(transaction, name);
    }
    Duration delay = config.lagBound().multipliedBy(RETRY_DELAY_LAG_BOUNDS);
    ReconcilerKeys.locateSlotTask(transaction, view.getSlotKey(name))
        .put(transaction, recorder.createSlotTask(delay).setProblem(problem).build());
  }
}
