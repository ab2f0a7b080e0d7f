package io.listguard.server.rpc;

import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.NettyTransport;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.AdminResponse;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.replication.proto.TermReport;
import io.listguard.server.transaction.PartitionRequests;
import io.listguard.server.transaction.PeerTransport;
import io.listguard.server.transaction.proto.PeerRequest;
import io.listguard.server.transaction.proto.PeerResponse;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls other index nodes by node id. */
public final class PeerChannels implements PeerTransport {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration FAILURE_CHECK_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_SMALL_REQUEST_BYTES = 16 << 10;

  /**
   * A connection belongs to the calling event loop, or to the transport's if {@code loop} is null.
   */
  private record Route(int nodeId, @Nullable EventLoop loop) {}

  private final Map<Route, RpcChannel> channels = new ConcurrentHashMap<>();
  private final Scheduler scheduler;
  private final NettyTransport transport;
  private final Supplier<Map<Integer, HostAndPort>> addresses;
  private final Supplier<Optional<TermReport>> sequencerTerm;
  private final IntPredicate failureDetector;

  public PeerChannels(
      Scheduler scheduler,
      NettyTransport transport,
      Supplier<Map<Integer, HostAndPort>> addresses,
      Supplier<Optional<TermReport>> sequencerTerm,
      IntPredicate failureDetector) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.addresses = addresses;
    this.sequencerTerm = sequencerTerm;
    this.failureDetector = failureDetector;
  }

  /** From now on, fails the calls in flight to each node that the failure detector reports. */
  public void monitorFailures() {
    channels.forEach(
        (route, channel) -> {
          if (isNodeDown(route.nodeId) && channels.remove(route, channel)) {
            channel.close();
          }
        });
    scheduler.scheduleSignal(FAILURE_CHECK_INTERVAL, this::monitorFailures);
  }

  @Override
  public boolean isNodeDown(int nodeId) {
    return failureDetector.test(nodeId);
  }

  @Override
  public Optional<TermReport> reportSequencerTerm() {
    return sequencerTerm.get();
  }

  /** A small request from an event loop stays on it. Any other continues in the worker pool. */
  @Override
  public CompletableFuture<PeerResponse> call(int nodeId, PeerRequest request, Duration timeout) {
    // Each of the connections to a silent node would otherwise wait for its own heartbeat timeout.
    if (isNodeDown(nodeId)) {
      return CompletableFuture.failedFuture(RpcException.neverSent("Node " + nodeId + " is down"));
    }
    EventLoop loop =
        scheduler.getCallerExecutor() instanceof EventLoop caller && isSmall(request)
            ? caller
            : null;
    var response =
        send(new Route(nodeId, loop), RpcService.PEER, request, PeerResponse.parser(), timeout);
    return loop != null ? response : response.whenCompleteAsync((value, failure) -> {}, scheduler);
  }

  private static boolean isSmall(PeerRequest request) {
    return !PartitionRequests.readsManyRows(request.getPartition())
        && request.getSerializedSize() <= MAX_SMALL_REQUEST_BYTES;
  }

  public CompletableFuture<AdminResponse> sendAdmin(int nodeId, AdminRequest body) {
    var request = Request.newBuilder().setAdmin(body).build();
    return send(
            new Route(nodeId, null), RpcService.CLIENT, request, Response.parser(), ADMIN_TIMEOUT)
        .thenApply(
            response -> {
              if (response.hasFailure()) {
                throw new RequestException(response.getFailure());
              }
              return response.getAdmin();
            });
  }

  private @Nullable RpcChannel openChannel(Route route) {
    HostAndPort address = addresses.get().get(route.nodeId);
    if (address == null) {
      return null;
    }
    return route.loop == null
        ? transport.openChannel(address)
        : transport.openChannel(address, route.loop);
  }

  private <T extends MessageLite> CompletableFuture<T> send(
      Route route, RpcService service, MessageLite request, Parser<T> parser, Duration timeout) {
    RpcChannel channel = channels.computeIfAbsent(route, this::openChannel);
    return channel == null
        ? CompletableFuture.failedFuture(RpcException.neverSent("Unknown node " + route.nodeId))
        : channel
            .call(service, RpcMessage.of(request), parser, timeout)
            .thenApply(RpcMessage::message);
  }
}
