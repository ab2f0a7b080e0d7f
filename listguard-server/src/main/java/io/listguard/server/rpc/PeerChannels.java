package io.listguard.server.rpc;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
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

/** Calls other index nodes by node id. */
public final class PeerChannels implements PeerTransport {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(3);

  /** Every operation waits for a timestamp, so those do not queue behind scans and bulk writes. */
  private final ImmutableMap<Integer, RpcChannel> sequencerChannels;

  private final ImmutableMap<Integer, RpcChannel> generalChannels;

  public PeerChannels(RpcTransport transport, Map<Integer, HostAndPort> addresses) {
    Map<Integer, RpcChannel> newChannels = Maps.transformValues(addresses, transport::openChannel);
    sequencerChannels = ImmutableMap.copyOf(newChannels);
    generalChannels = ImmutableMap.copyOf(newChannels);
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

  private static <T extends MessageLite> CompletableFuture<T> send(
      Map<Integer, RpcChannel> channels,
      int nodeId,
      RpcService service,
      MessageLite request,
      Parser<T> parser,
      Duration timeout) {
    RpcChannel channel = channels.get(nodeId);
    return channel == null
        ? CompletableFuture.failedFuture(RpcException.neverSent("Unknown node " + nodeId))
        : channel
            .call(service, RpcMessage.of(request), parser, timeout)
            .thenApply(RpcMessage::message);
  }
}
