package io.listguard.server.admin;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.AdminResponse;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.GroupChecksums;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Response;
import io.listguard.server.replication.ReplicaHost;
import io.listguard.server.rpc.PeerChannels;
import io.listguard.server.rpc.RequestHandler;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;

/** Answers the requests of admin.proto. */
public record AdminService(
    int nodeId,
    PeerChannels peers,
    ReplicaHost replicas,
    NodeMonitor monitor,
    ResourceMeter resources,
    StatusCollector status,
    TokenRegistry tokens,
    TokenLimits limits,
    GatewayRegistry gateways,
    ProtectionRegistry protections) {
  private static final long PROCESS_ID = new SecureRandom().nextLong() | 1;

  /** Returns a handler that passes all other requests to {@code next}. */
  public RequestHandler createHandler(RequestHandler next) {
    return (principal, request) ->
        request.message().hasAdmin()
            ? runOperation(principal, request.message().getAdmin())
                .thenApply(result -> RpcMessage.of(Response.newBuilder().setAdmin(result).build()))
            : next.handle(principal, request);
  }

  private CompletableFuture<AdminResponse.Builder> confirmDisk(AdminRequest request) {
    var response = AdminResponse.newBuilder();
    return request.hasProcessId() && request.getProcessId() != PROCESS_ID
        ? CompletableFuture.completedFuture(response.setProcessId(PROCESS_ID))
        : CompletableFuture.supplyAsync(replicas::confirmDisk)
            .thenApply(response::setConfirmedReplicaCount);
  }

  private CompletableFuture<AdminResponse.Builder> prepareReboot(AdminRequest request) {
    if (request.getPrepareRebootNodeId() != nodeId) {
      return peers
          .sendAdmin(request.getPrepareRebootNodeId(), request)
          .thenApply(AdminResponse::toBuilder);
    }
    replicas.prepareReboot();
    return CompletableFuture.completedFuture(AdminResponse.newBuilder());
  }

  private CompletableFuture<AdminResponse.Builder> runOperation(
      Principal principal, AdminRequest request) {
    var response = AdminResponse.newBuilder();
    return switch (request.getOperationCase()) {
      case GET_CLUSTER_STATUS ->
          status.getClusterStatus(request.getIncludeSurvey()).thenApply(response::setClusterStatus);
      case GET_NODE_STATUS ->
          CompletableFuture.supplyAsync(resources::measureUsage)
              .thenApply(monitor::getStatus)
              .thenApply(response::setNodeStatus);
      case CREATE_TOKEN ->
          tokens.createToken(request.getCreateToken()).thenApply(response::setToken);
      case REVOKE_TOKEN_ID ->
          tokens.revokeToken(request.getRevokeTokenId()).thenApply(response::setTokens);
      case LIMIT_TOKEN -> tokens.limitToken(request.getLimitToken()).thenApply(response::setTokens);
      case GET_TOKEN_DEMAND ->
          CompletableFuture.completedFuture(response.setTokenDemand(limits.getDemand()));
      case REPORT_GATEWAY -> {
        gateways.addReport(request.getReportGateway(), principal.getClientAddress());
        yield CompletableFuture.completedFuture(response);
      }
      case LIST_TOKENS -> tokens.readTokens().thenApply(response::setTokens);
      case LIST_KEY_PAIRS -> tokens.listKeyPairs().thenApply(response::setKeyPairs);
      case PROTECT ->
          protections
              .protectPath(request.getProtect(), request.getChangeToken())
              .thenApply(unused -> response);
      case UNPROTECT_PATH ->
          protections
              .unprotectPath(
                  NamespacePath.parse(request.getUnprotectPath()), request.getChangeToken())
              .thenApply(unused -> response);
      case LIST_PROTECTED_PATH ->
          protections
              .paths()
              .listPaths(NamespacePath.parse(request.getListProtectedPath()))
              .thenApply(response::setProtectedPaths);
      case CONFIRM_DISK_NODE_ID ->
          request.getConfirmDiskNodeId() == nodeId
              ? confirmDisk(request)
              : peers
                  .sendAdmin(request.getConfirmDiskNodeId(), request)
                  .thenApply(response::mergeFrom);
      case PREPARE_REBOOT_NODE_ID -> prepareReboot(request);
      case COMPARE_REPLICAS_GROUP_ID ->
          replicas
              .compareReplicas(request.getCompareReplicasGroupId())
              .thenApply(
                  result ->
                      response.setGroupChecksums(
                          GroupChecksums.newBuilder()
                              .setLogIndex(result.getLogIndex())
                              .putAllChecksumsByNode(result.getChecksumsByNodeMap())));
      case CHANGE_MEMBERS ->
          replicas
              .changeMembers(request.getChangeMembers())
              .thenApply(response::setMembershipProgress);
      case OPERATION_NOT_SET ->
          throw new RequestException(ErrorCode.INVALID_ARGUMENT, "Unknown admin operation");
    };
  }
}
