package io.listguard.protocol.rpc;

import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A request or a reply.
 *
 * @param attachments at most 65,534 buffers. Sending leaves their positions unchanged, so one
 *     buffer can go to many connections at once, and a large direct buffer reaches the socket
 *     without a copy. Their bytes must never change afterwards. Each received attachment wraps a
 *     whole array of its own, which the receiver may keep.
 */
public record RpcMessage<T extends MessageLite>(T message, List<ByteBuffer> attachments) {
  public static <T extends MessageLite> RpcMessage<T> of(T message) {
    return new RpcMessage<>(message, List.of());
  }

  public long countAttachmentBytes() {
    long byteCount = 0;
    for (int i = 0; i < attachments.size(); i++) {
      byteCount += attachments.get(i).remaining();
    }
    return byteCount;
  }
}
