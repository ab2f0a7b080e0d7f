package io.listguard.protocol.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Closes a listener's sockets past {@code maxSocketCount} on the accepting thread, so that no
 * descriptor is held while it waits for a busy event loop or for a handshake.
 */
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
  private final int maxSocketCount;
  private final AtomicInteger socketCount = new AtomicInteger();

  AcceptLimiter(int maxSocketCount) {
    this.maxSocketCount = maxSocketCount;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // It is the close future itself.
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel socket = (Channel) accepted;
    if (socketCount.get() >= maxSocketCount) {
      // The socket has no event loop yet, which close() requires.
      socket.unsafe().closeForcibly();
      return;
    }
    socketCount.incrementAndGet();
    socket.closeFuture().addListener(closed -> socketCount.decrementAndGet());
    context.fireChannelRead(socket);
  }
}
