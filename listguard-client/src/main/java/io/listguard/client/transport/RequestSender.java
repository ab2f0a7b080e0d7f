package io.listguard.client.transport;

import com.google.common.net.HostAndPort;
import io.listguard.common.Scheduler;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcTransport;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the index nodes, with retries and failover. It uses one node until that node
 * fails. Futures fail with a {@link io.listguard.protocol.RequestException}, whose code is {@code
 * OUTCOME_UNKNOWN} if and only if the request may have changed something.
 */
public final class RequestSender implements AutoCloseable {
  private static final Duration MIN_HEDGE_DELAY = Duration.ofSeconds(1);

  /** The latest timestamp that a node reported. {@code timestamp} is 0 before the first reply. */
  public record ClusterTime(long incarnation, long timestamp, long receivedNanos) {}

  private final Scheduler scheduler;
  private final Duration timeout;
  private final NodeChannels nodes;
  private final boolean discoversNodes;
  private final AtomicReference<ClusterTime> clusterTime;
  private final Consumer<Request.Builder> decorator;

  /** Has the latency state. It is this sender, unless this is a view of it. */
  private final RequestSender origin;

  private final Set<Runnable> delayedReturns = ConcurrentHashMap.newKeySet();

  /** In a deferring view and in its own views, when the last return delay ends. */
  private final @Nullable AtomicLong deferredEndNanos;

  private final HedgeBudget hedgeBudget;
  private final AtomicInteger lastCallId;
  private final NodeSelector selector;
  private volatile long lastLatencyNanos;

  /**
   * With {@code discoversNodes}, the nodes that the cluster advertises replace {@code endpoints}.
   */
  public RequestSender(
      Scheduler scheduler,
      RpcTransport transport,
      List<HostAndPort> endpoints,
      boolean discoversNodes,
      Duration timeout) {
    this.scheduler = scheduler;
    this.timeout = timeout;
    this.discoversNodes = discoversNodes;
    nodes = new NodeChannels(scheduler, transport, endpoints, timeout);
    clusterTime = new AtomicReference<>(new ClusterTime(0, 0, 0));
    decorator = request -> {};
    origin = this;
    hedgeBudget = new HedgeBudget(scheduler);
    selector = new NodeSelector(scheduler);
    lastCallId = new AtomicInteger();
    deferredEndNanos = null;
  }

  /**
   * Creates a view of {@code origin} that also passes each request to {@code decorator}, which may
   * change it, or refuse it by throwing.
   */
  public RequestSender(RequestSender origin, Consumer<Request.Builder> decorator) {
    this(origin, decorator, origin.deferredEndNanos);
  }

  private RequestSender(
      RequestSender origin,
      Consumer<Request.Builder> decorator,
      @Nullable AtomicLong deferredEndNanos) {
    this.deferredEndNanos = deferredEndNanos;
    this.origin = origin.origin;
    this.decorator = origin.decorator.andThen(decorator);
    scheduler = origin.scheduler;
    timeout = origin.timeout;
    discoversNodes = origin.discoversNodes;
    nodes = origin.nodes;
    hedgeBudget = origin.hedgeBudget;
    selector = origin.selector;
    lastCallId = origin.lastCallId;
    clusterTime = origin.clusterTime;
  }

  /** Returns a view whose requests leave their return delays to {@link #awaitDeferredDelays}. */
  public RequestSender createDeferringView() {
    return new RequestSender(this, request -> {}, new AtomicLong(scheduler.nanoTime()));
  }

  /** Completes when the return delays of the answered requests of a deferring view have ended. */
  public CompletableFuture<Void> awaitDeferredDelays() {
    return origin.sleepUnlessClosed(
        deferredEndNanos == null ? 0 : deferredEndNanos.get() - scheduler.nanoTime());
  }

  /**
   * Sends a request that is safe to repeat and has no visible effect. A request that holds ids or
   * timestamps must carry their incarnation.
   */
  public CompletableFuture<RpcMessage<Response>> send(Request.Builder request) {
    return send(request, RetryPolicy.forRead(createDeadline()));
  }

