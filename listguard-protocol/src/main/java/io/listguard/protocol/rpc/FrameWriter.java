package io.listguard.protocol.rpc;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the frames of one connection, on its event loop. Frames share a buffer, which is flushed
 * after the tasks that the loop already holds, so a burst costs one system call.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
final class FrameWriter {
  /** Below this length, a copy is cheaper than another buffer in the gathering write. */
  private static final int MIN_ZERO_COPY_LENGTH = 2048;

  private static final int MIN_BUFFER_CAPACITY = 512;
  private static final int MAX_SHARED_BUFFER_CAPACITY = 64 << 10;
  private static final RpcMessage<Empty> EMPTY = RpcMessage.of(Empty.getDefaultInstance());

  private final Channel channel;
  private final Executor loop;
  private final Runnable flushTask = this::flush;
  private @Nullable ByteBuf buffer;
  private boolean flushScheduled;

  FrameWriter(Channel channel, Executor loop) {
    this.channel = channel;
    this.loop = loop;
  }

  void writeEmptyFrame(int type) {
    writeFrame(type, 0, EMPTY);
  }

  void writePong(boolean avoided) {
    writeFrame(FrameHeader.PONG, avoided ? FrameHeader.AVOIDED_CALL_ID : 0, EMPTY);
  }

  /** Throws {@code LIMIT_EXCEEDED}, having written nothing, if {@code body} fits no frame. */
  void writeFrame(int type, int callId, RpcMessage<?> body) {
    FrameHeader header = createHeader(type, callId, body);
    try {
      encodeFrame(header, body);
    } catch (RuntimeException | OutOfMemoryError e) {
      // Nothing may follow a partial frame. Both ends close the socket in exceptionCaught.
      channel.pipeline().fireExceptionCaught(e);
    }
    if (!flushScheduled) {
      flushScheduled = true;
      loop.execute(flushTask);
    }
  }

  private void encodeFrame(FrameHeader header, RpcMessage<?> body) {
    int messageLength = body.message().getSerializedSize();
    ByteBuf output = reserve(FrameHeader.LENGTH + Integer.BYTES + messageLength);
    header.writeTo(output);
    writeMessage(body.message(), output.writeInt(messageLength));
    for (ByteBuffer attachment : body.attachments()) {
      int length = attachment.remaining();
      if (attachment.isDirect() && length >= MIN_ZERO_COPY_LENGTH) {
        reserve(Integer.BYTES).writeInt(length);
        submitBuffer();
        // A read-only view keeps Netty from ever freeing or changing the shared memory.
        channel.write(Unpooled.wrappedBuffer(attachment.asReadOnlyBuffer()), channel.voidPromise());
      } else {
        reserve(Integer.BYTES + length).writeInt(length).writeBytes(attachment.duplicate());
      }
    }
  }

  private static FrameHeader createHeader(int type, int callId, RpcMessage<?> body) {
    int partCount = 1 + body.attachments().size();
    long length = (long) partCount * Integer.BYTES + body.message().getSerializedSize();
    for (ByteBuffer attachment : body.attachments()) {
      length += attachment.remaining();
    }
    if (length > FrameHeader.MAX_BODY_LENGTH || partCount > FrameHeader.MAX_PART_COUNT) {
      throw new RequestException(
          ErrorCode.LIMIT_EXCEEDED,
          "A frame of %d bytes in %d parts exceeds the limit of %d bytes in %d parts"
              .formatted(
                  length, partCount, FrameHeader.MAX_BODY_LENGTH, FrameHeader.MAX_PART_COUNT));
    }
    return new FrameHeader((int) length, callId, type, partCount);
  }

  private static void writeMessage(MessageLite message, ByteBuf output) {
    int length = message.getSerializedSize();
    try {
      var stream =
          CodedOutputStream.newInstance(output.internalNioBuffer(output.writerIndex(), length));
      message.writeTo(stream);
      stream.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.writerIndex(output.writerIndex() + length);
  }

  private ByteBuf reserve(int length) {
    if (buffer != null && buffer.writableBytes() >= length) {
      return buffer;
    }
    int capacity =
        buffer == null
            ? MIN_BUFFER_CAPACITY
            : Math.min(4 * buffer.capacity(), MAX_SHARED_BUFFER_CAPACITY);
    submitBuffer();
    buffer = channel.alloc().directBuffer(Math.max(length, capacity));
    return buffer;
  }

  private void submitBuffer() {
    ByteBuf filled = buffer;
    if (filled != null) {
      buffer = null;
      channel.write(filled, channel.voidPromise());
    }
  }

  /** Runs {@code task} once the frames so far have left this process, or the socket has closed. */
  void runAfterSending(Runnable task) {
    submitBuffer();
    channel.write(Unpooled.EMPTY_BUFFER).addListener(sent -> task.run());
  }

  /** Hands all frames to the socket now. */
  void flush() {
    flushScheduled = false;
    submitBuffer();
    channel.flush();
  }
}
