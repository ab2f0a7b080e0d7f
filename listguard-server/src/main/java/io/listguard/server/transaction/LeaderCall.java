package io.listguard.server.transaction;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.transaction.proto.PeerResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One request to the leader of a group, repeated until a leader answers or the time is up. */
final class LeaderCall {
  /** The timeout of one attempt. The transport reports a dead peer sooner. */
  static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(8);

  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration INITIAL_DELAY = Duration.ofMillis(2);
  private static final Duration MAX_DELAY = Duration.ofMillis(30);

  private final Scheduler scheduler;
  private final String groupName;
  private final boolean idempotent;
  private final Supplier<CompletableFuture<PeerResponse>> attempt;
  private final long startNanos;
  private int retryCount;
  private boolean maybeApplied;

  private LeaderCall(
      Scheduler scheduler,
      String groupName,
      boolean idempotent,
      Supplier<CompletableFuture<PeerResponse>> attempt) {
    this.scheduler = scheduler;
    this.groupName = groupName;
    this.idempotent = idempotent;
    this.attempt = attempt;
    this.startNanos = scheduler.nanoTime();
  }

  /**
   * Runs {@code attempt} again after {@code UNAVAILABLE} and, if it is idempotent, after {@code
   * OUTCOME_UNKNOWN}. Fails with {@code OUTCOME_UNKNOWN} if any attempt may have been applied.
   */
  static CompletableFuture<PeerResponse> run(
      Scheduler scheduler,
      String groupName,
      boolean idempotent,
      Supplier<CompletableFuture<PeerResponse>> attempt) {
    return new LeaderCall(scheduler, groupName, idempotent, attempt).send();
  }

  /** Runs a request that changes nothing, and so has no unknown outcome. */
  static CompletableFuture<PeerResponse> read(
      Scheduler scheduler, String groupName, Supplier<CompletableFuture<PeerResponse>> attempt) {
    return Futures.recover(
        run(scheduler, groupName, /* idempotent= */ true, attempt),
        RequestException.class,
        failure -> {
          throw failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
              ? new RequestException(ErrorCode.UNAVAILABLE, failure.getFailure().getMessage())
              : failure;
        });
  }

  /** Throws the exception that a response stands for, if any. */
  static PeerResponse checkResponse(PeerResponse response) {
    if (response.hasFailure()) {
      throw new RequestException(response.getFailure());
    }
    if (response.hasConflict()) {
      throw new ConflictException(response.getConflict());
    }
    return response;
  }

  private CompletableFuture<PeerResponse> send() {
    return Futures.recover(Futures.call(attempt), RequestException.class, this::retry);
  }

  private CompletableFuture<PeerResponse> retry(RequestException failure) {
    boolean unknown = failure.getCode() == ErrorCode.OUTCOME_UNKNOWN;
    maybeApplied |= unknown;
    String message = failure.getFailure().getMessage();
    if (failure.getCode() == ErrorCode.UNAVAILABLE || (unknown && idempotent)) {
      if (scheduler.nanoTime() - startNanos < RETRY_TIMEOUT.toNanos()) {
        return Futures.backOff(scheduler, retryCount++, INITIAL_DELAY, MAX_DELAY)
            .thenCompose(unused -> send());
      }
      message = "No quorum or no leader for " + groupName + " (" + message + ")";
    }
    throw new RequestException(
        maybeApplied ? ErrorCode.OUTCOME_UNKNOWN : failure.getCode(), message);
  }
}
