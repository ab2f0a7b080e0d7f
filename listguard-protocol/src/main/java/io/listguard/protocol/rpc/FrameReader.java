package io.listguard.protocol.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes frames incrementally. Each byte is copied once, from the socket buffer to its part's
 * array, and nothing is allocated for a frame before {@link #admitFrame} has accepted its length.
 */
abstract class FrameReader extends ByteToMessageDecoder {
  private @Nullable FrameHeader header;
  private List<ByteBuffer> parts = new ArrayList<>(1);
  private @Nullable ByteBuffer incompletePart;
  private int unallocatedLength;
  private int skipLength;

  /** Returns false to discard the frame's body. */
  abstract boolean admitFrame(FrameHeader header);

  abstract void handleFrame(FrameHeader header, byte[] message, List<ByteBuffer> attachments)
      throws IOException;

  /** Returns the header of an admitted frame whose body has not fully arrived. */
  final @Nullable FrameHeader getIncompleteFrame() {
    return header;
  }

  static void checkFrame(boolean condition, String problem) {
    if (!condition) {
      throw new CorruptedFrameException(problem);
    }
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused)
      throws IOException {
    boolean advanced = true;
    while (advanced && input.isReadable() && context.channel().isOpen()) {
      advanced = header == null ? readHeader(input) : readPart(header, input);
    }
  }

  private boolean readHeader(ByteBuf input) {
    int skipped = Math.min(skipLength, input.readableBytes());
    input.skipBytes(skipped);
    skipLength -= skipped;
    if (input.readableBytes() < FrameHeader.LENGTH) {
      return false;
    }
    FrameHeader next = FrameHeader.readFrom(input);
    int prefixLength = next.partCount() * Integer.BYTES;
    checkFrame(prefixLength > 0 && next.bodyLength() >= prefixLength, "invalid frame header");
    if (admitFrame(next)) {
      header = next;
      unallocatedLength = next.bodyLength() - prefixLength;
    } else {
      skipLength = next.bodyLength();
    }
    return true;
  }

  @SuppressWarnings("ByteBufferBackingArray") // Every part is allocated here.
  private boolean readPart(FrameHeader frame, ByteBuf input) throws IOException {
    ByteBuffer part = incompletePart;
    if (part == null) {
      if (input.readableBytes() < Integer.BYTES) {
        return false;
      }
      int length = input.readInt();
      checkFrame(length >= 0 && length <= unallocatedLength, "a part is longer than its frame");
      unallocatedLength -= length;
      part = ByteBuffer.allocate(length);
    }
    int count = Math.min(part.remaining(), input.readableBytes());
    input.readBytes(part.array(), part.position(), count);
    if (part.position(part.position() + count).hasRemaining()) {
      incompletePart = part;
      return false;
    }
    incompletePart = null;
    parts.add(part.flip());
    if (parts.size() == frame.partCount()) {
      checkFrame(unallocatedLength == 0, "a frame is longer than its parts");
      List<ByteBuffer> body = parts;
      parts = new ArrayList<>(1);
      header = null;
      handleFrame(frame, body.get(0).array(), body.subList(1, body.size()));
    }
    return true;
  }
}
