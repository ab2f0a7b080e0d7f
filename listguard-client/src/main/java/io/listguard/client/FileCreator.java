package io.listguard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.StagingAttributes;
import io.listguard.protocol.ClaimStamp;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.Response;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes bytes to a staging key, and then commits the entry that gives them a name. */
record FileCreator(NamespaceClient namespace, UploadLeases leases, StoreConnection store) {

  /** The upload of a larger file could outlast the deadline of a slot-owned key. */
  private static final int MAX_SLOT_OWNED_BYTES = 16 << 20;

  /** An empty file needs no object. Its ETag is the MD5 of no bytes. */
  private static final StagedObject EMPTY =
      new StagedObject("", 0, "d41d8cd98f00b204e9800998ecf8427e");

  private interface KeyAllocator {
    CompletableFuture<String> allocateKey(CompletableFuture<?> upload);
  }

  /**
   * Stages and commits {@code content}, whose owner may change it once {@code isCancelled} is true.
   * If its first, slot-owned key is refused, or after a stall longer than the upload lease, it is
   * uploaded again under a new lease.
   */
  CompletableFuture<FileInfo> createFile(
      NamespacePath path,
      @Nullable ResolvedDirectory parent,
      ByteBuffer content,
      CreateOptions options,
      BooleanSupplier isCancelled) {
    options.checkMetadata();
    Function<KeyAllocator, CompletableFuture<FileInfo>> attempt =
        allocator ->
            stage(content, options.metadata(), allocator)
                .thenCompose(
                    object ->
                        isCancelled.getAsBoolean()
                            ? CompletableFuture.failedFuture(new CancellationException())
                            : commit(path, parent, object, options));
    Supplier<CompletableFuture<FileInfo>> renewedAttempt =
        () -> attempt.apply(upload -> leases.allocateKey(path, upload));
    Supplier<CompletableFuture<FileInfo>> renewedAttempts =
        () -> Calls.recover(renewedAttempt.get(), ErrorCode.LEASE_EXPIRED, renewedAttempt);
    return content.remaining() > MAX_SLOT_OWNED_BYTES
        ? renewedAttempts.get()
        : Calls.recover(
            attempt.apply(upload -> leases.allocateSlotOwnedKey(path, parent, upload)),
            ErrorCode.LEASE_EXPIRED,
            renewedAttempts);
  }

  CompletableFuture<StagedObject> stage(
      NamespacePath path, ByteBuffer content, ObjectMetadata metadata) {
    return stage(content, metadata, upload -> leases.allocateKey(path, upload));
  }

  private CompletableFuture<StagedObject> stage(
      ByteBuffer content, ObjectMetadata metadata, KeyAllocator allocator) {
    // The store must accept the headers, such as a KMS key, before the file is acknowledged.
    if (!content.hasRemaining()
        && metadata.headers().isEmpty()
        && metadata.userMetadata().isEmpty()) {
      return completedFuture(EMPTY);
    }
    var staged = new CompletableFuture<StagedObject>();
    ObjectStore objects = store.get();
    Futures.forward(
        allocator
            .allocateKey(staged)
            .thenCompose(
                key ->
                    StagingAttributes.deferColdClass(objects, key, metadata)
                        .thenCompose(deferred -> objects.putObject(key, content, deferred, null))
                        .thenApply(etag -> new StagedObject(key, content.remaining(), etag))),
        staged);
    return staged;
  }

  /**
   * The reconciler's copy has one more entry of user metadata. Only the store knows its limit, so
   * large metadata is tried on an empty object, which is then abandoned.
   */
  private CompletableFuture<?> checkRoomForStamp(NamespacePath path, CreateOptions options) {
    ObjectMetadata metadata = options.metadata();
    if (!StagingAttributes.isNearSizeLimit(metadata)) {
      return completedFuture(null);
    }
    var padded = new HashMap<>(metadata.userMetadata());
    padded.put("x".repeat(ClaimStamp.NAME.length()), Long.toHexString(-1));
    return stage(
        path,
        ByteBuffer.allocate(0),
        new ObjectMetadata(metadata.contentType(), padded, metadata.headers()));
  }

  /** Commits in {@code parent} or, if that is null, in the current parent of {@code path}. */
  CompletableFuture<FileInfo> commit(
      NamespacePath path,
      @Nullable ResolvedDirectory parent,
      StagedObject object,
      CreateOptions options) {
    options.checkMetadata();
    // The reconciler's copy gets the entry's headers, and not those of the staging object.
    Map<String, String> headers = store.addDefaultEncryption(options.metadata()).headers();
    FileEntry file =
        FileEntry.newBuilder()
            .setLength(object.length())
            .setEtag(object.publicEtag())
            .setObjectEtag(object.etag().equals(object.publicEtag()) ? "" : object.etag())
            .setObjectKey(object.key())
            .setContentType(options.metadata().contentType())
            .putAllUserMetadata(options.metadata().userMetadata())
            .putAllHeaders(headers)
            .setHasAllAttributes(true)
            .setCommitToken(object.commitToken())
            .build();
    Mutation mutation = Mutation.createFile(path, file, options);
    CompletableFuture<Response> applied =
        checkRoomForStamp(path, options)
            .thenCompose(
                unused ->
                    parent == null
                        ? namespace.apply(mutation, options.createParents())
                        : namespace.applyIn(parent, mutation));
    return Calls.recover(
            applied,
            ErrorCode.LEASE_EXPIRED,
            () -> {
              leases.discardLease();
              return applied;
            })
        .thenApply(
            response ->
                FileInfo.of(
                    path,
                    Entry.newBuilder()
                        .setFile(file)
                        .setModificationTimeMillis(
                            response.getMutation().getModificationTimeMillis())
                        .build()));
  }
}
