package io.listguard.client;

import static io.listguard.client.Calls.callWithNewPath;
import static io.listguard.client.Calls.callWithPath;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.InvalidProtocolBufferException;
import io.listguard.client.transport.RequestSender;
import io.listguard.client.transport.RequestSender.ClusterTime;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.GatewayRequest;
import io.listguard.protocol.wire.GatewayResponse;
import io.listguard.protocol.wire.KeyChange;
import io.listguard.protocol.wire.ListContinuation;
import io.listguard.protocol.wire.MutationGuard;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.PageEnd;
import io.listguard.protocol.wire.PageEndUpdate;
import io.listguard.protocol.wire.Request;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The calls that only a gateway needs. Futures fail with a {@link ListGuardException}. */
public final class GatewayClient {
  private final RequestSender sender;
  private final NamespaceClient namespace;
  private final FileCreator creator;
  private final int partSize;

  GatewayClient(
      RequestSender sender, NamespaceClient namespace, FileCreator creator, int partSize) {
    this.creator = creator;
    this.partSize = partSize;
    this.namespace = namespace;
    this.sender = sender;
  }

  static void addGuard(Request.Builder request, Supplier<MutationGuard> guards) {
    if (request.getOverlay().hasDeleteUnlisted()) {
      request
          .getOverlayBuilder()
          .getDeleteUnlistedBuilder()
          .setRetryToken(guards.get().getRetryToken());
    }
    if (!request.hasMutation()) {
      return;
    }
    MutationGuard guard = guards.get();
    MutationRequest.Builder mutation = request.getMutationBuilder().setGuard(guard);
    if (mutation.hasCreateFile()) {
      mutation
          .getCreateFileBuilder()
          .getFileBuilder()
          .setArrivalTimestamp(guard.getArrivalTimestamp());
    }
  }

  /** Returns the latest timestamp that this process has received, which may be stale. */
  public ClusterTime getKnownTime() {
    return sender.getClusterTime();
  }

  /** Returns a timestamp after every call that was acknowledged before this one. */
  public CompletableFuture<ClusterTime> takeTimestamp() {
    return sendRequest(GatewayRequest.newBuilder().setTakeTimestamp(true))
        .thenApply(unused -> getKnownTime());
  }

  /** Returns the file's ETag, or an empty string, if a mutation was applied with this token. */
  public CompletableFuture<Optional<String>> findRetryToken(long token) {
    return sendRequest(GatewayRequest.newBuilder().setFindRetryToken(token))
        .thenApply(
            response ->
                Optional.of(response.getAppliedEtag()).filter(unused -> response.hasAppliedEtag()));
  }

  /** Fails as a mutation with {@code guard} would, or returns a later {@code unchanged_since}. */
  public CompletableFuture<Long> checkGuard(MutationGuard guard) {
    return sendRequest(GatewayRequest.newBuilder().setCheckGuard(guard))
        .thenApply(GatewayResponse::getCheckedTimestamp);
  }

  /** Changes the page ends that {@link #checkPageEnd} protects for this client's S3 user. */
  public CompletableFuture<Void> updatePageEnds(PageEndUpdate update) {
    return sendRequest(GatewayRequest.newBuilder().setUpdatePageEnds(update)).thenRun(() -> {});
  }

  /**
   * Fails with {@code SNAPSHOT_EXPIRED} if a rename has crossed a page end at {@code end}. Returns
   * whether a key of an earlier page has been renamed.
   */
  public CompletableFuture<Boolean> checkPageEnd(PageEnd end) {
    return sendRequest(GatewayRequest.newBuilder().setCheckPageEnd(end))
        .thenApply(GatewayResponse::getListedKeyRenamed);
  }

  /** Returns an equivalent token that also carries the fields that {@link #parsePageEnd} reads. */
  public static String withPageEnd(String continuationToken, PageEnd end) {
    ListContinuation token =
        parseToken(continuationToken).toBuilder()
            .setListedKeyRenamed(end.getListedKeyRenamed())
            .setListingId(end.getListingId())
            .build();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(token.toByteArray());
  }

  /**
   * Returns the end, without its prefix and key, of the page that had {@code continuationToken}.
   */
  public static PageEnd.Builder parsePageEnd(String continuationToken) {
    ListContinuation token = parseToken(continuationToken);
    return PageEnd.newBuilder()
        .setSnapshotTimestamp(token.getTimestamp())
        .setListedKeyRenamed(token.getListedKeyRenamed())
        .setListingId(token.getListingId());
  }

  private static ListContinuation parseToken(String continuationToken) {
    try {
      return ListContinuation.parseFrom(Base64.getUrlDecoder().decode(continuationToken));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("continuationToken is malformed", e);
    }
  }

