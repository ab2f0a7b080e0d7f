package io.listguard.protocol.rpc;

import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Failure;
import io.listguard.protocol.wire.Handshake;
import io.listguard.protocol.wire.HandshakeReply;
import io.listguard.protocol.wire.Principal;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The server's end of one connection, confined to its event loop.
 *
 * <p>Invariant: no handler runs before the handshake has succeeded, and once a handler has run,
 * only the handler can give a failure other than {@code OUTCOME_UNKNOWN}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
final class ServerConnection extends FrameReader {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
  private static final long PONG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** An estimate of the heap that an unanswered request needs, apart from its own bytes. */
  private static final int CALL_OVERHEAD_BYTES = 1024;

  private static final int MIN_LARGE_REQUEST_BYTES = 256 << 10;

  /** Standby connections take about this part of the connection limit at most. */
  private static final int STANDBY_LIMIT_DIVISOR = 4;

  private final RpcServer.Context server;
  private final Channel socket;
  private final int connectionNumber;
  private final MovableSocket loop;
  private final FrameWriter writer;
  private final Future<?> handshakeTimeout;

  /** Whether the connection follows the balancer of the server's loops. */
  private boolean balanced;

  private int maxReplyDelayMicros;
  private @Nullable Future<?> flushTimer;
  private int lastIntervalNumber = -1;
  private @Nullable Principal principal;
  private boolean established;
  private boolean limited;
  private int callCount;
  private long lastPongNanos = System.nanoTime();

