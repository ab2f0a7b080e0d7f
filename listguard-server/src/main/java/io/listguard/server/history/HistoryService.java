package io.listguard.server.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.HistoryRequest;
import io.listguard.protocol.wire.HistoryResponse;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.protocol.wire.RetentionRule;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.Rows;
import io.listguard.server.namespace.HistoryRows;
import io.listguard.server.namespace.HistoryTable;
import io.listguard.server.namespace.NamespaceService;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Answers the requests of history.proto. */
public record HistoryService(NamespaceService namespace, RowFinder rowFinder, StoreClock clock) {
  public CompletableFuture<HistoryResponse> handleRequest(HistoryRequest request) {
    NamespacePath path = NamespacePath.parse(request.getPath());
    var editor = new HistoryEditor(namespace, clock);
    long token = request.getChangeToken();
    Function<Void, HistoryResponse> acknowledge = unused -> HistoryResponse.getDefaultInstance();
    return switch (request.getOperationCase()) {
      case SET_KEEP_SECONDS ->
          editor.setRetention(path, request.getSetKeepSeconds(), token).thenApply(acknowledge);
      case CREATE_SNAPSHOT ->
          editor.createSnapshot(path, request.getCreateSnapshot(), token).thenApply(acknowledge);
      case DELETE_SNAPSHOT ->
          editor.deleteSnapshot(path, request.getDeleteSnapshot(), token).thenApply(acknowledge);
      case LIST_RULES ->
          namespace.getHistory().readCurrentTable().thenApply(table -> listRules(table, path));
      case LIST_REMOVALS -> listRemovals(path, request.getListRemovals());
      case OPERATION_NOT_SET ->
          throw new RequestException(ErrorCode.INVALID_ARGUMENT, "HistoryRequest has no operation");
    };
  }

  private static HistoryResponse listRules(HistoryTable table, NamespacePath path) {
    var response = HistoryResponse.newBuilder();
    Optional<RetentionRule> inherited = table.findRule(path);
    table.getRules().getRetentionRulesList().stream()
        .filter(
            rule ->
                inherited.equals(Optional.of(rule))
                    || NamespacePath.parse(rule.getPath()).startsWith(path))
        .sorted(Comparator.comparing(RetentionRule::getPath, Rows::compareText))
        .forEach(response::addRetentionRules);
    // The tracked paths may be outside the caller's grants.
    table.getRules().getSnapshotsList().stream()
        .filter(snapshot -> NamespacePath.parse(snapshot.getPath()).startsWith(path))
        .forEach(snapshot -> response.addSnapshots(snapshot.toBuilder().clearTrackedPaths()));
    return response.build();
  }

  /** The cursor is relative to the path, so that no cursor leads outside it. */
  private CompletableFuture<HistoryResponse> listRemovals(NamespacePath path, ByteString cursor) {
    KeyBuilder prefix = HistoryRows.newItemKey(path);
    var response = HistoryResponse.newBuilder();
    return rowFinder
        .scanRows(
            rowFinder.rowKeys().getPartitions(),
            prefix.build().concat(cursor),
            prefix.buildPrefixEnd(),
            rows -> {
              rows.forEach(row -> response.addRemovals(row.parse(RemovedItem.parser())));
              if (!rows.isEmpty()) {
                response.setNextCursor(
                    RowFinder.getSuccessor(rows.get(rows.size() - 1).address().key())
                        .substring(prefix.build().size()));
              }
              return completedFuture(false);
            })
        .thenApply(unused -> response.build());
  }
}
