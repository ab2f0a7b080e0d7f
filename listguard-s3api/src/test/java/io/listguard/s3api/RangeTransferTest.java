package io.listguard.s3api;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.ObjectHead;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RangeTransferTest implements S3Backend.ObjectReader {
  private final byte[] content = new byte[12 << 20];
  private final ByteRange range = new ByteRange(5, content.length - 12);
  private final Deque<Runnable> pendingReads = new ArrayDeque<>();

  @Override
  public ObjectHead getHead() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean allowsReadAhead() {
    return true;
  }

  @Override
  public CompletableFuture<ByteBuffer> read(long offset, int maxLength) {
    return CompletableFuture.supplyAsync(
        () -> ByteBuffer.wrap(content, (int) offset, maxLength), pendingReads::push);
  }

  private void completeReadsInReverse() {
    while (!pendingReads.isEmpty()) {
      pendingReads.pop().run();
    }
  }

  @Test
  void keepsOrderOfConcurrentReads() {
    new SplittableRandom(1).nextBytes(content);
    ByteBuffer received = ByteBuffer.allocate(content.length);
    CompletableFuture<Void> transfer =
        range.transfer(
            this, bytes -> CompletableFuture.runAsync(() -> received.put(bytes), Runnable::run));
    completeReadsInReverse();
    assertThat(transfer).isCompleted();
    assertThat(received.flip()).isEqualTo(ByteBuffer.wrap(content, 5, content.length - 12));
  }

  @Test
  void failedTransfersReleaseTheirPermits() {
    for (int count = 0; count < 200; count++) {
      CompletableFuture<Void> transfer =
          range.transfer(
              this, bytes -> CompletableFuture.failedFuture(new IllegalStateException()));
      assertThat(pendingReads).hasSize(9);
      completeReadsInReverse();
      assertThat(transfer).isCompletedExceptionally();
    }
  }
}
