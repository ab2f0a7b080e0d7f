package io.listguard.client.transport;

import com.google.common.net.HostAndPort;
import io.listguard.common.Scheduler;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcTransport;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Sends requests to the index nodes, with retries and failover. It uses one node, and so one
 * connection, until that node fails. Futures fail with a {@link
 * io.listguard.protocol.RequestException}, whose code is {@code OUTCOME_UNKNOWN} if and only if the
 * request may have changed something.
 */
public final class RequestSender implements AutoCloseable {
  /** After this time on another node, a client returns to its own, which rebalances the load. */
  private static final Duration FAILBACK_DELAY = Duration.ofSeconds(30);

  private static final Duration MIN_HEDGE_DELAY = Duration.ofSeconds(1);

  /** The latest timestamp that a node reported. {@code timestamp} is 0 before the first reply. */
  public record ClusterTime(long incarnation, long timestamp, long receivedNanos) {}

  private record Failover(int nodeIndex, long endNanos) {}

  private final Scheduler scheduler;
  private final Duration timeout;
  private final List<RpcChannel> channels = new ArrayList<>();
  private final AtomicReference<ClusterTime> clusterTime =
      new AtomicReference<>(new ClusterTime(0, 0, 0));
  private volatile Failover failover = new Failover(0, 0);
  private volatile long lastLatencyNanos;
  private volatile boolean closed;

  public RequestSender(
      Scheduler scheduler, RpcTransport transport, List<HostAndPort> endpoints, Duration timeout) {
    this.scheduler = scheduler;
    this.timeout = timeout;
    // A random order spreads clients, and the clients of a failed node, over all nodes.
    for (HostAndPort endpoint : endpoints) {
      channels.add(
          scheduler.getRandom().nextInt(channels.size() + 1), transport.openChannel(endpoint));
    }
  }

  /**
   * Sends a request that is safe to repeat and has no visible effect. A request that holds ids or
   * timestamps must carry their incarnation.
   */
  public CompletableFuture<RpcMessage<Response>> send(Request.Builder request) {
    return send(request, RetryPolicy.forRead(createDeadline()));
  }

  public CompletableFuture<RpcMessage<Response>> send(Request.Builder request, RetryPolicy policy) {
    return new RetriedCall(this, RpcMessage.of(request.build()), policy).start();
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

  List<RpcChannel> getChannels() {
    return channels;
  }

  int getPreferredNode() {
    Failover current = failover;
    return current.nodeIndex() != 0 && scheduler.nanoTime() - current.endNanos() < 0
        ? current.nodeIndex()
        : 0;
  }

  void preferNode(int nodeIndex) {
    failover = new Failover(nodeIndex, scheduler.nanoTime() + FAILBACK_DELAY.toNanos());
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
    return closed;
  }

  @Override
  public void close() {
    closed = true;
    channels.forEach(RpcChannel::close);
  }
}
