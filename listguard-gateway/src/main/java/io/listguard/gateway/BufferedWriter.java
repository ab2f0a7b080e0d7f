package io.listguard.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.listguard.s3api.S3Backend;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Collects a body in memory and passes it on whole. */
final class BufferedWriter implements S3Backend.ObjectWriter {
  private final BufferBudget budget;
  private final Function<byte[], CompletableFuture<String>> publisher;
  private ByteString content = ByteString.EMPTY;
  private long reservedBytes;
  private boolean committed;

  BufferedWriter(BufferBudget budget, Function<byte[], CompletableFuture<String>> publisher) {
    this.budget = budget;
    this.publisher = publisher;
  }

  private synchronized void reserve(long byteCount) {
    budget.resize(reservedBytes, byteCount);
    reservedBytes = byteCount;
  }

  @Override
  public CompletableFuture<Void> write(ByteBuffer bytes) {
    // The commit makes a contiguous copy.
    reserve(2L * (content.size() + bytes.remaining()));
    content = content.concat(UnsafeByteOperations.unsafeWrap(bytes));
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<String> commit() {
    committed = true;
    return GatewayErrors.translate(() -> publisher.apply(content.toByteArray()))
        .whenComplete((etag, failure) -> reserve(0));
  }

  @Override
  public void abort() {
    if (!committed) {
      reserve(0);
    }
  }
}
