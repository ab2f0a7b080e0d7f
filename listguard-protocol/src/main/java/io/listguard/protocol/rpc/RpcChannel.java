package io.listguard.protocol.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Concurrent calls to one server. It is thread-safe and reconnects, but never resends a call. */
public interface RpcChannel extends AutoCloseable {
  enum State {
    DISCONNECTED,
    /** A handshake is running that a busy server may still finish. */
    CONNECTING,
    CONNECTED
  }

  /**
   * Sends {@code request}. The future completes on an event loop, so its callbacks must not block.
   * It fails with {@link RpcException} if no reply arrived, and with a plain {@link
   * io.listguard.protocol.RequestException} if the server refused the token or the request.
   */
  <T extends MessageLite> CompletableFuture<RpcMessage<T>> call(
      RpcService service, RpcMessage<?> request, Parser<T> replyParser, Duration timeout);

  /**
   * As {@link #call(RpcService, RpcMessage, Parser, Duration)}. Also runs {@code onSuspected} on an
   * event loop if the server is {@linkplain #isSuspected suspected} while the call is unanswered.
   */
  default <T extends MessageLite> CompletableFuture<RpcMessage<T>> call(
      RpcService service,
      RpcMessage<?> request,
      Parser<T> replyParser,
      Duration timeout,
      Runnable onSuspected) {
    return call(service, request, replyParser, timeout);
  }

  /**
   * Returns whether the server has asked callers to avoid it, is late with a heartbeat, or has lost
   * its connection. It is a hint, and calls are still sent.
   */
  default boolean isSuspected() {
    return false;
  }

  default State getState() {
    return State.CONNECTED;
  }

  /** Returns whether the server had few enough connections for its callers to keep a second one. */
  default boolean allowsStandby() {
    return false;
  }

  /** Starts to connect without a call, unless there is a connection. */
  default void connect() {}

  /** Closes the connection unless it has unanswered calls. A later call opens another. */
  default void disconnectIfIdle() {}

  /** Fails the calls in flight and all later ones. */
  @Override
  void close();
}