  ServerConnection(RpcServer.Context server, Channel socket, int connectionNumber) {
    this.server = server;
    this.socket = socket;
    this.connectionNumber = connectionNumber;
    this.loop = new MovableSocket(socket);
    this.writer = new FrameWriter(socket, this::scheduleFlush);
    this.handshakeTimeout =
        socket
            .eventLoop()
            .schedule(
                () -> socket.close(), RpcServer.HANDSHAKE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void scheduleFlush(Runnable flush) {
    if (maxReplyDelayMicros > 0) {
      flushTimer =
          socket
              .eventLoop()
              .schedule(() -> loop.runOrQueue(flush), maxReplyDelayMicros, TimeUnit.MICROSECONDS);
    } else {
      loop.execute(flush);
    }
  }

  @Override
  boolean admitFrame(FrameHeader header) {
    if (principal == null) {
      checkFrame(
          header.type() == FrameHeader.HANDSHAKE
              && header.partCount() == 1
              && header.bodyLength() <= FrameHeader.MAX_HANDSHAKE_LENGTH,
          "the first frame is not a ListGuard handshake");
      return true;
    }
    if (header.type() == FrameHeader.PING) {
      writePong();
      return false;
    }
    try {
      acquireCapacity(header);
      return true;
    } catch (RequestException e) {
      writeFailure(header, e);
      return false;
    }
  }

  private void acquireCapacity(FrameHeader request) {
    if (!limited) {
      return;
    }
    RpcLimits limits = server.limits();
    if (request.bodyLength() > limits.maxRequestBytes() || request.partCount() > 1) {
      throw new RequestException(
          ErrorCode.LIMIT_EXCEEDED,
          "A request of %d bytes in %d parts exceeds the limit of %d bytes in 1 part"
              .formatted(request.bodyLength(), request.partCount(), limits.maxRequestBytes()));
    }
    // Large requests wait for memory while they are in flight, and must leave room for small ones.
    if (request.bodyLength() >= MIN_LARGE_REQUEST_BYTES
        && server.inFlightBytes().get() + estimateBytes(request)
            > limits.maxInFlightBytes() / 4 * 3) {
      throw createOverloadRefusal(limits);
    }
    callCount++;
    long inFlightBytes = server.inFlightBytes().addAndGet(estimateBytes(request));
    if (callCount > limits.maxCallsPerConnection() || inFlightBytes > limits.maxInFlightBytes()) {
      releaseCapacity(request);
      throw createOverloadRefusal(limits);
    }
  }

  private RequestException createOverloadRefusal(RpcLimits limits) {
    return new RequestException(
        Failure.newBuilder()
            .setCode(ErrorCode.OVERLOADED)
            .setMemoryFull(callCount < limits.maxCallsPerConnection())
            .setMessage(
                "Too many requests in flight: the limits are %d per connection and %d bytes per node"
                    .formatted(limits.maxCallsPerConnection(), limits.maxInFlightBytes()))
            .build());
  }

  private void releaseCapacity(FrameHeader request) {
    if (limited) {
      callCount--;
      server.inFlightBytes().addAndGet(-estimateBytes(request));
    }
  }

  private static long estimateBytes(FrameHeader request) {
    return (long) request.bodyLength() + CALL_OVERHEAD_BYTES;
  }

  @Override
  void handleFrame(FrameHeader header, byte[] message, List<ByteBuffer> attachments)
      throws IOException {
    if (principal == null) {
      handleHandshake(header, Handshake.parseFrom(message));
      return;
    }
    RpcServer.Route<?, ?> route = server.routesByFrameType().get(header.type());
    if (route == null || (route.service() != RpcService.CLIENT && !principal.getIndexNode())) {
      String problem = "This port does not offer service " + header.type() + " to this token";
      finishCall(header, null, new RequestException(ErrorCode.PERMISSION_DENIED, problem));
      return;
    }
    route
        .dispatch(principal, message, attachments)
        .whenComplete(
            (reply, failure) -> {
              if (loop.isOnLoop()) {
                finishCall(header, reply, failure);
              } else {
                loop.execute(() -> finishCall(header, reply, failure));
              }
            });
  }

  private void handleHandshake(FrameHeader header, Handshake handshake) {
    try {
      int wireVersion = server.wireVersions().selectVersion(WireVersions.of(handshake));
      if (server.connections().size() > server.limits().maxConnections()) {
        throw new RequestException(
            ErrorCode.OVERLOADED,
            "The node is at its limit of " + server.limits().maxConnections() + " connections");
      }
      principal =
          server.authenticator().authenticate(handshake.getToken()).toBuilder()
              .setClientAddress(EventLoops.getRemoteHost(socket))
              .setWireVersion(wireVersion)
              .build();
      limited = !principal.getIndexNode();
      handshakeTimeout.cancel(false);
      balanced = !handshake.getControl() || !principal.getIndexNode();
      // The caller sends nothing before the reply, so no call starts on the handshake's loop.
      loop.moveTo(
          (balanced ? server.loops() : server.controlLoops())
              .getBalancer()
              .selectLoop(connectionNumber),
          () -> {
            writeHandshakeReply(header, wireVersion);
            maxReplyDelayMicros = limited ? 0 : handshake.getMaxReplyDelayMicros();
          });
    } catch (RequestException e) {
      writeFailure(header, e);
      writer.flush();
      socket.close();
    }
  }

  private void writeHandshakeReply(FrameHeader handshake, int wireVersion) {
    established = true;
    var reply =
        HandshakeReply.newBuilder()
            .setWireVersion(wireVersion)
            .setAvoided(server.avoided().get())
            .setStandbyAllowed(
                server.connections().size()
                    < server.limits().maxConnections() / STANDBY_LIMIT_DIVISOR);
    writer.writeFrame(FrameHeader.REPLY, handshake.callId(), RpcMessage.of(reply.build()));
  }

  /** Tells the caller whether to avoid this server. Any thread may call it. */
  void sendPong() {
    loop.execute(this::writePong);
  }

  private void writePong() {
    if (established) {
      writer.writePong(server.avoided().get());
    }
  }

  private void finishCall(
      FrameHeader request, @Nullable RpcMessage<?> reply, @Nullable Throwable failure) {
    if (reply != null && reply.attachments().size() >= LargeReplyQueue.MIN_ATTACHMENT_COUNT) {
      server
          .loops()
          .getLargeReplyQueue(socket.eventLoop())
          .addWrite(() -> loop.runOrQueue(() -> writeResult(request, reply, null)));
    } else {
      writeResult(request, reply, failure);
    }
  }

  private void writeResult(
      FrameHeader request, @Nullable RpcMessage<?> reply, @Nullable Throwable failure) {
    releaseCapacity(request);
    if (reply != null && reply.countAttachmentBytes() >= ReplyBudget.MIN_CHARGED_BYTES) {
      writeLargeReply(request, reply);
    } else if (reply != null) {
      writeReply(request, reply);
    } else if (failure != null && Futures.unwrap(failure) instanceof RequestException expected) {
      writeFailure(request, expected);
    } else {
      writeInternalError(request, failure);
    }
  }

  private void writeLargeReply(FrameHeader request, RpcMessage<?> reply) {
    try {
      Runnable refund = server.replyBudget().chargeReply(reply.attachments(), socket::close);
      writeReply(request, reply);
      writer.runAfterSending(refund);
    } catch (RequestException refusal) {
      writeFailure(request, refusal);
    }
  }

  private void writeReply(FrameHeader request, RpcMessage<?> reply) {
    try {
      writer.writeFrame(FrameHeader.REPLY, request.callId(), reply);
    } catch (RequestException e) {
      writeInternalError(request, e);
    }
  }

  private void writeInternalError(FrameHeader request, @Nullable Throwable cause) {
    LOG.error("A request from {} failed", socket.remoteAddress(), cause);
    writeFailure(
        request, new RequestException(ErrorCode.OUTCOME_UNKNOWN, "Internal error: " + cause));
  }

  private void writeFailure(FrameHeader request, RequestException failure) {
    writer.writeFrame(FrameHeader.FAILURE, request.callId(), RpcMessage.of(failure.getFailure()));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    // The caller's ping may be queued behind a long frame, so progress on that frame is a
    // heartbeat.
    if (principal != null
        && getIncompleteFrame() != null
        && System.nanoTime() - lastPongNanos > PONG_INTERVAL_NANOS) {
      lastPongNanos = System.nanoTime();
      writePong();
    }
    if (flushTimer != null) {
      flushTimer.cancel(false);
      flushTimer = null;
      writer.flush();
    }
    if (balanced) {
      followBalancer();
    }
    // The superclass would request more input here, even while reading is suspended.
    discardSomeReadBytes();
  }

  private void followBalancer() {
    LoopBalancer balancer = server.loops().getBalancer();
    int intervalNumber = balancer.getIntervalNumber();
    if (intervalNumber != lastIntervalNumber) {
      lastIntervalNumber = intervalNumber;
      balancer.recordCaller();
    }
    loop.moveTo(balancer.selectLoop(connectionNumber), () -> {});
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    socket.config().setAutoRead(socket.isWritable());
  }

  /** Unlike {@code channelInactive}, this also runs for a socket that closes during a move. */
  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    handshakeTimeout.cancel(false);
    if (principal != null) {
      server.authenticator().handleDisconnect(principal);
    }
    FrameHeader incomplete = getIncompleteFrame();
    if (incomplete != null) {
      releaseCapacity(incomplete);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      // The message of a TLS error can quote the received bytes, which may hold a token.
      LOG.warn(
          "Closing the connection from {}: {}",
          socket.remoteAddress(),
          cause.getCause() == null ? cause.toString() : cause.getCause().getClass().getName());
    }
    socket.close();
  }
}
