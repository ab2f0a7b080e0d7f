package io.listguard.objectstore.s3;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The body of a GET as a blocking stream. The socket is not read while the buffer is full. */
final class BodyStream extends InputStream {
  private static final int MAX_BUFFERED_BYTES = 2 << 20;

  private final Queue<ByteBuffer> chunks = new ArrayDeque<>();
  private int bufferedBytes;

  /** Null once the response has ended, after which the socket may serve another request. */
  private @Nullable Channel socket;

  private @Nullable IOException failure;

  ResponseReader<InputStream> createReader(S3Request request, long offset) {
    return new RangeReader<>(request, offset, this::addChunk, () -> endResponse(null)) {
      @Override
      public void onHeaders(HttpResponse response, Channel channel) {
        super.onHeaders(response, channel);
        if (isSuccess()) {
          socket = channel;
          result.complete(BodyStream.this);
        }
      }

      @Override
      public void onFailure(Throwable cause, boolean sent) {
        endResponse(new IOException("The transfer broke: " + cause.getMessage(), cause));
        super.onFailure(cause, sent);
      }
    };
  }

  private synchronized void addChunk(ByteBuf content) {
    if (content.isReadable() && failure == null) {
      chunks.add(ByteBuffer.wrap(ByteBufUtil.getBytes(content)));
      bufferedBytes += content.readableBytes();
      updateSocket();
      notifyAll();
    }
  }

  @CanIgnoreReturnValue
  private synchronized InputStream endResponse(@Nullable IOException cause) {
    socket = null;
    failure = failure == null ? cause : failure;
    notifyAll();
    return this;
  }

  /** Runs on the event loop, where it cannot race with the end of the response. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private synchronized void updateSocket() {
    if (socket != null && failure != null) {
      socket.close();
    } else if (socket != null) {
      socket.config().setAutoRead(bufferedBytes < MAX_BUFFERED_BYTES);
    }
  }

  private void scheduleSocketUpdate() {
    if (socket != null) {
      socket.eventLoop().execute(this::updateSocket);
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public synchronized int read(byte[] destination, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, destination.length);
    if (length == 0) {
      return 0;
    }
    ByteBuffer chunk = awaitChunk();
    if (chunk == null) {
      return -1;
    }
    int count = Math.min(length, chunk.remaining());
    if (!chunk.get(destination, offset, count).hasRemaining()) {
      chunks.remove();
    }
    boolean wasOverHalf = bufferedBytes > MAX_BUFFERED_BYTES / 2;
    bufferedBytes -= count;
    if (wasOverHalf && bufferedBytes <= MAX_BUFFERED_BYTES / 2) {
      scheduleSocketUpdate();
    }
    return count;
  }

  private @Nullable ByteBuffer awaitChunk() throws IOException {
    try {
      while (chunks.isEmpty() && socket != null && failure == null) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while reading from the store");
    }
    if (chunks.isEmpty() && failure != null) {
      throw new IOException(failure.getMessage(), failure);
    }
    return chunks.peek();
  }

  @Override
  public synchronized void close() {
    failure = new IOException("The stream is closed");
    chunks.clear();
    scheduleSocketUpdate();
    notifyAll();
  }
}
