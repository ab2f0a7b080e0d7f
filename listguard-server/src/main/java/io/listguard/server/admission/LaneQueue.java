package io.listguard.server.admission;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The waiting requests of one {@link Lane}, in order of arrival.
 *
 * <p>All but {@link #getSize}, {@link #expectsRetries} and {@link #hasJustShed} need the lock of
 * the lane's {@link RequestLimiter}.
 */
final class LaneQueue {
  private static final int OVERFLOW_RETRY_AFTER_MILLIS = 500;

  private final ShedPolicy shedPolicy = new ShedPolicy();

  /** The lane's position in the fair order: the virtual time at which its next request starts. */
  long startTag;

  /** The first request's deadline when the lane became ready. */
  long deadlineNanos;

  /** Whether the lane is in its limiter's queue of lanes. */
  boolean ready;

  private final Lane lane;
  private final Queue<QueuedRequest> requests = new ArrayDeque<>(0);
  private volatile int size;

  LaneQueue(Lane lane) {
    this.lane = lane;
  }

  int getSize() {
    return size;
  }

  boolean expectsRetries(long nowNanos) {
    return shedPolicy.expectsRetries(nowNanos) || lane.limiter.shedPolicy.expectsRetries(nowNanos);
  }

  boolean hasJustShed(long nowNanos) {
    return shedPolicy.hasJustShed(nowNanos) || lane.limiter.shedPolicy.hasJustShed(nowNanos);
  }

  /** A queue whose delay is above {@code overflowDelayNanos} takes no more requests. */
  void add(QueuedRequest request, long overflowDelayNanos) {
    long nowNanos = request.arrivalNanos();
    if (request.request().getShedBefore() && expectsRetries(nowNanos)) {
      refuseRequest(request, ShedPolicy.RETRY_AFTER_MILLIS);
    } else if (!shedPolicy.isShedding(nowNanos) && getDelayNanos(nowNanos) > overflowDelayNanos) {
      shedPolicy.recordOverflow(nowNanos);
      refuseRequest(request, OVERFLOW_RETRY_AFTER_MILLIS);
    } else {
      requests.add(request);
      size = requests.size();
    }
  }

  QueuedRequest remove() {
    shedPolicy.recordStart();
    size = requests.size() - 1;
    return requests.remove();
  }

  /** A hedge's short timeout gives it no priority. */
  long getFirstDeadlineNanos() {
    QueuedRequest first = requests.element();
    return first.arrivalNanos()
        + (first.request().getHedge()
            ? RequestTimeouts.MAX_QUEUE_TIMEOUT.toNanos()
            : first.timeoutNanos());
  }

  /** Returns whether the first request is no hedge, and has used a third of its timeout. */
  boolean isOverdue(long nowNanos) {
    QueuedRequest first = requests.peek();
    return first != null
        && !first.request().getHedge()
        && nowNanos - first.arrivalNanos() > first.timeoutNanos() / 3;
  }

  long getDelayNanos(long nowNanos) {
    return requests.isEmpty() ? 0 : nowNanos - requests.element().arrivalNanos();
  }

  /** Refuses the requests that have waited too long, or whose callers have left. */
  void refuseLateRequests(long nowNanos) {
    requests.removeIf(request -> refuseIfLate(request, nowNanos));
    size = requests.size();
  }

  private boolean refuseIfLate(QueuedRequest request, long nowNanos) {
    long waitNanos = nowNanos - request.arrivalNanos();
    if (waitNanos >= request.timeoutNanos()) {
      shedPolicy.recordTimeout(waitNanos, nowNanos);
      if (ready) {
        lane.limiter.shedPolicy.recordTimeout(waitNanos, nowNanos);
      }
      refuseRequest(request, /* retryAfterMillis= */ 0);
    } else if ((ready && lane.limiter.shedPolicy.tryShed(waitNanos, nowNanos))
        || shedPolicy.tryShed(waitNanos, nowNanos)) {
      refuseRequest(request, ShedPolicy.RETRY_AFTER_MILLIS);
    } else if (!request.connection().isAwaited(request.request().getCallId())) {
      request.refuse(createRefusal(0));
    } else {
      return false;
    }
    return true;
  }

  void refuseRequest(QueuedRequest request, int retryAfterMillis) {
    lane.job.usage.refusalCount.incrementAndGet();
    request.refuse(createRefusal(retryAfterMillis));
  }

  private RequestException createRefusal(int retryAfterMillis) {
    return new RequestException(
        Failure.newBuilder()
            .setCode(ErrorCode.OVERLOADED)
            .setRetryAfterMillis(retryAfterMillis)
            .setMessage(
                lane.job.token.isLimited()
                    ? "The token sends more requests than `listguard token limit` or the node allows; retry later"
                    : "The node is short of CPU, and the job has used its share; retry later")
            .build());
  }
}
