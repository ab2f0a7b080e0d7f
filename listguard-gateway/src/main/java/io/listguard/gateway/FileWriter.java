package io.listguard.gateway;

import io.listguard.client.ClientBuilder;
import io.listguard.client.CreateOptions;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.client.Upload;
import io.listguard.common.Futures;
import io.listguard.s3api.S3Backend;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes a small file with one call, and streams a large one. */
final class FileWriter implements S3Backend.ObjectWriter {
  private static final int MAX_BUFFERED_BYTES = 8 << 20;
  private static final long STREAM_BYTES =
      MAX_BUFFERED_BYTES + 4L * ClientBuilder.DEFAULT_PART_SIZE;

  private final Supplier<CompletableFuture<Upload>> streamOpener;
  private final BufferedWriter buffer;
  private @Nullable CompletableFuture<Upload> stream;

  FileWriter(ListGuardClient client, BufferBudget budget, String path, CreateOptions options) {
    streamOpener = () -> client.createAsync(path, options);
    buffer =
        new BufferedWriter(
            budget, content -> client.putAsync(path, content, options).thenApply(FileInfo::etag));
  }

  @Override
  public CompletableFuture<Void> write(ByteBuffer bytes) {
    if (stream == null) {
      if (buffer.getContent().size() < MAX_BUFFERED_BYTES) {
        return buffer.write(bytes);
      }
      buffer.reserve(STREAM_BYTES);
      stream =
          streamOpener
              .get()
              .thenCompose(
                  upload ->
                      upload
                          .write(buffer.getContent().asReadOnlyByteBuffer())
                          .thenApply(unused -> upload));
    }
    return useStream(upload -> upload.write(bytes));
  }

  private <T> CompletableFuture<T> useStream(Function<Upload, CompletableFuture<T>> action) {
    return GatewayErrors.translate(() -> Objects.requireNonNull(stream).thenCompose(action));
  }

  @Override
  public CompletableFuture<String> commit() {
    return stream == null
        ? buffer.commit()
        : useStream(Upload::commitAtPath)
            .thenApply(FileInfo::etag)
            .whenComplete((etag, failure) -> buffer.abort());
  }

  @Override
  public void abort() {
    buffer.abort();
    if (stream != null) {
      Futures.addCallback(useStream(Upload::abort), unused -> {}, unused -> {});
    }
  }
}
