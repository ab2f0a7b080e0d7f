package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.proto.SlotOperation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Prepares a create or delete of one file for {@link LeaderPlanner}. It makes the checks that may
 * need a read, of the path and the upload lease, whose results this node has usually cached.
 */
record OperationSender(
    Index index, PathResolver paths, HistoryCache history, NamespaceListener listener) {
  /** An operation, and the partition of its slot. */
  record Routed(int partition, SlotOperation operation) {
    Routed requireNoEntry() {
      return new Routed(partition, operation.toBuilder().setRequiresNoEntry(true).build());
    }
  }

  /**
   * Returns whether {@code request} is likely to change only its own slot. A delete that turns out
   * to name a directory has waited for a batch in vain, so a recursive one is not tried.
   */
  static boolean isOperation(MutationRequest request, MutationPlanner.Caller caller) {
    Delete delete = request.getDelete();
    return !request.hasGuard()
        && (request.hasCreateFile()
            || (request.hasDelete()
                && !caller.isGateway()
                && !delete.getRecursive()
                && delete.getExpectedKind() != Delete.Kind.DIRECTORY));
  }

  /**
   * Returns nothing if only {@link MutationPlanner} can plan {@code request}. No result of it may
   * be logged in another shard than that of {@code layout}.
   */
  CompletableFuture<Optional<Routed>> prepareOperation(
      MutationRequest request,
      MutationInputs.Operand target,
      String principal,
      long timestamp,
      Layout layout) {
    return history
        .readTable(timestamp)
        .thenCompose(
            table -> {
              if (!table.coversFile(target.path())) {
                return routeUnlessShared(request, target, principal, timestamp, layout);
              }
              // Without a snapshot, a create that replaces nothing leaves no history.
              return request.hasCreateFile() && table.findTrackers(target.path()).isEmpty()
                  ? routeUnlessShared(request, target, principal, timestamp, layout)
                      .thenApply(routed -> routed.map(Routed::requireNoEntry))
                  : completedFuture(Optional.empty());
            });
  }

  private CompletableFuture<Optional<Routed>> routeUnlessShared(
      MutationRequest request,
      MutationInputs.Operand target,
      String principal,
      long timestamp,
      Layout layout) {
    long directoryId = target.handle().getDirectoryId();
    if (directoryId == DirectoryIds.ROOT) {
      return completedFuture(Optional.empty());
    }
    if (!DirectoryIds.isBacked(directoryId)) {
      return routeOperation(request, target, principal, timestamp, layout);
    }
    return listener
        .readModes()
        .thenCompose(
            modes ->
                modes.getMode(target.path().getParent(), listener.estimateStoreTime())
                        == DirectoryMode.EXCLUSIVE
                    ? routeOperation(request, target, principal, timestamp, layout)
                    : completedFuture(Optional.empty()));
  }

  private CompletableFuture<Optional<Routed>> routeOperation(
      MutationRequest request,
      MutationInputs.Operand target,
      String principal,
      long timestamp,
      Layout layout) {
    long directoryId = target.handle().getDirectoryId();
    return paths
        .locate(target.path().getParent(), timestamp)
        .thenCompose(
            location -> {
              IndexedDirectory parent = MutationInputs.checkHandles(location, List.of(target));
              String name = target.path().getName();
              var operation =
                  SlotOperation.newBuilder()
                      .setDirectoryId(directoryId)
                      .setEpoch(layout.epoch())
                      .setShardCount(layout.shardCount())
                      .setName(name)
                      .setRequest(request)
                      .addAllPathEntries(parent.pathEntries())
                      .setResolvedTimestamp(timestamp);
              int partition = layout.getPartition(name);
              String objectKey = request.getCreateFile().getFile().getObjectKey();
              if (objectKey.isEmpty()) {
                return completedFuture(Optional.of(new Routed(partition, operation.build())));
              }
              return listener
                  .checkBoundUpload(layout, name, objectKey, principal, timestamp)
                  .thenApply(
                      lease ->
                          lease.map(id -> new Routed(partition, operation.setLeaseId(id).build())));
            });
  }
}
