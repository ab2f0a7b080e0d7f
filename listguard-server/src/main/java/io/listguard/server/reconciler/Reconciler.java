package io.listguard.server.reconciler;

import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.server.transaction.ConflictException;
import java.util.concurrent.CompletableFuture;

/** Answers overlay requests. */
public final class Reconciler {
  private final ReconcilerListener listener;

  public Reconciler(ReconcilerListener listener) {
    this.listener = listener;
  }

  public CompletableFuture<OverlayResponse> handleRequest(
      OverlayRequest request, String principal) {
    if (!request.hasUploadLease()) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT, "Unsupported overlay request " + request.getBodyCase());
    }
    return Futures.recover(
        listener
            .getLeases()
            .grantLease(request.getUploadLease().getLeaseId(), principal)
            .thenApply(lease -> OverlayResponse.newBuilder().setUploadLease(lease).build()),
        ConflictException.class,
        conflict -> {
          throw new RequestException(ErrorCode.OVERLOADED, conflict.getMessage() + "; retry later");
        });
  }
}
