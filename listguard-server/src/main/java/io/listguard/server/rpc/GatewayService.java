package io.listguard.server.rpc;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.GatewayRequest;
import io.listguard.protocol.wire.GatewayResponse;
import io.listguard.protocol.wire.PageEndUpdate;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.namespace.GuardChecker;
import io.listguard.server.namespace.PageEnds;
import io.listguard.server.namespace.RetryTokens;
import io.listguard.server.upload.LeaseService;
import java.util.concurrent.CompletableFuture;

/** Answers a {@link GatewayRequest}. */
public record GatewayService(Index index, LeaseService leases) {
  /** {@code s3TokenId} is empty for the shared key pair. */
  public CompletableFuture<GatewayResponse> handleRequest(
      GatewayRequest request, String principal, String s3TokenId) {
    var pageEnds = new PageEnds(index, s3TokenId);
    var response = GatewayResponse.newBuilder();
    CompletableFuture<?> handled =
        switch (request.getBodyCase()) {
          case TAKE_TIMESTAMP -> index.takeTimestamp();
          case FIND_RETRY_TOKEN ->
              index
                  .takeTimestamp()
                  .thenCompose(
                      timestamp ->
                          new RetryTokens(index).findEtag(request.getFindRetryToken(), timestamp))
                  .thenAccept(etag -> etag.ifPresent(response::setAppliedEtag));
          case CHECK_GUARD ->
              GuardChecker.checkGuard(index, request.getCheckGuard())
                  .thenAccept(response::setCheckedTimestamp);
          case RECORD_PAGE_END ->
              pageEnds.updateEnds(
                  PageEndUpdate.newBuilder().addAdded(request.getRecordPageEnd()).build());
          case UPDATE_PAGE_ENDS -> pageEnds.updateEnds(request.getUpdatePageEnds());
          case CHECK_PAGE_END ->
              pageEnds
                  .checkEnd(request.getCheckPageEnd())
                  .thenAccept(response::setListedKeyRenamed);
          case RECORD_CHANGE -> GuardChecker.recordChange(index, request.getRecordChange());
          case CHECK_STAGING_KEY -> leases.checkUnboundKey(request.getCheckStagingKey(), principal);
          case REVOKE_STAGING_KEY ->
              leases.revokeUnboundKey(request.getRevokeStagingKey(), principal);
          case EXTEND_STAGING_KEY ->
              leases.extendUnboundKey(request.getExtendStagingKey(), principal);
          case BODY_NOT_SET ->
              throw new RequestException(ErrorCode.INVALID_ARGUMENT, "GatewayRequest has no body");
        };
    return handled.thenApply(unused -> response.build());
  }
}
