package io.listguard.protocol.rpc;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Failure;
import io.listguard.protocol.wire.Handshake;
import io.listguard.protocol.wire.HandshakeReply;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An {@link RpcChannel} whose state is confined to one event loop.
 *
 * <p>Invariant: a call belongs to one connection, and is written only after that connection's
 * handshake has succeeded. So it was never sent if the handshake had not succeeded when it failed.
 *
 * <p>A server's silence is counted in ticks, not in elapsed time, so that a pause of this process
 * is not mistaken for a failure of the server.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Socket failures reach Connection.abort.
final class NettyChannel implements RpcChannel {
  private static final long TICK_NANOS = Duration.ofMillis(TimeoutTicker.TICK_MILLIS).toNanos();
  private static final long HANDSHAKE_TIMEOUT_TICKS =
      RpcServer.HANDSHAKE_TIMEOUT.toMillis() / TimeoutTicker.TICK_MILLIS;

  /** How long calls wait for a handshake with a server that has missed its heartbeat. */
  private static final long UNRESPONSIVE_WAIT_TICKS = 2;

  /** A ping is sent after this part of the heartbeat timeout. */
  private static final int PING_DIVISOR = 5;

  /** A silent server is suspected after this part of the heartbeat timeout. */
  private static final int SUSPICION_DIVISOR = 2;

  /** A burst of new callers can delay a handshake by this many heartbeat timeouts. */
  private static final int CONNECTING_FACTOR = 4;

  private static final int CONNECT_TIMEOUT_MILLIS = 2500;
  private static final WriteBufferWaterMark WRITE_BUFFER_LIMITS =
      new WriteBufferWaterMark(96 << 20, 128 << 20);

  private final EventLoop loop;
  private final TimeoutTicker ticker;
  private final HostAndPort address;
  private final HostConnector connector;
  private final Handshake handshake;
  private final @Nullable SslContext tls;
  private final AdaptiveTimeout heartbeatTimeout;

  private @Nullable Connection connection;
  private boolean unresponsive;
  private boolean closed;
  private volatile boolean suspected;
  private volatile State state = State.DISCONNECTED;
  private volatile boolean standbyAllowed;

  private record Call<T extends MessageLite>(
      RpcService service,
      RpcMessage<?> request,
      Parser<T> replyParser,
      long deadlineNanos,
      Runnable onSuspected,
      CompletableFuture<RpcMessage<T>> result) {

    void complete(byte[] message, List<ByteBuffer> attachments) {
      try {
        result.complete(new RpcMessage<>(replyParser.parseFrom(message), attachments));
      } catch (InvalidProtocolBufferException e) {
        result.completeExceptionally(RpcException.unanswered("Malformed reply: " + e.getMessage()));
      }
    }
  }

  NettyChannel(
      EventLoops eventLoops,
      EventLoop loop,
      HostAndPort address,
      Handshake handshake,
      @Nullable SslContext tls,
      Duration minHeartbeatTimeout) {
    this.loop = loop;
    this.ticker = eventLoops.getTicker(loop);
    this.address = address;
    connector =
        new HostConnector(address.getHost(), address.getPort(), HostConnector.Selection.FIRST);
    this.handshake = handshake;
    this.tls = tls;
    this.heartbeatTimeout = new AdaptiveTimeout(minHeartbeatTimeout, System.nanoTime());
  }

