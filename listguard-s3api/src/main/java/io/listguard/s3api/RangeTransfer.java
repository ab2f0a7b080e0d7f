package io.listguard.s3api;

import io.listguard.common.Futures;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Passes a range of an object to a sink in order, and reads ahead if the source allows it.
 *
 * <p>Invariant: each read in {@code pendingReads} holds one of the process's permits. A transfer
 * never waits for one, so a stalled sink costs the others only their read-ahead.
 */
final class RangeTransfer {
  static final int READ_BYTES = 1 << 20;
  private static final int MAX_READ_AHEAD_COUNT = 8;
  private static final Semaphore READ_AHEAD_PERMITS = new Semaphore(96);

  private final S3Backend.ObjectReader source;
  private final long endOffset;
  private final Queue<CompletableFuture<ByteBuffer>> pendingReads = new ArrayDeque<>();

  /** The offset of the first byte that the sink has not received. */
  private long offset;

  RangeTransfer(S3Backend.ObjectReader source, ByteRange range) {
    this.source = source;
    offset = range.offset();
    endOffset = offset + range.length();
  }

  CompletableFuture<Void> transferTo(Function<ByteBuffer, CompletableFuture<Void>> sink) {
    return Futures.repeatWhile(
            () ->
                offset == endOffset
                    ? CompletableFuture.completedFuture(false)
                    : readNextBuffer().thenCompose(sink).thenApply(unused -> true))
        .whenComplete(
            (value, failure) ->
                pendingReads.forEach(
                    read ->
                        Futures.addCallback(
                            read,
                            unused -> READ_AHEAD_PERMITS.release(),
                            unused -> READ_AHEAD_PERMITS.release())));
  }

  private CompletableFuture<ByteBuffer> readNextBuffer() {
    CompletableFuture<ByteBuffer> next = pendingReads.poll();
    if (next == null) {
      next = startRead(offset);
    } else {
      READ_AHEAD_PERMITS.release();
    }
    for (long start = offset + (pendingReads.size() + 1L) * READ_BYTES;
        source.allowsReadAhead()
            && start < endOffset
            && pendingReads.size() < MAX_READ_AHEAD_COUNT
            && READ_AHEAD_PERMITS.tryAcquire();
        start += READ_BYTES) {
      pendingReads.add(startRead(start));
    }
    return next.thenApply(
        bytes -> {
          offset += bytes.remaining();
          return bytes;
        });
  }

  private CompletableFuture<ByteBuffer> startRead(long start) {
    return Futures.call(() -> source.read(start, (int) Math.min(READ_BYTES, endOffset - start)));
  }
}