  public CompletableFuture<RpcMessage<Response>> send(Request.Builder request, RetryPolicy policy) {
    if (discoversNodes) {
      request.setEndpointsVersion(nodes.getVersion());
    }
    decorator.accept(request);
    if (request.hasList()) {
      request.setCallId(lastCallId.incrementAndGet());
    }
    return new RetriedCall(origin, RpcMessage.of(request.build()), policy)
        .start()
        .thenCompose(this::delayReturn);
  }

  /** Waits until the store dates new objects after those that the request covers. */
  private CompletableFuture<RpcMessage<Response>> delayReturn(RpcMessage<Response> reply) {
    long delayNanos = getReturnDelayNanos(reply.message());
    if (delayNanos <= 0) {
      return CompletableFuture.completedFuture(reply);
    }
    if (deferredEndNanos == null) {
      return origin.sleepUnlessClosed(delayNanos).thenApply(unused -> reply);
    }
    deferredEndNanos.accumulateAndGet(
        scheduler.nanoTime() + delayNanos, (known, end) -> end - known > 0 ? end : known);
    return CompletableFuture.completedFuture(reply);
  }

  private static long getReturnDelayNanos(Response response) {
    MutationResponse mutation = response.getMutation();
    OverlayResponse overlay = response.getOverlay();
    return TimeUnit.MILLISECONDS.toNanos(
        response.hasMutation()
            ? 1000 * mutation.getReturnDelaySeconds() - mutation.getReturnDelaySurplusMillis()
            : 1000 * overlay.getReturnDelaySeconds() - overlay.getReturnDelaySurplusMillis());
  }

  private CompletableFuture<Void> sleepUnlessClosed(long nanos) {
    if (nanos <= 0) {
      return CompletableFuture.completedFuture(null);
    }
    var delay = new CompletableFuture<Void>();
    Runnable endDelay = () -> delay.complete(null);
    delayedReturns.add(endDelay);
    if (isClosed()) {
      endDelay.run();
    } else {
      scheduler.schedule(Duration.ofNanos(nanos), endDelay);
    }
    return delay.thenRun(() -> delayedReturns.remove(endDelay));
  }

  /** Returns the {@link Scheduler#nanoTime} at which an operation that starts now times out. */
  public long createDeadline() {
    return scheduler.nanoTime() + timeout.toNanos();
  }

  public ClusterTime getClusterTime() {
    return Objects.requireNonNull(clusterTime.get());
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  HedgeBudget getHedgeBudget() {
    return hedgeBudget;
  }

  List<RpcChannel> getChannels() {
    return nodes.getChannels();
  }

  NodeSelector getSelector() {
    return selector;
  }

  void recordLatency(long nanos) {
    lastLatencyNanos = nanos;
  }

  /**
   * Grows with the last latency, because hedging would triple the load on an overloaded cluster.
   */
  Duration getHedgeDelay() {
    return Duration.ofNanos(
        Math.max(MIN_HEDGE_DELAY.toNanos(), Math.min(4 * lastLatencyNanos, timeout.toNanos() / 2)));
  }

  void recordEndpoints(Response response) {
    if (response.hasEndpoints()) {
      nodes.adoptEndpoints(response.getIncarnation(), response.getEndpoints(), selector);
    }
  }

  void recordClusterTime(Response response) {
    if (response.getTimestamp() > 0) {
      clusterTime.updateAndGet(
          known ->
              known.incarnation() == response.getIncarnation()
                      && known.timestamp() >= response.getTimestamp()
                  ? known
                  : new ClusterTime(
                      response.getIncarnation(), response.getTimestamp(), scheduler.nanoTime()));
    }
  }

  public boolean isClosed() {
    return nodes.isClosed();
  }

  @Override
  public void close() {
    nodes.close();
    delayedReturns.forEach(Runnable::run);
  }
}
