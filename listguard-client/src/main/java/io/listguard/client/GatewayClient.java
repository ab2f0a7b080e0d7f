package io.listguard.client;

import io.listguard.client.transport.RequestSender;
import io.listguard.client.transport.RequestSender.ClusterTime;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.GatewayRequest;
import io.listguard.protocol.wire.GatewayResponse;
import io.listguard.protocol.wire.KeyChange;
import io.listguard.protocol.wire.MutationGuard;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Request;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sends each kind of {@link GatewayRequest}. Futures fail with a {@link NotAppliedException}. */
public final class GatewayClient {
  private final RequestSender sender;

  GatewayClient(RequestSender sender) {
    this.sender = sender;
  }

  static void addGuard(Request.Builder request, Supplier<MutationGuard> guards) {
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

  /** Shows earlier guards a put or delete of {@code path} that may have changed no entry. */
  public CompletableFuture<Void> recordChange(String path, boolean removed) {
    var change = KeyChange.newBuilder().setPath(path).setRemoved(removed);
    return sendRequest(GatewayRequest.newBuilder().setRecordChange(change)).thenRun(() -> {});
  }

  /**
   * Fails with {@code LEASE_EXPIRED} if a key of {@link ListGuardClient#allocateStagingKeyAsync}
   * has no lease.
   */
  public CompletableFuture<Void> checkStagingKey(String key) {
    return sendRequest(GatewayRequest.newBuilder().setCheckStagingKey(key)).thenRun(() -> {});
  }

  /** Makes every later commit of a key of {@link ListGuardClient#allocateStagingKeyAsync} fail. */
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
