package io.listguard.server.namespace;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.Target;

/** The heap that retained history adds to the plan of a mutation. */
public final class RetentionCosts {
  /** The entry under its retained name, its rows, and the tasks of its copy. */
  private static final long BYTES_PER_COVERED_STEP = 3072;

  private RetentionCosts() {}

  /** An undelete as of a time is charged its limit, because its size shows only in its plan. */
  public static long estimateHeapBytes(MutationRequest request, HistoryCache history) {
    if (request.getUndelete().hasAsOfMillis()) {
      return UndeleteSelector.MAX_ITEM_COUNT * UndeleteSelector.BYTES_PER_ITEM;
    }
    HistoryTable table = history.getLastTable();
    if (table.isEmpty() || !request.hasBatch()) {
      return 0;
    }
    long coveredCount = 0;
    for (Delete delete : request.getBatch().getDeletesList()) {
      coveredCount += isCovered(table, delete.getTarget()) ? 1 : 0;
    }
    for (Rename rename : request.getBatch().getRenamesList()) {
      boolean replacesCovered = rename.getOverwrite() && isCovered(table, rename.getDestination());
      boolean leavesSnapshot =
          !table.findTrackers(NamespacePath.parse(rename.getSource().getPath())).isEmpty();
      coveredCount += (replacesCovered ? 1 : 0) + (leavesSnapshot ? 1 : 0);
    }
    return coveredCount * BYTES_PER_COVERED_STEP;
  }

  private static boolean isCovered(HistoryTable table, Target target) {
    return table.coversSubtree(NamespacePath.parse(target.getPath()));
  }
}
