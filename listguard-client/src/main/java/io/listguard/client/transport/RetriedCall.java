package io.listguard.client.transport;

import com.google.common.primitives.Ints;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Failure;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one request, at most one at a time on each node. All carry the same body.
 *
 * <p>Invariant: a request with an effect fails with a code other than {@code OUTCOME_UNKNOWN} only
 * if that failure is its logged result, or if every attempt has ended and was refused or never
 * sent. No attempt starts after that decision.
 */
final class RetriedCall {

  private static final Duration INITIAL_DELAY = Duration.ofMillis(10);
  private static final Duration MAX_FAILOVER_DELAY = Duration.ofMillis(200);
  private static final Duration MAX_OVERLOAD_DELAY = Duration.ofSeconds(1);

  /** An overloaded node refuses a hedge, which would only duplicate another node's work. */
  private static final Duration HEDGE_QUEUE_TIMEOUT = Duration.ofMillis(200);

  /**
   * A node refuses a queued request after two thirds of any remaining time, so a small mutation
   * needs only this much for another attempt, however long the last one has waited.
   */
  private static final Duration MIN_QUEUED_ATTEMPT_DURATION = Duration.ofSeconds(2);

  private final RequestSender sender;
  private final Scheduler scheduler;
  private final RpcMessage<Request> request;
  private final RetryPolicy policy;
  private final List<RpcChannel> channels;
  private final int nodeCount;
  private final int firstNode;
  private final long startNanos;
  private final CompletableFuture<RpcMessage<Response>> result = new CompletableFuture<>();

  private final BitSet pendingNodes = new BitSet();
  private final long[] attemptStartNanos;
  private int nextNode;

  /** The last node whose handshake outlasted an attempt, or -1. It is next once that has ended. */
  private int connectingNode = -1;

  private int failureCount;
  private boolean mayHaveApplied;
  private boolean decided;
  private volatile boolean shedBefore;
  private boolean retriedEarly;
  private boolean repeatedOnNode;
  private @Nullable Failure permanentFailure;

  /** The last reason that a node gave. The final attempt often ends in a timeout instead. */
  private volatile String lastRefusal = "";

  private Scheduler.@Nullable Timer nextAttempt;

  /** An attempt with less time than a refusal takes would only make the outcome unknown. */
  private long minAttemptNanos = MAX_FAILOVER_DELAY.toNanos();

  RetriedCall(RequestSender sender, RpcMessage<Request> request, RetryPolicy policy) {
    this.sender = sender;
    this.scheduler = sender.getScheduler();
    this.request = request;
    this.policy = policy;
    this.channels = sender.getChannels();
    this.nodeCount = channels.size();
    this.firstNode = sender.getSelector().selectFirstNode(channels);
    this.nextNode = firstNode;
    this.startNanos = scheduler.nanoTime();
    this.attemptStartNanos = new long[nodeCount];
  }

  CompletableFuture<RpcMessage<Response>> start() {
    startAttempt();
    return result;
  }

  private void startLaterAttempt() {
    runStep(this::startAttempt);
  }

