package io.listguard.verification.scale;

import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.rpc.RpcTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The transport of one simulated client. It closes the idle connections beyond the two that were
 * used last, because thousands of clients share the file descriptors of one process.
 */
final class TwoConnectionTransport implements RpcTransport {
  private static final int KEPT_CONNECTION_COUNT = 2;

  private final RpcTransport transport;

  /** The most recently used one is first. */
  private final List<RpcChannel> usedChannels = new ArrayList<>();

  TwoConnectionTransport(RpcTransport transport) {
    this.transport = transport;
  }

  private synchronized RpcChannel recordUse(RpcChannel channel) {
    usedChannels.remove(channel);
    usedChannels.add(0, channel);
    for (int index = usedChannels.size() - 1; index >= KEPT_CONNECTION_COUNT; index--) {
      if (usedChannels.get(index).getState() == RpcChannel.State.DISCONNECTED) {
        usedChannels.remove(index);
      } else {
        usedChannels.get(index).disconnectIfIdle();
      }
    }
    return channel;
  }

  @Override
  public RpcChannel openChannel(HostAndPort address) {
    RpcChannel channel = transport.openChannel(address);
    return new RpcChannel() {
      @Override
      public <T extends MessageLite> CompletableFuture<RpcMessage<T>> call(
          RpcService service, RpcMessage<?> request, Parser<T> replyParser, Duration timeout) {
        return call(service, request, replyParser, timeout, () -> {});
      }

      @Override
      public <T extends MessageLite> CompletableFuture<RpcMessage<T>> call(
          RpcService service,
          RpcMessage<?> request,
          Parser<T> replyParser,
          Duration timeout,
          Runnable onSuspected) {
        return recordUse(channel).call(service, request, replyParser, timeout, onSuspected);
      }

      @Override
      public void connect() {
        recordUse(channel).connect();
      }

      @Override
      public void disconnectIfIdle() {
        channel.disconnectIfIdle();
      }

      @Override
      public boolean isSuspected() {
        return channel.isSuspected();
      }

      @Override
      public State getState() {
        return channel.getState();
      }

      @Override
      public boolean allowsStandby() {
        return channel.allowsStandby();
      }

      @Override
      public void close() {
        channel.close();
      }
    };
  }
}