  private long getHeartbeatTimeoutTicks() {
    return Math.max(4, heartbeatTimeout.getTimeoutNanos(System.nanoTime()) / TICK_NANOS);
  }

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
    var result = new CompletableFuture<RpcMessage<T>>();
    var call =
        new Call<>(
            service,
            request,
            replyParser,
            System.nanoTime() + timeout.toNanos(),
            onSuspected,
            result);
    try {
      // Queued even on the loop itself, so that calls are sent in the order in which they were
      // made.
      loop.execute(() -> startCall(call));
    } catch (RejectedExecutionException e) {
      rejectCall(call, "the event loops are closed");
    }
    return result;
  }

  private void startCall(Call<?> call) {
    if (closed) {
      rejectCall(call, "the channel is closed");
    } else if (connection != null) {
      connection.addCall(call);
    } else {
      try {
        Connection created = createConnection();
        created.addCall(call);
        created.connect();
      } catch (RuntimeException e) {
        rejectCall(call, describeFailure(e));
      }
    }
  }

  private Connection createConnection() {
    var created = new Connection(EventLoops.createSocket());
    connection = created;
    state = State.CONNECTING;
    created.scheduleTick();
    return created;
  }

  @Override
  public void connect() {
    if (!loop.isShuttingDown()) {
      loop.execute(
          () -> {
            if (!closed && connection == null) {
              createConnection().connect();
            }
          });
    }
  }

  @Override
  public void disconnectIfIdle() {
    if (!loop.isShuttingDown()) {
      loop.execute(
          () -> {
            if (connection != null && connection.calls.isEmpty() && !suspected) {
              connection.abort("the connection is idle");
              suspected = false;
            }
          });
    }
  }

  @Override
  public boolean isSuspected() {
    return suspected;
  }

  @Override
  public State getState() {
    return state;
  }

  @Override
  public boolean allowsStandby() {
    return standbyAllowed;
  }

  private void rejectCall(Call<?> call, String reason) {
    call.result.completeExceptionally(RpcException.neverSent(address + ": " + reason));
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return cause.getMessage() == null ? cause.toString() : cause.getMessage();
  }

  @Override
  public void close() {
    if (!loop.isShuttingDown()) {
      loop.execute(
          () -> {
            closed = true;
            if (connection != null) {
              connection.abort("the channel is closed");
            }
          });
    }
  }

  private final class Connection extends FrameReader {
    private final Channel socket;
    private final FrameWriter writer;
    private final Map<Integer, Call<?>> calls = new LinkedHashMap<>();
    private final Runnable tickTask = this::checkTimeouts;
    private int lastCallId;
    private boolean established;
    private boolean avoided;
    private boolean tickScheduled;
    private long silentTicks;

    /** Constant during one silence, so that a ping always precedes the timeout. */
    private long heartbeatTimeoutTicks = getHeartbeatTimeoutTicks();

    /** No later than the earliest deadline in {@code calls}. */
    private long nextExpiryCheckNanos;

    Connection(Channel socket) {
      this.socket = socket;
      this.writer = new FrameWriter(socket, loop);
    }

    void connect() {
      if (tls != null) {
        socket
            .pipeline()
            .addLast(tls.newHandler(socket.alloc(), address.getHost(), address.getPort()));
      }
      Bootstrap bootstrap =
          new Bootstrap()
              .group(loop)
              .channelFactory((ChannelFactory<Channel>) () -> socket)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
              .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_BUFFER_LIMITS)
              .option(
                  ChannelOption.RECVBUF_ALLOCATOR,
                  new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, 256 << 10))
              .handler(this);
      connector
          .openConnection(bootstrap, Channel::connect)
          .addListener(
              attempt -> {
                if (attempt.isSuccess()) {
                  sendHandshake();
                } else {
                  abort(describeFailure(attempt.cause()));
                }
              });
    }

    private void sendHandshake() {
      writer.writeFrame(FrameHeader.HANDSHAKE, 0, RpcMessage.of(handshake));
    }

    void addCall(Call<?> call) {
      if (isHandshakeOverdue()) {
        rejectCall(call, "no reply to the handshake");
      } else if (established && !socket.isWritable()) {
        rejectCall(call, "the send buffer is full");
      } else {
        if (calls.isEmpty() || call.deadlineNanos - nextExpiryCheckNanos < 0) {
          nextExpiryCheckNanos = call.deadlineNanos;
        }
        calls.put(++lastCallId, call);
        if (established) {
          sendCall(lastCallId, call);
        }
        scheduleTick();
        if (established && suspected) {
          call.onSuspected.run();
        }
      }
    }

    private void setSuspected(boolean value) {
      if (connection == this && suspected != value) {
        suspected = value;
        if (value) {
          List.copyOf(calls.values()).forEach(call -> call.onSuspected.run());
        }
      }
    }

    private void sendCall(int callId, Call<?> call) {
      try {
        writer.writeFrame(call.service.frameType, callId, call.request);
      } catch (RequestException e) {
        calls.remove(callId);
        call.result.completeExceptionally(e);
      }
    }

    private boolean isHandshakeOverdue() {
      return !established
          && silentTicks >= (unresponsive ? UNRESPONSIVE_WAIT_TICKS : heartbeatTimeoutTicks);
    }

    private void scheduleTick() {
      if (!tickScheduled) {
        tickScheduled = true;
        ticker.runAtNextTick(tickTask);
      }
    }

    private void checkTimeouts() {
      tickScheduled = false;
      // Silence is followed to its end even after the calls that met it have timed out.
      if (connection != this || (established && calls.isEmpty() && silentTicks == 0)) {
        return;
      }
      if (silentTicks++ == 0) {
        heartbeatTimeoutTicks = getHeartbeatTimeoutTicks();
      }
      if (silentTicks > (established ? heartbeatTimeoutTicks : HANDSHAKE_TIMEOUT_TICKS)) {
        unresponsive = true;
        abort("no heartbeat for " + (silentTicks - 1) * TimeoutTicker.TICK_MILLIS + " ms");
        return;
      }
      // An earlier ping would add much load to a server whose replies are merely slow.
      if (established && silentTicks == Math.max(1, heartbeatTimeoutTicks / PING_DIVISOR)) {
        writer.writeEmptyFrame(FrameHeader.PING);
      }
      if (established && silentTicks >= heartbeatTimeoutTicks / SUSPICION_DIVISOR) {
        setSuspected(true);
      }
      if (!established && silentTicks > CONNECTING_FACTOR * heartbeatTimeoutTicks) {
        state = State.DISCONNECTED;
      }
      if (isHandshakeOverdue()) {
        unresponsive = true;
        suspected = true;
        failCalls(call -> true, createFailure("no reply to the handshake"));
      }
      long now = System.nanoTime();
      if (now - nextExpiryCheckNanos >= 0) {
        failCalls(call -> now - call.deadlineNanos >= 0, createFailure("the call timed out"));
        nextExpiryCheckNanos =
            now
                + calls.values().stream()
                    .mapToLong(call -> call.deadlineNanos - now)
                    .min()
                    .orElse(0);
      }
      scheduleTick();
    }

    private RpcException createFailure(String reason) {
      String message = address + ": " + reason;
      return established ? RpcException.unanswered(message) : RpcException.neverSent(message);
    }

    private void failCalls(Predicate<Call<?>> filter, RequestException failure) {
      List<Call<?>> failed = calls.values().stream().filter(filter).toList();
      calls.values().removeIf(filter);
      failed.forEach(call -> call.result.completeExceptionally(failure));
    }

    void abort(String reason) {
      abort(createFailure(reason));
    }

    private void abort(RequestException failure) {
      if (connection == this) {
        connection = null;
        state = State.DISCONNECTED;
        suspected = true;
        failCalls(call -> true, failure);
        if (socket.isRegistered()) {
          socket.close();
        }
      }
    }

    @Override
    boolean admitFrame(FrameHeader header) {
      int limit = established ? FrameHeader.MAX_BODY_LENGTH : FrameHeader.MAX_HANDSHAKE_LENGTH;
      checkFrame(header.bodyLength() <= limit, "the reply is not in the ListGuard protocol");
      if (header.type() == FrameHeader.PONG) {
        avoided = header.callId() == FrameHeader.AVOIDED_CALL_ID;
        setSuspected(avoided);
        return false;
      }
      return true;
    }

    @Override
    void handleFrame(FrameHeader header, byte[] message, List<ByteBuffer> attachments)
        throws IOException {
      RequestException failure = null;
      if (header.type() != FrameHeader.REPLY) {
        checkFrame(header.type() == FrameHeader.FAILURE, "unexpected frame type");
        failure = new RequestException(Failure.parseFrom(message));
      }
      if (established) {
        Call<?> call = calls.remove(header.callId());
        if (call != null && failure != null) {
          call.result.completeExceptionally(failure);
        } else if (call != null) {
          call.complete(message, attachments);
        }
      } else if (failure != null) {
        abort(failure);
      } else {
        HandshakeReply reply = HandshakeReply.parseFrom(message);
        checkFrame(
            WireVersions.CURRENT.contains(reply.getWireVersion()),
            "the server selected a wire version that was not offered");
        established = true;
        unresponsive = false;
        state = State.CONNECTED;
        standbyAllowed = reply.getStandbyAllowed();
        avoided = reply.getAvoided();
        new LinkedHashMap<>(calls).forEach(this::sendCall);
        setSuspected(avoided);
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
      if (silentTicks > 0) {
        heartbeatTimeout.recordDelay(silentTicks * TICK_NANOS, System.nanoTime());
        silentTicks = 0;
        if (established) {
          setSuspected(avoided);
        }
      }
      super.channelRead(context, bytes);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      super.channelInactive(context);
      abort(
          established
              ? "the connection was closed"
              : "the connection was closed during the handshake; do the TLS settings match?");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      abort(describeFailure(cause));
    }
  }
}
