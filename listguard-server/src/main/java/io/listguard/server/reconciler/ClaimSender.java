package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.server.reconciler.proto.Claim;
import io.listguard.server.transaction.Periodic;
import io.listguard.server.transaction.Transaction;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The only code that changes natural keys.
 *
 * <p>Invariant: a request is sent only after a claim with its deadline is committed, and is signed
 * so that the store rejects it after that deadline. A paused node can therefore do no harm.
 */
final class ClaimSender {
  private static final int MAX_WRITES_PER_BATCH = 64;
  private static final int MAX_WINDOW_DOUBLINGS = 3;
  private static final long ASSUMED_COPY_BYTES_PER_SECOND = 16 << 20;
  private static final Duration MAX_WINDOW = ObjectStore.MAX_DEADLINE_DISTANCE.minusMinutes(1);

  /** This many keys of a batch delete count as one request. */
  private static final int DELETED_KEYS_PER_PERMIT = 16;

  private final ReconcilerContext context;
  private final ConcurrencyLimiter limiter;
  private final ObjectWriter writer;

  ClaimSender(ReconcilerContext context, ObjectWriter writer) {
    this.context = context;
    this.limiter = new ConcurrencyLimiter(context.scheduler(), context.config().maxStoreRequests());
    this.writer = writer;
  }

  /** Completes once the claims are committed or have conflicted. Their requests continue. */
  CompletableFuture<Void> startAttempts(
      List<ClaimAttempt> attempts, Consumer<Transaction> precondition) {
    List<ClaimAttempt> writes = new ArrayList<>();
    List<ClaimAttempt> deletes = new ArrayList<>();
    attempts.forEach(attempt -> (attempt.claim().hasWrite() ? writes : deletes).add(attempt));
    int writeBatchSize = Math.min(MAX_WRITES_PER_BATCH, context.config().maxStoreRequests());
    List<List<ClaimAttempt>> batches = new ArrayList<>(Lists.partition(writes, writeBatchSize));
    batches.addAll(Lists.partition(deletes, ObjectStore.MAX_KEYS_PER_REQUEST));
    return Futures.runAll(batches, batch -> startBatch(batch, precondition));
  }

  /** The deadline is chosen after the wait for permits, so that no request expires in a queue. */
  private CompletableFuture<Void> startBatch(
      List<ClaimAttempt> batch, Consumer<Transaction> precondition) {
    boolean writing = batch.get(0).claim().hasWrite();
    var claimed = new CompletableFuture<List<ClaimAttempt>>();
    Periodic.ignoreResult(
        limiter
            .run(
                writing ? batch.size() : 1 + batch.size() / DELETED_KEYS_PER_PERMIT,
                () -> {
                  Futures.forward(
                      Futures.call(context.clock()::readTime)
                          .thenCompose(now -> commitClaims(batch, precondition, now)),
                      claimed);
                  return claimed.thenComposeAsync(
                      committed -> {
                        var results = new ChangeBatch(context.index());
                        return (writing
                                ? sendWrites(committed, results)
                                : sendDeletes(committed, results))
                            .thenApply(unused -> results);
                      },
                      context.scheduler());
                })
            .thenCompose(ChangeBatch::commit)
            .exceptionally(context.monitor()::reportFailure));
    return claimed.thenRun(() -> {});
  }

  private CompletableFuture<List<ClaimAttempt>> commitClaims(
      List<ClaimAttempt> batch, Consumer<Transaction> precondition, Instant now) {
    return new ChangeBatch(context.index(), precondition)
        .commitTogether(
            batch.stream().map(attempt -> setDeadline(attempt, now)).toList(),
            (attempt, transaction) -> {
              attempt.change().accept(transaction);
              context.schema().locateClaim(attempt.key()).put(transaction, attempt.claim());
            });
  }

  private ClaimAttempt setDeadline(ClaimAttempt attempt, Instant now) {
    int attemptCount = attempt.claim().getAttemptCount();
    Duration window =
        context
            .config()
            .getRequestWindow()
            .plusSeconds(attempt.source().getLength() / ASSUMED_COPY_BYTES_PER_SECOND)
            .multipliedBy(1L << Math.min(attemptCount / 2, MAX_WINDOW_DOUBLINGS));
    Claim claim =
        attempt.claim().toBuilder()
            .setDeadlineEpochSecond(now.plus(Comparators.min(window, MAX_WINDOW)).getEpochSecond())
            .setAttemptCount(attemptCount + 1)
            .clearAcknowledged()
            .build();
    return new ClaimAttempt(attempt.key(), claim, attempt.source(), attempt.change());
  }

  private CompletableFuture<Void> sendWrites(List<ClaimAttempt> attempts, ChangeBatch results) {
    return Futures.runAll(
        attempts,
        attempt ->
            Futures.call(() -> writer.writeObject(attempt))
                .handle(
                    (etag, failure) -> {
                      if (failure == null) {
                        recordResult(attempt, acknowledge(attempt).setEtag(etag), results);
                      } else {
                        recordFailure(attempt, Futures.unwrap(failure), results);
                      }
                      return null;
                    }));
  }

  private CompletableFuture<Void> sendDeletes(List<ClaimAttempt> attempts, ChangeBatch results) {
    if (attempts.isEmpty()) {
      return completedFuture(null);
    }
    Instant deadline = Instant.ofEpochSecond(attempts.get(0).claim().getDeadlineEpochSecond());
    return writer
        .deleteObjects(attempts.stream().map(ClaimAttempt::key).toList(), deadline)
        .handle(
            (keyFailures, batchFailure) -> {
              for (ClaimAttempt attempt : attempts) {
                Throwable failure =
                    batchFailure == null
                        ? keyFailures.get(attempt.key())
                        : Futures.unwrap(batchFailure);
                if (failure == null) {
                  recordResult(attempt, acknowledge(attempt), results);
                } else {
                  recordFailure(attempt, failure, results);
                }
              }
              return null;
            });
  }

  private static Claim.Builder acknowledge(ClaimAttempt attempt) {
    return attempt.claim().toBuilder().setAcknowledged(true).clearProblem();
  }

  /** The claim is renewed in any case. A first attempt may just have met a lagging source. */
  private void recordFailure(ClaimAttempt attempt, Throwable failure, ChangeBatch results) {
    context.monitor().countEvent(ReconcilerMonitor.Event.FAILED_REQUEST);
    boolean temporary =
        failure instanceof ObjectStoreException e
            && (e.isTransient() || e.getKind() == ObjectStoreException.Kind.EXPIRED);
    if (!temporary && attempt.claim().getAttemptCount() > 1) {
      String action =
          attempt.claim().hasWrite()
              ? "copy '" + attempt.source().getObjectKey() + "' to"
              : "delete";
      String problem = "Cannot %s '%s': %s".formatted(action, attempt.key(), failure.getMessage());
      recordResult(attempt, attempt.claim().toBuilder().setProblem(problem), results);
    }
  }

  private void recordResult(ClaimAttempt attempt, Claim.Builder result, ChangeBatch results) {
    results.replaceRow(
        new StoredRow(context.schema().locateClaim(attempt.key()), attempt.claim().toByteString()),
        result.build());
  }
}
