package io.listguard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A file that is being written, in the directory that its path led to when it was created. It has
 * no name until {@link #commit}. Start a write or the commit only after the previous write
 * completed.
 *
 * <p>Invariant: any failure ends the upload, so a file with missing bytes is never committed.
 */
public final class Upload {
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  private final FileCreator creator;
  private final NamespacePath path;
  private final @Nullable ResolvedDirectory parent;
  private final CreateOptions options;
  private final int partSize;
  private ByteBuffer buffer = NO_BYTES;
  private @Nullable PartUploader parts;
  private boolean ended;

  Upload(
      FileCreator creator,
      NamespacePath path,
      @Nullable ResolvedDirectory parent,
      CreateOptions options,
      int partSize) {
    options.checkMetadata();
    this.creator = creator;
    this.path = path;
    this.parent = parent;
    this.options = options;
    this.partSize = partSize;
  }

  /** Appends the remaining bytes of {@code source}, which is reusable once the future completes. */
  public CompletableFuture<Void> write(ByteBuffer source) {
    // thenCompose also turns an Error, such as a failed allocation, into a failed future.
    Supplier<CompletableFuture<Boolean>> step =
        () -> completedFuture(source).thenCompose(this::writeSome);
    return Calls.start(() -> abortOnFailure(Futures.repeatWhile(step), this::abort));
  }

  /**
   * Publishes the file. Fails with {@code DIRECTORY_MOVED} if its parent was renamed or deleted.
   */
  public CompletableFuture<FileInfo> commit() {
    return commitIn(parent);
  }

  /**
   * Publishes the file in the directory that its path leads to now, as {@link ListGuardClient#put}
   * does, even if the original parent was renamed or deleted.
   */
  public CompletableFuture<FileInfo> commitAtPath() {
    return commitIn(null);
  }

  /** Ends the upload without publishing it, which {@link GatewayClient#commitStagedAsync} does. */
  public CompletableFuture<StagedObject> stageAsync() {
    return Calls.start(this::stage);
  }

  private CompletableFuture<FileInfo> commitIn(@Nullable ResolvedDirectory directory) {
    return Calls.start(() -> stageAndCommit(directory));
  }

  private synchronized CompletableFuture<FileInfo> stageAndCommit(
      @Nullable ResolvedDirectory directory) {
    checkOpen();
    if (parts != null) {
      return stage().thenCompose(object -> creator.commit(path, directory, object, options));
    }
    ByteBuffer content = buffer.flip();
    markEnded();
    return creator.createFile(path, directory, content, options, /* isCancelled= */ () -> false);
  }

  /** Discards the file. Has no effect after {@link #commit} was called. */
  public synchronized CompletableFuture<Void> abort() {
    PartUploader uploader = markEnded();
    return uploader == null ? completedFuture(null) : uploader.abort();
  }

  /** Appends the bytes if the current buffer has room for all of them. */
  synchronized boolean tryWrite(byte[] bytes, int offset, int length) {
    boolean fits = length < buffer.remaining();
    if (fits) {
      buffer.put(bytes, offset, length);
    }
    return fits;
  }

  /** Returns whether {@code source} has bytes left. */
  private synchronized CompletableFuture<Boolean> writeSome(ByteBuffer source) {
    checkOpen();
    if (source.remaining() > buffer.remaining() && buffer.capacity() < partSize) {
      long required = (long) buffer.position() + source.remaining();
      int capacity = (int) Math.min(partSize, Math.max(required, 2L * buffer.capacity()));
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    int count = Math.min(source.remaining(), buffer.remaining());
    buffer.put(source.slice(source.position(), count));
    if (!source.position(source.position() + count).hasRemaining()) {
      return completedFuture(false);
    }
    if (parts == null) {
      parts = new PartUploader(creator.store().get(), creator.leases(), path, options.metadata());
    }
    return parts.addPart(buffer.duplicate().flip()).thenApply(this::replaceBuffer);
  }

  private synchronized boolean replaceBuffer(ByteBuffer emptyBuffer) {
    checkOpen();
    buffer = emptyBuffer;
    return true;
  }

  private synchronized CompletableFuture<StagedObject> stage() {
    checkOpen();
    ByteBuffer content = buffer.flip();
    PartUploader uploader = markEnded();
    return uploader == null
        ? creator.stage(path, content, options.metadata())
        : abortOnFailure(Futures.call(() -> uploader.complete(content)), uploader::abort);
  }

  private @Nullable PartUploader markEnded() {
    PartUploader uploader = parts;
    ended = true;
    buffer = NO_BYTES;
    parts = null;
    return uploader;
  }

  private void checkOpen() {
    if (ended) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "The upload of " + path + " has failed, or was committed or aborted");
    }
  }

  private static <T> CompletableFuture<T> abortOnFailure(
      CompletableFuture<T> step, Supplier<CompletableFuture<Void>> abort) {
    return step.exceptionallyCompose(failure -> abort.get().thenCompose(unused -> step));
  }
}
