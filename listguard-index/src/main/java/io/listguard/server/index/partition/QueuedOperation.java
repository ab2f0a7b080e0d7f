package io.listguard.server.index.partition;

import io.listguard.protocol.wire.MutationResponse;
import io.listguard.server.index.common.OperationPlanner;
import io.listguard.server.index.proto.DirectWrite;
import io.listguard.server.index.proto.PeerResponse;
import io.listguard.server.index.proto.RowUpdate;
import io.listguard.server.index.proto.ShardUpdate;
import io.listguard.server.index.proto.SlotOperation;
import io.listguard.server.index.proto.SlotUpdate;
import io.listguard.server.index.proto.Update;
import io.listguard.server.storage.Row;
import java.util.Collections;
import java.util.List;

/** An operation that is planned when its batch is evaluated. */
final class QueuedOperation implements WritePlanner {
  /** Gives an operation the weight of its plan: a logged result, a task and an ownership row. */
  private static final List<RowUpdate> EXPECTED_ROWS =
      Collections.nCopies(3, RowUpdate.getDefaultInstance());

  private final SlotOperation operation;
  private final OperationPlanner planner;
  private List<Row> mergeableRows = List.of();
  private MutationResponse response = MutationResponse.getDefaultInstance();

  QueuedOperation(SlotOperation operation, OperationPlanner planner) {
    this.operation = operation;
    this.planner = planner;
  }

  /** Returns an update that names the shard and the slot of every possible plan. */
  Update describeUpdate() {
    return Update.newBuilder()
        .addAllRows(EXPECTED_ROWS)
        .addShards(
            ShardUpdate.newBuilder()
                .setDirectoryId(operation.getDirectoryId())
                .setEpoch(operation.getEpoch())
                .addSlots(SlotUpdate.newBuilder().setName(operation.getName())))
        .build();
  }

  @Override
  public DirectWrite planWrite(PartitionBatch batch) {
    if (batch.isSplitAfter(operation.getDirectoryId(), operation.getEpoch())) {
      // This conflicts without the cost of a plan, which thousands would pay at a split. The
      // batch checks rows before shards, so a conflict with a header rules out a result.
      var noResult =
          RowUpdate.newBuilder().setKey(planner.getResultKey(operation)).setExpectAbsent(true);
      return DirectWrite.newBuilder()
          .setUpdate(describeUpdate().toBuilder().clearRows().addRows(noResult))
          .build();
    }
    OperationPlanner.Plan plan =
        planner.planOperation(
            operation, batch.readSlot(operation.getDirectoryId(), operation.getName()));
    response = plan.response();
    mergeableRows = plan.mergeableRows();
    return plan.write();
  }

  @Override
  public boolean isFileOperation() {
    return true;
  }

  @Override
  public void finishWrite(PartitionBatch batch) {
    if (!mergeableRows.isEmpty()) {
      batch.addMergeableRows(planner, mergeableRows);
    }
  }

  /** Returns the response of the last plan. */
  PeerResponse getResponse() {
    return PeerResponse.newBuilder().setMutation(response).build();
  }
}
