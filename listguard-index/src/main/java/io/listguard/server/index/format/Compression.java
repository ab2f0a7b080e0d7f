package io.listguard.server.index.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.listguard.server.storage.ZstdFrames;

/**
 * Stores a message about many sibling files as one zstd frame, which is part of the disk format.
 * journal/930-compressed-rows.md has the gain.
 */
public final class Compression {
  private static final int LEVEL = 1;

  private Compression() {}

  public static ByteString compressMessage(MessageLite message) {
    return UnsafeByteOperations.unsafeWrap(ZstdFrames.compressBytes(message.toByteArray(), LEVEL));
  }

  /** Parses a result of {@link #compressMessage}. An empty frame gives the default instance. */
  public static <T> T parseFrame(Parser<T> parser, ByteString frame) {
    if (frame.isEmpty()) {
      return Rows.parse(parser, frame);
    }
    byte[] content = ZstdFrames.decompressFrame(frame.toByteArray());
    return Rows.parse(parser, UnsafeByteOperations.unsafeWrap(content));
  }
}
