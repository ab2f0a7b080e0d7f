package io.listguard.verification.simulation;

import com.google.protobuf.ByteString;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MutationBatch;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.RequestId;
import io.listguard.protocol.wire.Response;
import io.listguard.protocol.wire.Target;
import io.listguard.server.index.format.ResultBlocks;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.storage.Row;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.Operation;
import io.listguard.verification.history.Result;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Replaces the unknown outcomes of a history by the results that the index logged. That can only
 * rule orders out, and it spares the checker a search that is exponential in their number.
 */
final class OutcomeResolver {
  /** {@code fileLength} is -1 unless the request creates a file. */
  private record SentRequest(int clientId, String path, long fileLength, long sentNanos) {
    boolean mayBelongTo(Operation operation) {
      return operation.clientId() == clientId
          && operation.call() instanceof Call.Mutation
          && operation.call().path().equals(path)
          && fileLength == getFileLength(operation.call())
          && operation.startNanos() <= sentNanos + HISTORY_CLOCK_ERROR_NANOS
          && sentNanos <= operation.endNanos();
    }
  }

  /** A history adds a nanosecond for each event that has the same time as the previous one. */
  private static final long HISTORY_CLOCK_ERROR_NANOS = 100;

  private final Map<ByteString, SentRequest> requestsByKey = new LinkedHashMap<>();
  private final Map<ByteString, Long> successNanosByKey = new HashMap<>();
  private final SimulatedScheduler world;

  OutcomeResolver(SimulatedScheduler world, SimulatedCluster<?> cluster) {
    this.world = world;
    cluster.getGroups().forEach(group -> group.addCommitListener(this::inspectBatch));
  }

  void addRequest(int clientId, MutationRequest request) {
    MutationBatch batch = request.getBatch();
    Target target =
        switch (request.getOperationCase()) {
          case CREATE_FILE -> request.getCreateFile().getTarget();
          case CREATE_DIRECTORY -> request.getCreateDirectory().getTarget();
          case RENAME -> request.getRename().getSource();
          case DELETE -> request.getDelete().getTarget();
          case UNDELETE -> request.getUndelete().getTopLevel();
          default ->
              batch.getDeletesCount() > 0
                  ? batch.getDeletes(0).getTarget()
                  : batch.getRenames(0).getSource();
        };
    RequestId id = request.getRequestId();
    requestsByKey.putIfAbsent(
        Table.REQUEST
            .newKey()
            .add(id.getTimestamp())
            .add(id.getRandomHigh())
            .add(id.getRandomLow())
            .build(),
        new SentRequest(
            clientId,
            target.getPath(),
            request.hasCreateFile() ? request.getCreateFile().getFile().getLength() : -1,
            world.nanoTime()));
  }

  private static long getFileLength(Call call) {
    if (call instanceof Call.ConditionalPut put) {
      return put.content().length();
    }
    return call instanceof Call.Put put ? put.content().length() : -1;
  }

  private void inspectBatch(RowBatch batch) {
    for (RowBatch.Write write : batch.getWrites()) {
      if (write instanceof RowBatch.Put put && Table.RESULT_BLOCK.contains(put.key())) {
        for (Row result : ResultBlocks.decodeBlock(put.value())) {
          if (!Rows.parse(Response.parser(), result.value()).hasFailure()) {
            successNanosByKey.putIfAbsent(result.key(), world.nanoTime());
          }
        }
      }
    }
  }

  List<Operation> resolveOutcomes(List<Operation> operations) {
    return operations.stream()
        .map(
            operation ->
                operation.result() instanceof Result.Unknown
                    ? resolveOutcome(operation, operations)
                    : operation)
        .toList();
  }

  private Operation resolveOutcome(Operation operation, List<Operation> operations) {
    Result result = new Result.Refused(ErrorCode.UNAVAILABLE);
    for (Map.Entry<ByteString, SentRequest> request : requestsByKey.entrySet()) {
      Long successNanos = successNanosByKey.get(request.getKey());
      if (successNanos != null && request.getValue().mayBelongTo(operation)) {
        if (operations.stream().filter(request.getValue()::mayBelongTo).count() == 1) {
          return new Operation(
              operation.clientId(),
              operation.startNanos(),
              successNanos,
              operation.call(),
              new Result.Applied());
        }
        result = operation.result();
      }
    }
    return operation.withResult(result);
  }
}
