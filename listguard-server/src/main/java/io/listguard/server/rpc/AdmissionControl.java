package io.listguard.server.rpc;

import com.google.common.collect.Comparators;
import io.listguard.common.Scheduler;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Gives each type of client request a {@link RequestLimiter}, so that reads do not queue behind
 * mutations.
 */
public final class AdmissionControl implements RequestHandler {
  /** Bounds the work that is done for callers that have disconnected. */
  private static final Duration MAX_QUEUE_TIMEOUT = Duration.ofSeconds(15);

  private final Map<Request.BodyCase, RequestLimiter> limiters =
      new EnumMap<>(Request.BodyCase.class);
  private final RequestHandler next;

  /** The node counts as short of CPU while a task waits on any of {@code requestThreads}. */
  public AdmissionControl(Scheduler scheduler, List<Executor> requestThreads, RequestHandler next) {
    this.next = next;
    for (Request.BodyCase type : Request.BodyCase.values()) {
      limiters.put(type, new RequestLimiter(scheduler, requestThreads));
    }
  }

  @Override
  public CompletableFuture<RpcMessage<Response>> handle(
      Principal principal, RpcMessage<Request> request) {
    return Objects.requireNonNull(limiters.get(request.message().getBodyCase()))
        .runRequest(
            Comparators.min(getWaitTimeout(request.message()), MAX_QUEUE_TIMEOUT),
            () -> next.handle(principal, request));
  }

  /** Returns how long {@code request} may wait, so that a refusal still reaches its client. */
  public static Duration getWaitTimeout(Request request) {
    return request.hasQueueTimeoutMillis()
        ? Duration.ofMillis(request.getQueueTimeoutMillis())
        : MAX_QUEUE_TIMEOUT;
  }
}
