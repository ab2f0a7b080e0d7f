package io.listguard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.listguard.client.transport.RequestSender;
import io.listguard.client.transport.RetryPolicy;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Request;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One call of {@link ListGuardClient#waitForPath}.
 *
 * <p>Invariant: the result is that of a lookup, which for false began after the deadline. Watches
 * only decide when to look the path up.
 */
final class PathWaiter {
  private static final Duration MAX_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE / 2);

  /**
   * A node that is cut off never answers a watch. The next lookup, with its hedge, ends within 5 s.
   */
  private static final Duration WATCH_TIMEOUT = Duration.ofMillis(3500);

  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final Set<ErrorCode> TRANSIENT_CODES =
      Set.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.STORE_UNAVAILABLE);

  private final RequestSender sender;
  private final NamespaceClient namespace;
  private final long deadlineNanos;
  private boolean found;
  private volatile boolean cancelled;

  PathWaiter(RequestSender sender, NamespaceClient namespace, Duration timeout) {
    this.sender = sender;
    this.namespace = namespace;
    deadlineNanos =
        sender.getScheduler().nanoTime()
            + (timeout.isNegative() ? 0 : Comparators.min(timeout, MAX_TIMEOUT).toNanos());
  }

  CompletableFuture<Boolean> waitForPath(NamespacePath path) {
    return Futures.repeatWhile(() -> lookUpAndWatch(path)).thenApply(unused -> found);
  }

  /** Starts no further request. */
  void cancel() {
    cancelled = true;
  }

  /** Returns whether another lookup is needed. */
  private CompletableFuture<Boolean> lookUpAndWatch(NamespacePath path) {
    boolean expired = getRemainingNanos() <= 0;
    CompletableFuture<Boolean> step =
        namespace
            .checkExists(path)
            .thenCompose(
                exists -> {
                  found = exists;
                  return exists || expired
                      ? completedFuture(false)
                      : Futures.repeatWhile(() -> sendWatch(path)).thenApply(unused -> !cancelled);
                });
    return Futures.recover(
        step,
        RequestException.class,
        failure ->
            expired || sender.isClosed() || !TRANSIENT_CODES.contains(failure.getCode())
                ? step
                : sender.getScheduler().sleep(RETRY_DELAY).thenApply(unused -> !cancelled));
  }

  /** Returns whether to watch again. At the deadline, the request fails as unavailable. */
  private CompletableFuture<Boolean> sendWatch(NamespacePath path) {
    long timeoutNanos = Math.min(getRemainingNanos(), WATCH_TIMEOUT.toNanos());
    if (timeoutNanos <= 0 || cancelled) {
      return completedFuture(false);
    }
    return sender
        .send(
            Request.newBuilder().setWatchPath(path.toString()),
            RetryPolicy.forLongRead(sender.getScheduler().nanoTime() + timeoutNanos))
        .thenApply(reply -> !reply.message().getPathMayExist());
  }

  private long getRemainingNanos() {
    return deadlineNanos - sender.getScheduler().nanoTime();
  }
}
