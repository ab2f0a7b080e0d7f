package io.listguard.server.rpc;

import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.rpc.RpcTransport;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.AdminResponse;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.transaction.PeerTransport;
import io.listguard.server.transaction.proto.PeerRequest;
import io.listguard.server.transaction.proto.PeerResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls other index nodes by node id. */
public final class PeerChannels implements PeerTransport {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(3);

  /** Every operation waits for a timestamp, so those do not queue behind scans and bulk writes. */
  private final Map<Integer, RpcChannel> sequencerChannels = new ConcurrentHashMap<>();

  private final Map<Integer, RpcChannel> generalChannels = new ConcurrentHashMap<>();
  private final RpcTransport transport;
  private final Supplier<Map<Integer, HostAndPort>> addresses;

  public PeerChannels(RpcTransport transport, Supplier<Map<Integer, HostAndPort>> addresses) {
    this.transport = transport;
    this.addresses = addresses;
  }

  @Override
  public CompletableFuture<PeerResponse> call(int nodeId, PeerRequest request, Duration timeout) {
    var channels = request.hasSequencer() ? sequencerChannels : generalChannels;
    return send(channels, nodeId, RpcService.PEER, request, PeerResponse.parser(), timeout);
  }

  public CompletableFuture<AdminResponse> sendAdmin(int nodeId, AdminRequest body) {
    var request = Request.newBuilder().setAdmin(body).build();
    return send(
            generalChannels, nodeId, RpcService.CLIENT, request, Response.parser(), ADMIN_TIMEOUT)
        .thenApply(
            response -> {
              if (response.hasFailure()) {
                throw new RequestException(response.getFailure());
              }
              return response.getAdmin();
            });
  }

  private @Nullable RpcChannel openChannel(int nodeId) {
    HostAndPort address = addresses.get().get(nodeId);
    return address == null ? null : transport.openChannel(address);
  }

  private <T extends MessageLite> CompletableFuture<T> send(
      Map<Integer, RpcChannel> channels,
      int nodeId,
      RpcService service,
      MessageLite request,
      Parser<T> parser,
      Duration timeout) {
    RpcChannel channel = channels.computeIfAbsent(nodeId, this::openChannel);
    return channel == null
        ? CompletableFuture.failedFuture(RpcException.neverSent("Unknown node " + nodeId))
        : channel
            .call(service, RpcMessage.of(request), parser, timeout)
            .thenApply(RpcMessage::message);
  }
}