  /** Returns when {@code path} or one of its ancestors was last renamed, or the epoch. */
  public CompletableFuture<Instant> findRenameTime(NamespacePath path) {
    List<NamespacePath> paths =
        IntStream.rangeClosed(1, path.getNames().size()).mapToObj(path::getAncestor).toList();
    return Calls.start(
        () ->
            Futures.mapAll(paths, namespace::lookup)
                .thenApply(
                    entries ->
                        Instant.ofEpochMilli(
                            entries.stream()
                                .mapToLong(Entry::getRenameTimeMillis)
                                .max()
                                .orElse(0))));
  }

  /**
   * Renames {@code source}, and creates the parents of {@code destination}. Requires a guarded
   * view.
   */
  public CompletableFuture<Void> renameWithParents(
      NamespacePath source, NamespacePath destination, boolean overwrite) {
    Batch rename = new Batch().rename(source.toString(), destination.toString(), overwrite);
    return Calls.start(
        () -> namespace.apply(Mutation.of(rename), /* createParents= */ true).thenRun(() -> {}));
  }

  /** As {@link ListGuardClient#replace}, with the parents. Requires a guarded view. */
  public CompletableFuture<Void> replaceWithParents(
      NamespacePath source, NamespacePath destination) {
    return new Replacement(
            namespace, source.toString(), destination.toString(), /* createParents= */ true)
        .replaceDestination();
  }

  /** Shows earlier guards a put or delete of {@code path} that may have changed no entry. */
  public CompletableFuture<Void> recordChange(String path, boolean removed) {
    var change = KeyChange.newBuilder().setPath(path).setRemoved(removed);
    return sendRequest(GatewayRequest.newBuilder().setRecordChange(change)).thenRun(() -> {});
  }

  /**
   * Starts a file that is bound to no parent, and creates none. It ends with {@link
   * Upload#stageAsync} and {@link #commitStagedAsync}.
   */
  public CompletableFuture<Upload> createUnboundAsync(String path, CreateOptions options) {
    return callWithNewPath(
        path, parsed -> completedFuture(new Upload(creator, parsed, null, options, partSize)));
  }

  /**
   * Returns a key that the caller may write once, with its own store client, and then pass to
   * {@link #commitStagedAsync} of any client with the same token. The key's lease is renewed until
   * {@code upload} completes.
   */
  public CompletableFuture<String> allocateStagingKeyAsync(CompletableFuture<?> upload) {
    return Calls.start(() -> creator.leases().allocateUnboundKey(upload));
  }

  /** Fails with {@code PERMISSION_DENIED} if the key has already been committed, to any path. */
  public CompletableFuture<FileInfo> commitStagedAsync(
      String path, StagedObject object, CreateOptions options) {
    return callWithNewPath(path, parsed -> creator.commit(parsed, null, object, options));
  }

  /** Returns the file at {@code path} if it is the staged object with this nonzero token. */
  public CompletableFuture<Optional<FileInfo>> findCommittedAsync(String path, long commitToken) {
    return callWithPath(
        path,
        parsed ->
            Calls.recover(
                namespace
                    .lookup(parsed)
                    .thenApply(
                        entry ->
                            Optional.of(FileInfo.of(parsed, entry))
                                .filter(unused -> entry.getFile().getCommitToken() == commitToken)),
                ErrorCode.NOT_FOUND,
                () -> completedFuture(Optional.empty())));
  }

  /** Fails with {@code LEASE_EXPIRED} if a key of {@link #allocateStagingKeyAsync} has no lease. */
  public CompletableFuture<Void> checkStagingKey(String key) {
    return sendRequest(GatewayRequest.newBuilder().setCheckStagingKey(key)).thenRun(() -> {});
  }

  /** Keeps the lease of a key of {@link #allocateStagingKeyAsync} for 24 hours. */
  public CompletableFuture<Void> extendStagingKey(String key) {
    return sendRequest(GatewayRequest.newBuilder().setExtendStagingKey(key)).thenRun(() -> {});
  }

  /** Makes every later commit of a key of {@link #allocateStagingKeyAsync} fail. */
  public CompletableFuture<Void> revokeStagingKey(String key) {
    CompletableFuture<Void> revoked =
        sendRequest(GatewayRequest.newBuilder().setRevokeStagingKey(key)).thenRun(() -> {});
    return Futures.recover(
        revoked,
        NotAppliedException.class,
        failure ->
            failure.getCode() == ErrorCode.LEASE_EXPIRED
                ? CompletableFuture.completedFuture(null)
                : revoked);
  }

  private CompletableFuture<GatewayResponse> sendRequest(GatewayRequest.Builder request) {
    return Calls.start(
        () ->
            sender
                .send(Request.newBuilder().setGateway(request))
                .thenApply(reply -> reply.message().getGateway()));
  }
}
