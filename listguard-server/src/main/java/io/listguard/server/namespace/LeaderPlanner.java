package io.listguard.server.namespace;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.CreateFile;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.Response;
import io.listguard.protocol.wire.Target;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.OperationPlanner;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.proto.SlotOperation;
import io.listguard.server.storage.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans the operations of {@link OperationSender} inside a batch of their partition, where nothing
 * can change the slot between the plan and its write.
 *
 * <p>Invariant: it returns only the plans that {@link MutationPlanner} would. It logs no refusal,
 * because the slot may be locked or in another shard, or the request may have a logged result.
 */
record LeaderPlanner(Scheduler scheduler, Index index, NamespaceListener listener)
    implements OperationPlanner {
  @Override
  public Plan planOperation(SlotOperation operation, Slot slot) {
    try {
      return planFileOperation(operation, slot.hasEntry() ? slot.getEntry() : null);
    } catch (RuntimeException e) {
      // Any other exception would end the leader's term. The sender's own plan reports the cause.
      throw new ConflictException("The leader cannot plan '" + operation.getName() + "': " + e);
    }
  }

  private Plan planFileOperation(SlotOperation operation, @Nullable Entry existing) {
    if (existing != null && !listener.hasPreciseStoreTime()) {
      throw new ConflictException("The leader's node cannot date a removal");
    }
    if (existing != null && operation.getRequiresNoEntry()) {
      throw new ConflictException("The slot's entry must be retained");
    }
    MutationRequest request = operation.getRequest();
    Position position = getPosition(operation);
    SlotKey slot = position.toSlotKey();
    Transaction transaction = index.beginTransaction();
    transaction.assumeLayout(
        new Layout(
            slot.directoryId(),
            operation.getShardCount(),
            operation.getEpoch(),
            index.getPartitionCount()));
    transaction.requireUnmoved(position.parent().pathIds(), operation.getResolvedTimestamp());
    // The sender has found that the operation leaves no history.
    HistoryTable.requireUnchanged(transaction, operation.getResolvedTimestamp());
    if (DirectoryIds.isBacked(slot.directoryId())) {
      // The sender has found it exclusive. Until its import, the store may have the name.
      ModeTable.requireUnchanged(transaction, operation.getResolvedTimestamp());
      if (existing == null) {
        transaction.requireMerged(slot, false);
      }
    }
    MutationResponse response =
        request.hasCreateFile()
            ? createFile(transaction, position, existing, operation)
            : deleteFile(transaction, position, existing, request.getDelete());
    ResultLog.logResult(
        transaction,
        slot,
        request.getRequestId(),
        Response.newBuilder().setMutation(response).build());
    // In a directory from the store, the delete's call may look its release up by key.
    List<Row> releases =
        DirectoryIds.isBacked(slot.directoryId())
            ? List.of()
            : transaction.takePuts(Table.RELEASED_OBJECT);
    return new Plan(transaction.toDirectWrite(), releases, response);
  }

  @Override
  public ByteString getResultKey(SlotOperation operation) {
    return ResultLog.getKey(operation.getRequest().getRequestId());
  }

  @Override
  public List<Row> mergeRows(List<Row> releases) {
    return listener.mergeReleases(releases);
  }

  private static Position getPosition(SlotOperation operation) {
    MutationRequest request = operation.getRequest();
    Target target =
        request.hasCreateFile()
            ? request.getCreateFile().getTarget()
            : request.getDelete().getTarget();
    List<DirectoryEntry> pathEntries = operation.getPathEntriesList();
    var parent =
        new IndexedDirectory(
            NamespacePath.parse(target.getPath()).getParent(),
            Entry.newBuilder().setDirectory(pathEntries.get(pathEntries.size() - 1)).build(),
            Lists.transform(pathEntries, DirectoryEntry::getDirectoryId),
            target.getParent().getPathToken(),
            pathEntries,
            /* renameTimeMillis= */ 0);
    return new Position(parent, operation.getName());
  }

  private MutationResponse createFile(
      Transaction transaction,
      Position position,
      @Nullable Entry existing,
      SlotOperation operation) {
    CreateFile request = operation.getRequest().getCreateFile();
    FilePlanner.CreationPlan plan =
        FilePlanner.planCreation(
            position,
            existing,
            request,
            scheduler.currentTimeMillis(),
            listener.estimateStoreTime());
    if (operation.getLeaseId() != 0) {
      transaction.requireUnmoved(List.of(operation.getLeaseId()), operation.getResolvedTimestamp());
      listener.recordBoundUpload(
          transaction, position.toSlotKey(), request.getFile().getObjectKey());
    }
    if (plan.overwrite() != null) {
      listener.recordChange(transaction, plan.overwrite());
    }
    transaction.putEntry(position.toSlotKey(), plan.creation().entry());
    listener.recordChange(transaction, plan.creation());
    return plan.toResponse();
  }

  private MutationResponse deleteFile(
      Transaction transaction, Position position, @Nullable Entry existing, Delete request) {
    if (existing == null || !existing.hasFile()) {
      throw new ConflictException("The slot holds no file");
    }
    NamespaceChange.Removed removed =
        FilePlanner.planDeletion(position, existing, request, listener.estimateStoreTime());
    transaction.putTombstone(position.toSlotKey(), removed.removal());
    listener.recordChange(transaction, removed);
    return MutationResponse.getDefaultInstance();
  }
}
