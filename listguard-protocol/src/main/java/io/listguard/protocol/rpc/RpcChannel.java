package io.listguard.protocol.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Concurrent calls to one server. It is thread-safe and reconnects, but never resends a call. */
public interface RpcChannel extends AutoCloseable {
  /**
   * Sends {@code request}. The future completes on an event loop, so its callbacks must not block.
   * It fails with {@link RpcException} if no reply arrived, and with a plain {@link
   * io.listguard.protocol.RequestException} if the server refused the token or the request.
   */
  <T extends MessageLite> CompletableFuture<RpcMessage<T>> call(
      RpcService service, RpcMessage<?> request, Parser<T> replyParser, Duration timeout);

  /** Fails the calls in flight and all later ones. */
  @Override
  void close();
}
