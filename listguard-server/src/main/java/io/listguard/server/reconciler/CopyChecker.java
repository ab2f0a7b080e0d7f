package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks the copies that the store shows but that their sender did not verify.
 *
 * <p>Invariant: an entry does not switch to a copy that lacks an attribute of its source. Such a
 * copy is not deleted under its write claim either, since a store past its lag bound could show it
 * afterwards and cause a switch.
 */
record CopyChecker(ReconcilerContext context, ObjectWriter writer) {
  /**
   * Returns the keys of {@code copies} that must wait, each with its problem, or with an empty
   * string if the cause is transient.
   */
  CompletableFuture<Map<String, String>> findIncompleteCopies(List<ClaimAttempt> copies) {
    List<ClaimAttempt> unverified =
        copies.stream()
            .filter(
                copy -> !copy.claim().getAcknowledged() && !copy.source().getObjectKey().isEmpty())
            .toList();
    if (unverified.isEmpty()) {
      return completedFuture(Map.of());
    }
    Map<String, String> problems = new ConcurrentHashMap<>();
    return Futures.runAll(
            unverified,
            copy ->
                checkCopy(copy)
                    .thenAccept(
                        problem -> problem.ifPresent(text -> problems.put(copy.key(), text))))
        .thenApplyAsync(unused -> problems, context.scheduler());
  }

  private CompletableFuture<Optional<String>> checkCopy(ClaimAttempt attempt) {
    String key = attempt.key();
    return Futures.recover(
        context
            .probe()
            .limiter()
            .run(() -> writer.findLostAttributes(attempt))
            .thenApply(
                lost ->
                    lost.isEmpty()
                        ? Optional.<String>empty()
                        : Optional.of(
                            "The store dropped %s from the copy of '%s' at '%s', so the source stays. Set them on the copy with an S3 client, or rename the file back"
                                .formatted(lost, attempt.source().getObjectKey(), key))),
        ObjectStoreException.class,
        failure -> completedFuture(describeFailure(key, failure)));
  }

  /** A source that is gone or replaced has no attributes left to lose. */
  private static Optional<String> describeFailure(String key, ObjectStoreException failure) {
    if (failure.getKind() == Kind.NOT_FOUND || failure.getKind() == Kind.PRECONDITION_FAILED) {
      return Optional.empty();
    }
    return Optional.of(
        failure.isTransient()
            ? ""
            : "Cannot check the copy at '" + key + "': " + failure.getMessage());
  }
}