  /** No caller is on the stack of {@code step}, so whatever it throws must end the call. */
  private void runStep(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error e) {
      markDecided();
      var failure =
          new RequestException(
              policy.hasEffect() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.INTERNAL,
              "The client failed during an attempt: " + e);
      failure.addSuppressed(e);
      result.completeExceptionally(failure);
    }
  }

  private void startAttempt() {
    int node;
    boolean hedging;
    long remainingNanos = getRemainingNanos();
    synchronized (this) {
      hedging = hasTrustedAttempt();
      if (decided
          || permanentFailure != null
          || pendingNodes.cardinality() == (policy.hedged() ? nodeCount : 1)
          || (!pendingNodes.isEmpty() && remainingNanos <= minAttemptNanos)) {
        return;
      }
      node = selectNode();
      if (node < 0
          || (hedging
              && pendingNodes.cardinality() == 1
              && !tryHedge(channels.get(pendingNodes.nextSetBit(0))))) {
        cancelAttempt();
        nextAttempt = scheduler.scheduleTimeout(HedgeBudget.MIN_SILENCE, this::startLaterAttempt);
        return;
      }
      pendingNodes.set(node);
      attemptStartNanos[node] = scheduler.nanoTime();
      nextNode = (node + 1) % nodeCount;
      cancelAttempt();
      nextAttempt =
          scheduler.scheduleTimeout(
              sender.getHedgeDelay().multipliedBy(pendingNodes.cardinality()),
              this::startLaterAttempt);
    }
    Duration timeout = Duration.ofNanos(Math.max(1, remainingNanos));
    sendAttempt(node, timeout, hedging);
  }

  /**
   * A channel fails the calls of an unanswered handshake itself, by a timeout that excludes stalls
   * of this process. A hedge would add a second handshake to such a stall.
   */
  private boolean tryHedge(RpcChannel pending) {
    return pending.getState() == RpcChannel.State.CONNECTED
        && sender.getHedgeBudget().tryHedge(pending);
  }

  /** An attempt that replaces those on suspected nodes is not a hedge. */
  private boolean hasTrustedAttempt() {
    return !pendingNodes.isEmpty()
        && pendingNodes.stream().anyMatch(node -> !channels.get(node).isSuspected());
  }

  /** Suspicions can be outdated, so they count only until every node could have been tried. */
  private int selectNode() {
    if (connectingNode >= 0
        && channels.get(connectingNode).getState() == RpcChannel.State.CONNECTED) {
      nextNode = connectingNode;
      connectingNode = -1;
    }
    int node =
        failureCount < nodeCount
            ? NodeSelector.findTrustedNode(channels, nextNode, pendingNodes)
            : -1;
    return node >= 0 ? node : NodeSelector.findNextNode(channels, nextNode, pendingNodes);
  }

  private void handleSuspicion() {
    boolean replaceable;
    synchronized (this) {
      replaceable =
          failureCount < nodeCount
              && !hasTrustedAttempt()
              && NodeSelector.findTrustedNode(channels, nextNode, pendingNodes) >= 0;
    }
    if (replaceable) {
      startLaterAttempt();
    }
  }

  private void sendAttempt(int node, Duration timeout, boolean hedging) {
    int replyTimeoutMillis = Ints.saturatedCast(timeout.toMillis() * 2 / 3);
    var attempt =
        RpcMessage.of(
            request.message().toBuilder()
                .setQueueTimeoutMillis(
                    hedging
                        ? Ints.saturatedCast(HEDGE_QUEUE_TIMEOUT.toMillis())
                        : replyTimeoutMillis)
                .setReplyTimeoutMillis(replyTimeoutMillis)
                .setHedge(hedging)
                .setOverdue(hedging && 2 * (scheduler.nanoTime() - startNanos) > timeout.toNanos())
                .setShedBefore(shedBefore)
                .build());
    Futures.addCallback(
        channels
            .get(node)
            .call(RpcService.CLIENT, attempt, Response.parser(), timeout, this::handleSuspicion),
        reply -> runStep(() -> handleReply(node, reply)),
        cause -> runStep(() -> handleError(node, cause)));
  }

  private void handleError(int node, Throwable cause) {
    // No call may succeed before an election ends, and each would try this node first.
    if (node == firstNode
        && cause instanceof RpcException e
        && e.getCode() == ErrorCode.UNAVAILABLE) {
      sender.getSelector().preferNode(channels.get((node + 1) % nodeCount));
    }
    handleFailure(
        node,
        cause instanceof RequestException refusal
            ? refusal.getFailure()
            : new RequestException(ErrorCode.OUTCOME_UNKNOWN, cause.toString()).getFailure());
  }

  private void handleReply(int node, RpcMessage<Response> reply) {
    Response response = reply.message();
    sender.recordEndpoints(response);
    if (!response.hasFailure() || !isRetryable(response.getFailure())) {
      sender.recordClusterTime(response);
      sender.getHedgeBudget().recordAnswer(channels.get(node));
      if (policy.hedged()) {
        sender.recordLatency(scheduler.nanoTime() - attemptStartNanos[node]);
      }
      if (node != firstNode) {
        sender.getSelector().preferNode(channels.get(node));
      }
    }
    if (response.hasFailure()) {
      lastRefusal = response.getFailure().getMessage();
      if (response.getFailure().getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        repeatOnceOnNode(node);
      }
      handleFailure(node, response.getFailure());
    } else if (markDecided()) {
      cancelOtherAttempts(node);
      result.complete(reply);
    }
  }

  /**
   * A node reports an unknown outcome when it has lost a peer. That peer may be this client's next
   * node, whose silence would take another half second to show.
   */
  private synchronized void repeatOnceOnNode(int node) {
    if (policy.hedged() && !repeatedOnNode) {
      repeatedOnNode = true;
      nextNode = node;
    }
  }

  /** Stops the scans of the attempts that have lost to the one on {@code answeredNode}. */
  private void cancelOtherAttempts(int answeredNode) {
    int callId = request.message().getCallId();
    for (int node = 0; callId != 0 && node < nodeCount; node++) {
      if (node != answeredNode && isPending(node)) {
        var cancellation = RpcMessage.of(Request.newBuilder().setCancelCallId(callId).build());
        var unused =
            channels
                .get(node)
                .call(RpcService.CLIENT, cancellation, Response.parser(), MAX_OVERLOAD_DELAY);
      }
    }
  }

  private synchronized boolean isPending(int node) {
    return pendingNodes.get(node);
  }

  private void handleFailure(int node, Failure failure) {
    Failure outcome = recordFailure(node, failure);
    if (outcome != null) {
      result.completeExceptionally(new RequestException(outcome));
    }
  }

  /** Returns the outcome of the call if {@code failure} decides it. */
  private synchronized @Nullable Failure recordFailure(int node, Failure failure) {
    pendingNodes.clear(node);
    if (channels.get(node).getState() == RpcChannel.State.CONNECTING) {
      connectingNode = node;
    }
    long attemptNanos = scheduler.nanoTime() - attemptStartNanos[node];
    if (failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      mayHaveApplied = true;
      minAttemptNanos = 0;
    } else if (policy.hasEffect() && !mayHaveApplied) {
      long requiredNanos = attemptNanos + MAX_FAILOVER_DELAY.toNanos();
      if (failure.getCode() == ErrorCode.OVERLOADED && policy.hedged()) {
        requiredNanos = Math.min(requiredNanos, MIN_QUEUED_ATTEMPT_DURATION.toNanos());
      }
      minAttemptNanos = Math.max(minAttemptNanos, requiredNanos);
    }
    if (decided) {
      return null;
    }
    if (!isRetryable(failure)) {
      if (failure.getLogged() || !policy.hasEffect()) {
        markDecided();
        return failure;
      }
      permanentFailure = failure;
    }
    if (failure.getMemoryFull() && policy.hasEffect() && !policy.hedged() && !mayHaveApplied) {
      // The caller starts again with a new deadline, so that no attempt is admitted just before its
      // end.
      permanentFailure = failure;
    }
    Duration delay = getRetryDelay(failure.getCode(), failureCount++);
    if (!pendingNodes.isEmpty()
        && (failure.getCode() == ErrorCode.OVERLOADED || failureCount > nodeCount)) {
      // While an attempt is in flight, refused hedges are repeated at doubling intervals.
      delay = delay.plusNanos(scheduler.nanoTime() - startNanos);
    }
    if (failure.getRetryAfterMillis() > 0) {
      delay = getShedDelay(Duration.ofMillis(failure.getRetryAfterMillis()));
    }
    if (permanentFailure == null
        && !sender.isClosed()
        && delay.toNanos() + minAttemptNanos < getRemainingNanos()) {
      // A quick refusal is not worth a new connection. A long queue may be this node's alone.
      if (failure.getCode() == ErrorCode.OVERLOADED
          && attemptNanos < MAX_OVERLOAD_DELAY.toNanos()
          && failureCount % nodeCount != 0) {
        nextNode = node;
      }
      scheduleAttempt(delay);
      return null;
    }
    if (!pendingNodes.isEmpty()) {
      return null;
    }
    markDecided();
    return summarizeFailures(permanentFailure == null ? failure : permanentFailure);
  }

  private Failure summarizeFailures(Failure last) {
    Failure.Builder summary = last.toBuilder();
    if (lastRefusal.isEmpty() && last.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      summary.setMessage(
          last.getMessage()
              + ". The index nodes may be overloaded, or waiting for the object store");
    }
    if (permanentFailure == null && !last.getMessage().contains(lastRefusal)) {
      summary.setMessage(lastRefusal + ". Last attempt: " + last.getMessage());
    }
    if (mayHaveApplied && policy.hasEffect()) {
      summary
          .setCode(ErrorCode.OUTCOME_UNKNOWN)
          .setMessage("The request may have been applied. Last failure: " + summary.getMessage());
    } else if (last.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      summary.setCode(ErrorCode.UNAVAILABLE);
    }
    return summary.build();
  }

  /**
   * Returns once to twice {@code retryAfter}. One retry comes sooner if the timeout requires it.
   */
  private Duration getShedDelay(Duration retryAfter) {
    long maxNanos = 2 * retryAfter.toNanos();
    long availableNanos = getRemainingNanos() - minAttemptNanos - MAX_FAILOVER_DELAY.toNanos();
    if (!retriedEarly && availableNanos > 1 && availableNanos < maxNanos) {
      retriedEarly = true;
      maxNanos = availableNanos;
    }
    shedBefore = true;
    return Duration.ofNanos(scheduler.getRandom().nextLong(maxNanos / 2, maxNanos));
  }

  private Duration getRetryDelay(ErrorCode code, int attempt) {
    boolean overloaded = code == ErrorCode.OVERLOADED || code == ErrorCode.STORE_UNAVAILABLE;
    return Futures.getBackOffDelay(
        scheduler, attempt, INITIAL_DELAY, overloaded ? MAX_OVERLOAD_DELAY : MAX_FAILOVER_DELAY);
  }

  private static boolean isRetryable(Failure failure) {
    return switch (failure.getCode()) {
      case OVERLOADED, UNAVAILABLE, STORE_UNAVAILABLE, OUTCOME_UNKNOWN -> !failure.getLogged();
      default -> false;
    };
  }

  private long getRemainingNanos() {
    return policy.deadlineNanos() - scheduler.nanoTime();
  }

  private void scheduleAttempt(Duration delay) {
    cancelAttempt();
    nextAttempt = scheduler.schedule(delay, this::startLaterAttempt);
  }

  private void cancelAttempt() {
    if (nextAttempt != null) {
      nextAttempt.cancel();
    }
  }

  /** Returns false if the call was decided already. */
  private synchronized boolean markDecided() {
    boolean first = !decided;
    decided = true;
    cancelAttempt();
    return first;
  }
}
