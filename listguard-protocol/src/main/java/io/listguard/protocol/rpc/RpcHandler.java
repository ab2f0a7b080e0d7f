package io.listguard.protocol.rpc;

import com.google.protobuf.MessageLite;
import io.listguard.protocol.wire.Principal;
import java.util.concurrent.CompletableFuture;

/** The serving side of one {@link RpcService}. */
public interface RpcHandler<Q extends MessageLite, R extends MessageLite> {
  /**
   * Runs on the connection's event loop, in arrival order, and must not block. A {@link
   * io.listguard.protocol.RequestException} reaches the caller unchanged, and any other failure as
   * {@code OUTCOME_UNKNOWN}.
   */
  CompletableFuture<RpcMessage<R>> handle(Principal principal, RpcMessage<Q> request);
}
