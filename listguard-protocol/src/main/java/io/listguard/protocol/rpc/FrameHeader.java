package io.listguard.protocol.rpc;

import io.netty.buffer.ByteBuf;

/**
 * The start of a frame, in big-endian order. The body follows as {@code partCount} parts, each a
 * 32-bit length and that many bytes: first a protobuf message, then its attachments.
 *
 * @param type one of the constants here, or an {@link RpcService#frameType} for a request
 * @param callId chosen by the caller and repeated in the reply
 */
record FrameHeader(int bodyLength, int callId, int type, int partCount) {

  static final int LENGTH = 11;
  static final int MAX_PART_COUNT = 0xffff;
  static final int MAX_BODY_LENGTH = 256 << 20;
  static final int MAX_HANDSHAKE_LENGTH = 8 << 10;

  static final int HANDSHAKE = 0x80;
  static final int REPLY = 0x81;
  static final int FAILURE = 0x82;
  static final int PING = 0x83;
  static final int PONG = 0x84;

  /** The {@code callId} of a {@code PONG} from a server that callers should avoid. */
  static final int AVOIDED_CALL_ID = 1;

  static FrameHeader readFrom(ByteBuf input) {
    return new FrameHeader(
        input.readInt(), input.readInt(), input.readUnsignedByte(), input.readUnsignedShort());
  }

  void writeTo(ByteBuf output) {
    output.writeInt(bodyLength).writeInt(callId).writeByte(type).writeShort(partCount);
  }
}
